//! Expressions: columns, constants, calls and logic.

use berth_sql::functions::records;
use berth_sql::once::{self, value_may_differ};
use berth_sql::rewrite::has_call;
use berth_types::Code;
use datafusion::common::{DFSchema, Result, internal_datafusion_err};
use datafusion::logical_expr::{self as logical, Operator, Volatility, lit};

use super::{Lowerer, joined, null, outer_column, truth};
use crate::functions::{self, CastKind, Function, Lowering, Value};
use crate::tree::{ColumnId, Expr, Kind, SubqueryKind, Test, field_name};
use crate::types::{Base, Type};

impl<'a> Lowerer<'a> {
    pub(super) fn expr(&mut self, expr: &'a Expr) -> Result<Value> {
        if let Some(key) = self.key(expr)? {
            return Ok(key);
        }
        let value = berth_sql::with_room(|| self.kind(expr))?;
        Ok(Value { of: expr.of, ..value })
    }

    pub(super) fn exprs(&mut self, all: &'a [Expr]) -> Result<Vec<Value>> {
        all.iter().map(|expr| self.expr(expr)).collect()
    }

    fn kind(&mut self, expr: &'a Expr) -> Result<Value> {
        let of = expr.of;
        match &expr.kind {
            Kind::Column(id) => self.column(*id, of),
            Kind::Constant(constant) => Ok(Value::constant(constant.clone(), of)),
            Kind::Parameter(at) => self.parameter(*at, of),
            Kind::Call(function, arguments) if matches!(function.lowering, Lowering::Set(_)) => {
                self.set_call(function, arguments, of)
            }
            Kind::Call(function, arguments) => {
                let arguments = self.exprs(arguments)?;
                self.call(function, arguments, of)
            }
            Kind::Cast(value, kind) => functions::cast(self.expr(value)?, of, *kind, self.optimiser.zone()),
            Kind::And(terms) => self.logic(terms, Operator::And),
            Kind::Or(terms) => self.logic(terms, Operator::Or),
            Kind::Not(test) => Ok(truth(negated(self.expr(test)?.expr))),
            Kind::Is(value, test) => Ok(truth(tested(self.expr(value)?, *test))),
            Kind::Distinct(equals, both) => self.distinct(equals, both),
            Kind::NullIf(equals, both) => self.null_if(equals, both),
            Kind::Case { operand, arms, otherwise } => self.case(operand.as_deref(), arms, otherwise),
            Kind::Operand => {
                self.operands.last().cloned().ok_or_else(|| internal_datafusion_err!("no CASE is open"))
            }
            Kind::Coalesce(values) => self.coalesce(values),
            Kind::Greatest(values) => self.extreme("greatest", values),
            Kind::Least(values) => self.extreme("least", values),
            Kind::InList(equals, value, items) => {
                let (value, items) = (self.repeated(value)?, self.exprs(items)?);
                self.compared_with_each(equals, value, items, Operator::Or)
            }
            Kind::Quantified { operator, quantifier, value, array } => {
                self.over_array(operator, *quantifier, value, array)
            }
            Kind::Array(items) => self.array(items, of),
            Kind::Subscript(array, subscripts) => self.subscripts(array, subscripts, of),
            Kind::Row(fields) => {
                let fields = fields.iter().enumerate();
                let fields = fields.map(|(at, (name, field))| Ok((field_name(name, at), self.expr(field)?)));
                functions::row(fields.collect::<Result<_>>()?)
            }
            Kind::Subquery(kind, query) => self.subquery(kind, query, of),
            Kind::Aggregate(call) => self.aggregate(call, of),
            Kind::Window(window) => self.window(window, of),
            Kind::Grouping(keys) => self.grouping(keys),
        }
    }

    /// For a place where NULL and false mean the same.
    pub(super) fn condition(&mut self, expr: &'a Expr) -> Result<logical::Expr> {
        if let Some(key) = self.key(expr)? {
            return Ok(key.expr);
        }
        let (test, wanted) = if let Kind::Not(test) = &expr.kind { (&**test, false) } else { (expr, true) };
        match &test.kind {
            Kind::And(terms) | Kind::Or(terms) if wanted => {
                let operator = if matches!(test.kind, Kind::And(_)) { Operator::And } else { Operator::Or };
                let terms = terms.iter().map(|term| berth_sql::with_room(|| self.condition(term)));
                let terms = terms.collect::<Result<Vec<_>>>()?;
                let list = if operator == Operator::Or { self.as_list_of_rows(&terms)? } else { None };
                Ok(list.unwrap_or_else(|| joined(terms, operator)))
            }
            Kind::Subquery(SubqueryKind::Quantified(quantifier, compared), query)
                if self.key(test)?.is_none() =>
            {
                self.quantified(*quantifier, compared, query, Some(wanted))
            }
            _ => Ok(self.expr(expr)?.expr),
        }
    }

    pub(super) fn optional_condition(&mut self, expr: &'a Option<Expr>) -> Result<Option<logical::Expr>> {
        expr.as_ref().map(|expr| self.condition(expr)).transpose()
    }

    /// Of a scalar function. A volatile call gets a label, by which all copies of it share one draw.
    pub(super) fn call(
        &mut self,
        function: &'static Function,
        arguments: Vec<Value>,
        of: Type,
    ) -> Result<Value> {
        let value = functions::lower_call(function, arguments, of, None, self.optimiser.zone())?;
        Ok(if function.volatility == Volatility::Volatile { self.drawn_once(value) } else { value })
    }

    /// For a value that will be written more than once.
    pub(super) fn repeated(&mut self, expr: &'a Expr) -> Result<Value> {
        let value = self.expr(expr)?;
        Ok(if has_call(&value.expr) && value_may_differ(&value.expr)? {
            self.drawn_once(value)
        } else {
            value
        })
    }

    fn drawn_once(&mut self, value: Value) -> Value {
        self.labels += 1;
        Value { expr: once::copied(value.expr, self.labels), ..value }
    }

    fn logic(&mut self, terms: &'a [Expr], operator: Operator) -> Result<Value> {
        Ok(truth(joined(self.exprs(terms)?.into_iter().map(|term| term.expr).collect(), operator)))
    }

    /// What `expr` is above an aggregate, if it is one of its keys.
    fn key(&self, expr: &Expr) -> Result<Option<Value>> {
        // A subquery sees only those keys that are columns.
        let in_sight = if matches!(expr.kind, Kind::Column(_)) { self.open.len() } else { 1 };
        for open in self.open.iter().rev().take(in_sight).filter(|open| open.is_grouped) {
            let Some(key) = open.keys.iter().find(|key| !key.is_constant && key.written == expr) else {
                continue;
            };
            let mut value = key.value.clone();
            if open.level < self.level {
                value.expr = open.seen_from_inside(value.expr, &DFSchema::empty())?;
            }
            return Ok(Some(value));
        }
        Ok(None)
    }

    fn column(&self, id: ColumnId, of: Type) -> Result<Value> {
        let held = self.columns.get(&id).ok_or_else(|| internal_datafusion_err!("{id:?} is not in sight"))?;
        let expr = match held.level < self.level {
            true => outer_column(held.column.clone(), &held.form),
            false => logical::Expr::Column(held.column.clone()),
        };
        match held.stored {
            Some(stored) => functions::read_column(expr, stored),
            None => Ok(Value { expr, of, form: held.form.clone() }.typed(of)),
        }
    }

    /// Its value may have come as text, or in a narrower type.
    fn parameter(&mut self, at: usize, of: Type) -> Result<Value> {
        let missing = || {
            berth_sql::error::wrap(
                Code::UndefinedParameter.error(format!("there is no parameter ${}", at + 1)),
            )
        };
        let given = self.parameters.get(at).ok_or_else(missing)?.clone();
        if given.is_null() {
            return Ok(Value::new(null(&of.form())?, of));
        }
        let form = given.data_type();
        let own = Type::of_form(&form);
        let value = Value { expr: lit(given), of: own, form }.typed(own);
        if value.form == of.form() || own.base == Base::Numeric && own.is(of) {
            return Ok(value);
        }
        functions::cast(value, of, CastKind::Explicit, self.optimiser.zone())
    }
}

fn negated(test: logical::Expr) -> logical::Expr {
    match test {
        logical::Expr::InList(list) => {
            logical::Expr::InList(logical::expr::InList { negated: !list.negated, ..list })
        }
        logical::Expr::Exists(rows) => {
            logical::Expr::Exists(logical::expr::Exists { negated: !rows.negated, ..rows })
        }
        other => logical::Expr::Not(Box::new(other)),
    }
}

fn tested(Value { expr: value, form, .. }: Value, test: Test) -> logical::Expr {
    let is_row = matches!(form, arrow::datatypes::DataType::Struct(_));
    match test {
        Test::Null if is_row => records::IS_NULL.call(vec![value]),
        Test::NotNull if is_row => records::IS_NOT_NULL.call(vec![value]),
        Test::Null => value.is_null(),
        Test::NotNull => value.is_not_null(),
        Test::True => value.is_true(),
        Test::NotTrue => value.is_not_true(),
        Test::False => value.is_false(),
        Test::NotFalse => value.is_not_false(),
    }
}

//! Expressions that choose between values, or compare one with several.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{self as logical, BinaryExpr, Case, Operator, binary_expr, when};

use super::{Lowerer, joined, truth};
use crate::functions::{self, Function, Value};
use crate::tree::{Expr, Kind};
use crate::types::Type;

impl<'a> Lowerer<'a> {
    pub(super) fn case(
        &mut self,
        operand: Option<&'a Expr>,
        arms: &'a [(Expr, Expr)],
        otherwise: &'a Expr,
    ) -> Result<Value> {
        let operand = operand.map(|operand| self.repeated(operand)).transpose()?;
        // DataFusion's table of constants for an operand panics on a uuid.
        let has_operand = operand.as_ref().is_some_and(|it| !matches!(it.form, DataType::FixedSizeBinary(_)));
        let outer = self.operands.len();
        self.operands.extend(operand);
        let tests = arms.iter().map(|(test, _)| Ok(self.expr(test)?.expr)).collect::<Result<Vec<_>>>()?;
        self.operands.truncate(outer);
        let results =
            arms.iter().map(|(_, result)| result).chain([otherwise]).map(|result| self.expr(result));
        let mut results = functions::in_common_form(results.collect::<Result<_>>()?)?;
        let last = results.pop().expect("there is an ELSE");
        let compared =
            tests.first().and_then(equated).map(|(operand, _)| operand.clone()).filter(|operand| {
                has_operand && tests.iter().all(|test| equated(test).is_some_and(|(own, _)| own == operand))
            });
        let tests = tests.into_iter().map(|test| match test {
            logical::Expr::BinaryExpr(test) if compared.is_some() => test.right,
            other => Box::new(other),
        });
        let arms = tests.zip(results.into_iter().map(|result| Box::new(result.expr))).collect();
        let otherwise = Some(last.expr).filter(|value| !value.as_literal().is_some_and(|it| it.is_null()));
        let case = Case::new(compared.map(Box::new), arms, otherwise.map(Box::new));
        Ok(Value { expr: logical::Expr::Case(case), ..last })
    }

    pub(super) fn coalesce(&mut self, values: &'a [Expr]) -> Result<Value> {
        // DataFusion writes the first argument out twice, so a chain of FULL JOIN USING would double with each level.
        let (mut first, mut later) = (values, Vec::new());
        while let [Expr { kind: Kind::Coalesce(inner), .. }, rest @ ..] = first
            && !self.innermost().is_grouped
        {
            later.push(rest);
            first = inner;
        }
        let all = first.iter().chain(later.into_iter().rev().flatten()).map(|value| self.expr(value));
        of_one_form("coalesce", all.collect::<Result<_>>()?)
    }

    /// `greatest` or `least`.
    pub(super) fn extreme(&mut self, name: &str, values: &'a [Expr]) -> Result<Value> {
        let mut values = self.exprs(values)?;
        if !values.iter().any(functions::has_key) {
            return of_one_form(name, values);
        }
        let keys = values.iter().cloned().map(functions::key).collect::<Result<Vec<_>>>()?;
        let extreme = of_one_form(name, keys.clone())?.expr;
        let arms =
            keys.into_iter().zip(&values).map(|(key, value)| (key.expr.into(), value.expr.clone().into()));
        let case = Case::new(Some(extreme.into()), arms.collect(), None);
        Ok(Value { expr: logical::Expr::Case(case), ..values.swap_remove(0) })
    }

    pub(super) fn distinct(
        &mut self,
        equals: &'static Function,
        [left, right]: &'a [Expr; 2],
    ) -> Result<Value> {
        let both = vec![self.repeated(left)?, self.repeated(right)?];
        Ok(truth(match self.call(equals, both.clone(), Type::BOOL)?.expr {
            logical::Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
                binary_expr(*left, Operator::IsDistinctFrom, *right)
            }
            test => {
                let present = both.into_iter().map(|value| value.expr.is_not_null()).collect();
                test.is_not_true().and(joined(present, Operator::Or))
            }
        }))
    }

    pub(super) fn null_if(
        &mut self,
        equals: &'static Function,
        [value, other]: &'a [Expr; 2],
    ) -> Result<Value> {
        let (value, other) = (self.repeated(value)?, self.expr(other)?);
        let test = self.call(equals, vec![value.clone(), other], Type::BOOL)?.expr;
        // DataFusion holds two constant timestamps equal even if only one has a zone.
        let keeps_form = |own: &logical::Expr| own.as_literal().is_none_or(|it| it.data_type() == value.form);
        match equated(&test) {
            Some((own, other)) if *own == value.expr && keeps_form(own) => {
                let other = Value { expr: other.clone(), ..value.clone() };
                of_one_form("nullif", vec![value, other])
            }
            _ => Ok(Value { expr: when(test.is_not_true(), value.expr).end()?, ..value }),
        }
    }

    /// `value op item` for each item, joined by AND or OR. What can be a list becomes one, by which scans skip.
    pub(super) fn compared_with_each(
        &mut self,
        operator: &'static Function,
        value: Value,
        items: Vec<Value>,
        join: Operator,
    ) -> Result<Value> {
        let listed = if join == Operator::Or { Operator::Eq } else { Operator::NotEq };
        // An operator may cast its left side for one item and not for another.
        let (mut lists, mut others) = (Vec::<(logical::Expr, Vec<logical::Expr>)>::new(), Vec::new());
        for item in items {
            match self.call(operator, vec![value.clone(), item], Type::BOOL)?.expr {
                logical::Expr::BinaryExpr(BinaryExpr { left, op, right }) if op == listed => {
                    match lists.iter_mut().find(|(own, _)| *own == *left) {
                        Some((_, list)) => list.push(*right),
                        None => lists.push((*left, vec![*right])),
                    }
                }
                other => others.push(other),
            }
        }
        let lists = lists.into_iter().map(|(value, list)| value.in_list(list, listed == Operator::NotEq));
        Ok(truth(joined(lists.chain(others).collect(), join)))
    }
}

fn equated(test: &logical::Expr) -> Option<(&logical::Expr, &logical::Expr)> {
    match test {
        logical::Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((left, right)),
        _ => None,
    }
}

/// A call of the kernel with this name, which gives one of the values.
fn of_one_form(kernel: &str, values: Vec<Value>) -> Result<Value> {
    let values = functions::in_common_form(values)?;
    let (of, form) = (values[0].of, values[0].form.clone());
    let kernel = &berth_sql::session::SESSION.scalar_functions()[kernel];
    Ok(Value { expr: kernel.call(values.into_iter().map(|value| value.expr).collect()), of, form })
}

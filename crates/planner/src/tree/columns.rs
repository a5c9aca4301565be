//! Columns, numbered once for the whole query, so that operators can move without renaming anything.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use berth_sql::failure;
use berth_sql::functions::aggregate::histogram::BIN;
use berth_sql::functions::arrays::dimensions;
use berth_sql::functions::number::casts;
use berth_sql::functions::text::print::AS_TEXT;
use berth_sql::functions::text::reading::STORED;
use berth_sql::numeric::Numeric;
use berth_types::NUMERIC;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ExprSchema, Result, internal_datafusion_err};
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};
use datafusion::scalar::ScalarValue;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Col(u32);

pub type ColSet = BTreeSet<Col>;

/// Each column's type, and its name for EXPLAIN.
#[derive(Debug, Clone, Default)]
pub struct Columns(Vec<FieldRef>);

impl Col {
    /// The one that was added to its [`Columns`] after `number` others.
    pub const fn numbered(number: usize) -> Col {
        Col(number as u32)
    }

    pub fn number(self) -> usize {
        self.0 as usize
    }

    pub fn expr(self) -> Expr {
        Expr::Column(Column::new_unqualified(self.0.to_string()))
    }

    /// The column, if the expression is nothing more.
    pub fn of(expr: &Expr) -> Option<Col> {
        match expr {
            Expr::Column(column) => column.name.parse().ok().map(Col),
            _ => None,
        }
    }

    pub fn used_by<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> ColSet {
        let mut used = ColSet::new();
        for expr in exprs {
            let visit = expr.apply(|part| {
                used.extend(Col::of(part));
                Ok(TreeNodeRecursion::Continue)
            });
            visit.expect("the visitor cannot fail");
        }
        used
    }
}

/// `expr` with each column replaced by what `with` gives for it.
pub fn substitute(expr: &Expr, mut with: impl FnMut(Col) -> Expr) -> Expr {
    let replaced = expr.clone().transform_up(|part| match Col::of(&part) {
        Some(column) => Ok(Transformed::yes(with(column))),
        None => Ok(Transformed::no(part)),
    });
    replaced.data().expect("the rewriter cannot fail")
}

/// Whether equal values of this type cannot be told apart, as 1.0 and 1.00 can.
pub fn is_exact(kind: &DataType) -> bool {
    use DataType::*;
    kind.is_integer() || matches!(kind, Boolean | Utf8View | Decimal128(..) | Date32 | Timestamp(..))
}

impl Columns {
    /// Each is [numbered](Col::numbered) by its position.
    pub fn of_table(table: &berth_types::Table) -> Columns {
        let mut columns = Columns::default();
        table.columns.iter().for_each(|column| _ = columns.add(&column.name, &column.kind.arrow()));
        columns
    }

    pub fn add(&mut self, label: &str, kind: &DataType) -> Col {
        self.0.push(Arc::new(Field::new(berth_sql::suffix::as_written(label), kind.clone(), true)));
        Col(self.0.len() as u32 - 1)
    }

    pub fn add_copy(&mut self, column: Col) -> Col {
        self.0.push(self.0[column.0 as usize].clone());
        Col(self.0.len() as u32 - 1)
    }

    /// A new column to hold the value of `expr`.
    pub fn add_for(&mut self, expr: &Expr) -> Result<Col> {
        let label = match self.unchanged(expr) {
            Some(column) => self.label(column).to_owned(),
            None => format!("#{}", self.0.len()),
        };
        Ok(self.add(&label, &expr.get_type(self)?))
    }

    /// The column that `value` is, or one that is added to `computed` for it.
    pub fn holding(&mut self, value: Expr, computed: &mut Vec<(Col, Expr)>) -> Col {
        Col::of(&value).unwrap_or_else(|| {
            let column = self.add_for(&value).expect("its parts were typed when they were bound");
            computed.push((column, value));
            column
        })
    }

    pub fn label(&self, column: Col) -> &str {
        self.0[column.0 as usize].name()
    }

    pub fn kind(&self, column: Col) -> &DataType {
        self.0[column.0 as usize].data_type()
    }

    pub fn kind_of(&self, expr: &Expr) -> Option<DataType> {
        expr.get_type(self).ok()
    }

    /// The column whose values `expr` has, perhaps in a wider type. Such values hash alike.
    pub fn unchanged(&self, expr: &Expr) -> Option<Col> {
        Col::of(self.uncast(expr))
    }

    /// `expr` without the casts around it that keep every value or fail.
    pub fn uncast<'e>(&self, expr: &'e Expr) -> &'e Expr {
        failure::uncast(expr, self)
    }

    /// `expr` without the casts around it that make a number wider, and so never fail.
    pub fn unwidened<'e>(&self, expr: &'e Expr) -> &'e Expr {
        failure::unwidened(expr, self)
    }

    /// `expr` as a value of `kind`, with a cast only if it needs one.
    pub fn cast(&self, expr: Expr, kind: &DataType) -> Expr {
        match (self.kind_of(&expr), kind) {
            (Some(own), _) if own == *kind => expr,
            // Arrow takes a numeric for bytes.
            (Some(NUMERIC), DataType::Utf8View) => AS_TEXT.call(vec![expr]),
            (Some(DataType::Utf8View), &NUMERIC) => {
                STORED.call(vec![expr, lit(ScalarValue::BinaryView(None))])
            }
            (Some(own), _)
                if casts::is_needed(&own, kind)
                    && [&own, kind].map(|it| dimensions(it).1).contains(&&NUMERIC) =>
            {
                casts::call(expr, &own, kind).expect("numbers have a NULL")
            }
            _ => cast(expr, kind.clone()),
        }
    }

    /// `expr` in words, for EXPLAIN.
    pub fn show(&self, expr: &Expr) -> String {
        let readable = expr.clone().transform_up(|part| match &part {
            _ if let Some(column) = Col::of(&part) => {
                Ok(Transformed::yes(Expr::Column(Column::new_unqualified(self.label(column)))))
            }
            // Its other arguments come from the statistics, which keep the values of deleted rows.
            Expr::ScalarFunction(call) if call.name() == BIN.name => {
                Ok(Transformed::yes(call.func.call(call.args[..1].to_vec())))
            }
            // DataFusion would show a timestamp as a count of microseconds.
            Expr::Literal(value, _) if matches!(value.data_type(), DataType::Timestamp(..)) => Ok(value
                .cast_to(&DataType::Utf8)
                .map_or(Transformed::no(part.clone()), |text| Transformed::yes(lit(text)))),
            Expr::Literal(value @ ScalarValue::BinaryView(_), _) => Ok(Numeric::of(value)
                .map_or(Transformed::no(part.clone()), |it| Transformed::yes(lit(it.number().to_string())))),
            _ => Ok(Transformed::no(part)),
        });
        readable.map(|expr| expr.data.human_display().to_string()).unwrap_or_default()
    }
}

impl ExprSchema for Columns {
    fn field_from_column(&self, column: &Column) -> Result<&FieldRef> {
        let field = column.name.parse().ok().and_then(|index: usize| self.0.get(index));
        field.ok_or_else(|| internal_datafusion_err!("column {column} was never numbered"))
    }
}

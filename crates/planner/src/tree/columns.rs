//! Columns, numbered once for the whole query, so that operators can move without renaming anything.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ExprSchema, Result, internal_datafusion_err};
use datafusion::logical_expr::{Expr, ExprSchemable};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Col(u32);

pub type ColSet = BTreeSet<Col>;

/// Each column's type, and its name for EXPLAIN.
#[derive(Debug, Default)]
pub struct Columns(Vec<FieldRef>);

impl Col {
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

impl Columns {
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
        match expr {
            Expr::Cast(cast) => {
                let column = self.unchanged(&cast.expr)?;
                is_lossless(&cast.expr.get_type(self).ok()?, cast.field.data_type()).then_some(column)
            }
            other => Col::of(other),
        }
    }
}

impl ExprSchema for Columns {
    fn field_from_column(&self, column: &Column) -> Result<&FieldRef> {
        let field = column.name.parse().ok().and_then(|index: usize| self.0.get(index));
        field.ok_or_else(|| internal_datafusion_err!("column {column} was never numbered"))
    }
}

/// Whether the cast keeps every value or fails. It must never round, nor move an instant.
fn is_lossless(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let is_utc = |zone: &Option<Arc<str>>| matches!(zone.as_deref(), None | Some("+00:00" | "UTC"));
    match (from, to) {
        _ if from == to => true,
        _ if from.is_integer() && to.is_integer() => true,
        (_, Decimal128(_, scale)) if from.is_integer() => *scale >= 0,
        (Decimal128(_, from), Decimal128(_, to)) => to >= from,
        (Int8 | Int16, Float32) | (Int8 | Int16 | Int32 | Float32, Float64) => true,
        (Utf8 | LargeUtf8 | Utf8View, Utf8 | LargeUtf8 | Utf8View) => true,
        // Arrow's casts to nanoseconds wrap or give NULL outside the years 1677 to 2262.
        (Date32, Timestamp(partition, zone)) => is_utc(zone) && *partition != TimeUnit::Nanosecond,
        (Timestamp(from, old_zone), Timestamp(to, new_zone)) => {
            from == to && is_utc(old_zone) && is_utc(new_zone)
        }
        _ => false,
    }
}

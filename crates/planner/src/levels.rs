//! An aggregate as two, the upper of which adds up the finished values of the lower.

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, cast, lit, when};

use crate::tree::{Col, Columns};

const COUNT: DataType = DataType::Decimal128(20, 0);

#[derive(Default)]
pub struct Levels {
    pub below: Vec<(Col, Expr)>,
    pub above: Vec<(Col, Expr)>,
    /// The original columns, from those of the upper level.
    pub results: Vec<(Col, Expr)>,
}

impl Levels {
    /// None if such values cannot be added up. Where a row has no value from below, it counts as `missing`.
    pub fn add(
        &mut self,
        column: Col,
        call: &Expr,
        missing: Option<i64>,
        columns: &mut Columns,
    ) -> Option<()> {
        let Expr::AggregateFunction(function) = call else { return None };
        let kind = columns.kind(column).clone();
        let mut merged = |below, above| self.merged(function, [below, above], missing, columns);
        let result = match function.func.name() {
            "count" => or(merged("count", "sum")?, 0)?,
            name @ ("sum" | "min" | "max" | "bool_and" | "bool_or") => cast(merged(name, name)?, kind),
            // A sum may be -0, and that of an average starts from 0.
            "avg" if kind == DataType::Float64 => {
                (merged("sum", "sum")? + lit(0.0)) / cast(merged("count", "sum")?, kind)
            }
            "avg" if kind.is_decimal() => SESSION
                .scalar_functions()
                .get("/")?
                .call(vec![merged("sum", "sum")?, cast(merged("count", "sum")?, COUNT)]),
            _ => return None,
        };
        self.results.push((column, result));
        Some(())
    }

    /// Adds a function to each level, the lower with the arguments of `call`, and gives the upper's column.
    fn merged(
        &mut self,
        call: &AggregateFunction,
        names: [&str; 2],
        missing: Option<i64>,
        columns: &mut Columns,
    ) -> Option<Expr> {
        let [below, above] = names.map(|name| SESSION.aggregate_functions().get(name));
        let below = Expr::AggregateFunction(AggregateFunction { func: below?.clone(), ..call.clone() });
        let part = columns.add_for(&below).ok()?;
        let above = above?.call(vec![missing.map_or(Some(part.expr()), |missing| or(part.expr(), missing))?]);
        let whole = columns.add_for(&above).ok()?;
        self.below.push((part, below));
        self.above.push((whole, above));
        Some(whole.expr())
    }
}

fn or(value: Expr, default: i64) -> Option<Expr> {
    when(value.clone().is_null(), lit(default)).otherwise(value).ok()
}

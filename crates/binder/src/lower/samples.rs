//! TABLESAMPLE, as a filter above a table and its policies.
//!
//! Without a seed it is a filter by `random()`, which no cache keeps and no retry takes for repeatable. With one, a row's
//! lot follows from its values, since its place differs between replicas.

use datafusion::common::Result;
use datafusion::logical_expr::{self as logical, ExprFunctionExt, LogicalPlan};

use super::{Lowerer, Open, Stage, filtered};
use crate::functions::Value;
use crate::tree::{Lot, Sample};
use crate::types::Type;

impl<'a> Lowerer<'a> {
    pub(super) fn sampled(&mut self, rows: LogicalPlan, sample: Option<&'a Sample>) -> Result<LogicalPlan> {
        let Some(sample) = sample else { return Ok(rows) };
        let columns = rows.schema().columns().into_iter().map(logical::Expr::Column);
        self.open.push(Open { input: rows.schema().clone(), ..Open::new(self.level) });
        let share = Value::kernel("sample_share", vec![self.expr(&sample.percent)?], Type::FLOAT8)?;
        let lot = self.lot(&sample.lot)?;
        let rows = self.with_windows(rows)?;
        self.open.pop();
        let rows = filtered(rows, Some(lot.expr.lt(share.expr)))?;
        logical::Projection::try_new(columns.collect(), rows.into()).map(LogicalPlan::Projection)
    }

    fn lot(&mut self, lot: &'a Lot) -> Result<Value> {
        let (seed, identity, twins_share) = match lot {
            Lot::Random(draw) => return self.expr(draw),
            Lot::Repeatable { seed, identity, twins_share, .. } => (seed, identity, twins_share),
        };
        let as_one = |values| Value::kernel("sample_identity", values, Type::INT8);
        let mut identity = as_one(self.exprs(identity)?)?;
        // Equal rows are numbered, so that each has its own lot. It cannot matter which gets which.
        if let Some(shared) = twins_share {
            let keys = self.exprs(shared)?.into_iter().chain([identity.clone()]).map(|key| key.expr);
            let number = berth_sql::session::SESSION.window_functions()["row_number"].call(Vec::new());
            let number = self.made(Stage::Window, number.partition_by(keys.collect()).build()?, None);
            identity =
                as_one(vec![identity, Value::new(logical::cast(number, Type::INT8.form()), Type::INT8)])?;
        }
        Value::kernel("sample_lot", vec![identity, self.expr(seed)?], Type::FLOAT8)
    }
}

//! A join as a physical operator.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, lit};
use datafusion::physical_expr::expressions;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};

use super::lower::{Exec, Lowered, Lowering};
use super::positions;
use crate::tree::{Col, Join, Node};

/// So few rows, such as a scalar subquery's, are joined on a constant key. The engine's own hash join costs
/// far less to set up than DataFusion's nested loop, though more for each pair.
const ROWS_UNDER_ONE_KEY_MAX: f64 = 2.0;

impl Lowering<'_> {
    pub(super) fn join(&mut self, node: &Node, join: &Join) -> Result<Lowered> {
        let left = self.exactly(&node.inputs[0], &node.inputs[0].output)?;
        let right = self.lower(&node.inputs[1])?;
        let columns = join.columns(&left.columns, &right.columns);
        let is_nested_loop = join.keys.is_empty() && node.inputs[0].rows() > ROWS_UNDER_ONE_KEY_MAX;
        if join.kind == JoinType::Inner && is_nested_loop && join.conditions.is_empty() {
            return Ok(Lowered { exec: Arc::new(CrossJoinExec::new(left.exec, right.exec)), columns });
        }
        let mut condition = conjunction(join.conditions.clone());
        if is_nested_loop {
            condition = condition.or(Some(lit(true)));
        }
        let filter = condition.map(|condition| self.join_filter(&condition, &left, &right)).transpose()?;
        // A mark has DataFusion's name for it, which only a projection of our own can change.
        let is_projected = join.mark.is_none() && !node.output.is_empty() && node.output != columns;
        let kept = is_projected.then(|| positions(&node.output, &columns));
        let exec: Exec = if is_nested_loop {
            Arc::new(NestedLoopJoinExec::try_new(left.exec, right.exec, filter, &join.kind, kept)?)
        } else {
            let keys =
                join.key_columns().into_iter().map(|(a, b)| (self.column(a, &left), self.column(b, &right)));
            let mut keys: Vec<_> = keys.collect();
            if keys.is_empty() {
                keys.push((expressions::lit(0i32), expressions::lit(0i32)));
            }
            let nulls = if join.nulls_match && !join.keys.is_empty() {
                NullEquality::NullEqualsNull
            } else {
                NullEquality::NullEqualsNothing
            };
            let mode = PartitionMode::CollectLeft;
            Arc::new(HashJoinExec::try_new(
                left.exec, right.exec, keys, filter, &join.kind, kept, mode, nulls, false,
            )?)
        };
        match join.mark {
            Some(_) => self.named(exec, &columns, &node.output),
            None => Ok(Lowered { exec, columns: if is_projected { node.output.clone() } else { columns } }),
        }
    }

    fn join_filter(&mut self, condition: &Expr, left: &Lowered, right: &Lowered) -> Result<JoinFilter> {
        let used = Col::used_by([condition]);
        let mut fields = Vec::new();
        let [from_left, from_right] = [left, right].map(|side| {
            let found: Vec<usize> =
                (0..side.columns.len()).filter(|at| used.contains(&side.columns[*at])).collect();
            fields.extend(found.iter().map(|at| side.exec.schema().field(*at).clone()));
            found
        });
        let schema = Arc::new(Schema::new(fields));
        let sources = JoinFilter::build_column_indices(from_left, from_right);
        Ok(JoinFilter::new(self.expr_over(condition, schema.clone())?, sources, schema))
    }
}

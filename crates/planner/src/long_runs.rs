//! Estimates of cost go by the rows of tables. This finds the plans that are costly without reading any.

use datafusion::datasource::source_as_provider;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::{LogicalPlan, TableScan};

use crate::tree::{Node, Op};

const FEW_ROWS_MAX: usize = 1_000_000;

pub fn may_run_long(tree: &Node) -> bool {
    tree.nodes().iter().any(|node| match &node.op {
        Op::Opaque { plan: LogicalPlan::RecursiveQuery(_), .. } => true,
        Op::Opaque { plan: LogicalPlan::TableScan(_), .. } => is_long_series(node),
        _ => node.rows() > FEW_ROWS_MAX as f64,
    })
}

pub fn is_series(node: &Node) -> bool {
    matches!(&node.op, Op::Opaque { plan: LogicalPlan::TableScan(scan), .. }
        if source_as_provider(&scan.source).is_ok_and(|provider| provider.is::<GenerateSeriesTable>()))
}

pub fn is_long_series(node: &Node) -> bool {
    matches!(&node.op, Op::Opaque { plan: LogicalPlan::TableScan(scan), .. } if first_rows(scan) > Some(FEW_ROWS_MAX))
}

/// A series does not tell its length, so its start is counted.
fn first_rows(scan: &TableScan) -> Option<usize> {
    let provider = source_as_provider(&scan.source).ok()?;
    let series = provider.downcast_ref::<GenerateSeriesTable>()?.as_generator(FEW_ROWS_MAX + 1).ok()?;
    Some(series.write().generate_next_batch().ok()??.num_rows())
}

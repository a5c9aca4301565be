//! How `fragment.ID` in a body stands for another fragment's output: as a table, and then as an exchange.

use std::rc::Rc;

use berth_sql::source::Received;
use berth_types::{Fragment, FragmentId};
use datafusion::logical_expr::{LogicalPlan, TableScan};

use crate::import::Relation;
use crate::tree::{Columns, Distribution, Node, Op, Route, Space, Tree};

/// A leaf for a scan of `fragment.ID`. The scan itself stands for the fragment, under the exchange.
pub fn exchange(scan: &TableScan, columns: &mut Columns, fragments: &[Fragment]) -> Option<Relation> {
    let Received { from, schema, .. } = scan.source.downcast_ref()?;
    let all: Vec<_> =
        schema.fields().iter().map(|field| columns.add(field.name(), field.data_type())).collect();
    let mut sender =
        Node::new(Op::Opaque { plan: LogicalPlan::TableScan(scan.clone()), columns: all.clone() }, vec![]);
    Rc::make_mut(&mut sender).estimate.rows = fragments[from.index()].estimated_rows;
    let route = match fragments[from.index()].program.output.partitions() {
        Some(_) => Route::Partitions { space: Space::Hash, by: Vec::new() },
        None => Route::Broadcast,
    };
    let tree: Tree = Node::new(Op::Exchange { from: Distribution::Single(None), route }, vec![sender]);
    let read = scan.projection.as_ref().map_or(all.clone(), |read| read.iter().map(|at| all[*at]).collect());
    Some(Relation { tree, columns: read })
}

/// The fragment that an exchange from [`exchange`] reads.
pub fn sender(exchange: &Node) -> Option<FragmentId> {
    let Op::Opaque { plan: LogicalPlan::TableScan(scan), .. } = &exchange.inputs.first()?.op else {
        return None;
    };
    scan.source.downcast_ref::<Received>().map(|received| received.from)
}

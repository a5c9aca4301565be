//! How `fragment.ID` in a body stands for another fragment's output: as a table, and then as an exchange.

use std::rc::Rc;

use berth_sql::source::Received;
use berth_types::{Fragment, FragmentId};
use datafusion::logical_expr::{LogicalPlan, TableScan};

use crate::import::Relation;
use crate::tree::{Columns, Distribution, Node, Op, Route, Space, Tree};

/// A leaf for a scan of `fragment.ID`. The scan itself stands for the fragment, under the exchange.
pub fn exchange(scan: &TableScan, columns: &mut Columns, fragments: &[Fragment]) -> Option<Relation> {
    let Received { from, .. } = scan.source.downcast_ref()?;
    // With the keys that it is sent by, which the scan does not see.
    let schema = &fragments[from.index()].schema;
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

/// `tree` with something in place of each input that is repeatable just if the input is. It is not to be run.
pub fn with_stand_ins(tree: &Tree, is_repeatable: &dyn Fn(FragmentId) -> bool) -> Tree {
    let Some(from) = sender(tree) else {
        let below = |input| berth_sql::with_room(|| with_stand_ins(input, is_repeatable));
        return Rc::new(Node { inputs: tree.inputs.iter().map(below).collect(), ..Node::clone(tree) });
    };
    let rows = Node::new(Op::Opaque { plan: LogicalPlan::default(), columns: tree.output.clone() }, vec![]);
    match is_repeatable(from) {
        true => rows,
        false => Node::new(Op::Limit { skip: 0, fetch: Some(1), early: false }, vec![rows]),
    }
}

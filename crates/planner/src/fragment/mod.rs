//! Cuts a distributed tree at its exchanges into the fragments of a graph.

mod aggregate;
mod join;
mod lower;
mod outline;

use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_engine::{Body, error};
use berth_plan::{
    BucketSet, Code, Cut, Fragment, FragmentId, Graph, HASH_PARTITIONS, Input, Layout, Output, Partitioning,
    Program, Result, Split,
};
use datafusion::physical_plan::ExecutionPlan;

use self::lower::Lowering;
use crate::distribute::Placed;
use crate::split::{self, LeafCut};
use crate::tree::{Col, Columns, Node, Op, Route, Scan, Space, Spread, Tree, intersect};

pub const FRAGMENTS_MAX: usize = 1000;

/// `result` is the answer's columns, with their names.
pub fn graph(root: &Placed, result: &[(Col, String)], columns: &Columns) -> Result<Graph> {
    let mut cutter = Cutter { columns, fragments: Vec::new(), done: Vec::new() };
    cutter.fragment(&root.tree, &root.spread, Destination::Client(result))?;
    Ok(Graph { fragments: cutter.fragments })
}

/// All that is decided about a fragment before its body is made.
pub struct Blueprint<'a> {
    pub name: String,
    pub root: &'a Node,
    /// The columns to put out, with their names. Otherwise it is the root's output.
    pub named: Option<&'a [(Col, String)]>,
    /// One for each of the root's [`leaves`].
    pub inputs: Vec<Input>,
    pub output: Output,
    pub split: Option<Split>,
    pub partitioning: Partitioning,
}

impl Blueprint<'_> {
    /// The fragment, and whether it calls anything like `random()`.
    pub fn build(self, earlier: &[Fragment], columns: &Columns) -> Result<(Fragment, bool)> {
        let Blueprint { name, root, named, inputs, output, split, partitioning } = self;
        let operators = operators(root);
        let mut lowering = Lowering::new(columns, &inputs, earlier);
        let body = match named {
            Some(named) => lowering.answer(root, named),
            None => lowering.output(root),
        };
        let (body, is_volatile) = (body.map_err(error)?, lowering.is_volatile);
        let fragment = Fragment {
            name,
            partitioning,
            schema: nullable(&body.schema()),
            outline: outline::of(root, &inputs, earlier, columns),
            merges_only: operators.iter().all(|node| merges_only(&node.op)),
            cost_ns_per_row: cost_ns_per_row(&operators),
            reread_ns_per_row: split.as_ref().map_or(0.0, |split| reread_ns_per_row(&leaves(root), split)),
            estimated_rows: root.rows(),
            program: Arc::new(Program { body: encode(body)?, inputs, output, split }),
        };
        Ok((fragment, is_volatile))
    }
}

struct Cutter<'a> {
    columns: &'a Columns,
    fragments: Vec<Fragment>,
    /// The exchanges that have their fragment already. One that is read twice is made once.
    done: Vec<(Tree, Route, FragmentId)>,
}

#[derive(Clone, Copy)]
enum Destination<'a> {
    Exchange(&'a Route),
    Client(&'a [(Col, String)]),
}

impl Cutter<'_> {
    fn fragment(&mut self, root: &Tree, spread: &Spread, destination: Destination) -> Result<FragmentId> {
        let partitioning = partitioning(spread);
        let leaves = leaves(root);
        let inputs = leaves.iter().map(|leaf| self.input(leaf, &partitioning)).collect::<Result<Vec<_>>>()?;
        let (named, output) = match destination {
            Destination::Client(result) => (Some(result), Output::Result),
            Destination::Exchange(route) => (None, output(route, &root.output)),
        };
        let cuts = matches!(spread, Spread::Units(_)).then(|| split::best(root, self.columns)).flatten();
        let split = cuts
            .map(|cuts| Split { cuts: cuts.iter().zip(&leaves).map(|(by, leaf)| cut(by, leaf)).collect() });
        let name = format!("f{}", self.fragments.len());
        let blueprint = Blueprint { name, root, named, inputs, output, split, partitioning };
        let (fragment, is_volatile) = blueprint.build(&self.fragments, self.columns)?;

        // A WITH query that is used twice has been copied, and need not be run twice.
        let is_same = |other: &Fragment| {
            other.program == fragment.program && other.partitioning == fragment.partitioning
        };
        if let Some(same) = self.fragments.iter().position(is_same).filter(|_| !is_volatile) {
            return Ok(FragmentId(same as u16));
        }
        if self.fragments.len() == FRAGMENTS_MAX {
            return Err(Code::TooComplex
                .error(format!("the query needs over {FRAGMENTS_MAX} fragments: split it up")));
        }
        self.fragments.push(fragment);
        Ok(FragmentId(self.fragments.len() as u16 - 1))
    }

    fn input(&mut self, leaf: &Node, partitioning: &Partitioning) -> Result<Input> {
        match &leaf.op {
            Op::Scan(scan) => Ok(scan_input(scan, partitioning)),
            Op::Exchange { from: spread, route } => {
                let source = &leaf.inputs[0];
                let from = match self.done.iter().find(|done| Rc::ptr_eq(&done.0, source) && done.1 == *route)
                {
                    Some(done) => done.2,
                    None => {
                        let from = self.fragment(source, spread, Destination::Exchange(route))?;
                        self.done.push((source.clone(), route.clone(), from));
                        from
                    }
                };
                Ok(Input::Exchange { from, partitioned: matches!(route, Route::Units { .. }) })
            }
            _ => unreachable!("a leaf is a scan or an exchange"),
        }
    }
}

pub fn scan_input(scan: &Scan, partitioning: &Partitioning) -> Input {
    let replicated = scan.state.table.layout == Layout::Replicated;
    let buckets = match partitioning {
        Partitioning::Buckets { buckets, .. } if !replicated => intersect(&scan.buckets, buckets),
        _ => BucketSet::All,
    };
    let columns = scan.columns.iter().map(|(_, position)| *position).collect();
    let (table, ranges) = (&scan.state.table, scan.ranges.clone());
    let bucket_key = match &table.layout {
        Layout::Bucketed { key, buckets }
            if let [key] = key[..]
                && table.columns[key].kind.arrow().is_integer() =>
        {
            scan.columns.iter().position(|column| column.1 == key).map(|position| (position, *buckets))
        }
        _ => None,
    };
    Input::Scan(berth_plan::Scan { table: table.id, replicated, columns, bucket_key, buckets, ranges })
}

/// The scans and exchanges of the fragment at `root`, from left to right.
pub fn leaves(root: &Node) -> Vec<&Node> {
    operators(root).into_iter().filter(|node| matches!(node.op, Op::Scan(_) | Op::Exchange { .. })).collect()
}

/// Those of the fragment at `root`, parents first and from left to right.
fn operators(root: &Node) -> Vec<&Node> {
    let mut found = Vec::new();
    let mut pending = vec![root];
    while let Some(node) = pending.pop() {
        found.push(node);
        if !matches!(node.op, Op::Exchange { .. }) {
            pending.extend(node.inputs.iter().rev().map(Rc::as_ref));
        }
    }
    found
}

fn partitioning(spread: &Spread) -> Partitioning {
    match spread {
        Spread::Everywhere | Spread::Single(None) => Partitioning::Single,
        Spread::Single(Some(home)) => {
            Partitioning::Buckets { group: home.group, buckets: home.buckets.clone() }
        }
        Spread::Units(units) => match units.space {
            Space::Buckets { group, .. } => Partitioning::Buckets { group, buckets: units.occupied.clone() },
            Space::Hash => Partitioning::Hash,
        },
        Spread::Arms(_) => unreachable!("each arm is sent by itself"),
    }
}

fn output(route: &Route, columns: &[Col]) -> Output {
    match route {
        Route::Gather => Output::Gather,
        Route::Broadcast => Output::Broadcast,
        Route::Units { space: Space::Hash, by } => Output::Hash { by: positions(by, columns) },
        Route::Units { space: Space::Buckets { group, count }, by } => {
            Output::BucketsOf { group: *group, buckets: *count, by: positions(by, columns) }
        }
    }
}

fn cut(cut: &LeafCut, leaf: &Node) -> Cut {
    let by = positions(cut.columns(), &leaf.op.columns(&leaf.inputs));
    match cut {
        LeafCut::Repeat => Cut::Repeat,
        LeafCut::By(_) => Cut::By(by),
        LeafCut::Rows(_) => Cut::Rows(by),
    }
}

fn positions(wanted: &[Col], among: &[Col]) -> Vec<usize> {
    let position = |column| among.iter().position(|other| other == column).expect("the column was kept");
    wanted.iter().map(position).collect()
}

fn nullable(schema: &Schema) -> SchemaRef {
    let fields =
        schema.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Decodes it too, so that what no worker could run is refused here, by name.
fn encode(plan: Arc<dyn ExecutionPlan>) -> Result<bytes::Bytes> {
    let body = berth_engine::encode(plan)?;
    Body::decode(&body)?;
    Ok(body)
}

fn merges_only(op: &Op) -> bool {
    match op {
        Op::Scan(_) | Op::Join(_) | Op::Unnest { .. } => false,
        Op::Opaque { plan, .. } => crate::tree::is_literal(plan),
        _ => true,
    }
}

/// The work of all its operators, over the rows of its units.
fn cost_ns_per_row(operators: &[&Node]) -> f64 {
    let (mut work_ns, mut unit_rows) = (0.0, 0.0);
    for node in operators {
        let taken: f64 = node.inputs.iter().map(|input| input.rows()).sum();
        work_ns += match &node.op {
            Op::Scan(scan) => {
                unit_rows += if scan.state.table.layout == Layout::Replicated { 0.0 } else { scan.rows() };
                scan.rows() * (0.1 + scan.fraction_read() * (1.0 + scan.columns.len() as f64))
            }
            Op::Exchange { route, .. } => {
                unit_rows += if matches!(route, Route::Units { .. }) { taken } else { 0.0 };
                taken * 10.0
            }
            // A filter sees only the rows that its scan could not skip.
            Op::Filter(_) => node.rows() * 5.0,
            Op::Compute(values) => taken * 3.0 * values.len() as f64,
            Op::Join(_) => node.inputs[0].rows() * 25.0 + (node.inputs[1].rows() + node.rows()) * 8.0,
            Op::Aggregate(aggregate) => {
                taken * (10.0 * aggregate.groups.len() as f64 + 3.0 * aggregate.calls.len() as f64)
            }
            Op::Sort { fetch: None, .. } | Op::Window(_) => taken * 100.0,
            _ => taken * 5.0,
        };
    }
    let rows_in = operators.iter().map(|node| node.rows()).fold(1.0, f64::max);
    (work_ns / if unit_rows > 0.0 { unit_rows } else { rows_in }).clamp(0.1, 1e6)
}

/// In the unit of the leaf that has the most rows in one, since that is the unit to be cut.
fn reread_ns_per_row(leaves: &[&Node], split: &Split) -> f64 {
    /// For a row that a scan deals in the cache, and for one that is copied and hashed. They are low, because
    /// what a piece takes beyond them is learned as work, and too high a guess would teach that there is none.
    const DEALT_NS: f64 = 0.7;
    const HASHED_NS: f64 = 3.0;
    let of_leaf = |(leaf, cut): (&&Node, &Cut)| match (&leaf.op, cut) {
        (Op::Scan(scan), _) if scan.state.table.layout != Layout::Replicated => {
            let each_ns = if matches!(cut, Cut::Rows(_)) { DEALT_NS } else { HASHED_NS };
            Some((scan.largest_share() * scan.rows(), each_ns * scan.fraction_read()))
        }
        (Op::Exchange { route: Route::Units { .. }, .. }, _) => {
            Some((leaf.rows() / f64::from(HASH_PARTITIONS), HASHED_NS))
        }
        _ => None,
    };
    let largest = leaves.iter().zip(&split.cuts).filter_map(of_leaf).max_by(|a, b| a.0.total_cmp(&b.0));
    largest.map_or(0.0, |(_, each_ns)| each_ns)
}

//! Cuts a distributed tree at its exchanges into the fragments of a graph.

mod lower;
mod outline;
mod shuffled;
mod variants;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

pub use self::lower::Lowering;
use self::variants::Draft;
use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_sql::error;
use berth_types::{
    Assembly, BucketSet, Code, Fragment, FragmentId, Graph, HASH_PARTITIONS, Input, Layout, Output,
    Partitioning, Program, Purpose, Result, SortColumn, Split, SplitBy, Variant, ViewScan,
};

use crate::Options;
use crate::distribute::{self, Placed};
use crate::options::Summaries;
use crate::prune;
use crate::split::{self, LeafSplitBy};
use crate::tree::{
    Col, Columns, Distribution, Node, Op, RollupScan, Route, Scan, SortKey, Space, Tree, intersect,
};

pub const FRAGMENTS_MAX: usize = 1000;
/// So many of a query's broadcasts get a shuffle as a variant, each of which takes two more fragments to plan.
const SHUFFLED_MAX: usize = 4;

/// `result` is the answer's columns, with their names.
pub fn graph(
    root: &Placed,
    assembly: Assembly,
    result: &[(Col, String)],
    columns: &Columns,
    options: &Options,
) -> Result<Graph> {
    let mut fragmenter =
        Fragmenter { columns, options, fragments: Vec::new(), done: Vec::new(), shuffles_left: SHUFFLED_MAX };
    fragmenter.fragment(&root.tree, &root.distribution, Destination::Client(result))?;
    let mut fragments = fragmenter.fragments;
    let read: BTreeSet<FragmentId> = fragments.iter().flat_map(Fragment::sources).collect();
    for (id, fragment) in (0..).map(FragmentId).zip(&mut fragments) {
        fragment.is_on_demand = !read.contains(&id) && fragment.program.output != Output::Result;
    }
    Ok(Graph {
        fragments,
        assembly,
        hidden: 0,
        inexact: Vec::new(),
        tied_by: Vec::new(),
        sorted_by: Vec::new(),
    })
}

/// All that is decided about a fragment before its fragment plan is made.
pub struct Blueprint<'a> {
    pub name: String,
    pub root: &'a Node,
    /// The columns to put out, with their names. Otherwise it is the root's output.
    pub named: Option<&'a [(Col, String)]>,
    /// One for each of the root's leaves, and then the sample, if the output is in ranges.
    pub inputs: Vec<Input>,
    pub output: Output,
    pub split: Option<Split>,
    pub partitioning: Partitioning,
    /// A client wrote it, so any of its operators may need all the rows of a run together.
    pub is_submitted: bool,
    pub summaries: Summaries,
    /// Whether a join that is short of memory may go in parts.
    pub joins_in_parts: bool,
}

impl Blueprint<'_> {
    /// The fragment, and whether it calls anything like `random()`.
    pub fn build(self, earlier: &[Fragment], columns: &Columns) -> Result<(Fragment, bool)> {
        let Blueprint {
            name,
            root,
            named,
            inputs,
            output,
            split,
            partitioning,
            is_submitted,
            summaries,
            joins_in_parts,
        } = self;
        let operators = root.operators();
        let mut lowering = Lowering::new(columns, &inputs, earlier, is_submitted, summaries);
        lowering.joins_in_parts = joins_in_parts;
        let plan = match named {
            Some(named) => lowering.exactly(root, &Vec::from_iter(named.iter().map(|(column, _)| *column))),
            None => lowering.output(root),
        };
        let plan = if is_submitted { plan.and_then(berth_exec::Plan::undivided) } else { plan };
        let (plan, is_volatile) = (plan.map_err(error)?, lowering.is_volatile);
        let Lowering { decomposable, unsummarised, .. } = lowering;
        let program = Program { plan: plan.encode(), inputs, output, split, decomposable };
        let (outline, bare) = outline::of(root, &program.inputs, earlier, columns);
        let fragment = Fragment {
            name,
            partitioning,
            schema: with_names(plan.schema(), named),
            outline,
            operators: bare,
            unsummarised: unsummarised.map(str::to_owned),
            merges_only: operators.iter().all(|node| merges_only(&node.op)),
            is_volatile,
            variants: Vec::new(),
            is_on_demand: false,
            is_repeatable: operators.iter().all(|node| node.op.is_repeatable(columns)),
            cost_ns_per_row: cost_ns_per_row(&operators),
            reread_ns_per_row: reread_ns_per_row(&root.leaves(), &program),
            estimated_rows: root.rows(),
            estimated_row_bytes: root.row_bytes(),
            program: Arc::new(program),
        };
        Ok((fragment, is_volatile))
    }
}

struct Fragmenter<'a> {
    columns: &'a Columns,
    options: &'a Options,
    fragments: Vec<Fragment>,
    /// The exchanges that have their fragment already. One that is read twice is made once.
    done: Vec<(Tree, Route, FragmentId)>,
    shuffles_left: usize,
}

#[derive(Clone, Copy)]
enum Destination<'a> {
    /// With the exchange that brings its sample, if it has one.
    Exchange(&'a Route, Option<&'a Node>),
    Client(&'a [(Col, String)]),
}

impl Fragmenter<'_> {
    fn fragment(
        &mut self,
        root: &Tree,
        distribution: &Distribution,
        destination: Destination,
    ) -> Result<FragmentId> {
        let mut fragment = self.build(root, root, distribution, destination)?;
        // A WITH query that is used twice has been copied, and need not be run twice.
        let is_same = |other: &Fragment| {
            other.program == fragment.program && other.partitioning == fragment.partitioning
        };
        if let Some(same) = self.fragments.iter().position(is_same).filter(|_| !fragment.is_volatile) {
            return Ok(FragmentId(same as u16));
        }
        let mut drafts = variants::of(root, self.columns, self.options);
        let may_shuffle = matches!(destination, Destination::Exchange(_, None)) && self.shuffles_left > 0;
        if may_shuffle && drafts.is_empty() {
            drafts.extend(shuffled::of(root, distribution, self.options));
            self.shuffles_left -= drafts.len();
        }
        for Draft { sides, purpose, root, as_if } in drafts {
            let [Input::Exchange { from: build, .. }, Input::Exchange { from: probe, .. }] = [
                self.input(&sides[0], &fragment.partitioning)?,
                self.input(&sides[1], &fragment.partitioning)?,
            ] else {
                unreachable!("both sides are exchanges")
            };
            let hashed = Route::Partitions { space: Space::Hash, by: Vec::new() }.arrival();
            let distribution =
                if matches!(purpose, Purpose::Shuffle { .. }) { &hashed } else { distribution };
            let variant = self.build(&root, &as_if, distribution, destination)?;
            fragment.variants.push(Variant { sides: [build, probe], purpose, fragment: variant });
        }
        if self.fragments.len() >= FRAGMENTS_MAX {
            return Err(Code::TooComplex
                .error(format!("the query needs over {FRAGMENTS_MAX} fragments: split it up")));
        }
        fragment.name = format!("f{}", self.fragments.len());
        fragment.variants.iter_mut().for_each(|variant| variant.fragment.name = fragment.name.clone());
        self.fragments.push(fragment);
        Ok(FragmentId(self.fragments.len() as u16 - 1))
    }

    /// Adds the fragments that it reads. Its split is chosen by the estimates of `as_if`, which is otherwise `root`.
    fn build(
        &mut self,
        root: &Tree,
        as_if: &Tree,
        distribution: &Distribution,
        destination: Destination,
    ) -> Result<Fragment> {
        let partitioning = partitioning(distribution);
        let (named, output, sample) = match destination {
            Destination::Client(result) => (Some(result), Output::Result, None),
            Destination::Exchange(route, sample) => (None, output(route, &root.output), sample),
        };
        let leaves = root.leaves();
        let inputs = leaves.iter().chain(&sample).map(|leaf| self.input(leaf, &partitioning));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        let by_input = matches!(distribution, Distribution::Partitions(_))
            .then(|| split::best(as_if, self.columns))
            .flatten();
        let split = by_input.map(|by_input| {
            let of_leaves = by_input.iter().zip(&leaves).map(|(by, leaf)| split_by(by, leaf));
            Split { by_input: of_leaves.chain(sample.map(|_| SplitBy::Repeat)).collect() }
        });
        let blueprint = Blueprint {
            name: String::new(),
            root,
            named,
            inputs,
            output,
            split,
            partitioning,
            is_submitted: false,
            summaries: self.options.summaries(),
            joins_in_parts: self.options.optional_rules,
        };
        Ok(blueprint.build(&self.fragments, self.columns)?.0)
    }

    fn input(&mut self, leaf: &Node, partitioning: &Partitioning) -> Result<Input> {
        match &leaf.op {
            Op::Scan(scan) if let Some(rollup) = &scan.view => {
                rollup_input(scan, rollup, partitioning, self.columns)
            }
            Op::Scan(scan) => Ok(scan_input(scan, partitioning)),
            Op::Files(files) => Ok(Input::Files(files.scan())),
            Op::Exchange { from: distribution, route } => {
                let source = &leaf.inputs[0];
                let from = match self.done.iter().find(|done| Rc::ptr_eq(&done.0, source) && done.1 == *route)
                {
                    Some(done) => done.2,
                    None => {
                        let destination = Destination::Exchange(route, leaf.inputs.get(1).map(Rc::as_ref));
                        let from = self.fragment(source, distribution, destination)?;
                        self.done.push((source.clone(), route.clone(), from));
                        from
                    }
                };
                Ok(Input::Exchange { from, partitioned: route.is_partitioned() })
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
    let columns: Vec<usize> = scan.columns.iter().map(|(_, position)| *position).collect();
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
    let definitions =
        table.definitions(columns.iter().copied().chain(ranges.iter().map(|range| range.column)));
    Input::Scan(berth_types::Scan {
        table: table.id,
        replicated,
        columns,
        bucket_key,
        buckets,
        ranges,
        definitions,
        view: None,
    })
}

/// A scan of the fact table that gives the rows of `scan`, which is of its rollup.
fn rollup_input(
    scan: &Scan,
    rollup: &RollupScan,
    partitioning: &Partitioning,
    columns: &Columns,
) -> Result<Input> {
    let computed = prune::filter(rollup.computed.clone(), scan.enforced.clone(), columns);
    let wanted: Vec<Col> = scan.columns.iter().map(|(column, _)| *column).collect();
    let Program { plan, mut inputs, .. } = over_one_scan(&computed, &wanted, &mut columns.clone())?;
    let (Some(Input::Scan(rows)), Input::Scan(stored)) = (inputs.pop(), scan_input(scan, partitioning))
    else {
        unreachable!("both are scans")
    };
    let buckets = stored.buckets.clone();
    let view = Some(Box::new(ViewScan { rollup: rollup.id, stored, computed: plan }));
    Ok(Input::Scan(berth_types::Scan { buckets, bucket_key: None, view, ..rows }))
}

/// A program that gives `result`, for a worker that has all the rows of the tree's one scan.
pub fn over_one_scan(tree: &Tree, result: &[Col], columns: &mut Columns) -> Result<Program> {
    let root = distribute::in_place(tree, result, columns);
    let [Node { op: Op::Scan(scan), .. }] = root.leaves()[..] else { unreachable!("it has one scan") };
    let named: Vec<_> =
        result.iter().enumerate().map(|(index, column)| (*column, format!("r{index}"))).collect();
    let partitioning = Partitioning::Single;
    let (name, inputs) = (String::new(), vec![scan_input(scan, &partitioning)]);
    let (named, output) = (Some(&named[..]), Output::Gather);
    let blueprint = Blueprint {
        name,
        root: &root,
        named,
        inputs,
        output,
        split: None,
        partitioning,
        is_submitted: false,
        summaries: Summaries::Never,
        joins_in_parts: false,
    };
    Ok(Arc::unwrap_or_clone(blueprint.build(&[], columns)?.0.program))
}

fn partitioning(distribution: &Distribution) -> Partitioning {
    match distribution {
        Distribution::Replicated | Distribution::Single(None) => Partitioning::Single,
        Distribution::Single(Some(home)) => {
            Partitioning::Buckets { group: home.group, buckets: home.buckets.clone() }
        }
        Distribution::Partitions(partitions) => match partitions.space {
            Space::Buckets { group, .. } => {
                Partitioning::Buckets { group, buckets: partitions.occupied.clone() }
            }
            Space::Hash => Partitioning::Hash,
        },
        Distribution::Arms(_) => unreachable!("each arm is sent by itself"),
    }
}

fn output(route: &Route, columns: &[Col]) -> Output {
    match route {
        Route::Gather => Output::Gather,
        Route::Broadcast => Output::Broadcast,
        Route::Partitions { space: Space::Hash, by } => Output::Hash { by: positions(by, columns) },
        Route::Partitions { space: Space::Buckets { group, count }, by } => {
            Output::BucketsOf { group: *group, buckets: *count, by: positions(by, columns) }
        }
        Route::Ranges { order, number } => {
            let position = |column: Col| positions(&[column], columns)[0];
            let key = |key: &SortKey| SortColumn {
                column: position(key.column),
                is_descending: key.options.descending,
                has_nulls_first: key.options.nulls_first,
            };
            Output::Ranges { order: order.iter().map(key).collect(), number: position(*number) }
        }
    }
}

fn split_by(split_by: &LeafSplitBy, leaf: &Node) -> SplitBy {
    let by = positions(split_by.columns(), &leaf.op.columns(&leaf.inputs));
    match split_by {
        LeafSplitBy::Repeat => SplitBy::Repeat,
        LeafSplitBy::By(_) => SplitBy::By(by),
        LeafSplitBy::Rows(_) => SplitBy::Rows(by),
    }
}

fn positions(wanted: &[Col], among: &[Col]) -> Vec<usize> {
    let position = |column| among.iter().position(|other| other == column).expect("the column was kept");
    wanted.iter().map(position).collect()
}

fn with_names(schema: &Schema, named: Option<&[(Col, String)]>) -> SchemaRef {
    let name = |at: usize| named.map_or_else(|| format!("c{at}"), |named| named[at].1.clone());
    let fields = schema
        .fields()
        .iter()
        .enumerate()
        .map(|(at, field)| Field::new(name(at), field.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

fn merges_only(op: &Op) -> bool {
    match op {
        Op::Scan(_) | Op::Files(_) | Op::Join(_) | Op::Unnest { .. } => false,
        Op::Opaque { plan, .. } => crate::tree::is_literal(plan),
        _ => true,
    }
}

/// The work of all its operators, over the rows of its partitions.
fn cost_ns_per_row(operators: &[&Node]) -> f64 {
    /// A scan passes over whole files and row groups, by their least and greatest values.
    const SKIPPED_NS_PER_ROW: f64 = 1e-3;
    let (mut work_ns, mut partition_rows) = (0.0, 0.0);
    for node in operators {
        let taken: f64 = node.inputs.iter().map(|input| input.rows()).sum();
        work_ns += match &node.op {
            Op::Scan(scan) => {
                // The scheduler knows only the rows of tables.
                let table = scan.view.as_ref().map_or(&scan.state, |rollup| &rollup.source);
                let rows =
                    Scan { buckets: scan.buckets.clone(), ..Scan::whole(table.clone(), vec![]) }.rows();
                partition_rows += if table.table.layout == Layout::Replicated { 0.0 } else { rows };
                scan.rows() * (SKIPPED_NS_PER_ROW + scan.fraction_read() * (1.0 + scan.columns.len() as f64))
            }
            Op::Exchange { route, .. } => {
                partition_rows += if route.is_partitioned() { node.inputs[0].rows() } else { 0.0 };
                node.inputs[0].rows() * 10.0
            }
            Op::Files(files) => {
                partition_rows += node.rows();
                node.rows() * files.row_ns()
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
    (work_ns / if partition_rows > 0.0 { partition_rows } else { rows_in }).clamp(SKIPPED_NS_PER_ROW, 1e6)
}

/// In the partition of the leaf that has the most rows in one, since that is the partition to be split.
fn reread_ns_per_row(leaves: &[&Node], program: &Program) -> f64 {
    /// For a row that is dealt by its position, one that a scan hashes in the cache, and one that is copied and hashed.
    /// They are low, because what a skew split takes beyond them is learned as work, and too high a guess would teach
    /// that there is none.
    const POSITIONAL_NS: f64 = 0.05;
    const IN_SCAN_NS: f64 = 0.7;
    const HASHED_NS: f64 = 3.0;
    let of_leaf = |(leaf, split_by): (&&Node, &SplitBy)| match (&leaf.op, split_by) {
        (Op::Scan(scan), _) if scan.state.table.layout != Layout::Replicated => {
            let each_ns = match split_by {
                SplitBy::Rows(_) => POSITIONAL_NS,
                SplitBy::By(_) if program.is_split_in_scans() => IN_SCAN_NS,
                _ => HASHED_NS,
            };
            Some((scan.largest_bucket_fraction() * scan.rows(), each_ns * scan.fraction_read()))
        }
        (Op::Exchange { route: Route::Partitions { .. }, .. }, _) => {
            Some((leaf.rows() / f64::from(HASH_PARTITIONS), HASHED_NS))
        }
        _ => None,
    };
    let Some(split) = &program.split else { return 0.0 };
    let largest = leaves.iter().zip(&split.by_input).filter_map(of_leaf).max_by(|a, b| a.0.total_cmp(&b.0));
    largest.map_or(0.0, |(_, each_ns)| each_ns)
}

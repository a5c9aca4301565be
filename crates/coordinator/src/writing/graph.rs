//! Turns a query's graph into a write's. What was its result is now one more stage, so a supervisor covers it exactly once.
//!
//! ```text
//! … ─► convert ───── by the table's buckets ─► collect ───── gathered ─► result
//!      checks the values, and stages           stages the rest,          receipts, and changes
//!      the rows that need not move             unless it is little       that were too few to stage
//! ```
//!
//! So one driver has all of a bucket's rows, and segments do not multiply by workers.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_exec::Plan;
use berth_sql::error;
use berth_types::{
    Assembly, BucketSet, Error, Fragment, FragmentId, Graph, Input, Layout, Operator, Output, Partitioning,
    Program, Result, Scan, Split, SplitBy, Table, TableState,
};
use berth_writer::Relayed;

/// Guesses for each value, until the statement's shape has run.
const CONVERT_NS: f64 = 30.0;
const ENCODE_NS: f64 = 80.0;
/// What a skew split spends on each row of its partition.
const REREAD_NS: f64 = 3.0;
/// A copy divides the tail of a large bucket by its first columns, of which some are likely to vary.
const SPLIT_COLUMNS: usize = 4;

/// The last three fragments of a write's graph are always these.
pub fn converting(graph: &Graph) -> FragmentId {
    FragmentId(graph.fragments.len() as u16 - 3)
}

pub fn collecting(graph: &Graph) -> FragmentId {
    FragmentId(graph.fragments.len() as u16 - 2)
}

/// `yield_of_result` is about how many rows the query's last fragment gives for each row of its partitions.
pub fn of_write(query: &Graph, table: &Table, relayed: &Relayed, yield_of_result: f64) -> Result<Graph> {
    let mut fragments = limited(query)?;
    let (schema, values) = (relayed.schema(), relayed.schema().fields().len() as f64);
    each_variant(fragments.last_mut().expect("a graph has a fragment"), |converting| {
        converting.cost_ns_per_row += yield_of_result * values * CONVERT_NS;
        // Another run has other receipts.
        converting.is_repeatable = false;
    });
    let (group, passing_on) = (table.group, || Plan::input(0, schema).map_err(error));
    let by_bucket = Output::BucketsOf { group, buckets: table.buckets(), by: relayed.bucket_key().to_vec() };
    let collecting = add_reader(&mut fragments, by_bucket, schema, passing_on()?, "encode and stage");
    collecting.partitioning = Partitioning::Buckets { group, buckets: BucketSet::All };
    (collecting.cost_ns_per_row, collecting.reread_ns_per_row) = (values * ENCODE_NS, REREAD_NS);
    Arc::make_mut(&mut collecting.program).split =
        Some(Split { by_input: vec![SplitBy::Rows(vec![relayed.lot()])] });

    let result = add_reader(&mut fragments, Output::Gather, schema, passing_on()?, "receipts");
    (result.merges_only, result.estimated_rows) = (true, 1.0);
    Ok(plain(fragments))
}

/// The last but one of an export's graph writes the files.
pub fn exporting(graph: &Graph) -> FragmentId {
    FragmentId(graph.fragments.len() as u16 - 2)
}

/// Its result is the `receipts` of the files that accepted attempts have written.
pub fn of_export(query: &Graph, receipts: &SchemaRef) -> Result<Graph> {
    let mut fragments = limited(query)?;
    each_variant(fragments.last_mut().expect("a graph has a fragment"), |writing| {
        writing.cost_ns_per_row += writing.schema.fields().len() as f64 * ENCODE_NS;
        writing.is_repeatable = false;
    });
    let result = add_reader(
        &mut fragments,
        Output::Gather,
        receipts,
        Plan::input(0, receipts).map_err(error)?,
        "receipts",
    );
    (result.merges_only, result.estimated_rows) = (true, 1.0);
    Ok(plain(fragments))
}

/// Its fragments, and one more if it leaves a LIMIT or an OFFSET to whoever reads its result.
fn limited(query: &Graph) -> Result<Vec<Fragment>> {
    let mut fragments = query.fragments.clone();
    let Assembly { skip, fetch, .. } = query.assembly;
    if skip > 0 || fetch.is_some() {
        let schema = query.result().schema.clone();
        let limited =
            Plan::input(0, &schema).and_then(|it| it.limit(skip as usize, fetch.map(|it| it as usize)));
        add_reader(&mut fragments, Output::Gather, &schema, limited.map_err(error)?, "limit");
    }
    Ok(fragments)
}

/// Gives every row of a table as it is stored.
pub fn of_stored_rows(state: &TableState) -> Result<Graph> {
    let (table, replicated) = (&state.table, state.table.layout == Layout::Replicated);
    let columns = Vec::from_iter(table.visible_columns().map(|(at, _)| at));
    let schema = Arc::new(table.schema().project(&columns).map_err(Error::internal)?);
    let split = (!replicated)
        .then(|| Split { by_input: vec![SplitBy::Rows((0..columns.len()).take(SPLIT_COLUMNS).collect())] });
    let scan = Scan {
        table: table.id,
        replicated,
        definitions: table.definitions(columns.iter().copied()),
        columns,
        bucket_key: None,
        buckets: BucketSet::All,
        ranges: Vec::new(),
        view: None,
    };
    let plan = Plan::input(0, &schema).map_err(error)?;
    let operator = Operator::Scan { table: table.name.clone(), columns: Vec::new() };
    let mut scanning =
        fragment(0, Input::Scan(scan), &schema, plan, (operator, format!("scan {}", table.name)));
    if !replicated {
        scanning.partitioning = Partitioning::Buckets { group: table.group, buckets: BucketSet::All };
    }
    Arc::make_mut(&mut scanning.program).split = split;
    scanning.cost_ns_per_row = table.columns.len() as f64 * ENCODE_NS;
    scanning.reread_ns_per_row = REREAD_NS;
    scanning.estimated_rows = state.rows as f64;
    scanning.estimated_row_bytes = state.bytes as f64 / state.rows.max(1) as f64;
    Ok(plain(vec![scanning]))
}

/// Sends the last fragment's rows, which have this `schema`, to a new last one.
fn add_reader<'a>(
    fragments: &'a mut Vec<Fragment>,
    output: Output,
    schema: &SchemaRef,
    plan: Plan,
    work: &'static str,
) -> &'a mut Fragment {
    let (index, last) = (fragments.len(), fragments.last_mut().expect("a graph has a fragment"));
    each_variant(last, |last| {
        Arc::make_mut(&mut last.program).output = output.clone();
        last.schema = schema.clone();
    });
    let input =
        Input::Exchange { from: FragmentId(index as u16 - 1), partitioned: output.partitions().is_some() };
    let reader = Fragment {
        estimated_rows: last.estimated_rows,
        estimated_row_bytes: last.estimated_row_bytes,
        ..fragment(index, input, schema, plan, (Operator::other(work), format!("{work}, from {}", last.name)))
    };
    fragments.push_mut(reader)
}

/// One that runs once, and gives the result.
fn fragment(
    index: usize,
    input: Input,
    schema: &SchemaRef,
    plan: Plan,
    (operator, outline): (Operator, String),
) -> Fragment {
    let (plan, inputs) = (plan.encode(), vec![input]);
    Fragment {
        name: format!("f{index}"),
        partitioning: Partitioning::Single,
        program: Arc::new(Program {
            plan,
            inputs,
            output: Output::Result,
            split: None,
            decomposable: Vec::new(),
        }),
        schema: schema.clone(),
        merges_only: false,
        is_volatile: false,
        is_repeatable: false,
        cost_ns_per_row: CONVERT_NS,
        reread_ns_per_row: 0.0,
        estimated_rows: 1.0,
        estimated_row_bytes: 1.0,
        variants: Vec::new(),
        is_on_demand: false,
        outline,
        operators: [(0, operator)].into(),
        unsummarised: None,
    }
}

/// And the fragment as it was planned.
fn each_variant(fragment: &mut Fragment, mut change: impl FnMut(&mut Fragment)) {
    fragment.variants.iter_mut().for_each(|variant| change(&mut variant.fragment));
    change(fragment);
}

fn plain(fragments: Vec<Fragment>) -> Graph {
    let (inexact, tied_by, sorted_by) = Default::default();
    Graph { fragments, assembly: Assembly::default(), hidden: 0, inexact, tied_by, sorted_by }
}

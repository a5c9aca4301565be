//! SQL and submitted plans to a fragment graph. `README.md` beside this crate has the goals and the rules.

pub mod advice;
mod as_written;
mod claims;
mod distribute;
mod fragment;
mod import;
mod levels;
pub mod local;
mod long_runs;
mod options;
mod prune;
mod reruns;
mod rewrite;
mod rollups;
mod split;
pub mod submitted;
mod summaries;
mod tree;
pub mod views;

use std::sync::Arc;

use berth_binder::bind::Environment;
pub use berth_binder::bind::policies::Text as PolicyText;
pub use berth_binder::outputs::Output;
use berth_binder::plan::{self, Reader};
pub use berth_binder::plan::{Description, Reads};
use berth_binder::stored;
pub use berth_binder::types::Type;
use berth_sql::planning_error;
use berth_types::{Assembly, Column, Graph, Operators, PlainView, PolicyCondition, Result, Table};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::Statement;
use serde::{Deserialize, Serialize};

pub use berth_binder::bind::definitions::{Standalone, check_standalone};
use berth_binder::plan::Bound;
pub use berth_binder::stored::reprinted;
pub use berth_sql::Tables;
pub use berth_sql::change::Change;
pub use berth_sql::shapes::Shapes;
use import::{Relation, import};
use long_runs::may_run_long;
use reruns::Reruns;
use tree::{Col, Columns};
use views::{Candidate, Note};

pub use claims::{Assumed, Claim, KeyUse, Scope};
pub use options::{JoinStrategy, Options, Pass, ResultReader};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan {
    pub graph: Graph,
    /// The result's columns. A submitted plan has only their Arrow types.
    pub outputs: Vec<Output>,
    /// Every table that it reads. The plan is good for as long as these exist.
    pub tables: Vec<Arc<Table>>,
    /// The keys of those that the statement names itself, and does not only read through a view.
    pub named: Vec<String>,
    /// And for as long as no table has one of these keys, which come earlier on the search path.
    pub passed_over: Vec<String>,
    pub reads: Reads,
    /// What the result's rows mean, unless the statement is a query.
    pub change: Option<Change>,
    /// False if it holds a value that is only good for one run, such as that of `now()`.
    pub reusable: bool,
    /// See [`Bound::period`].
    pub period: Option<i64>,
    /// See [`Bound::is_from_shape`].
    pub is_from_shape: bool,
    /// It has a recursion or makes very many rows, and so is admitted as a scan is, even if it reads no table.
    pub may_run_long: bool,
    /// For EXPLAIN: which materialized views it uses, and why it does not use others.
    pub notes: Vec<Note>,
    /// For EXPLAIN, if rows are hidden from its reader: operators that no statistics have had a say in.
    pub as_written: Operators,
    /// It is right only at a version of which all these hold.
    pub assumed: Vec<Assumed>,
}

/// Plans a query, or the query of a statement that changes rows.
pub async fn plan(sql: &str, parameters: &[ScalarValue], tables: &Tables, options: &Options) -> Result<Plan> {
    plan_with_views(sql, parameters, (tables, &[]), None, options)
}

/// The same, with the rollups of those `views` that can answer it, and with the plans of earlier queries.
pub fn plan_with_views(
    sql: &str,
    parameters: &[ScalarValue],
    (tables, views): (&Tables, &[Candidate]),
    shapes: Option<&Shapes>,
    options: &Options,
) -> Result<Plan> {
    berth_binder::parse::with_statement(sql, |statement| {
        let Distributed { bound, outputs, columns, root, assembly, result, hidden, reruns, notes, assumed } =
            distributed(statement, parameters, (tables, views), shapes, options)?;
        let graph = reruns
            .noted_in(Graph { hidden, ..fragment::graph(&root, assembly, &result, &columns, options)? });
        let named = bound.bindings.iter().map(|binding| binding.key.clone()).collect();
        let as_written = options.rules.hides_rows().then(|| as_written::operators(&bound.plan));
        let Bound { tables, passed_over, reads, change, reusable, period, is_from_shape, .. } = bound;
        Ok(Plan {
            graph,
            outputs,
            tables,
            named,
            passed_over,
            reads,
            change,
            reusable,
            period,
            is_from_shape,
            may_run_long: may_run_long(&root.tree),
            notes,
            as_written: as_written.unwrap_or_default(),
            assumed,
        })
    })
}

/// What a statement takes and gives, without planning how to run it.
pub async fn describe(sql: &str, tables: &Tables, options: &Options) -> Result<Description> {
    berth_binder::parse::with_statement(sql, |statement| {
        plan::describe(&statement, &options.environment(tables))
    })
}

/// See [`berth_binder::bind::named`].
pub fn named(sql: &str, tables: &Tables, options: &Options) -> Result<Vec<String>> {
    berth_binder::parse::with_statement(sql, |statement| {
        Ok(berth_binder::bind::named(&statement, &options.environment(tables)))
    })
}

/// See [`stored::new_view`].
pub fn plain_view(
    sql: &str,
    replaced: Option<&Table>,
    tables: &Tables,
    options: &Options,
) -> Result<PlainView> {
    stored::new_view(sql, replaced, &options.environment(tables))
}

/// See [`stored::policy_condition`].
pub fn policy_condition(
    text: PolicyText,
    key: &str,
    tables: &Tables,
    options: &Options,
) -> Result<PolicyCondition> {
    stored::policy_condition(text, key, &options.environment(tables))
}

/// See [`stored::new_default`].
pub fn default(column: &Column, options: &Options) -> Result<String> {
    stored::new_default(column, &options.environment(&Tables::new()))
}

/// A statement with its exchanges, before it is cut at them.
struct Distributed {
    bound: Bound,
    outputs: Vec<Output>,
    columns: Columns,
    root: distribute::Placed,
    assembly: Assembly,
    /// The answer's columns, with their names.
    result: Vec<(Col, String)>,
    hidden: usize,
    reruns: Reruns,
    notes: Vec<Note>,
    assumed: Vec<Assumed>,
}

fn distributed(
    statement: Statement,
    parameters: &[ScalarValue],
    (tables, views): (&Tables, &[Candidate]),
    shapes: Option<&Shapes>,
    options: &Options,
) -> Result<Distributed> {
    let environment =
        Environment { shapes: shapes.filter(|_| options.uses_shapes), ..options.environment(tables) };
    let statement = plan::bind_for(&statement, parameters, &environment)?;
    let outputs = Output::all(&statement.query);
    let mut bound = plan::plan_bound(statement, parameters, &environment, Reader::Client)?;
    let (mut columns, tables) = (Columns::default(), &options.without_stale_ranges(tables));
    let Relation { tree, columns: mut result } = match options.for_export {
        true => import(&bound, &mut columns, &|_, _| None, Some(tables)),
        false => import::import_to_run(&bound, &mut columns, &|_, _| None, Some(tables)),
    }
    .map_err(planning_error)?;
    let is_named = |view: &Candidate| bound.tables.iter().any(|named| named.name == view.name);
    let usable = views.iter().filter(|view| !options.for_export && (options.view_rewrite || is_named(view)));
    let mut rewriter = views::Rewriter::new(usable.cloned(), &mut columns).naming(&bound.tables, tables);
    let (mut tree, notes) = (rewriter.rewritten(&tree), rewriter.notes);
    let sources = bound.tables.iter().filter_map(|table| table.view.as_ref()).flat_map(|view| &view.sources);
    let sources: Vec<_> =
        sources.filter_map(|source| Some(tables.get(&source.table.name)?.table.clone())).collect();
    bound.tables.extend(sources);
    let shown = result.len();
    if let Some((with_id, id)) = tree.with_set_id(&result, &columns).filter(|_| !options.for_export) {
        tree = with_id;
        result.push(id);
    }
    let reruns = Reruns::of(&tree, &result, &columns);
    let (root, assembly, assumed) = distribute::distribute(&tree, &result, &mut columns, options);
    let names = bound
        .plan
        .schema()
        .fields()
        .iter()
        .map(|field| berth_sql::suffix::column_name(field.name()).to_owned());
    Ok(Distributed {
        hidden: result.len() - shown,
        result: result.into_iter().zip(names.chain(["grouping".to_owned()])).collect(),
        bound,
        outputs,
        columns,
        root,
        assembly,
        reruns,
        notes,
        assumed,
    })
}

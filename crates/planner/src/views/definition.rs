//! From a view's SQL to its rollup. Every node of one build derives the same from the same definition.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Write;
use std::sync::{Arc, Mutex};

use crate::Options;
use berth_sql::bind::{self, Bound};

use berth_sql::{Tables, planning_error};
use berth_types::{
    Code, Column, Error, Input, Layout, Program, RelationKind, Result, RollupId, Table, TableState, View,
    ViewSource,
};
use datafusion::logical_expr::lit;
use datafusion::sql::sqlparser::ast;

use super::region::Region;
use super::rollup::{Function, Key, Rollup};
use crate::import::import;
use crate::tree::{Aggregate, Col, Columns, Node, Op, Scan, Tree};
use crate::{fragment, prune};

/// Binding a definition costs as much as planning a query, so a planner remembers this many.
const REMEMBERED_MAX: usize = 1024;

static REMEMBERED: Mutex<VecDeque<(View, Arc<Compiled>)>> = Mutex::new(VecDeque::new());

pub struct Compiled {
    pub id: RollupId,
    /// Its columns are numbered by their positions in the fact table.
    pub rollup: Rollup,
    /// The fact table's, under those numbers.
    pub source_columns: Columns,
    pub columns: Vec<Column>,
}

/// How a worker makes a segment's rollup.
pub struct Recipe {
    pub id: RollupId,
    /// The rollup's columns and their order, as if it were a table.
    pub table: Table,
    /// It has one input: a scan of the fact table.
    pub program: Program,
}

/// Checks that `sql` can be a materialized view.
pub fn define(sql: &str, tables: &Tables, options: &Options) -> Result<View> {
    let bound = berth_sql::parse::with_statement(sql, |statement| {
        if let datafusion::sql::parser::Statement::Statement(inner) = &statement
            && !matches!(**inner, ast::Statement::Query(_))
        {
            return Err(refused("it is not a query"));
        }
        bind::bind(statement, &[], options.provider(tables)).map_err(planning_error)
    })?;
    if bound.change.is_some() {
        return Err(refused("it changes or locks rows"));
    }
    if let Some(view) = bound.tables.iter().find(|table| table.kind() != RelationKind::Table) {
        return Err(refused(format!(
            "it reads the {} \"{}\": name its tables instead",
            view.kind(),
            view.name
        )));
    }
    let source = |table: &Arc<Table>| ViewSource { table: Table::clone(table), columns: Vec::new() };
    let sources = bound.tables.iter().map(source).collect();
    let mut view = View {
        sql: sql.to_owned(),
        time_zone: options.time_zone.name().to_owned(),
        sources,
        bindings: bound.bindings,
    };
    let (fact, mut read) = with_tree(&view, |bound, tree, columns| {
        if !bound.reusable || tree.nodes().iter().any(|node| is_volatile(node)) {
            return Err(refused("its rows would change by themselves, as they do with now() or random()"));
        }
        Ok((fact_table(tree, tables, columns)?, columns_read(tree)))
    })?;
    for source in &mut view.sources {
        source.columns = read.remove(&source.table.name).into_iter().flatten().collect();
    }
    view.sources.sort_by_key(|source| source.table.name != fact);
    recipe(&view)?;
    Ok(view)
}

pub fn compile(view: &View) -> Result<Arc<Compiled>> {
    let remembered = || REMEMBERED.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
    if let Some((_, compiled)) = remembered().iter().find(|(known, _)| known == view) {
        return Ok(compiled.clone());
    }
    let compiled = Arc::new(with_tree(view, |_, tree, columns| {
        let fact = view.fact_table();
        let regions = Region::all(only_aggregate(tree)?, &|scan| scan.state.table.name == fact.name);
        let region = regions.first().ok_or_else(|| Error::internal("a view does not read its fact table"))?;
        let source_columns = Columns::of_table(fact);
        let rollup = Rollup::answering(region, columns).map_err(refused)?.mapped(|column| {
            Col::numbered(
                region.scan.columns.iter().find(|(own, _)| *own == column).expect("it is the scan's").1,
            )
        });
        Ok(Compiled {
            id: digest(view, &rollup),
            columns: rollup.columns(&source_columns),
            rollup,
            source_columns,
        })
    })?);
    let mut remembered = remembered();
    remembered.push_front((view.clone(), compiled.clone()));
    remembered.truncate(REMEMBERED_MAX);
    Ok(compiled)
}

pub fn recipe(view: &View) -> Result<Recipe> {
    let compiled = compile(view)?;
    // For a stack as deep as the view's expressions need.
    berth_sql::parse::with_statement(&view.sql, |_| recipe_of(view, &compiled))
}

fn recipe_of(view: &View, compiled: &Compiled) -> Result<Recipe> {
    let (rollup, mut columns) = (&compiled.rollup, compiled.source_columns.clone());
    let state = Arc::new(TableState::empty(Arc::new(view.fact_table().clone())));
    let positions = view.sources[0].columns.iter().map(|&position| (Col::numbered(position), position));
    let scan = Node::new(Op::Scan(Scan::whole(state, positions.collect())), vec![]);
    let mut result = Vec::new();
    for (index, Column { name, kind, .. }) in compiled.columns.iter().enumerate() {
        let value = columns.add(name, &kind.arrow());
        result.push((value, rollup.of_one_row(index, &columns)));
    }
    let rows = Node::compute(prune::filter(scan, rollup.filters.clone(), &columns), result.clone());
    let mut aggregate =
        Aggregate::new(result[..rollup.keys.len()].iter().map(|(key, _)| *key).collect(), vec![]);
    let mut stored = Vec::new();
    for (measure, (column, _)) in rollup.measures.iter().zip(&mut result[rollup.keys.len()..]) {
        let merge = if measure.function == Function::Count { Function::Sum } else { measure.function };
        let (call, kind) = (merge.call(column.expr()), columns.kind(*column).clone());
        let merged = columns.add_for(&call).map_err(planning_error)?;
        aggregate.calls.push((merged, call));
        *column = columns.add_copy(*column);
        stored.push((*column, columns.cast(merged.expr(), &kind)));
    }
    // Without keys, an aggregate of no rows would give one.
    let has_rows = aggregate.calls[0].0.expr().gt(lit(0i64));
    let grouped =
        Node::new(Op::Filter(vec![has_rows]), vec![Node::new(Op::Aggregate(aggregate), vec![rows])]);
    let result: Vec<Col> = result.iter().map(|(column, _)| *column).collect();
    let program = fragment::over_one_scan(&Node::compute(grouped, stored), &result, &mut columns)?;
    assert!(matches!(program.inputs[..], [Input::Scan(_)]));
    let table = Table { columns: compiled.columns.clone(), ..compiled.table(view.fact_table(), "") };
    Ok(Recipe { id: compiled.id, table, program })
}

impl Compiled {
    /// The rollup as a table in the buckets of `fact`. Bucket columns that it lacks follow its own, and are never read.
    pub fn table(&self, fact: &Table, name: &str) -> Table {
        let mut columns = self.columns.clone();
        let mut position = |source: &usize| {
            let is_source = |key: &Key| *key == Key::Value(Col::numbered(*source).expr());
            self.rollup.keys.iter().position(is_source).unwrap_or_else(|| {
                columns.push(fact.columns[*source].clone());
                columns.len() - 1
            })
        };
        let layout = match &fact.layout {
            Layout::Bucketed { key, buckets } => {
                Layout::Bucketed { key: key.iter().map(&mut position).collect(), buckets: *buckets }
            }
            Layout::Replicated => Layout::Replicated,
        };
        let sort_by = (0..self.rollup.keys.len()).collect();
        Table {
            id: fact.id,
            name: name.to_owned(),
            columns,
            group: fact.group,
            layout,
            sort_by,
            ..Table::default()
        }
    }
}

fn refused(reason: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!("this query cannot be kept up as a materialized view: {reason}"))
}

fn with_tree<T>(view: &View, work: impl FnOnce(&Bound, &Tree, &Columns) -> Result<T>) -> Result<T> {
    bind::with_view(view, |bound| {
        let mut columns = Columns::default();
        let relation = import(&bound, &mut columns, &|_, _| None, None).map_err(planning_error)?;
        work(&bound, &relation.tree, &columns)
    })
}

fn is_volatile(node: &Node) -> bool {
    match &node.op {
        Op::Aggregate(Aggregate { calls, .. }) => calls.iter().any(|(_, call)| call.is_volatile()),
        Op::Window(window) => window.calls.iter().any(|(_, call)| call.is_volatile()),
        op @ (Op::Filter(_) | Op::Compute(_) | Op::Join(_)) => !op.is_repeatable(&Columns::default()),
        _ => false,
    }
}

/// The one that reads tables. Others above it, and all else there, are computed whenever the view is read.
fn only_aggregate(tree: &Node) -> Result<&Node> {
    let mut aggregates = tree.nodes();
    aggregates.retain(|node| !Region::all(node, &|_| true).is_empty());
    match aggregates[..] {
        [only] => Ok(only),
        [] => Err(refused(
            "it needs a GROUP BY, a DISTINCT or an aggregate over a table, with only filters and joins in between",
        )),
        _ => Err(refused("it groups rows of tables in more than one place: make a view of each")),
    }
}

/// The table whose rollup would spare the most: a bucketed one, with the most rows, that the measures are of.
fn fact_table(tree: &Node, tables: &Tables, columns: &Columns) -> Result<String> {
    let regions = Region::all(only_aggregate(tree)?, &|_| true);
    let best = regions.iter().rev().max_by_key(|region| {
        let table = &region.scan.state.table;
        let measures = Rollup::answering(region, columns).map_or(0, |rollup| rollup.measures.len());
        (table.layout != Layout::Replicated, tables[&table.name].rows, measures, table.columns.len())
    });
    Ok(best.expect("the aggregate has a region").scan.state.table.name.clone())
}

fn columns_read(tree: &Node) -> BTreeMap<String, BTreeSet<usize>> {
    let mut read = BTreeMap::<_, BTreeSet<_>>::new();
    for node in tree.nodes() {
        if let Op::Scan(scan) = &node.op {
            read.entry(scan.state.table.name.clone())
                .or_default()
                .extend(scan.columns.iter().map(|column| column.1));
        }
    }
    read
}

/// It covers the rollup as this build derives it, so that no build reads another's by mistake.
fn digest(view: &View, rollup: &Rollup) -> RollupId {
    let mut text = format!("{:?} {:?}", view.sql, view.time_zone);
    for &position in &view.sources[0].columns {
        let _ = write!(text, " {position}:{:?}", view.fact_table().columns[position].kind);
    }
    let _ = rollup.filters.iter().try_for_each(|filter| write!(text, " where {filter}"));
    let _ = rollup.keys.iter().try_for_each(|key| match key {
        Key::Period(period) => write!(text, " by {period:?}"),
        Key::Value(value) => write!(text, " by {value}"),
    });
    let _ =
        rollup.measures.iter().try_for_each(|each| write!(text, " {:?} {}", each.function, each.argument));
    RollupId(u128::from_le_bytes(
        *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes"),
    ))
}

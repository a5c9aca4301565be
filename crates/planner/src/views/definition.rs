//! From a view's SQL to its rollup. That costs as much as planning a query, and so is only ever done in a planner process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use berth_binder::plan::Bound;
use berth_binder::stored;
use berth_sql::{Tables, planning_error};
use berth_types::{
    Code, Column, Error, Input, Layout, PlainView, Recipe, RelationKind, Result, Table, TableState, View,
    ViewSource,
};
use datafusion::logical_expr::lit;

use super::compiled::{Compiled, Derived, Outline, cpu_time};
use super::rewrite::rollup_size;
use crate::import::import;
use crate::rollups::region::Region;
use crate::rollups::rollup::{Function, Rollup};
use crate::tree::{Aggregate, Col, Columns, Node, Op, Scan, Tree};
use crate::{Options, fragment, prune};

/// Coordinators keep every view compiled. Its SQL has 64 KiB at most, but constants are copied to each of their uses.
const COMPILED_BYTES_MAX: usize = 2 << 20;

/// Checks that `sql` can be a materialized view.
pub fn define(sql: &str, tables: &Tables, options: &Options) -> Result<(View, Compiled)> {
    let PlainView { sql, sources } = stored::new_view(sql, None, &options.environment(tables))?;
    let read = BTreeMap::from_iter(
        sources.iter().map(|source| &*tables[&source.binding.key].table).map(|it| (it.id, it)),
    );
    if let Some(view) = read.values().find(|table| table.kind() != RelationKind::Table) {
        return Err(refused(format!(
            "it reads the {} \"{}\": name its tables instead",
            view.kind(),
            view.name
        )));
    }
    let source = |table: &Table| ViewSource { table: table.clone(), columns: Vec::new() };
    let mut view = View {
        sql,
        time_zone: options.time_zone.name().to_owned(),
        sources: read.into_values().map(source).collect(),
        bindings: sources.into_iter().map(|source| source.binding).collect(),
    };
    let (fact, mut read) = with_tree(&view, tables, |bound, tree, columns| {
        if !bound.reusable || tree.nodes().iter().any(|node| is_volatile(node)) {
            return Err(refused("its rows would change by themselves, as they do with now() or random()"));
        }
        Ok((fact_table(tree, tables, columns)?, columns_read(tree)))
    })?;
    for source in &mut view.sources {
        source.columns = read.remove(&source.table.name).into_iter().flatten().collect();
    }
    view.sources.sort_by_key(|source| source.table.name != fact);
    let compiled = compile(&view, tables)?;
    Ok((view, compiled))
}

/// For its fact table as `tables` has it, which need not be the one that it was created over.
pub fn compile(view: &View, tables: &Tables) -> Result<Compiled> {
    let view = &view.with_present_types(|key| Some(&*tables.get(key)?.table));
    let mut fact = view.fact_table().clone();
    let now = tables.get(&fact.name).ok_or_else(|| Error::internal("a view lacks its fact table"))?;
    let read = &view.sources[0].columns;
    for &position in read {
        let missing = now.table.columns[position].missing.clone();
        fact.columns[position] = Column { nullable: true, missing, ..fact.columns[position].clone() };
    }
    let (definitions, source_columns) = (fact.definitions(read.iter().copied()), Columns::of_table(&fact));
    let positions = read.iter().map(|&position| (Col::numbered(position), position));
    let scan = Scan::whole(Arc::new(TableState::empty(Arc::new(fact))), positions.collect());

    // All of it runs on a stack as deep as the view's expressions need.
    with_tree(view, tables, |_, tree, columns| {
        let is_fact = |other: &Scan| other.state.table.name == scan.state.table.name;
        let regions = Region::all(only_aggregate(tree)?, &is_fact);
        let region = regions.first().ok_or_else(|| Error::internal("a view does not read its fact table"))?;
        let rollup = Rollup::answering(region, columns).map_err(refused)?.mapped(|column| {
            Col::numbered(
                region.scan.columns.iter().find(|(own, _)| *own == column).expect("it is the scan's").1,
            )
        });
        let mut outline = Outline::new(&rollup, &rollup.columns(&source_columns), &definitions)?;
        check_size(outline.bytes())?;

        let began = cpu_time();
        let derived = outline.decode()?;
        rollup_size(&derived.rollup, &scan, &source_columns);
        prune::enforce(&scan, &derived.rollup.filters, &source_columns);
        outline.trial_time = cpu_time() - began;

        let compiled = Compiled { outline, recipe: recipe(&derived, &scan, source_columns.clone())? };
        check_size(compiled.bytes()).map(|()| compiled)
    })
}

fn check_size(bytes: usize) -> Result<()> {
    if bytes <= COMPILED_BYTES_MAX {
        return Ok(());
    }
    Err(Code::TooComplex.error(format!(
        "the view's filters, keys and measures take more than {} MiB with their constants: split it up",
        COMPILED_BYTES_MAX >> 20
    )))
}

fn recipe(derived: &Derived, scan: &Scan, mut columns: Columns) -> Result<Recipe> {
    let (rollup, fact) = (&derived.rollup, &scan.state.table);
    let scan = Node::new(Op::Scan(scan.clone()), vec![]);
    let mut result = Vec::new();
    for (index, Column { name, kind, .. }) in derived.columns.iter().enumerate() {
        let measure = index.checked_sub(rollup.keys.len()).map(|at| &rollup.measures[at]);
        result.push(match measure.filter(|measure| measure.is_of_numerics(&columns)) {
            Some(measure) => (columns.add(name, &berth_types::NUMERIC), measure.argument.clone()),
            None => (columns.add(name, &kind.arrow()), rollup.of_one_row(index, &columns)),
        });
    }
    let rows = Node::compute(prune::filter(scan, rollup.filters.clone(), &columns), result.clone());
    let mut aggregate =
        Aggregate::new(result[..rollup.keys.len()].iter().map(|(key, _)| *key).collect(), vec![]);
    let mut stored = Vec::new();
    let measured = result.iter_mut().zip(&derived.columns).skip(rollup.keys.len());
    for (measure, ((column, _), Column { name, kind, .. })) in rollup.measures.iter().zip(measured) {
        let merge = if measure.function == Function::Count { Function::Sum } else { measure.function };
        let (call, kind) = (merge.call(column.expr()), kind.arrow());
        let merged = columns.add_for(&call).map_err(planning_error)?;
        aggregate.calls.push((merged, call));
        *column = columns.add(name, &kind);
        stored.push((*column, columns.cast(merged.expr(), &kind)));
    }
    // Without keys, an aggregate of no rows would give one.
    let has_rows = aggregate.calls[0].0.expr().gt(lit(0i64));
    let grouped =
        Node::new(Op::Filter(vec![has_rows]), vec![Node::new(Op::Aggregate(aggregate), vec![rows])]);
    let result: Vec<Col> = result.iter().map(|(column, _)| *column).collect();
    let program = fragment::over_one_scan(&Node::compute(grouped, stored), &result, &mut columns)?;
    assert!(matches!(program.inputs[..], [Input::Scan(_)]));
    let table = Table { columns: derived.columns.clone(), ..derived.table(fact, "") };
    Ok(Recipe { table, program })
}

fn refused(reason: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!("this query cannot be kept up as a materialized view: {reason}"))
}

fn with_tree<T>(
    view: &View,
    tables: &Tables,
    work: impl FnOnce(&Bound, &Tree, &Columns) -> Result<T>,
) -> Result<T> {
    stored::with_plan(view, &[], tables, |bound| {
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

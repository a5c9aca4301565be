//! What the catalog keeps of a view, a default or a policy: SQL that is [printed](crate::print) from its bound tree, so that no
//! session and no later build reads it otherwise, and the tables and columns that it depends on.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use berth_sql::Tables;
use berth_sql::literals::Zone;
use berth_sql::optimise::Optimiser;
use berth_types::{
    Binding, Column, PlainSource, PlainView, PolicyCondition, Result, SeenColumn, StoredSql, Table, View,
};

use crate::bind::{Environment, definitions, policies};
use crate::lower::lower;
use crate::parse::{for_script, with_statement};
use crate::tree::{Query, Relation, Source};
use crate::{plan, print};

/// The query of a new view of either kind, with its sources. `replaced` is the view whose place it takes.
pub fn new_view(sql: &str, replaced: Option<&Table>, environment: &Environment) -> Result<PlainView> {
    let was_earlier =
        replaced.and_then(Table::view_sql).is_some_and(|sql| StoredSql::of(sql).0 != StoredSql::Resolved);
    with_statement(sql, |statement| {
        let bound = definitions::new_view(&statement, replaced, environment)?;
        check_runs(&bound.query, environment)?;
        printed(
            &bound.query,
            if was_earlier { StoredSql::Converted } else { StoredSql::Resolved },
            environment.tables,
        )
    })
}

/// The text to keep for a column's new default.
pub fn new_default(column: &Column, environment: &Environment) -> Result<String> {
    let sql = for_script(column.default.as_deref().unwrap_or("NULL"))?;
    let column = Column { default: Some(sql), ..column.clone() };
    let value = definitions::default(&column, StoredSql::Resolved, environment)?;
    Ok(StoredSql::Resolved.mark(&print::expression(&value)?))
}

/// A condition of a policy on the table with this key, by the names that tables and columns have now.
pub fn policy_condition(
    text: policies::Text,
    key: &str,
    environment: &Environment,
) -> Result<PolicyCondition> {
    let (tables, state) = (environment.tables, &environment.tables[key]);
    let (query, condition) = policies::as_query(text, state, environment)?;
    check_runs(&query, environment)?;
    let relations = own_relations(&query);
    let (sql, alias) = print::condition(&query, relations[0], &condition)?;
    let columns = sources(&query, bindings(&relations[..1]), tables).remove(0).columns;
    let stored =
        PolicyCondition { sql, alias, columns, sources: sources(&query, bindings(&relations[1..]), tables) };
    policies::as_query(policies::Text::Stored(&stored), state, environment)?;
    Ok(stored)
}

/// What Berth cannot run is refused now, and not at each reading.
fn check_runs(query: &Query, environment: &Environment) -> Result<()> {
    let optimiser = Optimiser::new(&environment.zone, environment.times);
    lower(query, &[], usize::MAX, &optimiser).map(drop).map_err(berth_sql::planning_error)
}

/// The table with its query and its defaults printed anew, by the names that tables and columns have now. An instant
/// that was stored without an offset gets that of `zone`, except in a materialized view, which has its own.
pub fn reprinted(table: &Table, tables: &Tables, zone: Zone) -> Result<Table> {
    let (mut now, environment) = (table.clone(), Environment { zone, ..Environment::new(tables) });
    let form_for = |sql: &str| {
        if StoredSql::of(sql).0 == StoredSql::Resolved { StoredSql::Resolved } else { StoredSql::Converted }
    };
    let print = |mut query: Query, sql: &str, tables: &Tables| {
        query
            .columns
            .iter_mut()
            .zip(&table.columns)
            .for_each(|(output, column)| output.name.clone_from(&column.name));
        printed(&query, form_for(sql), tables)
    };
    if let Some(view) = &mut now.plain_view {
        **view = print(definitions::plain_view(table, view, &environment)?, &view.sql, tables)?;
    }
    if let Some(view) = &mut now.view {
        let PlainView { sql, sources } = definitions::as_created(view, tables, |statement, environment| {
            let bound = definitions::materialized_view(&statement, view, &table.columns, environment)?;
            print(bound.query, &view.sql, environment.tables)
        })?;
        (view.sql, view.bindings) = (sql, sources.into_iter().map(|source| source.binding).collect());
    }
    for column in now.columns.iter_mut().filter(|column| column.is_visible()) {
        if let Some((StoredSql::Written, _)) = column.default.as_deref().map(StoredSql::of) {
            let value = definitions::default(column, StoredSql::Written, &environment)?;
            column.default = Some(StoredSql::Converted.mark(&print::expression(&value)?));
        }
    }
    Ok(now)
}

/// Plans a materialized view's query, which gives `columns` if they are known, and calls `work` with it. What `work`
/// returns must not be deep.
pub fn with_plan<T>(
    view: &View,
    columns: &[Column],
    tables: &Tables,
    work: impl FnOnce(crate::plan::Bound) -> Result<T>,
) -> Result<T> {
    definitions::as_created(view, tables, |statement, environment| {
        let bound = definitions::materialized_view(&statement, view, columns, environment)?;
        work(plan::plan_bound(bound, &[], environment, plan::Reader::Plan)?)
    })
}

/// Fails unless the text can be read again: it is longer than what was written, and may pass a limit.
fn printed(query: &Query, form: StoredSql, tables: &Tables) -> Result<PlainView> {
    let view = PlainView {
        sql: form.mark(&print::query(query)?),
        sources: sources(query, bindings(&own_relations(query)), tables),
    };
    definitions::plain_view(&Table::default(), &view, &Environment::new(tables))?;
    Ok(view)
}

/// Those of printed SQL.
fn bindings(relations: &[&Relation]) -> Vec<Binding> {
    let named =
        relations.iter().filter_map(|it| table_of(it)).map(|table| (&table.name, print::name_of(table)));
    BTreeMap::from_iter(named)
        .into_iter()
        .map(|(key, written)| Binding { written, key: key.clone() })
        .collect()
}

fn sources(query: &Query, bindings: Vec<Binding>, tables: &Tables) -> Vec<PlainSource> {
    let (used, mut read) = (query.used_columns(), HashSet::new());
    for relation in own_relations(query) {
        let positions = (0..relation.columns.len()).filter(|at| used.contains(&relation.columns[*at].id));
        read.extend(positions.filter_map(|position| Some((&table_of(relation)?.name, position))));
    }
    let source = |binding: Binding| {
        let seen = |(position, column): (usize, &Column)| SeenColumn {
            position,
            name: column.name.clone(),
            read_as: read.contains(&(&binding.key, position)).then_some(column.kind),
        };
        PlainSource { columns: tables[&binding.key].table.visible_columns().map(seen).collect(), binding }
    };
    bindings.into_iter().map(source).collect()
}

/// All but those inside the views that it reads.
fn own_relations(query: &Query) -> Vec<&Relation> {
    let (mut all, mut of_views) = (Vec::new(), HashSet::new());
    query.each_query(&mut |inner| {
        if of_views.contains(&std::ptr::from_ref(inner)) {
            return;
        }
        for relation in inner.relations() {
            if let Source::View(_, view) = &relation.source {
                view.each_query(&mut |hidden| _ = of_views.insert(std::ptr::from_ref(hidden)));
            }
            all.push(relation);
        }
    });
    all
}

fn table_of(relation: &Relation) -> Option<&Arc<Table>> {
    match &relation.source {
        Source::Table(state) | Source::View(state, _) => Some(&state.0.table),
        _ => None,
    }
}

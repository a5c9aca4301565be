//! Tells an INSERT that copies one table with `version_by` to another, so that the copy can remember the same deletes.

use std::collections::BTreeSet;

use berth_sql::change::Original;
use berth_types::{Column, ColumnType, Table};
use datafusion::logical_expr::Volatility;

use crate::functions::Lowering;
use crate::print;
use crate::tree::{Body, Expr, FromItem, Kind, Query, Source};
use crate::types::Type;

/// `query` gives the `filled` columns of `copy`. None unless the key and the version are those of the one table that it reads.
/// The key may gain columns in which all rows get one value.
pub(super) fn original(copy: &Table, filled: &[usize], query: &Query) -> Option<Original> {
    let Body::Select(select) = &query.body else { return None };
    let FromItem::Relation(relation) = select.from.as_ref()? else { return None };
    let Source::Table(state) = &relation.source else { return None };
    let table = &state.0.table;
    let value_of = |at: usize| {
        let value = &select.values[filled.iter().position(|it| *it == at)?];
        Some(match &value.kind {
            Kind::Cast(inner, _) if value.of.base == Type::of_column(&copy.columns[at]).base => &**inner,
            _ => value,
        })
    };
    let source_of = |at: usize| {
        let Kind::Column(id) = value_of(at)?.kind else { return None };
        Some((at, relation.columns.iter().position(|column| column.id == id)?))
    };
    // Text has another order than what it spells.
    let is_text = |column: &Column| (column.kind == ColumnType::Text, column.textual);
    let version = source_of(copy.version_by?).filter(|&(at, from)| {
        table.version_by == Some(from) && is_text(&table.columns[from]) == is_text(&copy.columns[at])
    })?;
    let constant_of = |&at: &usize| {
        let Some(place) = filled.iter().position(|it| *it == at) else { return Some((at, None)) };
        // One that reads the row cannot be printed by itself.
        let sql = print::expression(Some(&select.values[place]).filter(|it| is_steady(it))?).ok()?;
        Some((at, Some(sql)))
    };
    let key = Vec::from_iter(copy.primary_key.iter().filter_map(|at| source_of(*at)));
    let gained = copy.primary_key.iter().filter(|at| source_of(**at).is_none());
    let gained = gained.map(constant_of).collect::<Option<_>>()?;
    let is_same_key =
        BTreeSet::from_iter(key.iter().map(|(_, from)| from)) == BTreeSet::from_iter(&table.primary_key);
    let is_whole = [&select.filter, &select.having, &select.qualify, &query.limit, &query.offset]
        .iter()
        .all(|it| it.is_none())
        && select.distinct.is_none()
        && relation.sample.is_none();
    let (columns, mut casts) = ([key, vec![version]].concat(), Vec::new());
    for (at, value) in filled.iter().zip(&select.values) {
        let may_round = matches!(value.kind, Kind::Cast(..)) && value.of.modifier.is_some();
        if may_round && columns.iter().any(|(copied, _)| copied == at) {
            casts.push((*at, value.of.column("")?));
        }
    }
    is_same_key.then_some(Original { table: table.id, columns, casts, gained, is_whole })
}

/// Whether another statement would get the same one value from it.
fn is_steady(value: &Expr) -> bool {
    !value.any(&|part| match &part.kind {
        Kind::Call(function, _) => {
            function.volatility == Volatility::Volatile || matches!(function.lowering, Lowering::Set(_))
        }
        Kind::Column(_) | Kind::Aggregate(_) | Kind::Window(_) | Kind::Grouping(_) | Kind::Subquery(..) => {
            true
        }
        _ => false,
    })
}

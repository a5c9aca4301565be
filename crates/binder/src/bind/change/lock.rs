//! `SELECT ... FOR UPDATE`. Nobody waits for a row, so the statement replaces the rows that it returns by themselves.
//! Of two transactions that change or lock one row, the later to commit then fails.
//!
//! ```text
//! SELECT n * 2 FROM t ORDER BY 1 LIMIT 5 FOR UPDATE
//!
//! SELECT Replace, k, k, n, n * 2 FROM t ORDER BY 5 LIMIT 5           action, old key, new row, returned
//! ```

use crate::ast::folded;
use berth_sql::change::{Action, Change, Kind};
use berth_types::{Code, Command, Result};
use datafusion::sql::sqlparser::ast::{self, LockClause, LockType, NonBlock, SetExpr, TableWithJoins};

use super::{Rewriter, as_stored, code};
use crate::bind::{Binder, unsupported};
use crate::functions::Lowering;
use crate::tree::{self, Body, Expr, FromItem, Query, Select};

pub(super) fn rewrite(binder: &mut Binder, written: &ast::Query) -> Result<(Query, Change)> {
    let not_plain = || unsupported("FOR UPDATE of anything but one table's own rows; use LOCK");
    let (None, SetExpr::Select(select)) = (&written.with, &*written.body) else { return Err(not_plain()) };
    let relation = match &select.from[..] {
        [TableWithJoins { relation: table @ ast::TableFactor::Table { args: None, .. }, joins }]
            if joins.is_empty() =>
        {
            table
        }
        _ => return Err(not_plain()),
    };
    let (mut rewriter, _) = Rewriter::of(binder, relation)?;
    let mut query = rewriter.binder.query(&ast::Query { locks: Vec::new(), ..written.clone() })?;
    rewriter.binder.note_columns_read(&query);
    let is_for_each_row = !query.expressions().iter().any(|value| value.any(&changes_rows));
    let Body::Select(select) = &mut query.body else { return Err(not_plain()) };
    let Select {
        from: Some(FromItem::Relation(read)),
        grouping: None,
        distinct: None,
        qualify: None,
        values,
        ..
    } = &mut **select
    else {
        return Err(not_plain());
    };
    if !is_for_each_row {
        return Err(not_plain());
    }
    written.locks.iter().try_for_each(|clause| check_clause(clause, &read.alias))?;
    rewriter.binder.restrict(read, &[Command::Update, Command::Select])?;

    let (table, mut hidden) = (rewriter.table.clone(), vec![("action", code(Action::Replace))]);
    for at in table.identity() {
        hidden.push((&table.columns[at].name, as_stored(&table.columns[at], &read.columns[at])));
    }
    for (at, column) in table.columns.iter().enumerate() {
        let is_visible = table.position(&column.name) == Some(at);
        hidden
            .push((&column.name, if is_visible { read.columns[at].value() } else { rewriter.default(at)? }));
    }
    query.columns.splice(..0, hidden.iter().map(|(name, value)| rewriter.binder.new_column(*name, value.of)));
    values.splice(..0, hidden.into_iter().map(|(_, value)| value));
    rewriter.needs.update = true;
    Ok((query, Change { only_locks: true, ..rewriter.into_change(Kind::Replace) }))
}

/// Whether it reads other rows than its own, or makes more.
fn changes_rows(part: &Expr) -> bool {
    match &part.kind {
        tree::Kind::Call(function, _) => matches!(function.lowering, Lowering::Set(_)),
        other => matches!(other, tree::Kind::Window(_)),
    }
}

/// NOWAIT holds by itself.
fn check_clause(clause: &LockClause, relation: &str) -> Result<()> {
    if clause.lock_type != LockType::Update || clause.nonblock == Some(NonBlock::SkipLocked) {
        return Err(unsupported("FOR SHARE and SKIP LOCKED, as nobody holds a row against others"));
    }
    let is_relation = |words: &[String]| matches!(words, [only] if only == relation);
    match &clause.of {
        Some(of)
            if !is_relation(&Vec::from_iter(of.0.iter().filter_map(|part| part.as_ident()).map(folded))) =>
        {
            Err(Code::UndefinedTable
                .error(format!("relation {of} in FOR UPDATE clause not found in FROM clause")))
        }
        _ => Ok(()),
    }
}

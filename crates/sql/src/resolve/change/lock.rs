//! `SELECT ... FOR UPDATE`. Nobody waits for a row, so the statement replaces the rows that it returns by themselves.
//! Of two transactions that change or lock one row, the later to commit then fails.
//!
//! ```text
//! SELECT n * 2 FROM t ORDER BY 1 LIMIT 5 FOR UPDATE
//!
//! SELECT Replace, k, k, n, n * 2 FROM t ORDER BY 5 LIMIT 5           action, old key, new row, returned
//! ```

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, GroupByExpr, LockClause, LockType, NonBlock, OrderBy, OrderByKind, Query, SelectItem,
    SetExpr, TableFactor, TableWithJoins, Value,
};

use super::{Lowering, code, stored_text};
use crate::ast::{cast, folded, whole};
use crate::change::{Action, Change, Kind};
use crate::resolve::calls::Call;
use crate::resolve::scope::{Resolver, exact, unsupported};

const NOT_FOR_EACH_ROW: &[Call] = &[Call::Window, Call::SetReturning, Call::Aggregate];

impl Resolver<'_> {
    /// Leaves the query of the change in the place of `query`.
    pub fn lock(&mut self, query: &mut Query) -> Result<Change> {
        let not_plain = || unsupported("FOR UPDATE of anything but one table's own rows; use LOCK");
        let (None, SetExpr::Select(select)) = (&query.with, query.body.as_mut()) else {
            return Err(not_plain());
        };
        let [TableWithJoins { relation: relation @ TableFactor::Table { name, args: None, .. }, joins }] =
            &select.from[..]
        else {
            return Err(not_plain());
        };
        if !joins.is_empty()
            || select.distinct.is_some()
            || select.having.is_some()
            || select.qualify.is_some()
            || !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
            || Call::first_in(&select.projection, NOT_FOR_EACH_ROW).is_some()
            || Call::first_in(&query.order_by, NOT_FOR_EACH_ROW).is_some()
        {
            return Err(not_plain());
        }
        let (mut lowering, alias) = Lowering::of(self, relation.clone())?;
        let last = name.0.last().and_then(|part| part.as_ident());
        let name = alias.as_ref().map(|alias| &alias.name).or(last).map(folded).unwrap_or_default();
        std::mem::take(&mut query.locks).iter().try_for_each(|clause| check_clause(clause, &name))?;

        let table = lowering.table.clone();
        let action = cast(code(Action::Replace), DataType::SmallInt(None));
        let mut hidden = vec![lowering.fields.named("action").naming(action)];
        for position in table.identity().into_iter().chain(0..table.columns.len()) {
            let column = &table.columns[position];
            let value = match table.position(&column.name) == Some(position) {
                true => Expr::CompoundIdentifier(vec![exact(&name), exact(&column.name)]),
                false => lowering.default(position)?,
            };
            hidden.push(lowering.fields.named(&column.name).naming(value));
        }
        if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
            keys.iter_mut().for_each(|key| shift_position(&mut key.expr, hidden.len()));
        }
        select.projection.splice(..0, hidden);
        lowering.resolver.query(query)?;
        let SetExpr::Select(select) = query.body.as_mut() else { unreachable!("it was one before") };
        for old_key in &mut select.projection[1..=table.identity().len()] {
            if let SelectItem::ExprWithAlias { expr, .. } = old_key
                && let Some(text) = stored_text(expr)
            {
                *expr = text;
            }
        }
        lowering.needs.update = true;
        Ok(Change { only_locks: true, ..lowering.into_change(Kind::Replace) })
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

/// Of a sort key that is an output's number, now that `hidden` outputs come first.
fn shift_position(key: &mut Expr, hidden: usize) {
    match key {
        Expr::Nested(inner) => shift_position(inner, hidden),
        Expr::Value(constant)
            if let Value::Number(digits, _) = &constant.value
                && let Ok(position @ 1..) = digits.parse::<u32>() =>
        {
            *key = whole(u64::from(position) + hidden as u64)
        }
        _ => {}
    }
}

//! The names of a query's output columns, and what a name in its ORDER BY refers to.

use berth_engine::syntax::{folded, has_part, is_name, item_value, whole};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Ident, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr,
};

/// DataFusion needs a query's columns to have different names. What follows this in a name only makes it so.
const SUFFIX: char = '\u{1}';

/// The name that the client sees.
pub fn column_name(name: &str) -> &str {
    name.split(SUFFIX).next().unwrap_or(name)
}

/// For the outermost query, whose columns nothing refers to by name.
pub fn in_answer(query: &mut Query) {
    let SetExpr::Select(select) = query.body.as_mut() else { return };
    name_columns(select, true);
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
        uncover_inputs(select, keys);
    }
}

/// Gives expressions PostgreSQL's names, and tells like names apart. Only in an answer is it safe to
/// rename a column for what `t.*` may stand for.
pub fn name_columns(select: &mut Select, is_answer: bool) {
    let has_all = select.projection.iter().any(|item| match item {
        SelectItem::Wildcard(_) => true,
        SelectItem::QualifiedWildcard(..) => is_answer,
        _ => false,
    });
    // With the table, for a qualified column: `a.k` and `b.k` do not clash.
    let mut taken: Vec<(String, Option<String>)> = Vec::new();
    for (position, item) in select.projection.iter_mut().enumerate() {
        let (expr, name, is_named) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr.clone(), folded(alias), true),
            SelectItem::UnnamedExpr(expr) => (expr.clone(), default_name(expr), false),
            _ => continue,
        };
        let is_column = !is_named && matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let table = match &expr {
            Expr::CompoundIdentifier(parts) if is_column => parts.iter().nth_back(1).map(folded),
            _ => None,
        };
        let clashes = |(other, from): &(String, Option<String>)| {
            *other == name && (from.is_none() || table.is_none() || *from == table)
        };
        let is_taken = taken.iter().any(clashes) || has_all && !is_named && (is_column || is_answer);
        // A struct is unnested into several columns, which cannot have one name.
        if is_taken || !is_column && !is_named && name != "unnest" {
            let alias = if is_taken { format!("{name}{SUFFIX}{position}") } else { name.clone() };
            *item = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', alias) };
        }
        taken.push((name, table));
    }
}

/// `SELECT a.k ... ORDER BY k` sorts by the output, but where two tables have a `k` DataFusion would rather
/// take an outer query's. It does so too if the output is `a.k AS k`.
pub fn qualify_outputs_in_order(query: &mut Query) {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (query.body.as_ref(), &mut query.order_by)
    else {
        return;
    };
    for key in keys {
        let Expr::Identifier(name) = &key.expr else { continue };
        let mut outputs = select.projection.iter().enumerate();
        let output = outputs.find_map(|(position, item)| match item {
            SelectItem::UnnamedExpr(column @ Expr::CompoundIdentifier(_))
                if default_name(column) == folded(name) =>
            {
                Some(column.clone())
            }
            SelectItem::ExprWithAlias { alias, .. }
                if folded(alias) == folded(name)
                    && select.projection[..position].iter().all(|item| item_value(item).is_some())
                    && !matches!(select.distinct, Some(Distinct::On(_))) =>
            {
                Some(whole(position as u64 + 1))
            }
            _ => None,
        });
        if let Some(output) = output {
            key.expr = output;
        }
    }
}

/// In `SELECT f(x) AS x ... ORDER BY g(x)`, that last `x` is the input's. DataFusion would take the output.
fn uncover_inputs(select: &mut Select, keys: &mut [OrderByExpr]) {
    let is_bare = |expr: &Expr| matches!(expr, Expr::Identifier(_));
    for (position, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let name = folded(alias);
        let is_it = |part: &Expr| is_name(part) && default_name(part) == name;
        let mentions = |expr: &Expr| has_part(expr, is_it);
        if select.distinct.is_none()
            && mentions(expr)
            && keys.iter().any(|key| !is_bare(&key.expr) && mentions(&key.expr))
        {
            *alias = Ident::with_quote('"', format!("{name}{SUFFIX}{position}"));
            for key in keys.iter_mut().filter(|key| is_bare(&key.expr) && is_it(&key.expr)) {
                key.expr = Expr::Identifier(alias.clone());
            }
        }
    }
}

fn default_name(expr: &Expr) -> String {
    let name = match expr {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded),
        Expr::Function(function) => function.name.0.last().and_then(|part| part.as_ident()).map(folded),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => Some(default_name(inner)),
        Expr::Subquery(query) => match query.body.as_select().and_then(|select| select.projection.first()) {
            Some(SelectItem::ExprWithAlias { alias, .. }) => Some(folded(alias)),
            Some(SelectItem::UnnamedExpr(inner)) => Some(default_name(inner)),
            _ => None,
        },
        Expr::AtTimeZone { .. } => Some("timezone".into()),
        Expr::Case { .. } => Some("case".into()),
        Expr::Exists { .. } => Some("exists".into()),
        Expr::Extract { .. } => Some("extract".into()),
        Expr::Substring { .. } => Some("substring".into()),
        _ => None,
    };
    name.unwrap_or_else(|| "?column?".into())
}

//! Turns the SQL that clients write for PostgreSQL's catalog into SQL that DataFusion plans.
//!
//! Such a query runs over a few tables in memory, without the planner, which alone could decorrelate its subqueries.
//! So the parts that read only empty tables are removed (`emptiness`), and `'t'::regclass` becomes `to_regclass('t')`.

mod binding;
mod emptiness;
mod idioms;

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::CaseWhen;
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::*;

use crate::ast::{call, folded, has_part, is_name, joined};
use crate::desugar::desugar;
use crate::walk::WalkMut;
use emptiness::{Emptiness, last_name};

pub use binding::{bind, complete, typed};

/// Ends a column's name once for each earlier column of that name, since DataFusion wants them unique.
const REPEATED: char = crate::suffix::NAME_SUFFIX;

/// What the caller's `pg_catalog` holds, by name.
#[derive(Clone, Copy)]
pub struct Contents {
    pub has_table: fn(&str) -> bool,
    pub is_always_empty: fn(&str) -> bool,
    pub has_function: fn(&str) -> bool,
    /// Otherwise every constraint is a primary key.
    pub has_checks: bool,
}

pub fn rewrite(
    statement: &mut Statement,
    state: &SessionState,
    contents: Contents,
    times: crate::times::Times,
) -> berth_types::Result<()> {
    let Statement::Statement(statement) = statement else { return Ok(()) };
    if let ControlFlow::Break(feature) = statement.walk_mut(&mut Refusals) {
        return Err(berth_types::Code::Unsupported.error(format!("not supported: {feature}")));
    }
    let _ = statement.walk_mut(&mut idioms::Idioms { has_checks: contents.has_checks });
    desugar(statement);
    let _ = statement.walk_mut(&mut Rewriter { contents, empty: Emptiness { state, contents } });
    times.write_into(statement);
    Ok(())
}

/// Whether an expression in it calls a function, or casts to a type, whose name or schema passes the test.
pub fn has_function_or_type(statement: &Statement, test: fn(&str) -> bool) -> bool {
    let Statement::Statement(statement) = statement else { return false };
    let passes =
        |name: &ObjectName| name.0.iter().filter_map(|part| part.as_ident()).any(|it| test(&it.value));
    has_part(statement, |part| match part {
        Expr::Function(call) => passes(&call.name),
        Expr::Identifier(word) => crate::resolve::is_value_word(word) && test(&word.value),
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            data_type.to_string().split(['.', '"', '[', '(']).any(test)
        }
        _ => false,
    })
}

struct Refusals;

impl VisitorMut for Refusals {
    type Break = &'static str;

    /// The binder would pass over it.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        if query.locks.is_empty() {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break("locking a system table's rows")
        }
    }

    /// A table's rows are gathered only if a word names it.
    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<Self::Break> {
        let is_string =
            name.0.iter().filter_map(|part| part.as_ident()).any(|word| word.quote_style == Some('\''));
        if is_string { ControlFlow::Break("a string as a table's name") } else { ControlFlow::Continue(()) }
    }
}

struct Rewriter<'a> {
    contents: Contents,
    empty: Emptiness<'a>,
}

impl VisitorMut for Rewriter<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        name_columns(&mut select.projection);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let names: Option<Vec<Ident>> = select.projection.iter().map(column_name).collect();
        if let Some(names) = names.filter(|_| self.empty.of_select(select)) {
            let null = |alias| SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias };
            select.projection = names.into_iter().map(null).collect();
            select.selection = Some(Expr::value(Value::Boolean(false)));
            select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
            (select.from, select.distinct, select.having, select.named_window) = Default::default();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if self.empty.of_query(query) {
            query.order_by = None;
        }
        if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
            keys.iter_mut().for_each(|key| crate::resolve::drop_brackets_of_position(&mut key.expr));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, args: Some(_), .. } = table {
            *name = plain(name);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        *expression = self.expression(std::mem::replace(expression, Expr::value(Value::Null)));
        ControlFlow::Continue(())
    }
}

impl Rewriter<'_> {
    fn expression(&self, expression: Expr) -> Expr {
        match expression {
            Expr::Collate { expr, .. } => *expr,
            Expr::Identifier(name)
                if name.quote_style.is_none()
                    && ["current_schema", "current_role"].contains(&&*folded(&name)) =>
            {
                call(&folded(&name), [])
            }
            Expr::Function(Function { name, args: FunctionArguments::None, .. })
                if (self.contents.has_function)(&last_name(&name)) =>
            {
                call(&last_name(&name), [])
            }
            Expr::Function(Function { args: FunctionArguments::Subquery(query), .. })
                if self.empty.of_query(&query) || unnests_toast_options(&query) =>
            {
                Expr::Array(Array { elem: Vec::new(), named: true })
            }
            Expr::Function(function)
                if let Some(item) = crate::desugar::quantified::unlabelled(&function) =>
            {
                item
            }
            Expr::Function(function) => Expr::Function(Function { name: plain(&function.name), ..function }),
            Expr::Subquery(query) if self.empty.of_query(&query) => Expr::value(Value::Null),
            Expr::Subquery(mut query) => {
                let guard = self.aggregate_lookup(&mut query);
                guard.into_iter().fold(Expr::Subquery(query), |result, condition| Expr::Case {
                    case_token: AttachedToken::empty(),
                    end_token: AttachedToken::empty(),
                    operand: None,
                    conditions: vec![CaseWhen { condition, result }],
                    else_result: None,
                })
            }
            Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. }
                if self.empty.of_query(&subquery) =>
            {
                Expr::value(Value::Boolean(negated))
            }
            Expr::Cast { expr, data_type, .. } if let Some(name) = as_name(&expr, &data_type) => name,
            Expr::Cast { expr, data_type, .. } if let Some(kind) = object_kind(&data_type) => match &*expr {
                Expr::Value(_) => call(&format!("to_{kind}"), [*expr]),
                _ => call(&format!("{kind}out"), [*expr]),
            },
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
                if let Some(list) = items(&right) =>
            {
                Expr::InList { expr: left, list, negated: false }
            }
            Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right }
                if let Some(list) = items(&right) =>
            {
                Expr::InList { expr: left, list, negated: true }
            }
            other => other,
        }
    }

    /// Clients look one value up in a catalog table by its ids. DataFusion plans a correlated subquery only if it
    /// aggregates, and has no condition on outer columns alone. Those are taken out, and returned.
    fn aggregate_lookup(&self, query: &mut Query) -> Vec<Expr> {
        let SetExpr::Select(select) = &mut *query.body else { return Vec::new() };
        let [TableWithJoins { relation: TableFactor::Table { name, alias, .. }, joins }] = &select.from[..]
        else {
            return Vec::new();
        };
        let own = alias.as_ref().map_or_else(|| last_name(name), |alias| folded(&alias.name));
        let is_own = |part: &Expr| match part {
            Expr::CompoundIdentifier(words) => folded(&words[words.len() - 2]) == own,
            other => is_name(other),
        };
        let terms = select.selection.iter().flat_map(idioms::conjuncts).cloned();
        let (inner, outer): (Vec<_>, Vec<_>) = terms.partition(|term| has_part(term, is_own));
        if joins.is_empty()
            && (self.contents.has_table)(&last_name(name))
            && inner.iter().any(matches_an_id)
            && query.order_by.is_none()
            && !self.empty.is_one_group(select)
            && let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] =
                &mut select.projection[..]
        {
            *value = call("min", [value.clone()]);
            select.selection = joined(inner, &BinaryOperator::And);
            return outer;
        }
        Vec::new()
    }
}

/// `oid = column`, or the like for a default, which is known by its table and its column.
fn matches_an_id(term: &Expr) -> bool {
    let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = term else { return false };
    let is_id = |side| default_name(side).is_some_and(|name| ["oid", "adnum"].contains(&&*folded(&name)));
    is_name(left) && is_name(right) && (is_id(left) || is_id(right))
}

/// psql's `\d+` adds the options of a table's TOAST table, `tc`, which no table of ours has.
fn unnests_toast_options(query: &Query) -> bool {
    matches!(&*query.body, SetExpr::Select(select)
        if matches!(&select.from[..], [from] if from.to_string().to_lowercase().starts_with("unnest(tc.reloptions)")))
}

/// Without `pg_catalog.` before it.
fn plain(name: &ObjectName) -> ObjectName {
    match &name.0[..] {
        [schema, last] if schema.to_string().eq_ignore_ascii_case("pg_catalog") => {
            ObjectName(vec![last.clone()])
        }
        _ => name.clone(),
    }
}

/// Types such as `regclass`, which are written as a name and compared as an id.
fn object_kind(data_type: &DataType) -> Option<&'static str> {
    match data_type {
        DataType::Regclass => Some("regclass"),
        DataType::Custom(name, _) => ["regclass", "regtype", "regnamespace", "regproc"]
            .into_iter()
            .find(|kind| *kind == last_name(name)),
        _ => None,
    }
}

/// `'t'::regclass::text` is a name again, and `x::regclass::oid` an id.
fn as_name(object: &Expr, data_type: &DataType) -> Option<Expr> {
    let Expr::Function(function) = object else { return None };
    if let Some(kind) = last_name(&function.name).strip_suffix("out").filter(|kind| kind.starts_with("reg"))
        && data_type.to_string().to_lowercase().ends_with("oid")
    {
        return Some(call(&format!("to_{kind}"), [object.clone()]));
    }
    let kind = last_name(&function.name).strip_prefix("to_reg")?.to_owned();
    data_type
        .to_string()
        .to_lowercase()
        .ends_with("text")
        .then(|| call(&format!("reg{kind}out"), [object.clone()]))
}

/// The items of an array that is spelt out, if it has any.
fn items(array: &Expr) -> Option<Vec<Expr>> {
    let items: Vec<Expr> = match array {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => return items(expr),
        Expr::Array(array) => array.elem.clone(),
        _ => return None,
    };
    (!items.is_empty()).then_some(items)
}

fn default_name(expression: &Expr) -> Option<Ident> {
    match expression {
        Expr::Identifier(name) => Some(name.clone()),
        Expr::CompoundIdentifier(parts) => parts.last().cloned(),
        Expr::Function(function) => function.name.0.last()?.as_ident().cloned(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => default_name(expr),
        _ => None,
    }
}

fn column_name(item: &SelectItem) -> Option<Ident> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.clone()),
        SelectItem::UnnamedExpr(expression) => {
            Some(default_name(expression).unwrap_or(Ident::with_quote('"', "?column?")))
        }
        _ => None,
    }
}

/// As PostgreSQL names them.
fn name_columns(projection: &mut [SelectItem]) {
    let mut taken = HashSet::new();
    let has_wildcard = projection.iter().any(|item| column_name(item).is_none());
    for item in projection {
        let Some(mut name) = column_name(item).as_ref().map(folded) else { continue };
        if has_wildcard && matches!(item, SelectItem::UnnamedExpr(_)) {
            name.push(REPEATED);
        }
        while !taken.insert(name.clone()) {
            name.push(REPEATED);
        }
        let is_column = matches!(item, SelectItem::UnnamedExpr(Expr::CompoundIdentifier(_)));
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
            && (!is_column || name.ends_with(REPEATED))
        {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
        }
    }
}

//! What clients write because of how PostgreSQL's own catalog is made, in terms of how ours is.
//!
//! | There | Here |
//! |---|---|
//! | `typreceive` is a function's id, and 0 for none | its name, and `-` |
//! | `indkey` is an array from 0, which prints as `1 2` | that text |
//! | some types are domains or composites, and some constraints no primary keys | none is |

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr,
    FunctionArguments, Ident, JoinConstraint, JoinOperator, Select, SelectItem, SetExpr, Subscript,
    TableAlias, TableAliasColumnDef, TableFactor, TableWithJoins, Value, VisitorMut,
};

use super::emptiness::last_name;
use crate::ast::{binary, call, cast, folded, has_part, plain_arguments, query, quoted, text, whole};

/// The last is what JDBC calls `indoption`.
const VECTORS: [&str; 5] = ["indkey", "indclass", "indoption", "indcollation", "i_indoption"];
const FUNCTION_IDS: [&str; 4] = ["typreceive", "typsend", "typinput", "typoutput"];
const SCALARS_IN_FROM: [&str; 4] = ["string_to_array", "current_schemas", "current_schema", "version"];

pub struct Idioms {
    pub has_checks: bool,
}

impl VisitorMut for Idioms {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.selection.as_ref().is_some_and(|all| conjuncts(all).into_iter().any(|it| self.is_never(it)))
        {
            select.selection = Some(Expr::value(Value::Boolean(false)));
        }
        select.from.iter_mut().for_each(unnest_inside);
        // Npgsql joins `pg_proc` only to name each type's receiving function.
        for join in select.from.iter_mut().flat_map(|from| &mut from.joins) {
            if let JoinOperator::Join(JoinConstraint::On(on))
            | JoinOperator::Inner(JoinConstraint::On(on))
            | JoinOperator::Left(JoinConstraint::On(on)) = &join.join_operator
                && let TableFactor::Table { name, alias, .. } = &mut join.relation
                && last_name(name) == "pg_proc"
                && has_part(on, |part| is_column(part, &["typreceive"]))
            {
                *name = vec![Ident::new("facts"), Ident::new("receivers")].into();
                alias.get_or_insert_with(|| named("pg_proc"));
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        let (function, alias) = match factor {
            TableFactor::Table { name, args: Some(given), alias, .. } => {
                // DataFusion's series takes only bigints.
                for argument in &mut given.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(bound @ Expr::Function(_))) = argument
                        && bound.to_string().starts_with("array_")
                    {
                        *bound = cast(bound.clone(), DataType::BigInt(None));
                    }
                }
                (last_name(name), alias)
            }
            TableFactor::UNNEST { alias, array_exprs, .. } if array_exprs.len() == 1 => {
                as_array(&mut array_exprs[0]);
                ("unnest".to_owned(), alias)
            }
            _ => return ControlFlow::Continue(()),
        };
        let is_scalar = SCALARS_IN_FROM.contains(&&*function);
        // The one column of a function is called as its alias is.
        if is_scalar || ["generate_series", "unnest"].contains(&&*function) {
            let alias = alias.get_or_insert_with(|| named(&function));
            if alias.columns.is_empty() {
                alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
            }
        }
        if let (true, TableFactor::Table { args: Some(given), alias, .. }) = (is_scalar, &mut *factor)
            && let Some(arguments) = plain_arguments(&given.args)
        {
            let mut subquery = query("SELECT 1");
            if let SetExpr::Select(select) = subquery.body.as_mut() {
                select.projection = vec![SelectItem::UnnamedExpr(call(&function, arguments))];
            }
            *factor = TableFactor::Derived { lateral: false, subquery, alias: alias.take(), sample: None };
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Case { operand: None, conditions, .. } => {
                for branch in conditions.iter_mut().filter(|branch| self.is_never(&branch.condition)) {
                    branch.result = Expr::value(Value::Null);
                }
            }
            Expr::BinaryOp { left, right, .. } if is_column(left, &FUNCTION_IDS) && **right == whole(0) => {
                **right = text("-")
            }
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => drop(as_array(right)),
            Expr::Cast { data_type, .. } if let DataType::Custom(name, _) = &*data_type => {
                match &*last_name(name) {
                    "char" | "name" | "sql_identifier" | "character_data" | "yes_or_no" => {
                        *data_type = DataType::Text
                    }
                    "cardinal_number" => *data_type = DataType::Integer(None),
                    _ => {}
                }
            }
            _ => {}
        }
        if let Some(plainer) = of_call(expr).or_else(|| of_access(expr)) {
            *expr = plainer;
        }
        ControlFlow::Continue(())
    }
}

/// `t CROSS JOIN unnest(column) AS x` is lateral, which DataFusion cannot run. In a select list it is not.
fn unnest_inside(from: &mut TableWithJoins) {
    let (TableFactor::Table { alias: Some(table), args: None, .. }, Some(join)) =
        (&from.relation, from.joins.first())
    else {
        return;
    };
    let (
        JoinOperator::CrossJoin(_),
        TableFactor::UNNEST { alias: Some(item), array_exprs, with_ordinality: false, .. },
    ) = (&join.join_operator, &join.relation)
    else {
        return;
    };
    let ([array], []) = (&array_exprs[..], &item.columns[..]) else { return };
    let mut subquery = query("SELECT * FROM t");
    if let SetExpr::Select(select) = subquery.body.as_mut() {
        select.projection.push(SelectItem::ExprWithAlias {
            expr: call("unnest", [array.clone()]),
            alias: item.name.clone(),
        });
        select.from[0].relation = from.relation.clone();
    }
    from.relation =
        TableFactor::Derived { lateral: false, subquery, alias: Some(table.clone()), sample: None };
    from.joins.remove(0);
}

/// The terms that AND joins.
pub fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            [conjuncts(left), conjuncts(right)].concat()
        }
        Expr::Nested(inner) => conjuncts(inner),
        term => vec![term],
    }
}

impl Idioms {
    fn is_never(&self, condition: &Expr) -> bool {
        let [Expr::BinaryOp { left, op: BinaryOperator::Eq, right }] = conjuncts(condition)[..] else {
            return false;
        };
        quoted(right).is_some_and(|kind| {
            is_column(left, &["typtype"]) && "cde".contains(kind)
                || is_column(left, &["contype"]) && kind != "p" && !(self.has_checks && kind == "c")
        })
    }
}

fn is_column(expr: &Expr, names: &[&str]) -> bool {
    let last = match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    };
    last.is_some_and(|name| names.contains(&&*folded(name)))
}

fn named(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: Ident::new(name), columns: Vec::new(), at: None }
}

/// Says whether it was a vector.
fn as_array(value: &mut Expr) -> bool {
    let is_vector = is_column(value, &VECTORS);
    if is_vector {
        let integers = DataType::Array(ArrayElemTypeDef::SquareBracket(DataType::Integer(None).into(), None));
        *value = cast(call("string_to_array", [value.clone(), text(" ")]), integers);
    }
    is_vector
}

/// The function's name, its first argument as an array, and the subscript that this begins at.
fn array_call(expr: &Expr) -> Option<(String, Expr, u64)> {
    let Expr::Function(function) = expr else { return None };
    let name = Some(last_name(&function.name))
        .filter(|name| ["unnest", "_pg_expandarray", "generate_subscripts"].contains(&&**name))?;
    let FunctionArguments::List(list) = &function.args else { return None };
    let mut array = plain_arguments(&list.args)?.into_iter().next()?;
    let first = u64::from(!as_array(&mut array));
    Some((name, array, first))
}

fn subscripts(array: Expr, first: u64) -> Expr {
    let end = binary(
        cast(call("cardinality", [array]), DataType::BigInt(None)),
        BinaryOperator::Plus,
        whole(first),
    );
    call("unnest", [call("range", [whole(first), end])])
}

/// `_pg_expandarray` gives each item `x` with its number `n`. Here it gives the item alone.
fn of_call(expr: &Expr) -> Option<Expr> {
    let (name, array, first) = array_call(expr)?;
    Some(if name == "generate_subscripts" { subscripts(array, first) } else { call("unnest", [array]) })
}

fn of_access(expr: &Expr) -> Option<Expr> {
    let Expr::CompoundFieldAccess { root, access_chain } = expr else { return None };
    match (root.as_ref(), &access_chain[..]) {
        (Expr::Nested(row), [AccessExpr::Dot(field)]) if is_column(field, &["n"]) => {
            Some(subscripts(array_call(row)?.1, 1))
        }
        (Expr::Nested(row), [AccessExpr::Dot(field)]) if is_column(field, &["x"]) => {
            Some(of_call(row).unwrap_or(Expr::clone(row)))
        }
        (first, [path @ .., AccessExpr::Subscript(Subscript::Index { index })]) => {
            let mut column = match (first, path) {
                (_, []) => first.clone(),
                (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(name))]) => {
                    Expr::CompoundIdentifier(vec![table.clone(), name.clone()])
                }
                _ => return None,
            };
            let position = binary(index.clone(), BinaryOperator::Plus, whole(1));
            match as_array(&mut column) {
                true => Some(call("array_element", [column, position])),
                false => {
                    is_column(&column, &["typname"]).then(|| call("substr", [column, position, whole(1)]))
                }
            }
        }
        _ => None,
    }
}

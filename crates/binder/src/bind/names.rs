//! What PostgreSQL calls an output that has no alias.

use crate::ast::folded;
use datafusion::sql::sqlparser::ast::{AccessExpr, DataType, Expr, SelectItem, SetExpr, TrimWhereField};

use crate::types::Type;

enum Name {
    Own(String),
    /// It gives way to that of a cast around it.
    Weak(String),
}

pub fn default_name(expr: &Expr) -> String {
    let (Name::Own(name) | Name::Weak(name)) = name_of(expr);
    name
}

fn name_of(expr: &Expr) -> Name {
    let own = |name: &str| Name::Own(name.to_owned());
    let none = || Name::Weak("?column?".to_owned());
    match expr {
        Expr::Identifier(word) => Name::Own(folded(word)),
        Expr::CompoundIdentifier(words) => words.last().map(folded).map_or_else(none, Name::Own),
        Expr::Function(call) => {
            call.name.0.last().and_then(|part| part.as_ident()).map(folded).map_or_else(none, Name::Own)
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|step| match step {
                AccessExpr::Dot(field) => Some(field),
                AccessExpr::Subscript(_) => None,
            });
            name_of(field.unwrap_or(root))
        }
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => name_of(inner),
        Expr::Cast { expr, data_type, .. } => match name_of(expr) {
            Name::Weak(_) => Name::Weak(type_name(data_type)),
            name => name,
        },
        Expr::TypedString(constant) => Name::Weak(type_name(&constant.data_type)),
        Expr::Interval(_) => Name::Weak("interval".to_owned()),
        Expr::Case { else_result, .. } => match else_result.as_deref().map(name_of) {
            Some(name @ Name::Own(_)) => name,
            _ => Name::Weak("case".to_owned()),
        },
        Expr::Subquery(query) => first_name(&query.body).map_or_else(none, Name::Own),
        Expr::Array(_) => own("array"),
        Expr::AtTimeZone { .. } => own("timezone"),
        Expr::BinaryOp { op: datafusion::sql::sqlparser::ast::BinaryOperator::Overlaps, .. } => {
            own("overlaps")
        }
        Expr::Ceil { .. } => own("ceil"),
        Expr::Exists { negated: false, .. } => own("exists"),
        Expr::Extract { .. } => own("extract"),
        Expr::Floor { .. } => own("floor"),
        Expr::Overlay { .. } => own("overlay"),
        Expr::Position { .. } => own("position"),
        Expr::Substring { shorthand, .. } => own(if *shorthand { "substr" } else { "substring" }),
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => own("ltrim"),
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => own("rtrim"),
        Expr::Trim { .. } => own("btrim"),
        Expr::Tuple(_) => own("row"),
        _ => none(),
    }
}

fn first_name(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Select(select) => match select.projection.first()? {
            SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
            SelectItem::UnnamedExpr(value) => Some(default_name(value)),
            _ => None,
        },
        SetExpr::Query(query) => first_name(&query.body),
        SetExpr::SetOperation { left, .. } => first_name(left),
        _ => Some("column1".to_owned()),
    }
}

/// As `pg_type` has it.
fn type_name(kind: &DataType) -> String {
    Type::declared(kind).map_or_else(|_| "?column?".to_owned(), |of| of.item().pg().name().to_owned())
}

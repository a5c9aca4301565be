//! `ANY` and `ALL` over an array, and `LIKE`.
//!
//! Upstream bug: `ANY` ignores an array's NULLs, so `1 = ANY (ARRAY[2, NULL])` is false and not NULL.

use datafusion::sql::sqlparser::ast::BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, DataType, Expr, Function, FunctionArguments, UnaryOperator, Value,
};

use crate::ast::{binary, call, cast, has_part, is_name, joined, nested, plain_arguments, quoted, text};
use crate::functions::labelled::ARRAY_ITEM;
use crate::functions::number::casts::{AS_NUMERIC, AS_NUMERICS};
use crate::functions::text::array_text;
use crate::functions::text::patterns::LIKE_ESCAPE;

/// Each element gets a copy of the value that it is compared with, which nesting would multiply.
const COPIED_BYTES_MAX: usize = 16 << 10;

pub(super) fn comparison(test: Expr) -> Expr {
    let (Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right }) = &test
    else {
        return test;
    };
    let is_all = matches!(test, Expr::AllOp { .. });
    match (padded_texts(right).or_else(|| elements(right)), compare_op, is_all) {
        (Some(list), ..) if list.is_empty() => {
            let answer = Expr::value(Value::Boolean(is_all));
            // An aggregate or a set-returning function still decides how many rows there are.
            return match has_part(left, |part| matches!(part, Expr::Function(_))) {
                true => binary(Expr::IsNull(nested(*left.clone())), if is_all { Or } else { And }, answer),
                false => answer,
            };
        }
        (Some(mut list), Eq, false) | (Some(mut list), NotEq, true) => {
            if let Some(item) = list.iter_mut().find(|item| has_part(&**item, is_numeric)) {
                *item = call("labelled", [item.clone(), text(ARRAY_ITEM)]);
            }
            return Expr::InList { expr: left.clone(), list, negated: is_all };
        }
        (Some(list), ..) if can_copy(left, &list) => {
            let each = list.into_iter().map(|element| binary(*left.clone(), compare_op.clone(), element));
            return joined(each.collect(), if is_all { &And } else { &Or }).expect("there is an element");
        }
        _ => {}
    }
    let opposite = match compare_op {
        _ if is_all || matches!(**right, Expr::Subquery(_)) => return test,
        // A constant array becomes a list, which is right and by which scans skip. Beside a constant it is
        // folded first.
        Eq if !has_part(right, is_name) && !is_drawn(right) && has_part(&test, is_variable) => {
            return call("array_has", [*right.clone(), *left.clone()]);
        }
        Eq => NotEq,
        NotEq => Eq,
        Lt => GtEq,
        LtEq => Gt,
        Gt => LtEq,
        GtEq => Lt,
        _ => return test,
    };
    let none = Expr::AllOp { left: left.clone(), compare_op: opposite, right: right.clone() };
    let some = Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(Expr::Nested(Box::new(none))) };
    Expr::Nested(Box::new(some))
}

/// The items of a constant `text[]`, if one ends in a space, which it keeps beside a `char`. `ARRAY['a ']` is such an
/// array, where `'{"a "}'` has the type of what it is compared with.
fn padded_texts(array: &Expr) -> Option<Vec<Expr>> {
    let items =
        match array {
            Expr::Nested(inner) => return padded_texts(inner),
            Expr::Array(array) => array.elem.clone(),
            Expr::Cast {
                expr, data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(item, _)), ..
            } if **item == DataType::Text => elements(expr)?,
            _ => return None,
        };
    let is_padded = |item: &Expr| quoted(item).is_some_and(|text| text.ends_with(' '));
    (items.iter().any(is_padded) && items.iter().all(|item| matches!(item, Expr::Value(_))))
        .then(|| items.into_iter().map(|item| super::desugared_cast(cast(item, DataType::Text))).collect())
}

pub(super) fn like(mut test: Expr) -> Expr {
    let (Expr::Like { expr, any, pattern, escape_char, .. }
    | Expr::ILike { expr, any, pattern, escape_char, .. }) = &mut test
    else {
        return test;
    };
    if let Some(escape) = escape_char.take() {
        **pattern = call(LIKE_ESCAPE.name, [pattern.as_ref().clone(), Expr::Value(escape)]);
    }
    let Some(patterns) = elements(pattern).filter(|list| *any && !list.is_empty() && can_copy(expr, list))
    else {
        return test;
    };
    (*any, **pattern) = (false, Expr::value(Value::Null));
    let one = |each: Expr| {
        let mut one = test.clone();
        if let Expr::Like { pattern, .. } | Expr::ILike { pattern, .. } = &mut one {
            **pattern = each;
        }
        one
    };
    joined(patterns.into_iter().map(one).collect(), &Or).expect("there is a pattern")
}

/// So far only `repair::copies` has given labels, and those to what is volatile.
fn is_drawn(array: &Expr) -> bool {
    matches!(array, Expr::Function(call) if call.name.to_string() == "labelled")
}

/// The item of an array that has been labelled as one.
pub(crate) fn unlabelled(call: &Function) -> Option<Expr> {
    let FunctionArguments::List(list) = &call.args else { return None };
    (call.name.to_string() == "labelled").then_some(())?;
    let [item, label] = plain_arguments(&list.args)?.try_into().ok()?;
    (quoted(&label) == Some(ARRAY_ITEM)).then_some(item)
}

fn is_numeric(part: &Expr) -> bool {
    match part {
        Expr::Value(constant) => {
            matches!(&constant.value, Value::Number(digits, _) if digits.contains(['.', 'e', 'E']))
        }
        Expr::Cast { data_type, .. } => matches!(data_type, DataType::Numeric(_) | DataType::Decimal(_)),
        Expr::Function(call) => call.name.to_string() == AS_NUMERIC.name,
        _ => false,
    }
}

fn is_variable(part: &Expr) -> bool {
    is_name(part) || matches!(part, Expr::Value(value) if matches!(value.value, Value::Placeholder(_)))
}

fn can_copy(value: &Expr, elements: &[Expr]) -> bool {
    value.to_string().len() * elements.len() <= COPIED_BYTES_MAX
}

/// Those of an array that is spelt out. Without a cast, quoted ones take the type of what they are compared with.
pub(crate) fn elements(array: &Expr) -> Option<Vec<Expr>> {
    match array {
        Expr::Nested(inner) => elements(inner),
        Expr::Cast { expr, data_type: DataType::Array(kind), .. } if quoted(expr).is_some() => {
            let (ArrayElemTypeDef::SquareBracket(item, _) | ArrayElemTypeDef::AngleBracket(item)) = kind
            else {
                return None;
            };
            let typed = |element| match **item {
                // The catalog's types, such as `name` and `oid`, have no casts.
                DataType::Text | DataType::Varchar(None) | DataType::Custom(..) | DataType::Regclass => {
                    element
                }
                _ => super::desugared_cast(cast(element, item.as_ref().clone())),
            };
            Some(elements(expr)?.into_iter().map(typed).collect())
        }
        Expr::Array(array) => Some(array.elem.clone()),
        Expr::Function(function) if function.name.to_string() == "make_array" => match &function.args {
            FunctionArguments::List(list) => plain_arguments(&list.args),
            _ => None,
        },
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string() == AS_NUMERICS.name =>
        {
            let spelt = elements(plain_arguments(&list.args)?.first()?)?;
            Some(spelt.into_iter().map(|element| call(AS_NUMERIC.name, [element])).collect())
        }
        other => {
            let element = |item: Option<Vec<u8>>| {
                item.map_or(Expr::value(Value::Null), |item| text(String::from_utf8_lossy(&item)))
            };
            Some(array_text::items(quoted(other)?)?.into_iter().map(element).collect())
        }
    }
}

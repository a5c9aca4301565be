//! Functions that DataFusion lacks, or has under another name or with another meaning.
//!
//! Upstream difference: `unnest` of an array of two dimensions gives arrays.
//!
//! Upstream gap: `lag` and `lead` take only a constant for their default.

use crate::functions::keys::SORTED_SET;
use crate::functions::text::to_number::to_number;
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, CaseWhen, DataType, DuplicateTreatment, ExactNumberInfo, Expr,
    Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments, Ident, ObjectNamePart,
    OrderByExpr, OrderByOptions, TimezoneInfo, Value,
};

use super::{literals, refusals};
use crate::ast::{
    bare, binary, call, cast, folded, function, has_part, has_subquery, interval, is_name, joined, nested,
    plain_arguments, quoted, text, whole,
};
use crate::functions::aggregate::distributions::{INTERPOLATE, MODE, PERCENTILE};
use crate::functions::arrays;
use crate::functions::datetime::time::ROUND;
use crate::functions::text::templates::PARSE;
use crate::functions::text::{patterns, regex};

/// PostgreSQL's name for a function, and DataFusion's.
const SYNONYMS: [(&str, &str); 5] = [
    ("ceiling", "ceil"),
    ("every", "bool_and"),
    ("sign", "signum"),
    ("transaction_timestamp", "now"),
    ("variance", "var_samp"),
];

/// The functions that [`desugared_call`] writes in other terms. The arguments of the rest are not copied.
const REWRITTEN: &[&str] = &[
    "age",
    "array_agg",
    "array_length",
    "array_lower",
    "array_upper",
    "gen_random_uuid",
    "num_nonnulls",
    "num_nulls",
    "string_to_table",
    "current_date",
    "current_time",
    "current_timestamp",
    "date",
    "format",
    "lag",
    "lead",
    "localtime",
    "localtimestamp",
    "make_timestamp",
    "make_timestamptz",
    "mod",
    "mode",
    "percentile_cont",
    "percentile_disc",
    "regexp_matches",
    "regexp_split_to_table",
    "string_agg",
    "to_date",
    "to_number",
    "to_timestamp",
    "today",
    "unnest",
];

/// Whether any of the calls that `call` will be written as passes the test, leaving its arguments aside.
pub(crate) fn calls_made_for(call: &Function, test: impl Fn(&Function) -> bool) -> bool {
    let name = call.name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
    let count = if let FunctionArguments::List(list) = &call.args { list.args.len() } else { 0 };
    let bare = function(&name, vec![whole(1); count]);
    test(&bare) || has_part(&desugared_call(bare), |part| matches!(part, Expr::Function(made) if test(made)))
}

pub(super) fn desugared_call(function: Function) -> Expr {
    let integer = || DataType::Integer(None);
    // DataFusion's results are unsigned, and beside a bigint those become decimals.
    let signed = match function.name.0.last().and_then(|part| part.as_ident()).map(folded).as_deref() {
        Some("array_length" | "array_ndims" | "array_position" | "cardinality") => integer(),
        Some("array_positions") => DataType::Array(ArrayElemTypeDef::SquareBracket(integer().into(), None)),
        Some("approx_distinct" | "regr_count") => DataType::BigInt(None),
        _ => return in_other_terms(function),
    };
    cast(in_other_terms(function), signed)
}

fn in_other_terms(mut function: Function) -> Expr {
    let [ObjectNamePart::Identifier(name)] = &function.name.0[..] else { return Expr::Function(function) };
    let name = folded(name);
    if let Some((_, known)) = SYNONYMS.iter().find(|(synonym, _)| *synonym == name) {
        function.name = Ident::new(*known).into();
    }
    if let FunctionArguments::List(list) = &mut function.args {
        literals::unquote_numbers(&name, &mut list.args);
    }
    if let Some(rewritten) = super::json::desugared(&name, &function) {
        return rewritten;
    }
    if let ("make_interval", FunctionArguments::List(list)) = (&*name, &function.args)
        && let Some(interval) = made_interval(&list.args)
    {
        return interval;
    }
    let given = match &function.args {
        FunctionArguments::List(list) if REWRITTEN.contains(&&*name) => &list.args[..],
        FunctionArguments::None if REWRITTEN.contains(&&*name) => &[],
        _ => return Expr::Function(function),
    };
    match plain_arguments(given) {
        Some(arguments) => rewritten(&name, arguments, function),
        None => Expr::Function(function),
    }
}

/// A call of one of [`REWRITTEN`], in other terms.
fn rewritten(name: &str, arguments: Vec<Expr>, function: Function) -> Expr {
    let timestamp = DataType::Timestamp(None, TimezoneInfo::None);
    let timestamptz = DataType::Timestamp(None, TimezoneInfo::Tz);
    let today = || cast(call("now", []), DataType::Date);
    match (name, &arguments[..], &function.within_group[..]) {
        ("array_agg" | "string_agg", _, []) if let Some(sorted) = sorted_set(&function, &arguments) => sorted,
        ("string_agg", [value, separator], []) => {
            let mut function = function;
            if let FunctionArguments::List(list) = &mut function.args {
                list.args =
                    [text_to_join(value), given_separator(separator).unwrap_or_else(|| separator.clone())]
                        .map(|each| FunctionArg::Unnamed(each.into()))
                        .into();
            }
            Expr::Function(function)
        }
        ("format", [template, values @ ..], []) => {
            quoted(template).and_then(|template| patterns::formatted(template, values)).unwrap_or_else(|| {
                refusals::refusal("format with a template that is not a constant with only %s, %I and %L")
            })
        }
        ("make_timestamp", [year, month, day, clock @ ..], []) if clock.len() == 3 => {
            let midnight = cast(call("make_date", [year, month, day].map(Expr::clone)), timestamp);
            clock.iter().zip(["1 hour", "1 minute", "1 second"]).fold(midnight, |sum, (count, unit)| {
                binary(
                    sum,
                    BinaryOperator::Plus,
                    binary(interval(unit), BinaryOperator::Multiply, count.clone()),
                )
            })
        }
        ("regexp_matches", _, []) => call("unnest", [call(regex::MATCHES.name, arguments)]),
        ("regexp_split_to_table", _, []) => call("unnest", [call(regex::SPLIT.name, arguments)]),
        ("unnest", [array], []) => call("unnest", [elements(array.clone())]),
        ("lag" | "lead", [value, offset, default], [])
            if has_part(default, varies) && !has_subquery(&function.over) && !has_subquery(offset) =>
        {
            with_own_default(function, [value, offset, default].map(Expr::clone))
        }
        ("make_timestamptz", _, []) if matches!(arguments.len(), 6 | 7) => {
            let local = rewritten("make_timestamp", arguments[..6].to_vec(), function);
            match arguments.get(6).map(|zone| (zone, quoted(zone))) {
                None => cast(local, timestamptz),
                // Here, unlike after AT TIME ZONE, `+01` would be east of Greenwich.
                Some((zone, Some(name))) if name.starts_with(char::is_alphabetic) => {
                    call("timezone", [zone.clone(), local])
                }
                Some(_) => refusals::refusal("make_timestamptz with a zone that is not a constant name"),
            }
        }
        // DataFusion's own would not be in the session's zone.
        ("current_date" | "today", [], []) => today(),
        ("current_time" | "localtime", [], []) => {
            cast(call("now", []), DataType::Time(None, TimezoneInfo::None))
        }
        ("current_timestamp", [digits], []) => call(ROUND.name, [call("now", []), digits.clone()]),
        ("localtimestamp", [digits], []) => {
            call(ROUND.name, [cast(call("now", []), timestamp), digits.clone()])
        }
        ("localtimestamp", [], []) => cast(call("now", []), timestamp),
        ("date", [value], []) => cast(value.clone(), DataType::Date),
        ("age", [since], []) => call("age", [today(), since.clone()]),
        ("array_length", [_, _], []) => call("nullif", [Expr::Function(function), whole(0)]),
        ("array_upper", [array, dimension], []) => cast(
            call("nullif", [call("array_length", [array.clone(), dimension.clone()]), whole(0)]),
            DataType::Integer(None),
        ),
        ("array_lower", [array, dimension], []) => {
            let length = cast(
                call("array_length", [array.clone(), dimension.clone()]),
                DataType::Double(ExactNumberInfo::None),
            );
            cast(call("nullif", [call("signum", [length]), whole(0)]), DataType::Integer(None))
        }
        ("string_to_table", _, []) => call("unnest", [call("string_to_array", arguments)]),
        ("to_number", [value, template], []) => {
            quoted(template).and_then(|template| to_number(value, template)).unwrap_or_else(|| {
                refusals::refusal("to_number with a template that is not a constant of 9, 0, D, G and L")
            })
        }
        ("gen_random_uuid", [], []) => cast(call("uuid", []), DataType::Uuid),
        ("num_nulls" | "num_nonnulls", [_, ..], []) => {
            let test = if name == "num_nulls" { Expr::IsNull } else { Expr::IsNotNull };
            let ones = arguments
                .into_iter()
                .map(|value| cast(*nested(test(nested(value))), DataType::Integer(None)));
            joined(ones.collect(), &BinaryOperator::Plus).expect("there is one")
        }
        ("mod", [left, right], []) => binary(left.clone(), BinaryOperator::Modulo, right.clone()),
        ("to_timestamp", [text, template], []) => {
            cast(call(PARSE.name, [text.clone(), template.clone()]), timestamptz)
        }
        ("to_date", [text, template], []) => {
            cast(call(PARSE.name, [text.clone(), template.clone()]), DataType::Date)
        }
        ("percentile_disc" | "percentile_cont", [Expr::Array(fractions)], [_])
            if !fractions.elem.is_empty() && fractions.elem.iter().all(is_number) =>
        {
            let each = |fraction: &Expr| rewritten(name, vec![fraction.clone()], function.clone());
            let values: Vec<_> = fractions.elem.iter().map(each).collect();
            // Of no rows there is no array.
            let conditions = vec![CaseWhen {
                condition: Expr::IsNotNull(nested(values[0].clone())),
                result: call("make_array", values),
            }];
            Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: None,
                conditions,
                else_result: None,
            }
        }
        ("percentile_disc" | "percentile_cont", [fraction], [order]) => {
            let pick = if name == "percentile_disc" { PERCENTILE } else { INTERPOLATE };
            call(pick.name, [values(order, &function), is_descending(order), fraction.clone()])
        }
        ("mode", [], [order]) => call(MODE.name, [values(order, &function), is_descending(order)]),
        _ => Expr::Function(function),
    }
}

/// To DataFusion an array of two dimensions is an array of arrays, and `unnest` would give those.
pub(super) fn elements(array: Expr) -> Expr {
    call(arrays::ELEMENTS.name, [array])
}

fn is_number(constant: &Expr) -> bool {
    matches!(constant, Expr::Value(constant) if matches!(constant.value, Value::Number(..)))
}

fn varies(part: &Expr) -> bool {
    is_name(part) || matches!(part, Expr::Function(_) | Expr::Subquery(_))
}

/// DataFusion takes only a constant for the default of `lag` and `lead`. A second call tells whether the row exists.
fn with_own_default(window: Function, [value, offset, default]: [Expr; 3]) -> Expr {
    let shifted = |value| {
        Expr::Function(Function { args: function("", [value, offset.clone()]).args, ..window.clone() })
    };
    let is_outside = binary(
        Expr::IsNull(Box::new(shifted(Expr::value(Value::Boolean(true))))),
        BinaryOperator::And,
        Expr::IsNotNull(nested(offset.clone())),
    );
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen { condition: is_outside, result: default }],
        else_result: Some(Box::new(shifted(value))),
    }
}

/// DataFusion would join the hex digits of bytes.
fn text_to_join(value: &Expr) -> Expr {
    refusals::unless_bytea(value.clone(), "string_agg of a bytea")
}

/// `string_agg` or `array_agg` of DISTINCT values, which PostgreSQL gives in order. They are sorted last, so
/// that each run can send its own set, and not all its rows.
fn sorted_set(aggregate: &Function, arguments: &[Expr]) -> Option<Expr> {
    let (FunctionArguments::List(list), [value, separator @ ..]) = (&aggregate.args, arguments) else {
        return None;
    };
    let order = match &list.clauses[..] {
        _ if list.duplicate_treatment != Some(DuplicateTreatment::Distinct) || aggregate.over.is_some() => {
            return None;
        }
        [] => OrderByOptions::default(),
        [FunctionArgumentClause::OrderBy(keys)] if keys.iter().all(|key| bare(&key.expr) == bare(value)) => {
            keys[0].options
        }
        _ => return None,
    };
    // An array of `char`s would be joined with their padding.
    let item = if separator.is_empty() { value.clone() } else { cast(value.clone(), DataType::Text) };
    let mut set = Function { filter: aggregate.filter.clone(), ..function("array_agg", [item]) };
    if let FunctionArguments::List(own) = &mut set.args {
        own.duplicate_treatment = list.duplicate_treatment;
    }
    if !separator.is_empty() {
        let present = Expr::IsNotNull(nested(text_to_join(value)));
        set.filter = joined(
            set.filter.map(|filter| *filter).into_iter().chain([present]).collect(),
            &BinaryOperator::And,
        )
        .map(Box::new);
    }
    let is_descending = order.asc == Some(false);
    let options = [is_descending, order.nulls_first.unwrap_or(is_descending)];
    let [direction, nulls] = options.map(|option| Expr::value(Value::Boolean(option)));
    let sorted = call(SORTED_SET.name, [Expr::Function(set), direction, nulls]);
    match separator {
        [] => Some(sorted),
        [separator] if quoted(separator).is_some() => {
            Some(call("array_to_string", [sorted, separator.clone()]))
        }
        [separator] => Some(call("array_to_string", [sorted, given_separator(separator)?])),
        _ => None,
    }
}

/// For one that is a parameter, whose type may be open. A NULL joins with nothing between.
fn given_separator(separator: &Expr) -> Option<Expr> {
    let is_parameter =
        |part: &Expr| matches!(part, Expr::Value(value) if matches!(value.value, Value::Placeholder(_)));
    (has_part(separator, is_parameter) && !has_part(separator, is_name) && !has_subquery(separator))
        .then(|| call("coalesce", [cast(separator.clone(), DataType::Text), text("")]))
}

fn made_interval(arguments: &[FunctionArg]) -> Option<Expr> {
    const UNITS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    let part = |(position, argument): (usize, &FunctionArg)| {
        let (unit, count) = match argument {
            FunctionArg::Unnamed(count) => (*UNITS.get(position)?, count),
            FunctionArg::Named { name, arg, .. }
            | FunctionArg::ExprNamed { name: Expr::Identifier(name), arg, .. } => {
                (UNITS.into_iter().find(|unit| *unit == folded(name))?, arg)
            }
            FunctionArg::ExprNamed { .. } => return None,
        };
        let FunctionArgExpr::Expr(count) = count else { return None };
        Some(binary(interval(&format!("1 {unit}")), BinaryOperator::Multiply, count.clone()))
    };
    joined(arguments.iter().enumerate().map(part).collect::<Option<_>>()?, &BinaryOperator::Plus)
}

/// Those that an ordered-set aggregate is given, as an array.
fn values(order: &OrderByExpr, aggregate: &Function) -> Expr {
    let (filter, over) = (aggregate.filter.clone(), aggregate.over.clone());
    Expr::Function(Function { filter, over, ..function("array_agg", [order.expr.clone()]) })
}

fn is_descending(order: &OrderByExpr) -> Expr {
    Expr::value(Value::Boolean(order.options.asc == Some(false)))
}

//! Rewrites what DataFusion lacks, or would misread, in terms of what it has, before a statement is planned.

use std::ops::ControlFlow;

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, CharacterLength, DataType, Expr, Function, FunctionArguments, Ident,
    ObjectNamePart, OrderByExpr, Query, Select, Statement, TimezoneInfo, Value, ValueWithSpan, VisitMut,
    VisitorMut,
};

use super::distributions::{INTERPOLATE, MODE, PERCENTILE};
use super::similar::TO_REGEX;
use super::syntax::{call, folded, function, has_part, is_name, plain_arguments, text};
use super::templates::PARSE;
use super::{refusals, rows};

/// PostgreSQL's name for a function, and DataFusion's.
const SYNONYMS: [(&str, &str); 4] =
    [("ceiling", "ceil"), ("every", "bool_and"), ("sign", "signum"), ("variance", "var_samp")];

/// The functions that [`respelt_call`] writes in other terms. The arguments of the rest are not copied.
const REWRITTEN: [&str; 10] = [
    "age",
    "array_length",
    "date",
    "localtimestamp",
    "mod",
    "mode",
    "percentile_cont",
    "percentile_disc",
    "to_date",
    "to_timestamp",
];

/// Call this on every statement before planning it.
pub fn respell(statement: &mut Statement) {
    let _ = VisitMut::visit(statement, &mut Respeller);
}

struct Respeller;

impl VisitorMut for Respeller {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        refusals::guard_aliases(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.selection.iter_mut().for_each(rows::keep_long_lists);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        *expr = respelt(std::mem::replace(expr, Expr::value(Value::Null)));
        ControlFlow::Continue(())
    }
}

fn respelt(expr: Expr) -> Expr {
    match expr {
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => call("date_part", [text(field.to_string()), *expr]),
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            let regex = call(TO_REGEX.name, [*pattern, escape_char.map_or(text("\\"), Expr::Value)]);
            let op = if negated { BinaryOperator::PGRegexNotMatch } else { BinaryOperator::PGRegexMatch };
            Expr::BinaryOp { left: expr, op, right: Box::new(regex) }
        }
        Expr::Substring { expr, substring_from: Some(pattern), substring_for: None, .. }
            if matches!(
                &*pattern,
                Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(_), .. })
            ) =>
        {
            call("array_element", [call("regexp_match", [*expr, *pattern]), whole(1)])
        }
        Expr::Cast {
            data_type:
                DataType::Varchar(Some(CharacterLength::IntegerLength { length, .. }))
                | DataType::CharacterVarying(Some(CharacterLength::IntegerLength { length, .. })),
            ..
        } => call("left", [expr, whole(length)]),
        // DataFusion gives `1e18` a negative scale, on which its optimiser panics, and refuses `1e300`.
        Expr::Value(ValueWithSpan { value: Value::Number(number, long), span }) => match in_full(&number) {
            Some(plain) => Expr::Value(Value::Number(plain, long).with_span(span)),
            None => cast(text(number), DataType::DoublePrecision),
        },
        // Between its brackets DataFusion does not see the columns of outer queries.
        Expr::Array(array) if has_part(&array, is_name) => call("make_array", array.elem),
        Expr::Function(function) => respelt_call(function),
        other => rows::field_by_field(&other).unwrap_or(other),
    }
}

fn respelt_call(mut function: Function) -> Expr {
    let [ObjectNamePart::Identifier(name)] = &function.name.0[..] else { return Expr::Function(function) };
    let name = folded(name);
    if let Some((_, known)) = SYNONYMS.iter().find(|(synonym, _)| *synonym == name) {
        function.name = Ident::new(*known).into();
    }
    let given = match &function.args {
        FunctionArguments::List(list) if REWRITTEN.contains(&&*name) => &list.args[..],
        FunctionArguments::None if REWRITTEN.contains(&&*name) => &[],
        _ => return Expr::Function(function),
    };
    let Some(arguments) = plain_arguments(given) else {
        return Expr::Function(function);
    };
    let timestamp = DataType::Timestamp(None, TimezoneInfo::None);
    match (&*name, &arguments[..], &function.within_group[..]) {
        ("localtimestamp", [], []) => cast(call("now", []), timestamp),
        ("date", [value], []) => cast(value.clone(), DataType::Date),
        ("age", [since], []) => call("age", [call("current_date", []), since.clone()]),
        ("array_length", [_, _], []) => call("nullif", [Expr::Function(function), whole(0)]),
        ("mod", [left, right], []) => rows::binary(left.clone(), BinaryOperator::Modulo, right.clone()),
        ("to_timestamp", [text, template], []) => call(PARSE.name, [text.clone(), template.clone()]),
        ("to_date", [text, template], []) => {
            cast(call(PARSE.name, [text.clone(), template.clone()]), DataType::Date)
        }
        ("percentile_disc" | "percentile_cont", [fraction], [order]) => {
            let pick = if name == "percentile_disc" { PERCENTILE } else { INTERPOLATE };
            call(pick.name, [values(order, &function), is_descending(order), fraction.clone()])
        }
        ("mode", [], [order]) => call(MODE.name, [values(order, &function), is_descending(order)]),
        _ => Expr::Function(function),
    }
}

/// Those that an ordered-set aggregate is given, as an array.
fn values(order: &OrderByExpr, aggregate: &Function) -> Expr {
    let (filter, over) = (aggregate.filter.clone(), aggregate.over.clone());
    Expr::Function(Function { filter, over, ..function("array_agg", [order.expr.clone()]) })
}

fn is_descending(order: &OrderByExpr) -> Expr {
    Expr::value(Value::Boolean(order.options.asc == Some(false)))
}

fn whole(number: u64) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

fn cast(value: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(value), data_type, array: false, format: None }
}

fn in_full(number: &str) -> Option<String> {
    const MOST: usize = DECIMAL128_MAX_PRECISION as usize;
    let (mantissa, exponent) = match number.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i8>().ok()?),
        None if number.parse::<i64>().is_ok() => return Some(number.into()),
        // With a point, 9223372036854775808 is a decimal, and not an unsigned integer.
        None => (number, 0),
    };
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let point = whole.len() as isize + isize::from(exponent);
    let zeros = "0".repeat(point.min(0).unsigned_abs());
    let digits = format!("{zeros}{whole}{fraction}");
    let point = point.max(0) as usize;
    let digits = format!("{digits:0<point$}");
    let (whole, fraction) = digits.split_at_checked(point)?;
    let whole = whole.trim_start_matches('0');
    (whole.len() + fraction.len() <= MOST).then(|| format!("{whole:0>1}.{fraction}"))
}

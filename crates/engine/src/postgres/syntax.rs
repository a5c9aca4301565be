//! Work on the syntax tree that every planner of SQL needs.

use std::ops::ControlFlow;

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, Statement, Value, visit_expressions_mut,
};

/// The name that an identifier stands for: in lower case, unless it is quoted.
pub fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

pub fn call<const N: usize>(name: &str, arguments: [Expr; N]) -> Expr {
    let args = arguments.map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))).to_vec();
    Expr::Function(Function {
        name: Ident::new(name).into(),
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// Call this on a statement before planning it. DataFusion gives `1e18` a negative scale, on which its
/// optimiser panics, and refuses `1e300`. Such numbers are written out in full, or become doubles if no
/// decimal holds them. `AT TIME ZONE` becomes a function.
pub fn respell(statement: &mut Statement) {
    let _ = visit_expressions_mut(statement, |expr| {
        if let Expr::AtTimeZone { timestamp, time_zone } = expr {
            let take = |part: &mut Expr| std::mem::replace(part, Expr::value(Value::Null));
            *expr = call("timezone", [take(time_zone), take(timestamp)]);
        }
        if let Expr::Value(literal) = expr
            && let Value::Number(text, _) = &mut literal.value
        {
            match in_full(text) {
                Some(plain) => *text = plain,
                None => {
                    *expr = Expr::Cast {
                        kind: CastKind::Cast,
                        expr: Box::new(Expr::value(Value::SingleQuotedString(text.clone()))),
                        data_type: DataType::DoublePrecision,
                        array: false,
                        format: None,
                    }
                }
            }
        }
        ControlFlow::<()>::Continue(())
    });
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

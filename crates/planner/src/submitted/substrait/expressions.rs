//! What an expression says, beyond what DataFusion reads of it.

use arrow::datatypes::{DataType, TimeUnit};
use berth_sql::session::SESSION;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit, when};
use datafusion_substrait::logical_plan::consumer::{
    from_cast, from_literal, from_scalar_function, from_substrait_type, from_window_function,
    substrait_fun_name,
};
use datafusion_substrait::substrait::proto::aggregate_function::AggregationInvocation;
use datafusion_substrait::substrait::proto::expression::literal::interval_day_to_second::PrecisionMode;
use datafusion_substrait::substrait::proto::expression::literal::{IntervalDayToSecond, LiteralType};
use datafusion_substrait::substrait::proto::expression::{Cast, Literal, ScalarFunction, WindowFunction};
use datafusion_substrait::substrait::proto::r#type::Kind;
use datafusion_substrait::substrait::proto::{AggregateFunction, AggregationPhase, FunctionOption, Type};

use super::{Consumer, widening};

/// Each option, a value of it that is honoured, and for which functions. None is all.
const OPTIONS: [(&str, &str, &[&str]); 13] = [
    ("case_sensitivity", "CASE_SENSITIVE", &[]),
    ("case_sensitivity", "CASE_INSENSITIVE", &["like"]),
    ("char_set", "UTF8", &[]),
    ("division_type", "TRUNCATE", &["modulus"]),
    ("negative_start", "LEFT_OF_BEGINNING", &["substring"]),
    ("null_handling", "IGNORE_NULLS", &["concat"]),
    ("null_handling", "ACCEPT_NULLS", &["concat"]),
    ("on_division_by_zero", "ERROR", &["divide"]),
    ("on_domain_error", "ERROR", &["modulus", "sqrt", "ln", "log10", "acos", "asin"]),
    ("on_log_zero", "ERROR", &["ln", "log10"]),
    ("overflow", "ERROR", &[]),
    ("rounding", "TIE_AWAY_FROM_ZERO", &["round"]),
    ("rounding", "TIE_TO_EVEN", &["add", "subtract", "multiply", "divide", "sqrt"]),
];

/// An argument that is tested for NULL is written twice, and so doubles with each call around it.
const COPIED_PARTS_MAX: usize = 1000;

/// What scalar, aggregate and window functions have in common.
pub struct Call<'a> {
    pub name: &'a str,
    /// For each of its options, the first preference that is honoured.
    chosen: Vec<&'static str>,
    /// The type that it must give, if ours could be another.
    kind: Option<DataType>,
}

impl<'a> Call<'a> {
    fn new(
        consumer: &'a Consumer,
        anchor: u32,
        options: &[FunctionOption],
        output: &Option<Type>,
        has_only_old_arguments: bool,
    ) -> Result<Call<'a>> {
        let Some(name) = consumer.extensions.functions.get(&anchor).map(|name| substrait_fun_name(name))
        else {
            return plan_err!("its Substrait declares no function {anchor}");
        };
        if has_only_old_arguments {
            return not_impl_err!("the deprecated args of {name}; use arguments");
        }
        let choose = |option: &FunctionOption| {
            let honoured = |wanted: &String| {
                OPTIONS.iter().find(|(known, value, functions)| {
                    option.name.eq_ignore_ascii_case(known)
                        && wanted.eq_ignore_ascii_case(value)
                        && (functions.is_empty() || functions.contains(&name))
                })
            };
            match option.preference.iter().find_map(honoured) {
                Some((_, value, _)) => Ok(*value),
                None => not_impl_err!("{name} with {} {}", option.name, option.preference.join(" or ")),
            }
        };
        let kind = output.as_ref().and_then(|kind| from_substrait_type(consumer, kind, &[], &mut 0).ok());
        let kind = kind.filter(|kind| match kind {
            // Other results are exact, whatever their scale.
            DataType::Decimal128(precision, scale) => {
                matches!(name, "divide" | "avg" | "power")
                    && !consumer.is_from_datafusion
                    && *scale as u8 <= *precision
            }
            DataType::Timestamp(_, None) => matches!(name, "add" | "subtract"),
            _ => kind.is_integer() || kind.is_floating() || *kind == DataType::Date32,
        });
        Ok(Call { name, chosen: options.iter().map(choose).collect::<Result<_>>()?, kind })
    }

    #[expect(deprecated)]
    pub fn of_measure(consumer: &'a Consumer, call: &AggregateFunction) -> Result<Call<'a>> {
        if AggregationInvocation::try_from(call.invocation).is_err() {
            return not_impl_err!("invocation {} of an aggregate", call.invocation);
        }
        let is_old = call.arguments.is_empty() && !call.args.is_empty();
        Call::new(consumer, call.function_reference, &call.options, &call.output_type, is_old)
    }

    /// Checks the arguments of an aggregate or a window function, and [widens](widening) them.
    pub fn widen_over_rows(&self, arguments: &mut [Expr], input: &DFSchema) -> Result<()> {
        match (self.name, arguments, &self.kind) {
            ("row_number" | "rank" | "dense_rank" | "percent_rank" | "cume_dist", ..) => {}
            (name, [], _) => return plan_err!("{name} needs an argument"),
            ("sum" | "avg", [value], Some(kind)) => {
                widening::added_up(value, self.name == "avg", kind, input)
            }
            _ => {}
        }
        Ok(())
    }

    /// A quotient, an average or a part of a time that is to be an integer is truncated.
    pub fn in_its_type(&self, value: Expr, input: &DFSchema) -> Result<Expr> {
        let Some(kind) = &self.kind else { return Ok(value) };
        let has_fraction = || value.get_type(input).is_ok_and(|own| !own.is_integer());
        let value = match self.name {
            "divide" | "avg" | "date_part" | "datepart" if kind.is_integer() && has_fraction() => {
                SESSION.udf("trunc")?.call(vec![value])
            }
            _ => value,
        };
        Ok(match kind {
            // Its arguments have made it one, to the microsecond.
            DataType::Timestamp(..) if value.get_type(input).is_ok_and(|own| own != DataType::Date32) => {
                value
            }
            DataType::Timestamp(..) => cast(value, DataType::Timestamp(TimeUnit::Microsecond, None)),
            _ => cast(value, kind.clone()),
        })
    }
}

#[expect(deprecated)]
pub async fn scalar(consumer: &Consumer, function: &ScalarFunction, input: &DFSchema) -> Result<Expr> {
    let is_old = function.arguments.is_empty() && !function.args.is_empty();
    let call =
        Call::new(consumer, function.function_reference, &function.options, &function.output_type, is_old)?;
    let mut value = from_scalar_function(consumer, function, input).await?;
    let is_strict = call.chosen.contains(&"ACCEPT_NULLS")
        || matches!(call.name, "greatest" | "least") && !consumer.is_from_datafusion;
    match &mut value {
        Expr::Like(like) => like.case_insensitive |= call.chosen.contains(&"CASE_INSENSITIVE"),
        // SQL's replaces only the first match.
        Expr::ScalarFunction(ours)
            if (call.name, ours.args.len()) == ("regexp_replace", 3) && !consumer.is_from_datafusion =>
        {
            ours.args.push(lit("g"));
        }
        Expr::ScalarFunction(ours) if is_strict => {
            if let Some(has_null) = disjunction(ours.args.iter().cloned().map(Expr::is_null)) {
                let mut parts = 0;
                let cannot_copy = has_null.exists(|part| {
                    parts += 1;
                    Ok(part.is_volatile_node() || parts > COPIED_PARTS_MAX)
                })?;
                if cannot_copy {
                    return not_impl_err!("{} of a volatile or very long value; project it first", call.name);
                }
                value = when(!has_null, value).end()?;
            }
        }
        _ => {}
    }
    // DataFusion itself drops the hours that it adds to a date.
    if let Some(kind) =
        call.kind.as_ref().filter(|kind| !consumer.is_from_datafusion || **kind != DataType::Date32)
    {
        value = widening::scalar(value, kind, input)?;
    }
    call.in_its_type(value, input)
}

#[expect(deprecated)]
pub async fn window(consumer: &Consumer, function: &WindowFunction, input: &DFSchema) -> Result<Expr> {
    let is_old = function.arguments.is_empty() && !function.args.is_empty();
    let call =
        Call::new(consumer, function.function_reference, &function.options, &function.output_type, is_old)?;
    let invocation = AggregationInvocation::try_from(function.invocation);
    if !matches!(invocation, Ok(AggregationInvocation::Unspecified | AggregationInvocation::All)) {
        return not_impl_err!("DISTINCT in a window function");
    }
    let phase = AggregationPhase::try_from(function.phase);
    if !matches!(phase, Ok(AggregationPhase::Unspecified | AggregationPhase::InitialToResult)) {
        return not_impl_err!("a phase of a window function");
    }
    let mut value = from_window_function(consumer, function, input).await?;
    if let Expr::WindowFunction(function) = &mut value {
        call.widen_over_rows(&mut function.params.args, input)?;
    }
    call.in_its_type(value, input)
}

/// A cast to text of a given length cuts it there. A `fixedchar` is held as a `CHAR` is, without its last spaces.
pub async fn converted(consumer: &Consumer, cast: &Cast, input: &DFSchema) -> Result<Expr> {
    let value = from_cast(consumer, cast, input).await?;
    let cut = |value, length: i32| -> Result<Expr> {
        Ok(if length > 0 { SESSION.udf("left")?.call(vec![value, lit(i64::from(length))]) } else { value })
    };
    match cast.r#type.as_ref().and_then(|to| to.kind.as_ref()) {
        Some(Kind::Varchar(text)) => cut(value, text.length),
        Some(Kind::FixedChar(text)) => Ok(SESSION.udf("rtrim")?.call(vec![cut(value, text.length)?])),
        _ => Ok(value),
    }
}

pub async fn literal(consumer: &Consumer, literal: &Literal) -> Result<Expr> {
    match &literal.literal_type {
        Some(LiteralType::IntervalDayToSecond(interval)) => {
            Ok(lit(ScalarValue::new_interval_mdn(0, interval.days, nanoseconds(interval)?)))
        }
        Some(LiteralType::FixedChar(text)) => Ok(lit(text.trim_end_matches(' '))),
        _ => {
            check_literal(literal)?;
            from_literal(consumer, literal).await
        }
    }
}

/// Refuses what DataFusion would cut to fit.
pub fn check_literal(literal: &Literal) -> Result<()> {
    let is_unsigned = literal.type_variation_reference != 0;
    let fits = match &literal.literal_type {
        Some(LiteralType::I8(number)) => is_unsigned || i8::try_from(*number).is_ok(),
        Some(LiteralType::I16(number)) => is_unsigned || i16::try_from(*number).is_ok(),
        Some(LiteralType::IntervalDayToSecond(interval)) => {
            let nanoseconds = nanoseconds(interval)?;
            nanoseconds % 1_000_000 == 0 && i32::try_from(nanoseconds / 1_000_000).is_ok()
        }
        Some(LiteralType::List(list)) => return list.values.iter().try_for_each(check_literal),
        Some(LiteralType::Struct(record)) => return record.fields.iter().try_for_each(check_literal),
        _ => true,
    };
    if fits { Ok(()) } else { not_impl_err!("a literal with more digits than its type has here") }
}

/// Of all but its days.
#[expect(deprecated)]
fn nanoseconds(interval: &IntervalDayToSecond) -> Result<i64> {
    let fraction = match interval.precision_mode {
        Some(PrecisionMode::Microseconds(count)) => Some(i64::from(count) * 1000),
        Some(PrecisionMode::Precision(digits @ 0..=9)) => {
            interval.subseconds.checked_mul(10i64.pow(9 - digits.unsigned_abs()))
        }
        _ => (interval.subseconds == 0).then_some(0),
    };
    match fraction.and_then(|fraction| fraction.checked_add(i64::from(interval.seconds) * 1_000_000_000)) {
        Some(nanoseconds) => Ok(nanoseconds),
        None => not_impl_err!("an interval of this precision or length"),
    }
}

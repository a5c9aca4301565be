//! Expressions as SQL that is read back with the same meaning and types.
//!
//! DataFusion's unparser drops an aggregate's ORDER BY and the brackets around NOT, so it is not used.

use arrow::datatypes::DataType;
use berth_binder::types::Type;
use berth_sql::error;
use berth_types::Result;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::{NullTreatment, Sort};
use datafusion::logical_expr::{Expr, Operator, WindowFrame, WindowFrameBound};

use super::unsupported;
use crate::tree::Col;

/// Writes an expression, given the SQL for each of its columns. All that is compound gets brackets.
pub struct Printer<'a>(pub &'a mut dyn FnMut(Col) -> String);

impl Printer<'_> {
    pub fn sql(&mut self, expr: &Expr) -> Result<String> {
        let not = |negated: bool| if negated { "NOT " } else { "" };
        Ok(match expr {
            Expr::Column(_) if let Some(column) = Col::of(expr) => self.0(column),
            Expr::Alias(alias) => self.sql(&alias.expr)?,
            Expr::Literal(value, _) => literal(value)?,
            Expr::BinaryExpr(binary) => {
                let operator =
                    if binary.op == Operator::BitwiseXor { "#".into() } else { binary.op.to_string() };
                format!("({} {operator} {})", self.sql(&binary.left)?, self.sql(&binary.right)?)
            }
            Expr::Not(inner) => format!("(NOT {})", self.sql(inner)?),
            Expr::Negative(inner) => format!("(- {})", self.sql(inner)?),
            Expr::IsNull(inner) | Expr::IsUnknown(inner) => format!("({} IS NULL)", self.sql(inner)?),
            Expr::IsNotNull(inner) | Expr::IsNotUnknown(inner) => {
                format!("({} IS NOT NULL)", self.sql(inner)?)
            }
            Expr::IsTrue(inner) => format!("({} IS TRUE)", self.sql(inner)?),
            Expr::IsFalse(inner) => format!("({} IS FALSE)", self.sql(inner)?),
            Expr::IsNotTrue(inner) => format!("({} IS NOT TRUE)", self.sql(inner)?),
            Expr::IsNotFalse(inner) => format!("({} IS NOT FALSE)", self.sql(inner)?),
            Expr::Cast(to) => cast_sql(&self.sql(&to.expr)?, to.field.data_type())?,
            Expr::TryCast(to) => format!("TRY_{}", cast_sql(&self.sql(&to.expr)?, to.field.data_type())?),
            Expr::InList(test) => {
                format!("({} {}IN ({}))", self.sql(&test.expr)?, not(test.negated), self.list(&test.list)?)
            }
            Expr::Like(like) if like.escape_char.is_none() => {
                let word = if like.case_insensitive { "ILIKE" } else { "LIKE" };
                format!(
                    "({} {}{word} {})",
                    self.sql(&like.expr)?,
                    not(like.negated),
                    self.sql(&like.pattern)?
                )
            }
            Expr::Case(case) => {
                let mut text = format!("CASE{}", self.optional(" ", case.expr.as_deref(), "")?);
                for (when, then) in &case.when_then_expr {
                    text += &format!(" WHEN {} THEN {}", self.sql(when)?, self.sql(then)?);
                }
                format!("{text}{} END", self.optional(" ELSE ", case.else_expr.as_deref(), "")?)
            }
            // The engine's checked arithmetic is named after its operators.
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                (operator @ ("+" | "-" | "*" | "/" | "%" | "||"), [left, right]) => {
                    format!("({} {operator} {})", self.sql(left)?, self.sql(right)?)
                }
                ("cast_number", [value, Expr::Literal(null, _)]) => {
                    cast_sql(&self.sql(value)?, &null.data_type())?
                }
                ("negate", [value]) => format!("(- {})", self.sql(value)?),
                ("numeric_floor" | "numeric_ceil", [value, _]) => {
                    format!("{}({})", &call.name()["numeric_".len()..], self.sql(value)?)
                }
                (name, arguments) if let Some(name) = name.strip_prefix("numeric_") => {
                    format!("{name}({})", self.list(arguments)?)
                }
                // As a `char` it would be padded a second time. This makes plain text of it, also in an array.
                (name @ ("cut_char" | "fit_char"), all) => {
                    format!("pad_chars({name}({}), 0)", self.list(all)?)
                }
                // What `string_agg` gives is text already when it is read again.
                ("as_text", [value]) => format!("CAST({} AS TEXT)", self.sql(value)?),
                // A difference is an interval already when it is read again.
                ("duration_in_days", [duration]) => format!("CAST({} AS INTERVAL)", self.sql(duration)?),
                (name, arguments) => format!("{name}({})", self.list(arguments)?),
            },
            _ => self.call_over_rows(expr)?,
        })
    }

    fn call_over_rows(&mut self, expr: &Expr) -> Result<String> {
        let distinct = |distinct: bool| if distinct { "DISTINCT " } else { "" };
        let keeps_nulls = |treatment: &Option<NullTreatment>| *treatment != Some(NullTreatment::IgnoreNulls);
        match expr {
            Expr::AggregateFunction(call)
                if keeps_nulls(&call.params.null_treatment) && !call.func.supports_within_group_clause() =>
            {
                let (arguments, order) = (self.list(&call.params.args)?, self.order(&call.params.order_by)?);
                let filter = self.optional(" FILTER (WHERE ", call.params.filter.as_deref(), ")")?;
                Ok(format!(
                    "{}({}{arguments}{order}){filter}",
                    call.func.name(),
                    distinct(call.params.distinct)
                ))
            }
            Expr::WindowFunction(call)
                if keeps_nulls(&call.params.null_treatment) && call.params.filter.is_none() =>
            {
                let (arguments, partition) =
                    (self.list(&call.params.args)?, self.list(&call.params.partition_by)?);
                let partition =
                    if partition.is_empty() { partition } else { format!("PARTITION BY {partition}") };
                let over = format!(
                    "{partition}{} {}",
                    self.order(&call.params.order_by)?,
                    frame(&call.params.window_frame)?
                );
                Ok(format!(
                    "{}({}{arguments}) OVER ({})",
                    call.fun.name(),
                    distinct(call.params.distinct),
                    over.trim()
                ))
            }
            other => Err(unsupported(&format!("this kind of {}", other.variant_name()))),
        }
    }

    fn list(&mut self, exprs: &[Expr]) -> Result<String> {
        Ok(exprs.iter().map(|expr| self.sql(expr)).collect::<Result<Vec<_>>>()?.join(", "))
    }

    fn optional(&mut self, before: &str, expr: Option<&Expr>, after: &str) -> Result<String> {
        expr.map_or(Ok(String::new()), |expr| Ok(format!("{before}{}{after}", self.sql(expr)?)))
    }

    pub fn order(&mut self, keys: &[Sort]) -> Result<String> {
        let key = |key: &Sort| {
            let direction = match (key.asc, key.nulls_first) {
                (true, false) => "",
                (true, true) => " NULLS FIRST",
                (false, true) => " DESC",
                (false, false) => " DESC NULLS LAST",
            };
            Ok(self.sql(&key.expr)? + direction)
        };
        let keys = keys.iter().map(key).collect::<Result<Vec<_>>>()?;
        Ok(if keys.is_empty() { String::new() } else { format!(" ORDER BY {}", keys.join(", ")) })
    }
}

pub fn cast_sql(value: &str, kind: &DataType) -> Result<String> {
    match kind {
        DataType::Null => Ok(value.into()),
        // The cast alone may leave a decimal as it is, which is hashed in another way.
        &berth_types::NUMERIC => Ok(format!("to_numeric(CAST({value} AS NUMERIC))")),
        _ if kind.is_nested() && !kind.is_list() => Err(unsupported(&format!("a value of type {kind}"))),
        _ => Ok(format!("CAST({value} AS {})", Type::of_form(kind).sql())),
    }
}

/// A table may be named like a keyword.
pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn literal(value: &ScalarValue) -> Result<String> {
    let kind = value.data_type();
    if value.is_null() {
        return cast_sql("NULL", &kind);
    }
    if berth_sql::functions::is_long(value) {
        return Err(unsupported("a constant of over 292 years of hours"));
    }
    if let Some(numeric) = berth_sql::numeric::Numeric::of(value).filter(|_| kind == berth_types::NUMERIC) {
        return Ok(format!("NUMERIC '{}'", numeric.number()));
    }
    if let ScalarValue::Binary(Some(bytes)) = value {
        let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        return cast_sql(&format!("'\\x{digits}'"), &kind);
    }
    let text = value.cast_to(&DataType::Utf8).map_err(error)?.to_string();
    let string = format!("'{}'", text.replace('\'', "''"));
    match kind {
        DataType::Boolean => Ok(text),
        // Bare digits are an `integer` if they fit one.
        DataType::Int32 | DataType::Int64 if text.parse::<i32>().is_ok() == (kind == DataType::Int32) => {
            Ok(if text.starts_with('-') { format!("({text})") } else { text })
        }
        DataType::Utf8 | DataType::Utf8View => Ok(string),
        kind => cast_sql(&string, &kind),
    }
}

fn frame(frame: &WindowFrame) -> Result<String> {
    let distance = |value: &ScalarValue| match value {
        _ if value.is_null() => Ok("UNBOUNDED".into()),
        _ if value.data_type().is_integer() => Ok(value.to_string()),
        _ => Err(unsupported("a window frame that is not counted in whole numbers")),
    };
    let bound = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(value) => Ok(distance(value)? + " PRECEDING"),
        WindowFrameBound::Following(value) => Ok(distance(value)? + " FOLLOWING"),
        WindowFrameBound::CurrentRow => Result::Ok(String::from("CURRENT ROW")),
    };
    Ok(format!("{} BETWEEN {} AND {}", frame.units, bound(&frame.start_bound)?, bound(&frame.end_bound)?))
}

//! Text, bytes and `uuid`s.

use berth_sql::error::wrap;
use berth_types::Code;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::lit;

use super::casts::{shown, unsigned};
use super::line::*;
use super::{Call, CastKind, Function, Value, cast, key, padded};
use crate::types::Type;

pub const LINES: &[&[Function]] = &[TEXTS_LINES, BYTES_LINES];

const TEXTS_LINES: &[Function] = &[
    scalar("||", &[TEXT, TEXT], TEXT, |call| call.binary()),
    scalar("||", &[NON_ARRAY, TEXT], TEXT, |call| as_texts(call)?.binary()).stable(),
    scalar("||", &[TEXT, NON_ARRAY], TEXT, |call| as_texts(call)?.binary()).stable(),
    kernel("^@", &[TEXT, TEXT], BOOL, "starts_with"),
    same("ascii", &[TEXT], INT4),
    same("bit_length", &[TEXT], INT4),
    same("btrim", &[TEXT], TEXT),
    same("btrim", &[TEXT, TEXT], TEXT),
    LENGTH,
    LENGTH.or("char_length"),
    LENGTH.or("character_length"),
    LENGTH_OF_CHAR,
    LENGTH_OF_CHAR.or("char_length"),
    LENGTH_OF_CHAR.or("character_length"),
    same("chr", &[INT4], TEXT),
    scalar("concat", &[ANY], TEXT, |call| as_shown(call)?.kernel("concat")).variadic().stable(),
    scalar("concat_ws", &[TEXT, ANY], TEXT, |call| as_shown(call)?.kernel("concat_ws")).variadic().stable(),
    scalar("format", &[TEXT], TEXT, format).stable(),
    scalar("format", &[TEXT, ANY], TEXT, format).variadic().stable(),
    kernel("gen_random_uuid", &[], UUID, "uuid").volatile(),
    same("initcap", &[TEXT], TEXT),
    same("normalize", &[TEXT, TEXT], TEXT),
    same("left", &[TEXT, INT4], TEXT),
    same("lower", &[TEXT], TEXT),
    same("lpad", &[TEXT, INT4], TEXT),
    same("lpad", &[TEXT, INT4, TEXT], TEXT),
    same("ltrim", &[TEXT], TEXT),
    same("ltrim", &[TEXT, TEXT], TEXT),
    same("md5", &[TEXT], TEXT),
    same("octet_length", &[TEXT], INT4),
    scalar("octet_length", &[BPCHAR], INT4, |call| call.with(0, padded)?.kernel("octet_length")),
    same("overlay", &[TEXT, TEXT, INT4], TEXT),
    same("overlay", &[TEXT, TEXT, INT4, INT4], TEXT),
    kernel("position", &[TEXT, TEXT], INT4, "strpos"),
    same("quote_ident", &[TEXT], TEXT),
    same("quote_literal", &[TEXT], TEXT),
    scalar("quote_literal", &[ELEMENT], TEXT, |call| as_texts(call)?.kernel("quote_literal")).stable(),
    same("quote_nullable", &[TEXT], TEXT),
    scalar("quote_nullable", &[ELEMENT], TEXT, |call| as_texts(call)?.kernel("quote_nullable")).stable(),
    same("repeat", &[TEXT, INT4], TEXT),
    same("replace", &[TEXT, TEXT, TEXT], TEXT),
    same("reverse", &[TEXT], TEXT),
    same("right", &[TEXT, INT4], TEXT),
    same("rpad", &[TEXT, INT4], TEXT),
    same("rpad", &[TEXT, INT4, TEXT], TEXT),
    same("rtrim", &[TEXT], TEXT),
    same("rtrim", &[TEXT, TEXT], TEXT),
    same("split_part", &[TEXT, TEXT, INT4], TEXT),
    same("starts_with", &[TEXT, TEXT], BOOL),
    same("string_to_array", &[TEXT, TEXT], TEXTS),
    same("string_to_array", &[TEXT, TEXT, TEXT], TEXTS),
    set("string_to_table", &[TEXT, TEXT], TEXT, |call| call.rows("string_to_array")),
    set("string_to_table", &[TEXT, TEXT, TEXT], TEXT, |call| call.rows("string_to_array")),
    same("strpos", &[TEXT, TEXT], INT4),
    same("substr", &[TEXT, INT4], TEXT),
    same("substr", &[TEXT, INT4, INT4], TEXT),
    kernel("substring", &[TEXT, INT4], TEXT, "substr"),
    kernel("substring", &[TEXT, INT4, INT4], TEXT, "substr"),
    scalar("to_hex", &[INT4], TEXT, |call| call.with(0, |it| Ok(unsigned(it)))?.kernel("to_hex")),
    same("to_hex", &[INT8], TEXT),
    same("translate", &[TEXT, TEXT, TEXT], TEXT),
    same("upper", &[TEXT], TEXT),
];

const BYTES_LINES: &[Function] = &[
    scalar("||", &[BYTEA, BYTEA], BYTEA, |call| call.binary()),
    scalar("bit_length", &[BYTEA], INT4, |call| {
        Ok(Value::new(call.kernel("bytea_length")?.expr * lit(8), Type::INT4))
    }),
    same("decode", &[TEXT, TEXT], BYTEA),
    same("encode", &[BYTEA, TEXT], TEXT),
    kernel("length", &[BYTEA], INT4, "bytea_length"),
    same("md5", &[BYTEA], TEXT),
    kernel("octet_length", &[BYTEA], INT4, "bytea_length"),
    same("sha224", &[BYTEA], BYTEA),
    same("sha256", &[BYTEA], BYTEA),
    same("sha384", &[BYTEA], BYTEA),
    same("sha512", &[BYTEA], BYTEA),
    scalar("substr", &[BYTEA, INT4], BYTEA, part_of_bytes),
    scalar("substr", &[BYTEA, INT4, INT4], BYTEA, part_of_bytes),
    scalar("substring", &[BYTEA, INT4], BYTEA, part_of_bytes),
    scalar("substring", &[BYTEA, INT4, INT4], BYTEA, part_of_bytes),
    missing("btrim", &[BYTEA, BYTEA], BYTEA),
    missing("ltrim", &[BYTEA, BYTEA], BYTEA),
    missing("rtrim", &[BYTEA, BYTEA], BYTEA),
    missing("length", &[BYTEA, NAME], INT4).stable(),
    missing("overlay", &[BYTEA, BYTEA, INT4], BYTEA),
    missing("overlay", &[BYTEA, BYTEA, INT4, INT4], BYTEA),
    missing("position", &[BYTEA, BYTEA], INT4),
];

const LENGTH: Function = kernel("length", &[TEXT], INT4, "character_length");
const LENGTH_OF_CHAR: Function =
    scalar("length", &[BPCHAR], INT4, |call| call.with(0, key)?.kernel("character_length"));

fn as_texts(mut call: Call) -> Result<Call> {
    let texts =
        call.arguments.into_iter().map(|value| cast(value, Type::TEXT, CastKind::Explicit, call.zone));
    call.arguments = texts.collect::<Result<_>>()?;
    Ok(call)
}

fn as_shown(mut call: Call) -> Result<Call> {
    call.arguments =
        call.arguments.into_iter().map(|value| shown(value, call.zone)).collect::<Result<_>>()?;
    Ok(call)
}

/// It is that of their hexadecimal digits, two to a byte.
fn part_of_bytes(call: Call) -> Result<Value> {
    let hex = || Value::text("hex");
    let mut arguments = call.arguments.into_iter();
    let digits = Value::kernel("encode", arguments.next().into_iter().chain([hex()]).collect(), Type::TEXT)?;
    let doubled = arguments
        .zip([1i64, 0])
        .map(|(count, less)| Value::new(count.typed(Type::INT8).expr * lit(2i64) - lit(less), Type::INT8));
    let part = Value::kernel("substr", [digits].into_iter().chain(doubled).collect(), Type::TEXT)?;
    Value::kernel("decode", vec![part, hex()], Type::BYTEA)
}

/// Of a constant template, whose specifiers are `%[position$][-][width]type`.
fn format(call: Call) -> Result<Value> {
    let invalid = |message: &str| wrap(Code::InvalidSetting.error(message));
    let mut values = as_shown(call)?.arguments;
    let template = values.remove(0);
    let Some(mut rest) = template.as_text() else {
        return match template.expr.as_literal() {
            Some(_) => Ok(template),
            None => not_impl_err!("format with a template that is not a constant"),
        };
    };
    let (mut parts, mut next) = (Vec::new(), 0);
    while let Some((before, after)) = rest.split_once('%') {
        parts.push(Value::text(before));
        let end = after.find(|symbol: char| !symbol.is_ascii_digit() && !"$-".contains(symbol));
        let (options, after) =
            after.split_at(end.ok_or_else(|| invalid("unterminated format() type specifier"))?);
        let (position, width) =
            options.split_once('$').map_or((None, options), |(position, width)| (Some(position), width));
        let quoting = match after.as_bytes()[0] {
            b'%' if options.is_empty() => {
                parts.push(Value::text("%"));
                rest = &after[1..];
                continue;
            }
            b's' => None,
            b'I' => Some("format_identifier"),
            b'L' => Some("format_literal"),
            b'*' => return not_impl_err!("format with a width that is not a constant"),
            _ => return Err(invalid("unrecognized format() type specifier")),
        };
        if let Some(position) = position {
            let from_zero = position.parse::<usize>().ok().and_then(|position| position.checked_sub(1));
            next = from_zero.ok_or_else(|| invalid("arguments of format() are numbered from 1"))?;
        }
        let mut value = values.get(next).ok_or_else(|| invalid("too few arguments for format()"))?.clone();
        if let Some(quoting) = quoting {
            value = Value::kernel(quoting, vec![value], Type::TEXT)?;
        }
        parts.push(match width.trim_start_matches('-') {
            "" => value,
            digits => {
                let length =
                    digits.parse::<i32>().map_err(|_| invalid("the width in format() is out of range"))?;
                widened(value, length, width.starts_with('-'))?
            }
        });
        (next, rest) = (next + 1, &after[1..]);
    }
    parts.push(Value::text(rest));
    Value::kernel("concat", parts, Type::TEXT)
}

/// With spaces up to `length`. NULL is an empty text.
fn widened(value: Value, length: i32, is_left: bool) -> Result<Value> {
    let of_text = |name, arguments| Value::kernel(name, arguments, Type::TEXT);
    let turned = |text| if is_left { Ok(text) } else { of_text("reverse", vec![text]) };
    let text = turned(of_text("concat", vec![value])?)?;
    turned(of_text("pad_chars", vec![text, Value::integer(length.into())])?)
}

//! JSON values as text. Only the outermost level of one is taken apart, and its parts are again text.

use std::borrow::Cow;
use std::fmt;

use berth_types::{Code, Error, Result};
use serde::de::{DeserializeSeed, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// Each level reads the text below it once more.
pub(crate) const DEPTH_MAX: usize = 64;
/// `jsonb` writes out all the digits that an exponent stands for.
const EXPONENT_MAX: i64 = 100;

pub enum Parts<'a> {
    /// In their order, and a key may come twice.
    Object(Vec<(String, &'a str)>),
    Array(Vec<&'a str>),
    Scalar(&'a str),
}

fn invalid(cause: serde_json::Error) -> Error {
    Code::InvalidData.error(format!("invalid input syntax for type json: {cause}"))
}

/// The value, without the space around it.
pub fn checked(text: &str) -> Result<&str> {
    serde_json::from_str(text).map(RawValue::get).map_err(invalid)
}

pub fn parts(text: &str) -> Result<Parts<'_>> {
    struct Members;
    impl<'a> Visitor<'a> for Members {
        type Value = Vec<(String, &'a str)>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
            let entries = std::iter::from_fn(|| map.next_entry::<String, &RawValue>().transpose());
            entries.map(|entry| entry.map(|(key, value)| (key, value.get()))).collect()
        }
    }
    let text = text.trim_ascii();
    match text.as_bytes().first() {
        Some(b'{') => serde_json::Deserializer::from_str(text).deserialize_map(Members).map(Parts::Object),
        Some(b'[') => serde_json::from_str(text)
            .map(|items: Vec<_>| Parts::Array(items.into_iter().map(RawValue::get).collect())),
        _ => Ok(Parts::Scalar(text)),
    }
    .map_err(invalid)
}

/// The value of the last member with this key, if `text` is an object that has one. Nothing is copied.
pub fn member<'a>(text: &'a str, key: &str) -> Result<Option<&'a str>> {
    #[derive(Clone, Copy)]
    struct IsKey<'k>(&'k str);
    impl<'a> DeserializeSeed<'a> for IsKey<'_> {
        type Value = bool;

        fn deserialize<D: Deserializer<'a>>(self, key: D) -> Result<bool, D::Error> {
            key.deserialize_str(self)
        }
    }
    impl Visitor<'_> for IsKey<'_> {
        type Value = bool;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a key")
        }

        fn visit_str<E>(self, key: &str) -> Result<bool, E> {
            Ok(key == self.0)
        }
    }
    struct Member<'k>(IsKey<'k>);
    impl<'a> Visitor<'a> for Member<'_> {
        type Value = Option<&'a str>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
            let mut found = None;
            while let Some(is_key) = map.next_key_seed(self.0)? {
                let value: &RawValue = map.next_value()?;
                found = is_key.then(|| value.get()).or(found);
            }
            Ok(found)
        }
    }
    if !text.trim_ascii_start().starts_with('{') {
        return Ok(None);
    }
    serde_json::Deserializer::from_str(text).deserialize_map(Member(IsKey(key))).map_err(invalid)
}

pub fn kind_of(value: &str) -> &'static str {
    match value.trim_ascii().as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

pub fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// As `->>` gives it: a string without its quotes, and `None` for null.
pub fn unquoted(value: &str) -> Result<Option<Cow<'_, str>>> {
    if !value.starts_with('"') {
        return Ok((value != "null").then_some(value.into()));
    }
    if let Some(plain) = value[1..].strip_suffix('"').filter(|text| !text.contains('\\')) {
        return Ok(Some(plain.into()));
    }
    let text: String = serde_json::from_str(value).map_err(invalid)?;
    match text.contains('\0') {
        true => Err(Code::InvalidData.error("\\u0000 cannot be converted to text")),
        false => Ok(Some(text.into())),
    }
}

/// As `jsonb` prints it. With `trims`, numbers lose the zeros at their ends too, so that equal values have one text.
pub fn normalised(text: &str, trims: bool) -> Result<String> {
    let mut out = String::with_capacity(text.len());
    write(parts(checked(text)?)?, trims, 0, &mut out).map(|()| out)
}

/// Bounds on the length of the text as [`normalised`], and on the memory of its [`parts`]. Where it `is_quoted` as an
/// array's item, its own strings cannot be told, and all that is in them counts too.
pub fn sizes_to_normalise(text: &[u8], is_quoted: bool) -> (usize, usize) {
    let (mut text_bytes, mut parts_bytes, mut in_string, mut at) = (text.len(), 0, false, 0);
    while let Some(&byte) = text.get(at) {
        at += 1;
        match byte {
            b'\\' if in_string => at += 1,
            b'"' if !is_quoted => in_string = !in_string,
            _ if in_string => {}
            b',' => (text_bytes, parts_bytes) = (text_bytes + 1, parts_bytes + 16),
            b':' => (text_bytes, parts_bytes) = (text_bytes + 1, parts_bytes + 64),
            b'0'..=b'9' if matches!(text.get(at), Some(b'e' | b'E')) => text_bytes += EXPONENT_MAX as usize,
            _ => {}
        }
    }
    (text_bytes, parts_bytes)
}

/// How many levels of it are read to normalise it, and a bound on the memory of the [`parts`] that are held at once.
pub fn nesting(text: &[u8]) -> (usize, usize) {
    // For each level, the parts of the value that is open there, and the most that any has had.
    let (mut open, mut most) = ([0; DEPTH_MAX + 2], [0; DEPTH_MAX + 2]);
    let (mut depth, mut deepest, mut in_string, mut bytes) = (0usize, 0, false, text.iter());
    while let Some(byte) = bytes.next() {
        let level = depth.min(DEPTH_MAX + 1);
        match byte {
            b'\\' if in_string => drop(bytes.next()),
            b'"' => in_string = !in_string,
            _ if in_string => {}
            b'[' | b'{' => (depth, deepest) = (depth + 1, deepest.max(level + 1)),
            b']' | b'}' => (depth, open[level]) = (depth.saturating_sub(1), 0),
            b',' | b':' => {
                open[level] += if *byte == b',' { 16 } else { 96 };
                most[level] = most[level].max(open[level]);
            }
            _ => {}
        }
    }
    (deepest, most.iter().sum())
}

/// Takes a text that is [`normalised`], and gives what `trims` would have, without parsing it again.
pub fn without_final_zeros(text: &[u8]) -> Vec<u8> {
    let (mut out, mut rest) = (Vec::with_capacity(text.len()), text);
    let mut in_string = false;
    while let Some(&byte) = rest.first() {
        let (kept, read) = match byte {
            b'\\' => (rest.len().min(2), rest.len().min(2)),
            b'.' if !in_string => {
                let digits = &rest[1..=rest[1..].iter().take_while(|digit| digit.is_ascii_digit()).count()];
                (digits.iter().rposition(|digit| *digit != b'0').map_or(0, |last| last + 2), digits.len() + 1)
            }
            _ => (1, 1),
        };
        in_string ^= byte == b'"';
        out.extend(&rest[..kept]);
        rest = &rest[read..];
    }
    out
}

/// Bytes that are in the order of `jsonb`. Takes a text that is [`normalised`].
pub fn sort_key(text: &str) -> Result<Vec<u8>> {
    let mut key = Vec::new();
    // Only at the top does an empty array come before a scalar.
    if text != "[]" {
        write_key(text, &mut key)?;
    }
    Ok(key)
}

/// By kind first, and arrays and objects then by size. No key is the start of another.
fn write_key(text: &str, key: &mut Vec<u8>) -> Result<()> {
    let string = |text: &str, key: &mut Vec<u8>| key.extend([&[1], text.as_bytes(), &[0]].concat());
    let sized = |kind: u8, size: usize| [kind].into_iter().chain((size as u32).to_be_bytes());
    match parts(text)? {
        Parts::Scalar("null") => key.push(0),
        Parts::Scalar(text) if text.starts_with('"') => string(&unquoted(text)?.unwrap_or_default(), key),
        Parts::Scalar("false") => key.push(4),
        Parts::Scalar("true") => key.push(5),
        Parts::Scalar(number) => {
            let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
            let digits = whole.bytes().chain(fraction.trim_end_matches('0').bytes()).chain([0]);
            let size = sized(3, whole.len()).chain(digits);
            match number.starts_with('-') {
                true => key.extend([2].into_iter().chain(size.map(|byte| !byte))),
                false => key.extend(size),
            }
        }
        Parts::Array(items) => {
            key.extend(sized(6, items.len()));
            items.into_iter().try_for_each(|item| write_key(item, key))?;
        }
        Parts::Object(members) => {
            key.extend(sized(7, members.len()));
            for (name, value) in members {
                string(&name, key);
                write_key(value, key)?;
            }
        }
    }
    Ok(())
}

pub fn joined(parts: Parts) -> Result<String> {
    let mut out = String::new();
    write(parts, false, 0, &mut out).map(|()| out)
}

fn write(value: Parts, trims: bool, depth: usize, out: &mut String) -> Result<()> {
    if depth > DEPTH_MAX {
        return Err(too_deep());
    }
    match value {
        Parts::Object(mut members) => {
            // Of equal keys, the last stays.
            members.reverse();
            members.sort_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
            members.dedup_by(|(a, _), (b, _)| a == b);
            out.push('{');
            for (position, (key, value)) in members.into_iter().enumerate() {
                out.extend([if position == 0 { "" } else { ", " }, &quoted(&key), ": "]);
                write(parts(value)?, trims, depth + 1, out)?;
            }
            out.push('}');
        }
        Parts::Array(items) => {
            out.push('[');
            for (position, item) in items.into_iter().enumerate() {
                out.push_str(if position == 0 { "" } else { ", " });
                write(parts(item)?, trims, depth + 1, out)?;
            }
            out.push(']');
        }
        Parts::Scalar(word @ ("true" | "false" | "null")) => out.push_str(word),
        Parts::Scalar(text) if text.starts_with('"') && !text.contains('\\') => out.push_str(text),
        Parts::Scalar(text) if text.starts_with('"') => {
            out.push_str(&quoted(&unquoted(text)?.unwrap_or_default()))
        }
        Parts::Scalar(text) => out.push_str(&number(text, trims)?),
    }
    Ok(())
}

pub(crate) fn too_deep() -> Error {
    Code::TooComplex.error(format!("jsonb may be nested {DEPTH_MAX} deep"))
}

/// As a numeric prints it.
fn number(text: &str, trims: bool) -> Result<String> {
    let (digits, exponent) =
        text.trim_start_matches('-').split_once(['e', 'E']).unwrap_or((text.trim_start_matches('-'), "0"));
    let exponent =
        exponent.parse().ok().filter(|exponent: &i64| (-EXPONENT_MAX..=EXPONENT_MAX).contains(exponent));
    let exponent =
        exponent.ok_or_else(|| Code::Unsupported.error("not supported: an exponent of over 100 in jsonb"))?;
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let zeros = |count: i64| "0".repeat(count.max(0) as usize);
    let all = [&zeros(-exponent), whole, fraction, &zeros(exponent - fraction.len() as i64)].concat();
    let (whole, fraction) = all.split_at(whole.len() + exponent.max(0) as usize);
    let (whole, fraction) =
        (whole.trim_start_matches('0'), if trims { fraction.trim_end_matches('0') } else { fraction });
    let is_negative = text.starts_with('-') && all.bytes().any(|digit| digit != b'0');
    let (sign, point) = (if is_negative { "-" } else { "" }, if fraction.is_empty() { "" } else { "." });
    Ok([sign, if whole.is_empty() { "0" } else { whole }, point, fraction].concat())
}

/// The right side of `@>`, taken apart once for all the rows that have it.
pub enum Sought {
    Object(Vec<(String, Sought)>),
    Array(Vec<Sought>),
    /// Normalised, with `trims`.
    Scalar(String),
}

impl Sought {
    pub fn new(text: &str) -> Result<Sought> {
        Sought::of_normalised(&normalised(text, true)?)
    }

    fn of_normalised(text: &str) -> Result<Sought> {
        Ok(match parts(text)? {
            Parts::Object(members) => {
                let each = |(key, value)| Ok((key, Sought::of_normalised(value)?));
                Sought::Object(members.into_iter().map(each).collect::<Result<_>>()?)
            }
            Parts::Array(items) => {
                Sought::Array(items.into_iter().map(Sought::of_normalised).collect::<Result<_>>()?)
            }
            Parts::Scalar(text) => Sought::Scalar(text.into()),
        })
    }

    /// `whole` is [`normalised`]. Only at the top does an array contain a bare scalar.
    pub fn is_in(&self, whole: &str, is_top: bool) -> Result<bool> {
        let whole = whole.trim_ascii();
        let items = match (self, whole.as_bytes().first()) {
            (Sought::Object(members), Some(b'{')) => {
                for (key, part) in members {
                    if !member(whole, key)?.map_or(Ok(false), |held| part.is_in(held, false))? {
                        return Ok(false);
                    }
                }
                return Ok(true);
            }
            (Sought::Array(items), Some(b'[')) => &items[..],
            (Sought::Scalar(_), Some(b'[')) if is_top => std::slice::from_ref(self),
            (Sought::Scalar(text), Some(b'-' | b'0'..=b'9')) if whole.contains('.') => {
                return Ok(whole.trim_end_matches('0').trim_end_matches('.') == text);
            }
            (Sought::Scalar(text), _) => return Ok(whole == text),
            _ => return Ok(false),
        };
        let Parts::Array(held) = parts(whole)? else { return Ok(false) };
        for part in items {
            let mut found = held.iter().map(|whole| part.is_in(whole, false));
            if found.find(|found| *found != Ok(false)).transpose()?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

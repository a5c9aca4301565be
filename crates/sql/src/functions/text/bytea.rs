//! Bytes as text, and text as bytes, in PostgreSQL's hex digits and escapes.
//!
//! Upstream difference: the two are the same UTF-8.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, StringViewArray};
use arrow::compute::kernels::length::length;
use arrow::datatypes::DataType;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use berth_types::{Code, Error, Result};

use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};

const BASE64_BYTES_PER_LINE: usize = 57;

pub const FUNCTIONS: [Scalar; 4] = [DECODE, ENCODE, FROM_TEXT, LENGTH];

pub const FROM_TEXT: Scalar = Scalar {
    name: "text_to_bytea",
    takes: |kinds| matches!(kinds, [text] if is_untyped(text)).then(|| vec![DataType::Utf8View]),
    gives: |_| DataType::Binary,
    compute: |arguments| {
        let values = arguments[0].as_string_view().iter().map(|text| text.map(read).transpose());
        Ok(Arc::new(values.collect::<Result<BinaryArray>>().map_err(wrap)?))
    },
};

const ENCODE: Scalar = Scalar {
    name: "encode",
    takes: |kinds| {
        matches!(kinds, [bytes, format] if (bytes.is_binary() || is_untyped(bytes)) && is_untyped(format))
            .then(|| vec![DataType::Binary, DataType::Utf8View])
    },
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_binary::<i32>().iter().zip(arguments[1].as_string_view());
        let texts = rows.map(|(bytes, format)| bytes.zip(format).map(encode).transpose());
        Ok(Arc::new(texts.collect::<Result<StringViewArray>>().map_err(wrap)?))
    },
};

const DECODE: Scalar = Scalar {
    name: "decode",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| DataType::Binary,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        let values = rows.map(|(text, format)| text.zip(format).map(decode).transpose());
        Ok(Arc::new(values.collect::<Result<BinaryArray>>().map_err(wrap)?))
    },
};

const LENGTH: Scalar = Scalar {
    name: "bytea_length",
    takes: |kinds| matches!(kinds, [bytes] if bytes.is_binary()).then(|| vec![DataType::Binary]),
    gives: |_| DataType::Int32,
    compute: |arguments| Ok(length(&arguments[0])?),
};

pub fn as_text(column: &ArrayRef) -> ArrayRef {
    let texts = column.as_binary::<i32>().iter().map(|bytes| Some(format!("\\x{}", to_hex(bytes?))));
    Arc::new(texts.collect::<StringViewArray>())
}

fn encode((bytes, format): (&[u8], &str)) -> Result<String> {
    Ok(match &*format.to_ascii_lowercase() {
        "hex" => to_hex(bytes),
        "base64" => {
            let end = |line: &[u8]| if line.len() == BASE64_BYTES_PER_LINE { "\n" } else { "" };
            bytes.chunks(BASE64_BYTES_PER_LINE).map(|line| BASE64.encode(line) + end(line)).collect()
        }
        "escape" => bytes.iter().fold(String::new(), |mut text, byte| {
            match byte {
                b'\\' => text += r"\\",
                0 | 0x80.. => text += &format!("\\{byte:03o}"),
                plain => text.push(char::from(*plain)),
            }
            text
        }),
        _ => return Err(unknown(format)),
    })
}

fn decode((text, format): (&str, &str)) -> Result<Vec<u8>> {
    match &*format.to_ascii_lowercase() {
        "hex" => from_hex(text),
        "base64" => BASE64
            .decode(text.split_ascii_whitespace().collect::<String>())
            .map_err(|cause| Code::InvalidSetting.error(format!("invalid base64: {cause}"))),
        "escape" => from_escapes(text),
        _ => Err(unknown(format)),
    }
}

fn unknown(format: &str) -> Error {
    Code::InvalidSetting.error(format!("unrecognized encoding: \"{format}\""))
}

fn to_hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
    digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])).collect()
}

pub fn read(text: &str) -> Result<Vec<u8>> {
    text.strip_prefix("\\x").map_or_else(|| from_escapes(text), from_hex)
}

/// Spaces may stand between pairs of digits.
fn from_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |digit: &u8| char::from(*digit).to_digit(16);
    let byte = |pair: &[u8]| Some((digit(pair.first()?)? << 4 | digit(pair.get(1)?)?) as u8);
    let bytes = text.split_ascii_whitespace().flat_map(|run| run.as_bytes().chunks(2)).map(byte);
    bytes.collect::<Option<_>>().ok_or_else(|| Code::InvalidSetting.error("invalid hexadecimal data"))
}

fn from_escapes(text: &str) -> Result<Vec<u8>> {
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), rest)
            }
            [b'\\', ..] => return Err(Code::InvalidData.error("invalid input syntax for type bytea")),
            [plain, rest @ ..] => (*plain, rest),
        };
        bytes.push(byte);
    }
}

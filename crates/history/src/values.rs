//! How a value is written down.
//!
//! Every value is first a *code*: an `i64`, or [`NULL`]. Filters and sums work on codes, and a column's
//! [`Format`] turns a code into what the database holds: 1250 is 12.50 as money, 3 is the fourth of some
//! labels, and any code is the seed of a UUID or of a sentence. Only loading and printing pay for text.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int32Array, Int64Array,
    StringBuilder, TimestampMicrosecondArray,
};
use arrow::temporal_conversions::timestamp_s_to_datetime;
use berth_workload::{Dice, MONEY, Type};

pub(crate) const NULL: i64 = i64::MIN;
pub(crate) const DAY_S: i64 = 86_400;

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Boolean,
    Integer,
    Bigint,
    /// The code is in ten thousandths.
    Double,
    /// The code is in cents.
    Money,
    /// The code is in days since 1970.
    Date,
    /// The code is in seconds since 1970.
    Timestamp,
    Label(&'static [&'static str]),
    /// Two words that the code chooses, and the code, between a prefix and a suffix.
    Name(&'static str, &'static str),
    Uuid,
    Address,
    /// Up to this many words.
    Prose(i32),
}

/// Made-up words, the short ones first and most used, as in a language.
pub(crate) static WORDS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let word = |rank: i64| {
        let syllable = |n| {
            let dice = Dice::new(0).of(rank).of(n);
            [
                b"tnsrldcmpbgfvkhw"[dice.pick_skewed("consonant", 16, 1.5) as usize],
                b"eaiou"[dice.pick("vowel", 5) as usize],
            ]
        };
        (0..1 + i64::from((rank + 1).ilog(12))).flat_map(syllable).map(char::from).collect()
    };
    (0..8_192).map(word).collect()
});

impl Format {
    pub fn sql_type(self) -> Type {
        match self {
            Self::Boolean => Type::Boolean,
            Self::Integer => Type::Integer,
            Self::Bigint => Type::Bigint,
            Self::Double => Type::Double,
            Self::Money => Type::Money,
            Self::Date => Type::Date,
            Self::Timestamp => Type::Timestamp,
            Self::Label(_) | Self::Name(..) | Self::Uuid | Self::Address | Self::Prose(_) => Type::Varchar,
        }
    }

    pub fn is_text(self) -> bool {
        matches!(self.sql_type(), Type::Varchar)
    }

    /// As PostgreSQL prints it.
    pub fn text(self, code: i64) -> Option<String> {
        (code != NULL).then(|| {
            let mut text = String::new();
            self.write(code, &mut text).expect("writing to a string cannot fail");
            text
        })
    }

    pub fn literal(self, code: i64) -> String {
        let text = self.text(code).expect("no query compares with NULL");
        match self {
            Self::Boolean => (code == 1).to_string(),
            Self::Date => format!("DATE '{text}'"),
            Self::Timestamp => format!("TIMESTAMP '{text}'"),
            _ if self.is_text() => format!("'{text}'"),
            _ => text,
        }
    }

    fn write(self, code: i64, out: &mut impl Write) -> std::fmt::Result {
        let time = |seconds| timestamp_s_to_datetime(seconds).expect("a time near today");
        let dice = Dice::new(code as u64);
        let word = |n: i32| &WORDS[dice.of(n.into()).pick_skewed("word", WORDS.len() as i32, 5.0) as usize];
        match self {
            Self::Boolean => out.write_str(if code == 1 { "t" } else { "f" }),
            Self::Integer | Self::Bigint => write!(out, "{code}"),
            Self::Double => write!(out, "{}", code as f64 / 1e4),
            Self::Money => write!(out, "{}.{:02}", code / 100, code % 100),
            Self::Date => write!(out, "{}", time(code * DAY_S).date()),
            Self::Timestamp => write!(out, "{}", time(code)),
            Self::Label(labels) => out.write_str(labels[code as usize]),
            Self::Name(prefix, suffix) => write!(out, "{prefix}{}-{}{code}{suffix}", word(0), word(1)),
            Self::Uuid => {
                // The two ends hold all of `unique`, which differs for every code.
                let (unique, rest) = (dice.bits("unique"), dice.bits("rest"));
                let (version, variant) = (0x4000 | rest & 0xfff, 0x8000 | rest >> 12 & 0x3fff);
                let (first, second, last) =
                    (unique >> 48 | rest >> 48 << 16, rest >> 32 & 0xffff, unique << 16 >> 16);
                write!(out, "{first:08x}-{second:04x}-{version:04x}-{variant:04x}-{last:012x}")
            }
            Self::Address => {
                let [a, b, c, d, ..] = dice.bits("address").to_le_bytes();
                write!(out, "{a}.{b}.{c}.{d}")
            }
            Self::Prose(most) => {
                out.write_str(word(0))?;
                (1..2 + dice.pick_skewed("length", most - 1, 1.5)).try_for_each(|n| {
                    out.write_char(' ')?;
                    out.write_str(word(n))
                })
            }
        }
    }

    pub fn array(self, codes: &[i64]) -> ArrayRef {
        let values = codes.iter().map(|&code| (code != NULL).then_some(code));
        match self {
            Self::Boolean => Arc::new(BooleanArray::from_iter(values.map(|v| Some(v? == 1)))),
            Self::Integer => Arc::new(Int32Array::from_iter(values.map(|v| Some(v? as i32)))),
            Self::Bigint => Arc::new(Int64Array::from_iter(values)),
            Self::Double => Arc::new(Float64Array::from_iter(values.map(|v| Some(v? as f64 / 1e4)))),
            Self::Money => {
                Arc::new(Decimal128Array::from_iter(values.map(|v| v.map(i128::from))).with_data_type(MONEY))
            }
            Self::Date => Arc::new(Date32Array::from_iter(values.map(|v| Some(v? as i32)))),
            Self::Timestamp => {
                Arc::new(TimestampMicrosecondArray::from_iter(values.map(|v| Some(v? * 1_000_000))))
            }
            _ => {
                let mut texts = StringBuilder::with_capacity(codes.len(), 8 * codes.len());
                for value in values {
                    let Some(code) = value else {
                        texts.append_null();
                        continue;
                    };
                    self.write(code, &mut texts).expect("writing to a builder cannot fail");
                    texts.append_value("");
                }
                Arc::new(texts.finish())
            }
        }
    }
}

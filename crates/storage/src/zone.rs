//! The least and greatest value of a column in a row group, for skipping it unread: an entry of what is
//! usually called a zone map. It has nothing to do with the zones that workers are in.

use std::ops::{Bound, Not, RangeInclusive};

use arrow::array::{Array, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::compute::{max, max_boolean, min, min_boolean};
use arrow::datatypes::*;
use berth_types::{ColumnRange, ColumnType, Value};
use serde::{Deserialize, Serialize};

/// Bounds on the values that are not NULL. Text is ranked by its first 16 bytes, so that a zone has a
/// fixed size; two strings of equal rank may still differ.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Zone {
    pub least: i128,
    pub greatest: i128,
}

impl From<RangeInclusive<i64>> for Zone {
    fn from(range: RangeInclusive<i64>) -> Zone {
        Zone { least: (*range.start()).into(), greatest: (*range.end()).into() }
    }
}

impl Zone {
    pub const ALL: Zone = Zone { least: i128::MIN, greatest: i128::MAX };
    pub const NONE: Zone = Zone { least: i128::MAX, greatest: i128::MIN };

    pub fn ranks(kind: ColumnType) -> bool {
        !matches!(kind, ColumnType::Real | ColumnType::Double)
    }

    pub fn of(kind: ColumnType, array: &dyn Array) -> Zone {
        fn numbers<T: ArrowNumericType<Native: Into<i128>>>(array: &dyn Array) -> Option<(i128, i128)> {
            let array = array.as_primitive::<T>();
            Some((min(array)?.into(), max(array)?.into()))
        }
        let bounds = match kind {
            ColumnType::Real | ColumnType::Double => return Zone::ALL,
            ColumnType::SmallInt => numbers::<Int16Type>(array),
            ColumnType::Integer => numbers::<Int32Type>(array),
            ColumnType::BigInt => numbers::<Int64Type>(array),
            ColumnType::Decimal { .. } => numbers::<Decimal128Type>(array),
            ColumnType::Date => numbers::<Date32Type>(array),
            ColumnType::Timestamp | ColumnType::TimestampTz => numbers::<TimestampMicrosecondType>(array),
            ColumnType::Boolean => {
                let array = array.as_boolean();
                min_boolean(array).map(i128::from).zip(max_boolean(array).map(i128::from))
            }
            ColumnType::Text => return Zone::of_text(array.as_string_view()),
        };
        bounds.map_or(Zone::NONE, |(least, greatest)| Zone { least, greatest })
    }

    /// The four bytes that every view has rule out most strings.
    fn of_text(text: &StringViewArray) -> Zone {
        let (mut zone, mut prefixes) = (Zone::NONE, (u32::MAX, 0));
        for (row, view) in text.views().iter().enumerate() {
            let prefix = ((view >> 32) as u32).swap_bytes();
            if (prefix <= prefixes.0 || prefix >= prefixes.1) && text.is_valid(row) {
                let rank = match *view as u32 {
                    // The rest of such a view is zero.
                    ..=MAX_INLINE_VIEW_LEN => ((view >> 32).swap_bytes() ^ (1 << 127)) as i128,
                    _ => rank(text.value(row)),
                };
                zone = zone.join(Zone { least: rank, greatest: rank });
                prefixes = (prefixes.0.min(prefix), prefixes.1.max(prefix));
            }
        }
        zone
    }

    /// Holds every value in `range`: exactly those if they are numbers.
    pub fn around(range: &ColumnRange) -> Zone {
        let end = |bound: &Bound<Value>, inward: i128, open: i128| match bound {
            Bound::Unbounded => open,
            Bound::Included(Value::Number(number)) => *number,
            Bound::Excluded(Value::Number(number)) => number.saturating_add(inward),
            Bound::Included(Value::Text(text)) | Bound::Excluded(Value::Text(text)) => rank(text),
        };
        Zone { least: end(&range.low, 1, i128::MIN), greatest: end(&range.high, -1, i128::MAX) }
    }

    /// For a column of numbers that has this zone: a base, and the greatest offset from it that the cache must hold.
    /// None if its values do not fit 64 bits.
    pub fn frame(&self, kind: ColumnType) -> Option<(i64, u64)> {
        match kind {
            ColumnType::Real => Some((0, u32::MAX.into())),
            ColumnType::Double => Some((0, u64::MAX)),
            _ if self.least > self.greatest => Some((0, 0)),
            _ => {
                let (base, top) = (i64::try_from(self.least).ok()?, i64::try_from(self.greatest).ok()?);
                Some((base, top.abs_diff(base)))
            }
        }
    }

    pub fn overlaps(&self, other: &Zone) -> bool {
        self.least.max(other.least) <= self.greatest.min(other.greatest)
    }

    pub fn holds(&self, rank: i128) -> bool {
        (self.least..=self.greatest).contains(&rank)
    }

    pub fn covers(&self, other: &Zone) -> bool {
        self.least <= other.least && other.greatest <= self.greatest
    }

    pub fn join(self, other: Zone) -> Zone {
        Zone { least: self.least.min(other.least), greatest: self.greatest.max(other.greatest) }
    }

    pub fn meet(self, other: Zone) -> Zone {
        Zone { least: self.least.max(other.least), greatest: self.greatest.min(other.greatest) }
    }

    /// The least and the greatest offset from `base` that lie in it, unless none that fits `T` does.
    pub fn offsets_from<T: TryFrom<i128> + Default + Not<Output = T>>(&self, base: i64) -> Option<(T, T)> {
        let [least, greatest] = [self.least, self.greatest].map(|end| end.saturating_sub(base.into()));
        let least = T::try_from(least.max(0)).ok().filter(|_| greatest >= 0)?;
        Some((least, T::try_from(greatest).unwrap_or(!T::default())))
    }

    pub fn rank(text: &[u8]) -> i128 {
        let padded = || std::array::from_fn(|at| text.get(at).copied().unwrap_or(0));
        let prefix = text.first_chunk().copied().unwrap_or_else(padded);
        (u128::from_be_bytes(prefix) ^ (1 << 127)) as i128
    }
}

fn rank(text: &str) -> i128 {
    Zone::rank(text.as_bytes())
}

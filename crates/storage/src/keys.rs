//! The key columns of some rows, and a hash table over those of a change.

use std::mem::replace;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DynComparator, make_comparator};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::*;
use arrow::util::display::array_value_to_string;
use berth_types::hash::{self, mix};
use berth_types::{ColumnType, Error, Key, Result};

use crate::segment::arrow_bytes;
use crate::zone::Zone;

/// Ends a chain of rows.
pub(crate) const NONE: u32 = u32::MAX;

pub(crate) struct Keys {
    pub columns: Vec<ArrayRef>,
    pub version: Option<ArrayRef>,
    pub hashes: Vec<u64>,
}

/// The keys of a change, in a hash table.
pub(crate) struct Probe {
    /// What tells its rows apart: their [digests](crate::digests) if they have any, and else their key columns.
    pub keys: Keys,
    /// The key columns as they are stored. Beside digests they only narrow a search, and equal rows may differ in them.
    pub values: Vec<ArrayRef>,
    /// The first row with each key, which stands for all that have it.
    pub distinct: Vec<u32>,
    /// By row, the next with the same key.
    pub duplicates: Vec<u32>,
    /// By slot, a distinct row that hashes to it. By row, the next one.
    first: Vec<u32>,
    next: Vec<u32>,
}

/// Compares rows of two [`Keys`], whose columns may have been widened in between. NULL equals NULL.
pub(crate) struct Comparison {
    columns: Vec<DynComparator>,
    version: Option<DynComparator>,
}

impl Keys {
    /// `columns` are [`Key::all_columns`].
    pub fn new(key: &Key, mut columns: Vec<ArrayRef>) -> Result<Keys> {
        let version = key.version.as_ref().and_then(|_| columns.pop());
        let mut hashes = vec![hash::seed(); columns[0].len()];
        columns.iter().try_for_each(|column| add_to_hashes(column, &mut hashes))?;
        Ok(Keys { hashes, columns, version })
    }

    /// For a message.
    pub fn describe(&self, row: u32) -> String {
        let text = |column| array_value_to_string(column, row as usize).unwrap_or_default();
        Vec::from_iter(self.columns.iter().map(|column| text(column))).join(", ")
    }
}

impl Probe {
    /// `columns` are [`Key::all_columns`], and then those of the digests, if any.
    pub fn of_change(key: &Key, mut columns: Vec<ArrayRef>) -> Result<Probe> {
        let digests = columns.split_off(key.all_columns().count());
        if digests.is_empty() {
            return Probe::new(Keys::new(key, columns)?);
        }
        Ok(Probe { values: columns, ..Probe::new(Keys::new(key, digests)?)? })
    }

    pub fn new(keys: Keys) -> Result<Probe> {
        let (mut comparison, rows) = (None, keys.hashes.len());
        let [first, next, duplicates] = [rows.next_power_of_two(), rows, rows].map(|count| vec![NONE; count]);
        let mut probe =
            Probe { values: keys.columns.clone(), keys, distinct: Vec::new(), duplicates, first, next };
        for row in 0..rows as u32 {
            let hash = probe.keys.hashes[row as usize];
            // Most changes have no hash twice, and few rows.
            if comparison.is_none() && probe.find(hash, |_| true).is_some() {
                comparison = Some(Comparison::new(&probe.keys, &probe.keys)?);
            }
            match comparison.as_ref().and_then(|it| probe.find(hash, |earlier| it.is_equal(earlier, row))) {
                Some(earlier) => {
                    probe.duplicates[row as usize] = replace(&mut probe.duplicates[earlier as usize], row)
                }
                None => {
                    let slot = probe.slot(hash);
                    probe.next[row as usize] = replace(&mut probe.first[slot], row);
                    probe.distinct.push(row);
                }
            }
        }
        Ok(probe)
    }

    /// The distinct row with this hash for which `is_equal` holds.
    pub fn find(&self, hash: u64, is_equal: impl Fn(u32) -> bool) -> Option<u32> {
        let some = |row: u32| (row != NONE).then_some(row);
        std::iter::successors(some(self.first[self.slot(hash)]), |row| some(self.next[*row as usize]))
            .find(|row| self.keys.hashes[*row as usize] == hash && is_equal(*row))
    }

    /// By their hashes alone, so it may say no wrongly.
    pub fn has_none_of(&self, keys: &Keys) -> bool {
        keys.hashes.iter().all(|hash| self.find(*hash, |_| true).is_none())
    }

    fn slot(&self, hash: u64) -> usize {
        hash as usize & (self.first.len() - 1)
    }

    pub fn bytes(&self) -> u64 {
        let Keys { columns, version, hashes } = &self.keys;
        let table = 4 * (self.first.len() + self.next.len() + self.distinct.len() + self.duplicates.len());
        let beside = self.values.iter().filter(|_| !Arc::ptr_eq(&self.values[0], &columns[0]));
        columns.iter().chain(version).chain(beside).map(arrow_bytes).sum::<u64>()
            + (table + 8 * hashes.len()) as u64
    }

    /// Each row's place in the order that zones have, for a key column that has such an order and no NULL.
    pub fn ranks(&self, column: usize) -> Option<Vec<i128>> {
        fn numbers<T: ArrowPrimitiveType<Native: Into<i128>>>(values: &ArrayRef) -> Vec<i128> {
            values.as_primitive::<T>().values().iter().map(|value| (*value).into()).collect()
        }
        let values = Some(&self.values[column]).filter(|values| values.null_count() == 0)?;
        Some(match ColumnType::from_arrow(values.data_type())? {
            ColumnType::Real | ColumnType::Double | ColumnType::Boolean => return None,
            ColumnType::SmallInt => numbers::<Int16Type>(values),
            ColumnType::Integer => numbers::<Int32Type>(values),
            ColumnType::BigInt => numbers::<Int64Type>(values),
            ColumnType::Decimal { .. } => numbers::<Decimal128Type>(values),
            ColumnType::Date => numbers::<Date32Type>(values),
            ColumnType::Timestamp | ColumnType::TimestampTz => numbers::<TimestampMicrosecondType>(values),
            ColumnType::Text => values.as_string_view().bytes_iter().map(Zone::rank).collect(),
        })
    }
}

impl Comparison {
    pub fn new(left: &Keys, right: &Keys) -> Result<Comparison> {
        let columns = left.columns.iter().zip(&right.columns).map(|(left, right)| comparator(left, right));
        let version =
            left.version.as_ref().zip(right.version.as_ref()).map(|(left, right)| comparator(left, right));
        Ok(Comparison { columns: columns.collect::<Result<_>>()?, version: version.transpose()? })
    }

    pub fn is_equal(&self, left: u32, right: u32) -> bool {
        self.columns.iter().all(|order| order(left as usize, right as usize).is_eq())
    }

    pub fn is_older(&self, left: u32, right: u32) -> bool {
        self.version.as_ref().is_some_and(|order| order(left as usize, right as usize).is_lt())
    }
}

/// Not by the bucket hash, in which a client can make any number of keys collide. Every bit of a value is mixed with
/// the seed here, and widening its column changes none.
fn add_to_hashes(column: &ArrayRef, hashes: &mut [u64]) -> Result<()> {
    fn each<V>(hashes: &mut [u64], values: impl IntoIterator<Item = Option<V>>, add: impl Fn(u64, V) -> u64) {
        let null = mix(hash::seed());
        for (hash, value) in hashes.iter_mut().zip(values) {
            *hash = value.map_or(mix(*hash ^ null), |value| add(*hash, value));
        }
    }
    fn word(hash: u64, value: impl Into<i64>) -> u64 {
        mix(hash ^ value.into() as u64)
    }
    fn float(hash: u64, value: impl Into<f64>) -> u64 {
        let value = value.into();
        word(hash, if value.is_nan() { -1 } else { value.to_bits() as i64 })
    }
    fn text(hash: u64, text: &str) -> u64 {
        let (words, rest) = text.as_bytes().as_chunks();
        let last = rest.iter().fold(0, |last, byte| last << 8 | i64::from(*byte));
        let words = words.iter().map(|bytes| i64::from_le_bytes(*bytes));
        words.chain([last, text.len() as i64]).fold(hash, word)
    }
    let unstorable = || Error::internal(format!("no table has a key of type {}", column.data_type()));
    match ColumnType::from_arrow(column.data_type()).ok_or_else(unstorable)? {
        ColumnType::Boolean => each(hashes, column.as_boolean(), word),
        ColumnType::SmallInt => each(hashes, column.as_primitive::<Int16Type>(), word),
        ColumnType::Integer => each(hashes, column.as_primitive::<Int32Type>(), word),
        ColumnType::BigInt => each(hashes, column.as_primitive::<Int64Type>(), word),
        ColumnType::Real => each(hashes, column.as_primitive::<Float32Type>(), float),
        ColumnType::Double => each(hashes, column.as_primitive::<Float64Type>(), float),
        ColumnType::Decimal { .. } => each(hashes, column.as_primitive::<Decimal128Type>(), |hash, value| {
            word(word(hash, value as i64), (value >> 64) as i64)
        }),
        ColumnType::Text => each(hashes, column.as_string_view(), text),
        ColumnType::Date => each(hashes, column.as_primitive::<Date32Type>(), word),
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            each(hashes, column.as_primitive::<TimestampMicrosecondType>(), word)
        }
    }
    Ok(())
}

fn comparator(left: &ArrayRef, right: &ArrayRef) -> Result<DynComparator> {
    let [left_kind, right_kind] = [left, right].map(|values| ColumnType::from_arrow(values.data_type()));
    let is_right_wider = left_kind.zip(right_kind).is_some_and(|(left, right)| left.widens_to(right));
    let kind = if is_right_wider { right.data_type() } else { left.data_type() };
    let widen =
        |values: &ArrayRef| if values.data_type() == kind { Ok(values.clone()) } else { cast(values, kind) };
    let compare = || make_comparator(&widen(left)?, &widen(right)?, SortOptions::default());
    compare().map_err(Error::internal)
}

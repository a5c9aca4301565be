//! Keys: digests of everything that a partial depends on.
//!
//! A fragment plan is run with no session and no clock, so it gives what its bytes and its inputs' rows make it
//! give. The parameters, the time zone and `now()` are constants in those bytes, or in the ranges of its scans. That
//! leaves these to name, and each is named whole, so that a field that is added later cannot be forgotten:
//!
//! | Key | Names |
//! |---|---|
//! | sub-plan | the plan's bytes, and the description of every input below the aggregate, less the window's ends |
//! | slot | the sub-plan, the bucket, the unit's segments, and those of the window's ends that cut them |
//! | version | the slot, the unit's delete bitmaps, and the rows of every other input |
//!
//! The cache holds one entry for a slot, so a partial replaces the one that a change has outdated.

use std::hash::Hasher as _;
use std::sync::LazyLock;

use arrow::row::{RowConverter, SortField};
use berth_columns::{Chunk, Column};
use berth_types::{Decomposable, Error, Program, Result};
use serde::Serialize;
use siphasher::sip128::{Hasher128, SipHasher13};

/// No client can aim two keys at one digest without knowing this.
static SECRET: LazyLock<[u8; 16]> = LazyLock::new(rand::random);

/// Good within one process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Key([u64; 2]);

/// Takes what postcard writes.
struct Digest(SipHasher13);

impl Key {
    pub fn of(value: &impl Serialize) -> Key {
        let digest = Digest(SipHasher13::new_with_key(&SECRET));
        postcard::serialize_with_flavor(value, digest).expect("a digest takes any number of bytes")
    }

    pub fn of_sub_plan(program: &Program, decomposable: &Decomposable) -> Key {
        Key::of(&(&program.plan, decomposable, decomposable.inputs_for_any_window(program)))
    }

    /// The key of a multiset, which is the same in whatever order and batches its members are added.
    pub fn plus(self, member: Key) -> Key {
        Key([0, 1].map(|half| self.0[half].wrapping_add(member.0[half])))
    }

    pub fn plus_rows(self, chunk: &Chunk) -> Result<Key> {
        if chunk.columns.is_empty() {
            return Ok((0..chunk.rows).fold(self, |sum, _| sum.plus(Key::of(&()))));
        }
        let columns = Vec::from_iter(chunk.columns.iter().map(Column::to_arrow));
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
        let converter = RowConverter::new(fields.collect()).map_err(Error::internal)?;
        let rows = converter.convert_columns(&columns).map_err(Error::internal)?;
        let hasher = SipHasher13::new_with_key(&SECRET);
        Ok(rows.iter().fold(self, |sum, row| sum.plus(Key(hasher.hash(row.data()).as_u64().into()))))
    }
}

impl postcard::ser_flavors::Flavor for Digest {
    type Output = Key;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.write(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Key> {
        Ok(Key(self.0.finish128().as_u64().into()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Float64Array, RecordBatch};

    use super::*;

    fn key(batches: &[&[Option<f64>]]) -> Key {
        let batch = |values: &&[Option<f64>]| {
            let column: ArrayRef = Arc::new(Float64Array::from(values.to_vec()));
            RecordBatch::try_from_iter([("x", column)]).unwrap()
        };
        batches.iter().map(batch).fold(Key::default(), |sum, rows| sum.plus_rows(&rows.into()).unwrap())
    }

    #[test]
    fn rows_are_named_whatever_their_order_but_not_whatever_their_number() {
        let [zero, one] = [Some(0.0), Some(1.0)];
        assert_eq!(key(&[&[zero, one, None]]), key(&[&[None], &[one, zero]]));
        assert_ne!(key(&[&[zero, one]]), key(&[&[zero, one, one, one]]));
        assert_ne!(key(&[&[zero]]), key(&[&[None]]));
        assert_ne!(key(&[&[zero]]), key(&[&[Some(-0.0)]]));
    }
}

//! Rows that a join holds, in the forms in which they came.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::datatypes::DataType;
use berth_columns::{Chunk, Column, Width, bits, each_width};
use berth_types::{KeySet, text_hashes};
use datafusion::error::Result;

use super::by_key::among;
use super::columns::BUILD;
use super::keys::{Keys, is_whole};
use super::packing::whole;
use super::sorted::Bound;
use super::table::JoinTable;
use super::{Join, Side};
use crate::memory::Share;
use crate::operators::holding::{Size, compacted};
use crate::operators::streams::{BATCH_ROWS, Reader};

/// Arrow's offsets and the table's links have 32 bits.
const BUILD_BYTES_MAX: usize = i32::MAX as usize;
/// So that the marks stay in a core's cache, and a few rows never pay for many.
const MARKS_MAX: usize = 512 << 10;
const MARKS_FOR_EACH_ROW_MAX: usize = 16;
/// The same for a bit in place of a mark. Fewer rows may have few enough keys to be listed.
const BITS_MAX: u64 = 1 << 22;
const BITS_FOR_EACH_ROW_MAX: u64 = 128;
const BITMAP_ROWS_MIN: usize = 4096;

#[derive(Default, Clone)]
pub(super) struct Held {
    pub chunks: Vec<Chunk>,
    pub rows: usize,
    /// What they would take as a build side, beside its table.
    pub bytes: usize,
    /// As in [`Size`].
    pub own_bytes: usize,
    passing_bytes: usize,
}

impl Join {
    /// As many chunks of the build side as fit in `share` with their table. That is at least one, unless they are of use
    /// only `within` so many rows and bytes.
    pub(super) async fn buffer(
        &self,
        input: &mut Reader<Chunk>,
        share: &mut Share,
        within: Option<[usize; 2]>,
    ) -> Result<Held> {
        self.buffer_up_to(usize::MAX, input, share, within).await
    }

    /// The same, but it ends with the chunk that makes them `enough` rows.
    pub(super) async fn buffer_up_to(
        &self,
        enough: usize,
        input: &mut Reader<Chunk>,
        share: &mut Share,
        within: Option<[usize; 2]>,
    ) -> Result<Held> {
        let (mut held, Side { input: side, keys, .. }) = (Held::default(), &self.sides[BUILD]);
        let (mut size, mut unpacked_bytes) = (Size::default(), 0);
        while held.rows < enough
            && let Some(whole) = input.next().await?
        {
            // A hot key's rows may be read back from a spill as one batch.
            let count = whole.rows.min(BATCH_ROWS);
            if within.is_some_and(|[rows, bytes]| held.rows + count > rows || held.bytes > bytes) {
                input.put_back(whole);
                break;
            }
            let rows = compacted(&whole.slice(0, count));
            size.add(&rows);
            unpacked_bytes += Keys::bytes(&rows, side.schema(), keys, self.nulls_match);
            let key_bytes = if self.will_pack(&size) { size.rows * size_of::<u64>() } else { unpacked_bytes };
            let bytes = size.bytes() + key_bytes + Bound::bytes(&self.bounds, size.rows, size.arrow_bytes);
            let total = bytes + JoinTable::bytes(size.rows);
            let mut fits = |bytes| match self.bitmaps {
                Some(_) => Ok(share.require(bytes).is_ok()),
                None => share.fits(bytes),
            };
            if held.rows == 0 && within.is_none() {
                share.require(total)?;
            } else if total > BUILD_BYTES_MAX
                || !fits(total).or_else(|cause| within.map(|_| false).ok_or(cause))?
            {
                input.put_back(whole);
                break;
            }
            (held.rows, held.bytes) = (size.rows, bytes);
            (held.own_bytes, held.passing_bytes) = (size.own_bytes, size.passing_bytes);
            held.chunks.push(rows);
            if count < whole.rows {
                input.put_back(whole.slice(count, whole.rows - count));
            }
        }
        Ok(held)
    }

    /// Whether the keys of such build rows surely go into [one word](super::packing).
    fn will_pack(&self, size: &Size) -> bool {
        let Side { input, keys, .. } = &self.sides[BUILD];
        let narrowed = |room: u64, key: &usize| {
            let span = size.span(*key).filter(|_| is_whole(input.schema().field(*key).data_type()))?;
            Some(room / span.checked_add(2)?)
        };
        !self.nulls_match && keys.iter().try_fold(u64::MAX, narrowed).is_some_and(|room| room > 0)
    }
}

impl Held {
    /// One part for each chunk. It leaves NULLs there.
    pub fn take_column(&mut self, at: usize) -> Vec<ArrayRef> {
        let parts = Vec::from_iter(self.chunks.iter().map(|chunk| chunk.columns[at].to_arrow()));
        for (chunk, part) in self.chunks.iter_mut().zip(&parts) {
            chunk.columns[at] = Column::Plain(new_null_array(part.data_type(), part.len()));
        }
        parts
    }

    /// The values of a column of integers, dates or timestamps, without its NULLs.
    pub fn whole_numbers(&self, at: usize) -> Option<Vec<i64>> {
        let (mut all, mut count) = (vec![0; self.rows], 0);
        for column in self.chunks.iter().map(|chunk| &chunk.columns[at]) {
            let ((base, offsets), own) = (whole(column)?, &mut all[count..][..column.rows()]);
            offsets.update(own, move |_, offset| base.wrapping_add_unsigned(offset));
            count += match column.nulls() {
                Some(nulls) => nulls.valid_indices().fold(0, |kept, row| {
                    own[kept] = own[row];
                    kept + 1
                }),
                None => own.len(),
            };
        }
        all.truncate(count);
        Some(all)
    }

    /// A column's least value and how far its greatest is from that, if it came as narrow numbers.
    pub fn range(&self, at: usize) -> Option<(i64, u64)> {
        let (mut least, mut greatest) = (i64::MAX, i64::MIN);
        for chunk in &self.chunks {
            let Column::Numbers(numbers) = &chunk.columns[at] else { return None };
            (least, greatest) = (least.min(numbers.least), greatest.max(numbers.greatest));
        }
        Some((least, greatest.abs_diff(least)))
    }

    /// Without most of the rows that have none of `keys` in a column.
    pub fn among(self, at: usize, keys: Arc<KeySet>) -> impl Iterator<Item = Result<Chunk>> {
        self.chunks.into_iter().filter_map(move |chunk| {
            let Column::Numbers(numbers) = &chunk.columns[at] else { return Some(Ok(chunk)) };
            let may_match = among(&keys, numbers);
            chunk.filter(&may_match).map_err(Into::into).transpose()
        })
    }

    /// Of a column that came as narrow numbers without NULLs, if their range is small. They are not widened.
    fn narrow_key_set(&self, at: usize) -> Option<KeySet> {
        let (least, span) =
            self.range(at).filter(|_| self.chunks.iter().all(|it| it.columns[at].nulls().is_none()))?;
        // To mark a byte takes a third as long as a bit, where keys repeat.
        if span < MARKS_MAX.min(MARKS_FOR_EACH_ROW_MAX * self.rows) as u64 {
            let mut marks = vec![false; span as usize + 1];
            self.each_place(at, least, |place| marks[place] = true);
            let places = bits::positions(&bits::test(&marks, |is_marked| is_marked));
            return KeySet::of(&Vec::from_iter(places.into_iter().map(|place| least + i64::from(place))));
        }
        let is_dense = span < BITS_MAX.min(BITS_FOR_EACH_ROW_MAX * self.rows as u64);
        // A bitmap's range ends with a word.
        (is_dense && self.rows >= BITMAP_ROWS_MIN && least.checked_add_unsigned(span | 63).is_some()).then(
            || {
                let mut words = vec![0u64; span as usize / 64 + 1];
                self.each_place(at, least, |place| words[place / 64] |= 1 << (place % 64));
                KeySet::of_bitmap(least, words)
            },
        )
    }

    /// How far each of those numbers is from the `least`.
    #[inline(always)]
    fn each_place(&self, at: usize, least: i64, mut each: impl FnMut(usize)) {
        for chunk in &self.chunks {
            let Column::Numbers(part) = &chunk.columns[at] else { unreachable!("it has a range") };
            let step = part.base.wrapping_sub(least) as u64;
            each_width!(&part.offsets, offsets => for offset in offsets {
                each(offset.wide().wrapping_add(step) as usize);
            });
        }
    }

    /// `None` unless the column is of a plain type, and has a value.
    pub fn key_set(&self, at: usize, kind: &DataType) -> Option<Arc<KeySet>> {
        let keys = match kind {
            DataType::Utf8View => {
                let hashes = |part: ArrayRef| Vec::from_iter(text_hashes(part.as_string_view()));
                KeySet::of_texts(self.chunks.iter().flat_map(|chunk| hashes(chunk.columns[at].to_arrow())))
            }
            _ if is_whole(kind) => self.narrow_key_set(at).or_else(|| KeySet::of(&self.whole_numbers(at)?)),
            _ => None,
        };
        keys.map(Arc::new)
    }

    /// What they take once they are indexed.
    pub fn built_bytes(&self) -> usize {
        self.bytes - self.passing_bytes + JoinTable::bytes(self.rows)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use berth_columns::Numbers;
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn a_set_of_narrow_keys_holds_just_those() {
        for (rows, span) in [(300, 900), (6000, 5000), (6000, 150_001), (6000, 700_000)] {
            for least in [-70, i64::MIN, i64::MAX - span] {
                let mut keys = Vec::from_iter((0..rows).map(|row| least + (mix(row) % span as u64) as i64));
                (keys[7], keys[150]) = (least + span, least);
                let narrow = |keys: &[i64]| Numbers::of(&Int64Array::from(keys.to_vec())).unwrap();
                let chunk = |keys| Chunk { columns: vec![Column::Numbers(narrow(keys))], rows: 100 };
                let held = Held {
                    chunks: keys.chunks(100).map(chunk).collect(),
                    rows: keys.len(),
                    ..Held::default()
                };
                let set = held.key_set(0, &DataType::Int64).unwrap();
                assert!(set.least() == least && set.greatest() >= least + span);
                keys.sort_unstable();
                keys.dedup();
                let all = Vec::from_iter(least.saturating_sub(99)..=(least + span).saturating_add(99));
                assert_eq!(Vec::from_iter(among(&set, &narrow(&all)).set_indices().map(|at| all[at])), keys);
            }
        }
    }
}

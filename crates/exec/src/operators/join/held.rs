//! Rows that a join holds, in the forms in which they came.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullBufferBuilder, new_empty_array, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use arrow::datatypes::{DataType, Schema};
use berth_columns::{Chunk, Coded, Column, Numbers, Offsets, Width, bits, each_width};
use berth_sql::bounds::sizes::SLOT_BYTES;
use berth_types::{Compaction, KeySet, column_bytes, text_hashes};
use datafusion::error::Result;

use super::by_key::among;
use super::keys::is_whole;
use super::packing::whole;
use crate::operators::dictionary::few_texts;
use crate::quantum::pause;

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
}

/// The same rows, keeping alive little that is not theirs, and about what they would take in Arrow's form.
pub(super) fn compacted(rows: &Chunk) -> (Chunk, usize) {
    let (mut bytes, slots_bytes) = (0, rows.rows * SLOT_BYTES);
    let columns = rows.columns.iter().map(|column| {
        let (column, own_bytes) = match column {
            Column::Numbers(numbers) => {
                (column.clone(), rows.rows * numbers.kind.primitive_width().unwrap_or(1))
            }
            Column::Coded(Coded { entries, .. })
                if *entries.data_type() == DataType::Utf8View && column.bytes() <= slots_bytes =>
            {
                (column.clone(), slots_bytes + column_bytes(entries))
            }
            other => {
                let values = Compaction::ToKeep.column(&other.to_arrow());
                (Column::Plain(values.clone()), column_bytes(&values))
            }
        };
        bytes += own_bytes;
        column
    });
    (Chunk { columns: columns.collect(), rows: rows.rows }, bytes.max(rows.rows))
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
                let parts = Vec::from_iter(self.chunks.iter().map(|chunk| chunk.columns[at].to_arrow()));
                KeySet::of_texts(parts.iter().flat_map(|part| text_hashes(part.as_string_view())))
            }
            _ if is_whole(kind) => self.narrow_key_set(at).or_else(|| KeySet::of(&self.whole_numbers(at)?)),
            _ => None,
        };
        keys.map(Arc::new)
    }

    /// As one chunk. Columns that came in Arrow's form stay so, unless their reader `wants_forms`.
    pub async fn joined(self, schema: &Schema, wants_forms: bool) -> Result<Chunk> {
        let mut chunks = Vec::from_iter(self.chunks.into_iter().map(|chunk| chunk.columns.into_iter()));
        let mut columns = Vec::new();
        for field in schema.fields() {
            let parts = Vec::from_iter(chunks.iter_mut().filter_map(Iterator::next));
            let narrows = wants_forms || parts.iter().any(|part| !matches!(part, Column::Plain(_)));
            columns.push(match field.data_type() {
                kind if parts.is_empty() => Column::Plain(new_empty_array(kind)),
                kind if narrows
                    && Numbers::holds(kind)
                    && let Some(all) = narrowest(&parts) =>
                {
                    Column::Numbers(all)
                }
                DataType::Utf8View if narrows && let Some((codes, entries)) = few_texts(&parts) => {
                    Column::Coded(Coded { codes: codes.into(), entries, nulls: nulls_of(&parts) })
                }
                _ => {
                    let parts = Vec::from_iter(parts.iter().map(Column::to_arrow));
                    Column::Plain(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
                }
            });
            pause().await;
        }
        Ok(Chunk { columns, rows: self.rows })
    }
}

fn nulls_of(parts: &[Column]) -> Option<NullBuffer> {
    let mut all = NullBufferBuilder::new(0);
    for part in parts {
        match part.nulls() {
            Some(nulls) => all.append_buffer(&nulls),
            None => all.append_n_non_nulls(part.rows()),
        }
    }
    all.finish()
}

/// So that more of them stay in the processor's cache.
fn narrowest(columns: &[Column]) -> Option<Numbers> {
    fn offsets<T: Width>(parts: &[Numbers], base: i64) -> Offsets {
        let mut all = vec![T::default(); parts.iter().map(Numbers::rows).sum()];
        parts.iter().fold(0, |start, part| {
            let (end, shift) = (start + part.rows(), part.base.wrapping_sub(base) as u64);
            part.offsets.update(&mut all[start..end], move |_, offset| T::of(offset.wrapping_add(shift)));
            end
        });
        all.into()
    }
    let parts: Vec<Numbers> = columns.iter().map(Column::to_numbers).collect::<Option<_>>()?;
    let least = parts.iter().map(|part| part.least).min()?;
    let greatest = parts.iter().map(|part| part.greatest).max()?;
    let offsets = match greatest.abs_diff(least) {
        ..0x100 => offsets::<u8>(&parts, least),
        0x100..0x1_0000 => offsets::<u16>(&parts, least),
        0x1_0000..0x1_0000_0000 => offsets::<u32>(&parts, least),
        _ => offsets::<u64>(&parts, least),
    };
    Some(Numbers {
        kind: parts[0].kind.clone(),
        base: least,
        offsets,
        least,
        greatest,
        nulls: nulls_of(columns),
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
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
                let held = Held { chunks: keys.chunks(100).map(chunk).collect(), rows: keys.len(), bytes: 0 };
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

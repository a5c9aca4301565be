//! For an operator that holds rows: what they take in the forms in which they came, and how they become one chunk.
//!
//! Invariant: [`Size::bytes`] covers the chunks that were added to it, together with their [joined] copy.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, NullBufferBuilder, new_empty_array};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use arrow::datatypes::{DataType, Schema};
use berth_columns::{Chunk, Coded, Column, Numbers, Offsets, Width, each_width};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use berth_types::{Compaction, column_bytes};
use datafusion::error::Result;

use super::dictionary::few_texts;
use crate::quantum::pause;
use crate::rows::Rows;

const CODE_BYTES: usize = size_of::<u32>();

/// Of some [compacted] chunks.
#[derive(Default)]
pub(super) struct Size {
    pub rows: usize,
    pub own_bytes: usize,
    /// The part of that which is freed once they are joined. The rest is text, which the copy shares.
    pub passing_bytes: usize,
    /// About what they would take in Arrow's form.
    pub arrow_bytes: usize,
    /// Beside that of narrow numbers, whose width the later chunks may change.
    copy_bytes: usize,
    columns: Vec<Seen>,
}

/// In one column.
#[derive(Default, Clone)]
struct Seen {
    /// The least number and the greatest.
    ends: Option<[i64; 2]>,
    has_narrow_numbers: bool,
    has_long_decimals: bool,
    /// The last dictionary, which counts once for all the chunks in a row that have it.
    entries: Option<ArrayRef>,
}

impl Size {
    pub fn add(&mut self, chunk: &Chunk) {
        let (rows, slots_bytes) = (chunk.rows, chunk.rows * SLOT_BYTES);
        self.columns.resize(chunk.columns.len(), Seen::default());
        self.rows += rows;
        for (at, (column, seen)) in chunk.columns.iter().zip(&mut self.columns).enumerate() {
            let [own, passing, arrow, copy] = match column {
                Column::Numbers(numbers) => {
                    seen.note(numbers);
                    seen.has_narrow_numbers = true;
                    let own = column.bytes() + numbers.nulls.as_ref().map_or(0, |_| rows / 4);
                    [own, column.bytes(), rows * numbers.kind.primitive_width().unwrap_or(1), 0]
                }
                Column::Coded(coded @ Coded { codes, entries, nulls }) if has_few_entries(coded) => {
                    let last = seen.entries.replace(entries.clone());
                    let new = usize::from(last.is_none_or(|last| !Arc::ptr_eq(&last, entries)));
                    let own = codes.bytes() + nulls.as_ref().map_or(0, |_| rows / 4);
                    [
                        own + new * entries.get_buffer_memory_size(),
                        codes.bytes(),
                        slots_bytes + column_bytes(entries),
                        rows * CODE_BYTES + new * entries.len() * SLOT_BYTES,
                    ]
                }
                // A slice of rows that are counted already. It will be widened, and then copied.
                Column::Coded(_) => {
                    [0, 0, slots_bytes + chunk.long_bytes(at), rows * CODE_BYTES + 2 * slots_bytes]
                }
                other => {
                    let values = other.to_arrow();
                    let (own, kind) = (column_bytes(&values), values.data_type());
                    match Numbers::of(&values) {
                        Some(numbers) => seen.note(&numbers),
                        None => seen.has_long_decimals |= Numbers::holds(kind),
                    }
                    seen.entries = None;
                    let copy = if sizes::is_copied_whole(kind) { own } else { own.min(slots_bytes) };
                    [own, copy, own, copy + rows * CODE_BYTES * usize::from(*kind == DataType::Utf8View)]
                }
            };
            self.own_bytes += own;
            self.passing_bytes += passing;
            self.arrow_bytes += arrow;
            self.copy_bytes += copy;
        }
        // Rows without a column still cost their operator something.
        self.own_bytes = self.own_bytes.max(self.rows);
        self.arrow_bytes = self.arrow_bytes.max(self.rows);
    }

    pub fn bytes(&self) -> usize {
        let width = |at| self.span(at).map_or(2 * SLOT_BYTES, width_for);
        let narrow = (0..self.columns.len()).filter(|at| self.columns[*at].has_narrow_numbers);
        self.own_bytes + self.copy_bytes + self.rows * narrow.map(width).sum::<usize>()
    }

    /// At most how far apart a column's numbers are.
    pub fn span(&self, at: usize) -> Option<u64> {
        let Seen { ends, has_long_decimals, .. } = self.columns[at];
        ends.filter(|_| !has_long_decimals).map(|[least, greatest]| greatest.abs_diff(least))
    }
}

impl Seen {
    fn note(&mut self, numbers: &Numbers) {
        let [least, greatest] = self.ends.unwrap_or([i64::MAX, i64::MIN]);
        self.ends = Some([least.min(numbers.least), greatest.max(numbers.greatest)]);
    }
}

fn has_few_entries(coded: &Coded) -> bool {
    coded.entries.len() <= coded.codes.rows()
}

fn width_for(span: u64) -> usize {
    (span.checked_ilog2().unwrap_or(0) as usize / 8 + 1).next_power_of_two()
}

/// The same rows, keeping alive little that is not theirs.
pub(super) fn compacted(rows: &Chunk) -> Chunk {
    let column = |column: &Column| match column {
        Column::Numbers(all) => Column::Numbers(Numbers { offsets: own(&all.offsets), ..all.clone() }),
        Column::Coded(all @ Coded { entries, .. })
            if *entries.data_type() == DataType::Utf8View && column.bytes() <= rows.rows * SLOT_BYTES =>
        {
            Column::Coded(Coded { codes: own(&all.codes), ..all.clone() })
        }
        other => Column::Plain(Compaction::ToKeep.column(&other.to_arrow())),
    };
    Chunk { columns: rows.columns.iter().map(column).collect(), rows: rows.rows }
}

/// A copy, if they are a small slice of their buffer.
fn own(offsets: &Offsets) -> Offsets {
    let alive_bytes = match offsets {
        Offsets::U8(all) => all.inner().capacity(),
        Offsets::U16(all) => all.inner().capacity(),
        Offsets::U32(all) => all.inner().capacity(),
        Offsets::U64(all) => all.inner().capacity(),
    };
    match alive_bytes > 2 * offsets.bytes() {
        true => each_width!(offsets, all => all.to_vec().into()),
        false => offsets.clone(),
    }
}

/// As one chunk. Columns that came in Arrow's form stay so, unless their reader `wants_forms`.
pub(super) async fn joined(chunks: Vec<Chunk>, schema: &Schema, wants_forms: bool) -> Result<Chunk> {
    let rows = chunks.iter().map(|chunk| chunk.rows).sum();
    let mut chunks = Vec::from_iter(chunks.into_iter().map(|chunk| chunk.columns.into_iter()));
    let mut columns = Vec::new();
    for field in schema.fields() {
        let parts = Vec::from_iter(chunks.iter_mut().filter_map(Iterator::next));
        let has_forms = parts.iter().any(|part| !matches!(part, Column::Plain(_)));
        let narrows = wants_forms || has_forms;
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
            DataType::Utf8View if has_forms => Column::Coded(with_all_entries(&parts, rows)?),
            _ => Column::Plain(concatenated(&Vec::from_iter(parts.iter().map(Column::to_arrow)))?),
        });
        pause().await;
    }
    Ok(Chunk { columns, rows })
}

fn concatenated(parts: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
}

/// Their dictionaries, one after another. Each row of a part that has none is an entry.
fn with_all_entries(parts: &[Column], rows: usize) -> Result<Coded> {
    let (mut codes, mut all, mut count) = (Vec::with_capacity(rows), Vec::<ArrayRef>::new(), 0);
    for part in parts {
        let (entries, own_codes) = match part {
            Column::Coded(coded) if has_few_entries(coded) => (coded.entries.clone(), Some(&coded.codes)),
            other => (other.to_arrow(), None),
        };
        let length = entries.len() as u32;
        if all.last().is_none_or(|last| !Arc::ptr_eq(last, &entries)) {
            all.push(entries);
            count += length;
        }
        let first = count - length;
        match own_codes {
            Some(own) => codes.extend(own.map(move |code| first.wrapping_add(code as u32))),
            None => codes.extend(first..count),
        }
    }
    Ok(Coded { codes: codes.into(), entries: concatenated(&all)?, nulls: nulls_of(parts) })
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
    let offsets = match width_for(greatest.abs_diff(least)) {
        1 => offsets::<u8>(&parts, least),
        2 => offsets::<u16>(&parts, least),
        4 => offsets::<u32>(&parts, least),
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
    use arrow::array::{Decimal128Array, Int64Array, StringViewArray};
    use arrow::datatypes::Field;
    use berth_types::hash::mix;

    use super::*;

    #[tokio::test]
    async fn joined_rows_are_the_same_and_take_no_more_than_was_counted() {
        for seed in 0..300u64 {
            let mut drawn = seed << 32;
            let mut below = |count: u64| {
                drawn += 1;
                mix(drawn) % count
            };
            let (mut size, mut chunks, mut dictionary) = (Size::default(), Vec::new(), None::<ArrayRef>);
            for _ in 0..=below(5) {
                let (rows, count) = ([1, 300, 5000][below(3) as usize], [3, 900, 1 << 40][below(3) as usize]);
                let (least, has_nulls) = ([0, -70_000, i64::MIN][(below(3) * below(2)) as usize], below(2));
                let values = (0..rows).map(|_| (below(9) >= has_nulls).then(|| least + below(count) as i64));
                let numbers = Int64Array::from_iter(values);
                let scale = if below(9) == 0 { 1 << 50 } else { 1 };
                let decimals =
                    Decimal128Array::from_iter(numbers.iter().map(|it| Some(i128::from(it?) * scale)));
                let text = |number: Option<i64>| Some(number?.to_string().repeat(2));
                let texts = StringViewArray::from_iter(numbers.iter().map(text));
                dictionary.take_if(|_| below(2) == 0);
                let some = texts.iter().take([1, 700][below(2) as usize]);
                let entries =
                    dictionary.get_or_insert_with(|| Arc::new(StringViewArray::from_iter(some))).clone();
                let codes = Vec::from_iter((0..rows).map(|_| below(entries.len() as u64) as u16)).into();
                let coded = Column::Coded(Coded { codes, entries, nulls: numbers.nulls().cloned() });
                let mut any_form = |values: ArrayRef| match Numbers::of(&values).filter(|_| below(3) > 0) {
                    Some(numbers) => Column::Numbers(narrowest(&[Column::Numbers(numbers)]).unwrap()),
                    None => Column::Plain(values),
                };
                let mut columns = vec![any_form(Arc::new(numbers)), any_form(Arc::new(decimals))];
                columns.push(if below(3) > 0 { coded } else { Column::Plain(Arc::new(texts)) });
                chunks.push(compacted(&Chunk { columns, rows }));
                size.add(&chunks[chunks.len() - 1]);
            }
            let parts = |at: usize| Vec::from_iter(chunks.iter().map(|chunk| chunk.columns[at].to_arrow()));
            let expected = [0, 1, 2].map(|at| concatenated(&parts(at)).unwrap());
            let fields = expected.each_ref().map(|all| Field::new("", all.data_type().clone(), true));
            let all = joined(chunks, &Schema::new(fields.to_vec()), seed % 2 == 0).await.unwrap();
            assert_eq!(Vec::from_iter(all.columns.iter().map(Column::to_arrow)), expected, "seed {seed}");
            let bytes = all.columns.iter().map(|column| match column {
                Column::Coded(Coded { codes, entries, .. }) => codes.bytes() + column_bytes(entries),
                Column::Plain(values) => column_bytes(values),
                other => other.bytes(),
            });
            assert!(bytes.sum::<usize>() <= size.bytes() - size.passing_bytes, "seed {seed}");
        }
    }
}

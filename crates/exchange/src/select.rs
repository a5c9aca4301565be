//! Which rows belong to an assignment.

use std::ops::Range;

use arrow::array::{RecordBatch, UInt32Array};
use berth_columns::{Chunk, bits, simd};
use berth_types::{Assignment, Error, Partition, Result, SkewSplit, SplitBy, hash};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ranks::Ranks;
use crate::rows::{self, Rows, Stretch};
use crate::sorting::list;

/// If a block has more slices, and they are shorter on average, its rows are picked one by one.
const FEW_SLICES_MAX: usize = 4;
const SLICE_ROWS_MIN: usize = 24;

/// The rows of one input that one reader wants.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Selection {
    /// Ascending. A reader mostly has neighbouring partitions, and a relay thousands. One with skew splits is by itself.
    #[serde(with = "by_steps")]
    spans: Vec<Range<Partition>>,
    /// Empty if the input is repeated for every skew split.
    skew_splits: Vec<SkewSplit>,
    by: Vec<usize>,
    /// No other input has to agree on the hash.
    is_by_rows: bool,
}

impl Selection {
    pub fn new(assignment: &Assignment, split_by: &SplitBy) -> Selection {
        let (skew_splits, by) = match split_by {
            SplitBy::Repeat => Default::default(),
            SplitBy::By(by) | SplitBy::Rows(by) => (assignment.skew_splits.clone(), by.clone()),
        };
        let are_joined = |a: &Partition, b: &Partition| {
            a + 1 == *b && skew_splits.iter().all(|it: &SkewSplit| ![*a, *b].contains(&it.partition))
        };
        let span = |joined: &[Partition]| joined[0]..joined[0] + joined.len() as Partition;
        let spans = assignment.partitions().chunk_by(are_joined).map(span).collect();
        Selection { spans, skew_splits, by, is_by_rows: matches!(split_by, SplitBy::Rows(_)) }
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, Vec::new()).expect("it is plain data").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Selection> {
        postcard::from_bytes(bytes).map_err(Error::internal)
    }

    /// Its partitions from `first` to `last`.
    pub(crate) fn between(
        &self,
        first: Partition,
        last: Partition,
    ) -> impl Iterator<Item = Range<Partition>> {
        let later = &self.spans[self.spans.partition_point(|span| span.end <= first)..];
        let met = later.iter().take_while(move |span| span.start <= last);
        met.map(move |span| span.start.max(first)..span.end.min(last + 1))
    }

    /// Its rows of a block that is sorted by partition, in that order. Their stretches are added to `found`.
    pub(crate) fn apply(&self, block: &Rows, ranks: &Ranks, found: &mut Vec<Stretch>) -> Result<Found> {
        let (all, mut slices, mut positions) = (&block.stretches[..], Vec::<Range<u32>>::new(), Vec::new());
        let start_of = |at: usize| at.checked_sub(1).map_or(0, |before| all[before].end);
        for span in self.between(all[0].partition, all[all.len() - 1].partition) {
            let (first, end) = (ranks.of(span.start), ranks.of(span.end));
            if first == end {
                continue;
            }
            let rows = start_of(first)..start_of(end);
            if self.skew_splits.iter().any(|skew_split| skew_split.partition == span.start) {
                let mine =
                    self.skew_splits_of(span.start, &block.chunk.slice(rows.start as usize, rows.len()))?;
                if !mine.is_empty() {
                    rows::extend(found, span.start, mine.len());
                }
                slices.drain(..).for_each(|slice| list(slice, &mut positions));
                positions.extend(mine.into_iter().map(|row| row.wrapping_add(rows.start)));
                continue;
            }
            (first..end)
                .for_each(|at| rows::extend(found, all[at].partition, (all[at].end - start_of(at)) as usize));
            match slices.last_mut() {
                Some(last) if last.end == rows.start => last.end = rows.end,
                _ => slices.push(rows),
            }
        }
        let count: usize = slices.iter().map(Range::len).sum();
        if positions.is_empty() && (slices.len() <= FEW_SLICES_MAX || count >= slices.len() * SLICE_ROWS_MIN)
        {
            return Ok(Found::Slices(slices));
        }
        slices.into_iter().for_each(|slice| list(slice, &mut positions));
        let (rows, positions) = (positions.len(), UInt32Array::from(positions));
        let columns =
            block.chunk.columns.iter().map(|column| column.take(&positions).map_err(Error::internal));
        Ok(Found::Copy(Chunk { columns: columns.collect::<Result<_>>()?, rows }))
    }

    /// The positions of its own among some `rows` of a partition that is split.
    fn skew_splits_of(&self, partition: Partition, rows: &Chunk) -> Result<Vec<u32>> {
        let hashes = if self.is_by_rows { rows::hashes_of_bits } else { rows::hashes };
        let (hashes, mut are_mine) = (hashes(rows, &self.by)?, vec![false; rows.rows]);
        for &SkewSplit { index, of, .. } in self.skew_splits.iter().filter(|it| it.partition == partition) {
            simd!(for (is_mine, hash) in are_mine.iter_mut().zip(&hashes) {
                *is_mine |= hash::skew_split(*hash, of) == index;
            });
        }
        Ok(bits::positions(&bits::test(&are_mine, |is_mine| is_mine)))
    }
}

/// Some rows of a block.
pub(crate) enum Found {
    /// None of them is empty.
    Slices(Vec<Range<u32>>),
    /// It has a row.
    Copy(Chunk),
}

/// Each span goes as how far it is from the last, and its length.
mod by_steps {
    use super::*;

    pub fn serialize<S: Serializer>(spans: &[Range<Partition>], to: S) -> Result<S::Ok, S::Error> {
        let step = |end: &mut Partition, span: &Range<Partition>| {
            Some((span.start - std::mem::replace(end, span.end), span.end - span.start))
        };
        Vec::from_iter(spans.iter().scan(0, step)).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Range<Partition>>, D::Error> {
        let (steps, mut end) = (Vec::<(Partition, Partition)>::deserialize(from)?, 0);
        let span = |(gap, length)| {
            end += gap + length;
            end - length..end
        };
        Ok(steps.into_iter().map(span).collect())
    }
}

/// The rows of `batch`, which all lie in the skew split's partition, that are the skew split's.
pub fn keep_skew_split(batch: &RecordBatch, by: &[usize], skew_split: SkewSplit) -> Result<RecordBatch> {
    let hashes = rows::hashes(&batch.clone().into(), by)?;
    // Without a branch, which would be taken at random. Every skew split does this for every row of the partition.
    let (mut mine, mut count) = (vec![0; hashes.len()], 0);
    for (row, hash) in (0..).zip(hashes) {
        mine[count] = row;
        count += usize::from(hash::skew_split(hash, skew_split.of) == skew_split.index);
    }
    mine.truncate(count);
    rows::take(batch, mine)
}

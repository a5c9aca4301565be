//! Which rows belong to an assignment.

use std::ops::Range;

use arrow::array::RecordBatch;
use berth_columns::{Chunk, bits, simd};
use berth_types::{Assignment, Error, Partition, Result, SkewSplit, SplitBy, hash};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rows::{self, Rows, Stretch};

/// The rows of one input that one reader wants.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Selection {
    /// Ascending. A reader mostly has neighbouring partitions, and a relay thousands. One with skew splits is by itself.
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

    /// Calls `found` with its rows of a block that is sorted by partition, in that order.
    pub(crate) fn apply(&self, block: &Rows, mut found: impl FnMut(Found)) -> Result<()> {
        let (all, mut first) = (&block.stretches[..], 0);
        for span in self.between(all[0].partition, all[all.len() - 1].partition) {
            first += count_before(&all[first..], span.start);
            let stretches = &all[first..][..count_before(&all[first..], span.end)];
            let Some(last) = stretches.last() else { continue };
            let rows = first.checked_sub(1).map_or(0, |before| all[before].end as usize)..last.end as usize;
            let mut skew_splits =
                self.skew_splits.iter().filter(|skew_split| skew_split.partition == span.start).peekable();
            if skew_splits.peek().is_none() {
                found(Found::Slice(rows, stretches));
                continue;
            }
            let hashes = if self.is_by_rows { rows::hashes_of_bits } else { rows::hashes };
            let partition = block.chunk.slice(rows.start, rows.len());
            let hashes = hashes(&partition, &self.by)?;
            let mut are_mine = vec![false; hashes.len()];
            for &SkewSplit { index, of, .. } in skew_splits {
                simd!(for (is_mine, hash) in are_mine.iter_mut().zip(&hashes) {
                    *is_mine |= hash::skew_split(*hash, of) == index;
                });
            }
            let mine =
                partition.filter(&bits::test(&are_mine, |is_mine| is_mine)).map_err(Error::internal)?;
            mine.into_iter().for_each(|chunk| found(Found::Split(chunk, span.start)));
        }
        Ok(())
    }
}

/// Some rows of a block, which are never none.
pub(crate) enum Found<'a> {
    /// With the block's stretches that they are.
    Slice(Range<usize>, &'a [Stretch]),
    /// A copy of some rows of one partition.
    Split(Chunk, Partition),
}

/// How many are of a lesser partition. Each has another than the last, so those are among the first few.
fn count_before(stretches: &[Stretch], wanted: Partition) -> usize {
    let first = stretches.first().map_or(wanted, |first| first.partition);
    let near = &stretches[..stretches.len().min(wanted.saturating_sub(first) as usize)];
    match near.last() {
        Some(last) if last.partition < wanted => near.len(),
        _ => near.partition_point(|stretch| stretch.partition < wanted),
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

//! Which rows belong to an assignment.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::RecordBatch;
use berth_columns::{bits, simd};
use berth_types::{Assignment, Error, Partition, Result, SkewSplit, SplitBy, hash};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::gather::Stretch;
use crate::rows;

/// Shorter stretches of one block are picked row by row.
const STRETCH_ROWS_MIN: usize = 64;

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

    /// Adds its rows of a block to `found`. The other arguments are as in [`Block`](crate::buffer::Block).
    pub(crate) fn apply<'a>(
        &self,
        block: Cow<'a, RecordBatch>,
        (first, last): (Partition, Partition),
        starts: &[u16],
        found: &mut Vec<Stretch<'a>>,
    ) -> Result<()> {
        let (mut spans, mut picked) = (self.between(first, last).peekable(), Vec::<u32>::new());
        while let Some(span) = spans.next() {
            let [start, end] = if starts.is_empty() {
                let partitions = rows::partitions(&block);
                let start = first_row_from(partitions, span.start);
                [start, start + count_while(&partitions[start..], |other| other < span.end)]
            } else {
                [span.start, span.end].map(|partition| starts[(partition - first) as usize].into())
            };
            let mut skew_splits =
                self.skew_splits.iter().filter(|skew_split| skew_split.partition == span.start).peekable();
            if start == end || skew_splits.peek().is_none() {
                if picked.is_empty()
                    && start < end
                    && (end - start >= STRETCH_ROWS_MIN || spans.peek().is_none())
                {
                    found.push(Stretch { batch: block.clone(), rows: start..end });
                } else {
                    picked.extend(start as u32..end as u32);
                }
                continue;
            }
            let hashes = if self.is_by_rows { rows::hashes_of_bits } else { rows::hashes };
            let hashes = hashes(&block.slice(start, end - start), &self.by)?;
            let mut are_mine = vec![false; hashes.len()];
            for &SkewSplit { index, of, .. } in skew_splits {
                simd!(for (is_mine, hash) in are_mine.iter_mut().zip(&hashes) {
                    *is_mine |= hash::skew_split(*hash, of) == index;
                });
            }
            let mine = bits::positions(&bits::test(&are_mine, |is_mine| is_mine));
            picked.extend(mine.into_iter().map(|row| row.wrapping_add(start as u32)));
        }
        if !picked.is_empty() {
            found.push(Stretch { rows: 0..picked.len(), batch: Cow::Owned(rows::take(&block, picked)?) });
        }
        Ok(())
    }
}

/// Looks first where the row would be if partitions were alike, since a relay's blocks are in no cache of the processor.
/// `wanted` lies between the first and the last.
fn first_row_from(partitions: &[Partition], wanted: Partition) -> usize {
    let (first, last) = (partitions[0], partitions[partitions.len() - 1]);
    let (mut guess, mut step) =
        (partitions.len() * (wanted - first) as usize / (last + 1 - first) as usize, 16);
    while guess > 0 && partitions[guess] >= wanted {
        (guess, step) = (guess.saturating_sub(step), 4 * step);
    }
    guess + count_while(&partitions[guess..], |other| other < wanted)
}

/// As `partition_point`, for a point that is likely near the start.
fn count_while(partitions: &[Partition], holds: impl Fn(Partition) -> bool) -> usize {
    let mut reach = 1;
    while partitions.get(reach).is_some_and(|partition| holds(*partition)) {
        reach *= 4;
    }
    partitions[..reach.min(partitions.len())].partition_point(|partition| holds(*partition))
}

/// The rows of `batch`, which all lie in the skew split's partition, that are the skew split's.
pub fn keep_skew_split(batch: &RecordBatch, by: &[usize], skew_split: SkewSplit) -> Result<RecordBatch> {
    let hashes = rows::hashes(batch, by)?;
    // Without a branch, which would be taken at random. Every skew split does this for every row of the partition.
    let (mut mine, mut count) = (vec![0; hashes.len()], 0);
    for (row, hash) in (0..).zip(hashes) {
        mine[count] = row;
        count += usize::from(hash::skew_split(hash, skew_split.of) == skew_split.index);
    }
    mine.truncate(count);
    rows::take(batch, mine)
}

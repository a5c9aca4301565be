//! Which rows belong to an assignment.

use arrow::array::RecordBatch;
use berth_types::{Assignment, Partition, Result, SkewSplit, SplitBy, hash};

use crate::rows;

/// The rows of one input that one reader wants.
#[derive(Debug, Clone)]
pub struct Selection {
    partitions: Vec<Partition>,
    /// Empty if the input is repeated for every skew split.
    skew_splits: Vec<SkewSplit>,
    by: Vec<usize>,
    /// No other input has to agree on the hash.
    is_by_rows: bool,
}

impl Selection {
    pub fn new(assignment: &Assignment, split_by: &SplitBy) -> Selection {
        match split_by {
            SplitBy::Repeat => Selection {
                partitions: assignment.partitions(),
                skew_splits: Vec::new(),
                by: Vec::new(),
                is_by_rows: false,
            },
            SplitBy::By(by) | SplitBy::Rows(by) => Selection {
                partitions: assignment.partitions(),
                skew_splits: assignment.skew_splits.clone(),
                by: by.clone(),
                is_by_rows: matches!(split_by, SplitBy::Rows(_)),
            },
        }
    }

    /// Its partitions from `first` to `last`.
    pub(crate) fn between(&self, first: Partition, last: Partition) -> &[Partition] {
        let from = self.partitions.partition_point(|partition| *partition < first);
        &self.partitions[from..self.partitions.partition_point(|partition| *partition <= last)]
    }

    /// `block` is routed, and sorted by partition.
    pub(crate) fn apply(&self, block: &RecordBatch) -> Result<RecordBatch> {
        let partitions = rows::partitions(block);
        let wanted = self.between(partitions[0], partitions[partitions.len() - 1]);
        if let (Some(&first), Some(&last)) = (wanted.first(), wanted.last())
            && (last - first) as usize + 1 == wanted.len()
            && self.skew_splits.iter().all(|skew_split| !(first..=last).contains(&skew_split.partition))
        {
            let start = partitions.partition_point(|partition| *partition < first);
            return Ok(block.slice(start, partitions.partition_point(|partition| *partition <= last) - start));
        }
        let mut picked: Vec<u32> = Vec::new();
        let mut end = 0;
        for &partition in wanted {
            let start = end + count_while(&partitions[end..], |other| other < partition);
            end = start + count_while(&partitions[start..], |other| other == partition);
            let mut skew_splits =
                self.skew_splits.iter().filter(|skew_split| skew_split.partition == partition).peekable();
            if start == end || skew_splits.peek().is_none() {
                picked.extend(start as u32..end as u32);
                continue;
            }
            let hashes = if self.is_by_rows { rows::hashes_of_bits } else { rows::hashes };
            let hashes = hashes(&block.slice(start, end - start), &self.by)?;
            let is_mine = |hash| {
                skew_splits
                    .clone()
                    .any(|skew_split| hash::skew_split(hash, skew_split.of) == skew_split.index)
            };
            picked
                .extend((start as u32..).zip(hashes).filter(|(_, hash)| is_mine(*hash)).map(|(row, _)| row));
        }
        match (picked.first(), picked.last()) {
            (Some(&first), Some(&last)) if (last - first) as usize + 1 > picked.len() => {
                rows::take(block, picked)
            }
            (first, _) => Ok(block.slice(first.map_or(0, |first| *first as usize), picked.len())),
        }
    }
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

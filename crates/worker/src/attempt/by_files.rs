//! Skew splits by rows that keep summaries (journal/little-memory.md).
//!
//! A partial is of whole files. So the few splits of a fragment with a summary take a bucket's sealed files in turn, and
//! the first takes its tail. Each then reads its files as if they were the whole bucket.
//!
//! Invariant: all of a bucket's splits go this way, or none does, as their coordinator says.

use berth_protocol::query::Division;
use berth_storage::Contents;
use berth_types::{Assignment, SkewSplit};

use super::{Attempt, LocalInput};

impl Attempt {
    /// What is left for its drivers to divide, once `inputs` have only the files of its own splits.
    pub(super) fn split_by_files(&self, inputs: &mut [LocalInput]) -> Assignment {
        let Assignment { whole, skew_splits } = &self.run.assignment;
        let mut left = Assignment { whole: whole.clone(), skew_splits: Vec::new() };
        for siblings in skew_splits.chunk_by(|a, b| a.partition == b.partition) {
            let SkewSplit { partition, of, .. } = siblings[0];
            let seals = self.run.split_seals.iter().filter(|it| it.bucket == partition && it.by_files);
            let divided = Vec::from_iter(seals.map(|seal| seal.input));
            if divided.is_empty() {
                left.skew_splits.extend(siblings);
                continue;
            }
            for input in divided {
                let LocalInput::Buckets(buckets, contents) = &mut inputs[input] else {
                    unreachable!("only the scan of a table has a summary")
                };
                let Ok(at) = buckets.binary_search(&partition) else { continue };
                let digest = contents[at].division_by_files(of);
                self.divisions.lock().insert(Division { partition, input, digest });
                let mut own = contents.to_vec();
                own[at] = Contents::of(contents[at].files_of(siblings));
                *contents = own.into();
            }
            left.whole.push(partition);
        }
        left.whole.sort_unstable();
        left
    }
}

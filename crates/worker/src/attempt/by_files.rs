//! Skew splits by rows that keep summaries (journal/little-memory.md).
//!
//! A partial is of whole files. So the few splits of a fragment with a summary take a bucket's sealed files in turn, and
//! the first takes its tail. Each then reads its files as if they were the whole bucket.
//!
//! Invariant: all of a bucket's splits go this way, or none does. That depends only on the program, the seals, the
//! fragment's use of summaries and the number of splits, which its attempts share.

use berth_storage::{Contents, Part, Span};
use berth_types::{Assignment, Caching, Decomposable, Program, SkewSplit};

use super::{Attempt, LocalInput};

/// With fewer for each split, turns would be uneven. That is still better than a second miss on one core.
const FILES_FOR_EACH_SPLIT_MIN: usize = 2;

impl Attempt {
    /// What is left for its drivers to divide, once `inputs` have only the files of its own splits.
    pub(super) fn split_by_files(&self, program: &Program, inputs: &mut [LocalInput]) -> Assignment {
        let (Assignment { whole, skew_splits }, caching) = (&self.run.assignment, self.run.caching);
        let mut left = Assignment { whole: whole.clone(), skew_splits: Vec::new() };
        for siblings in skew_splits.chunk_by(|a, b| a.partition == b.partition) {
            let SkewSplit { partition, of, .. } = siblings[0];
            let own_files = |summarised: &Decomposable| {
                let LocalInput::Buckets(buckets, contents) = &inputs[summarised.scan] else { return None };
                let at = buckets.binary_search(&partition).ok()?;
                let (files, window) = (contents[at].positional_files(), summarised.window_in(program));
                let is_read = |file: &&Part| {
                    window.is_none_or(|window| {
                        file.known_span(Some(window.column)).overlaps(&Span::around(window))
                    })
                };
                let are_enough = match caching {
                    Caching::FirstSight => {
                        files.iter().filter(is_read).count() >= FILES_FOR_EACH_SPLIT_MIN * usize::from(of)
                    }
                    _ => !files.is_empty(),
                };
                let mut own = contents.to_vec();
                own[at] = Contents::of(contents[at].files_of(siblings));
                are_enough.then(|| (summarised.scan, LocalInput::Buckets(buckets.clone(), own.into())))
            };
            let applies =
                caching != Caching::Off && of <= SkewSplit::WITH_SUMMARIES_MAX && program.splits_by_files();
            match applies
                .then(|| program.decomposable.iter().map(own_files).collect::<Option<Vec<_>>>())
                .flatten()
            {
                Some(each) => {
                    each.into_iter().for_each(|(scan, own)| inputs[scan] = own);
                    left.whole.push(partition);
                }
                None => left.skew_splits.extend(siblings),
            }
        }
        left.whole.sort_unstable();
        left
    }
}

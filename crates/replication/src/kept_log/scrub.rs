//! Takes what a checkpoint has trimmed out of both files, since it may tell of purged rows.
//!
//! The spare file gets the same whole record, one generation lower, so rot in the other still leaves an earlier state and
//! not an empty disk. What follows the frames of each becomes zeros. No file gets shorter, so a full disk keeps its room.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;

use super::{KeptLog, lengthen, stamp};

/// A commit waits for the copy of one such into the page cache at most, and never for a scrub's sync.
const STEP_BYTES: u64 = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// What is due after a whole record.
pub(crate) struct Scrub {
    pub(super) generation: u64,
    pub(super) frame: Vec<u8>,
}

impl Scrub {
    /// Until it is done, or a later one is due.
    pub async fn pursue(mut self, log: Arc<Mutex<KeptLog>>) {
        loop {
            let log = log.clone();
            let Ok((Err(error), scrub)) = tokio::task::spawn_blocking(move || (self.run(&log), self)).await
            else {
                return;
            };
            tracing::warn!(%error, "cannot erase the trimmed part of the catalog's log, and will try again");
            self = scrub;
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    fn run(&mut self, log: &Mutex<KeptLog>) -> io::Result<()> {
        stamp(&mut self.frame, self.generation - 1);
        for generation in [self.generation - 1, self.generation] {
            // Opened anew, or its sync could take the report of an error from a commit's.
            let (file, mut offset) = (log.blocking_lock().open_file(generation)?, 0);
            let step = |offset| self.step(&log.blocking_lock(), generation, &file, offset);
            while let Some(end) = step(offset)? {
                offset = end;
                // The spare is torn while it has part of the frame, so that goes in one sync.
                if offset >= self.frame.len() as u64 {
                    file.sync_data()?;
                }
            }
        }
        Ok(())
    }

    /// Where it has written up to. None if there is no more to write.
    fn step(&self, log: &KeptLog, generation: u64, file: &File, offset: u64) -> io::Result<Option<u64>> {
        if log.generation != self.generation || log.file.is_none() {
            return Ok(None);
        }
        let start = if generation == log.generation { offset.max(log.end) } else { offset };
        if start == 0 {
            // A full disk fails here, while the spare is whole.
            lengthen(file, self.frame.len() as u64)?;
        }
        let length = file.metadata()?.len().saturating_sub(start).min(STEP_BYTES);
        let rest = self.frame.get(start as usize..).unwrap_or_default();
        let mut bytes = rest[..rest.len().min(length as usize)].to_vec();
        bytes.resize(length as usize, 0);
        file.write_all_at(&bytes, start)?;
        Ok((length > 0).then_some(start + length))
    }
}

#[cfg(test)]
mod tests {
    use berth_keepers::Record;
    use berth_types::hash::mix;

    use super::super::tests::{CLUSTER, record};
    use super::*;

    const TRIMMED: [u8; 64] = [0xab; 64];

    /// Both files have had entries of several steps, which the last checkpoint has trimmed.
    fn trimmed(folder: &std::path::Path) -> (KeptLog, Record) {
        let mut log = KeptLog::open(folder).0;
        for version in [1, 2] {
            let mut entry = record(version, false);
            entry.chain.entries[0].sealed = TRIMMED.repeat(10_000).into();
            log.write(CLUSTER, &entry).unwrap();
            log.write(CLUSTER, &record(version, true)).unwrap();
        }
        (log, record(2, true))
    }

    fn files(log: &KeptLog) -> [Vec<u8>; 2] {
        [0, 1].map(|generation| std::fs::read(log.path(generation)).unwrap())
    }

    fn scrubbed(mut log: KeptLog) -> KeptLog {
        let (mut scrub, log) = (log.take_scrub().unwrap(), Mutex::new(log));
        scrub.run(&log).unwrap();
        log.into_inner()
    }

    #[test]
    fn both_files_lose_the_trimmed_entries_and_keep_their_room() {
        let folder = tempfile::tempdir().unwrap();
        let has_any = |file: &Vec<u8>| file.windows(TRIMMED.len()).any(|bytes| bytes == TRIMMED);
        let (log, whole) = trimmed(folder.path());
        let (before, after) = (files(&log), files(&scrubbed(log)));
        assert!(before.iter().all(has_any) && !after.iter().any(has_any));
        assert_eq!(before.map(|file| file.len()), after.map(|file| file.len()));
        assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, whole)));
    }

    #[test]
    fn rot_at_the_start_of_either_file_leaves_the_checkpoint() {
        for generation in [0, 1] {
            let folder = tempfile::tempdir().unwrap();
            let (log, whole) = trimmed(folder.path());
            scrubbed(log).open_file(generation).unwrap().write_all_at(b"rot", 60).unwrap();
            assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, whole)));
        }
    }

    #[test]
    fn a_crash_after_any_step_loses_nothing_whatever_is_written_between_them() {
        for seed in 0..8 {
            let folder = tempfile::tempdir().unwrap();
            let (mut log, mut whole) = trimmed(folder.path());
            let (mut scrub, mut version) = (log.take_scrub().unwrap(), 2);
            stamp(&mut scrub.frame, scrub.generation - 1);
            for generation in [scrub.generation - 1, scrub.generation] {
                let (file, mut offset) = (log.open_file(generation).unwrap(), 0);
                while let Some(end) = scrub.step(&log, generation, &file, offset).unwrap() {
                    (offset, version) = (end, version + 1);
                    assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, whole.clone())));
                    let next = record(version, mix(seed << 8 | version).is_multiple_of(8));
                    log.write(CLUSTER, &next).unwrap();
                    whole = whole.then(next);
                }
            }
            assert_eq!(KeptLog::open(folder.path()).1, Some((CLUSTER, whole)));
        }
    }
}

//! What the scans of one attempt ask an index. Each run is read once, by whichever of them gets to it.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};

use super::run::{Question, Run};
use crate::disk::DiskAccount;

/// Of each run.
const READS_AT_ONCE: usize = 16;
const HITS_MAX: usize = 1 << 18;

/// The ordinals of a run's stripes that may have a key, ascending. None if the run cannot say.
pub(crate) type Answer = Shared<BoxFuture<'static, Option<Arc<[u32]>>>>;

pub(crate) struct Inquiry {
    /// Ascending.
    pub(super) hashes: Arc<[u64]>,
    /// By run.
    answers: Vec<OnceLock<Answer>>,
}

impl Inquiry {
    pub(super) fn new(hashes: Arc<[u64]>, runs: usize) -> Inquiry {
        Inquiry { hashes, answers: vec![OnceLock::new(); runs] }
    }

    /// Nothing is read until the answer is polled.
    pub fn ask(&self, position: usize, run: &Arc<Run>, account: &Arc<DiskAccount>) -> Answer {
        let ask = || stripes_with(self.hashes.clone(), run.clone(), account.clone()).boxed().shared();
        self.answers[position].get_or_init(ask).clone()
    }
}

async fn stripes_with(hashes: Arc<[u64]>, run: Arc<Run>, account: Arc<DiskAccount>) -> Option<Arc<[u32]>> {
    let questions = stream::iter(run.questions(&hashes)?);
    let mut reads = questions.map(|question| read(&run, question, &account)).buffer_unordered(READS_AT_ONCE);
    let mut ordinals = Vec::new();
    while let Some((question, read)) = reads.next().await {
        run.answer(&question, &hashes, read, |_, ordinal| ordinals.push(ordinal))?;
        if ordinals.len() > HITS_MAX {
            return None;
        }
    }
    ordinals.sort_unstable();
    ordinals.dedup();
    Some(ordinals.into())
}

async fn read(run: &Run, question: Question, account: &DiskAccount) -> (Question, io::Result<Vec<u8>>) {
    let (disk, range) = (&run.disk, question.bytes());
    disk.read_bytes.fetch_add(range.end - range.start, Relaxed);
    (question, disk.read_and_wait(&run.place, range, account).await)
}

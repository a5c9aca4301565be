//! Where a commit's time goes, for the log.

use std::time::Duration;

use berth_catalog::Snapshot;
use berth_types::{Version, WorkerId};
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// What a load has not yet staged, and its wait for seals.
    Stage,
    /// The rows that travel with the links.
    Encode,
    Pin,
    /// With any wait in the lock queue.
    Link,
    Append,
}

pub(crate) struct Steps {
    ended_at: Instant,
    took: [Duration; 5],
    /// To link.
    pub calls: usize,
    /// The one whose answer it waited for longest.
    last: Option<WorkerId>,
}

impl Steps {
    pub fn begin() -> Steps {
        Steps { ended_at: Instant::now(), took: Default::default(), calls: 0, last: None }
    }

    /// The time since the last call was this step's.
    pub fn end(&mut self, step: Step) {
        let began = std::mem::replace(&mut self.ended_at, Instant::now());
        self.took[step as usize] += self.ended_at - began;
    }

    pub fn end_link(&mut self, of: Option<WorkerId>) {
        self.last = of;
        self.end(Step::Link);
    }

    pub fn log(&self, version: Version, snapshot: &Snapshot) {
        let [stage_ms, encode_ms, pin_ms, link_ms, append_ms] = self.took.map(|it| it.as_millis() as u64);
        let last = self.last.and_then(|it| snapshot.workers.get(it.index())).map(|it| it.name.as_str());
        tracing::debug!(%version, stage_ms, encode_ms, pin_ms, link_ms, append_ms, calls = self.calls, last, "committed");
    }
}

//! A query that may be what kills its workers is not sent to one after another.
//!
//! A **death** is the end of a worker's process while it ran an attempt. One is a fault like any other, and the
//! second ends the query. A zone that goes down takes many workers at once, which is one fault too.

use std::time::Duration;

use berth_protocol::query::Failure;
use berth_types::{AttemptId, Code, Result, Zone};

use crate::supervisor::{Cluster, Supervisor};
use crate::tuning::recovery::DEATHS_TOGETHER;

/// The first death that the query met.
#[derive(Clone, Copy)]
pub(super) struct Death {
    attempt: AttemptId,
    zone: Zone,
    at: Duration,
}

impl Supervisor {
    pub(super) fn count_death(&mut self, id: AttemptId, zone: Zone, cluster: &mut dyn Cluster) -> Result<()> {
        let first = *self.recovery.death.get_or_insert(Death { attempt: id, zone, at: self.now });
        let (attempt, first_worker) = (&self.attempts[id], self.attempts[first.attempt].worker);
        // An attempt that was sent afterwards, as a retry is, met a death of its own.
        let is_same_fault = id == first.attempt
            || attempt.started < first.at
                && (attempt.worker == first_worker
                    || zone == first.zone && self.now - first.at < DEATHS_TOGETHER);
        if !is_same_fault {
            let name = &self.graph.fragment(attempt.task.fragment).name;
            return Err(Code::Unavailable.error(format!(
                "two workers died while they ran this query, the second in fragment {name}: it may be the cause, \
                 so it is not sent to another; see system.workers and their logs before you repeat it"
            )));
        }
        self.recover(
            id,
            Failure::Worker(Code::Unavailable.error("a worker died while it ran the query")),
            cluster,
        )
    }
}

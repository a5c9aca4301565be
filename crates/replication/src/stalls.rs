//! Tells a replica that cannot be fetched from one that only takes long, so that the controller can try another learner.

use std::time::{Duration, Instant};

use berth_protocol::data::Stall;
use berth_types::{Code, Error, ReplicaKey};
use rustc_hash::FxHashMap;

/// Pulls have failed for this long, and nothing of the replica has been kept meanwhile.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// Less than a learner is passed over for, so that its next try is judged by itself.
const REPORTED_FOR: Duration = Duration::from_secs(10);
/// Longer than a pull takes to fail.
const KEPT_FOR: Duration = Duration::from_secs(300);
/// Longer than a commit takes to ask again, which starts another fetch.
const FULL_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Stalls {
    failing: FxHashMap<ReplicaKey, Failing>,
    found_no_room_at: Option<Instant>,
}

struct Failing {
    since: Instant,
    last: Instant,
    why: Stall,
}

impl Stalls {
    /// Of any fetch, whoever waits for it.
    pub fn note_error(&mut self, error: &Error, now: Instant) {
        if error.code == Code::DiskFull {
            self.found_no_room_at = Some(now);
        }
    }

    pub fn is_out_of_room(&self, now: Instant) -> bool {
        self.found_no_room_at.is_some_and(|at| now < at + FULL_FOR)
    }

    pub fn note_failure(&mut self, keys: impl Iterator<Item = ReplicaKey>, why: Stall, now: Instant) {
        self.failing.retain(|_, failing| now < failing.last + KEPT_FOR);
        for key in keys {
            let since = self.failing.get(&key).map_or(now, |failing| failing.since);
            self.failing.insert(key, Failing { since, last: now, why });
        }
    }

    pub fn note_progress(&mut self, keys: impl IntoIterator<Item = ReplicaKey>) {
        keys.into_iter().for_each(|key| _ = self.failing.remove(&key));
    }

    pub fn has(&self, key: &ReplicaKey) -> bool {
        self.failing.get(key).is_some_and(Failing::has_lasted)
    }

    pub fn list(&self, now: Instant) -> Vec<(ReplicaKey, Stall)> {
        let is_stalled = |it: &Failing| it.has_lasted() && now < it.last + REPORTED_FOR;
        self.failing.iter().filter(|(_, it)| is_stalled(it)).map(|(key, it)| (*key, it.why)).collect()
    }
}

impl Failing {
    fn has_lasted(&self) -> bool {
        self.since + STALLED_AFTER <= self.last
    }
}

#[cfg(test)]
mod tests {
    use berth_types::TableId;

    use super::*;

    #[test]
    fn only_failures_that_last_and_keep_nothing_are_a_stall() {
        let (mut stalls, began) = (Stalls::default(), Instant::now());
        let [stuck, slow] = [0, 1].map(|bucket| ReplicaKey { table: TableId(0), bucket });
        stalls.note_failure([stuck, slow].into_iter(), Stall::NoSource, began);
        assert_eq!(stalls.list(began + STALLED_AFTER), []);
        stalls.note_progress([slow]);
        stalls.note_failure([stuck, slow].into_iter(), Stall::NoSource, began + STALLED_AFTER);
        assert_eq!(stalls.list(began + STALLED_AFTER), [(stuck, Stall::NoSource)]);
        assert_eq!(stalls.list(began + STALLED_AFTER + REPORTED_FOR), []);
    }
}

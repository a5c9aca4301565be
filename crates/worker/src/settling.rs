//! When a part has stayed the same for long enough that its rollups are worth building.
//!
//! A new part may be merged into another a moment later. An old one that loses a row will probably lose no other for
//! a long time. One that a feed keeps changing would outdate each rollup before much had been read of it.

use std::hash::Hash;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

const NEW_WAIT: Duration = Duration::from_secs(2);
/// A part that changes twice within this time must then stay the same for as long.
const CHANGING_WAIT: Duration = Duration::from_secs(10);

/// The parts, by a name that deleted rows do not change.
pub struct Settling<Name>(FxHashMap<Name, Seen>);

struct Seen {
    /// A digest of its deleted rows.
    deleted: u64,
    changed_at: Option<Instant>,
    settles_at: Instant,
    seen_at: Instant,
}

impl<Name: Hash + Eq> Settling<Name> {
    pub fn new() -> Settling<Name> {
        Settling(FxHashMap::default())
    }

    pub fn is_settled(&mut self, name: Name, deleted: u64, now: Instant) -> bool {
        let new = Seen { deleted, changed_at: None, settles_at: now + NEW_WAIT, seen_at: now };
        let seen = self.0.entry(name).or_insert(new);
        if seen.deleted != deleted {
            let is_changing = seen.changed_at.is_some_and(|before| now - before < CHANGING_WAIT);
            seen.settles_at = if is_changing { now + CHANGING_WAIT } else { seen.settles_at.max(now) };
            (seen.deleted, seen.changed_at) = (deleted, Some(now));
        }
        seen.seen_at = now;
        seen.settles_at <= now
    }

    pub fn forget_unseen(&mut self, since: Instant) {
        self.0.retain(|_, seen| seen.seen_at >= since);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rare_change_waits_for_nothing_and_frequent_ones_for_their_end() {
        let (mut settling, start) = (Settling::new(), Instant::now());
        let looks = [(0, 0), (2, 0), (3, 1), (4, 2), (13, 2), (14, 2), (60, 3)];
        let look =
            |(second, deleted)| settling.is_settled("file", deleted, start + Duration::from_secs(second));
        assert_eq!(looks.map(look), [false, true, true, false, false, true, true]);
    }
}

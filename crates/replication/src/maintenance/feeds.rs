//! Which tables are being fed. One bucket cannot tell: in a table of thousands, most commits pass it by.

use std::time::{Duration, Instant};

use berth_protocol::members::DesiredTable;
use berth_types::TableId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::desired_state::Current;

/// A table is fed once so many heartbeats have told of new heads, until none has for [`PAUSE`].
const CHANGES_MIN: u32 = 3;
const PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Feeds {
    last: Option<Current>,
    /// How often each has changed without a pause, and when last.
    changes: FxHashMap<TableId, (u32, Instant)>,
}

impl Feeds {
    pub fn hear(&mut self, current: &Current) {
        let Some(last) = self.last.replace(current.clone()) else { return };
        let has_new_heads = |new: &&DesiredTable| {
            let heads = new.replicas.iter().map(|it| it.head);
            last.table(new.table.id).is_some_and(|old| old.replicas.iter().map(|it| it.head).ne(heads))
        };
        let changed = current.tables_since(Some(&last)).filter(has_new_heads);
        self.note(changed.map(|desired| desired.table.id), current.confirmed_at);
    }

    fn note(&mut self, changed: impl IntoIterator<Item = TableId>, now: Instant) {
        for table in changed {
            let (count, at) = self.changes.entry(table).or_insert((0, now));
            (*count, *at) = (count.saturating_add(1), now);
        }
        self.changes.retain(|_, (_, at)| now < *at + PAUSE);
    }

    pub fn tables(&self) -> FxHashSet<TableId> {
        self.changes.iter().filter(|(_, (count, _))| *count >= CHANGES_MIN).map(|(table, _)| *table).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_fed_from_its_third_change_until_it_pauses() {
        let (mut feeds, began) = (Feeds::default(), Instant::now());
        let hear = |(heartbeat, change): (u32, char)| {
            feeds.note((change == 'c').then_some(TableId(0)), began + Duration::from_secs(2) * heartbeat);
            if feeds.tables().is_empty() { '.' } else { 'f' }
        };
        let changes = "cc...cc.cc..c...c";
        assert_eq!(String::from_iter((0..).zip(changes.chars()).map(hear)), "........fffffff..");
    }
}

//! Lets a commit follow a later version than the one that it was checked against, if nothing that it relies on differs.

use std::sync::Arc;

use berth_catalog::{Change, Commit, LockRequest, Snapshot, TableDelta, WaiterId};
use berth_types::Bucket;

use super::Conditions;

pub(crate) struct Basis {
    /// The commit has its quorums at this version, and its turn in the lock queue.
    pub checked: Arc<Snapshot>,
    pub commit: Arc<Commit>,
    pub conditions: Arc<Conditions>,
}

impl Basis {
    pub fn change(&self) -> Change {
        let mut commit = self.commit.clone();
        if !self.conditions.optional_drafts.is_empty() {
            let edits = self.checked.without_taken_names(&commit.edits, &self.conditions.optional_drafts);
            Arc::make_mut(&mut commit).edits = edits;
        }
        Change::Commit(commit)
    }

    pub fn holds_at(&self, now: &Arc<Snapshot>) -> bool {
        let Basis { checked, commit, conditions } = self;
        let edits_at =
            |at: &Arc<Snapshot>| at.without_taken_names(&commit.edits, &conditions.optional_drafts);
        Arc::ptr_eq(checked, now)
            || now.may_still_win(commit.id)
                && commit.label.is_none_or(|label| now.committed_as(label).is_none())
                && commit.tables.iter().all(|delta| self.keeps_quorums(delta, now))
                && conditions.premises.iter().all(|premise| premise.check(now).is_ok())
                && self.rivals_ahead(now).all(|rival| self.rivals_ahead(checked).any(|known| known == rival))
                && edits_at(now) == edits_at(checked)
                && now.check_views(&edits_at(now)).is_ok()
    }

    /// Whether its buckets have the same heads and the same recipients, none of which has started again.
    fn keeps_quorums(&self, delta: &TableDelta, now: &Snapshot) -> bool {
        let then = &*self.checked;
        let (Some(old), Some(new)) = (then.table(delta.table), now.table(delta.table)) else { return false };
        let (old_group, new_group) = (&then.groups[&old.table.group], &now.groups[&new.table.group]);
        let is_in_place = Arc::ptr_eq(old_group, new_group) && Arc::ptr_eq(&then.workers, &now.workers);
        let has_same_recipients = |bucket: Bucket| {
            old_group.map.voters(bucket) == new_group.map.voters(bucket)
                && old_group.recipients(bucket).eq(new_group.recipients(bucket))
                && old_group.recipients(bucket).all(|it| then.workers[it.index()] == now.workers[it.index()])
        };
        delta.buckets.iter().map(|added| added.bucket).all(|bucket| {
            old.buckets[bucket as usize].head == new.buckets[bucket as usize].head
                && (is_in_place || has_same_recipients(bucket))
        })
    }

    fn rivals_ahead(&self, at: &Snapshot) -> impl Iterator<Item = WaiterId> {
        let is_rival =
            |request: &&LockRequest| self.commit.tables.iter().any(|it| request.tables.contains(&it.table));
        let ahead = at.lock_queue().take_while(|request| request.waiter_id != self.commit.id.into());
        ahead.filter(is_rival).map(|request| request.waiter_id)
    }
}

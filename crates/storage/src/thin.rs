//! Drops the heads above the watermark that nobody reads, so that an old pin keeps its own version and not all since.
//!
//! A link does not say which version it made. But each intent names a version with its head, and heads only grow higher.
//! So a head was the newest only after the last intent that named a lower one, and before the first that named a higher.
//! A commit that was linked here has also told of a version that it comes after, which is closer.
//!
//! ```text
//! intent's version   10      20      30      40          pinned: 12
//! its head           a       c       e       g
//! heads              a   b   c   d   e   f   g           b, c: within 11..20 and 11..30     d, e: within 21..40
//! ```
//!
//! Invariant: a head goes only if no version in that range is pinned, or ever will be, and no other head stands on it.

use std::ops::Range;
use std::time::{Duration, Instant};

use berth_types::{CommitId, Head, Version};
use rustc_hash::FxHashSet;

use crate::proof::Entry;
use crate::replica::Replica;
use crate::store::Follows;
use crate::{Intent, Store, Vote};

/// For those who name a recent head without a pin: commits, repairs, and messages that outlive their query. Unless
/// something old is pinned, the watermark has passed by then.
const SLACK: Duration = Duration::from_secs(10);

impl Store {
    /// If `commit` wins, it makes a later version than `follows`. Never waits for the disk.
    pub fn note_commit(&self, commit: CommitId, follows: Version) {
        self.follows.lock().entry(commit).and_modify(|it| *it = follows.max(*it)).or_insert(follows);
    }

    /// It forgets those that `intent` has decided.
    pub(crate) fn take_follows(&self, intent: &impl Intent) -> Follows {
        let mut follows = self.follows.lock();
        let all = follows.clone();
        follows.retain(|commit, _| intent.may_still_win(*commit));
        all
    }
}

impl Replica {
    /// It holds the head of `vote`. Says whether heads have gone or are about to.
    pub(crate) fn thin(
        &mut self,
        vote: &Vote,
        intent: &impl Intent,
        follows: &Follows,
        now: Instant,
    ) -> bool {
        let Some(versions) = intent.versions().filter(|_| self.held.owed.is_empty()) else { return false };
        self.note_reigns(vote.head, versions.newest, follows, now);
        let is_unpinned =
            |from, before| versions.unpinned.iter().any(|it| it.start <= from && before <= it.end);
        let passed_over = self.passed_over(vote.head);
        // From when on it may go.
        let due_at = |Entry { link, reign, .. }: &Entry| {
            let (from, (before, since)) = reign.from.zip(reign.before)?;
            let is_named = [vote.watermark, vote.seals.base].contains(&link.head)
                || vote.seals.next_base == Some(link.head);
            let is_unread =
                is_unpinned(from, before) || passed_over.iter().any(|it| it.contains(&link.height));
            (is_unread && !is_named && !intent.may_still_win(link.commit)).then_some(since + SLACK)
        };
        if !self.entries.iter().any(|entry| due_at(entry).is_some()) {
            return false;
        }
        let (mut needed, mut going, mut is_thinning) = (FxHashSet::default(), FxHashSet::default(), false);
        for entry in self.entries.iter().rev() {
            let (link, due_at) = (&entry.link, due_at(entry));
            let (is_due, is_needed) = (due_at.is_some_and(|at| at <= now), needed.contains(&link.head));
            is_thinning |= due_at.is_some() && !is_needed;
            if is_due {
                self.written.mark_unread(link.head);
            }
            if is_due && !is_needed {
                going.insert(link.head);
                self.thinned_height = self.thinned_height.max(link.height);
            } else {
                needed.insert(link.parent);
            }
        }
        assert!(!going.contains(&vote.head) && going.is_disjoint(&needed), "a head that is needed stays");
        self.entries.retain(|entry| !going.contains(&entry.link.head));
        is_thinning
    }

    /// The heights within joined records. They were found unread, perhaps before a start that brought their links back.
    fn passed_over(&self, head: Head) -> Vec<Range<u64>> {
        let joined = self.written.path(head).filter(|record| !record.is_of_one_commit());
        let height = |head| if head == Head::EMPTY { Some(0) } else { Some(self.entry(head)?.link.height) };
        joined.filter_map(|record| Some(height(record.parent)? + 1..record.height)).collect()
    }

    fn note_reigns(&mut self, head: Head, version: Version, follows: &Follows, now: Instant) {
        let top = self.entry(head).map_or(0, |entry| entry.link.height);
        let last = self.last_voted.replace((version, top)).filter(|(last, _)| *last < version);
        for Entry { link, reign, .. } in self.entries.iter_mut().take_while(|it| it.link.height <= top) {
            reign.from.get_or_insert_with(|| {
                let voted = last.filter(|(_, height)| *height < link.height).map(|(last, _)| last);
                voted.max(follows.get(&link.commit).copied()).map_or(Version(0), |it| Version(it.0 + 1))
            });
            // A catalog that has lost commits names an earlier head again.
            reign.before = (link.height < top).then(|| reign.before.unwrap_or((version, now)));
        }
    }

    /// Keeps the records that lead from the head down to the watermark, and those of commits that may come after it.
    pub(crate) fn drop_old_records(&mut self, vote: &Vote, intent: &impl Intent) {
        let versions = intent.versions();
        let has_passed = |by: Option<Version>| by.zip(versions).is_some_and(|(by, it)| by <= it.watermark);
        // Nothing repairs a segment that only a record lists.
        let path = self.written.path(vote.head).take_while(|record| {
            record.head != vote.watermark
                && !has_passed(record.committed_by)
                && record.segments.iter().all(|id| self.segment(*id).is_some())
        });
        let path = FxHashSet::from_iter(path.map(|record| record.head));
        self.written.retain(|record| {
            let is_on_path = path.contains(&record.head);
            if is_on_path {
                record.committed_by = record.committed_by.or(versions.map(|it| it.newest));
            }
            is_on_path || intent.may_still_win(record.commit)
        });
    }
}

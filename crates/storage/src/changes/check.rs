//! Checks a commit's keys against the head that it is linked onto.
//!
//! | Segment | Fails if |
//! |---|---|
//! | inserts | a key is live, or is there twice |
//! | tombstones that were computed from a read | a commit after that read has written one of the keys, or expired it |
//! | those of a table without a key | such a commit has deleted or expired an equal row, or no equal row is live |
//! | a drop of partitions | such a commit has changed a row of those, or added one |
//!
//! That takes those commits' [records](crate::written). A replica that lacks one cannot tell, and *abstains*: the other
//! replicas decide.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_types::{
    CommitId, Effect, Head, Link, Operation, ReplicaKey, Result, SegmentId, Step, Unseen, Violation,
};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::apply::Derivation;
use crate::replica::Replica;
use crate::stored::Segment;
use crate::written::Record;
use crate::{Contents, Purpose, Store};

pub enum Verdict {
    /// The head is readable already.
    Held,
    Passed(CheckedLink),
    Failed(Violation),
    /// Its parent or one of its segments is missing or damaged.
    Incomplete,
    Abstains,
}

/// A link that may be made, with the contents that it will have.
pub struct CheckedLink {
    key: ReplicaKey,
    link: Link,
    record: Option<Link>,
    basis: u64,
    contents: Contents,
}

/// The commits up to one head, as far back as the steps of a link have needed them.
#[derive(Default)]
struct History {
    /// Newest first.
    segments: Vec<Arc<Segment>>,
    /// For each head on the way, how many of those came after it.
    counts: FxHashMap<Head, usize>,
    oldest: Option<Head>,
}

/// What one step's statement has not seen.
#[derive(Default)]
struct Missed<'a> {
    /// Of a table without a key, only tombstones and expiries.
    segments: &'a [Arc<Segment>],
    /// For such tombstones, the rows that the statement read.
    read: Contents,
    /// For a drop of its partitions, the rows after those commits: no record tells of rows that were only added.
    newest: Contents,
}

impl Store {
    /// Whether staged segments of `commit` may make `head` of `parent`. It reads the disk, and writes nothing.
    /// Before each segment it asks `goes_on`, and is incomplete if that says no.
    pub fn check_link(
        &self,
        commit: CommitId,
        key: ReplicaKey,
        parent: Head,
        head: Head,
        steps: &[Step],
        mut goes_on: impl FnMut() -> bool,
    ) -> Verdict {
        self.derive([key]);
        let below = self.contents(key, parent);
        let replicas = self.replicas.read();
        let Some(replica) = replicas.get(&key) else { return Verdict::Incomplete };
        if replica.holds(head) {
            return Verdict::Held;
        }
        let segments = steps.iter().map(|step| SegmentId::staged(commit, step.ordinal)).collect();
        let height = replica.entry(parent).map_or(0, |entry| entry.link.height) + 1;
        let link = Link { head, parent, height, commit, compacted: false, segments, manifest: None };
        let Some((below, segments)) = below.zip(replica.listed(&link)).filter(|_| replica.holds(parent))
        else {
            return Verdict::Incomplete;
        };
        let mut histories = FxHashMap::<Head, History>::default();
        for (step, segment) in steps.iter().zip(&segments) {
            if let (Some(unseen), Some(effect)) = (step.unseen, &segment.effect)
                && histories
                    .entry(unseen.newest)
                    .or_default()
                    .reach(replica, unseen, effect.key.is_unique)
                    .is_none()
            {
                return Verdict::Abstains;
            }
        }
        drop(replicas);
        let missed_by = |step: &Step| {
            let Unseen { read, newest } = step.unseen?;
            let History { segments, counts, .. } = histories.get(&newest)?;
            Some(Missed { segments: &segments[..*counts.get(&read)?], ..Missed::default() })
        };
        let mut missed = Vec::from_iter(steps.iter().map(|step| missed_by(step).unwrap_or_default()));
        for ((missed, step), segment) in missed.iter_mut().zip(steps).zip(&segments) {
            let Some(unseen) = step.unseen else { continue };
            let lacks_key = segment.effect.as_ref().is_some_and(|it| !it.key.is_unique);
            let must_count = segment.is_expiry() && lacks_key;
            if must_count || lacks_key && missed.segments.iter().any(|other| !other.is_expiry()) {
                let Some(read) = self.contents(key, unseen.read) else { return Verdict::Abstains };
                missed.read = read;
            }
            if must_count {
                let Some(newest) = self.contents(key, unseen.newest) else { return Verdict::Abstains };
                missed.newest = newest;
            }
        }

        let basis = below.digest().basis(&segments);
        let record = Record::to_store_beside(&link, &segments);
        let mut inputs = segments.into_iter().zip(missed).peekable();
        let wanted = std::iter::from_fn(|| inputs.next_if(|_| goes_on()));
        match self.apply_checked(&below, wanted) {
            Ok(Ok(_)) if inputs.peek().is_some() => Verdict::Incomplete,
            Ok(Ok(contents)) => Verdict::Passed(CheckedLink { key, link, record, basis, contents }),
            Ok(Err(violation)) => Verdict::Failed(violation),
            Err(error) => {
                tracing::warn!(%error, "cannot check a commit to {key}");
                Verdict::Incomplete
            }
        }
    }

    /// Whether a row group has been searched for this commit's keys since the last call. One segment's may take minutes to find.
    pub fn take_check_progress(&self, commit: CommitId) -> bool {
        let replicas = self.replicas.read();
        let segments = replicas.values().flat_map(|replica| replica.segments.values());
        segments.filter(|it| it.label.commit == commit && it.was_sought.swap(false, Relaxed)).count() > 0
    }

    /// Makes their heads readable. Returns the keys of those that have lost their parent or a segment since the check.
    pub fn link_checked(&self, links: Vec<CheckedLink>) -> Result<Vec<ReplicaKey>> {
        let stored =
            links.iter().flat_map(|it| it.record.iter().chain([&it.link]).map(|link| (it.key, link.clone())));
        self.add(Purpose::Growth, Vec::new(), stored.collect())?;
        let heads = Vec::from_iter(links.iter().map(|checked| (checked.key, checked.link.head)));
        for CheckedLink { key, link, basis, contents, .. } in links {
            self.settle(key, link.head, basis, contents);
        }
        Ok(self.lacking(heads).into_iter().map(|(key, _)| key).collect())
    }

    fn apply_checked<'a>(
        &self,
        below: &Contents,
        inputs: impl Iterator<Item = (Arc<Segment>, Missed<'a>)>,
    ) -> Result<Result<Contents, Violation>> {
        let mut derivation = Derivation::new(self, below);
        for (segment, Missed { segments, read, newest }) in inputs {
            let Some(effect) = segment.effect.as_deref() else {
                derivation.apply(&segment)?;
                continue;
            };
            let (expiries, others): (Vec<_>, Vec<_>) = segments.iter().partition(|other| other.is_expiry());
            let (unseen, tombstones) =
                if effect.key.is_unique { (others, Vec::new()) } else { (Vec::new(), others) };
            for expiry in &expiries {
                if self.expires_any(expiry, &segment)? {
                    return Ok(Err(Violation::Conflict));
                }
            }
            if segment.is_expiry() {
                for other in unseen.iter().chain(&tombstones) {
                    if self.expires_any(&segment, other)? {
                        return Ok(Err(Violation::Conflict));
                    }
                }
                if self.count_expired(&newest, &segment)? != self.count_expired(&read, &segment)? {
                    return Ok(Err(Violation::Conflict));
                }
                derivation.apply(&segment)?;
                continue;
            }
            if effect.operation == Operation::Insert {
                self.note_ascending_keys(&segment, &effect.key)?;
            }
            let may_repeat = effect.operation == Operation::Insert && !derivation.is_known_unique(&segment);
            if may_repeat || !unseen.is_empty() {
                let lookup = derivation.lookup(&segment, effect)?;
                for other in &unseen {
                    if !lookup.matches(other)?.is_empty() {
                        return Ok(Err(Violation::Conflict));
                    }
                }
                if may_repeat && let Some(duplicate) = derivation.find_duplicate(&lookup)? {
                    return Ok(Err(duplicate));
                }
            }
            let is_overtaken = self.is_overtaken(&segment, effect, &tombstones, &read)?;
            let deleted = derivation.apply(&segment)?;
            if segment.deletes_by_value() && (is_overtaken || deleted < segment.rows) {
                return Ok(Err(Violation::Conflict));
            }
        }
        Ok(Ok(derivation.finish()))
    }

    /// Whether `others` have deleted a row of `read` that these tombstones name too. An equal row may have come since,
    /// and is not theirs to take.
    fn is_overtaken(
        &self,
        segment: &Arc<Segment>,
        effect: &Effect,
        others: &[&Arc<Segment>],
        read: &Contents,
    ) -> Result<bool> {
        if others.is_empty() {
            return Ok(false);
        }
        if others.iter().any(|other| other.effect.as_deref() != Some(effect)) {
            return self.name_one_row(segment, effect, others, read);
        }
        let (derivation, mut shared) = (Derivation::new(self, read), RoaringBitmap::new());
        let lookup = derivation.lookup(segment, effect)?;
        for other in others {
            shared.extend(lookup.matches(other)?.iter().map(|found| found.row));
        }
        // A row that its own transaction added is nobody else's, whatever equal ones have come and gone.
        for part in read.parts().filter(|_| !shared.is_empty()) {
            let matches = lookup.matches(&part.segment)?;
            if self.live_matches(part, &matches)?.into_iter().any(|row| shared.contains(row)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The same for tombstones of several definitions. Those have other columns, so each is compared with the rows instead.
    fn name_one_row(
        &self,
        segment: &Arc<Segment>,
        effect: &Effect,
        others: &[&Arc<Segment>],
        read: &Contents,
    ) -> Result<bool> {
        let (derivation, mut named) = (Derivation::new(self, read), Vec::new());
        let lookup = derivation.lookup(segment, effect)?;
        for part in read.parts() {
            let mut rows =
                RoaringBitmap::from_iter(lookup.matches(&part.segment)?.iter().map(|it| it.position));
            if let (Some(first), Some(last)) = (rows.min(), rows.max()) {
                rows -= self.deleted_rows(part, first..last + 1)?;
                named.push((&part.segment, rows));
            }
        }
        drop(lookup);
        for other in others {
            let Some(effect) = other.effect.as_deref().filter(|it| it.operation == Operation::Delete) else {
                return Ok(true);
            };
            let lookup = derivation.lookup(other, effect)?;
            for (target, rows) in &named {
                if lookup.matches(target)?.iter().any(|found| rows.contains(found.position)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl History {
    /// None unless the replica knows all of these commits.
    fn reach(&mut self, replica: &Replica, Unseen { read, newest }: Unseen, has_key: bool) -> Option<()> {
        let mut records = replica.written.path(self.oldest.unwrap_or(newest));
        while read != newest && !self.counts.contains_key(&read) {
            let record = records.next()?;
            // As a restore's, whose files have no effects.
            if has_key && record.segments.is_empty() {
                return None;
            }
            for id in &record.segments {
                self.segments.push(replica.segment(*id)?.clone());
            }
            self.counts.insert(*self.oldest.insert(record.parent), self.segments.len());
        }
        Some(())
    }
}

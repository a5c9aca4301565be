//! Checks a commit's keys against the head that it is linked onto.
//!
//! | Segment | Fails if |
//! |---|---|
//! | inserts | a key is live, or is there twice |
//! | tombstones that were computed from a read | a commit after that read has written one of the keys |
//! | tombstones of a table without a key | one finds no live row that equals it |
//!
//! The second needs those commits' own segments, which a replica remembers from when it linked them until the watermark
//! passes. One that has only a peer's shortcut for a commit cannot tell, and *abstains*: the other replicas decide.

use std::sync::Arc;

use berth_types::{CommitId, Head, Link, Operation, ReplicaKey, Result, SegmentId, Step, Unseen, Violation};

use super::apply::Derivation;
use crate::replica::Replica;
use crate::stored::Segment;
use crate::{Contents, Store};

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
    basis: u64,
    contents: Contents,
}

/// One step's segment, and those of the commits that it has not seen.
type Input = (Arc<Segment>, Vec<Arc<Segment>>);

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
        let replicas = self.replicas.read();
        let Some(replica) = replicas.get(&key) else { return Verdict::Incomplete };
        if replica.holds(head) {
            return Verdict::Held;
        }
        let segments = steps.iter().map(|step| SegmentId::staged(commit, step.ordinal)).collect();
        let height = replica.entry(parent).map_or(0, |entry| entry.link.height) + 1;
        let link = Link { head, parent, height, commit, compacted: false, segments, manifest: None };
        let Some((below, segments)) = replica.contents(parent).zip(replica.listed(&link)) else {
            return Verdict::Incomplete;
        };
        let unseen = steps.iter().map(|step| step.unseen.map_or(Some(Vec::new()), |it| written(replica, it)));
        let Some(unseen) = unseen.collect::<Option<Vec<_>>>() else { return Verdict::Abstains };
        drop(replicas);

        let basis = below.basis(&segments);
        let mut inputs = segments.into_iter().zip(unseen).peekable();
        let wanted = std::iter::from_fn(|| inputs.next_if(|_| goes_on()));
        match self.apply_checked(&below, wanted) {
            Ok(Ok(_)) if inputs.peek().is_some() => Verdict::Incomplete,
            Ok(Ok(contents)) => Verdict::Passed(CheckedLink { key, link, basis, contents }),
            Ok(Err(violation)) => Verdict::Failed(violation),
            Err(error) => {
                tracing::warn!(%error, "cannot check a commit to {key}");
                Verdict::Incomplete
            }
        }
    }

    /// Makes their heads readable. Returns the keys of those that have lost their parent or a segment since the check.
    pub fn link_checked(&self, links: Vec<CheckedLink>) -> Result<Vec<ReplicaKey>> {
        self.add(Vec::new(), links.iter().map(|checked| (checked.key, checked.link.clone())).collect())?;
        let heads = Vec::from_iter(links.iter().map(|checked| (checked.key, checked.link.head)));
        for CheckedLink { key, link, basis, contents } in links {
            self.settle(key, link.head, basis, contents);
        }
        Ok(self.lacking(heads).into_iter().map(|(key, _)| key).collect())
    }

    fn apply_checked(
        &self,
        below: &Contents,
        inputs: impl Iterator<Item = Input>,
    ) -> Result<Result<Contents, Violation>> {
        let mut derivation = Derivation::new(self, below);
        for (segment, unseen) in inputs {
            let Some(effect) = segment.effect.as_deref() else {
                derivation.apply(&segment)?;
                continue;
            };
            if effect.operation == Operation::Insert || !unseen.is_empty() {
                let lookup = derivation.lookup(&segment, effect)?;
                for other in &unseen {
                    if !lookup.matches(other)?.is_empty() {
                        return Ok(Err(Violation::Conflict));
                    }
                }
                if effect.operation == Operation::Insert
                    && let Some(duplicate) = derivation.find_duplicate(&lookup)?
                {
                    return Ok(Err(duplicate));
                }
            }
            let deleted = derivation.apply(&segment)?;
            if effect.operation == Operation::Delete && !effect.key.is_unique && deleted < segment.rows {
                return Ok(Err(Violation::Conflict));
            }
        }
        Ok(Ok(derivation.finish()))
    }
}

/// The segments of these commits, if the replica knows them all.
fn written(replica: &Replica, Unseen { read, newest }: Unseen) -> Option<Vec<Arc<Segment>>> {
    let (mut segments, mut head) = (Vec::new(), newest);
    while head != read {
        let written = replica.entry(head)?.written.as_ref()?;
        segments.extend(written.segments.iter().filter(|segment| !segment.is_expiry()).cloned());
        head = written.parent;
    }
    segments.iter().all(|segment| segment.is_sound()).then_some(segments)
}

//! Who leads. Each coordinator's session says which workers it cannot reach, and all read the same sessions.

use berth_catalog::{Presence, Reach, Snapshot};
use berth_types::{Code, Error, Result, WorkerId};

use crate::Controller;

impl Controller {
    pub(crate) fn is_leader(&self) -> bool {
        self.check().is_ok()
            && leader(&self.catalog.sessions().reaches()).is_none_or(|it| it.incarnation == self.incarnation)
    }

    /// An error if clients are better off with another coordinator, which reaches most workers while this one does not.
    pub fn check_reach(&self) -> Result<()> {
        let snapshot = self.catalog.cached();
        if reaches_most(&snapshot, &self.away.lock())
            || !self.missed_by_others().iter().any(|away| reaches_most(&snapshot, away))
        {
            return Ok(());
        }
        Err(cut_off_from_workers())
    }

    /// For each other coordinator that says so, the workers that it cannot reach.
    pub(crate) fn missed_by_others(&self) -> Vec<Vec<WorkerId>> {
        let missed = |(presence, reach): (&Presence, &Reach)| match reach {
            Reach::AllBut(away) if presence.incarnation != self.incarnation => Some(away.clone()),
            _ => None,
        };
        self.catalog.sessions().reaches().into_iter().filter_map(missed).collect()
    }
}

pub fn cut_off_from_workers() -> Error {
    Code::Unavailable.error("this coordinator is cut off from most workers: connect to another")
}

fn reaches_most(snapshot: &Snapshot, away: &[WorkerId]) -> bool {
    let (missed, reached): (Vec<_>, Vec<_>) =
        snapshot.active_members().partition(|(worker, _)| away.binary_search(worker).is_ok());
    missed.len() <= reached.len()
}

/// The first by name of those that miss fewest workers.
fn leader<'a>(by_name: &[(&'a Presence, &Reach)]) -> Option<&'a Presence> {
    let rank = |(_, reach): &&(_, &Reach)| match reach {
        Reach::AllBut(away) => away.len(),
        Reach::Unsaid | Reach::Unknown => usize::MAX,
    };
    by_name.iter().min_by_key(rank).map(|(presence, _)| *presence)
}

#[cfg(test)]
mod tests {
    use berth_types::Incarnation;

    use super::*;

    fn leader_of(reaches: [Reach; 2]) -> u64 {
        let (name, http, address) = (String::new(), String::new(), ([127, 0, 0, 1], 1).into());
        let first = Presence { name, incarnation: Incarnation(0), address, http };
        let second = Presence { incarnation: Incarnation(1), ..first.clone() };
        leader(&[(&first, &reaches[0]), (&second, &reaches[1])]).unwrap().incarnation.0
    }

    #[test]
    fn the_coordinator_that_reaches_most_workers_leads() {
        let misses = |count| Reach::AllBut((0..count).map(WorkerId).collect());
        assert_eq!(leader_of([misses(1), misses(1)]), 0);
        assert_eq!(leader_of([misses(2), misses(1)]), 1);
        assert_eq!(leader_of([Reach::Unknown, misses(5)]), 1, "one that is not trusted gives way");
        assert_eq!(leader_of([Reach::Unknown, Reach::Unknown]), 0);
    }
}

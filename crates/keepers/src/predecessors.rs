//! Tells a worker that was replaced from its successor.
//!
//! A keeper may come back anywhere, with any disk, and its answer then counts as that of a disk which may have gone back. Its
//! *predecessor* has the same name, but no disk has gone bad for it to answer. So it must not end a wait for the keeper.

use std::net::SocketAddr;

use crate::messages::Answers;
use crate::{Seat, Status, Term};

/// What a survey has found out about workers that may share a name.
#[derive(Default)]
pub(crate) struct Namesakes {
    /// Every reply, until promises are asked for.
    pub heard: Vec<(String, (SocketAddr, Status))>,
    /// Those that the best chain has as members, whatever its term says.
    pub members: Vec<(String, SocketAddr)>,
}

impl Namesakes {
    /// Leaves out the predecessors of this term's keepers, or puts another worker of that name in their place.
    pub fn pass_over_predecessors(&self, answers: &Answers, term: &Term) -> Answers {
        let base = answers.values().filter_map(|(_, it)| Some(it.held_under(term.ballot)?.base)).min();
        let is_predecessor = |name: &str, (address, status): &(SocketAddr, Status)| {
            let seat = term.lists.iter().flatten().rfind(|seat| seat.name == name);
            let was_here_before = match &status.held {
                // A disk that has moved was seated elsewhere.
                Some(held) => held.term.seats().any(|seat| seat.place() == (name, *address)),
                // Unlike an empty worker it was a member, and has heard nothing since this term began.
                None => status.promised < term.ballot && status.seen.0 > 0 && Some(status.seen) < base,
            };
            // A keeper may move back before its disk has heard of its seat elsewhere.
            let has_had_seat =
                |seat: &Seat| seat.start == status.start || status.starts.contains(&seat.start);
            was_here_before
                && seat.is_some_and(|seat| seat.address != *address && !has_had_seat(seat))
                && !self.members.iter().any(|it| it.0 == name && it.1 == *address)
        };
        let successor = |(name, answer): (&String, _)| {
            let others = self.heard.iter().filter(|it| it.0 == *name).map(|it| &it.1);
            let found = [answer].into_iter().chain(others).find(|it| !is_predecessor(name, it))?;
            Some((name.clone(), found.clone()))
        };
        answers.iter().filter_map(successor).collect()
    }
}

//! What coordinators and keepers tell each other. Keepers store these too, so a field may only be added with a default.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use berth_types::{Incarnation, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The nonce tells apart two changes that were proposed for one version, and so two histories as well.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub version: Version,
    pub nonce: u64,
}

/// Orders repairs. The default is that of a first term, under which nothing is kept.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    /// Its upper half names the coordinator's *home*, the machine and port where it listens. Each run draws the rest.
    pub owner: u64,
}

impl Ballot {
    /// What a run of a coordinator begins with.
    pub fn first(home: u32, drawn: u32) -> Ballot {
        Ballot { round: 0, owner: u64::from(home) << 32 | u64::from(drawn) }
    }

    pub(crate) fn home(self) -> u64 {
        self.owner >> 32
    }
}

/// One run of a worker that is a keeper. A later run has its name, and perhaps another disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub name: String,
    pub address: SocketAddr,
    pub start: Incarnation,
}

/// Who keeps the log under one ballot.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub ballot: Ballot,
    /// A repair changes the keepers in steps. The store has only the last, and no entry comes before it.
    pub step: u32,
    /// A quorum is a majority of each. There are two while one takes over from the other.
    pub lists: Vec<Vec<Seat>>,
}

/// A [`Term`]'s ballot and step.
pub type Step = (Ballot, u32);

/// The whole catalog at one position, which only coordinators can read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Position,
    pub sealed: Bytes,
}

/// One change, which only coordinators can read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub follows: Position,
    pub position: Position,
    pub sealed: Bytes,
}

/// Entries, with the checkpoint that they follow if the reader may lack it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    pub checkpoint: Option<Checkpoint>,
    pub entries: Vec<Entry>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the status alone.
    Tell,
    /// To take nothing of a lower ballot, and to remember that some worker has seen this version.
    Promise { ballot: Ballot, seen: Version },
    /// The checkpoint is of a chosen version, or of the one that the ballot begins with.
    Keep { term: Term, chain: Chain, tip: Position },
    /// Asks for the whole chain.
    Fetch,
    /// To a worker that this published term does not seat: to [erase](Checkpoint::is_erased) a chain from before a purge.
    Erase { term: Term, up_to: Version },
}

/// All of it is on the keeper's disk.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Reply {
    pub status: Status,
    /// Whether its chain has the tip of a [`Request::Keep`], under that term.
    pub holds: bool,
    pub chain: Chain,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub start: Incarnation,
    pub promised: Ballot,
    /// The highest version that is known to have been published.
    pub seen: Version,
    /// None if it has never been a keeper, or has lost its disk.
    pub held: Option<Held>,
    /// If its disk is full, how much its log can still take.
    #[serde(default)]
    pub room_bytes: Option<u64>,
    /// The last runs that have had this disk.
    #[serde(default)]
    pub starts: Vec<Incarnation>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub term: Term,
    /// That of its checkpoint.
    pub base: Version,
    #[serde(default)]
    pub entries_bytes: u64,
    pub tip: Position,
}

/// By the workers' names.
pub(crate) type Answers = BTreeMap<String, (SocketAddr, Status)>;

impl Checkpoint {
    /// A former keeper has only its position. It claims what it did before, so every repair weighs it the same.
    pub fn is_erased(&self) -> bool {
        self.sealed.is_empty()
    }
}

impl Seat {
    /// Two runs cannot listen in one place at once, so a later run there proves that the earlier has ended. One elsewhere does not.
    pub(crate) fn place(&self) -> (&str, SocketAddr) {
        (&self.name, self.address)
    }
}

impl Term {
    /// One that is on two lists comes once, unless it has moved.
    pub fn seats(&self) -> impl Iterator<Item = &Seat> {
        itertools::Itertools::unique_by(self.lists.iter().flatten(), |seat| seat.place())
    }

    pub(crate) fn has_quorum(&self, counts: impl Fn(&Seat) -> bool) -> bool {
        self.lists.iter().all(|list| is_majority(list.iter().filter(|seat| counts(seat)).count(), list))
    }

    pub(crate) fn seats_start(&self, start: Incarnation) -> bool {
        self.lists.iter().flatten().any(|seat| seat.start == start)
    }
}

impl Status {
    /// Whether it is the run in that seat, and has been given the chain since it started, and so has forgotten nothing.
    pub(crate) fn counts_for(&self, seat: &Seat) -> bool {
        self.start == seat.start && self.held.as_ref().is_some_and(|held| held.term.seats_start(self.start))
    }

    /// Whether its disk, or the one that it is a copy of, has been in that seat.
    pub(crate) fn has_disk_of(&self, seat: &Seat) -> bool {
        self.held.as_ref().is_some_and(|held| held.term.seats().any(|it| it.place() == seat.place()))
    }

    pub fn held_under(&self, ballot: Ballot) -> Option<&Held> {
        self.held.as_ref().filter(|held| held.term.ballot == ballot)
    }
}

pub(crate) fn have_same_places(one: &[Seat], other: &[Seat]) -> bool {
    one.len() == other.len() && one.iter().all(|seat| other.iter().any(|it| it.place() == seat.place()))
}

pub(crate) fn is_majority(some: usize, list: &[Seat]) -> bool {
    2 * some > list.len()
}

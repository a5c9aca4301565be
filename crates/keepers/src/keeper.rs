//! A keeper's side: which requests it takes, and what it must sync before it answers.

use berth_types::{Incarnation, Version};
use serde::{Deserialize, Serialize};

use crate::{Ballot, Chain, Checkpoint, Held, Position, Reply, Request, Status, Term};

/// It may start many times before a term next reaches it. Then a few will do.
const STARTS_MAX: usize = 1024;
const STARTS_ONCE_SEATED: usize = 8;

/// All that a keeper knows, but for the sealed bytes.
#[derive(Debug, Clone)]
pub struct Keeper {
    start: Incarnation,
    /// See [`Status::starts`].
    starts: Vec<Incarnation>,
    promised: Ballot,
    seen: Version,
    term: Option<Term>,
    /// That of its checkpoint, and then those of its entries.
    positions: Vec<Position>,
    /// Of each entry.
    sizes: Vec<u64>,
    entries_bytes: u64,
    is_erased: bool,
}

/// One write to a keeper's disk. The first on a disk is whole, and so is what [`Record::then`] makes of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    promised: Ballot,
    seen: Version,
    /// None if it stays.
    term: Option<Term>,
    /// Empty if they stay.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    starts: Vec<Incarnation>,
    pub chain: Chain,
    /// Nothing of the earlier records is left. Otherwise a checkpoint replaces only the entries up to it.
    pub is_whole: bool,
}

impl Record {
    pub fn then(mut self, next: Record) -> Record {
        if next.is_whole {
            return next;
        }
        if let Some(checkpoint) = next.chain.checkpoint {
            self.chain.entries.retain(|entry| entry.position.version > checkpoint.position.version);
            self.chain.checkpoint = Some(checkpoint);
        }
        self.chain.entries.extend(next.chain.entries);
        if !next.starts.is_empty() {
            self.starts = next.starts;
        }
        Record { promised: next.promised, seen: next.seen, term: next.term.or(self.term), ..self }
    }
}

impl Keeper {
    /// With an empty disk. `start` must be new.
    pub fn new(start: Incarnation) -> Keeper {
        Keeper {
            start,
            starts: Vec::new(),
            promised: Ballot::default(),
            seen: Version(0),
            term: None,
            positions: Vec::new(),
            sizes: Vec::new(),
            entries_bytes: 0,
            is_erased: false,
        }
    }

    /// What to sync before this run first answers, and so before any term can seat it. An empty disk gets it with its first term.
    pub fn note_start(&mut self) -> Option<Record> {
        if self.term.is_none() {
            self.starts = vec![self.start];
        }
        (!self.starts.contains(&self.start)).then(|| {
            let starts = [self.last_starts(STARTS_MAX - 1), &[self.start]].concat();
            Record { promised: self.promised, seen: self.seen, starts, ..Record::default() }
        })
    }

    fn last_starts(&self, count: usize) -> &[Incarnation] {
        &self.starts[self.starts.len().saturating_sub(count)..]
    }

    /// What to sync and [apply](Keeper::apply) before the reply.
    pub fn decide(&self, request: &Request) -> Option<Record> {
        match request {
            Request::Promise { ballot, seen } if *ballot > self.promised => {
                Some(Record { promised: *ballot, seen: self.seen.max(*seen), ..Record::default() })
            }
            // A term names the runs that its repair found, and a later run may have forgotten a later promise.
            Request::Keep { term, chain, .. }
                if term.ballot >= self.promised && term.seats_start(self.start) =>
            {
                self.decide_to_keep(term, chain)
            }
            Request::Erase { term, up_to } => self.decide_to_erase(term, *up_to),
            _ => None,
        }
    }

    /// A majority have held all of its chain that was chosen, under a later term than its own.
    fn decide_to_erase(&self, published: &Term, up_to: Version) -> Option<Record> {
        let is_earlier = |own: &&Term| (own.ballot, own.step) < (published.ballot, published.step);
        let (own, tip) = (self.term.as_ref().filter(is_earlier)?, *self.positions.last()?);
        let checkpoint = Some(Checkpoint { position: tip, sealed: Default::default() });
        (!self.is_erased && self.positions[0].version < up_to).then(|| Record {
            promised: self.promised,
            seen: self.seen,
            term: Some(own.clone()),
            starts: self.starts.clone(),
            chain: Chain { checkpoint, entries: Vec::new() },
            is_whole: true,
        })
    }

    fn decide_to_keep(&self, term: &Term, chain: &Chain) -> Option<Record> {
        let own = self.term.as_ref().filter(|own| own.ballot == term.ballot);
        let own_tip = own.and(self.positions.last().copied());
        let is_news = |at: Position| own_tip.is_none() || at.version > self.positions[0].version;
        let checkpoint = chain.checkpoint.clone().filter(|it| is_news(it.position));
        let replacing = checkpoint.as_ref().map(|it| it.position);
        let replacing = replacing.filter(|at| own_tip.is_none_or(|tip| tip.version <= at.version));
        let mut tip = replacing.or(own_tip)?;
        let mut entries = chain.entries.clone();
        entries.retain(|entry| {
            let follows = entry.follows == tip;
            tip = if follows { entry.position } else { tip };
            follows
        });
        let newest = own.filter(|own| own.step >= term.step).unwrap_or(term);
        let record = Record {
            promised: term.ballot,
            // Whoever began the ballot has taken that into account.
            seen: if own.is_some() { self.seen } else { Version(0) },
            term: (replacing.is_some() || own != Some(newest)).then(|| newest.clone()),
            starts: if replacing.is_some() {
                self.last_starts(STARTS_ONCE_SEATED).to_vec()
            } else {
                Vec::new()
            },
            chain: Chain { checkpoint, entries },
            is_whole: replacing.is_some(),
        };
        (record.term.is_some() || record.chain != Chain::default()).then_some(record)
    }

    pub fn apply(&mut self, record: &Record) {
        (self.promised, self.seen) = (record.promised, record.seen);
        self.term = record.term.clone().or(self.term.take());
        if !record.starts.is_empty() {
            self.starts.clone_from(&record.starts);
        }
        if let Some(checkpoint) = &record.chain.checkpoint {
            self.positions.retain(|it| !record.is_whole && it.version > checkpoint.position.version);
            self.sizes.drain(..self.sizes.len() - self.positions.len());
            self.entries_bytes = self.sizes.iter().sum();
            self.positions.insert(0, checkpoint.position);
            self.is_erased = checkpoint.is_erased();
        }
        for entry in &record.chain.entries {
            self.sizes.push(entry.sealed.len() as u64);
            self.entries_bytes += entry.sealed.len() as u64;
        }
        self.positions.extend(record.chain.entries.iter().map(|entry| entry.position));
    }

    /// Without the chain that a [`Request::Fetch`] asks for, which is on the disk.
    pub fn reply(&self, request: &Request) -> Reply {
        let held = self.term.clone().zip(self.positions.last());
        let held = held.map(|(term, &tip)| Held {
            term,
            base: self.positions[0].version,
            entries_bytes: self.entries_bytes,
            tip,
        });
        let (start, starts) = (self.start, self.starts.clone());
        let status =
            Status { start, starts, promised: self.promised, seen: self.seen, held, ..Status::default() };
        let holds = match request {
            Request::Keep { term, tip, .. } => {
                term.seats_start(self.start)
                    && status.held_under(term.ballot).is_some_and(|held| held.term.step >= term.step)
                    && self.positions.iter().rev().any(|it| it == tip)
            }
            _ => false,
        };
        Reply { status, holds, chain: Chain::default() }
    }
}

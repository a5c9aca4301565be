//! Coordinators' leases: which coordinators are alive, and which versions they still use.
//!
//! Each coordinator has a *session*, a record that it *renews* twice a second, in a transaction that also reads all the
//! others. A record that stays the same for 6 of the reader's renewals is suspected, and after 30 it has expired and is
//! deleted.
//!
//! A lease is thus counted in the reader's own successful renewals. No clocks are compared, and no session expires
//! while etcd or the reader is away.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use berth_types::{Incarnation, Version, WorkerId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::store::Read;

pub(crate) const RENEW_EVERY: Duration = Duration::from_millis(500);
/// After this many the coordinator is no longer listed, and another takes over if it led the controller.
const MISSED_RENEWALS_SUSPECTED: u32 = 6;
/// After this many the coordinator's pins and unfinished commits are given up.
const MISSED_RENEWALS_EXPIRED: u32 = 30;
const SESSIONS_MAX: usize = 4096;
/// Release 0.2.1 takes a session without these bits for one of 0.2.0, and does not fence its coordinator.
const ID_PREFIX: u64 = 0xbe271;
const ID_DRAWN_BITS: u32 = 44;

/// One opening of the catalog.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId(pub u64);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub name: String,
    pub incarnation: Incarnation,
    /// Where other nodes call it.
    pub address: SocketAddr,
    pub http: String,
}

/// What a coordinator's probes of the workers have found, by which the others tell who leads.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// In a record that a build before feature version 4 has left.
    Unsaid,
    /// Its catalog is not known to be up to date.
    Unknown,
    /// Ascending. All of them if it has only just started.
    AllBut(Vec<WorkerId>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Session {
    pub id: SessionId,
    pub renewal: u64,
    pub oldest_pin: Version,
    pub oldest_load: Version,
    pub presence: Option<Presence>,
    /// Versions after `oldest_pin` that it has not pinned, and never will.
    pub unpinned: Vec<Range<Version>>,
    /// It comes last, where earlier builds pass it over. Those of feature version 4 put a list of their own after it.
    pub reach: Reach,
}

/// A session as it was read.
#[derive(Debug, Clone)]
pub(crate) struct ObservedSession {
    pub session: Session,
    /// As stored, in whatever format, for a guard to compare.
    pub record: Vec<u8>,
    missed_renewals: u32,
}

/// The sessions at one version of the log. One that opens later only ever uses later versions.
#[derive(Debug, Clone, Default)]
pub struct SessionList {
    pub version: Version,
    sessions: BTreeMap<SessionId, ObservedSession>,
}

impl Session {
    pub fn address(&self) -> Option<SocketAddr> {
        self.presence.as_ref().map(|it| it.address)
    }
}

impl SessionId {
    pub(crate) fn draw() -> SessionId {
        SessionId(ID_PREFIX << ID_DRAWN_BITS | rand::random_range(0..1 << ID_DRAWN_BITS))
    }

    pub(crate) fn key(self) -> String {
        format!("session/{:016x}", self.0)
    }
}

pub(crate) fn read_all() -> Read {
    Read { keys: "session/".into().."session0".into(), limit: SESSIONS_MAX }
}

impl SessionList {
    pub(crate) fn next(&self, version: Version, records: Vec<(Session, Vec<u8>)>) -> SessionList {
        let observe = |(session, record): (Session, Vec<u8>)| {
            let last = self.sessions.get(&session.id);
            let unchanged = last.filter(|last| last.session.renewal == session.renewal);
            let missed_renewals = unchanged.map_or(0, |last| last.missed_renewals + 1);
            (session.id, ObservedSession { session, record, missed_renewals })
        };
        SessionList { version, sessions: records.into_iter().map(observe).collect() }
    }

    pub fn contains(&self, session: SessionId) -> bool {
        self.sessions.contains_key(&session)
    }

    /// No live coordinator has pinned a version before this one, or will.
    pub fn oldest_pin(&self) -> Version {
        self.all().map(|observed| observed.session.oldest_pin).fold(self.version, Version::min)
    }

    /// Whether no live coordinator has pinned any of `versions`, or will.
    pub fn is_unpinned(&self, versions: &Range<Version>) -> bool {
        let covers = |gap: &Range<Version>| gap.start <= versions.start && versions.end <= gap.end;
        let spares = |ObservedSession { session, .. }: &ObservedSession| {
            versions.end <= session.oldest_pin || session.unpinned.iter().any(covers)
        };
        versions.end <= self.version && self.all().all(spares)
    }

    /// The runs of versions that no live coordinator has pinned, or will.
    pub fn unpinned(&self) -> Vec<Range<Version>> {
        let mut common = Vec::from([Version(0)..self.version]);
        for ObservedSession { session, .. } in self.all() {
            let own = session.unpinned.iter().cloned().chain([Version(0)..session.oldest_pin]);
            let both = own.cartesian_product(&common).map(|(a, b)| a.start.max(b.start)..a.end.min(b.end));
            common = both.filter(|gap| !gap.is_empty()).collect();
        }
        common
    }

    /// No load that is under way, or yet to come, stages by a bucket map older than this.
    pub fn oldest_load(&self) -> Version {
        self.all().map(|observed| observed.session.oldest_load).fold(self.version, Version::min)
    }

    /// By name.
    pub(crate) fn coordinators(&self) -> Vec<Presence> {
        self.reaches().into_iter().map(|(presence, _)| presence.clone()).collect()
    }

    /// Of the coordinators that have been heard from in the last few seconds, by name.
    pub fn reaches(&self) -> Vec<(&Presence, &Reach)> {
        let lately = self.all().filter(|observed| observed.missed_renewals < MISSED_RENEWALS_SUSPECTED);
        let mut all: Vec<_> =
            lately.filter_map(|it| Some((it.session.presence.as_ref()?, &it.session.reach))).collect();
        all.sort_by_key(|(presence, _)| &presence.name);
        all
    }

    pub(crate) fn expired(&self) -> impl Iterator<Item = &ObservedSession> {
        self.all().filter(|observed| observed.missed_renewals >= MISSED_RENEWALS_EXPIRED)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &ObservedSession> {
        self.sessions.values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{decode, encode};

    #[test]
    fn a_session_of_an_earlier_build_says_nothing_of_its_reach() {
        let session = |reach| Session {
            id: SessionId(1),
            renewal: 2,
            oldest_pin: Version(3),
            oldest_load: Version(4),
            presence: None,
            unpinned: vec![Version(5)..Version(6), Version(7)..Version(8)],
            reach,
        };
        let (mut earlier, later) =
            (encode(&session(Reach::Unsaid)), session(Reach::AllBut(vec![WorkerId(7)])));
        earlier.pop();
        assert_eq!(decode::<Session>(&earlier).unwrap(), session(Reach::Unsaid));
        assert!(encode(&later).starts_with(&earlier));
        assert_eq!(decode::<Session>(&encode(&later)).unwrap(), later);
        assert_eq!(decode::<Session>(&[encode(&later), vec![1, 0]].concat()).unwrap(), later);
    }
}

//! Which coordinators are alive, and what they still use.
//!
//! Each rewrites its own record at every beat and reads all the others. A lease is counted in the reader's
//! own successful beats, so no clock is compared, and nobody lapses while etcd or the reader is away.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use berth_plan::{Incarnation, Result, Version};
use serde::{Deserialize, Serialize};

use crate::store::{Read, decode};

pub(crate) const BEAT_EVERY: Duration = Duration::from_millis(500);
/// After these it is no longer listed, and another takes over the upkeep.
const MISSED_BEATS_SILENT: u32 = 6;
/// After these its pins and its unfinished commits are given up.
const MISSED_BEATS_LAPSED: u32 = 30;
const SESSIONS_MAX: usize = 4096;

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

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Session {
    pub id: SessionId,
    pub beat: u64,
    pub oldest_pin: Version,
    pub oldest_load: Version,
    pub presence: Option<Presence>,
}

/// The sessions at one version of the log. One that opens later only ever uses later versions.
#[derive(Debug, Clone, Default)]
pub struct Roll {
    pub version: Version,
    /// Each with the beats that it has missed.
    sessions: BTreeMap<SessionId, (Session, u32)>,
}

impl SessionId {
    pub(crate) fn key(self) -> String {
        format!("session/{:016x}", self.0)
    }
}

pub(crate) fn read_all() -> Read {
    Read { keys: "session/".into().."session0".into(), limit: SESSIONS_MAX }
}

impl Roll {
    pub(crate) fn next(&self, version: Version, records: &[Vec<u8>]) -> Result<Roll> {
        let mut sessions = BTreeMap::new();
        for record in records {
            let session: Session = decode(record)?;
            let unchanged = self.sessions.get(&session.id).filter(|(last, _)| last.beat == session.beat);
            sessions.insert(session.id, (session, unchanged.map_or(0, |(_, missed)| missed + 1)));
        }
        Ok(Roll { version, sessions })
    }

    pub fn contains(&self, session: SessionId) -> bool {
        self.sessions.contains_key(&session)
    }

    /// No live coordinator has pinned a version before this one, or will.
    pub fn oldest_pin(&self) -> Version {
        self.all().map(|session| session.oldest_pin).fold(self.version, Version::min)
    }

    /// No load that is under way, or yet to come, stages by a bucket map older than this.
    pub fn oldest_load(&self) -> Version {
        self.all().map(|session| session.oldest_load).fold(self.version, Version::min)
    }

    /// By name.
    pub(crate) fn coordinators(&self) -> Vec<Presence> {
        let heard = self.sessions.values().filter(|(_, missed)| *missed < MISSED_BEATS_SILENT);
        let mut all: Vec<Presence> = heard.filter_map(|(session, _)| session.presence.clone()).collect();
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all
    }

    pub(crate) fn lapsed(&self) -> impl Iterator<Item = &Session> {
        self.sessions
            .values()
            .filter(|(_, missed)| *missed >= MISSED_BEATS_LAPSED)
            .map(|(session, _)| session)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Session> {
        self.sessions.values().map(|(session, _)| session)
    }
}

//! A repair may copy the catalog for minutes. Statements wait for it on every coordinator, and no other repair outbids it.
//!
//! Its coordinator says so by a *note* in the store, which changes with each renewal of its lease.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::SessionId;
use crate::copies::Copies;
use crate::format::{Stored, decode, encode};
use crate::sessions::Session;
use crate::store::{Read, Write};

const KEY: &str = "progress";
/// A quicker repair is not worth a note.
const SLOW_AFTER: Duration = Duration::from_millis(250);
/// By then a coordinator that renews nothing is suspected.
const NOTE_LASTS: Duration = Duration::from_secs(3);
/// Statements wait so long after a copy, for the rest of its repair.
const PATIENCE: Duration = Duration::from_secs(5);
/// And as long after another's note has lapsed, for the repair that was put off.
const PATIENCE_FOR_AN_HEIR: Duration = NOTE_LASTS.saturating_add(PATIENCE);
/// A repair ends with a majority. Its copies to the others still fill the link, and count for so many times as long as it took.
const TRAILING_COPIES_FACTOR: u32 = 2;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Note {
    session: SessionId,
    renewal: u64,
}

impl Stored for Note {}

#[derive(Default)]
pub(crate) struct Progress {
    pub copies: Copies,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When this coordinator's last repair claimed its ballot, unless it failed, and when it ended.
    repair: Option<(Instant, Option<Instant>)>,
    /// When that was last found to be copying.
    own_at: Option<Instant>,
    /// None before the first renewal.
    last_read: Option<Option<Note>>,
    /// When another coordinator's note last changed.
    others_at: Option<Instant>,
}

impl Progress {
    pub fn begin(&self) {
        let state = &mut *self.state.lock();
        state.repair = Some((Instant::now(), None));
        // Those who have waited for a coordinator that died in its copy now wait for this one's.
        if state.others_at.is_some_and(|at| at.elapsed() < PATIENCE_FOR_AN_HEIR) {
            state.own_at = Some(Instant::now());
        }
    }

    /// It does nothing for a repair that has claimed no ballot. One that was outbid `goes_on` elsewhere.
    pub fn end(&self, goes_on: bool) {
        let state = &mut *self.state.lock();
        if let Some((began, None)) = state.repair {
            state.repair = goes_on.then(|| (began, Some(Instant::now())));
            state.own_at = state.own_at.filter(|_| goes_on);
        }
    }

    /// Whether a repair is copying the catalog, here or elsewhere, or just was.
    pub fn is_being_made(&self) -> bool {
        self.is_copying();
        let state = self.state.lock();
        state.own_at.is_some_and(|at| at.elapsed() < PATIENCE)
            || state.others_at.is_some_and(|at| at.elapsed() < PATIENCE_FOR_AN_HEIR)
    }

    /// How long another coordinator's repair may be slow and not be heard of, if the last one here `took` so long.
    pub fn unheard_for(took: Duration) -> Duration {
        took.min(SLOW_AFTER) * 2
    }

    pub fn is_another_copying(&self) -> bool {
        self.state.lock().others_at.is_some_and(|at| at.elapsed() < NOTE_LASTS)
    }

    /// To go with this renewal.
    pub fn note(&self, session: &Session) -> Option<Write> {
        self.is_copying()
            .then(|| Write::Put(KEY.into(), encode(&Note { session: session.id, renewal: session.renewal })))
    }

    pub fn read() -> Read {
        Read::one(KEY)
    }

    /// Takes what that read has found.
    pub fn hear(&self, own: SessionId, found: &[Vec<u8>]) {
        let (note, mut state) = (found.first().and_then(|it| decode::<Note>(it).ok()), self.state.lock());
        let has_changed = state.last_read.replace(note).is_some_and(|last| last != note);
        if has_changed && note.is_some_and(|note| note.session != own) {
            state.others_at = Some(Instant::now());
        }
    }

    fn is_copying(&self) -> bool {
        let counts = |(began, ended): (Instant, Option<Instant>)| {
            began.elapsed() > SLOW_AFTER
                && ended.is_none_or(|ended| ended.elapsed() < (ended - began) * TRAILING_COPIES_FACTOR)
        };
        let mut state = self.state.lock();
        let is_copying = state.repair.is_some_and(counts) && self.copies.is_any_under_way();
        if is_copying {
            state.own_at = Some(Instant::now());
        }
        is_copying
    }
}

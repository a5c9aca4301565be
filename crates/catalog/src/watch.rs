//! A coordinator of feature version 5 may confirm a commit that only etcd has. If etcd then goes back, no disk has a trace of it.
//!
//! So while the catalog is [shared](crate::sharing), upgraded coordinators keep a *watch* in the store: which such coordinators
//! run, and etcd's last election. Disks go back only before an election. A watch that is found to have missed one cannot vouch for
//! the store. Then only those coordinators can, if they still run, or else an operator.

use berth_types::Result;
use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::format::{Stored, decode, encode};
use crate::sessions::{self, Session};
use crate::store::{Read, Store, Transaction, Write, only};

const KEY: &str = "watch";
/// A session does not say what its build is, so this build's ids begin with these bits.
const ID_PREFIX: u64 = 0xbe271;
const ID_DRAWN_BITS: u32 = 44;

#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    election: u64,
    earlier: Vec<SessionId>,
}

impl Stored for Watch {}

pub(crate) fn draw_session_id() -> SessionId {
    SessionId(ID_PREFIX << ID_DRAWN_BITS | rand::random_range(0..1 << ID_DRAWN_BITS))
}

impl Watch {
    /// With all sessions, as they are at the same moment.
    pub async fn read(store: &dyn Store) -> Result<(Option<Watch>, Vec<Session>)> {
        let reply = store.transact(Transaction::reading(vec![Read::one(KEY), sessions::read_all()])).await?;
        let sessions = reply[1].iter().map(|record| decode(record)).collect::<Result<_>>()?;
        Ok((reply[0].first().map(|watch| decode(watch)).transpose()?, sessions))
    }

    /// The coordinators whose last commits the store may have lost unseen.
    pub fn unwatched(&self, store: &dyn Store) -> &[SessionId] {
        if store.last_election() == Some(self.election) { &[] } else { &self.earlier }
    }

    /// `is_sound` says whether the store is known to have lost nothing so far.
    pub async fn renew(store: &dyn Store, is_sound: impl Fn() -> bool) -> Result<()> {
        let Some(election) = store.last_election() else { return Ok(()) };
        let (last, sessions) = Watch::read(store).await?;
        let earlier =
            Vec::from_iter(sessions.iter().map(|it| it.id).filter(|id| id.0 >> ID_DRAWN_BITS != ID_PREFIX));
        let (last, next) = (last.map(|last| encode(&last)), encode(&Watch { election, earlier }));
        if last.as_ref() != Some(&next) && is_sound() {
            let put = Transaction::writing(vec![Write::Put(KEY.into(), next)]);
            store.transact(Transaction { guard: Some((KEY.into(), last)), ..put }).await?;
        }
        Ok(())
    }

    /// An operator has vouched for the store.
    pub async fn end(store: &dyn Store) -> Result<()> {
        store.transact(Transaction::writing(vec![Write::Delete(only(KEY))])).await.map(drop)
    }
}

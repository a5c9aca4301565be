//! A coordinator of feature version 5 may confirm a commit that only etcd has. If etcd then goes back, no disk has a trace of it.
//!
//! So while the catalog is [shared](crate::sharing), upgraded coordinators keep a *watch* in the store: which such coordinators
//! run, and etcd's last election. Disks go back only before an election. A watch that is found to have missed one cannot vouch for
//! the store. Then only those coordinators can, if they still run, or else an operator.
//!
//! The key belongs to one upgrade from feature version 5, and ends with it. No earlier build reads it.

use std::net::SocketAddr;

use berth_keepers::Position;
use berth_types::{Result, Version};
use serde::{Deserialize, Serialize};

use crate::format::{self, Stored, decode, encode};
use crate::log::{TIP, WATCH};
use crate::sessions::{self, Session};
use crate::store::{Read, Store, Transaction, Write, only, unseal};
use crate::{KeepersConfig, SessionId, Snapshot};

/// Only a coordinator of feature version 5 writes this snapshot into its folder, once a second.
const SPARE: &str = "spare-catalog";

#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    election: u64,
    earlier: Vec<SessionId>,
    /// Where the upgraded coordinators are.
    watchers: Vec<SocketAddr>,
    /// The store's tip when they last changed.
    since: Version,
}

impl Stored for Watch {
    const FORMAT: u8 = format::NAMED;
}

impl Watch {
    /// With all sessions and the store's tip, as they are at the same moment.
    pub async fn read(store: &dyn Store) -> Result<(Option<Watch>, Vec<Session>, Version)> {
        let reads = vec![Read::one(WATCH), sessions::read_all(), Read::one(TIP)];
        let reply = store.transact(Transaction::reading(reads)).await?;
        let sessions = reply[1].iter().map(|record| decode(record)).collect::<Result<_>>()?;
        let tip = reply[2].first().map(|tip| decode::<Position>(tip)).transpose()?.unwrap_or_default();
        Ok((reply[0].first().map(|watch| decode(watch)).transpose()?, sessions, tip.version))
    }

    /// The coordinators whose last commits the store may have lost unseen.
    pub fn unwatched(&self, store: &dyn Store) -> &[SessionId] {
        if store.last_election() == Some(self.election) { &[] } else { &self.earlier }
    }

    /// `is_sound` says whether the store is known to have lost nothing so far.
    pub async fn renew(store: &dyn Store, is_sound: impl Fn() -> bool) -> Result<()> {
        let Some(election) = store.last_election() else { return Ok(()) };
        let (last, sessions, tip) = Watch::read(store).await?;
        let (earlier, upgraded): (Vec<_>, Vec<_>) =
            sessions.iter().partition(|it| it.id.is_of_earlier_build());
        let watchers = Vec::from_iter(upgraded.into_iter().filter_map(Session::address));
        let since = last.as_ref().filter(|last| last.watchers == watchers).map_or(tip, |last| last.since);
        let earlier = earlier.into_iter().map(|it| it.id).collect();
        let (last, next) =
            (last.map(|last| encode(&last)), encode(&Watch { election, earlier, watchers, since }));
        if last.as_ref() != Some(&next) && is_sound() {
            let put = Transaction::writing(vec![Write::Put(WATCH.into(), next)]);
            store.transact(Transaction { guard: Some((WATCH.into(), last)), ..put }).await?;
        }
        Ok(())
    }

    /// Called at a start. An upgrade is over once an earlier build has taken the place of every watcher.
    pub async fn end_if_rolled_back(store: &dyn Store, config: &KeepersConfig) -> Result<()> {
        let (Some(watch), sessions, _) = Watch::read(store).await? else { return Ok(()) };
        // The session of the last run here may have expired.
        let spare = tokio::fs::read(config.data_dir.join(SPARE)).await.ok();
        let spare = spare.and_then(|it| decode::<Snapshot>(&unseal(vec![vec![it]])?[0][0]).ok());
        let has_gone_back = |&address: &SocketAddr| {
            sessions.iter().any(|it| {
                it.id.is_of_earlier_build()
                    && it.address() == Some(address)
                    && !watch.earlier.contains(&it.id)
            }) || address == config.address && spare.as_ref().is_some_and(|it| it.version > watch.since)
        };
        if !watch.watchers.is_empty() && watch.watchers.iter().all(has_gone_back) {
            let end = Transaction::writing(vec![Watch::end()]);
            store.transact(Transaction { guard: Some((WATCH.into(), Some(encode(&watch)))), ..end }).await?;
        }
        Ok(())
    }

    pub fn end() -> Write {
        Write::Delete(only(WATCH))
    }
}

//! Refuses a change that the store, or too many keepers, have no room for. Once it were in the store, it would hold up every later one.

use berth_protocol::keepers::MakeRoom;
use berth_types::{Code, Error, Result};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use tokio::time::timeout;

use super::Publisher;
use crate::room::encoded_bytes;
use crate::site::{CALL_TIME_MAX, SILENCE_MAX};
use crate::{Change, Edit, SavedChange};

/// Of a full keeper's room, what is left to upkeep and to changes that free disks. Any other keeper has twice that.
const RESERVE_BYTES: u64 = 128 << 10;
/// More than a keeper adds to a change.
const FRAME_BYTES: u64 = 1 << 10;

impl Publisher {
    /// Goes by what they have last said. It adds to `batch_bytes`.
    pub fn check_room(&self, change: &Change, batch_bytes: &mut u64) -> Result<()> {
        let bytes = *batch_bytes + encoded_bytes(change) as u64;
        match self.site.log.store.room() {
            Some(room) if !may_take_reserve(change) => room.check_growth(bytes)?,
            Some(room) if matches!(change, Change::Commit(commit) if !commit.edits.iter().any(frees)) => {
                room.check_deletion(bytes)?
            }
            _ => {}
        }
        if self.site.rooms.lock().values().any(Option::is_some) {
            self.check_keepers_room(bytes + bytes_to_leave(change))?;
        }
        *batch_bytes = bytes;
        Ok(())
    }

    fn check_keepers_room(&self, needed: u64) -> Result<()> {
        let (keepers, rooms) = (self.keepers(), self.site.rooms.lock());
        let is_full = |name: &&String| rooms.get(*name).copied().flatten().is_some_and(|room| room < needed);
        let full = keepers.iter().filter(is_full).collect_vec();
        if !full.is_empty() && 2 * full.len() >= keepers.len() {
            return Err(too_full(&full));
        }
        Ok(())
    }

    /// A keeper finds out that its disk is full only when its log must grow. So it is asked before a large entry.
    pub(super) async fn make_room(&self, change: &Change, bytes: usize) -> Result<()> {
        if bytes as u64 <= RESERVE_BYTES {
            return Ok(());
        }
        let (Some(term), Some(config)) = (self.state.lock().term.clone(), &self.site.config) else {
            return Ok(());
        };
        let (call, mut replies) = (MakeRoom { bytes: bytes as u32 }, FuturesUnordered::new());
        for seat in term.seats() {
            let reply = timeout(CALL_TIME_MAX, config.network.peer(seat.address).call(&call, SILENCE_MAX));
            replies.push(reply.map(move |reply| (&seat.name, reply)));
        }
        let (keepers, mut full, mut ready) = (replies.len(), Vec::new(), 0);
        while 2 * ready <= keepers
            && let Some((name, reply)) = replies.next().await
        {
            let Ok(Ok(Ok(left))) = reply else { continue };
            match left.is_some_and(|left| left < bytes_to_leave(change)) {
                true => full.push(name),
                false => ready += 1,
            }
        }
        match 2 * ready > keepers || full.is_empty() {
            true => Ok(()),
            false => Err(too_full(&full)),
        }
    }
}

fn too_full(keepers: &[&String]) -> Error {
    Code::DiskFull.error(format!(
        "the disks of {} are too full to keep the catalog's log: free some room there, or drop a table with PURGE",
        keepers.iter().sorted().join(", ")
    ))
}

fn bytes_to_leave(change: &Change) -> u64 {
    if may_take_reserve(change) { FRAME_BYTES } else { RESERVE_BYTES }
}

fn frees(edit: &Edit) -> bool {
    matches!(edit, Edit::Drop(_) | Edit::Purge(_) | Edit::Expire { .. })
}

fn may_take_reserve(change: &Change) -> bool {
    match change {
        Change::Commit(commit) => {
            commit.edits.iter().any(frees) || commit.tables.iter().any(|it| it.deletes_at_s.is_some())
        }
        Change::Draft { .. } | Change::Saved(SavedChange::Save { .. }) => false,
        Change::Batch(changes) => changes.iter().all(may_take_reserve),
        _ => true,
    }
}

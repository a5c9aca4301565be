//! What is served, and what is refused, while too few keepers can take an entry.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use berth_keepers::{STANDING_LASTS, Site as _, Standing, read_in_outage, standing};
use berth_types::{Code, Result};
use itertools::Itertools;
use tokio::time::Instant;

use super::Publisher;
use crate::log::Applied;
use crate::room::encoded_bytes;
use crate::site::SILENCE_MAX;
use crate::{Change, Edit, SavedChange};

/// A sole writer that reaches too few keepers goes on answering, for so many times as long as it has waited for them.
const SILENCE_BELIEVED: u32 = 10;
/// Less than etcd takes to stop, start and elect a leader.
const RESTART_TIME_MIN: Duration = Duration::from_millis(250);
/// Of a full keeper's room, what is left to upkeep and to changes that free disks.
const RESERVE_BYTES: u64 = 128 << 10;
/// More than a keeper adds to a change.
const FRAME_BYTES: u64 = 1 << 10;

/// By both clocks, since either may stand still while a machine is suspended.
#[derive(Clone, Copy)]
pub(super) struct Expiry(Instant, SystemTime);

impl Expiry {
    fn after(time: Duration) -> Expiry {
        Expiry(Instant::now() + time, SystemTime::now() + time)
    }

    /// Until then the store cannot have gone back, and been borne out.
    pub fn of_store() -> Expiry {
        Expiry::after(RESTART_TIME_MIN)
    }

    pub fn is_ahead(self) -> bool {
        Instant::now() < self.0 && SystemTime::now() < self.1
    }
}

impl Publisher {
    /// Whether an embedded store's writer may go on answering from what it has.
    pub(super) async fn renew_standing(&self) -> bool {
        let (term, followed) = (self.state.lock().term.clone(), Expiry::after(STANDING_LASTS));
        let Some(term) = term else { return false };
        let began = Instant::now();
        let expiry = match standing(&self.site, &term).await {
            Standing::Followed => followed,
            Standing::Challenged => return false,
            Standing::Unknown => {
                Expiry::after(STANDING_LASTS + began.elapsed().min(SILENCE_MAX) * SILENCE_BELIEVED)
            }
        };
        self.state.lock().standing = Some(expiry);
        self.check().is_ok()
    }

    /// Whether the cached snapshot has all that was published before the call.
    pub(super) async fn read_in_outage(&self) -> Result<bool> {
        let (term, has_found_loss) = {
            let state = self.state.lock();
            (state.term.clone(), state.has_found_loss)
        };
        let may_read = !has_found_loss && !self.site.log.store.is_exclusive() && self.check().is_ok();
        let Some(term) = term.filter(|_| may_read) else { return Ok(false) };
        let read = read_in_outage(&self.site, &term, self.site.log.published().position).await?;
        Ok(read.inspect(|catalog| self.publish(Some(term), catalog)).is_some() && self.check().is_ok())
    }

    /// Asked before a chosen version is published. If the store went back while the keepers were taking it, they may have
    /// borne that store out to another coordinator, which would read it in an outage.
    pub(super) async fn is_still_stored(&self, chosen: &Arc<Applied>, read: Expiry) -> Result<bool> {
        let version = chosen.position.version;
        Ok(read.is_ahead()
            || version <= self.site.log.cached().version
            || self.site.read().await?.is_some_and(|it| it.tip.position.version >= version))
    }

    /// Refuses a change that too few keepers have room for, before its outcome can be in doubt. It adds to `batch_bytes`.
    pub fn check_room(&self, change: &Change, batch_bytes: &mut u64) -> Result<()> {
        if self.site.rooms.lock().values().all(Option::is_none) {
            return Ok(());
        }
        let (keepers, bytes) = (self.keepers(), *batch_bytes + encoded_bytes(change) as u64);
        let needed = bytes + if may_take_reserve(change) { FRAME_BYTES } else { RESERVE_BYTES };
        let rooms = self.site.rooms.lock();
        let is_full = |name: &&String| rooms.get(*name).copied().flatten().is_some_and(|room| room < needed);
        let full = keepers.iter().filter(is_full).collect_vec();
        if !full.is_empty() && 2 * full.len() >= keepers.len() {
            return Err(Code::DiskFull.error(format!(
                "the disks of {} are too full to keep the catalog's log: free some room there, or drop a table with PURGE",
                full.iter().join(", ")
            )));
        }
        *batch_bytes = bytes;
        Ok(())
    }
}

fn may_take_reserve(change: &Change) -> bool {
    let frees = |edit: &Edit| matches!(edit, Edit::Drop(_) | Edit::Purge(_) | Edit::Expire { .. });
    match change {
        Change::Commit(commit) => {
            commit.edits.iter().any(frees) || commit.tables.iter().any(|it| it.deletes_at_s.is_some())
        }
        Change::Draft { .. } | Change::Saved(SavedChange::Save { .. }) => false,
        _ => true,
    }
}

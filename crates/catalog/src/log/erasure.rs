//! Gets a purge's values out of the store. Each commit's entry has the ranges of its rows, which of one row are its values.
//!
//! That takes two checkpoints, since each trims the log only up to the one before.

use std::time::Duration;

use berth_types::{Result, Version};
use tokio::time::Instant;

use super::{Log, Record, entry_key};
use crate::format::decode;
use crate::store::{Read, Transaction};

/// Between those checkpoints. Readers that are a little behind catch up, and many purges share the cost.
const PAUSE: Duration = Duration::from_secs(14);

#[derive(Default, Clone, Copy)]
pub(super) struct Erasure {
    /// The store is known to have nothing from before this version.
    reached: Option<Version>,
    /// Later purges wait their turn, or they could put this one off for ever.
    aim: Option<Version>,
    paused_at: Option<Instant>,
}

impl Log {
    /// As far as this coordinator has seen to it. The keepers are then to drop the entries up to there too.
    pub fn erased_up_to(&self) -> Version {
        self.erasure.lock().reached.unwrap_or_default()
    }

    /// Says whether a checkpoint is due after the `last`. Once none is, it has the store drop what was trimmed.
    pub(super) async fn pursue_erasure(&self, erased_at: Option<Version>, last: Version) -> Result<bool> {
        if self.erasure.lock().reached == erased_at {
            return Ok(false);
        }
        let aim = Some(*self.erasure.lock().aim.get_or_insert(erased_at.unwrap_or_default()));
        let first = Read { keys: entry_key(Version(0))..entry_key(last), limit: 1 };
        let reply = self.store.transact(Transaction::reading(vec![first])).await?;
        let first = reply[0].first().map(|entry| decode::<Record>(entry)).transpose()?;
        if Some(first.map_or(last, |record| record.position.version)) >= aim {
            match self.store.drop_deleted().await {
                Ok(()) => *self.erasure.lock() = Erasure { reached: aim, ..Erasure::default() },
                // On a full disk, checkpoints must go on.
                Err(error) => {
                    tracing::warn!(%error, "cannot rewrite the catalog after a purge, and will try again")
                }
            }
            return Ok(false);
        }
        let paused_at = &mut self.erasure.lock().paused_at;
        let is_due = paused_at.take_if(|at| at.elapsed() >= PAUSE).is_some();
        paused_at.get_or_insert_with(Instant::now);
        Ok(is_due)
    }
}

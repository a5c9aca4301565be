//! When the log gets a checkpoint, and how far it is then trimmed.

use std::time::Duration;

use berth_types::{Result, Version};
use tokio::time::Instant;

use super::chunks::chunks_key;
use super::{CHECKPOINT, Log, Record, entry_key, rewritten};
use crate::format::decode;
use crate::store::{Transaction, Write};

/// Longer than etcd keeps a replaced checkpoint in its history, so that these never fill it themselves.
const SQUEEZE_EVERY: Duration = Duration::from_secs(15);

impl Log {
    /// Writes a checkpoint if the last one is at least `entries` versions old, and trims the log up to that last one.
    /// So a coordinator that is still loading it, or is a little behind, finds all that it needs.
    ///
    /// It also waits for a few changes for each table, so that a change's part of the cost does not grow with the catalog.
    pub async fn checkpoint(&self, entries: u64) -> Result<()> {
        let record = self.read_one(CHECKPOINT).await?;
        let (last, newest) = (decode::<Record>(&record)?.position.version, self.newest.load_full());
        // Another coordinator has led meanwhile.
        if newest.position.version < last {
            return Ok(());
        }
        let weight = {
            let mut checkpointed = self.checkpointed.lock();
            if checkpointed.0 != last || checkpointed.1 > newest.weight {
                *checkpointed = (last, newest.weight);
            }
            newest.weight - checkpointed.1
        };
        let versions = newest.position.version.0 - last.0;
        let is_short = versions < entries || weight.max(versions) < newest.changes_per_checkpoint();
        let mut is_due = self.pursue_erasure(newest.snapshot.erased_at, last).await? || !is_short;
        let mut trim = Transaction::writing(trim_before(last).into());
        trim.guards.push((CHECKPOINT.into(), Some(record)));
        // A store that is short of room is trimmed at once, and gets a checkpoint whenever one would let more go.
        if self.store.room().is_some_and(|room| room.is_short()) {
            self.store.transact(trim.clone()).await?;
            is_due = versions > 0 && self.may_squeeze();
        }
        if !is_due {
            return Ok(());
        }
        // While a version's entry is in the log, so are all that follow it.
        let key = entry_key(newest.position.version);
        let entry = self.read_one(&key).await?;
        if decode::<Record>(&entry)?.position != newest.position {
            return Err(rewritten());
        }
        trim.guards.push((key, Some(entry)));
        let bytes = newest.encode().await?;
        if self.store.room().is_some_and(|room| !room.fits_checkpoint(bytes.len() as u64)) {
            tracing::warn!(
                bytes = bytes.len(),
                "etcd has no room for a checkpoint, so its log is not trimmed or purged: drop tables, or raise `quota`"
            );
            return Ok(());
        }
        self.put_checkpoint(newest.position, bytes, trim).await.map(drop)
    }

    fn may_squeeze(&self) -> bool {
        let mut squeezed_at = self.squeezed_at.lock();
        let is_time = squeezed_at.is_none_or(|at| at.elapsed() >= SQUEEZE_EVERY);
        if is_time {
            *squeezed_at = Some(Instant::now());
        }
        is_time
    }
}

fn trim_before(version: Version) -> [Write; 2] {
    [
        Write::Delete(entry_key(Version(0))..entry_key(version)),
        Write::Delete(chunks_key(Version(0))..chunks_key(version)),
    ]
}

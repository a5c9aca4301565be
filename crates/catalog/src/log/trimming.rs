//! When the log gets a checkpoint, and how far it is then trimmed.

use std::time::Duration;

use berth_types::{Error, Result, Version};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::chunks::chunks_key;
use super::{Applied, CHECKPOINT, Log, Record, entry_key, rewritten};
use crate::format::{decode, encode};
use crate::store::{Transaction, Write};

/// Longer than etcd keeps a replaced checkpoint in its history, so that these never fill it themselves.
const SQUEEZE_EVERY: Duration = Duration::from_secs(15);

impl Log {
    /// Writes a checkpoint if the last one is at least `entries` versions old, and trims the log up to that last one.
    /// So a coordinator that is still loading it, or is a little behind, finds all that it needs.
    ///
    /// It also waits for a few changes for each table, so that a change's part of the cost does not grow with the catalog.
    pub async fn checkpoint(&self, entries: u64) -> Result<()> {
        let newest = self.newest.load_full();
        let record = self.read_one(CHECKPOINT).await?;
        let last = decode::<Record>(&record)?.position.version;
        let weight = {
            let mut checkpointed = self.checkpointed.lock();
            if checkpointed.0 != last || checkpointed.1 > newest.weight {
                *checkpointed = (last, newest.weight);
            }
            newest.weight - checkpointed.1
        };
        let versions = newest.position.version.0.saturating_sub(last.0);
        let is_short = versions < entries || weight.max(versions) < newest.changes_per_checkpoint();
        if !self.pursue_erasure(newest.snapshot.erased_at, last).await?
            && is_short
            && !self.squeeze(record, last, &newest).await?
        {
            return Ok(());
        }
        // The guard: while a version's entry is in the log, so are all that follow it.
        let key = entry_key(newest.position.version);
        let entry = self.read_one(&key).await?;
        if decode::<Record>(&entry)?.position != newest.position {
            return Err(rewritten());
        }
        let checkpoint = self.store_checkpoint(&newest).await?;
        let mut writes = vec![Write::Put(CHECKPOINT.into(), encode(&checkpoint))];
        writes.extend(trim_before(last));
        let (guard, requires) = (Some((key, Some(entry))), checkpoint.last_chunk());
        self.store.transact(Transaction { requires, guard, writes, reads: Vec::new() }).await.map(drop)
    }

    /// A store that is short of room has the log trimmed up to the `last` checkpoint, which has stood since the call before.
    /// Says whether another checkpoint would let more go.
    async fn squeeze(&self, record: Vec<u8>, last: Version, newest: &Applied) -> Result<bool> {
        let Some(room) = self.store.room().filter(|room| room.is_short()) else { return Ok(false) };
        let guard = Some((CHECKPOINT.into(), Some(record)));
        self.store.transact(Transaction { guard, ..Transaction::writing(trim_before(last).into()) }).await?;
        let is_due = newest.position.version > last
            && self.squeezed_at.lock().is_none_or(|at| at.elapsed() >= SQUEEZE_EVERY);
        if !is_due {
            return Ok(false);
        }
        *self.squeezed_at.lock() = Some(Instant::now());
        // The chunks of one that does not fit would stay.
        let snapshot = newest.snapshot.clone();
        let bytes = spawn_blocking(move || encode(&*snapshot).len()).await.map_err(Error::internal)?;
        Ok(room.fits_with_reserve(bytes as u64))
    }
}

fn trim_before(version: Version) -> [Write; 2] {
    [
        Write::Delete(entry_key(Version(0))..entry_key(version)),
        Write::Delete(chunks_key(Version(0))..chunks_key(version)),
    ]
}

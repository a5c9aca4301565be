//! Writes and loads the checkpoint.
//!
//! A log has a *gap* if what leads from its checkpoint to its tip has been trimmed. 0.3.0 could leave one. Whoever cannot
//! read past a gap finds the store as good as empty, and repairs it from the keepers.

use std::sync::Arc;

use berth_keepers::Position;
use berth_types::{Error, Result, Version};
use tokio::task::spawn_blocking;

use super::chunks::chunk_keys;
use super::{Applied, CHECKPOINT, Log, Payload, Record, TERM, TIP, Tail, entry_key};
use crate::format::{decode, encode};
use crate::store::{Read, Reply, Transaction, Write};

impl Applied {
    pub(super) async fn encode(&self) -> Result<Vec<u8>> {
        let snapshot = self.snapshot.clone();
        spawn_blocking(move || encode(&*snapshot)).await.map_err(Error::internal)
    }
}

impl Log {
    /// Makes `transaction`, with one more write: the checkpoint `bytes`, which are the catalog `at` that position.
    pub(super) async fn put_checkpoint(
        &self,
        at: Position,
        bytes: Vec<u8>,
        mut transaction: Transaction,
    ) -> Result<Reply> {
        // Under a nonce of its own, since the change that made this version may have chunks too.
        let position = Position { nonce: rand::random(), ..at };
        let record = Record { position, previous_nonce: at.nonce, payload: Payload::of(&bytes) };
        transaction.requires = record.last_chunk();
        transaction.writes.push(Write::Put(CHECKPOINT.into(), encode(&record)));
        let putting = async {
            self.store_chunks(position, &bytes).await?;
            self.store.transact(transaction).await
        };
        let outcome = putting.await;
        if let Err(error) = self.delete_unused_chunks(&record).await {
            tracing::debug!(%error, "chunks that are not in use may stay until the log is trimmed");
        }
        outcome
    }

    /// Those of a checkpoint that has failed would take the next one's room. Without them it cannot arrive late, either.
    async fn delete_unused_chunks(&self, checkpoint: &Record) -> Result<()> {
        if checkpoint.last_chunk().is_none() {
            return Ok(());
        }
        let stored = self.read_value(CHECKPOINT).await?;
        if stored != Some(encode(checkpoint)) {
            let writes = vec![Write::Delete(chunk_keys(checkpoint.position))];
            let guards = vec![(CHECKPOINT.into(), stored)];
            self.store.transact(Transaction { guards, ..Transaction::writing(writes) }).await?;
        }
        Ok(())
    }

    /// None if the log has a gap.
    pub(super) async fn load_checkpoint(&self) -> Result<Option<Arc<Applied>>> {
        let stored = self.read_one(CHECKPOINT).await?;
        if self.find_gap_after(&stored).await?.is_some() {
            return Ok(None);
        }
        let record: Record = decode(&stored)?;
        let position = Position { nonce: record.previous_nonce, ..record.position };
        let bytes = self.load_payload(&record).await?;
        let snapshot = spawn_blocking(move || decode(&bytes)).await.map_err(Error::internal)??;
        Ok(Some(Arc::new(Applied::new(position, Arc::new(snapshot)))))
    }

    /// None unless the log has a gap.
    pub async fn tip_past_gap(&self) -> Result<Option<Position>> {
        let Some(checkpoint) = self.read_value(CHECKPOINT).await? else { return Ok(None) };
        self.find_gap_after(&checkpoint).await
    }

    /// The same, if this is still the checkpoint. Without keepers nothing could fill a gap, so it is left to fail a read.
    async fn find_gap_after(&self, checkpoint: &[u8]) -> Result<Option<Position>> {
        let record: Record = decode(checkpoint)?;
        let next = Version(record.position.version.0 + 1);
        let keys = [TIP.into(), TERM.into(), entry_key(next), CHECKPOINT.into()].into_iter();
        let reads = keys.chain(record.last_chunk()).map(|key| Read::one(&key)).collect();
        let reply = self.store.transact(Transaction::reading(reads)).await?;
        let (is_current, lacks_chunks) = (reply[3] == [checkpoint], reply.get(4).is_some_and(Vec::is_empty));
        let Tail { tip: Some(tip), term: Some(term), records } = Tail::of(reply)? else { return Ok(None) };
        if !(is_current && (lacks_chunks || tip.version >= next && records.is_empty())) {
            return Ok(None);
        }
        self.note_keys(&term);
        Ok(Some(tip))
    }
}

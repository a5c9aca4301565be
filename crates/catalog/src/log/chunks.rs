//! A change or a snapshot that is too large for one request goes to the store in *chunks*, before the record that names them.
//!
//! The store may go back between any two requests. So each chunk is written only if the one before it is there, and the
//! record only if the last is.

use std::ops::Range;

use berth_keepers::Position;
use berth_types::{Result, Version};

use super::{Log, Payload, Record};
use crate::store::{Transaction, Write};

/// etcd takes 1.5 MiB in a request, and stalls its other clients while it does.
const CHUNK_BYTES: usize = 512 << 10;

impl Payload {
    pub(super) fn of(bytes: &[u8]) -> Payload {
        match bytes.len() <= CHUNK_BYTES {
            true => Payload::Inline(bytes.to_vec()),
            false => Payload::Chunks(bytes.len().div_ceil(CHUNK_BYTES)),
        }
    }
}

impl Record {
    /// What the transaction that writes this record requires.
    pub(super) fn last_chunk(&self) -> Option<String> {
        match self.payload {
            Payload::Inline(_) => None,
            Payload::Chunks(chunks) => Some(chunk_key(self.position, chunks - 1)),
        }
    }
}

impl Log {
    pub(super) async fn store_chunks(&self, position: Position, bytes: &[u8]) -> Result<()> {
        if bytes.len() <= CHUNK_BYTES {
            return Ok(());
        }
        for (index, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
            let write = Write::Put(chunk_key(position, index), chunk.to_vec());
            let requires = index.checked_sub(1).map(|before| chunk_key(position, before));
            self.store.transact(Transaction { requires, ..Transaction::writing(vec![write]) }).await?;
        }
        Ok(())
    }

    pub(super) async fn load_payload(&self, record: &Record) -> Result<Vec<u8>> {
        let chunks = match &record.payload {
            Payload::Inline(bytes) => return Ok(bytes.clone()),
            Payload::Chunks(chunks) => *chunks,
        };
        let mut bytes = Vec::new();
        for index in 0..chunks {
            bytes.extend(self.read_one(&chunk_key(record.position, index)).await?);
        }
        Ok(bytes)
    }
}

pub(super) fn chunks_key(version: Version) -> String {
    format!("chunk/{:020}", version.0)
}

pub(super) fn chunk_keys(position: Position) -> Range<String> {
    chunk_key(position, 0)..chunk_key(position, 9) + "~"
}

pub(crate) fn chunk_key(position: Position, index: usize) -> String {
    format!("{}/{:016x}/{index}", chunks_key(position.version), position.nonce)
}

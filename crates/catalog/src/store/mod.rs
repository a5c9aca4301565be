//! All that the catalog asks of a database: one kind of transaction over ordered keys.

mod contact;
mod embedded;
mod etcd;
mod quota;

use std::ops::Range;

use async_trait::async_trait;
use berth_types::Result;
use tokio::sync::watch;

pub use contact::Contact;
pub(crate) use embedded::Embedded;
pub(crate) use etcd::{Etcd, for_each_pair};
pub use etcd::{EtcdConfig, announce_quota};
pub use quota::Quota;
pub(crate) use quota::{QUOTAS, Room};

#[async_trait]
pub(crate) trait Store: Send + Sync {
    /// Linearizable, durable and bounded in time, unless its disks go back. It may take effect more than once, and after an error
    /// it may still take effect later.
    async fn transact(&self, transaction: Transaction) -> Result<Reply>;

    /// Reads that wait for no write to a disk. They may give what the store held at an earlier moment.
    async fn glance(&self, reads: Vec<Read>) -> Result<Reply> {
        self.transact(Transaction::reading(reads)).await
    }

    /// Fails if the store is known to refuse writes for lack of space. A write that is never sent cannot end in doubt.
    async fn wait_for_room(&self) -> Result<()> {
        Ok(())
    }

    /// None if it has no known [`Quota`].
    fn room(&self) -> Option<Room> {
        None
    }

    /// Brings that up to date, if it can.
    async fn measure(&self) {}

    /// Takes the values that were deleted or replaced out of its files, if it can.
    async fn drop_deleted(&self) -> Result<()> {
        Ok(())
    }

    fn contact(&self) -> watch::Receiver<Contact> {
        watch::channel(Contact::default()).1
    }

    /// Stays the same only for as long as the store cannot have gone back.
    fn continuity(&self) -> u64;

    /// Whether this process is the only one that can write.
    fn is_exclusive(&self) -> bool;
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Transaction {
    /// The guards also fail unless this key exists.
    pub requires: Option<String>,
    /// The writes happen only if each of these keys has that value, or is absent. A request may arrive late, or twice, so
    /// these name all that the writes were decided on. Only a key that is advisory or has one writer may do without.
    pub guards: Vec<(String, Option<Vec<u8>>)>,
    pub writes: Vec<Write>,
    /// Made either way, after the writes.
    pub reads: Vec<Read>,
}

#[derive(Debug, Clone)]
pub(crate) enum Write {
    Put(String, Vec<u8>),
    Delete(Range<String>),
    /// Unlike the others, it happens only if a guard fails.
    PutOtherwise(String, Vec<u8>),
}

#[derive(Debug, Clone)]
pub(crate) struct Read {
    pub keys: Range<String>,
    pub limit: usize,
}

/// The values that each read found, in the order of their keys.
pub(crate) type Reply = Vec<Vec<Vec<u8>>>;

impl Read {
    pub fn one(key: &str) -> Read {
        Read { keys: only(key), limit: 1 }
    }
}

impl Transaction {
    pub fn reading(reads: Vec<Read>) -> Transaction {
        Transaction { reads, ..Transaction::default() }
    }

    pub fn writing(writes: Vec<Write>) -> Transaction {
        Transaction { writes, ..Transaction::default() }
    }
}

pub(crate) fn only(key: &str) -> Range<String> {
    key.to_owned()..format!("{key}\0")
}

/// Neither etcd nor redb checks a value when it is read, so each is stored with a checksum of ours.
pub(crate) fn seal(value: &[u8]) -> Vec<u8> {
    [value, &crc32fast::hash(value).to_le_bytes()].concat()
}

/// None if a value is damaged.
pub(crate) fn unseal(mut reply: Reply) -> Option<Reply> {
    for sealed in reply.iter_mut().flatten() {
        let (value, checksum) = sealed.split_last_chunk()?;
        let length = (crc32fast::hash(value) == u32::from_le_bytes(*checksum)).then_some(value.len())?;
        sealed.truncate(length);
    }
    Some(reply)
}

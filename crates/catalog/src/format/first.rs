//! Reads format 1, where it differs from format 2.

use std::collections::BTreeMap;

use berth_types::{ClusterId, CommitId, GroupId, Head, TableId, Version, WriterId};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::second::{self, BucketDelta, ColumnSummary, Member, TableDelta, TableState};
use crate::history::History;
use crate::{Group, LockRequest, Registration};

/// A commit and a session have each gained a list as their last field. A zero is an empty list, and any other
/// change leaves it unread.
pub fn with_empty_list<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(&[bytes, &[0]].concat())
}

#[derive(Deserialize)]
pub struct Snapshot {
    cluster: ClusterId,
    version: Version,
    watermark: Version,
    tables: BTreeMap<String, TableState>,
    groups: BTreeMap<GroupId, Group>,
    workers: Vec<Member>,
    writers: BTreeMap<WriterId, Registration>,
    next_table: TableId,
    next_group: GroupId,
    next_writer: WriterId,
    retained: BTreeMap<TableId, Retained>,
    /// Every commit after the watermark.
    recent: Vec<(Version, Commit)>,
    lock_queue: Vec<(Version, LockRequest)>,
}

#[derive(Deserialize)]
struct Retained {
    name: String,
    watermark_heads: Vec<Head>,
    columns: Vec<ColumnSummary>,
    dropped: Option<(Version, TableState)>,
}

#[derive(Deserialize)]
struct Commit {
    id: CommitId,
    _lowest_open: u64,
    tables: Vec<TableDelta>,
}

impl From<Snapshot> for second::Snapshot {
    fn from(old: Snapshot) -> second::Snapshot {
        let upgrade = |(id, Retained { name, watermark_heads, columns, dropped })| {
            let history = history(id, watermark_heads, &old.recent);
            (id, second::Retained { name, since: Version(0), history, columns, dropped })
        };
        second::Snapshot {
            cluster: old.cluster,
            version: old.version,
            watermark: old.watermark,
            tables: old.tables,
            groups: old.groups,
            workers: old.workers,
            writers: old.writers,
            next_table: old.next_table,
            next_group: old.next_group,
            next_writer: old.next_writer,
            retained: old.retained.into_iter().map(upgrade).collect(),
            drafts: BTreeMap::new(),
            lock_queue: old.lock_queue,
        }
    }
}

fn history(table: TableId, mut heads: Vec<Head>, commits: &[(Version, Commit)]) -> History {
    let mut history = History::new(heads.clone());
    for (version, commit) in commits {
        let Some(delta) = commit.tables.iter().find(|delta| delta.table == table) else { continue };
        let advance = |&BucketDelta { bucket, .. }: &BucketDelta| {
            let head = &mut heads[bucket as usize];
            *head = head.then(commit.id);
            (bucket, *head)
        };
        history.push(*version, delta.buckets.iter().map(advance).collect());
    }
    history
}

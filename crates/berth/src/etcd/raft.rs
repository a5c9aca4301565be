//! What an etcd member keeps on its disk for Raft. The tags are those of etcd's protocol buffers.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

/// Of two logs, the one whose last entry has the greater position is the *newer*, as in an election.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Summary {
    pub identity: Identity,
    pub term: u64,
    /// The entries up to here are known to be committed. Later ones may be too.
    pub commit: u64,
    pub last: Position,
}

#[derive(Clone, Copy, Message, Serialize, Deserialize)]
pub struct Identity {
    #[prost(uint64, tag = 1)]
    pub member: u64,
    #[prost(uint64, tag = 2)]
    pub cluster: u64,
}

#[derive(Clone, Copy, Message)]
pub struct HardState {
    #[prost(uint64, tag = 1)]
    pub term: u64,
    #[prost(uint64, tag = 2)]
    pub vote: u64,
    #[prost(uint64, tag = 3)]
    pub commit: u64,
}

#[derive(Clone, PartialEq, Message, Serialize, Deserialize)]
pub struct Entry {
    #[prost(int32, tag = 1)]
    pub kind: i32,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    #[prost(uint64, tag = 3)]
    pub index: u64,
    #[prost(bytes = "bytes", tag = 4)]
    pub data: Bytes,
}

/// A `.snap` file. It holds the list of members; the keys and values are in the database.
#[derive(Clone, Serialize, Deserialize)]
pub struct SnapshotFile {
    pub position: Position,
    pub contents: Bytes,
}

#[derive(Message)]
struct Checked {
    #[prost(uint32, tag = 1)]
    crc: u32,
    #[prost(bytes = "bytes", tag = 2)]
    snapshot: Bytes,
}

#[derive(Message)]
struct Snapshot {
    #[prost(bytes = "bytes", tag = 1)]
    json: Bytes,
}

#[derive(Message)]
struct MemberChange {
    #[prost(uint64, tag = 3)]
    member: u64,
    #[prost(bytes = "bytes", tag = 4)]
    json: Bytes,
}

#[derive(Deserialize)]
struct Addresses {
    #[serde(rename = "peerURLs")]
    peer_urls: Vec<String>,
}

impl Entry {
    pub fn position(&self) -> Position {
        Position { term: self.term, index: self.index }
    }
}

impl SnapshotFile {
    /// None if the file is damaged.
    pub fn tree(&self) -> Option<serde_json::Value> {
        let Checked { crc, snapshot } = Checked::decode(self.contents.clone()).ok()?;
        let snapshot = (crc32c::crc32c(&snapshot) == crc).then_some(snapshot)?;
        serde_json::from_slice(&Snapshot::decode(snapshot).ok()?.json).ok()
    }
}

/// The id of the member at `peer_url`, after a snapshot and the entries that follow it.
pub fn member_id(peer_url: &str, snapshot: Option<&SnapshotFile>, entries: &[Entry]) -> Option<u64> {
    const MEMBER_CHANGE: i32 = 1;
    let has_url = |json: &[u8]| {
        serde_json::from_slice(json).is_ok_and(|it: Addresses| it.peer_urls.iter().any(|url| url == peer_url))
    };
    let changes = entries.iter().rev().filter(|entry| entry.kind == MEMBER_CHANGE);
    let mut changes = changes.filter_map(|entry| MemberChange::decode(entry.data.clone()).ok());
    changes.find(|change| has_url(&change.json)).map(|change| change.member).or_else(|| {
        let tree = snapshot?.tree()?;
        let members = tree.pointer("/Root/Children/0/Children/members/Children")?.as_object()?;
        let (id, _) = members.iter().find(|(_, member)| {
            member["Children"]["raftAttributes"]["Value"]
                .as_str()
                .is_some_and(|json| has_url(json.as_bytes()))
        })?;
        u64::from_str_radix(id, 16).ok()
    })
}

//! Judges one etcd member's copy of the catalog, by itself.
//!
//! A checksum covers each value, and none covers a key. But the values say which keys there must be: the checkpoint and
//! the tip are the ends of a chain of entries, and each of those names its own version and its chunks. A copy in which
//! all of that is found is *whole*. Whatever else in it may have rotted, no coordinator reads.

use std::collections::{BTreeMap, BTreeSet};

use berth_keepers::Position;
use berth_types::Version;
use etcd_client::Client;

use crate::format::decode;
use crate::log::{CHECKPOINT, ENTRIES, Payload, Record, TIP, chunk_key, entry_key};
use crate::store::{QUOTAS, for_each_pair};

/// The newest version of the catalog as this one member holds it, or None if its copy is not whole.
pub async fn whole_version(member: &Client) -> Result<Option<Version>, etcd_client::Error> {
    let (mut found, mut is_intact) = (Found::default(), true);
    for_each_pair(member, |key, value| is_intact &= value.and_then(|value| found.add(key, value)).is_some())
        .await?;
    Ok(found.whole_version().filter(|_| is_intact))
}

#[derive(Default)]
struct Found {
    keys: BTreeSet<String>,
    tip: Option<Position>,
    checkpoint: Option<Outline>,
    entries: BTreeMap<Version, Outline>,
}

/// A record without its payload, which may be large.
struct Outline {
    position: Position,
    previous_nonce: u64,
    chunks: usize,
}

impl Found {
    /// None if the value does not belong under that key.
    fn add(&mut self, key: &str, value: &[u8]) -> Option<()> {
        let outline = || {
            let Record { position, previous_nonce, payload } = decode(value).ok()?;
            let chunks = if let Payload::Chunks(chunks) = payload { chunks } else { 0 };
            Some(Outline { position, previous_nonce, chunks })
        };
        match key {
            TIP => self.tip = Some(decode(value).ok()?),
            CHECKPOINT => self.checkpoint = Some(outline()?),
            _ if key.starts_with(ENTRIES) => {
                let entry = outline().filter(|entry| key == entry_key(entry.position.version))?;
                self.entries.insert(entry.position.version, entry);
            }
            // The members write these before there is a catalog.
            _ if key.starts_with(QUOTAS) => return Some(()),
            _ => {}
        }
        self.keys.insert(key.to_owned());
        Some(())
    }

    fn whole_version(&self) -> Option<Version> {
        if self.keys.is_empty() {
            return Some(Version(0));
        }
        let has_chunks = |record: &Outline| {
            (0..record.chunks).all(|index| self.keys.contains(&chunk_key(record.position, index)))
        };
        let checkpoint = self.checkpoint.as_ref().filter(|checkpoint| has_chunks(checkpoint))?;
        let mut reached = Position { nonce: checkpoint.previous_nonce, ..checkpoint.position };
        for (_, entry) in self.entries.range(Version(reached.version.0 + 1)..) {
            let follows = entry.previous_nonce == reached.nonce && has_chunks(entry);
            reached = follows.then_some(entry.position)?;
        }
        (self.tip == Some(reached)).then_some(reached.version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::encode;

    #[test]
    fn a_copy_with_any_key_rotten_is_not_whole() {
        let at = |version| Position { version: Version(version), nonce: 100 + version };
        let record =
            |position, previous_nonce, payload| encode(&Record { position, previous_nonce, payload });
        let checkpoint = Position { nonce: 1, ..at(5) };
        let pairs = [
            (TIP.to_owned(), encode(&at(7))),
            (CHECKPOINT.to_owned(), record(checkpoint, at(5).nonce, Payload::Chunks(1))),
            (chunk_key(checkpoint, 0), Vec::new()),
            (entry_key(Version(6)), record(at(6), at(5).nonce, Payload::Chunks(1))),
            (chunk_key(at(6), 0), Vec::new()),
            (entry_key(Version(7)), record(at(7), at(6).nonce, Payload::Inline(Vec::new()))),
        ];
        let judge = |pairs: &[(String, Vec<u8>)]| {
            let mut found = Found::default();
            pairs.iter().try_for_each(|(key, value)| found.add(key, value))?;
            found.whole_version()
        };
        assert_eq!(judge(&pairs), Some(Version(7)));
        for (index, (key, _)) in pairs.iter().enumerate() {
            for byte in 0..key.len() {
                let (mut pairs, mut rotten) = (pairs.clone(), key.clone().into_bytes());
                rotten[byte] ^= 1;
                pairs[index].0 = String::from_utf8(rotten).unwrap();
                assert_eq!(judge(&pairs), None, "{}", pairs[index].0);
            }
        }
    }
}

//! A *mark* in a [shared](crate::sharing) store says that its log has passed through a position.
//!
//! Keepers are given only tips that are marked. The other build trims the log and leaves the marks, and they go back
//! with the store. So however far that build has gone on, a store without the mark of the keepers' tip has lost it.

use berth_keepers::Position;
use berth_types::{Result, Version};
use serde::{Deserialize, Serialize};

use crate::format::{Stored, decode, encode};
use crate::store::{Read, Reply, Write};

/// Before the newest that is chosen, for keepers that lag.
const VERSIONS_MARKED: u64 = 2000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Mark {
    pub position: Position,
    /// This build appended it, so nobody was told of it unless the keepers hold it.
    pub is_own: bool,
}

impl Stored for Mark {}

impl Mark {
    pub fn read(version: Version) -> Read {
        Read::one(&key(version.0))
    }

    /// Also trims the marks, by a version that the keepers are known to hold.
    pub fn add(&self, chosen: Version) -> [Write; 2] {
        let oldest = chosen.min(self.position.version).0.saturating_sub(VERSIONS_MARKED);
        [self.put(), Write::Delete("mark/".into()..key(oldest))]
    }

    /// For a store whose log is replaced.
    pub fn replace_all(&self) -> [Write; 3] {
        let version = self.position.version.0;
        [
            self.put(),
            Write::Delete("mark/".into()..key(version)),
            Write::Delete(key(version + 1)..key(u64::MAX)),
        ]
    }

    pub fn delete_all() -> Write {
        Write::Delete(key(0)..key(u64::MAX))
    }

    fn put(&self) -> Write {
        Write::Put(key(self.position.version.0), encode(self))
    }
}

/// From a reply whose first read was that of the mark.
pub(crate) fn mark_in(reply: &Reply, at: Position) -> Result<Option<Mark>> {
    Ok(reply[0].first().map(|mark| decode::<Mark>(mark)).transpose()?.filter(|mark| mark.position == at))
}

fn key(version: u64) -> String {
    format!("mark/{version:020}")
}

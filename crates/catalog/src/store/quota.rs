//! How full etcd is. Once it refuses a write it refuses all, even the checkpoint that would make room. So the catalog stops
//! growing earlier, and leaves a *reserve* to upkeep: workers' starts, repairs, leases, checkpoints, and changes that free room.
//!
//! Each member that `berth catalog` runs keeps its [`Quota`] under a key of its own. Any other etcd has no reserve.

use berth_types::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::Read;

pub(crate) const QUOTAS: &str = "quota/";
const MEMBERS_MAX: usize = 64;
const FULL: &str = "the catalog's etcd is full. Members that `berth catalog` runs make room by themselves, so try \
                    again; if this lasts, raise their `quota` and restart them one at a time";

/// In bytes of etcd's database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Where the reserve begins.
    pub growth_max: u64,
    /// Where etcd refuses writes.
    pub limit: u64,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Room {
    pub quota: Quota,
    /// When it was last measured, with the history that is not compacted yet.
    pub used_bytes: u64,
    /// By this process, since then.
    pub put_bytes: u64,
}

impl Quota {
    pub(crate) fn read_all() -> Read {
        Read { keys: QUOTAS.into().."quota0".into(), limit: MEMBERS_MAX }
    }

    pub(super) fn record(self) -> Vec<u8> {
        postcard::to_stdvec(&self).expect("it is plain data")
    }

    /// One full member stops them all.
    pub(crate) fn least(records: &[Vec<u8>]) -> Option<Quota> {
        records.iter().filter_map(|record| postcard::from_bytes::<Quota>(record).ok()).reduce(|one, other| {
            Quota { growth_max: one.growth_max.min(other.growth_max), limit: one.limit.min(other.limit) }
        })
    }
}

impl Room {
    pub fn check_growth(self, bytes: u64) -> Result<()> {
        if self.used_bytes + self.put_bytes + bytes <= self.quota.growth_max { Ok(()) } else { Err(full()) }
    }

    /// Whether it is time to trim the log, however few entries that has.
    pub fn is_short(self) -> bool {
        self.used_bytes + self.put_bytes > self.quota.growth_max / 2
    }

    /// Other coordinators may have written as much as this one.
    pub fn may_be_short(self) -> bool {
        Room { put_bytes: 4 * self.put_bytes, ..self }.is_short()
    }

    /// Deletes make the log longer too. They leave room for the drops and the checkpoint that would shorten it.
    pub fn check_deletion(self, bytes: u64) -> Result<()> {
        if self.leaves_fifths_of_reserve(bytes, 2) { Ok(()) } else { Err(full()) }
    }

    pub fn fits_checkpoint(self, bytes: u64) -> bool {
        self.leaves_fifths_of_reserve(bytes, 1)
    }

    fn leaves_fifths_of_reserve(self, bytes: u64, fifths: u64) -> bool {
        let reserve = self.quota.limit.saturating_sub(self.quota.growth_max);
        self.used_bytes + self.put_bytes + bytes + reserve / 5 * fifths <= self.quota.limit
    }
}

pub(crate) fn full() -> Error {
    Code::DiskFull.error(FULL)
}

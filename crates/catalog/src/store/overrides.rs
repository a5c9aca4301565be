//! The fence between an operator's *override* of etcd (`--vouch present`) and the [era](crate::eras) that must follow it.
//!
//! Raft lets a member raise its term at any time. The member that is overridden raises it by a leap, before it votes, so
//! the high bits of a term are the number of the last override. Every reply of etcd names its term, and an era records
//! the override that it makes up for. Coordinators take no reply whose term is past that record.

use std::time::{SystemTime, UNIX_EPOCH};

pub(crate) const OVERRIDE: &str = "override";
/// More than elections can use up.
pub(super) const TERMS_PER_OVERRIDE: u64 = 1 << 30;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Override(pub u64);

impl Override {
    /// The first term of a new one. It goes by the clock too, since a restore from etcd's own snapshot keeps the record
    /// and begins the terms again.
    pub fn term_after(term: u64) -> u64 {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        (term / TERMS_PER_OVERRIDE + 1).max(unix_s) * TERMS_PER_OVERRIDE
    }

    pub(crate) fn of_term(term: u64) -> Override {
        Override(term / TERMS_PER_OVERRIDE)
    }

    pub(crate) fn record(self) -> Vec<u8> {
        self.0.to_le_bytes().into()
    }

    /// `recorded` is what a read of [`OVERRIDE`] found.
    pub(crate) fn lacks_era(self, recorded: &[Vec<u8>]) -> bool {
        self.0 > recorded.first().and_then(|it| it.first_chunk()).map_or(0, |it| u64::from_le_bytes(*it))
    }
}

//! The memory that a coordinator holds on its clients' behalf: requests on their way in, prepared statements,
//! slow planning, merges, and results that have not been read.
//!
//! It counts against the coordinator's `--memory`, and one user may have half of that. The last quarter of a
//! user's half is for small things only, because many dashboards may share a login with one greedy client. Likewise
//! the last of the coordinator's memory is for users who hold little.

use std::collections::HashMap;

use berth_exec::{Memory, QueryMemory, Reservation};
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;

/// More than a dashboard's statement or its result takes.
const SMALL_BYTES_MAX: usize = 1 << 20;
/// Without logins, any name is a user. Those beyond this many share one quota.
const USERS_MAX: usize = 10_000;
const CROWDED_OUT: &str = "other statements fill this coordinator's memory: try again in a few seconds";

pub(crate) struct Quotas {
    memory: Memory,
    user_bytes_max: usize,
    by_user: Mutex<HashMap<String, Quota>>,
}

/// What all the sessions of one user may hold together. Clones share it.
#[derive(Clone)]
pub struct Quota {
    pool: QueryMemory,
    limit_bytes: usize,
}

/// Bytes that count against a user's quota until this is dropped.
pub struct Charge {
    quota: Quota,
    reservation: Reservation,
}

impl Quotas {
    pub fn new(memory: Memory, user_bytes_max: usize) -> Quotas {
        Quotas { memory, user_bytes_max, by_user: Mutex::default() }
    }

    pub fn of(&self, user: &str) -> Quota {
        let mut by_user = self.by_user.lock();
        if let Some(quota) = by_user.get(user) {
            return quota.clone();
        }
        let name = if by_user.len() < USERS_MAX { user } else { "" };
        let new = || Quota { pool: self.memory.user(self.user_bytes_max), limit_bytes: self.user_bytes_max };
        by_user.entry(name.to_owned()).or_insert_with(new).clone()
    }
}

pub(crate) fn crowded_out() -> Error {
    Code::Busy.error(CROWDED_OUT)
}

/// Whether a statement lacked memory that it may wait for, unlike that of its own user's cursors.
pub(crate) fn is_crowded_out(error: &Error) -> bool {
    error.code == Code::Busy && error.message == CROWDED_OUT
}

/// The error of a merge, as one that may be waited out if other statements had the `memory`.
pub(crate) fn blame(memory: &QueryMemory, error: Error) -> Error {
    match memory.busy_if_crowded_out(error) {
        error if error.code == Code::Busy => crowded_out(),
        error => error,
    }
}

impl Quota {
    /// For the operators of one merge.
    pub(crate) fn query(&self, memory: &Memory) -> QueryMemory {
        memory.query_of(&self.pool, self.large_bytes_max())
    }

    fn large_bytes_max(&self) -> usize {
        self.limit_bytes / 4 * 3
    }

    pub fn empty_charge(&self) -> Charge {
        Charge { quota: self.clone(), reservation: self.pool.reserve() }
    }

    pub fn charge(&self, bytes: usize) -> Result<Charge> {
        let mut charge = self.empty_charge();
        charge.grow(bytes).map(|()| charge)
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.reservation.bytes()
    }

    /// Fails with 53200 if this charge could never fit, and with 53000 if others are in its way.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let Quota { pool, limit_bytes } = &self.quota;
        let total_bytes = self.bytes().saturating_add(bytes);
        let limit_bytes =
            if total_bytes <= SMALL_BYTES_MAX { *limit_bytes } else { self.quota.large_bytes_max() };
        let limit_mib = limit_bytes >> 20;
        if total_bytes > limit_bytes {
            return Err(Code::OutOfMemory.error(format!(
                "a request or its result needs more than the {limit_mib} MiB that a user may hold on this coordinator"
            )));
        }
        if pool.used_bytes() + bytes > limit_bytes {
            return Err(Code::Busy.error(format!(
                "requests, prepared statements and unread results fill the {limit_mib} MiB of this coordinator's \
                 memory that one user may hold: close some cursors, or try again in a few seconds"
            )));
        }
        self.reservation.try_grow(bytes).map_err(|_| crowded_out())
    }

    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.bytes() { self.grow(bytes - self.bytes()) } else { Ok(()) }
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.shrink_to(bytes);
        self.grow_to(bytes)
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        if bytes < self.bytes() {
            self.reservation.shrink(self.bytes() - bytes);
        }
    }
}

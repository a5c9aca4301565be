//! The memory that a coordinator holds on its clients' behalf: requests on their way in, prepared statements,
//! slow planning, merges, and results that have not been read.
//!
//! It counts against the coordinator's `--memory`, and one user may have half of that. The last quarter of a
//! user's half is for small things only, because many dashboards may share a login with one greedy client. Likewise
//! the last of the coordinator's memory is for users who hold little.
//!
//! What other users have *crowded out* may wait for them. A user who waits keeps what it holds, so those who wait
//! together may hold no more than one user may. They then never wait for each other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use berth_exec::{MEMORY_WAIT_MAX, Memory, QueryMemory, Reservation};
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;

/// More than a dashboard's statement or its result takes.
const SMALL_BYTES_MAX: usize = 1 << 20;
/// Without logins, any name is a user. Those beyond this many share one quota.
const USERS_MAX: usize = 10_000;
const TRY_EVERY: Duration = Duration::from_millis(50);
const CROWDED_OUT: &str = "other statements fill this coordinator's memory: try again in a few seconds";

pub(crate) struct Quotas {
    memory: Memory,
    user_bytes_max: usize,
    by_user: Mutex<HashMap<String, Quota>>,
    waiters: Waiters,
}

/// The users who wait, each with a reference that all its waits hold.
type Waiters = Arc<Mutex<Vec<(Arc<User>, Arc<()>)>>>;

/// What all the sessions of one user may hold together. Clones share it.
#[derive(Clone)]
pub struct Quota {
    user: Arc<User>,
    limit_bytes: usize,
    waiters: Waiters,
}

struct User {
    pool: QueryMemory,
    /// What it last asked for in vain.
    wanted_bytes: AtomicUsize,
}

/// Bytes that count against a user's quota until this is dropped.
pub struct Charge {
    quota: Quota,
    reservation: Reservation,
    /// What it stands for, and has yet to reserve.
    owed_bytes: usize,
}

impl Quotas {
    pub fn new(memory: Memory, user_bytes_max: usize) -> Quotas {
        Quotas { memory, user_bytes_max, by_user: Mutex::default(), waiters: Waiters::default() }
    }

    pub fn of(&self, user: &str) -> Quota {
        let mut by_user = self.by_user.lock();
        if let Some(quota) = by_user.get(user) {
            return quota.clone();
        }
        let name = if by_user.len() < USERS_MAX { user } else { "" };
        let new = || Quota {
            user: Arc::new(User { pool: self.memory.user(self.user_bytes_max), wanted_bytes: 0.into() }),
            limit_bytes: self.user_bytes_max,
            waiters: self.waiters.clone(),
        };
        by_user.entry(name.to_owned()).or_insert_with(new).clone()
    }
}

pub(crate) fn crowded_out() -> Error {
    Code::Busy.error(CROWDED_OUT)
}

/// Whether a statement lacked memory that it may wait for, unlike that of its own user's cursors.
pub(crate) fn is_crowded_out(error: &Error) -> bool {
    error.code == Code::Busy && error.message.ends_with(CROWDED_OUT)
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
        memory.query_of(&self.user.pool, self.large_bytes_max())
    }

    fn large_bytes_max(&self) -> usize {
        self.limit_bytes / 4 * 3
    }

    pub fn empty_charge(&self) -> Charge {
        Charge { quota: self.clone(), reservation: self.user.pool.reserve(), owed_bytes: 0 }
    }

    pub fn charge(&self, bytes: usize) -> Result<Charge> {
        let mut charge = self.empty_charge();
        charge.grow(bytes).map(|()| charge)
    }

    pub async fn wait_for(&self, bytes: usize) -> Result<Charge> {
        self.patiently(|| self.charge(bytes)).await
    }

    /// What a charge of `held_bytes` must [absorb](Charge::absorb) to have `bytes`.
    pub fn extension(&self, held_bytes: usize, bytes: usize) -> Result<Charge> {
        let mut charge = self.empty_charge();
        charge.grow_beside(held_bytes, bytes - held_bytes).map(|()| charge)
    }

    /// Repeats `attempt` for as long as it is crowded out, but no longer than [`MEMORY_WAIT_MAX`]. The caller must drop
    /// this at a cancel, a timeout or a disconnect.
    pub async fn patiently<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let (mut since, mut place) = (None, None);
        loop {
            match attempt() {
                Err(error) if is_crowded_out(&error) => place = Some(self.join_waiters(place).ok_or(error)?),
                outcome => return outcome,
            }
            if since.get_or_insert_with(Instant::now).elapsed() >= MEMORY_WAIT_MAX {
                return Err(
                    Code::Busy.error(format!("{CROWDED_OUT} (it has waited for {MEMORY_WAIT_MAX:?})"))
                );
            }
            tokio::time::sleep(TRY_EVERY).await;
        }
    }

    /// None if the user might wait for others who wait for it.
    fn join_waiters(&self, earlier_place: Option<Arc<()>>) -> Option<Arc<()>> {
        let mut waiters = self.waiters.lock();
        drop(earlier_place);
        waiters.retain(|(_, place)| Arc::strong_count(place) > 1);
        let own = waiters.iter().position(|(user, _)| Arc::ptr_eq(user, &self.user)).unwrap_or_else(|| {
            waiters.push((self.user.clone(), Arc::default()));
            waiters.len() - 1
        });
        let held_bytes: usize = waiters.iter().map(|(user, _)| user.pool.used_bytes()).sum();
        let may_wait =
            waiters.len() == 1 || held_bytes + self.user.wanted_bytes.load(Relaxed) <= self.limit_bytes;
        may_wait.then(|| waiters[own].1.clone())
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.reservation.bytes() + self.owed_bytes
    }

    pub fn quota(&self) -> &Quota {
        &self.quota
    }

    /// For bytes that have arrived already. If it `may_owe`, then what is crowded out is left to [`settle`](Self::settle).
    pub(crate) fn cover(&mut self, bytes: usize, may_owe: bool) -> Result<()> {
        match self.grow_to(bytes) {
            Err(error) if may_owe && is_crowded_out(&error) => {
                self.owed_bytes = bytes - self.reservation.bytes()
            }
            outcome => outcome?,
        }
        Ok(())
    }

    pub(crate) fn owes(&self) -> bool {
        self.owed_bytes > 0
    }

    /// Waits until what it owes is reserved.
    pub(crate) async fn settle(&mut self) -> Result<()> {
        let quota = self.quota.clone();
        let pay = || {
            let owed_bytes = std::mem::take(&mut self.owed_bytes);
            self.grow_to(self.bytes() + owed_bytes).inspect_err(|_| self.owed_bytes = owed_bytes)
        };
        quota.patiently(pay).await
    }

    /// Fails with 53200 if this charge could never fit, and with 53000 if others are in its way.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.grow_beside(self.bytes(), bytes)
    }

    pub async fn wait_to_grow(&mut self, bytes: usize) -> Result<()> {
        self.quota.clone().patiently(|| self.grow(bytes)).await
    }

    pub fn absorb(&mut self, other: Charge) {
        self.reservation.absorb(other.reservation);
    }

    fn grow_beside(&mut self, held_bytes: usize, bytes: usize) -> Result<()> {
        let (Quota { limit_bytes, .. }, User { pool, wanted_bytes }) = (&self.quota, &*self.quota.user);
        let total_bytes = held_bytes.saturating_add(bytes);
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
        self.reservation.try_grow(bytes).map_err(|_| {
            wanted_bytes.store(bytes, Relaxed);
            crowded_out()
        })
    }

    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.bytes() { self.grow(bytes - self.bytes()) } else { Ok(()) }
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.shrink_to(bytes);
        self.grow_to(bytes)
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let reserved_bytes = self.reservation.bytes();
        self.owed_bytes = self.owed_bytes.min(bytes.saturating_sub(reserved_bytes));
        if bytes < reserved_bytes {
            self.reservation.shrink(reserved_bytes - bytes);
        }
    }
}

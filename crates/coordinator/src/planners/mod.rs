//! Statements are parsed and planned in child processes, because a process can be stopped at any moment.
//!
//! DataFusion's planner never yields, and a few hundred bytes of SQL can cost it hours or gigabytes. So a
//! *planner* is watched from outside. It is killed when nobody waits for its answer, or when it has used up its
//! *budget* of CPU time and memory. A statement needs a *slot* in one of two pools:
//!
//! ```text
//! quick pool --- past its budget ---+-- a slow slot is free: it goes on there ----+--- past that budget: 54001
//!                                   +-- none is: killed, waits for one, restarts -+
//! ```
//!
//! Invariant: no statement holds a quick slot beyond the quick budget, so `SELECT 1` never waits for a slow one.
//!
//! Views are compiled in the *background*, which takes one slot of each pool at most, however many there are.

mod child;
mod job;
mod process;
mod slots;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use berth_exec::Memory;
use berth_planner::Tables;
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::client_memory::{Quotas, crowded_out};
use crate::shape::family;

pub use child::serve;
pub use job::{Introspector, Job, Reply, encode_parameters, modest_floats};
use process::{Process, ResourceUse};
use slots::{Pool, Slot};

/// A dashboard's statement takes a few milliseconds.
const QUICK: ResourceUse = ResourceUse { cpu: Duration::from_millis(200), bytes: 64 << 20 };
const SLOW_CPU: Duration = Duration::from_secs(5);
/// On top of that, so that a long list of values has the time that it needs.
const SLOW_CPU_PER_BYTE: Duration = Duration::from_micros(50);
const SLOW_CPU_MAX: Duration = Duration::from_secs(60);
/// A query on the system tables is run there too.
const INTROSPECTION_CPU: Duration = Duration::from_secs(20);
const SLOW_BYTES_MIN: usize = 128 << 20;
const SLOW_BYTES_MAX: usize = 2 << 30;
/// Each pool may use this part of the coordinator's memory.
const MEMORY_OVER_POOL: usize = 4;
/// A planner that takes 2 GB a second overshoots by 20 MB.
const WATCH_EVERY: Duration = Duration::from_millis(10);
const IDLE_MAX: Duration = Duration::from_secs(60);
/// A statement waits so long for the planner that has its family's shapes. Another would take about as much longer.
const OWN_PLANNER_WAIT: Duration = Duration::from_millis(4);
/// A family that comes more often soon has its shapes everywhere, and might be too much for one planner.
pub const BUSY_FAMILY_GAP: Duration = Duration::from_millis(50);
const FAMILIES_MAX: usize = 16_384;

pub struct Planners {
    program: PathBuf,
    quick: Pool,
    slow: Pool,
    /// Turns at those two.
    background: [Pool; 2],
    /// The budget of one slow slot. What it uses of that is charged to `memory`, and beyond the quick budget to its user.
    slow_bytes: usize,
    pool_bytes: usize,
    memory: Memory,
    quotas: Arc<Quotas>,
    wait_max: Duration,
    /// Each with the time since which it has been idle. The last is used first, so that those in excess stay idle
    /// and are ended.
    idle: Mutex<Vec<(Process, Instant)>>,
    /// For the [`family`] of a text, the process that is likely to keep its shapes, and when that was last given one.
    last_planners: Cache<u64, (u32, Instant)>,
    has_idle: Notify,
}

/// A statement that is being planned, with its slot.
struct Statement<'a> {
    user: &'a str,
    text_bytes: usize,
    is_slow: bool,
    /// Whether it may go on in a slow slot that is free.
    may_go_on: bool,
    /// The most that its planner was seen to hold.
    peak_bytes: usize,
    _slot: Slot,
}

enum Stop {
    Failed(Error),
    /// It is past the quick budget, and no slow slot is free.
    Slow,
    /// Its process was ended from outside.
    Lost,
}

impl Planners {
    pub fn new(
        program: PathBuf,
        threads: usize,
        (memory, memory_bytes): (Memory, usize),
        quotas: Arc<Quotas>,
        wait_max: Duration,
    ) -> Arc<Planners> {
        let pool_bytes = memory_bytes / MEMORY_OVER_POOL;
        let slow_bytes = pool_bytes.clamp(SLOW_BYTES_MIN, SLOW_BYTES_MAX);
        Arc::new(Planners {
            program,
            quick: Pool::new(threads.min(pool_bytes / QUICK.bytes).max(2)),
            slow: Pool::new((threads / 2).min(pool_bytes / slow_bytes).max(1)),
            background: [Pool::new(1), Pool::new(1)],
            slow_bytes,
            pool_bytes,
            memory,
            quotas,
            wait_max,
            idle: Mutex::default(),
            last_planners: Cache::new(FAMILIES_MAX),
            has_idle: Notify::new(),
        })
    }

    /// Dropping the future kills the planner that works on it.
    pub async fn run(&self, user: &str, job: &Job, tables: &Tables) -> Result<Reply> {
        self.run_on(user, job, &job.may_name(tables)).await
    }

    /// The same, for a caller that has found the tables which it [may name](Job::may_name).
    pub async fn run_on(&self, user: &str, job: &Job, named: &Tables) -> Result<Reply> {
        self.run_within(user, job, named, None).await
    }

    /// For another coordinator, which has planners of its own: it waits for so long, and has only the quick budget.
    pub async fn run_for_another(
        &self,
        user: &str,
        job: &Job,
        named: &Tables,
        wait: Duration,
    ) -> Result<Reply> {
        self.run_within(user, job, named, Some(wait)).await
    }

    async fn run_within(
        &self,
        user: &str,
        job: &Job,
        named: &Tables,
        quickly: Option<Duration>,
    ) -> Result<Reply> {
        let (text_bytes, mut deadline) =
            (job.text().len(), Instant::now() + quickly.unwrap_or(self.wait_max));
        let (mut is_slow, mut was_lost, is_background) =
            (false, false, matches!(job, Job::CompileView { .. }));
        let family = matches!(job, Job::Plan { .. }).then(|| family(job.text()));
        let may_go_on = !is_background && quickly.is_none();
        let last = family.and_then(|it| self.last_planners.get(&it));
        if let Some((pid, _)) = last.filter(|(_, at)| at.elapsed() > BUSY_FAMILY_GAP) {
            _ = timeout(OWN_PLANNER_WAIT, self.until_idle(pid)).await;
        }
        loop {
            let mut _turn = None;
            if is_background {
                _turn = Some(self.background[usize::from(is_slow)].enter(user, text_bytes).await);
                deadline = Instant::now() + self.wait_max;
            }
            let pool = if is_slow { &self.slow } else { &self.quick };
            let slot = timeout_at(deadline, pool.enter(user, text_bytes)).await.map_err(|_| {
                Code::Busy.error("too many statements are waiting to be planned: try again later")
            })?;
            let mut statement =
                Statement { user, text_bytes, is_slow, may_go_on, peak_bytes: 0, _slot: slot };
            let mut process = self.process(last.map(|(pid, _)| pid))?;
            let pid = process.pid();
            family.inspect(|it| self.last_planners.insert(*it, (pid, Instant::now())));
            let outcome = tokio::select! {
                outcome = process.ask(job, named) => outcome,
                stop = self.watch(pid, &mut statement, slow_cpu(job)) => Err(stop),
            };
            match outcome {
                Ok(reply) => {
                    // Freed pages stay resident for a while, and would count against the next statement.
                    if statement.peak_bytes <= QUICK.bytes / 2 + child::SHAPES_BYTES && process.is_reusable()
                    {
                        self.idle.lock().push((process, Instant::now()));
                        self.has_idle.notify_waiters();
                    }
                    return Ok(reply);
                }
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Slow) if quickly.is_some() => return Err(too_complex("the quick budget")),
                Err(Stop::Slow) => is_slow = true,
                Err(Stop::Lost) if !was_lost => was_lost = true,
                Err(Stop::Lost) => {
                    return Err(Code::Unavailable.error("this coordinator's planner was ended twice"));
                }
            }
        }
    }

    /// Ends the planners that have been idle for long.
    pub fn trim(&self) {
        self.idle.lock().retain(|(_, since)| since.elapsed() < IDLE_MAX);
    }

    async fn until_idle(&self, pid: u32) {
        loop {
            let has_idle = self.has_idle.notified();
            if self.idle.lock().iter().any(|(process, _)| process.pid() == pid) {
                return;
            }
            has_idle.await;
        }
    }

    fn process(&self, preferred: Option<u32>) -> Result<Process> {
        let next = || {
            let mut idle = self.idle.lock();
            let at = idle.iter().position(|(process, _)| Some(process.pid()) == preferred);
            at.or(idle.len().checked_sub(1)).map(|at| idle.remove(at).0)
        };
        match std::iter::from_fn(next).find_map(Process::if_alive) {
            Some(process) => Ok(process),
            // The child's own limit is for when this process is paused, and so cannot watch it.
            None => Process::start(&self.program, 2 * self.slow_bytes)
                .map_err(|cause| Code::Unavailable.error(format!("cannot start a planner: {cause}"))),
        }
    }

    /// Returns when the planner must stop. Most statements are planned before its first look.
    async fn watch(&self, pid: u32, statement: &mut Statement<'_>, slow_cpu: Duration) -> Stop {
        let mut charges = None;
        let mut cpu_before = None;
        loop {
            sleep(WATCH_EVERY).await;
            let Some(ResourceUse { cpu, bytes }) = ResourceUse::of(pid) else { continue };
            let cpu = cpu.saturating_sub(*cpu_before.get_or_insert(cpu));
            statement.peak_bytes = statement.peak_bytes.max(bytes);
            if !statement.is_slow && (cpu > QUICK.cpu || bytes > QUICK.bytes) {
                let slot = self.slow.try_enter(statement.user, statement.text_bytes);
                let Some(slot) = slot.filter(|_| statement.may_go_on) else {
                    return Stop::Slow;
                };
                (statement._slot, statement.is_slow) = (slot, true);
            }
            if cpu > slow_cpu {
                return Stop::Failed(too_complex(&format!("{} s of CPU time", slow_cpu.as_secs())));
            }
            if bytes > self.slow_bytes {
                return Stop::Failed(too_complex(&format!("{} MiB of memory", self.slow_bytes >> 20)));
            }
            if statement.is_slow {
                let (nodes, users) = charges.get_or_insert_with(|| {
                    (self.memory.query(QUICK.bytes).reserve(), self.quotas.of(statement.user).empty_charge())
                });
                let bytes = bytes.min(self.pool_bytes);
                let grown = nodes.try_grow(bytes.min(QUICK.bytes).saturating_sub(nodes.bytes()));
                let grown = grown.map_err(|_| crowded_out());
                if let Err(full) = grown.and_then(|()| users.grow_to(bytes.saturating_sub(QUICK.bytes))) {
                    return Stop::Failed(full);
                }
            }
        }
    }
}

fn slow_cpu(job: &Job) -> Duration {
    let least = if matches!(job, Job::Introspect { .. }) { INTROSPECTION_CPU } else { SLOW_CPU };
    SLOW_CPU_MAX.min(least + SLOW_CPU_PER_BYTE.mul_f64(job.text().len() as f64))
}

fn too_complex(budget: &str) -> Error {
    Code::TooComplex.error(format!("planning the statement takes more than {budget}: split it up"))
}

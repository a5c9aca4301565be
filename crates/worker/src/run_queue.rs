//! The threads that run the quanta of jobs: earliest deadline first, as long as each share gets its part.
//!
//! A quantum should last milliseconds, but an expression cannot yield in the middle of a batch, which may take it
//! minutes. Its thread then **steps aside**: it starts another thread in its place, goes on at a low priority, and
//! ends with that quantum.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_task::Runnable;
use berth_scheduler::tuning::shares::of_cores;
use berth_types::{FairQueue, Share, ShareId};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::Handle;

use crate::batch_pace::{BatchPace, BatchTurn};

/// Plans are trees, and DataFusion recurses over them.
pub const STACK_BYTES: usize = 16 << 20;
/// Each thread that has stepped aside holds a batch that no memory limit counts.
const ASIDE_FOR_EACH_THREAD_MAX: usize = 12;
/// Added to the process's. Below the I/O thread, and below a coordinator or etcd on the same host, whose waits hold up everyone.
const FOREGROUND_NICENESS: i32 = 3;
/// About a fifth of a core that it has to share with the foreground.
const BACKGROUND_NICENESS: i32 = 10;
const ASIDE_NICENESS: i32 = 12;
/// Linux gives 3 ms at most by default.
const LONG_SLICE: Duration = Duration::from_millis(5);
/// Threads with short work had better finish it than be interrupted.
const LONG_SLICE_NICENESS_MIN: i32 = 10;
/// Well beyond the longest call that cannot be interrupted.
const STUCK_AFTER: Duration = Duration::from_secs(10);

thread_local! {
    static SERVES: OnceCell<(Arc<RunQueue>, Pool)> = const { OnceCell::new() };
    static IS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// The CPU time of its last quantum, until that is charged.
    static USED: Cell<Used> = const { Cell::new(Used { cpu_us: 0, priced_us: 0 }) };
}

#[derive(Clone, Copy, Default)]
struct Used {
    cpu_us: u64,
    /// As it counts against a share.
    priced_us: u64,
}

/// A job has at most one quantum waiting, so its number breaks ties. The least goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    pub deadline_us: i64,
    pub job: u64,
}

/// Where a quantum waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Foreground,
    Background,
    /// On the background's threads, while a core is free, and otherwise at its [pace](BatchPace).
    Batch,
}

/// A set of threads, which are started when they are first needed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pool {
    Foreground,
    Background,
}

pub struct RunQueue {
    state: Mutex<State>,
    /// By pool.
    has_quanta: [Condvar; 2],
    /// In each pool.
    threads: usize,
    runtime: Handle,
    after_quantum: Box<dyn Fn() + Send + Sync>,
}

struct State {
    /// By tier.
    quanta: [FairQueue<Priority, Runnable>; 3],
    pools: [Threads; 2],
    batch_pace: BatchPace,
}

#[derive(Clone, Copy)]
struct Threads {
    are_started: bool,
    busy: usize,
    aside: usize,
    last_taken: Instant,
}

/// Whom a quantum is charged to.
struct Payer {
    tier: Tier,
    share: ShareId,
    batch_turn: Option<BatchTurn>,
}

impl RunQueue {
    /// It has its threads as long as the process lasts. Jobs find their timers and sockets in `runtime`.
    pub fn new(
        threads: usize,
        runtime: Handle,
        after_quantum: impl Fn() + Send + Sync + 'static,
    ) -> Arc<RunQueue> {
        let now = Instant::now();
        let state = State {
            quanta: std::array::from_fn(|_| FairQueue::new(of_cores(threads))),
            pools: [Threads { are_started: false, busy: 0, aside: 0, last_taken: now }; 2],
            batch_pace: BatchPace::new(threads, now),
        };
        Arc::new(RunQueue {
            state: Mutex::new(state),
            has_quanta: Default::default(),
            threads,
            runtime,
            after_quantum: Box::new(after_quantum),
        })
    }

    pub fn push(self: &Arc<Self>, tier: Tier, share: Share, priority: Priority, quantum: Runnable) {
        let pool = if tier == Tier::Foreground { Pool::Foreground } else { Pool::Background };
        let mut state = self.state.lock();
        let displaced = state.quanta[tier as usize].push(share, priority, quantum);
        let are_started = std::mem::replace(&mut state.pools[pool as usize].are_started, true);
        drop(state);
        assert!(displaced.is_none(), "job {} waits twice", priority.job);
        if !are_started {
            (0..self.threads).for_each(|_| self.add_thread(pool).expect("threads can be started"));
        }
        self.has_quanta[pool as usize].notify_one();
    }

    pub fn remove(&self, job: u64) -> Option<Runnable> {
        self.state.lock().quanta.iter_mut().find_map(|quanta| quanta.remove(|priority| priority.job == job))
    }

    /// Whether all threads of a pool have been in one quantum each for long.
    pub fn is_stuck(&self, now: Instant) -> bool {
        let is_stuck =
            |it: &Threads| it.busy == self.threads && now.duration_since(it.last_taken) > STUCK_AFTER;
        self.state.lock().pools.iter().any(is_stuck)
    }

    fn add_thread(self: &Arc<Self>, pool: Pool) -> std::io::Result<()> {
        let (name, niceness) = match pool {
            Pool::Foreground => ("foreground", FOREGROUND_NICENESS),
            Pool::Background => ("background", BACKGROUND_NICENESS),
        };
        let (queue, thread) = (self.clone(), std::thread::Builder::new().name(name.into()));
        thread.stack_size(STACK_BYTES).spawn(move || queue.serve(pool, niceness)).map(drop)
    }

    fn serve(self: Arc<Self>, pool: Pool, niceness: i32) {
        lower_priority(niceness);
        let _entered = self.runtime.enter();
        SERVES.with(|serves| _ = serves.set((self.clone(), pool)));
        berth_exec::on_long_poll(step_aside);
        let mut state = self.state.lock();
        while !IS_ASIDE.get() {
            let (payer, quantum) = self.next(state, pool);
            quantum.run();
            (self.after_quantum)();
            state = self.state.lock();
            state.charge(payer, USED.take());
            let threads = &mut state.pools[pool as usize];
            *if IS_ASIDE.get() { &mut threads.aside } else { &mut threads.busy } -= 1;
        }
    }

    fn next(&self, mut state: MutexGuard<State>, pool: Pool) -> (Payer, Runnable) {
        loop {
            let next = state.take(pool, self.threads);
            let has_batch_work = state.has(Tier::Batch);
            if has_batch_work && !state.is_contested(self.threads) {
                self.has_quanta[Pool::Background as usize].notify_one();
            }
            let (has_quanta, due) = (&self.has_quanta[pool as usize], state.batch_pace.due());
            match next {
                Some(next) => return next,
                None if has_batch_work && pool == Pool::Background => {
                    _ = has_quanta.wait_until(&mut state, due)
                }
                None => has_quanta.wait(&mut state),
            }
        }
    }
}

impl State {
    fn has(&self, tier: Tier) -> bool {
        !self.quanta[tier as usize].is_empty()
    }

    /// Whether one more quantum of batch work would take a core from other work.
    fn is_contested(&self, cores: usize) -> bool {
        self.has(Tier::Foreground)
            || self.has(Tier::Background)
            || self.pools.iter().map(|threads| threads.busy).sum::<usize>() >= cores
    }

    fn take(&mut self, pool: Pool, cores: usize) -> Option<(Payer, Runnable)> {
        let turn = BatchTurn { began: Instant::now(), is_contested: self.is_contested(cores) };
        let is_batch_due = !turn.is_contested || turn.began >= self.batch_pace.due();
        let tier = match pool {
            Pool::Foreground => Tier::Foreground,
            Pool::Background if is_batch_due && self.has(Tier::Batch) => Tier::Batch,
            Pool::Background => Tier::Background,
        };
        let (share, quantum) = self.quanta[tier as usize].pop()?;
        let threads = &mut self.pools[pool as usize];
        (threads.busy, threads.last_taken) = (threads.busy + 1, turn.began);
        Some((Payer { tier, share, batch_turn: (tier == Tier::Batch).then_some(turn) }, quantum))
    }

    fn charge(&mut self, Payer { tier, share, batch_turn }: Payer, Used { cpu_us, priced_us }: Used) {
        self.quanta[tier as usize].charge(share, priced_us);
        if let Some(turn) = batch_turn {
            self.batch_pace.charge(turn, Duration::from_micros(cpu_us));
        }
    }
}

/// Counts CPU time against the share of the quantum that this thread runs.
pub fn charge(used_us: u64) {
    charge_at(1, used_us);
}

/// The same, `price` times over.
pub fn charge_at(price: u64, used_us: u64) {
    let Used { cpu_us, priced_us } = USED.get();
    USED.set(Used { cpu_us: cpu_us + used_us, priced_us: priced_us + price * used_us });
}

/// False if too many threads are aside already.
pub fn step_aside() -> bool {
    let Some((queue, pool)) = SERVES.with(|serves| serves.get().cloned()).filter(|_| !IS_ASIDE.get()) else {
        return true;
    };
    let threads = &mut queue.state.lock().pools[pool as usize];
    // A new thread starts with this one's priority, and cannot raise it.
    if threads.aside >= ASIDE_FOR_EACH_THREAD_MAX * queue.threads || queue.add_thread(pool).is_err() {
        return false;
    }
    (threads.busy, threads.aside) = (threads.busy - 1, threads.aside + 1);
    IS_ASIDE.set(true);
    lower_priority(ASIDE_NICENESS);
    true
}

/// On Linux, of the calling thread alone.
fn lower_priority(niceness: i32) {
    let _ = setpriority_process(None, getpriority_process(Some(getpid())).unwrap_or(0) + niceness);
    if niceness >= LONG_SLICE_NICENESS_MIN {
        lengthen_slice();
    }
}

/// Niceness sets only a thread's part of a core. Since Linux 6.12, one that wakes takes the core at once if it has the shorter slice.
#[expect(unsafe_code)]
fn lengthen_slice() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: getpriority_process(None).unwrap_or(0),
        sched_runtime: LONG_SLICE.as_nanos() as u64,
        sched_policy: 0,
        sched_priority: 0,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes, and changes only how this thread is scheduled.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

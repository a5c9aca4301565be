//! A pool of threads that run the quanta of jobs: earliest deadline first, as long as each share gets its part.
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

/// Plans are trees, and DataFusion recurses over them.
pub const STACK_BYTES: usize = 16 << 20;
/// Each thread that has stepped aside holds a batch that no memory limit counts.
const ASIDE_FOR_EACH_THREAD_MAX: usize = 12;
const ASIDE_NICENESS: i32 = 12;
/// Linux gives 3 ms at most by default.
const LONG_SLICE: Duration = Duration::from_millis(5);
/// Threads with short work had better finish it than be interrupted.
const LONG_SLICE_NICENESS_MIN: i32 = 10;
/// Well beyond the longest call that cannot be interrupted.
const STUCK_AFTER: Duration = Duration::from_secs(10);

thread_local! {
    static SERVES: OnceCell<Arc<RunQueue>> = const { OnceCell::new() };
    static IS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// The CPU time of its last quantum, until that is charged.
    static USED_US: Cell<u64> = const { Cell::new(0) };
}

/// A job has at most one quantum waiting, so its number breaks ties. The least goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    pub deadline_us: i64,
    pub job: u64,
}

pub struct RunQueue {
    state: Mutex<State>,
    has_quanta: Condvar,
    name: &'static str,
    threads: usize,
    /// Added to the process's.
    niceness: i32,
    runtime: Handle,
    after_quantum: Box<dyn Fn() + Send + Sync>,
}

struct State {
    quanta: FairQueue<Priority, Runnable>,
    idle_threads: usize,
    threads_aside: usize,
    last_taken: Instant,
}

impl RunQueue {
    /// It has its threads as long as the process lasts. Jobs find their timers and sockets in `runtime`.
    pub fn start(
        name: &'static str,
        threads: usize,
        niceness: i32,
        runtime: &Handle,
        after_quantum: impl Fn() + Send + Sync + 'static,
    ) -> Arc<RunQueue> {
        let state = State {
            quanta: FairQueue::new(of_cores(threads)),
            idle_threads: 0,
            threads_aside: 0,
            last_taken: Instant::now(),
        };
        let queue = Arc::new(RunQueue {
            state: Mutex::new(state),
            has_quanta: Condvar::new(),
            name,
            threads,
            niceness,
            runtime: runtime.clone(),
            after_quantum: Box::new(after_quantum),
        });
        for _ in 0..threads {
            queue.add_thread().expect("threads can be started");
        }
        queue
    }

    pub fn push(&self, share: Share, priority: Priority, quantum: Runnable) {
        let displaced = self.state.lock().quanta.push(share, priority, quantum);
        assert!(displaced.is_none(), "job {} waits twice", priority.job);
        self.has_quanta.notify_one();
    }

    pub fn remove(&self, job: u64) -> Option<Runnable> {
        self.state.lock().quanta.remove(|priority| priority.job == job)
    }

    /// Whether all its threads have been in one quantum each for long.
    pub fn is_stuck(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.idle_threads == 0 && now.duration_since(state.last_taken) > STUCK_AFTER
    }

    fn add_thread(self: &Arc<Self>) -> std::io::Result<()> {
        let queue = self.clone();
        let thread = std::thread::Builder::new().name(self.name.into()).stack_size(STACK_BYTES);
        thread.spawn(move || queue.serve()).map(drop)
    }

    fn serve(self: Arc<Self>) {
        lower_priority(self.niceness);
        let _entered = self.runtime.enter();
        SERVES.with(|serves| _ = serves.set(self.clone()));
        berth_exec::on_long_poll(step_aside);
        let mut last = None;
        while !IS_ASIDE.get() {
            let (share, quantum) = self.next(self.charged(last));
            quantum.run();
            (self.after_quantum)();
            last = Some(share);
        }
        self.charged(last).threads_aside -= 1;
    }

    fn charged(&self, last: Option<ShareId>) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if let Some(share) = last {
            state.quanta.charge(share, USED_US.take());
        }
        state
    }

    fn next(&self, mut state: MutexGuard<State>) -> (ShareId, Runnable) {
        loop {
            if let Some(next) = state.quanta.pop() {
                state.last_taken = Instant::now();
                return next;
            }
            state.idle_threads += 1;
            self.has_quanta.wait(&mut state);
            state.idle_threads -= 1;
        }
    }
}

/// Counts CPU time against the share of the quantum that this thread runs.
pub fn charge(used_us: u64) {
    USED_US.set(USED_US.get() + used_us);
}

/// False if too many threads are aside already.
pub fn step_aside() -> bool {
    let Some(queue) = SERVES.with(|serves| serves.get().cloned()).filter(|_| !IS_ASIDE.get()) else {
        return true;
    };
    let mut state = queue.state.lock();
    // A new thread starts with this one's priority, and cannot raise it.
    if state.threads_aside >= ASIDE_FOR_EACH_THREAD_MAX * queue.threads || queue.add_thread().is_err() {
        return false;
    }
    state.threads_aside += 1;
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

//! Threads that take turns of work in the order in which they are due.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_task::Runnable;
use parking_lot::{Condvar, Mutex};
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::Handle;

/// Plans are trees, and DataFusion recurses over them.
const STACK_BYTES: usize = 16 << 20;

/// A job has at most one turn waiting, so its number makes the place unique.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub due_us: i64,
    pub job: u64,
}

#[derive(Default)]
pub struct RunQueue {
    turns: Mutex<BTreeMap<Place, Runnable>>,
    has_turns: Condvar,
}

impl RunQueue {
    /// The threads last as long as the process. Jobs find their timers and sockets in `runtime`.
    pub fn start(
        name: &str,
        threads: usize,
        niceness: i32,
        runtime: &Handle,
        after_turn: impl Fn() + Clone + Send + 'static,
    ) -> Arc<RunQueue> {
        let queue = Arc::<RunQueue>::default();
        let niceness = getpriority_process(Some(getpid())).unwrap_or(0) + niceness;
        for _ in 0..threads {
            let (queue, runtime, after_turn) = (queue.clone(), runtime.clone(), after_turn.clone());
            let serve = move || {
                // On Linux this is the calling thread's priority alone.
                let _ = setpriority_process(None, niceness);
                let _entered = runtime.enter();
                loop {
                    queue.next().run();
                    after_turn();
                }
            };
            let thread = std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
            thread.spawn(serve).expect("threads can be started");
        }
        queue
    }

    pub fn push(&self, place: Place, turn: Runnable) {
        let displaced = self.turns.lock().insert(place, turn);
        assert!(displaced.is_none(), "job {} waits twice", place.job);
        self.has_turns.notify_one();
    }

    pub fn remove(&self, job: u64) -> Option<Runnable> {
        self.turns.lock().extract_if(.., |place, _| place.job == job).next().map(|(_, turn)| turn)
    }

    fn next(&self) -> Runnable {
        let mut turns = self.turns.lock();
        loop {
            match turns.pop_first() {
                Some((_, turn)) => return turn,
                None => self.has_turns.wait(&mut turns),
            }
        }
    }
}

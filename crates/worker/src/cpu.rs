//! The threads that run bodies, apart from the one that does I/O, so that a busy worker still answers.
//!
//! Work starts in the foreground. Once its query has used enough CPU time here, it moves to threads of a
//! lower priority: the kernel then favours short queries, and never starves long ones.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use berth_telemetry::thread_cpu_time;
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

const FOREGROUND_FOR_EACH_THREAD: Duration = Duration::from_millis(150);
/// Below the I/O thread, and below a coordinator or etcd on the same host, whose waits hold up everyone.
const FOREGROUND_NICENESS: i32 = 3;
/// About a fifth of a core that it has to share with the foreground.
const BACKGROUND_NICENESS: i32 = 10;
/// Plans are trees, and DataFusion recurses over them.
const STACK_BYTES: usize = 16 << 20;
const SLOWDOWN_HALF_LIFE: Duration = Duration::from_secs(2);
/// A worker with little recent work is taken for a normal one, so that a slow one is tried again.
const SLOWDOWN_PRIOR_S: f64 = 0.02;

pub struct Cpu {
    threads: usize,
    foreground: Handle,
    background: OnceLock<Handle>,
    meter: Mutex<Meter>,
}

/// The CPU time of one attempt, which counts toward its query's.
pub struct Account {
    own_us: AtomicU64,
    query_us: Arc<AtomicU64>,
    is_background: bool,
}

/// Recent time with work to do, and the CPU time that was got for it.
struct Meter {
    runnable: usize,
    updated: Instant,
    busy_s: f64,
    cpu_s: f64,
}

/// Adds to the count of runnable tasks until it is dropped.
pub struct Runnable {
    cpu: Arc<Cpu>,
    count: isize,
}

impl Cpu {
    pub fn new(threads: usize) -> Arc<Cpu> {
        let meter = Mutex::new(Meter { runnable: 0, updated: Instant::now(), busy_s: 0.0, cpu_s: 0.0 });
        Arc::new(Cpu {
            threads,
            foreground: pool("foreground", threads, FOREGROUND_NICENESS),
            background: OnceLock::new(),
            meter,
        })
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn idle_threads(&self) -> usize {
        self.threads.saturating_sub(self.meter.lock().runnable)
    }

    pub fn slowdown(&self) -> f32 {
        let meter = self.update(0, Duration::ZERO);
        ((meter.busy_s + SLOWDOWN_PRIOR_S) / (meter.cpu_s + SLOWDOWN_PRIOR_S)).max(1.0) as f32
    }

    /// A short job that belongs to no attempt.
    pub fn spawn_short<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.foreground.spawn(async move { job() }))
    }

    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        account: Arc<Account>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        let mut work = self.metered(account.clone(), work).boxed();
        if self.is_demoted(&account) {
            return AbortOnDropHandle::new(self.background().spawn(work));
        }
        let cpu = self.clone();
        AbortOnDropHandle::new(self.foreground.spawn(async move {
            let while_short = std::future::poll_fn(|context| match cpu.is_demoted(&account) {
                true => Poll::Ready(None),
                false => work.poll_unpin(context).map(Some),
            });
            if let Some(output) = while_short.await {
                return output;
            }
            let moved = AbortOnDropHandle::new(cpu.background().spawn(work));
            moved.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
        }))
    }

    /// A task holds this while it waits for the network or for others, which is not slowness.
    pub fn waiting(self: &Arc<Self>) -> Runnable {
        self.runnable(-1)
    }

    fn runnable(self: &Arc<Self>, count: isize) -> Runnable {
        drop(self.update(count, Duration::ZERO));
        Runnable { cpu: self.clone(), count }
    }

    fn metered<F: Future>(
        self: &Arc<Self>,
        account: Arc<Account>,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let runnable = self.runnable(1);
        async move {
            let cpu = runnable;
            let mut work = std::pin::pin!(work);
            std::future::poll_fn(|context| {
                let before = thread_cpu_time();
                let poll = work.as_mut().poll(context);
                let used = thread_cpu_time() - before;
                account.own_us.fetch_add(used.as_micros() as u64, Relaxed);
                account.query_us.fetch_add(used.as_micros() as u64, Relaxed);
                drop(cpu.cpu.update(0, used));
                poll
            })
            .await
        }
    }

    fn update(&self, runnable_change: isize, used: Duration) -> parking_lot::MutexGuard<'_, Meter> {
        let mut meter = self.meter.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut meter.updated, now);
        let kept = 0.5f64.powf(elapsed.div_duration_f64(SLOWDOWN_HALF_LIFE));
        meter.busy_s = meter.busy_s * kept + meter.runnable.min(self.threads) as f64 * elapsed.as_secs_f64();
        meter.cpu_s = meter.cpu_s * kept + used.as_secs_f64();
        meter.runnable = meter.runnable.saturating_add_signed(runnable_change);
        meter
    }

    fn is_demoted(&self, account: &Account) -> bool {
        let used = Duration::from_micros(account.query_us.load(Relaxed));
        account.is_background || used > FOREGROUND_FOR_EACH_THREAD * self.threads as u32
    }

    fn background(&self) -> &Handle {
        self.background.get_or_init(|| pool("background", self.threads, BACKGROUND_NICENESS))
    }
}

impl Account {
    pub fn new(query_us: Arc<AtomicU64>, is_background: bool) -> Arc<Account> {
        Arc::new(Account { own_us: AtomicU64::new(0), query_us, is_background })
    }

    pub fn used_us(&self) -> u64 {
        self.own_us.load(Relaxed)
    }
}

impl Drop for Runnable {
    fn drop(&mut self) {
        drop(self.cpu.update(-self.count, Duration::ZERO));
    }
}

/// The pool lasts as long as the process.
fn pool(name: &str, threads: usize, niceness: i32) -> Handle {
    let process_niceness = getpriority_process(Some(getpid())).unwrap_or(0);
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .thread_stack_size(STACK_BYTES)
        // On Linux this is the calling thread's priority alone.
        .on_thread_start(move || _ = setpriority_process(None, process_niceness + niceness))
        .enable_time()
        .build();
    Box::leak(Box::new(runtime.expect("threads can be started"))).handle().clone()
}

//! The worker's CPU scheduler: earliest deadline first, on threads apart from the one that does I/O, so that a busy
//! worker still answers.
//!
//! - A **job** is a future: an attempt, one of its drivers, or the serving of a page.
//! - A **quantum** is one poll of a job. Operators yield after about 2 ms, and the job then queues again.
//! - A job's **deadline** comes from its query, so a second stage does not queue behind younger queries. It is
//!   [postponed](postponed_us) by the CPU time that the query has used here, so that a long query lets short ones pass.
//! - A job's **share** is that of its query's role or resource group. In each queue, a share that has had less than its
//!   weight's part goes first, whatever the deadlines.
//!
//! ```text
//!                   ┌─ foreground queue ─────────────────────────► threads at niceness +3
//!  job is woken ────┼─ background queue ──────────────────────┬──► threads at niceness +10
//!                   └─ batch queue ─► a free core, or its pace ┘
//! ```
//!
//! The kernel divides the cores between the two sets of threads. It favours short queries, and never starves long ones.
//! The background has heavy queries, and those past 150 ms for each thread. Such a query is **batch** work if it is
//! no dashboard's: its coordinator says so, or it is past 5 s for each thread.
//!
//! Invariant: a job has at most one quantum queued. A job that is dropped goes to the front, to free its memory at once.

mod other_threads;

use std::panic::AssertUnwindSafe;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use berth_exchange::{Patience, waiting_for_disk};
use berth_protocol::query::{Run, Urgency};
use berth_scheduler::giving_way::postponed_us;
use berth_scheduler::tuning::FOREGROUND_US_FOR_EACH_THREAD;
use berth_sql::bounds::meter::ChargedPolls;
use berth_types::{Error, Result, Share};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::run_queue::{self, Priority, RunQueue, Tier};
use crate::slowdown::SlowdownMeter;

/// Jobs that have begun hold memory. With more of them than this in one queue, or while memory is short, deadlines are postponed
/// by what queries were expected to use. That order stands still, so some finish...
const BEGUN_FOR_EACH_THREAD: usize = 8;
/// ...but for one step each time that a query has used this much, or a very long one would hold up all the rest.
const TURN_US_FOR_EACH_THREAD: u64 = 3_000_000;
/// Nobody waits for a tile that has used more than this. As batch work, a shorter one would hardly end on a busy worker.
const BATCH_US_FOR_EACH_THREAD: u64 = 5_000_000;
const LONG_WORK_US_FOR_EACH_THREAD: u64 = 1_500_000;
/// A query that has used that much, or a large write, counts so many times against its share. So it gets a fifth of what it has to share
/// with shorter batch work.
const LONG_WORK_PRICE: u64 = 4;

pub struct Cpu {
    threads: usize,
    is_short_of_memory: Box<dyn Fn() -> bool + Send + Sync>,
    began: Instant,
    last_job: AtomicU64,
    /// By tier. Each job that has had a quantum holds a reference to one, until it ends.
    begun: [Arc<()>; 3],
    queue: Arc<RunQueue>,
    meter: Arc<Mutex<SlowdownMeter>>,
}

/// One attempt's claim on the cores, and its CPU time, which counts toward its query's.
pub struct CpuAccount {
    deadline_us: i64,
    is_background: bool,
    is_batch_if_long: bool,
    is_write: bool,
    pub share: Share,
    /// What the query will have used here by the end of this attempt, if its estimate is right.
    expected_us: u64,
    own_us: AtomicU64,
    query_us: Arc<AtomicU64>,
    /// Whether its jobs should go on waiting for a spill file.
    patience: Option<Patience>,
}

/// Work that is under way, and stops when this is dropped. A panic in it is an error.
pub struct Job<T> {
    cpu: Arc<Cpu>,
    number: u64,
    task: Option<Task<Result<T>>>,
}

/// While it lives, a scan is waiting for the disk.
pub struct DiskWait(Arc<Mutex<SlowdownMeter>>);

impl Cpu {
    /// On the runtime that does the worker's I/O.
    pub fn new(threads: usize, is_short_of_memory: impl Fn() -> bool + Send + Sync + 'static) -> Arc<Cpu> {
        let meter = Arc::new(Mutex::new(SlowdownMeter::new(threads)));
        Arc::new(Cpu {
            threads,
            is_short_of_memory: Box::new(is_short_of_memory),
            began: Instant::now(),
            last_job: AtomicU64::new(0),
            begun: Default::default(),
            meter: meter.clone(),
            queue: RunQueue::new(threads, Handle::current(), move || meter.lock().quantum_ended()),
        })
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn idle_threads(&self) -> usize {
        self.meter.lock().idle_threads()
    }

    /// Whether some of its work can get no thread, and has not for long.
    pub fn is_stuck(&self, now: Instant) -> bool {
        self.queue.is_stuck(now)
    }

    pub fn slowdown(&self) -> f32 {
        self.meter.lock().slowdown()
    }

    pub fn wait_for_disk(&self) -> DiskWait {
        self.meter.lock().disk_wait_began();
        DiskWait(self.meter.clone())
    }

    pub fn open_account(&self, urgency: Urgency, query_us: Arc<AtomicU64>) -> Arc<CpuAccount> {
        Arc::new(self.account(urgency, 0, query_us))
    }

    pub fn open_account_for(
        &self,
        run: &Run,
        query_us: Arc<AtomicU64>,
        unwanted: &CancellationToken,
    ) -> Arc<CpuAccount> {
        let account = self.account(run.limits.urgency, run.cost_us, query_us);
        let unwanted = unwanted.clone();
        let patience: Patience = Arc::new(move || !unwanted.is_cancelled());
        Arc::new(CpuAccount { is_write: run.limits.is_write, patience: Some(patience), ..account })
    }

    fn account(&self, urgency: Urgency, cost_us: u64, query_us: Arc<AtomicU64>) -> CpuAccount {
        CpuAccount {
            deadline_us: self.began.elapsed().as_micros() as i64 + urgency.deadline_in_us,
            is_background: urgency.is_background,
            is_batch_if_long: urgency.is_batch_if_long,
            is_write: false,
            share: urgency.share,
            expected_us: query_us.load(Relaxed).saturating_add(cost_us),
            own_us: AtomicU64::new(0),
            query_us,
            patience: None,
        }
    }

    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        account: Arc<CpuAccount>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Job<T> {
        let number = self.last_job.fetch_add(1, Relaxed);
        let (cpu, work) = (self.clone(), self.clone().metered(account.clone(), work));
        let (first_quantum, task) =
            async_task::spawn(work, move |quantum| cpu.enqueue(&account, number, quantum));
        first_quantum.schedule();
        Job { cpu: self.clone(), number, task: Some(task) }
    }

    /// By its query, for each thread.
    fn used_us(&self, account: &CpuAccount) -> u64 {
        account.query_us.load(Relaxed) / self.threads as u64
    }

    pub fn tier(&self, account: &CpuAccount) -> Tier {
        account.tier_at(self.used_us(account))
    }

    /// By the end of its attempt, if the estimate is right. A wild guess makes no dashboard's query batch work.
    pub fn expected_tier(&self, account: &CpuAccount) -> Tier {
        let expected = account.tier_at(account.expected_us / self.threads as u64);
        self.tier(account).max(if account.is_batch_if_long {
            expected
        } else {
            expected.min(Tier::Background)
        })
    }

    /// Postponed by what its query is expected to use.
    pub fn expected_deadline_us(&self, account: &CpuAccount) -> i64 {
        let used_us = self.used_us(account);
        let expected_us = (account.expected_us / self.threads as u64).min(FOREGROUND_US_FOR_EACH_THREAD);
        self.deadline_us_after(account, expected_us + used_us - used_us % TURN_US_FOR_EACH_THREAD)
    }

    fn deadline_us_after(&self, account: &CpuAccount, used_us: u64) -> i64 {
        let overdue_us = self.began.elapsed().as_micros() as i64 - account.deadline_us;
        account.deadline_us + postponed_us(used_us, overdue_us, !account.is_batch_if_long)
    }

    fn enqueue(&self, account: &CpuAccount, job: u64, quantum: Runnable) {
        let tier = self.tier(account);
        self.meter.lock().quantum_waits();
        let begun = Arc::strong_count(&self.begun[tier as usize]);
        let deadline_us = match begun > BEGUN_FOR_EACH_THREAD * self.threads || (self.is_short_of_memory)() {
            true => self.expected_deadline_us(account),
            false => self.deadline_us_after(account, self.used_us(account)),
        };
        self.queue.push(tier, account.share, Priority { deadline_us, job }, quantum);
    }

    async fn metered<F: Future>(self: Arc<Self>, account: Arc<CpuAccount>, work: F) -> Result<F::Output> {
        let mut begun = None;
        let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
        let (cpu, own) = (self.clone(), account.clone());
        let polls = ChargedPolls::new(move |used| cpu.charge(&own, used));
        std::future::poll_fn(|context| {
            let poll =
                waiting_for_disk(account.patience.clone(), || polls.run(|| work.as_mut().poll(context)));
            begun.replace(self.begun[self.tier(&account) as usize].clone());
            poll?.map_err(Error::from_panic)
        })
        .await
    }

    /// An error if the query has now used more than its group allows.
    fn charge(&self, account: &CpuAccount, used: Duration) -> Result<()> {
        account.own_us.fetch_add(used.as_micros() as u64, Relaxed);
        account.query_us.fetch_add(used.as_micros() as u64, Relaxed);
        self.meter.lock().got(used);
        let price = if account.is_long_work_at(self.used_us(account)) { LONG_WORK_PRICE } else { 1 };
        run_queue::charge_at(price, used.as_micros() as u64);
        account.share.limits.check_cpu_time(account.query_us.load(Relaxed))
    }

    /// A stopped job is freed in its next quantum, which must not wait behind work that goes on.
    fn hasten(&self, job: u64) {
        if let Some(quantum) = self.queue.remove(job) {
            self.queue.push(
                Tier::Foreground,
                Share::UPKEEP,
                Priority { deadline_us: i64::MIN, job },
                quantum,
            );
        }
    }
}

impl Drop for DiskWait {
    fn drop(&mut self) {
        self.0.lock().disk_wait_ended();
    }
}

impl CpuAccount {
    pub fn used_us(&self) -> u64 {
        self.own_us.load(Relaxed)
    }

    /// Here and below, `used_us` is its query's, for each thread.
    fn tier_at(&self, used_us: u64) -> Tier {
        match self.is_background_at(used_us) {
            true if self.is_batch_if_long || self.is_write || used_us > BATCH_US_FOR_EACH_THREAD => {
                Tier::Batch
            }
            true => Tier::Background,
            false => Tier::Foreground,
        }
    }

    fn is_background_at(&self, used_us: u64) -> bool {
        self.is_background || used_us > FOREGROUND_US_FOR_EACH_THREAD
    }

    fn is_long_work_at(&self, used_us: u64) -> bool {
        self.is_write && self.is_background_at(used_us) || used_us > LONG_WORK_US_FOR_EACH_THREAD
    }
}

impl<T> Future for Job<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        self.task.as_mut().expect("the task stays until the drop").poll_unpin(context)
    }
}

impl<T> Drop for Job<T> {
    fn drop(&mut self) {
        if self.task.take().is_some_and(|task| !task.is_finished()) {
            self.cpu.hasten(self.number);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use berth_telemetry::thread_cpu_time;

    use super::*;

    fn account(cpu: &Cpu, deadline_in_s: i64, used_us: u64) -> Arc<CpuAccount> {
        let urgency = Urgency {
            deadline_in_us: deadline_in_s * 1_000_000,
            is_background: false,
            is_batch_if_long: false,
            share: Share::of_role(""),
        };
        cpu.open_account(urgency, Arc::new(AtomicU64::new(used_us)))
    }

    /// Keeps the only thread until the sender is dropped.
    fn occupy(cpu: &Arc<Cpu>) -> (mpsc::Sender<()>, Job<()>) {
        let (release, released) = mpsc::channel();
        (release, cpu.spawn(account(cpu, -1000, 0), async move { _ = released.recv() }))
    }

    #[tokio::test]
    async fn the_earliest_deadline_runs_first_and_cpu_time_postpones_a_deadline() {
        let (cpu, order) = (Cpu::new(1, || false), Arc::new(Mutex::new(Vec::new())));
        let (release, _occupier) = occupy(&cpu);
        let claims = [("young", 600, 0), ("old but greedy", -601, 140_000), ("old", -600, 0)];
        let jobs = claims.map(|(name, deadline_in_s, used_us)| {
            let order = order.clone();
            cpu.spawn(account(&cpu, deadline_in_s, used_us), async move { order.lock().push(name) })
        });
        drop(release);
        futures::future::try_join_all(jobs).await.unwrap();
        assert_eq!(*order.lock(), ["old", "old but greedy", "young"]);
    }

    #[tokio::test]
    async fn one_roles_older_jobs_do_not_keep_another_from_the_core() {
        let (cpu, flooded) = (Cpu::new(1, || false), Arc::new(AtomicU64::new(0)));
        let (release, _occupier) = occupy(&cpu);
        let job = |_| {
            let flooded = flooded.clone();
            cpu.spawn(account(&cpu, -600, 0), async move {
                let until = thread_cpu_time() + std::time::Duration::from_millis(2);
                while thread_cpu_time() < until {}
                flooded.fetch_add(1, Relaxed);
            })
        };
        let _flood: Vec<_> = (0..100).map(job).collect();
        let urgency = Urgency {
            deadline_in_us: 0,
            is_background: false,
            is_batch_if_long: false,
            share: Share::of_role("other"),
        };
        let other =
            cpu.spawn(cpu.open_account(urgency, Arc::default()), async move { flooded.load(Relaxed) });
        drop(release);
        assert!(other.await.unwrap() <= 6);
    }

    #[tokio::test]
    async fn a_flood_of_jobs_does_not_all_begin_before_any_ends() {
        let (cpu, begun) = (Cpu::new(1, || false), Arc::new(()));
        let (release, _occupier) = occupy(&cpu);
        let job = |_| {
            let (account, begun) = (account(&cpu, 0, 0), Arc::downgrade(&begun));
            cpu.spawn(account.clone(), async move {
                let materialized = begun.upgrade().unwrap();
                account.query_us.store(100_000, Relaxed);
                tokio::task::yield_now().await;
                Arc::strong_count(&materialized)
            })
        };
        let jobs: Vec<_> = (0..100).map(job).collect();
        drop(release);
        let at_once = futures::future::try_join_all(jobs).await.unwrap().into_iter().max().unwrap();
        assert!(at_once <= BEGUN_FOR_EACH_THREAD + 1, "{at_once}");
    }

    /// In which a younger job that is short, and an older one that is as `account` says, run beside jobs that wait.
    async fn order_beside(are_background: bool, cost_us: u64, used_us: u64) -> Vec<&'static str> {
        let (cpu, order) = (Cpu::new(1, || false), Arc::new(Mutex::new(Vec::new())));
        let urgency = |deadline_in_us, is_background| Urgency {
            deadline_in_us,
            is_background,
            is_batch_if_long: false,
            share: Share::of_role(""),
        };
        let crowd = || cpu.open_account(urgency(0, are_background), Arc::default());
        let _crowd =
            [(); 2 * BEGUN_FOR_EACH_THREAD].map(|()| cpu.spawn(crowd(), std::future::pending::<()>()));
        cpu.spawn(crowd(), async {}).await.unwrap();
        let (release, _occupier) = occupy(&cpu);
        let long = cpu.account(urgency(0, false), cost_us, Arc::new(used_us.into()));
        let short = CpuAccount {
            deadline_us: long.deadline_us + 1,
            ..cpu.account(urgency(0, false), 0, Arc::default())
        };
        let jobs = [("long", long), ("short", short)].map(|(name, account)| {
            let order = order.clone();
            cpu.spawn(account.into(), async move { order.lock().push(name) })
        });
        drop(release);
        futures::future::try_join_all(jobs).await.unwrap();
        order.lock().clone()
    }

    #[tokio::test]
    async fn a_short_job_passes_a_long_one_in_a_crowd_too() {
        assert_eq!(order_beside(true, 0, 100_000).await, ["short", "long"]);
        assert_eq!(order_beside(false, 100_000, 0).await, ["short", "long"]);
    }

    #[tokio::test]
    async fn while_memory_is_short_only_a_very_long_job_lets_a_new_one_begin() {
        let (cpu, order) = (Cpu::new(1, || true), Arc::new(Mutex::new(Vec::new())));
        let account = |deadline_in_us, used_us: u64| {
            let urgency = Urgency {
                deadline_in_us,
                is_background: true,
                is_batch_if_long: true,
                share: Share::of_role(""),
            };
            cpu.open_account(urgency, Arc::new(used_us.into()))
        };
        let (release, released) = mpsc::channel::<()>();
        let _occupier = cpu.spawn(account(-1_000_000_000, 0), async move { _ = released.recv() });
        let claims = [("very long", 0, 60_000_000), ("long", 0, 2_900_000), ("new", 10_000_000, 0)];
        let jobs = claims.map(|(name, deadline_in_us, used_us)| {
            let order = order.clone();
            cpu.spawn(account(deadline_in_us, used_us), async move { order.lock().push(name) })
        });
        drop(release);
        futures::future::try_join_all(jobs).await.unwrap();
        assert_eq!(*order.lock(), ["long", "new", "very long"]);
    }

    #[tokio::test]
    async fn a_dashboards_long_query_passes_the_batch_work_of_many_roles() {
        let (cpu, passed) = (Cpu::new(1, || false), Arc::new(AtomicU64::new(0)));
        let account = |role: &str, deadline_in_us, is_batch_if_long| {
            let share = Share::of_role(role);
            let urgency = Urgency { deadline_in_us, is_background: true, is_batch_if_long, share };
            cpu.open_account(urgency, Arc::default())
        };
        let (release, released) = mpsc::channel::<()>();
        let _occupier = cpu.spawn(account("", -2_000_000, false), async move { _ = released.recv() });
        let count = passed.clone();
        let tile = cpu.spawn(account("pages", 0, false), async move { count.load(Relaxed) });
        let job = |role: u32| {
            let passed = passed.clone();
            cpu.spawn(account(&role.to_string(), -1_000_000, true), async move {
                run_queue::charge(1_000_000);
                passed.fetch_add(1, Relaxed);
            })
        };
        let jobs = Vec::from_iter((0..100).map(job));
        drop(release);
        assert!(tile.await.unwrap() < 50);
        futures::future::try_join_all(jobs).await.unwrap();
    }

    #[tokio::test]
    async fn a_stopped_job_is_freed_before_others_run() {
        let (cpu, materialized) = (Cpu::new(1, || false), Arc::new(()));
        let (release, _occupier) = occupy(&cpu);
        let watcher = Arc::downgrade(&materialized);
        let urgent = cpu.spawn(account(&cpu, -100, 0), async move { watcher.strong_count() });
        drop(cpu.spawn(account(&cpu, 100, 0), async move { drop(materialized) }));
        drop(release);
        assert_eq!(urgent.await.unwrap(), 0);
    }

    #[tokio::test]
    async fn it_is_stuck_once_every_thread_has_been_in_one_quantum_for_long() {
        let (cpu, later) = (Cpu::new(2, || false), || Instant::now() + std::time::Duration::from_secs(11));
        let until = async |holds: &dyn Fn() -> bool| {
            while !holds() {
                tokio::task::yield_now().await;
            }
        };
        let (_release, _first) = occupy(&cpu);
        cpu.spawn(account(&cpu, 0, 0), async {}).await.unwrap();
        until(&|| !cpu.is_stuck(later())).await;
        let (release, _second) = occupy(&cpu);
        until(&|| cpu.is_stuck(later())).await;
        assert!(!cpu.is_stuck(Instant::now()));
        drop(release);
        until(&|| !cpu.is_stuck(later())).await;
    }

    #[tokio::test]
    async fn long_quanta_step_aside_for_others_but_not_without_limit() {
        let cpu = Cpu::new(1, || false);
        let (mut materialized, mut answers) = (Vec::new(), Vec::new());
        while answers.last() != Some(&false) && answers.len() < 100 {
            let ((release, released), (answer, answered)) =
                (mpsc::channel::<()>(), tokio::sync::oneshot::channel());
            let long = async move {
                answer.send(crate::run_queue::step_aside()).unwrap();
                _ = released.recv();
            };
            materialized.push((release, cpu.spawn(account(&cpu, 0, 0), long)));
            answers.push(answered.await.unwrap());
        }
        assert_eq!(answers.len(), 13);
        drop(materialized);
        assert_eq!(cpu.spawn(account(&cpu, 0, 0), async { 7 }).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_panic_is_an_error_and_the_thread_lives() {
        let cpu = Cpu::new(1, || false);
        let error = cpu.spawn(account(&cpu, 0, 0), async { panic!("on purpose") }).await.unwrap_err();
        assert!(error.message.contains("on purpose"), "{error}");
        assert_eq!(cpu.spawn(account(&cpu, 0, 0), async { 7 }).await.unwrap(), 7);
    }
}

//! The threads that build one seal: the caller's, and as many more as there is work for and the worker can spare.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use berth_types::{Code, Error, Result};

type Question<'a> = &'a (dyn Fn() -> bool + Sync);

pub struct Crew<'a> {
    is_wanted: Question<'a>,
    hire: Question<'a>,
    threads: AtomicU64,
}

impl<'a> Crew<'a> {
    /// The seal ends with [`Code::Cancelled`] within a batch of when it is no longer wanted. `hire` asks for one more
    /// thread, until the seal is built.
    pub fn new(is_wanted: Question<'a>, hire: Question<'a>) -> Crew<'a> {
        Crew { is_wanted, hire, threads: AtomicU64::new(1) }
    }

    pub(super) fn check_wanted(&self) -> Result<()> {
        (self.is_wanted)().then_some(()).ok_or_else(|| Code::Cancelled.error("the seal is no longer wanted"))
    }

    pub(super) fn threads(&self) -> u64 {
        self.threads.load(Relaxed)
    }

    /// Gives each thread a run of neighbouring `items`, of about `bytes_min` or more. New threads have this one's priority.
    pub(super) fn share<T: Send>(
        &self,
        items: Vec<T>,
        bytes_of: impl Fn(&T) -> u64,
        bytes_min: u64,
        work: impl Fn(Vec<T>) -> Result<()> + Sync,
    ) -> Result<()> {
        let bytes: u64 = items.iter().map(&bytes_of).sum();
        let wanted = (bytes / bytes_min).min(items.len() as u64).max(1);
        while self.threads() < wanted && (self.hire)() {
            self.threads.fetch_add(1, Relaxed);
        }
        let (count, mut bytes_before) = (wanted.min(self.threads()), 0);
        let mut runs = Vec::from_iter((0..count).map(|_| Vec::new()));
        for item in items {
            let middle = bytes_before + bytes_of(&item) / 2;
            bytes_before += bytes_of(&item);
            runs[(middle * count / (bytes + 1)) as usize].push(item);
        }
        let (own, work) = (runs.remove(0), &work);
        thread::scope(|scope| {
            let start =
                |run| thread::Builder::new().name("seal".into()).spawn_scoped(scope, move || work(run));
            let others =
                runs.into_iter().map(start).collect::<Result<Vec<_>, _>>().map_err(Error::internal)?;
            others.into_iter().fold(work(own), |outcome, other| {
                outcome.and(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            })
        })
    }
}

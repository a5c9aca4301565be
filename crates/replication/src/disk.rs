//! Whether the worker's disk works.
//!
//! A worker whose disk has *failed* still answers calls, so no timeout would find it. It probes the disk, and tells
//! the cluster itself: it is not healthy, its load says so, and it refuses commits and the controller's probes,
//! which gets it replaced like a lost worker. A disk that is full, or slow but moving, has not failed.
//!
//! Waiting is counted in ticks and not by the clock, so that a process that was paused does not blame its disk.

use std::sync::Arc;
use std::time::Duration;

use berth_types::{Code, Error, Result};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Replicas;

const TICK: Duration = Duration::from_secs(1);
/// While all is well. Otherwise there is a probe every tick.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// With the wait for the next probe, this is well within the 30 s that are promised.
const TICKS_HUNG: u32 = 15;
const STILL_MAX: Duration = Duration::from_secs(2);
/// In a row. A moment's outage costs only the commits that meet it.
const PROBES_FAILED: u32 = 5;
const PROBES_RECOVERED: u32 = 3;

#[derive(Clone, PartialEq)]
pub(crate) enum Fault {
    /// It may still be read, and may hold the last copy of something.
    Failing(Error),
    Hung,
}

impl Replicas {
    /// An error while the disk fails or hangs.
    pub fn check_disk(&self) -> Result<()> {
        self.disk_fault.borrow().as_ref().map_or(Ok(()), |fault| Err(self.describe(fault)))
    }

    /// A peer that asked for a copy would only wait.
    pub(crate) fn check_disk_answers(&self) -> Result<()> {
        let is_hung = *self.disk_fault.borrow() == Some(Fault::Hung);
        if is_hung { Err(self.describe(&Fault::Hung)) } else { Ok(()) }
    }

    /// Gives up waiting for `work` once the disk has failed.
    pub(crate) async fn unless_disk_fails<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut faults = self.disk_fault.subscribe();
        tokio::select! {
            biased;
            outcome = work => outcome,
            Ok(fault) = faults.wait_for(Option::is_some) => {
                Err(self.describe(fault.as_ref().expect("it waited for one")))
            }
        }
    }

    /// Gives up `work` once it has stood still for a while on a disk that hangs. `progress` changes whenever it moves.
    /// Work that moves goes on, since only writes may hang, and this may be the last copy of its rows.
    pub async fn unless_stuck_on_disk<T>(
        &self,
        work: impl Future<Output = T>,
        progress: impl Fn() -> u64,
    ) -> Result<T> {
        let is_hung = |fault: &Option<Fault>| *fault == Some(Fault::Hung);
        let stuck = async {
            let mut faults = self.disk_fault.subscribe();
            loop {
                _ = faults.wait_for(is_hung).await;
                let before = progress();
                sleep(STILL_MAX).await;
                if progress() == before && is_hung(&faults.borrow()) {
                    return self.describe(&Fault::Hung);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            error = stuck => Err(error),
        }
    }

    fn describe(&self, fault: &Fault) -> Error {
        let name = &self.config.name;
        Code::Unavailable.error(match fault {
            Fault::Failing(error) => format!("{name} is out of service: {}", error.message),
            Fault::Hung => format!("{name} is out of service: its disk does not answer"),
        })
    }

    pub(crate) async fn keep_probing(self: &Arc<Self>) {
        let (mut failed, mut passed) = (0u32, 0u32);
        loop {
            match self.probe().await {
                Ok(()) => (failed, passed) = (0, passed.saturating_add(1)),
                Err(fault) => {
                    (failed, passed) = (failed.saturating_add(1), 0);
                    if failed >= PROBES_FAILED {
                        self.set_disk_fault(Some(fault));
                    }
                }
            }
            if passed >= PROBES_RECOVERED {
                self.set_disk_fault(None);
            }
            let is_well = failed == 0 && self.check_disk().is_ok();
            sleep(if is_well { PROBE_EVERY.mul_f64(rand::random_range(0.8..1.2)) } else { TICK }).await;
        }
    }

    /// Returns only when the probe does, so that a hung disk holds one thread.
    async fn probe(&self) -> Result<(), Fault> {
        let ((reply, mut outcome), store) = (oneshot::channel(), self.store.clone());
        // Not in the blocking pool, where it could wait behind other work. If there is no thread, `reply` is dropped.
        let _ = std::thread::Builder::new().name("probe".into()).spawn(move || reply.send(store.probe()));
        for _ in 0..TICKS_HUNG {
            if let Ok(outcome) = timeout(TICK, &mut outcome).await {
                return outcome.unwrap_or(Ok(())).map_err(Fault::Failing);
            }
        }
        self.set_disk_fault(Some(Fault::Hung));
        let _ = outcome.await;
        Err(Fault::Hung)
    }

    fn set_disk_fault(&self, fault: Option<Fault>) {
        if *self.disk_fault.borrow() != fault {
            self.disk_fault.send_replace(fault);
            match self.check_disk() {
                Ok(()) => tracing::info!("the disk works again"),
                Err(error) => tracing::error!(%error, "the disk has failed"),
            }
        }
    }
}

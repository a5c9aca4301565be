//! Tells a function, deep inside DataFusion, whose memory it uses and whether its query has been cancelled.
//!
//! DataFusion passes a function nothing about its query. So the executor puts a [`Meter`] in a thread-local for each
//! poll of a fragment, and the planner puts one there while it folds constants. A result is charged from before it is
//! made until it is dropped or the poll ends. By then an operator that keeps the result has reserved memory for it.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::array::{Array, ArrayRef};
use berth_types::{Code, Error};
use datafusion::error::{DataFusionError, Result};
use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::CancellationToken;

use crate::error::wrap;

/// A thread may hold this much without a reservation, so that ordinary batches never touch the query's pool.
pub const UNRESERVED_BYTES: usize = 16 << 20;
/// The most that cannot be interrupted.
pub const CALL_STEPS_MAX: f64 = 4e9;
/// A poll that has lasted this long will not end soon.
const LONG_POLL: Duration = Duration::from_millis(30);

/// For one call while a statement is planned. A call that is refused then is made when the query runs.
const FOLDING_BYTES_MAX: usize = 96 << 20;
/// What folding may add to a plan, which is copied often and charged to nobody.
const FOLDED_BYTES_MAX: usize = 1 << 20;
/// For all the calls of one statement, but the trivial ones, which its length bounds.
const FOLDING_STEPS_MAX: f64 = 2e9;
/// For the loops that no bound counts.
const FOLDING_TIME_MAX: Duration = Duration::from_secs(4);
const TRIVIAL_STEPS: f64 = 1e4;

thread_local! {
    static METER: RefCell<Option<Meter>> = const { RefCell::new(None) };
    static CHARGE_CPU: RefCell<Option<Arc<dyn ChargeCpu>>> = const { RefCell::new(None) };
    static ON_LONG_POLL: Cell<Option<fn() -> bool>> = const { Cell::new(None) };
}

/// The bytes that a running query has taken from its memory limit. The executor owns that limit.
pub trait Reservation: Send + 'static {
    fn bytes(&self) -> usize;
    fn try_grow(&mut self, bytes: usize) -> Result<(), Error>;
    fn shrink(&mut self, bytes: usize);
}

/// Charges a query for the CPU time that its poll has used so far. An error if it may use no more.
trait ChargeCpu: Fn() -> Result<(), Error> + Send + Sync {}

impl<F: Fn() -> Result<(), Error> + Send + Sync> ChargeCpu for F {}

pub enum Meter {
    Running(Running),
    Folding { bytes_left: usize, steps_left: f64, began: Instant },
    Storing { bytes_max: usize },
}

pub struct Running {
    cancel: CancellationToken,
    reservation: Box<dyn Reservation>,
    /// Held until the poll ends, or [`within`] does.
    loose_bytes: usize,
    /// Of all `results`, some of which may have been dropped.
    results_bytes: usize,
    results_bytes_max: usize,
    results: Vec<(Weak<dyn Array>, usize)>,
    length: Length,
}

/// Of the present poll. CPU time is dearer to read than the clock, but a starved thread is not to blame.
#[derive(Clone, Copy)]
enum Length {
    Unknown,
    Since(Instant),
    CpuSince(Duration),
    /// With when it was last charged.
    Long(Instant),
}

/// Has `give_way` called on this thread whenever one poll of a fragment goes on for long. If it cannot, the query
/// fails as busy.
pub fn on_long_poll(give_way: fn() -> bool) {
    ON_LONG_POLL.set(Some(give_way));
}

/// Charges the CPU time of a job's polls: after each, and every so often during a long one.
pub struct ChargedPolls {
    /// The thread's CPU time up to which the present poll has been charged, in nanoseconds.
    charged_ns: Arc<AtomicU64>,
    charge: Arc<dyn ChargeCpu>,
}

impl ChargedPolls {
    pub fn new(charge: impl Fn(Duration) -> Result<(), Error> + Send + Sync + 'static) -> ChargedPolls {
        let charged_ns = Arc::new(AtomicU64::new(0));
        let since_ns = charged_ns.clone();
        let charge = move || {
            let now_ns = cpu_time().as_nanos() as u64;
            charge(Duration::from_nanos(now_ns - since_ns.swap(now_ns, Relaxed)))
        };
        ChargedPolls { charged_ns, charge: Arc::new(charge) }
    }

    /// An error if the job may use no more.
    pub fn run<T>(&self, poll: impl FnOnce() -> T) -> Result<T, Error> {
        struct Outer(Option<Arc<dyn ChargeCpu>>);
        impl Drop for Outer {
            fn drop(&mut self) {
                CHARGE_CPU.set(self.0.take());
            }
        }
        self.charged_ns.store(cpu_time().as_nanos() as u64, Relaxed);
        let _outer = Outer(CHARGE_CPU.replace(Some(self.charge.clone())));
        let polled = poll();
        (self.charge)().map(|()| polled)
    }
}

/// Runs the planning of one statement, all of whose constants are folded from one budget.
pub fn folding<T>(plan: impl FnOnce() -> T) -> T {
    if METER.with_borrow(Option::is_some) { plan() } else { during(&mut Some(Meter::for_folding()), plan) }
}

/// Runs the conversion of `given_bytes` of values to a column's type. Outside a query, its caller has charged for those.
pub fn storing<T>(given_bytes: usize, convert: impl FnOnce() -> T) -> T {
    let meter = Meter::Storing { bytes_max: UNRESERVED_BYTES + 4 * given_bytes };
    if METER.with_borrow(Option::is_some) { convert() } else { during(&mut Some(meter), convert) }
}

/// Puts `meter` on this thread while `work` runs.
pub fn during<T>(meter: &mut Option<Meter>, work: impl FnOnce() -> T) -> T {
    struct Lent<'a>(&'a mut Option<Meter>);
    impl Drop for Lent<'_> {
        fn drop(&mut self) {
            METER.with_borrow_mut(|current| std::mem::swap(current, self.0));
            if let Some(Meter::Running(running)) = self.0 {
                running.end_poll();
            }
        }
    }
    METER.with_borrow_mut(|current| std::mem::swap(current, meter));
    let _lent = Lent(meter);
    work()
}

/// Asks before a call that may take so much, beside all that is held.
pub fn admit(bytes: usize, steps: f64) -> Result<()> {
    with_meter(|meter| match meter {
        Meter::Running(running) => {
            if steps > TRIVIAL_STEPS {
                running.check()?;
            }
            running.make_room(bytes)
        }
        Meter::Folding { steps_left, .. } => {
            let steps = if steps > TRIVIAL_STEPS { steps } else { 0.0 };
            if bytes > FOLDING_BYTES_MAX || steps > *steps_left {
                return Err(too_large_to_fold());
            }
            *steps_left -= steps;
            Ok(())
        }
        Meter::Storing { .. } if bytes > FOLDING_BYTES_MAX || steps > FOLDING_STEPS_MAX => {
            Err(too_large_to_store())
        }
        Meter::Storing { .. } => Ok(()),
    })
}

/// Charges for a `result` while it lives, or without one until the poll ends. It replaces `given_bytes` of arguments.
pub fn hold(result: Option<&ArrayRef>, bytes: usize, given_bytes: usize) -> Result<()> {
    with_meter(|meter| {
        match meter {
            Meter::Running(running) => {
                running.hold(result, bytes)?;
            }
            Meter::Folding { bytes_left, .. } => {
                let added_bytes = bytes.saturating_sub(given_bytes + super::sizes::SLOT_BYTES * 4);
                *bytes_left = bytes_left.checked_sub(added_bytes).ok_or_else(too_large_to_fold)?;
            }
            Meter::Storing { bytes_max } if bytes > *bytes_max + given_bytes => {
                return Err(too_large_to_store());
            }
            Meter::Storing { .. } => {}
        }
        Ok(())
    })
}

/// Runs `compute`, whose results may take `room_bytes`, and then gives back all but what it returns.
pub fn within<T>(room_bytes: usize, compute: impl FnOnce() -> T) -> T {
    let mut outer = (0, usize::MAX);
    if_running(|running| {
        running.forget_dropped();
        outer = (running.loose_bytes, running.results_bytes_max);
        running.results_bytes_max = running.results_bytes.saturating_add(room_bytes);
    });
    let computed = compute();
    if_running(|running| {
        (running.loose_bytes, running.results_bytes_max) = outer;
        running.give_back();
    });
    computed
}

fn if_running(change: impl FnOnce(&mut Running)) {
    METER.with_borrow_mut(|meter| {
        if let Some(Meter::Running(running)) = meter {
            change(running)
        }
    });
}

/// For a loop that cannot yield. An error if its query was cancelled.
pub fn check() -> Result<()> {
    with_meter(|meter| match meter {
        Meter::Running(running) => running.check(),
        Meter::Folding { began, .. } if began.elapsed() > FOLDING_TIME_MAX => Err(too_large_to_fold()),
        Meter::Folding { .. } | Meter::Storing { .. } => Ok(()),
    })
}

fn with_meter(ask: impl FnOnce(&mut Meter) -> Result<()>) -> Result<()> {
    METER.with_borrow_mut(|meter| match meter {
        Some(meter) => ask(meter),
        None => ask(&mut Meter::for_folding()),
    })
}

pub fn cancelled() -> Error {
    Code::Cancelled.error("the query was cancelled")
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn too_large_to_fold() -> DataFusionError {
    wrap(Code::OutOfMemory.error("the statement's constants are too costly to compute while it is planned"))
}

fn too_large_to_store() -> DataFusionError {
    wrap(Code::OutOfMemory.error("these values grow too large in their column's type: store fewer at once"))
}

impl Meter {
    pub fn new(reservation: impl Reservation, cancel: CancellationToken) -> Meter {
        Meter::Running(Running {
            cancel,
            reservation: Box::new(reservation),
            loose_bytes: 0,
            results_bytes: 0,
            results_bytes_max: usize::MAX,
            results: Vec::new(),
            length: Length::Unknown,
        })
    }

    fn for_folding() -> Meter {
        Meter::Folding { bytes_left: FOLDED_BYTES_MAX, steps_left: FOLDING_STEPS_MAX, began: Instant::now() }
    }
}

impl Running {
    fn check(&mut self) -> Result<()> {
        if self.cancel.is_cancelled() {
            return Err(wrap(cancelled()));
        }
        match self.length {
            Length::Unknown => self.length = Length::Since(Instant::now()),
            Length::Since(start) if start.elapsed() > LONG_POLL => self.length = Length::CpuSince(cpu_time()),
            Length::CpuSince(start) if cpu_time() - start > LONG_POLL => {
                self.length = Length::Long(Instant::now());
                if ON_LONG_POLL.get().is_some_and(|give_way| !give_way()) {
                    return Err(wrap(
                        Code::Busy.error("too many slow expressions are being computed: try again later"),
                    ));
                }
            }
            Length::Long(charged) if charged.elapsed() > LONG_POLL => {
                self.length = Length::Long(Instant::now());
                CHARGE_CPU
                    .with_borrow(|charge| charge.as_ref().map_or(Ok(()), |charge| charge()))
                    .map_err(wrap)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn hold(&mut self, result: Option<&ArrayRef>, bytes: usize) -> Result<()> {
        self.make_room(bytes)?;
        let Some(result) = result else {
            self.loose_bytes += bytes;
            return Ok(());
        };
        self.results.push((Arc::downgrade(result), bytes));
        self.results_bytes += bytes;
        if self.results_bytes > self.results_bytes_max {
            self.forget_dropped();
        }
        match self.results_bytes > self.results_bytes_max {
            true => Err(wrap(Code::OutOfMemory.error("too many long values for one step"))),
            false => Ok(()),
        }
    }

    fn make_room(&mut self, bytes: usize) -> Result<()> {
        if self.needed_bytes(bytes) <= self.reservation.bytes() {
            return Ok(());
        }
        self.forget_dropped();
        self.reservation
            .try_grow(self.needed_bytes(bytes).saturating_sub(self.reservation.bytes()))
            .map_err(wrap)
    }

    /// The reservation that it needs to hold `more_bytes` as well.
    fn needed_bytes(&self, more_bytes: usize) -> usize {
        let held_bytes = (self.loose_bytes + self.results_bytes).saturating_add(more_bytes);
        // The allowance is for each of a worker's few threads. Long polls run on further ones, of which there are many.
        match self.length {
            Length::Long(_) => held_bytes,
            _ => held_bytes.saturating_sub(UNRESERVED_BYTES),
        }
    }

    fn forget_dropped(&mut self) {
        let dropped = self.results.extract_if(.., |(result, _)| result.strong_count() == 0);
        self.results_bytes -= dropped.map(|(_, bytes)| bytes).sum::<usize>();
    }

    fn give_back(&mut self) {
        if self.reservation.bytes() > 0 {
            self.forget_dropped();
            self.reservation.shrink(self.reservation.bytes().saturating_sub(self.needed_bytes(0)));
        }
    }

    fn end_poll(&mut self) {
        (self.loose_bytes, self.results_bytes, self.length) = (0, 0, Length::Unknown);
        self.results.clear();
        self.give_back();
    }
}

//! Calls to a disk that may hang. Nothing interrupts such a call, so a helper thread makes it. The caller can then
//! *abandon* it, and free all that it holds.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// No call is abandoned sooner.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Says whether to go on waiting.
pub type Patience = Arc<dyn Fn() -> bool + Send + Sync>;

type Helper = mpsc::Sender<Box<dyn FnOnce() + Send>>;

thread_local! {
    static PATIENCE: RefCell<Option<Patience>> = const { RefCell::new(None) };
    static HELPER: RefCell<Option<Helper>> = const { RefCell::new(None) };
}

/// Runs `work`, whose spills fail once the disk is slow and `patience` has run out. With none they wait for ever.
pub fn waiting_for_disk<T>(patience: Option<Patience>, work: impl FnOnce() -> T) -> T {
    let outer = PATIENCE.replace(patience);
    let done = work();
    PATIENCE.set(outer);
    done
}

fn is_patient() -> bool {
    PATIENCE.with_borrow(|patience| patience.as_ref().is_none_or(|goes_on| goes_on()))
}

/// Those to one disk.
#[derive(Default)]
pub(crate) struct DiskCalls {
    /// Each abandoned call holds a reference until it returns.
    abandoned: Arc<()>,
    /// Likewise, those that were waited for only briefly.
    late: Arc<()>,
}

impl DiskCalls {
    pub fn is_hung(&self) -> bool {
        Arc::strong_count(&self.abandoned) > 1
    }

    pub fn is_behind(&self) -> bool {
        self.is_hung() || Arc::strong_count(&self.late) > 1
    }

    /// Each further write to a disk that hangs would leave a thread and a block behind.
    pub fn wait_while_hung(&self) -> io::Result<()> {
        while self.is_hung() {
            is_patient().then(|| std::thread::sleep(ASK_EVERY / 10)).ok_or(io::ErrorKind::TimedOut)?;
        }
        Ok(())
    }

    pub fn make<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.make_while(is_patient, &self.abandoned, call)
    }

    /// For a call whose outcome nobody needs. That it is late is no sign that the disk hangs.
    pub fn make_briefly(&self, call: impl FnOnce() -> io::Result<()> + Send + 'static) {
        _ = self.make_while(|| false, &self.late, call);
    }

    fn make_while<T: Send + 'static>(
        &self,
        is_patient: fn() -> bool,
        abandoned: &Arc<()>,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let helper = HELPER.try_with(RefCell::take).ok().flatten().map_or_else(start_helper, Ok)?;
        let (sender, outcome) = mpsc::sync_channel(1);
        _ = helper.send(Box::new(move || _ = sender.send(call())));
        loop {
            match outcome.recv_timeout(ASK_EVERY) {
                Ok(outcome) => {
                    _ = HELPER.try_with(|kept| kept.replace(Some(helper)));
                    return outcome;
                }
                Err(RecvTimeoutError::Timeout) if is_patient() => {}
                Err(_) => {
                    let abandoned = abandoned.clone();
                    _ = helper.send(Box::new(move || drop((outcome, abandoned))));
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
    }
}

/// It ends once it is dropped, and has made its calls.
fn start_helper() -> io::Result<Helper> {
    let (helper, calls): (Helper, _) = mpsc::channel();
    std::thread::Builder::new()
        .name("spill-io".into())
        .spawn(|| calls.into_iter().for_each(|call| call()))?;
    Ok(helper)
}

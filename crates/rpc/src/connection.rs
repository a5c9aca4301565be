//! One channel to one peer: its waiting calls, and the task that dials, writes, reads and probes for them.
//!
//! A *probe* is a frame that the peer's I/O loop sends straight back, however busy its other threads are. *Silence*
//! is how long a probe has gone without any bytes from the peer. A call's timeout bounds silence, not the call:
//!
//! ```text
//! call ── 200 ms quiet ─► probe ─┬─ any bytes arrive: the call waits on, and a later probe follows
//!                                └─ silence for the call's timeout: it fails, and may or may not have run
//! ```
//!
//! Invariant: a call is sent at most once. When a connection breaks, its waiting calls fail, and the next call
//! dials a new one. Exact cover depends on this: two runs under one attempt's id could give different rows.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::frame::{self, Frame, Kind};
use crate::stream::Greeted;
use crate::{Security, Symptom, stream};

/// Silence is counted in ticks and not by the clock, so that a node that was itself paused or starved
/// does not blame its peers.
const TICK: Duration = Duration::from_millis(100);
const QUIET_TICKS_BEFORE_PROBE: u32 = 2;
/// After a partition heals, a new connection is quicker than waiting out TCP's back-off.
const SILENCE_BEFORE_HANGING_UP: Duration = Duration::from_secs(2);
/// If the peer's kernel has taken all that was sent, the path is sound and the process is paused or starved.
/// A new connection would only cost it another handshake.
const SILENCE_OF_A_PROCESS_BEFORE_HANGING_UP: Duration = Duration::from_secs(20);
/// Two workers may share a shuffle only once in minutes, and a handshake costs more than their stream does.
const IDLE_BEFORE_HANGING_UP: Duration = Duration::from_secs(600);
const QUEUED_BYTES_MAX: usize = 1 << 30;
const DEFERRED_MAX: usize = 64;

/// A reply says whether it is a worker's.
type Outcome = Result<(Frame, bool), (Symptom, String)>;

pub(crate) struct Dialler {
    pub from: IpAddr,
    pub security: Security,
    /// Connections live on the runtime that made the network, whichever thread makes a call.
    pub runtime: tokio::runtime::Handle,
}

pub(crate) struct Connection {
    dialler: Arc<Dialler>,
    address: SocketAddr,
    last_id: AtomicU64,
    state: Mutex<State>,
    queued_bytes: AtomicUsize,
    heard: AtomicBool,
    /// The connection is open, and to a node of this build.
    is_same_build: AtomicBool,
    /// Outlives a hang-up: dialling again is no sign of life.
    quiet_ticks: AtomicU32,
    called: Notify,
}

#[derive(Default)]
struct State {
    /// Present while a task serves the connection.
    queue: Option<mpsc::UnboundedSender<Vec<u8>>>,
    waiting: FxHashMap<u64, Waiting>,
    /// Notices that go before the next frame.
    deferred: Vec<Vec<u8>>,
}

struct Waiting {
    reply: oneshot::Sender<Outcome>,
    timeout_ticks: u32,
}

impl Connection {
    pub fn new(dialler: Arc<Dialler>, address: SocketAddr) -> Arc<Connection> {
        Arc::new(Connection {
            dialler,
            address,
            last_id: AtomicU64::new(0),
            state: Mutex::default(),
            queued_bytes: AtomicUsize::new(0),
            heard: AtomicBool::new(false),
            is_same_build: AtomicBool::new(false),
            quiet_ticks: AtomicU32::new(0),
            called: Notify::new(),
        })
    }

    pub fn next_id(&self) -> u64 {
        self.last_id.fetch_add(1, Relaxed)
    }

    pub fn is_same_build(&self) -> bool {
        self.is_same_build.load(Relaxed)
    }

    pub fn silence(&self) -> Duration {
        TICK * self.quiet_ticks.load(Relaxed).saturating_sub(QUIET_TICKS_BEFORE_PROBE)
    }

    pub fn call(self: &Arc<Self>, id: u64, frame: Vec<u8>, timeout: Duration) -> oneshot::Receiver<Outcome> {
        let (reply, outcome) = oneshot::channel();
        let mut state = self.state.lock();
        if !self.enqueue(&mut state, frame) {
            let _ = reply.send(Err((Symptom::Other, "too much is already waiting to be sent to it".into())));
            return outcome;
        }
        if state.waiting.is_empty() {
            self.called.notify_one();
        }
        let timeout_ticks = timeout.div_duration_f32(TICK).ceil() as u32;
        state.waiting.insert(id, Waiting { reply, timeout_ticks });
        outcome
    }

    pub fn notify(self: &Arc<Self>, frame: Vec<u8>) {
        self.enqueue(&mut self.state.lock(), frame);
    }

    pub fn notify_later(self: &Arc<Self>, frame: Vec<u8>) {
        let mut state = self.state.lock();
        match state.deferred.len() < DEFERRED_MAX {
            true => state.deferred.push(frame),
            false => _ = self.enqueue(&mut state, frame),
        }
    }

    fn enqueue(self: &Arc<Self>, state: &mut State, frame: Vec<u8>) -> bool {
        if self.queued_bytes.load(Relaxed) > QUEUED_BYTES_MAX {
            return false;
        }
        let queue = state.queue.get_or_insert_with(|| {
            let (queue, frames) = mpsc::unbounded_channel();
            self.dialler.runtime.spawn(self.clone().serve(frames));
            queue
        });
        state.deferred.drain(..).chain([frame]).all(|frame| {
            self.queued_bytes.fetch_add(frame.len(), Relaxed);
            queue.send(frame).is_ok()
        })
    }

    async fn serve(self: Arc<Self>, mut frames: mpsc::UnboundedReceiver<Vec<u8>>) {
        let (socket, mut is_open) = (OnceLock::new(), false);
        let ended = tokio::select! {
            biased;
            ended = self.exchange(&socket, &mut is_open, &mut frames) => ended,
            () = self.watch(&socket) => return,
        };
        use io::ErrorKind::*;
        let symptom = match ended.as_ref().map_err(io::Error::kind) {
            Err(UnexpectedEof | ConnectionReset | BrokenPipe) if is_open => Symptom::Closed,
            Err(UnexpectedEof | ConnectionReset | BrokenPipe | ConnectionRefused) => Symptom::Refused,
            _ => Symptom::Other,
        };
        let reason = ended.err().map_or("the connection closed".into(), |error| error.to_string());
        for (_, waiting) in self.hang_up(&mut self.state.lock()) {
            let _ = waiting.reply.send(Err((symptom, reason.clone())));
        }
    }

    fn hang_up(&self, state: &mut State) -> FxHashMap<u64, Waiting> {
        self.queued_bytes.store(0, Relaxed);
        self.is_same_build.store(false, Relaxed);
        std::mem::take(state).waiting
    }

    async fn exchange(
        &self,
        socket: &OnceLock<RawFd>,
        is_open: &mut bool,
        frames: &mut mpsc::UnboundedReceiver<Vec<u8>>,
    ) -> io::Result<()> {
        let tcp = stream::connect(self.dialler.from, self.address).await?;
        socket.get_or_init(|| tcp.as_raw_fd());
        let revoked = self.dialler.security.revoked();
        let Greeted { stream, is_same_build, is_worker } = self.dialler.security.introduce(tcp).await?;
        self.is_same_build.store(is_same_build, Relaxed);
        *is_open = true;
        self.hear();
        let (source, sink) = tokio::io::split(stream);
        let read = async {
            let mut reader = frame::Reader::new(source);
            loop {
                let frame = reader.next(|| self.hear()).await?;
                if matches!(frame.kind, Kind::Reply | Kind::Refusal)
                    && let Some(waiting) = self.state.lock().waiting.remove(&frame.id)
                {
                    let _ = waiting.reply.send(Ok((frame, is_worker)));
                }
            }
        };
        let written = |bytes| _ = self.queued_bytes.fetch_sub(bytes, Relaxed);
        tokio::select! {
            biased;
            error = revoked => Err(error),
            ended = frame::write_all(sink, frames, written) => ended,
            ended = read => ended,
        }
    }

    fn hear(&self) {
        self.heard.store(true, Relaxed);
        self.quiet_ticks.store(0, Relaxed);
    }

    /// Probes while calls wait, and fails those whose timeout runs out. Returns once it has hung up.
    async fn watch(self: &Arc<Self>, socket: &OnceLock<RawFd>) {
        let mut silent_ticks = 0;
        loop {
            let is_idle = self.state.lock().waiting.is_empty()
                && tokio::time::timeout(IDLE_BEFORE_HANGING_UP, self.called.notified()).await.is_err();
            // Most calls end within a tick. Their timer would wake the process once more, for nothing.
            tokio::select! {
                biased;
                () = self.all_answered(), if !is_idle  => {}
                () = tokio::time::sleep(TICK) => {}
            }
            let mut state = self.state.lock();
            if self.heard.swap(false, Relaxed) && !is_idle {
                silent_ticks = 0;
                continue;
            }
            if !state.waiting.is_empty() {
                silent_ticks += 1;
                self.quiet_ticks.fetch_add(1, Relaxed);
                if silent_ticks == QUIET_TICKS_BEFORE_PROBE {
                    self.enqueue(&mut state, frame::probe());
                }
                fail_impatient(&mut state, silent_ticks.saturating_sub(QUIET_TICKS_BEFORE_PROBE));
            }
            if state.waiting.is_empty() && (is_idle || TICK * silent_ticks >= SILENCE_BEFORE_HANGING_UP) {
                if is_idle || !self.is_worth_keeping(socket) {
                    self.hang_up(&mut state);
                    return;
                }
                silent_ticks = 0;
            }
        }
    }

    /// It needs no waker: the task that polls it is the one that reads the replies.
    async fn all_answered(&self) {
        let is_answered = || self.heard.load(Relaxed) && self.state.lock().waiting.is_empty();
        poll_fn(|_| if is_answered() { Poll::Ready(()) } else { Poll::Pending }).await
    }

    fn is_worth_keeping(&self, socket: &OnceLock<RawFd>) -> bool {
        self.silence() < SILENCE_OF_A_PROCESS_BEFORE_HANGING_UP
            && socket.get().and_then(|socket| unacknowledged_bytes(*socket)) == Some(0)
    }
}

/// What has been written to a TCP socket, and its peer's kernel has yet to take.
#[expect(unsafe_code)]
pub fn unacknowledged_bytes(socket: RawFd) -> Option<libc::c_int> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one int, and changes nothing.
    (unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) } == 0).then_some(bytes)
}

fn fail_impatient(state: &mut State, silent_ticks: u32) {
    let is_over =
        |_: &u64, waiting: &mut Waiting| waiting.timeout_ticks <= silent_ticks || waiting.reply.is_closed();
    for (_, waiting) in state.waiting.extract_if(is_over) {
        let _ = waiting.reply.send(Err((Symptom::Other, format!("silent for {:?}", TICK * silent_ticks))));
    }
}

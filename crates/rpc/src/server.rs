//! The answering end of connections.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustc_hash::FxHashMap;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::calls::count;
use crate::frame::{self, Encoding, Frame, Kind, Outgoing};
use crate::stream::Greeted;
use crate::{Backlog, Call, Parties, Pending, Security, Unauthenticated, Unsent};

const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Callers probe while they wait and hang up when idle, so a connection this quiet has lost its caller.
const QUIET_MAX: Duration = Duration::from_secs(720);
/// A caller that takes nothing for so many seconds on end loses its connection, if large replies wait for it. Its queries
/// have lost their leases or found other readers by then, and others need the memory.
const STALLED_SECONDS_MAX: u32 = 8;
/// On a slow link a caller's probe waits behind its calls. So it is answered unasked while those keep arriving.
const PROBE_WHILE_READING_EVERY: Duration = Duration::from_millis(100);

type Handler = Box<dyn Fn(&Frame, &Backlog) -> Result<BoxFuture<'static, Outgoing>, String> + Send + Sync>;

#[derive(Default)]
pub struct Router {
    handlers: FxHashMap<u16, (Parties, Handler)>,
}

impl Router {
    /// `handler` runs on the connection's own task, in order, and must not block. The future that it
    /// returns runs beside the others, and is dropped if the connection is lost.
    pub fn on<C, F>(&mut self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.on_large(move |call, _| handler(call).map(|reply| (reply, None)));
    }

    /// For replies that may be large. `handler` waits for the connection's backlog before it makes one.
    pub fn on_large<C, F>(&mut self, handler: impl Fn(C, &Backlog) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = (C::Reply, Option<Unsent>)> + Send + 'static,
    {
        let handler: Handler = Box::new(move |call, backlog| {
            let (id, encoding) = (call.id, call.encoding);
            let framed = move |(reply, _unsent)| {
                let (frame, payload) = frame::encode_reply::<C>(encoding, id, reply);
                count::<C>(frame.len() + payload.len());
                Outgoing { frame, payload, _unsent }
            };
            Ok(handler(call.decode()?, backlog).map(framed).boxed())
        });
        assert!(
            self.handlers.insert(C::NUMBER, (C::PARTIES, handler)).is_none(),
            "two handlers for call {}",
            C::NUMBER
        );
    }

    /// Gives the frame of its reply. Between builds, a call that cannot be run is declined and the connection stays,
    /// for those that both know.
    fn begin(
        &self,
        call: &Frame,
        caller: Caller,
        backlog: &Backlog,
    ) -> io::Result<BoxFuture<'static, Outgoing>> {
        let invalid =
            |reason| io::Error::new(io::ErrorKind::InvalidData, format!("call {}: {reason}", call.number));
        let begun = match self.handlers.get(&call.number) {
            Some((Parties::FromCoordinator, _)) if caller.is_worker => {
                return Err(invalid(
                    "only a coordinator may make it, and the caller has a worker's certificate".into(),
                ));
            }
            _ if !caller.is_same_build && call.encoding == Encoding::Positional => {
                Err("a query keeps to one".into())
            }
            Some((_, handler)) => handler(call, backlog),
            None => Err("it has no such call".into()),
        };
        match begun {
            Err(reason) if !caller.is_same_build => {
                let reason = format!("it is of another build, and {reason}");
                let refusal = frame::encode(Kind::Refusal, Encoding::Tagged, call.number, call.id, &reason);
                Ok(ready(refusal.into()).boxed())
            }
            begun => begun.map_err(invalid),
        }
    }
}

#[derive(Clone, Copy)]
struct Caller {
    is_same_build: bool,
    is_worker: bool,
}

/// A bound port. Binding comes first, so that a node knows its address before it builds its handlers.
pub struct Server {
    listener: TcpListener,
    security: Security,
}

impl Server {
    pub fn bind(address: SocketAddr, security: Security) -> io::Result<Server> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Every worker may dial at once.
        Ok(Server { listener: socket.listen(4096)?, security })
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.local_addr().expect("a bound socket has an address")
    }

    /// Answers calls until it is dropped, which closes every connection.
    pub async fn serve(self, router: Router) {
        let router = Arc::new(router);
        let (mut connections, unauthenticated) = (JoinSet::new(), Unauthenticated::default());
        loop {
            let (tcp, caller) = match self.listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            while connections.try_join_next().is_some() {}
            let pending = unauthenticated.admit(caller.ip()).await;
            let (security, router) = (self.security.clone(), router.clone());
            connections.spawn(async move {
                match converse(tcp, pending, &security, &router).await {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::warn!(%caller, %error, "refused a connection")
                    }
                    ended => tracing::debug!(%caller, ?ended, "a connection ended"),
                }
            });
        }
    }
}

async fn converse(tcp: TcpStream, pending: Pending, security: &Security, router: &Router) -> io::Result<()> {
    let revoked = security.revoked();
    let greeting = tokio::time::timeout(GREETING_TIMEOUT, security.accept(tcp));
    let Greeted { stream, is_same_build, is_worker } =
        pending.unless_evicted(greeting).await.ok_or(io::ErrorKind::TimedOut)???;
    drop(pending);
    let (source, sink) = tokio::io::split(stream);
    // As long as the caller's own calls, each of which adds one reply.
    let (replies, mut queue) = mpsc::unbounded_channel();
    let heard = AtomicBool::new(true);
    let watch = async {
        while heard.swap(false, Relaxed) {
            tokio::time::sleep(QUIET_MAX).await;
        }
        Err(io::ErrorKind::TimedOut.into())
    };
    let (caller, backlog, has_written) =
        (Caller { is_same_build, is_worker }, Backlog::default(), AtomicBool::new(false));
    tokio::select! {
        biased;
        error = revoked => Err(error),
        ended = answer(frame::Reader::new(source), router, caller, replies, &backlog, &heard) => ended,
        ended = frame::write_all(sink, &mut queue, |_| has_written.store(true, Relaxed)) => ended,
        ended = watch => ended,
        () = stalled(&backlog, &has_written) => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// Counts its own looks and not the clock, so that a node that was itself paused does not blame its callers.
async fn stalled(backlog: &Backlog, has_written: &AtomicBool) {
    let mut seconds = 0;
    while seconds < STALLED_SECONDS_MAX {
        backlog.begun().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        seconds = if has_written.swap(false, Relaxed) { 0 } else { seconds + 1 };
    }
}

async fn answer(
    mut reader: frame::Reader<impl tokio::io::AsyncRead + Unpin>,
    router: &Router,
    caller: Caller,
    replies: mpsc::UnboundedSender<Outgoing>,
    backlog: &Backlog,
    heard: &AtomicBool,
) -> io::Result<()> {
    let mut running = JoinSet::new();
    let mut reading_since = None;
    loop {
        let hear = || {
            heard.store(true, Relaxed);
            if reading_since.get_or_insert_with(Instant::now).elapsed() >= PROBE_WHILE_READING_EVERY {
                reading_since = Some(Instant::now());
                let _ = replies.send(frame::probe().into());
            }
        };
        let call = tokio::select! {
            biased;
            Some(ended) = running.join_next() => {
                // A handler panicked. Hanging up fails the call, which would otherwise wait for ever.
                ended.map_err(io::Error::other)?;
                continue;
            }
            call = reader.next(hear) => call?,
        };
        if reader.is_drained() {
            reading_since = None;
        }
        if call.kind == Kind::Probe {
            let _ = replies.send(frame::probe().into());
            continue;
        }
        let reply = router.begin(&call, caller, backlog)?;
        let replies = (call.kind == Kind::Call).then(|| replies.clone());
        running.spawn(async move {
            let reply = reply.await;
            if let Some(replies) = replies {
                let _ = replies.send(reply);
            }
        });
    }
}

//! The answering end of connections.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rustc_hash::FxHashMap;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::frame::{self, Encoding, Frame, Kind};
use crate::stream::Greeted;
use crate::{Call, Pending, Security, Unauthenticated};

const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Callers probe while they wait and hang up when idle, so a connection this quiet has lost its caller.
const QUIET_MAX: Duration = Duration::from_secs(720);

type Handler = Box<dyn Fn(&Frame) -> Result<BoxFuture<'static, Vec<u8>>, String> + Send + Sync>;

#[derive(Default)]
pub struct Router {
    handlers: FxHashMap<u16, Handler>,
}

impl Router {
    /// `handler` runs on the connection's own task, in order, and must not block. The future that it
    /// returns runs beside the others, and is dropped if the connection is lost.
    pub fn on<C, F>(&mut self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let handler: Handler = Box::new(move |call| {
            let (id, encoding) = (call.id, call.encoding);
            let reply = handler(call.decode()?);
            Ok(reply.map(move |reply| frame::encode(Kind::Reply, encoding, C::NUMBER, id, &reply)).boxed())
        });
        assert!(self.handlers.insert(C::NUMBER, handler).is_none(), "two handlers for call {}", C::NUMBER);
    }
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
    let greeting = tokio::time::timeout(GREETING_TIMEOUT, security.accept(tcp));
    let Greeted { stream, is_same_build } =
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
    tokio::select! {
        biased;
        ended = answer(frame::Reader::new(source), router, is_same_build, replies, &heard) => ended,
        ended = frame::write_all(sink, &mut queue, |_| ()) => ended,
        ended = watch => ended,
    }
}

async fn answer(
    mut reader: frame::Reader<impl tokio::io::AsyncRead + Unpin>,
    router: &Router,
    is_same_build: bool,
    replies: mpsc::UnboundedSender<Vec<u8>>,
    heard: &AtomicBool,
) -> io::Result<()> {
    let mut running = JoinSet::new();
    loop {
        let call = tokio::select! {
            biased;
            Some(ended) = running.join_next() => {
                // A handler panicked. Hanging up fails the call, which would otherwise wait for ever.
                ended.map_err(io::Error::other)?;
                continue;
            }
            call = reader.next(|| heard.store(true, Relaxed)) => call?,
        };
        if call.kind == Kind::Probe {
            let _ = replies.send(frame::probe());
            continue;
        }
        let handler = router.handlers.get(&call.number).ok_or_else(|| "it has no such call".to_owned());
        let reply = match is_same_build {
            true => handler.and_then(|handler| handler(&call)).map_err(|reason| {
                io::Error::new(io::ErrorKind::InvalidData, format!("call {}: {reason}", call.number))
            })?,
            // The connection stays, for the calls that both builds know.
            false => match call.encoding {
                Encoding::Tagged => handler.and_then(|handler| handler(&call)),
                Encoding::Positional => Err("a query keeps to one".to_owned()),
            }
            .unwrap_or_else(|reason| {
                let reason = format!("it is of another build, and {reason}");
                ready(frame::encode(Kind::Refusal, Encoding::Tagged, call.number, call.id, &reason)).boxed()
            }),
        };
        let replies = (call.kind == Kind::Call).then(|| replies.clone());
        running.spawn(async move {
            let reply = reply.await;
            if let Some(replies) = replies {
                let _ = replies.send(reply);
            }
        });
    }
}

//! Clients' sockets.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use berth_rpc::unacknowledged_bytes;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// How long somebody who has not logged in may hold a socket.
pub const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
/// A lingering socket is closed once its client has had all and is quiet for this long.
const LINGER_QUIET: Duration = Duration::from_millis(200);
/// Or once the client has taken nothing for this long.
const LINGER_STALL_MAX: Duration = Duration::from_secs(5);

/// With or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for T {}

pub fn is_on_this_machine(client: IpAddr) -> bool {
    client.to_canonical().is_loopback()
}

/// Waits out errors, which come from running out of file descriptors.
pub async fn accept(listener: &TcpListener) -> (TcpStream, IpAddr) {
    // A client whose machine has vanished is noticed within a minute.
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(30))
        .with_interval(Duration::from_secs(10))
        .with_retries(3);
    loop {
        match listener.accept().await {
            Ok((socket, client)) => {
                if socket.set_nodelay(true).is_ok()
                    && SockRef::from(&socket).set_tcp_keepalive(&keepalive).is_ok()
                {
                    return (socket, client.ip());
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// A socket that goes back to its owner when it is dropped, and is not closed.
pub struct Lent(Option<(TcpStream, oneshot::Sender<TcpStream>)>);

/// Dropping it closes the socket, once that is back.
pub struct Loan(oneshot::Receiver<TcpStream>);

pub fn lend(socket: TcpStream) -> (Lent, Loan) {
    let (owner, returned) = oneshot::channel();
    (Lent(Some((socket, owner))), Loan(returned))
}

impl Loan {
    /// Closes the socket once the client has what was written. The kernel would answer its next byte, be it a window
    /// update or a pipelined statement, with a reset, and throw the unsent part of the reply away.
    pub async fn linger(self) {
        let Ok(mut socket) = self.0.await else { return };
        let _ = socket.shutdown().await;
        let (mut ignored, mut unsent, mut last_progress) = (vec![0; 16 << 10], None, Instant::now());
        while last_progress.elapsed() < LINGER_STALL_MAX {
            let read = timeout(LINGER_QUIET, socket.read(&mut ignored)).await;
            let left = unacknowledged_bytes(socket.as_raw_fd());
            match read {
                Ok(Ok(0) | Err(_)) => return,
                Err(_quiet) if left == Some(0) => return,
                _ if left != unsent => (unsent, last_progress) = (left, Instant::now()),
                _ => {}
            }
        }
    }
}

impl Lent {
    fn socket(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(&mut self.0.as_mut().expect("it is given back only when dropped").0)
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some((socket, owner)) = self.0.take() {
            let _ = owner.send(socket);
        }
    }
}

impl AsyncRead for Lent {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.socket().poll_read(context, into)
    }
}

impl AsyncWrite for Lent {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.socket().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.socket().poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.socket().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.socket().poll_shutdown(context)
    }
}

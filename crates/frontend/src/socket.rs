//! Clients' sockets.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use berth_rpc::unacknowledged_bytes;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep, timeout};

/// How long somebody who has not logged in may hold a socket.
pub const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client may take none of the reply that waits for it.
pub const STALL_MAX: Duration = Duration::from_secs(60);
/// A client that has closed only its own half still gets the answers that take no longer.
const HALF_CLOSED_MAX: Duration = Duration::from_secs(3);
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
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Ends soon after the client has closed the socket, even if bytes before that are unread.
pub fn when_closed(socket: &TcpStream) -> io::Result<impl Future<Output = ()> + use<>> {
    let watched = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(async move {
        while watched.ready(Interest::READABLE).await.is_ok_and(|ready| !ready.is_read_closed()) {
            // Waits for the next event, and leaves the data to the socket's reader.
            _ = watched.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
        sleep(HALF_CLOSED_MAX).await
    })
}

/// A socket that goes back to its owner when it is dropped, and is not closed.
pub struct Lent {
    loan: Option<(TcpStream, oneshot::Sender<TcpStream>)>,
    is_impatient: bool,
    stall: Option<Pin<Box<Sleep>>>,
}

/// Dropping it closes the socket, once that is back.
pub struct Loan(oneshot::Receiver<TcpStream>);

pub fn lend(socket: TcpStream) -> (Lent, Loan) {
    let (owner, returned) = oneshot::channel();
    (Lent { loan: Some((socket, owner)), is_impatient: false, stall: None }, Loan(returned))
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
        Pin::new(&mut self.loan.as_mut().expect("it is given back only when dropped").0)
    }

    /// From now on, a write that stalls for [`STALL_MAX`] fails.
    pub fn impatient(mut self) -> Lent {
        self.is_impatient = true;
        self
    }

    fn unless_stalled(
        &mut self,
        written: Poll<io::Result<usize>>,
        context: &mut Context,
    ) -> Poll<io::Result<usize>> {
        if written.is_ready() || !self.is_impatient {
            self.stall = None;
            return written;
        }
        ready!(self.stall.get_or_insert_with(|| Box::pin(sleep(STALL_MAX))).as_mut().poll(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some((socket, owner)) = self.loan.take() {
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
        let written = self.socket().poll_write(context, bytes);
        self.unless_stalled(written, context)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = self.socket().poll_write_vectored(context, parts);
        self.unless_stalled(written, context)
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

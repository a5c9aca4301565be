//! Clients' sockets.

use std::net::IpAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

/// How long somebody who has not logged in may hold a socket.
pub const GREETING_TIMEOUT: Duration = Duration::from_secs(30);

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

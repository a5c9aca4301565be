//! The PostgreSQL wire protocol, on pgwire's messages and SCRAM. The loop over them is our own, because a
//! statement must stop when its client cancels or leaves, also while rows stream.

mod cancel;
mod connection;
mod extended;
mod prepared;
mod results;
mod startup;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};

use crate::Frontend;

pub use cancel::Cancellers;
pub use startup::Security;

impl Frontend {
    pub async fn serve_postgres(self: Arc<Self>, listener: TcpListener) {
        while let Some(socket) = self.draining.run_until_cancelled(accept(&listener)).await {
            self.connections.spawn(self.clone().converse(socket));
        }
    }

    async fn converse(self: Arc<Self>, socket: TcpStream) {
        let on_this_machine = socket.peer_addr().is_ok_and(|peer| peer.ip().to_canonical().is_loopback());
        let draining = self.draining.child_token();
        if let Some(connection) = Box::pin(startup::greet(self, Box::new(socket), on_this_machine)).await {
            connection.serve(draining).await;
        }
    }
}

/// Waits out errors, which come from running out of file descriptors.
pub async fn accept(listener: &TcpListener) -> TcpStream {
    // A client whose machine has vanished is noticed within a minute.
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(30))
        .with_interval(Duration::from_secs(10))
        .with_retries(3);
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                if socket
                    .set_nodelay(true)
                    .and_then(|()| SockRef::from(&socket).set_tcp_keepalive(&keepalive))
                    .is_ok()
                {
                    return socket;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

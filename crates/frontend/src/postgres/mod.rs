//! The PostgreSQL wire protocol, on pgwire's messages and SCRAM. The loop over them is our own, because a
//! statement must stop when its client cancels or leaves, also while rows stream.

mod connection;
mod startup;
mod statements;
mod wire;

use std::net::IpAddr;
use std::sync::Arc;

use berth_rpc::{Pending, Unauthenticated};
use tokio::net::{TcpListener, TcpStream};

use crate::Frontend;
use crate::socket::{accept, lend};

pub use startup::Security;

impl Frontend {
    pub async fn serve_postgres(self: Arc<Self>, listener: TcpListener) {
        let unauthenticated = Unauthenticated::default();
        while let Some((socket, client)) = self.stopping.run_until_cancelled(accept(&listener)).await {
            let pending = unauthenticated.admit(client).await;
            self.sessions.spawn(self.clone().serve_postgres_client(socket, client, pending));
        }
    }

    pub(crate) async fn serve_postgres_client(
        self: Arc<Self>,
        socket: TcpStream,
        client: IpAddr,
        pending: Pending,
    ) {
        let stopping = self.stopping.child_token();
        let (socket, loan) = lend(socket);
        let greeting = Box::pin(startup::greet(self, Box::new(socket), client));
        if let Some(connection) = pending.unless_evicted(greeting).await.flatten() {
            drop(pending);
            connection.serve(&stopping).await;
            if stopping.is_cancelled() {
                loan.linger().await;
            }
        }
    }
}

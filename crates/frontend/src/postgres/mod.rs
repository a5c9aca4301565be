//! The PostgreSQL wire protocol, on pgwire's messages and SCRAM. The loop over them is our own, because a
//! statement must stop when its client cancels or leaves, also while rows stream.

mod connection;
mod startup;
mod statements;
mod wire;

use std::net::IpAddr;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};

use crate::Frontend;
use crate::socket::accept;

pub use startup::Security;

impl Frontend {
    pub async fn serve_postgres(self: Arc<Self>, listener: TcpListener) {
        while let Some((socket, client)) = self.stopping.run_until_cancelled(accept(&listener)).await {
            self.sessions.spawn(self.clone().serve_postgres_client(socket, client));
        }
    }

    pub(crate) async fn serve_postgres_client(self: Arc<Self>, socket: TcpStream, client: IpAddr) {
        let stopping = self.stopping.child_token();
        if let Some(connection) = Box::pin(startup::greet(self, Box::new(socket), client)).await {
            connection.serve(&stopping).await;
        }
    }
}

//! What clients talk to: the PostgreSQL wire protocol, Flight SQL and HTTP, over one kind of session.
//!
//! `sql` reads statements, `session` runs them, and `local` answers those that read only the catalog.
//! `values` and `copy` are the formats of data.

mod copy;
mod http;
mod interrupt;
mod local;
mod postgres;
mod rows;
mod session;
mod sql;
mod tls;
mod users;
mod values;

use std::sync::Arc;

use berth_coordinator::Coordinator;
use berth_plan::{Code, Result};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use tls::Tls;
pub use users::{Role, User};

#[derive(Clone)]
pub struct Config {
    /// With none, and no TLS, anybody is let in as an admin.
    pub users: Vec<User>,
    /// With it, clients on other machines must use TLS.
    pub tls: Option<Tls>,
    pub most_connections: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config { users: Vec::new(), tls: None, most_connections: 10_000 }
    }
}

pub struct Frontend {
    coordinator: Arc<Coordinator>,
    users: users::Users,
    security: postgres::Security,
    cancellers: postgres::Cancellers,
    local: local::Local,
    draining: CancellationToken,
    connections: TaskTracker,
}

impl Frontend {
    pub fn new(coordinator: Arc<Coordinator>, config: Config) -> Result<Arc<Frontend>> {
        if config.users.is_empty() && config.tls.is_some() {
            return Err(Code::InvalidSetting.error("there is a certificate but no user: add one"));
        }
        let users = users::Users::new(&config.users)?;
        Ok(Arc::new(Frontend {
            local: local::Local::new(coordinator.clone(), users.all().cloned().collect()),
            security: postgres::Security::new(config.tls.as_ref())?,
            cancellers: postgres::Cancellers::new(config.most_connections),
            draining: CancellationToken::new(),
            connections: TaskTracker::new(),
            coordinator,
            users,
        }))
    }

    /// Takes no more clients, and sends each of those that it has away once it is between transactions.
    /// Returns when all have left and no query runs.
    pub async fn drain(&self) {
        self.draining.cancel();
        self.connections.close();
        tokio::join!(self.coordinator.drain(), self.connections.wait());
    }
}

//! What clients talk to: the PostgreSQL wire protocol, Flight SQL and HTTP, over one kind of session.
//!
//! `postgres`, `flight` and `http` speak the protocols. `skim` and `sql` read a statement, and `session` runs it:
//! through the coordinator, or in `introspection` if it reads only system tables. `values` and `copy` are the
//! formats of data.

mod audit;
mod console;
mod copy;
mod flight;
mod guesses;
mod http;
mod interrupt;
mod introspection;
mod passwords;
mod portable;
mod postgres;
mod providers;
mod row_queues;
mod rows;
mod seats;
mod session;
mod settings;
mod socket;
mod sql;
#[cfg(test)]
mod tests;
mod tls;
mod users;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use berth_coordinator::Coordinator;
use berth_rpc::{Derived, Identity, Renewable};
use berth_types::{Code, Error, Result};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use audit::TARGET as AUDIT_TARGET;
pub use introspection::INTROSPECTOR;
pub use passwords::Verifier;
pub use providers::ProvidersConfig;
pub use users::{Role, User};

/// A request's text is in memory as it came, as a message, as a statement and as a query.
const COPIES_OF_A_REQUEST: usize = 4;

#[derive(Clone)]
pub struct Config {
    /// With none, and no TLS, anybody is let in as an admin.
    pub users: Vec<User>,
    /// With it, clients on other machines must use TLS.
    pub tls: Option<Renewable>,
    pub connections_max: usize,
    pub providers: ProvidersConfig,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            users: Vec::new(),
            tls: None,
            connections_max: 10_000,
            providers: ProvidersConfig::default(),
        }
    }
}

pub struct Frontend {
    coordinator: Arc<Coordinator>,
    users: users::Users,
    security: Derived<Arc<postgres::Security>>,
    connections_max: usize,
    http_tls: Option<Derived<tokio_rustls::TlsAcceptor>>,
    introspection: introspection::Introspection,
    row_queues: row_queues::RowQueues,
    stopping: CancellationToken,
    /// What a drain waits for: every session, and its connection and commit, which can outlast it.
    sessions: TaskTracker,
    /// And then: the HTTP connections that had logged in before it began, whose replies outlast their sessions.
    http_clients: TaskTracker,
    sessions_ended: CancellationToken,
}

impl Frontend {
    pub fn new(coordinator: Arc<Coordinator>, config: Config) -> Result<Arc<Frontend>> {
        if config.users.is_empty() && config.tls.is_some() {
            return Err(Code::InvalidSetting.error("there is a certificate but no user: add one"));
        }
        let names = config.users.iter().map(|user| user.name.clone());
        let providers = providers::Providers::new(config.providers, names, coordinator.clone())?;
        if config.users.is_empty() && !providers.is_empty() {
            return Err(Code::InvalidSetting
                .error("single sign-on needs credentials: without them, anybody is an admin"));
        }
        let users = users::Users::new(&config.users, coordinator.catalog().clone(), providers)?;
        let has_tls = config.tls.is_some();
        let security = move |own: &Identity| postgres::Security::new(has_tls.then_some(own)).map(Arc::new);
        let http_tls = |own: &Identity| tls::acceptor(own, &[b"h2", b"http/1.1"]);
        let unusable = |error| {
            Code::InvalidSetting.error(format!("cannot use the clients' certificate and key: {error}"))
        };
        Ok(Arc::new(Frontend {
            row_queues: row_queues::RowQueues::new(),
            introspection: introspection::Introspection::new(
                coordinator.clone(),
                users.of_file().cloned().collect(),
            ),
            security: config.tls.clone().unwrap_or_default().derive(security).map_err(unusable)?,
            connections_max: config.connections_max,
            http_tls: config.tls.map(|tls| tls.derive(http_tls)).transpose().map_err(unusable)?,
            stopping: CancellationToken::new(),
            sessions: TaskTracker::new(),
            http_clients: TaskTracker::new(),
            sessions_ended: CancellationToken::new(),
            coordinator,
            users,
        }))
    }

    /// Takes no more clients, and sends each of those that it has away once it is between transactions.
    /// Returns when all have left with their replies, and no query runs.
    pub async fn drain(&self) {
        self.stopping.cancel();
        self.sessions.close();
        tokio::join!(self.coordinator.drain(), self.sessions.wait());
        self.sessions_ended.cancel();
        self.http_clients.close();
        tokio::join!(self.http_clients.wait(), self.coordinator.catch_up_query_history());
    }

    /// All that the HTTP port serves. No request's body is read before its sender has logged in.
    fn routes(self: &Arc<Self>) -> axum::Router {
        let login = axum::middleware::from_fn_with_state(self.clone(), http::require_login);
        http::api_routes()
            .route_service("/arrow.flight.protocol.FlightService/{method}", flight::service(self.clone()))
            .merge(console::api_routes())
            .route_layer(login)
            .merge(http::public_routes())
            .merge(console::pages())
            .layer(DefaultBodyLimit::max(http::REQUEST_BYTES_MAX))
            .with_state(self.clone())
    }

    fn check_open(&self) -> Result<()> {
        if self.stopping.is_cancelled() { Err(stopping()) } else { self.coordinator.check_build() }
    }
}

fn stopping() -> Error {
    Code::Stopping
        .error("this coordinator is stopping, and has not begun your next statement: connect to another")
}

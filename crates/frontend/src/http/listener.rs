//! One port for HTTP/1 and HTTP/2, each with or without TLS: probes and scrapers need no certificate, and
//! logins need no port of their own.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::http::request::Parts;
use axum::{Extension, Router};
use berth_coordinator::Registration;
use berth_rpc::{Pending, Unauthenticated};
use berth_types::{Code, Result};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::socket::{GREETING_TIMEOUT, Loan, Socket, accept, is_on_this_machine, lend, when_closed};
use crate::users::Login;
use crate::{Frontend, audit};

const TLS_HANDSHAKE: u8 = 0x16;
/// These bound what one connection can make us hold before it has logged in.
const BUFFER_BYTES_MAX: usize = 32 << 10;
const STREAMS_MAX: u32 = 64;
/// For the heads of its requests whose logins are being checked.
const WAITING_BYTES_MAX: usize = 96 << 10;
/// For each header, as HTTP/2 counts them.
const HEADER_OVERHEAD_BYTES: usize = 32;

/// What a request is told of its connection.
pub struct Client {
    /// The connection crosses the network without TLS, although the coordinator has a certificate.
    pub is_exposed: bool,
    pub address: IpAddr,
    /// The user of its last request.
    user: Mutex<Option<Arc<str>>>,
    pending: Arc<Pending>,
    waiting_bytes: Semaphore,
    first_login: Semaphore,
    registration: Mutex<Option<Registration>>,
    awaited_by_drain: Mutex<Option<TaskTrackerToken>>,
}

impl Client {
    /// To be held while the request's login is checked. Until one has been right they go one at a time, so a stranger's
    /// connection delays another by one check.
    pub async fn wait_to_log_in(
        &self,
        head: &Parts,
    ) -> Result<(SemaphorePermit<'_>, Option<SemaphorePermit<'_>>)> {
        let headers = head
            .headers
            .iter()
            .map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD_BYTES);
        let bytes = headers.sum::<usize>() + head.uri.path_and_query().map_or(0, |path| path.as_str().len());
        let busy =
            |_| Code::Busy.error("too many requests of this connection wait for their logins: try again");
        let room = self.waiting_bytes.try_acquire_many(bytes as u32).map_err(busy)?;
        let turn = self.first_login.acquire().await.ok();
        Ok((room, turn))
    }

    /// From its first login on, a connection counts against `connections_max`, and is not evicted.
    pub fn logged_in(&self, frontend: &Frontend, login: &Login) -> Result<()> {
        let is_open =
            login.principal.iter().try_for_each(|role| crate::seats::check_any(role, &frontend.coordinator));
        is_open
            .and_then(|()| self.register(frontend))
            .inspect_err(|error| audit::refused_login(&login.name, self.address, error))?;
        if self.user.lock().replace(login.name.clone()).as_ref() != Some(&login.name) {
            audit::login(&login.name, self.address, "http");
        }
        Ok(())
    }

    fn register(&self, frontend: &Frontend) -> Result<()> {
        let mut registration = self.registration.lock();
        if registration.is_none() {
            *registration = Some(frontend.coordinator.sessions().register(frontend.connections_max)?);
            self.pending.authenticated();
            self.first_login.close();
            // One that comes later begins no statement, and must not prolong the stop.
            let mut awaited = self.awaited_by_drain.lock();
            *awaited = (!frontend.stopping.is_cancelled()).then(|| frontend.http_clients.token());
        }
        Ok(())
    }
}

impl Frontend {
    pub async fn serve_http(self: Arc<Self>, listener: TcpListener) {
        let (routes, unauthenticated) = (self.routes(), Unauthenticated::default());
        loop {
            let (socket, address) = accept(&listener).await;
            let pending = unauthenticated.admit(address).await;
            tokio::spawn(self.clone().serve_http_client(socket, address, pending, routes.clone()));
        }
    }

    pub(crate) async fn serve_http_client(
        self: Arc<Self>,
        socket: TcpStream,
        address: IpAddr,
        pending: Pending,
        routes: Router,
    ) {
        let pending = Arc::new(pending);
        let serving = async {
            // hyper sees no close behind bytes that it has not used yet.
            let Ok(closed) = when_closed(&socket) else { return };
            if let Ok(Ok((socket, loan, is_exposed))) =
                timeout(GREETING_TIMEOUT, self.open(socket, address)).await
            {
                let client = Arc::new(Client {
                    is_exposed,
                    address,
                    user: Mutex::default(),
                    pending: pending.clone(),
                    waiting_bytes: Semaphore::new(WAITING_BYTES_MAX),
                    first_login: Semaphore::new(1),
                    registration: Mutex::default(),
                    awaited_by_drain: Mutex::default(),
                });
                let must_close = async {
                    self.sessions_ended.cancelled().await;
                    client.awaited_by_drain.lock().is_some()
                };
                tokio::select! {
                    () = serve(socket, routes.layer(Extension(client.clone())), must_close) => {}
                    () = closed => {}
                }
                if self.stopping.is_cancelled() && client.awaited_by_drain.lock().is_some() {
                    loan.linger().await;
                }
            }
        };
        pending.unless_evicted(serving).await;
    }

    async fn open(
        &self,
        socket: TcpStream,
        client: IpAddr,
    ) -> std::io::Result<(Box<dyn Socket>, Loan, bool)> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        let (socket, loan) = lend(socket);
        let socket = socket.impatient();
        Ok(match &self.http_tls {
            Some(tls) if first == [TLS_HANDSHAKE] => (Box::new(tls.get().accept(socket).await?), loan, false),
            tls => (Box::new(socket), loan, tls.is_some() && !is_on_this_machine(client)),
        })
    }
}

/// If `must_close` gives true, the connection ends once the replies that have begun are sent.
async fn serve(socket: Box<dyn Socket>, routes: Router, must_close: impl Future<Output = bool>) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(GREETING_TIMEOUT)
        .max_buf_size(BUFFER_BYTES_MAX);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(Duration::from_secs(30))
        .max_header_list_size(BUFFER_BYTES_MAX as u32 / 2)
        .max_concurrent_streams(STREAMS_MAX);
    let mut connection =
        pin!(builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes)));
    let outcome = tokio::select! {
        outcome = &mut connection => outcome,
        true = must_close => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = outcome {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

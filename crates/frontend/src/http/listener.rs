//! One port for HTTP/1 and HTTP/2, each with or without TLS: probes and scrapers need no certificate, and
//! logins need no port of their own.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Frontend;
use crate::socket::{GREETING_TIMEOUT, Socket, accept, is_on_this_machine};

const CONNECTIONS_MAX: usize = 4096;
const TLS_HANDSHAKE: u8 = 0x16;

/// Marks a request that crossed the network in the clear, although there is a certificate.
#[derive(Clone)]
pub struct Exposed;

impl Frontend {
    pub async fn serve_http(self: Arc<Self>, listener: TcpListener) {
        let routes = self.routes();
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        while let Ok(place) = places.clone().acquire_owned().await {
            let (socket, client) = accept(&listener).await;
            let (frontend, routes) = (self.clone(), routes.clone());
            tokio::spawn(async move {
                frontend.serve_http_client(socket, client, routes).await;
                drop(place);
            });
        }
    }

    pub(crate) async fn serve_http_client(&self, socket: TcpStream, client: IpAddr, routes: Router) {
        if let Ok(Ok((socket, is_exposed))) = timeout(GREETING_TIMEOUT, self.open(socket, client)).await {
            serve(socket, if is_exposed { routes.layer(Extension(Exposed)) } else { routes }).await;
        }
    }

    async fn open(&self, socket: TcpStream, client: IpAddr) -> std::io::Result<(Box<dyn Socket>, bool)> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        Ok(match &self.http_tls {
            Some(tls) if first == [TLS_HANDSHAKE] => (Box::new(tls.accept(socket).await?), false),
            tls => (Box::new(socket), tls.is_some() && !is_on_this_machine(client)),
        })
    }
}

async fn serve(socket: Box<dyn Socket>, routes: Router) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(GREETING_TIMEOUT);
    builder.http2().timer(TokioTimer::new()).keep_alive_interval(Duration::from_secs(30));
    if let Err(error) = builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes)).await
    {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

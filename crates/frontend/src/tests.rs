//! What the tests of a cluster on one host cannot arrange: clients on other machines, and a starved session.

use std::net::{IpAddr, Ipv4Addr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use berth_catalog::Catalog;
use berth_coordinator::Coordinator;
use berth_protocol::coordinators::SignalSession;
use berth_rpc::{Network, Security, Server, Unauthenticated};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{Config, Frontend, Role, User};

const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// Only ever named: the sockets are all on loopback.
const ELSEWHERE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

async fn coordinator() -> (Arc<Coordinator>, TempDir) {
    let folder = TempDir::new().unwrap();
    let server = Server::bind((HERE, 0).into(), Security::plain("test")).unwrap();
    let config = berth_coordinator::Config {
        name: "c0".into(),
        data_dir: folder.path().into(),
        advertise: server.address(),
        http: String::new(),
        // These tests plan nothing.
        program: "/bin/false".into(),
        threads: 1,
        memory_bytes: 16 << 20,
        limits: Default::default(),
        controller: berth_controller::Config::default(),
        writer: berth_writer::Config { memory_bytes: 1 << 20, threads: 1 },
    };
    let catalog = Catalog::embedded(&folder.path().join("catalog"), None).await.unwrap();
    let network = Network::new(HERE, Security::plain("test"));
    (Coordinator::start(config, catalog, server, network).await.unwrap(), folder)
}

async fn frontend_with_certificate() -> (Arc<Frontend>, TempDir) {
    let (coordinator, folder) = coordinator().await;
    let own = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let config = Config {
        users: vec![User { name: "ada".into(), password: "secret".into(), role: Role::Admin }],
        tls: Some(berth_rpc::Renewable::new(berth_rpc::Identity {
            authority: Vec::new(),
            certificate: own.cert.pem().into(),
            key: own.signing_key.serialize_pem().into(),
        })),
        ..Config::default()
    };
    (Frontend::new(coordinator, config).unwrap(), folder)
}

/// Sends `request` in the clear to what `serve` makes of the socket, and returns the start of the reply.
async fn reply(request: &[u8], serve: impl AsyncFnOnce(TcpStream)) -> String {
    let listener = TcpListener::bind((HERE, 0)).await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let ask = async move {
        let mut reply = Vec::with_capacity(4096);
        client.write_all(request).await.unwrap();
        client.read_buf(&mut reply).await.unwrap();
        String::from_utf8_lossy(&reply).into_owned()
    };
    tokio::join!(ask, serve(listener.accept().await.unwrap().0)).0
}

#[tokio::test]
async fn a_postgres_client_from_elsewhere_is_not_asked_for_a_password_in_the_clear() {
    let (frontend, _folder) = frontend_with_certificate().await;
    let startup = b"\0\0\0\x12\0\x03\0\0user\0ada\0\0";
    for (client, expected) in [(HERE, "SCRAM-SHA-256"), (ELSEWHERE, "needs TLS")] {
        let pending = Unauthenticated::default().admit(client).await;
        let reply = reply(startup, async |socket| {
            frontend.clone().serve_postgres_client(socket, client, pending).await
        })
        .await;
        assert!(reply.contains(expected), "{client}: {reply}");
    }
}

#[tokio::test]
async fn an_http_client_from_elsewhere_gets_metrics_in_the_clear_but_no_login() {
    let (frontend, _folder) = frontend_with_certificate().await;
    let secret = BASE64_STANDARD.encode("ada:secret");
    for (client, target, expected) in [
        (HERE, "POST /console/api/login", "200 OK"),
        (ELSEWHERE, "POST /console/api/login", "needs TLS"),
        (ELSEWHERE, "POST /v1/sql", "needs TLS"),
        (ELSEWHERE, "POST /arrow.flight.protocol.FlightService/Handshake", "needs%20TLS"),
        (ELSEWHERE, "GET /metrics", "200 OK"),
    ] {
        let request = format!("{target} HTTP/1.1\r\nHost: b\r\nAuthorization: Basic {secret}\r\n\r\n");
        let pending = Unauthenticated::default().admit(client).await;
        let serve = async |socket| {
            frontend.clone().serve_http_client(socket, client, pending, frontend.routes()).await
        };
        let reply = reply(request.as_bytes(), serve).await;
        assert!(reply.contains(expected), "{client}, {target}: {reply}");
    }
}

#[tokio::test]
async fn a_terminated_session_runs_no_statement_that_came_before_its_task_ran() {
    let (coordinator, _folder) = coordinator().await;
    let frontend = Frontend::new(coordinator.clone(), Config::default()).unwrap();
    let listener = TcpListener::bind((HERE, 0)).await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (socket, pending) =
        (listener.accept().await.unwrap().0, Unauthenticated::default().admit(HERE).await);
    let (mut session, mut heard) = (pin!(frontend.serve_postgres_client(socket, HERE, pending)), Vec::new());
    let log_in = async {
        client.write_all(b"\0\0\0\x12\0\x03\0\0user\0ada\0\0").await.unwrap();
        while !heard.ends_with(b"Z\0\0\0\x05I") {
            assert!(client.read_buf(&mut heard).await.unwrap() > 0);
        }
    };
    tokio::select! {
        () = &mut session => panic!("the session has ended"),
        () = log_in => {}
    }
    let key = heard.windows(5).position(|start| start == b"K\0\0\0\x0c").unwrap() + 5;
    let pid = i32::from_be_bytes(heard[key..key + 4].try_into().unwrap());

    // The session is not polled until both have come.
    coordinator.signal_session(SignalSession { pid, terminates: true, nonce: None }).await;
    client.write_all(b"Q\0\0\0\x0aBEGIN\0").await.unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;
    heard.clear();
    let hear_all = async move {
        // A close with the statement unread may reset the connection.
        _ = client.read_to_end(&mut heard).await;
        String::from_utf8_lossy(&heard).into_owned()
    };
    let (heard, ()) = tokio::join!(hear_all, session);
    assert!(!heard.contains("BEGIN"), "{heard}");
}

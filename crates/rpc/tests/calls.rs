use std::net::Ipv4Addr;
use std::time::Duration;

use berth_rpc::{Call, Channel, Network, Router, Security, Server, Symptom};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Echo {
    after_ms: u64,
    bytes: bytes::Bytes,
}

impl Call for Echo {
    const NUMBER: u16 = 1;
    const CHANNEL: Channel = Channel::Control;
    const PARTIES: berth_rpc::Parties = berth_rpc::Parties::Any;
    const IS_PORTABLE: bool = false;
    type Reply = bytes::Bytes;

    /// Replies of both kinds share a connection.
    fn payload(reply: &mut bytes::Bytes) -> Option<&mut bytes::Bytes> {
        reply.len().is_multiple_of(2).then_some(reply)
    }
}

/// One portable call, as an earlier build has it.
#[derive(Serialize, Deserialize)]
struct Add {
    left: u32,
    right: u32,
}

/// And as a later one does. Number 3 is a call that the earlier one lacks.
#[derive(Serialize, Deserialize)]
struct LaterAdd<const NUMBER: u16> {
    right: u32,
    #[serde(default)]
    note: String,
    left: u32,
}

impl Call for Add {
    const NUMBER: u16 = 2;
    const CHANNEL: Channel = Channel::Control;
    const PARTIES: berth_rpc::Parties = berth_rpc::Parties::Any;
    const IS_PORTABLE: bool = true;
    type Reply = u32;
}

impl<const NUMBER: u16> Call for LaterAdd<NUMBER> {
    const NUMBER: u16 = NUMBER;
    const CHANNEL: Channel = Channel::Control;
    const PARTIES: berth_rpc::Parties = berth_rpc::Parties::Any;
    const IS_PORTABLE: bool = true;
    type Reply = u32;
}

const LOCAL: Ipv4Addr = Ipv4Addr::LOCALHOST;
const PATIENT: Duration = Duration::from_secs(60);

fn echo(after_ms: u64, length: usize) -> Echo {
    Echo { after_ms, bytes: (0..length).map(|index| index as u8).collect() }
}

fn start(build: &str) -> (berth_rpc::Peer, tokio::task::JoinHandle<()>) {
    let server = Server::bind((LOCAL, 0).into(), Security::plain(build)).unwrap();
    let peer = Network::new(LOCAL.into(), Security::plain("a")).peer(server.address());
    let mut router = Router::default();
    router.on(|echo: Echo| async move {
        assert_ne!(echo.after_ms, u64::MAX, "asked to panic");
        tokio::time::sleep(Duration::from_millis(echo.after_ms)).await;
        echo.bytes
    });
    router.on(|add: Add| async move { add.left + add.right });
    (peer, tokio::spawn(server.serve(router)))
}

#[tokio::test]
async fn replies_find_their_calls_whatever_their_size_and_order() {
    let (peer, _server) = start("a");
    let calls =
        [echo(50, 0), echo(0, 9 << 20), echo(10, 5000), echo(0, 1), echo(0, (9 << 20) + 1), echo(10, 5001)];
    let replies = futures::future::join_all(calls.iter().map(|call| peer.call(call, PATIENT))).await;
    for (call, reply) in calls.iter().zip(replies) {
        assert!(reply.unwrap() == call.bytes);
    }
}

#[tokio::test]
async fn a_deferred_notice_arrives_once_and_before_the_next_call() {
    let server = Server::bind((LOCAL, 0).into(), Security::plain("a")).unwrap();
    let peer = Network::new(LOCAL.into(), Security::plain("a")).peer(server.address());
    let (mut router, (heard, lefts)) = (Router::default(), std::sync::mpsc::channel());
    router.on(move |add: Add| std::future::ready(heard.send(add.left).map_or(0, |()| add.right)));
    tokio::spawn(server.serve(router));
    (0..200).for_each(|left| peer.notify_later(&Add { left, right: 0 }));
    for left in 200..202 {
        peer.call(&Add { left, right: 0 }, PATIENT).await.unwrap();
    }
    assert!(lefts.try_iter().eq(0..202));
}

#[tokio::test]
async fn a_busy_peer_outlasts_any_timeout() {
    let (peer, _server) = start("a");
    assert!(peer.call(&echo(1500, 1), Duration::from_millis(300)).await.is_ok());
}

#[tokio::test]
async fn a_silent_peer_fails_the_call() {
    let deaf = std::net::TcpListener::bind((LOCAL, 0)).unwrap();
    let peer = Network::new(LOCAL.into(), Security::plain("a")).peer(deaf.local_addr().unwrap());
    let error = peer.call(&echo(0, 1), Duration::from_millis(300)).await.unwrap_err();
    assert!(error.reason.contains("silent"), "{error}");
    assert!(peer.silence() >= Duration::from_millis(300));
}

#[tokio::test]
async fn a_peer_that_is_only_slow_to_accept_is_not_dialled_again() {
    let starved = std::net::TcpListener::bind((LOCAL, 0)).unwrap();
    let peer = Network::new(LOCAL.into(), Security::plain("a")).peer(starved.local_addr().unwrap());
    for _ in 0..2 {
        assert!(peer.call(&echo(0, 1), Duration::from_millis(2500)).await.is_err());
    }
    starved.set_nonblocking(true).unwrap();
    assert_eq!(starved.incoming().map_while(Result::ok).count(), 1);
}

#[tokio::test]
async fn a_panicking_handler_fails_the_call_and_the_next_one_dials_again() {
    let (peer, _server) = start("a");
    assert!(peer.call(&echo(u64::MAX, 1), PATIENT).await.is_err());
    assert!(peer.call(&echo(0, 1), PATIENT).await.is_ok());
}

#[tokio::test]
async fn another_build_answers_the_portable_calls_that_it_knows_and_declines_the_rest() {
    let (peer, _server) = start("b");
    for _ in 0..2 {
        let later = LaterAdd::<2> { right: 2, note: "new".into(), left: 1 };
        assert_eq!(peer.call(&later, PATIENT).await, Ok(3));
        let unknown = LaterAdd::<3> { right: 2, note: "new".into(), left: 1 };
        assert_eq!(peer.call(&unknown, PATIENT).await.unwrap_err().symptom, Symptom::Declined);
        assert_eq!(peer.call(&echo(0, 1), PATIENT).await.unwrap_err().symptom, Symptom::Declined);
    }
}

#[tokio::test]
async fn no_more_large_replies_are_made_while_many_are_unsent() {
    use futures::FutureExt;

    let (backlog, held) = (berth_rpc::Backlog::default(), std::sync::Arc::new(()));
    let unsent = backlog.add(100 << 20, held.clone());
    let mut short = std::pin::pin!(backlog.short());
    assert!(short.as_mut().now_or_never().is_none());
    drop(unsent);
    short.await;
    assert_eq!(std::sync::Arc::strong_count(&held), 1);
}

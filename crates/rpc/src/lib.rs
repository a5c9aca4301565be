//! Calls between nodes, over a few connections that all queries share.
//!
//! A call has no deadline of its own, because a busy peer is not a dead one. While calls are waiting the
//! connection probes the peer, whose I/O loop answers at once; a call fails when the peer has been silent
//! for longer than its caller's timeout.
//!
//! During an upgrade, nodes of two builds talk. A *portable* call is then sent with its fields' names, and any other
//! is refused. Between nodes of one build, every call is sent in the short form.

mod backlog;
mod calls;
mod client;
mod connection;
mod frame;
mod identity;
mod server;
mod stream;
mod unauthenticated;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use backlog::{Backlog, Unsent};
pub use calls::bytes_by_call;
pub use client::{Network, Peer};
pub use connection::unacknowledged_bytes;
pub use frame::{FRAME_BYTES_MAX, Traffic};
pub use identity::{AnyError, Derived, Identity, Renewable};
pub use server::{Router, Server};
pub use stream::{Greeted, Security, Stream, connect, socket_for};
pub use unauthenticated::{Pending, Unauthenticated};

/// A message that expects a reply.
pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    const NUMBER: u16;
    const CHANNEL: Channel;
    /// Whether it passes between builds. If so, its types and those of its reply may gain a field only with a default,
    /// and nothing in them may be renamed.
    const IS_PORTABLE: bool;
    const PARTIES: Parties;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// The part of a reply that may be large. It follows the rest in its frame, and is not copied into that or out of
    /// it. A portable call has none.
    fn payload(_reply: &mut Self::Reply) -> Option<&mut Bytes> {
        None
    }
}

/// Who may make a call, and who may answer it. Over TLS, a worker's certificate says that it is one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Parties {
    FromCoordinator,
    ToCoordinator,
    Any,
}

/// Each channel is a connection of its own, so that control messages never wait behind data.
/// Within a channel, handlers are entered in the order in which the calls were made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    Control,
    Bulk,
}

/// No reply came. The peer may or may not have acted on the call.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{peer} is out of reach: {reason}")]
pub struct Unreachable {
    pub peer: std::net::SocketAddr,
    pub reason: String,
    pub symptom: Symptom,
}

/// What told the caller that no reply would come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Symptom {
    /// The peer's end closed or reset a connection that was in use.
    Closed,
    /// Nothing there takes connections.
    Refused,
    /// The peer is there, and would not run the call: it is of another build, or this node is only a worker.
    Declined,
    /// Silence, or anything else that says nothing about the peer's process.
    Other,
}

impl From<Unreachable> for berth_types::Error {
    fn from(unreachable: Unreachable) -> berth_types::Error {
        berth_types::Code::Unavailable.error(unreachable.to_string())
    }
}

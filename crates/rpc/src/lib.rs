//! Calls between nodes, over a few connections that all queries share.
//!
//! A call has no deadline of its own, because a busy peer is not a dead one. While calls are waiting the
//! connection probes the peer, whose I/O loop answers at once; a call fails when the peer has been silent
//! for longer than its caller's timeout.

mod client;
mod connection;
mod frame;
mod server;
mod stream;
mod unauthenticated;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use client::{Network, Peer};
pub use frame::Traffic;
pub use server::{Router, Server};
pub use stream::{Security, Stream, connect};
pub use unauthenticated::{Pending, Unauthenticated};

/// A message that expects a reply.
pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    const NUMBER: u16;
    const CHANNEL: Channel;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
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
    /// Silence, or anything else that says nothing about the peer's process.
    Other,
}

impl From<Unreachable> for berth_types::Error {
    fn from(unreachable: Unreachable) -> berth_types::Error {
        berth_types::Code::Unavailable.error(unreachable.to_string())
    }
}

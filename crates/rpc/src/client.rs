//! The calling end: peers, dialled when first needed.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::calls::counted;
use crate::connection::{Connection, Dialler};
use crate::frame::{self, Encoding, Kind};
use crate::{Call, Channel, Parties, Security, Symptom, Unreachable};

/// One node's way to all others. Cheap to clone.
#[derive(Clone)]
pub struct Network {
    dialler: Arc<Dialler>,
    peers: Arc<Mutex<FxHashMap<SocketAddr, Peer>>>,
}

/// Another node. Cheap to clone.
#[derive(Clone)]
pub struct Peer {
    address: SocketAddr,
    channels: [Arc<Connection>; 2],
}

impl Network {
    /// Connections come from `from`, so that a firewall can tell apart nodes that share a host.
    pub fn new(from: IpAddr, security: Security) -> Network {
        let dialler = Arc::new(Dialler { from, security, runtime: tokio::runtime::Handle::current() });
        Network { dialler, peers: Arc::default() }
    }

    /// This node's.
    pub fn build(&self) -> &str {
        self.dialler.security.build()
    }

    pub fn peer(&self, address: SocketAddr) -> Peer {
        let channel = || Connection::new(self.dialler.clone(), address);
        self.peers
            .lock()
            .entry(address)
            .or_insert_with(|| Peer { address, channels: [channel(), channel()] })
            .clone()
    }
}

impl Peer {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Sends at once, whether or not the future is polled. It fails if the connection breaks, or if the
    /// peer is silent for `timeout`; a peer that answers probes may take as long as it likes.
    pub fn call<C: Call>(
        &self,
        call: &C,
        timeout: Duration,
    ) -> impl Future<Output = Result<C::Reply, Unreachable>> + Send + use<C> {
        let connection = self.channel(C::CHANNEL);
        let id = connection.next_id();
        let reply = connection.call(
            id,
            counted::<C>(frame::encode(Kind::Call, self.encoding::<C>(), C::NUMBER, id, call)),
            timeout,
        );
        let peer = self.address;
        async move {
            let unreachable = |(symptom, reason)| Unreachable { peer, reason, symptom };
            let (reply, is_from_worker) = reply
                .await
                .unwrap_or_else(|_| Err((Symptom::Other, "this node is stopping".into())))
                .map_err(unreachable)?;
            if is_from_worker && C::PARTIES == Parties::ToCoordinator {
                return Err(unreachable((
                    Symptom::Other,
                    "it has a worker's certificate, not a coordinator's".into(),
                )));
            }
            if reply.kind == Kind::Refusal {
                return Err(unreachable((Symptom::Declined, reply.decode().unwrap_or_else(|error| error))));
            }
            reply
                .decode_reply::<C>()
                .map_err(|error| unreachable((Symptom::Other, format!("a malformed reply: {error}"))))
        }
    }

    /// Sends with no reply, and no word if it is lost.
    pub fn notify<C: Call>(&self, call: &C) {
        self.channel(C::CHANNEL).notify(self.notice(call));
    }

    /// Likewise, but only with the next message of its channel, so that it wakes nobody.
    pub fn notify_later<C: Call>(&self, call: &C) {
        self.channel(C::CHANNEL).notify_later(self.notice(call));
    }

    fn notice<C: Call>(&self, call: &C) -> Vec<u8> {
        counted::<C>(frame::encode(Kind::Notice, self.encoding::<C>(), C::NUMBER, 0, call))
    }

    /// How long the control channel has waited for any sign of life. Zero for a peer that is only busy, or
    /// that nobody has called.
    pub fn silence(&self) -> Duration {
        self.channel(Channel::Control).silence()
    }

    fn encoding<C: Call>(&self) -> Encoding {
        match C::IS_PORTABLE && !self.channel(C::CHANNEL).is_same_build() {
            true => Encoding::Tagged,
            false => Encoding::Positional,
        }
    }

    fn channel(&self, channel: Channel) -> &Arc<Connection> {
        &self.channels[channel as usize]
    }
}

//! A bound on connections whose caller has not yet proved who it is.
//!
//! Refusing new connections at the bound would let anybody lock out health checks, logins and other nodes by
//! opening sockets and saying nothing. So a new connection always gets in, and evicts the oldest one of the
//! address that has the most.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Every worker, or every client of a coordinator that has died, may dial at once.
const CONNECTIONS_MAX: usize = 2048;
/// No connection is evicted sooner. Under a flood, a full listen queue of 4,096 is then worked off in a second.
const GRACE: Duration = Duration::from_millis(500);

/// The unauthenticated connections of one port.
#[derive(Clone, Default)]
pub struct Unauthenticated(Arc<Mutex<Connections>>);

#[derive(Default)]
struct Connections {
    /// Each address's connections, in the order in which they came.
    by_address: FxHashMap<IpAddr, BTreeMap<u64, (Instant, CancellationToken)>>,
    count: usize,
    next_sequence: u64,
}

/// One connection's place among the unauthenticated, which it leaves on drop.
pub struct Pending {
    all: Unauthenticated,
    address: IpAddr,
    sequence: u64,
    evicted: CancellationToken,
}

impl Unauthenticated {
    /// Call it from the accept loop, which it holds up while the connection to evict is still in its grace.
    pub async fn admit(&self, address: IpAddr) -> Pending {
        loop {
            let Err(grace_ends) = self.0.lock().make_room() else { break };
            tokio::time::sleep_until(grace_ends).await;
        }
        let (mut connections, evicted) = (self.0.lock(), CancellationToken::new());
        let sequence = connections.next_sequence;
        connections.next_sequence += 1;
        connections.count += 1;
        connections
            .by_address
            .entry(address)
            .or_default()
            .insert(sequence, (Instant::now(), evicted.clone()));
        Pending { all: self.clone(), address, sequence, evicted }
    }
}

impl Connections {
    /// The error is when to try again.
    fn make_room(&mut self) -> Result<(), Instant> {
        if self.count < CONNECTIONS_MAX {
            return Ok(());
        }
        let oldest_of_each = self.by_address.iter().filter_map(|(address, own)| {
            own.first_key_value().map(|(sequence, entry)| (own.len(), *sequence, *address, entry))
        });
        let (_, sequence, address, (since, evicted)) = oldest_of_each
            .max_by_key(|(count, sequence, ..)| (*count, std::cmp::Reverse(*sequence)))
            .expect("there are connections");
        if since.elapsed() < GRACE {
            return Err(*since + GRACE);
        }
        evicted.cancel();
        self.remove(address, sequence);
        Ok(())
    }

    fn remove(&mut self, address: IpAddr, sequence: u64) {
        let Some(own) = self.by_address.get_mut(&address) else { return };
        self.count -= usize::from(own.remove(&sequence).is_some());
        if own.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

impl Pending {
    /// Runs `work`, and drops it if the connection is evicted.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }

    /// From here on the connection is not counted, and cannot be evicted.
    pub fn authenticated(&self) {
        self.all.0.lock().remove(self.address, self.sequence);
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.authenticated();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_evicts_its_own_oldest_connections() {
        let (all, probe, flooder) = (Unauthenticated::default(), [10, 0, 0, 1].into(), [10, 0, 0, 2].into());
        let (slow_probe, logged_in) = (all.admit(probe).await, all.admit(flooder).await);
        logged_in.authenticated();
        let mut flood = Vec::new();
        for _ in 0..CONNECTIONS_MAX + 9 {
            flood.push(all.admit(flooder).await);
        }
        assert!(!slow_probe.evicted.is_cancelled() && !logged_in.evicted.is_cancelled());
        assert_eq!(flood.iter().position(|pending| !pending.evicted.is_cancelled()), Some(10));
        drop((flood, slow_probe));
        assert_eq!(all.0.lock().count, 0);
    }
}

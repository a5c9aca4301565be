//! Questions to a coordinator that is out of reach, by way of workers. Its queries must still be found and stopped.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use berth_protocol::coordinators::{
    Cancel, FindQueries, ListQueries, ListSessions, RelayQuestion, SealedQuestion, SignalSession,
};
use berth_rpc::{Call, Peer};
use berth_scheduler::placement::Health;
use berth_types::WorkerId;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use quick_cache::sync::{Cache, GuardResult};
use rand::seq::SliceRandom;
use xxhash_rust::xxh3::xxh3_128;

use super::TIMEOUT;
use crate::Coordinator;

const RELAYS: usize = 5;
/// No limit counts it on the workers.
const REPLY_BYTES_MAX: usize = 4 << 20;

impl Coordinator {
    /// The workers that are to pass a message on: some by lot, and for each coordinator one that it reaches.
    pub(super) fn relays(&self) -> Vec<Peer> {
        let healths = Vec::from_iter(self.fleet.tracker().views().iter().map(|view| view.health));
        let workers = (0..).map(WorkerId).zip(healths).filter(|(_, health)| *health != Health::Down);
        let mut workers = Vec::from_iter(workers.map(|(worker, _)| worker));
        let (relays, _) = workers.partial_shuffle(&mut rand::rng(), RELAYS);
        let relays: HashSet<_> = relays.iter().copied().chain(self.callers.lessees().into_values()).collect();
        relays.into_iter().map(|worker| self.fleet.peer(worker)).collect()
    }

    pub(super) async fn ask_by_detour<C: Call>(&self, to: SocketAddr, call: C) -> Option<C::Reply> {
        let envelopes = self.catalog.envelopes()?;
        // Another build might encode it otherwise, so it opens only for this one.
        let sealed =
            envelopes.seal(self.network.build().as_bytes(), postcard::to_stdvec(&(C::NUMBER, call)).ok()?);
        let relay = RelayQuestion { to, question: SealedQuestion(sealed.into()) };
        let replies =
            FuturesUnordered::from_iter(self.relays().iter().map(|peer| peer.call(&relay, TIMEOUT)));
        let open = |sealed: Bytes| postcard::from_bytes(&envelopes.open(&relay.question.0, &sealed)?).ok();
        replies.filter_map(|reply| ready(reply.ok().flatten().and_then(open))).next().await
    }

    pub(super) fn answer_by_detour(
        &self,
        SealedQuestion(sealed): SealedQuestion,
        answered: &Cache<u128, ()>,
    ) -> Option<Bytes> {
        let envelopes = self.catalog.envelopes()?;
        let opened = envelopes.open(self.network.build().as_bytes(), &sealed)?;
        // Several workers bring each question. A second cancel would say that there is no such query, or hit a later one.
        match answered.get_value_or_guard(&xxh3_128(&sealed), Some(Duration::ZERO)) {
            GuardResult::Guard(first) => _ = first.insert(()),
            _ => return None,
        }
        let (number, call) = postcard::take_from_bytes(&opened).ok()?;
        let reply = match number {
            Cancel::NUMBER => answer(call, |cancel: Cancel| self.records.cancel(cancel)),
            ListQueries::NUMBER => answer(call, |list: ListQueries| self.records.list(&list)),
            FindQueries::NUMBER => answer(call, |find: FindQueries| self.records.find(&find)),
            ListSessions::NUMBER => answer(call, |list: ListSessions| self.sessions.list(&list)),
            SignalSession::NUMBER => answer(call, |signal: SignalSession| self.sessions.signal(signal)),
            _ => None,
        };
        Some(envelopes.seal(&sealed, reply.filter(|reply| reply.len() <= REPLY_BYTES_MAX)?).into())
    }
}

fn answer<C: Call>(call: &[u8], reply: impl FnOnce(C) -> C::Reply) -> Option<Vec<u8>> {
    postcard::to_stdvec(&reply(postcard::from_bytes(call).ok()?)).ok()
}

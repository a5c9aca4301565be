//! An etcd cluster, for several coordinators.
//!
//! A paused or cut-off member does not fail, it only says nothing, and a request that was on its way to a
//! lost leader is never answered. So a request that is slow is repeated to the next member, and the first
//! answer counts. A leader that loses packets can hold every request up for seconds before it is deposed, so
//! the wait goes on for as long as most members have a leader.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use berth_rpc::{AnyError, Derived, Renewable};
use berth_types::{Code, Error, Result};
use etcd_client::{
    Client, Compare, CompareOp, DeleteOptions, GetOptions, KvClient, Txn, TxnOp, TxnOpResponse, TxnResponse,
};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use super::contact::{Contact, Hearing};
use super::quota::{QUOTAS, Quota, Room, full};
use super::{Read, Reply, Store, Transaction, Write, seal, unseal};

const PREFIX: &str = "/berth/";
/// The first key after all that begin with `PREFIX`.
const PREFIX_END: &str = "/berth0";
/// Long enough for an election with etcd's default timing.
const WAIT_MAX: Duration = Duration::from_secs(4);
/// The whole wait, while they have.
const WAIT_WITH_LEADER_MAX: Duration = Duration::from_secs(18);
const ASK_FOR_LEADER_EVERY: Duration = Duration::from_millis(500);
const SEEK_LEADER_EVERY: Duration = Duration::from_secs(5);
/// A full etcd often makes room within this.
const WAIT_FOR_ROOM_MAX: Duration = Duration::from_secs(2);
const REPEAT_AFTER_FIRST: Duration = Duration::from_millis(100);
const REPEAT_AFTER_MAX: Duration = Duration::from_millis(250);
/// etcd writes every repeat, so a large request waits as long again for each so many bytes.
const BYTES_PER_WAIT: usize = 128 << 10;
const REPEAT_AFTER_REFUSAL: Duration = Duration::from_millis(20);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_EVERY: Duration = Duration::from_secs(6);
const SILENCE_MAX: Duration = Duration::from_secs(2);
const REPLY_BYTES_MAX: usize = 256 << 20;
const DAMAGED: &str =
    "a value in this etcd member fails its checksum: restart it, so that it copies another's";
const WENT_BACK: &str = "it went back from revision";
/// In etcd's refusal while its NOSPACE alarm is raised.
const NO_SPACE: &str = "database space exceeded";

#[derive(Clone, Default)]
pub struct EtcdConfig {
    /// As `host:port` or as URLs.
    pub endpoints: Vec<String>,
    /// A member's certificate must name the host of its endpoint.
    pub tls: Option<Renewable>,
    /// The address to dial from.
    pub from: Option<IpAddr>,
}

pub(crate) struct Etcd {
    members: Vec<String>,
    /// One for each.
    clients: Derived<Arc<[Client]>>,
    /// The member that answered last, or the leader.
    preferred: Arc<AtomicUsize>,
    leader_sought_at: parking_lot::Mutex<Instant>,
    highest_revision: AtomicI64,
    continuity: parking_lot::Mutex<Continuity>,
    /// Whether the last put that etcd answered was refused for lack of space. Every lease renewal is a put.
    is_full: watch::Sender<bool>,
    room: parking_lot::Mutex<Option<Room>>,
    /// The term before that was measured. Quotas change as the members restart in turn, which brings a new one.
    measured_in: AtomicU64,
    hearing: Hearing,
}

/// Disks are put back only under members that have stopped, and the leader that is then elected has a new term. A term's number can
/// come again in the new history, but not without a request that failed, or a long time in which none was made.
struct Continuity {
    breaks: u64,
    term: u64,
    /// When a request last succeeded. By both clocks, since the first stands still while a machine is suspended.
    heard_at: (Instant, SystemTime),
}

impl Continuity {
    /// `term` is None for a request that has failed.
    fn note(&mut self, term: Option<u64>) {
        let was_away =
            self.heard_at.0.elapsed().max(self.heard_at.1.elapsed().unwrap_or_default()) > SILENCE_MAX;
        self.breaks += u64::from(term != Some(self.term) || was_away);
        let Some(term) = term else { return };
        (self.term, self.heard_at) = (term, (Instant::now(), SystemTime::now()));
    }
}

impl Etcd {
    pub async fn new(config: &EtcdConfig) -> Result<Etcd> {
        if config.endpoints.is_empty() {
            return Err(Code::InvalidDefinition.error("no etcd endpoint is given: name at least one"));
        }
        let (members, config) = (config.endpoints.clone(), config.clone());
        let clients =
            config.tls.clone().unwrap_or_default().derive(move |_| {
                config.endpoints.iter().map(|endpoint| connect(endpoint, &config)).collect()
            });
        let clients = clients.map_err(|error| Code::InvalidDefinition.error(error.to_string()))?;
        Ok(Etcd {
            preferred: Arc::new(rand::random_range(0..members.len()).into()),
            leader_sought_at: Instant::now().into(),
            members,
            clients,
            highest_revision: AtomicI64::new(0),
            continuity: Continuity { breaks: 0, term: 0, heard_at: (Instant::now(), SystemTime::now()) }
                .into(),
            is_full: watch::Sender::new(false),
            room: None.into(),
            measured_in: 0.into(),
            hearing: Hearing::default(),
        })
    }

    async fn ask(&self, member: usize, request: Txn) -> (usize, Result<Reply, String>) {
        let seen = self.highest_revision.load(Relaxed);
        let response = kv(&self.clients.get()[member]).txn(request).await.map_err(|error| match error {
            etcd_client::Error::GRpcStatus(status) => status.message().to_owned(),
            other => other.to_string(),
        });
        let term = response.as_ref().ok().and_then(|response| Some(response.header()?.raft_term()));
        let checked = response.and_then(|response| {
            let revision = response.header().map_or(0, |it| it.revision());
            if revision < seen {
                return Err(format!("{WENT_BACK} {seen} to {revision}"));
            }
            let reply = unseal(reply(&response)).ok_or_else(|| {
                tracing::error!(member = self.members[member], "{DAMAGED}");
                DAMAGED.to_owned()
            })?;
            self.highest_revision.fetch_max(revision, Relaxed);
            Ok(reply)
        });
        self.continuity.lock().note(term.filter(|_| checked.is_ok()));
        (member, checked)
    }

    /// Returns once most members say that they have one, which they know without a quorum.
    async fn leader_found(&self) {
        loop {
            sleep(ASK_FOR_LEADER_EVERY).await;
            let has_leader = async |mut member: Client| matches!(timeout(SILENCE_MAX, member.status()).await, Ok(Ok(status)) if status.leader() != 0);
            let mut answers =
                FuturesUnordered::from_iter(self.clients.get().to_vec().into_iter().map(has_leader));
            let mut led = 0;
            while let Some(has_leader) = answers.next().await {
                if has_leader {
                    self.hearing.hear();
                    led += 1;
                }
                if self.is_most(led) {
                    return;
                }
            }
        }
    }

    /// Now and then. A follower only passes each request on to the leader.
    fn prefer_leader(&self) {
        let mut sought_at = self.leader_sought_at.lock();
        if sought_at.elapsed() < SEEK_LEADER_EVERY {
            return;
        }
        *sought_at = Instant::now();
        let (preferred, clients) = (self.preferred.clone(), self.clients.get().to_vec());
        tokio::spawn(timeout(SILENCE_MAX, async move {
            let first = preferred.load(Relaxed);
            for member in (first..clients.len()).chain(0..first) {
                if let Ok(status) = clients[member].clone().status().await
                    && status.header().is_some_and(|header| header.member_id() == status.leader())
                {
                    return preferred.store(member, Relaxed);
                }
            }
        }));
    }

    fn is_most(&self, members: usize) -> bool {
        2 * members > self.members.len()
    }

    fn out_of_reach(&self, failures: &[String]) -> Error {
        let each = self.members.iter().zip(failures).map(|(name, failure)| format!("{name}: {failure}"));
        Code::Unavailable.error(format!(
            "the catalog is out of reach ({}); a majority of etcd's members must be running",
            each.collect::<Vec<_>>().join("; ")
        ))
    }

    async fn send(&self, request: Txn, put_bytes: Option<usize>) -> Result<Reply> {
        let (has_put, slowness) = (put_bytes.is_some(), 1 + (put_bytes.unwrap_or(0) / BYTES_PER_WAIT) as u32);
        let mut failures = vec!["no answer".to_owned(); self.members.len()];
        let (mut asked, mut unanswered) = (FuturesUnordered::new(), vec![0; self.members.len()]);
        let first = self.preferred.load(Relaxed);
        let mut member = first;
        let (mut repeat_at, mut repeat_after) = (Instant::now(), REPEAT_AFTER_FIRST * slowness);
        // Added up from the waits and not read off the clock, so that a paused process does not blame etcd.
        let (mut waited, mut wait_max) = (Duration::ZERO, WAIT_MAX);
        let (mut leader_found, mut listener) = (pin!(self.leader_found()), self.hearing.listen());
        asked.push(self.ask(member, request.clone()));
        unanswered[member] += 1;
        repeat_at += repeat_after;
        while waited < wait_max {
            let began = Instant::now();
            tokio::select! {
                biased;
                Some((member, response)) = asked.next() => match response {
                    Ok(reply) => {
                        if member != first {
                            self.preferred.store(member, Relaxed);
                        }
                        if has_put {
                            self.is_full.send_replace(false);
                        }
                        self.hearing.hear();
                        return Ok(reply);
                    }
                    Err(failure) => {
                        if failure.contains(NO_SPACE) {
                            self.is_full.send_replace(true);
                            if waited >= WAIT_FOR_ROOM_MAX {
                                return Err(full());
                            }
                        }
                        failures[member] = failure;
                        // One member that goes back is damaged. If most have, the keepers make up for it.
                        if self.is_most(failures.iter().filter(|it| it.starts_with(WENT_BACK)).count()) {
                            self.highest_revision.store(0, Relaxed);
                        }
                        unanswered[member] -= 1;
                        repeat_at = repeat_at.min(Instant::now() + REPEAT_AFTER_REFUSAL);
                    }
                },
                () = sleep_until(repeat_at) => {
                    member = (member + 1) % self.members.len();
                    asked.push(self.ask(member, request.clone()));
                    unanswered[member] += 1;
                    repeat_after = (repeat_after * 3 / 2).min(REPEAT_AFTER_MAX * slowness);
                    repeat_at = Instant::now() + repeat_after;
                }
                () = &mut leader_found => {
                    // Members that refuse at once are not slow.
                    if self.is_most(unanswered.iter().filter(|&&requests| requests > 0).count()) {
                        wait_max = (waited + WAIT_MAX).min(WAIT_WITH_LEADER_MAX);
                    }
                    leader_found.set(self.leader_found());
                }
            }
            waited += began.elapsed().min(2 * REPEAT_AFTER_MAX * slowness);
            listener.wait(began.elapsed().min(2 * REPEAT_AFTER_MAX));
        }
        listener.give_up();
        Err(self.out_of_reach(&failures))
    }
}

#[async_trait]
impl Store for Etcd {
    async fn transact(&self, transaction: Transaction) -> Result<Reply> {
        let size = |write: &Write| if let Write::Put(_, value) = write { Some(value.len()) } else { None };
        let put_bytes = transaction.writes.iter().filter_map(size).max();
        if let Some(room) = &mut *self.room.lock() {
            room.put_bytes += transaction.writes.iter().filter_map(size).sum::<usize>() as u64;
        }
        self.send(request(transaction), put_bytes).await
    }

    async fn glance(&self, reads: Vec<Read>) -> Result<Reply> {
        self.prefer_leader();
        self.send(Txn::new().and_then(Vec::from_iter(reads.into_iter().map(get))), None).await
    }

    async fn wait_for_room(&self) -> Result<()> {
        let mut is_full = self.is_full.subscribe();
        let room = timeout(WAIT_FOR_ROOM_MAX, is_full.wait_for(|is_full| !is_full)).await;
        room.map(drop).map_err(|_| full())?;
        let term = self.continuity.lock().term;
        if self.measured_in.load(Relaxed) != term || self.room().is_some_and(Room::may_be_short) {
            self.measure().await;
        }
        Ok(())
    }

    fn room(&self) -> Option<Room> {
        *self.room.lock()
    }

    async fn measure(&self) {
        let term = self.continuity.lock().term;
        let measuring = async {
            let Some(quota) = Quota::least(&self.glance(vec![Quota::read_all()]).await.ok()?[0]) else {
                return Some(None);
            };
            let mut member = self.clients.get()[self.preferred.load(Relaxed)].clone();
            let used_bytes = member.status().await.ok()?.raft_used_db_size() as u64;
            Some(Some(Room { quota, used_bytes, put_bytes: 0 }))
        };
        let Ok(Some(room)) = timeout(SILENCE_MAX, measuring).await else { return };
        self.measured_in.store(term, Relaxed);
        let Some(room) = room else { return };
        let had_room =
            self.room.lock().replace(room).is_none_or(|last| last.used_bytes <= last.quota.growth_max);
        if let Err(error) = room.check_growth(0)
            && had_room
        {
            tracing::warn!(room.used_bytes, "{error}");
        }
    }

    fn contact(&self) -> watch::Receiver<Contact> {
        self.hearing.contact.subscribe()
    }

    fn continuity(&self) -> u64 {
        self.continuity.lock().breaks
    }

    fn is_exclusive(&self) -> bool {
        false
    }
}

fn connect(endpoint: &str, config: &EtcdConfig) -> Result<Client, AnyError> {
    let client = config.client(endpoint).now_or_never().ok_or("a client was not made at once")?;
    Ok(client.map_err(|error| format!("cannot use {endpoint} as an etcd endpoint: {error}"))?)
}

fn kv(member: &Client) -> KvClient {
    member.kv_client().max_decoding_message_size(REPLY_BYTES_MAX)
}

/// Tells the coordinators the quota of the member that has this name, unless its database says so already.
pub async fn announce_quota(member: &mut Client, name: &str, quota: Quota) -> Result<(), etcd_client::Error> {
    let (key, value) = (key(format!("{QUOTAS}{name}")), seal(&quota.record()));
    let known = member.get(key.as_str(), Some(GetOptions::new().with_serializable())).await?;
    if known.kvs().first().is_none_or(|pair| pair.value() != value) {
        member.put(key, value, None).await?;
    }
    Ok(())
}

/// Visits the whole catalog as this one member holds it, at one revision. A value that fails its checksum is None.
pub(crate) async fn for_each_pair(
    member: &Client,
    mut visit: impl FnMut(&str, Option<&[u8]>),
) -> Result<(), etcd_client::Error> {
    // etcd takes no value above 1.5 MiB, so a page fits in a reply.
    const PAGE_KEYS: i64 = 128;
    let mut member = kv(member);
    let (mut from, mut revision) = (PREFIX.as_bytes().to_vec(), None);
    let page = GetOptions::new().with_range(PREFIX_END).with_limit(PAGE_KEYS).with_serializable();
    loop {
        let mut found = member.get(from, Some(page.clone().with_revision(revision.unwrap_or(0)))).await?;
        revision = revision.or(found.header().map(|header| header.revision()));
        let Some(last) = found.kvs().last() else { return Ok(()) };
        from = [last.key(), b"\0"].concat();
        for (key, value) in found.take_kvs().into_iter().map(|pair| pair.into_key_value()) {
            let value = unseal(vec![vec![value]]);
            visit(
                &String::from_utf8_lossy(&key[PREFIX.len()..]),
                value.as_ref().map(|value| &value[0][0][..]),
            );
        }
    }
}

impl EtcdConfig {
    /// A client of one member, which dials when it is first used.
    pub async fn client(&self, endpoint: &str) -> Result<Client, etcd_client::Error> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let host = endpoint.split_once("://").map_or(endpoint, |(_, host)| host);
        if endpoint.starts_with("https://") && self.tls.is_none() {
            return Err(etcd_client::Error::InvalidArgs(
                "https needs a certificate, a key and an authority".into(),
            ));
        }
        let mut endpoint = Endpoint::from_shared(format!("{scheme}://{host}"))?
            .local_address(self.from)
            .connect_timeout(SILENCE_MAX)
            .http2_keep_alive_interval(PING_EVERY)
            .keep_alive_timeout(SILENCE_MAX);
        if let Some(own) = self.tls.as_ref().map(Renewable::get) {
            let tls = ClientTlsConfig::new()
                .ca_certificate(Certificate::from_pem(&own.authority))
                .identity(Identity::from_pem(&own.certificate, &own.key))
                .timeout(SILENCE_MAX);
            endpoint = endpoint.tls_config(tls)?;
        }
        Client::from_channel(etcd_client::Channel::Tonic(endpoint.connect_lazy()), None).await
    }
}

fn key(key: String) -> String {
    format!("{PREFIX}{key}")
}

fn get(Read { keys, limit }: Read) -> TxnOp {
    TxnOp::get(key(keys.start), Some(GetOptions::new().with_range(key(keys.end)).with_limit(limit as i64)))
}

fn request(Transaction { requires, guards, writes, reads }: Transaction) -> Txn {
    let requires = requires.map(|required| Compare::version(key(required), CompareOp::Greater, 0));
    let guards = guards.into_iter().map(|(guarded, expected)| match expected {
        Some(value) => Compare::value(key(guarded), CompareOp::Equal, seal(&value)),
        None => Compare::version(key(guarded), CompareOp::Equal, 0),
    });
    let (otherwise, writes): (Vec<_>, Vec<_>) =
        writes.into_iter().partition(|it| matches!(it, Write::PutOtherwise(..)));
    let operation = |write| match write {
        Write::Put(name, value) | Write::PutOtherwise(name, value) => {
            TxnOp::put(key(name), seal(&value), None)
        }
        Write::Delete(keys) => {
            TxnOp::delete(key(keys.start), Some(DeleteOptions::new().with_range(key(keys.end))))
        }
    };
    let reads = reads.into_iter().map(get);
    // A member that was paused can answer a plain read with old data (etcd issue 20418). Deleting a key
    // that never exists sends the whole transaction through the Raft log.
    let always: Vec<TxnOp> = reads.chain([TxnOp::delete(key("absent".into()), None)]).collect();
    let branch =
        |writes: Vec<Write>| Vec::from_iter(writes.into_iter().map(operation).chain(always.iter().cloned()));
    Txn::new()
        .when(Vec::from_iter(guards.chain(requires)))
        .and_then(branch(writes))
        .or_else(branch(otherwise))
}

fn reply(response: &TxnResponse) -> Reply {
    let values = |response| match response {
        TxnOpResponse::Get(mut found) => {
            Some(found.take_kvs().into_iter().map(|pair| pair.into_key_value().1).collect())
        }
        _ => None,
    };
    response.op_responses().into_iter().filter_map(values).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_was_suspended_does_not_believe_the_same_term() {
        for (suspended_for, breaks) in [(Duration::ZERO, 0), (Duration::from_secs(3600), 1)] {
            let ahead = Duration::from_secs(600);
            let heard_at = (Instant::now() + ahead, SystemTime::now() + ahead - suspended_for);
            let mut continuity = Continuity { breaks: 0, term: 2, heard_at };
            continuity.note(Some(2));
            assert_eq!(continuity.breaks, breaks);
        }
    }
}

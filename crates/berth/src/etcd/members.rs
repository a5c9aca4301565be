//! The members of the etcd cluster, and what one of them asks of the others.

use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use berth_catalog::EtcdConfig;
use etcd_client::{Client, MemberAddOptions};
use futures::FutureExt;
use futures::future::{join_all, select_ok};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{Args, RETRY};

pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Of all the addresses that `relay` makes up, which differ in their ports. The nodes' certificate must cover it. A name would
/// not do: a member that joins asks DNS for it, for 30 s.
pub const RELAYED_HOST: &str = "0.0.0.0";

#[derive(Clone)]
pub struct Member {
    pub name: String,
    host: String,
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Member, Self::Err> {
        let (name, host) = text.split_once('=').ok_or("write a member as NAME=HOST")?;
        Ok(Member { name: name.into(), host: host.into() })
    }
}

pub struct Members {
    own: Member,
    others: Vec<Member>,
    client_port: u16,
    peer_port: u16,
    dialling: EtcdConfig,
    is_relayed: bool,
}

impl Members {
    pub fn new(args: &Args) -> Result<Members> {
        let name = &args.node.name;
        let mut others = args.members.clone();
        let own = others.iter().position(|member| member.name == *name);
        let own = others.remove(own.with_context(|| format!("--members must include this one, {name}"))?);
        let identity = args.node.node_credentials().map(|credentials| credentials.identity()).transpose()?;
        let dialling =
            EtcdConfig { endpoints: Vec::new(), tls: identity.map(Into::into), from: args.node.source() };
        Ok(Members {
            own,
            others,
            client_port: args.port,
            peer_port: args.node_port,
            dialling,
            is_relayed: args.relay,
        })
    }

    pub fn own(&self) -> &Member {
        &self.own
    }

    pub fn others(&self) -> &[Member] {
        &self.others
    }

    pub fn scheme(&self) -> &'static str {
        if self.dialling.tls.is_some() { "https" } else { "http" }
    }

    pub fn client_url(&self, member: &Member) -> String {
        self.url(member, self.client_port)
    }

    fn url(&self, member: &Member, port: u16) -> String {
        format!("{}://{}:{port}", self.scheme(), member.host)
    }

    pub fn peer_url(&self, member: &Member) -> String {
        format!("{}://{}", self.scheme(), self.peer_authority(member))
    }

    fn peer_authority(&self, member: &Member) -> String {
        match self.is_relayed {
            true => {
                let before = self.others.iter().chain([&self.own]).filter(|each| each.name < member.name);
                format!("{}:{}", RELAYED_HOST, 1 + before.count())
            }
            false => format!("{}:{}", member.host, self.peer_port),
        }
    }

    /// Where the member is that etcd knows by a made-up `HOST:PORT`.
    pub fn relayed_address(&self, authority: &str) -> Result<SocketAddr> {
        let member = self.others.iter().find(|member| self.peer_authority(member) == authority);
        Ok(SocketAddr::new(member.context("no such member")?.host.parse()?, self.peer_port))
    }

    /// A client of `member` that has just put an empty change through the log, which a learner refuses to.
    ///
    /// A read would not do. Members save that a promotion is committed only along with the next entry, and
    /// if they all crash before that, they come back without the new voter.
    pub async fn in_quorum(&self, member: &Member) -> Result<Client> {
        let mut client = self.connect(member).await?;
        in_time(client.delete("berth-absent", None)).await?;
        Ok(client)
    }

    /// While this member is not running, a quorum that answers is one without it.
    pub async fn quorum_of_others(&self) -> Option<Client> {
        if self.others.is_empty() {
            return None;
        }
        let first = select_ok(self.others.iter().map(|member| self.in_quorum(member).boxed())).await;
        first.ok().map(|(client, _)| client)
    }

    /// Whether enough of the others are running to make a majority.
    pub async fn others_could_elect(&self) -> bool {
        let statuses = join_all(self.others.iter().map(|member| self.status(member))).await;
        2 * statuses.iter().flatten().count() > self.others.len() + 1
    }

    /// While one member of three is a learner, every commit needs both voters. So if this one has lost its disk, the
    /// other has all that was committed, and no leader can be elected without its consent.
    ///
    /// That holds unless the learner was promoted unknown to that voter. But a learner announces its name before
    /// it asks for that, and a voter that took part in the promotion had heard that the name was committed.
    pub async fn only_other_voter_has_everything(&self) -> bool {
        let [one, other] = self.others.as_slice() else { return false };
        let shows = async |voter: &Member, learner: &Member| -> Result<bool> {
            let mut client = self.connect(voter).await?;
            let status = in_time(client.status()).await?;
            let listed = in_time(client.member_list()).await?;
            let is_nameless_learner = |member: &etcd_client::Member| {
                member.is_learner()
                    && member.name().is_empty()
                    && member.peer_urls().contains(&self.peer_url(learner))
            };
            // A leader would remember how far this member had got, and etcd stops when told of a log that it lacks.
            Ok(status.leader() == 0
                && status.raft_applied_index() == status.raft_index()
                && listed.members().len() == 3
                && listed.members().iter().any(is_nameless_learner))
        };
        join_all([shows(one, other), shows(other, one)]).await.into_iter().flatten().any(|shown| shown)
    }

    /// Until another member is running. One that has no quorum may not answer clients yet.
    pub async fn wait_for_another(&self) {
        let dial = |member: &Member| {
            timeout(ANSWER_TIMEOUT, TcpStream::connect((member.host.clone(), self.peer_port)))
        };
        while !join_all(self.others.iter().map(dial)).await.iter().flatten().any(|dialled| dialled.is_ok()) {
            tokio::time::sleep(RETRY).await;
        }
    }

    pub async fn status(&self, member: &Member) -> Result<etcd_client::StatusResponse> {
        in_time(self.connect(member).await?.status()).await
    }

    /// Returns the members that there are afterwards. Safe to repeat after a failure at any point.
    pub async fn replace_self_with_learner(&self, quorum: &mut Client) -> Result<Vec<Member>> {
        let own_url = self.peer_url(&self.own);
        for listed in in_time(quorum.member_list()).await?.members() {
            if listed.peer_urls().contains(&own_url) {
                in_time(quorum.member_remove(listed.id())).await?;
            }
        }
        let added =
            in_time(quorum.member_add([own_url], Some(MemberAddOptions::new().with_is_learner()))).await?;
        let named = |listed: &etcd_client::Member| {
            let mut known = self.others.iter().chain([&self.own]);
            let found = known.find(|member| listed.peer_urls().contains(&self.peer_url(member)));
            found.cloned().with_context(|| format!("--members lacks the one at {:?}", listed.peer_urls()))
        };
        added.member_list().iter().map(named).collect()
    }

    async fn connect(&self, member: &Member) -> Result<Client> {
        self.connect_to_port(member, self.client_port).await
    }

    pub async fn connect_to_port(&self, member: &Member, port: u16) -> Result<Client> {
        Ok(self.dialling.client(&self.url(member, port)).await?)
    }
}

pub async fn in_time<T>(call: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T> {
    Ok(timeout(ANSWER_TIMEOUT, call).await.context("no answer in time")??)
}

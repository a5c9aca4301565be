//! The members of the etcd cluster, and what one of them asks of the others.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use berth_catalog::EtcdConfig;
use berth_rpc::{Security, Stream};
use etcd_client::Client;
use futures::FutureExt;
use futures::future::select_ok;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;

use super::Args;
use super::wire::{PROTOCOL, Request, Wire};
use crate::credentials::Holder;

pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// No key has this name, so deleting it is an empty change.
pub const ABSENT_KEY: &str = "berth-absent";

/// The host of every address that `relay` makes up; they differ in their ports. The nodes' certificate must cover it. A
/// name would not do: etcd may ask DNS for it, for 30 s.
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
    catch_up_port: u16,
    dialling: EtcdConfig,
    security: Security,
    is_relayed: bool,
    /// See [`Members::set_narrow`].
    narrow: Mutex<Option<String>>,
    /// While it answers. A TLS handshake costs many times what the question does.
    own_client: Mutex<Option<Client>>,
}

impl Members {
    pub fn new(args: &Args) -> Result<Members> {
        let name = &args.node.name;
        let mut others = args.members.clone();
        let own = others.iter().position(|member| member.name == *name);
        let own = others.remove(own.with_context(|| format!("--members must include this one, {name}"))?);
        let identity =
            args.node.node_credentials().map(|credentials| credentials.identity(Holder::Etcd)).transpose()?;
        let security = match &identity {
            Some(own) => Security::mutual_tls(PROTOCOL, own)?,
            None => Security::plain(PROTOCOL),
        };
        let dialling = EtcdConfig { endpoints: Vec::new(), tls: identity, from: args.node.source() };
        Ok(Members {
            own,
            others,
            client_port: args.port,
            peer_port: args.node_port,
            catch_up_port: args.catch_up_port,
            dialling,
            security,
            is_relayed: args.relay,
            narrow: Mutex::default(),
            own_client: Mutex::default(),
        })
    }

    pub fn own(&self) -> &Member {
        &self.own
    }

    pub fn others(&self) -> &[Member] {
        &self.others
    }

    pub fn other_named(&self, name: &str) -> Result<&Member> {
        self.others.iter().find(|member| member.name == name).context("no such member")
    }

    /// One of the others, by etcd's id for it.
    pub async fn with_id(&self, id: u64) -> Result<&Member> {
        let list = self.ask_own(|mut own| async move { own.member_list().await }).await?;
        self.other_named(list.members().iter().find(|it| it.id() == id).context("no such member")?.name())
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

    pub async fn in_quorum(&self, member: &Member) -> Result<Client> {
        with_quorum(self.connect(member).await?).await
    }

    /// Has that member's donor answer within TCP's smallest window, of about a kilobyte. That is slow, but passes a link that
    /// drops large packets.
    pub fn set_narrow(&self, member: Option<&Member>) {
        *self.narrow.lock().unwrap_or_else(PoisonError::into_inner) = member.map(|it| it.name.clone());
    }

    pub async fn donor_addresses(&self, member: &Member) -> Result<Vec<SocketAddr>> {
        Ok(lookup_host(format!("{}:{}", member.host, self.catch_up_port)).await?.collect())
    }

    pub fn socket_for(&self, to: SocketAddr) -> std::io::Result<TcpSocket> {
        berth_rpc::socket_for(self.dialling.from.unwrap_or(std::net::Ipv4Addr::UNSPECIFIED.into()), to)
    }

    /// Sends `request` to the member's donor.
    pub async fn ask(&self, member: &Member, request: &Request) -> Result<Wire> {
        let open = async {
            let addresses = self.donor_addresses(member).await?.into_iter();
            let is_narrow =
                self.narrow.lock().unwrap_or_else(PoisonError::into_inner).as_ref() == Some(&member.name);
            let dial = |to| async move {
                let socket = self.socket_for(to)?;
                if is_narrow {
                    socket.set_recv_buffer_size(1)?;
                }
                socket.connect(to).await
            };
            let dials: Vec<_> = addresses.map(|to| dial(to).boxed()).collect();
            anyhow::ensure!(!dials.is_empty(), "{} has no address", member.host);
            Ok(self.security.introduce(select_ok(dials).await?.0).await?.of_same_build()?)
        };
        let mut wire = Wire::new(timeout(ANSWER_TIMEOUT, open).await.context("no answer in time")??);
        wire.send(request).await?;
        Ok(wire)
    }

    /// Where its etcd listens for clients, if that is on [trial](super::trial).
    pub async fn trial_port(&self, member: &Member) -> Result<Option<u16>> {
        self.ask(member, &Request::TrialPort).await?.receive().await
    }

    pub async fn accept(&self, tcp: TcpStream) -> Result<Wire> {
        Ok(Wire::new(timeout(ANSWER_TIMEOUT, self.security.accept(tcp)).await??.of_same_build()?))
    }

    /// Dials etcd's port for its peers, as one of them.
    pub async fn dial_as_peer(&self, etcd_peers: SocketAddr) -> Result<Box<dyn Stream>> {
        Ok(self.security.secure(TcpStream::connect(etcd_peers).await?).await?.0)
    }

    pub async fn status(&self, member: &Member) -> Result<etcd_client::StatusResponse> {
        in_time(self.connect(member).await?.status()).await
    }

    pub async fn own_status(&self) -> Result<etcd_client::StatusResponse> {
        self.ask_own(|mut own| async move { own.status().await }).await
    }

    pub async fn ask_own<T, F>(&self, call: impl FnOnce(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let kept = || self.own_client.lock().unwrap_or_else(PoisonError::into_inner);
        let known = kept().clone();
        let client = match known {
            Some(client) => client,
            None => self.connect(&self.own).await?,
        };
        let answer = in_time(call(client.clone())).await;
        *kept() = answer.is_ok().then_some(client);
        answer
    }

    pub async fn connect(&self, member: &Member) -> Result<Client> {
        self.connect_to_port(member, None).await
    }

    /// To the usual port, unless the member has a `trial_port`.
    pub async fn connect_to_port(&self, member: &Member, trial_port: Option<u16>) -> Result<Client> {
        let port = trial_port.unwrap_or(self.client_port);
        Ok(self.dialling.client(&self.url(member, port)).await?)
    }
}

/// Gives `client` back once its member has put an empty change through the log.
pub async fn with_quorum(mut client: Client) -> Result<Client> {
    in_time(client.delete(ABSENT_KEY, None)).await?;
    Ok(client)
}

pub async fn in_time<T>(call: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T> {
    Ok(timeout(ANSWER_TIMEOUT, call).await.context("no answer in time")??)
}

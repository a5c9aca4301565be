//! Opening a connection: TCP, then mutual TLS if it is on, then a greeting in which each end names its build.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::rustls::client::{Resumption, verify_server_name};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::identity::{AnyError, Derived, Identity, Renewable};

/// Until a peer has greeted, nothing is written that would draw a reset from a kernel that has lost the connection.
/// So TCP asks. The kernel of a paused or starved peer answers, and silence is left to the caller's own patience.
const KEEPALIVE_WHILE_GREETING: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(100);

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// A connection whose other end has introduced itself.
pub struct Greeted {
    pub(crate) stream: Box<dyn Stream>,
    pub(crate) is_same_build: bool,
    /// By its certificate.
    pub(crate) is_worker: bool,
}

impl Greeted {
    /// For a protocol of its own, whose version stands for the build.
    pub fn of_same_build(self) -> io::Result<Box<dyn Stream>> {
        match self.is_same_build {
            true => Ok(self.stream),
            false => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "it speaks another version of the protocol"))
            }
        }
    }
}

/// Whom a node will talk to.
#[derive(Clone)]
pub struct Security {
    build: Arc<str>,
    tls: Option<Arc<Derived<(TlsConnector, TlsAcceptor)>>>,
}

impl Security {
    /// Every node's certificate names this host. The authority's signature is what admits a node.
    pub const NODE_NAME: &str = "node.berth.internal";
    /// A worker's names this one too.
    pub const WORKER_NAME: &str = "worker.berth.internal";

    /// Anyone. `build` is this node's.
    pub fn plain(build: &str) -> Security {
        assert!(build.len() <= usize::from(u8::MAX));
        Security { build: build.into(), tls: None }
    }

    /// Only nodes with a certificate from one of the identity's authorities.
    pub fn mutual_tls(build: &str, identity: &Renewable) -> io::Result<Security> {
        let tls = Arc::new(identity.derive(tls_ends).map_err(io::Error::other)?);
        Ok(Security { tls: Some(tls), ..Security::plain(build) })
    }

    pub(crate) fn build(&self) -> &str {
        &self.build
    }

    /// For a connection that is about to begin: ends with the error that must end it.
    pub(crate) fn revoked(&self) -> impl Future<Output = io::Error> + use<> {
        let revoked = self.tls.as_ref().map(|tls| tls.revoked());
        async move {
            match revoked {
                Some(revoked) => revoked.await,
                None => std::future::pending().await,
            }
            io::Error::new(io::ErrorKind::ConnectionAborted, "an authority is no longer trusted")
        }
    }

    pub async fn introduce(&self, tcp: TcpStream) -> io::Result<Greeted> {
        tcp.set_nodelay(true)?;
        let socket = SockRef::from(&tcp).try_clone()?;
        socket.set_tcp_keepalive(&KEEPALIVE_WHILE_GREETING)?;
        let (stream, is_worker) = self.secure(tcp).await?;
        let greeted = self.greet(stream, is_worker).await?;
        socket.set_keepalive(false)?;
        Ok(greeted)
    }

    /// The dialler's end of TLS, if it is on, with no greeting. Also says whether the peer is a worker.
    pub async fn secure(&self, tcp: TcpStream) -> io::Result<(Box<dyn Stream>, bool)> {
        let Some(tls) = &self.tls else { return Ok((Box::new(tcp), false)) };
        let name = ServerName::try_from(Self::NODE_NAME).expect("a valid name");
        let stream = tls.get().0.connect(name, tcp).await?;
        let is_worker = is_worker(stream.get_ref().1);
        Ok((Box::new(stream), is_worker))
    }

    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Greeted> {
        tcp.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return self.greet(Box::new(tcp), false).await };
        let stream = tls.get().1.accept(tcp).await?;
        let is_worker = is_worker(stream.get_ref().1);
        self.greet(Box::new(stream), is_worker).await
    }

    async fn greet(&self, mut stream: Box<dyn Stream>, is_worker: bool) -> io::Result<Greeted> {
        const MAGIC: &[u8; 5] = b"berth";
        let refuse = |reason: String| Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        stream.write_all(&[MAGIC, &[self.build.len() as u8][..], self.build.as_bytes()].concat()).await?;
        stream.flush().await?;
        let mut start = [0; MAGIC.len() + 1];
        stream.read_exact(&mut start).await?;
        if !start.starts_with(MAGIC) {
            return refuse("it is no Berth node, or only one end uses TLS".into());
        }
        let mut build = vec![0; usize::from(start[MAGIC.len()])];
        stream.read_exact(&mut build).await?;
        Ok(Greeted { stream, is_worker, is_same_build: build == self.build.as_bytes() })
    }
}

pub async fn connect(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    socket_for(from, to)?.connect(to).await
}

pub fn socket_for(from: IpAddr, to: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if !from.is_unspecified() {
        socket.bind(SocketAddr::new(from, 0))?;
    }
    Ok(socket)
}

/// A certificate that cannot be read counts as a worker's, which may do least.
fn is_worker(connection: &CommonState) -> bool {
    let name = ServerName::try_from(Security::WORKER_NAME).expect("a valid name");
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
    certificate.is_none_or(|certificate| verify_server_name(&certificate, &name).is_ok())
}

fn tls_ends(
    Identity { authority, certificate, key }: &Identity,
) -> Result<(TlsConnector, TlsAcceptor), AnyError> {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let mut roots = RootCertStore::empty();
    for root in CertificateDer::pem_slice_iter(authority) {
        roots.add(root?)?;
    }
    let roots = Arc::new(roots);
    let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<Vec<_>, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(key)?;
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    // All nodes have one name, so a session would nearly always be offered to the wrong one.
    client.resumption = Resumption::disabled();
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

//! What all nodes share: their name, addresses and credentials, and how they start.

pub mod coordinator;
mod discovery;
mod founding;
mod limits;
mod logging;
mod loss;
mod providers;
pub mod signals;
pub mod worker;

use std::fs::DirBuilder;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use berth_rpc::{Network, Security, Server};
use tokio::net::{TcpListener, TcpSocket};

use crate::credentials::{Credentials, Holder};
use crate::{BUILD, host};

/// Thousands of clients may connect at once, as when another coordinator has died.
const BACKLOG: u32 = 4096;
const PORT_WAIT_MAX: Duration = Duration::from_secs(5);
const BIND_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Node {
    /// A TOML file of settings, each named as its flag is
    #[arg(long)]
    pub config: Option<PathBuf>,
    /// Identifies the node, across restarts and empty disks
    #[arg(long, default_value = &*host::name().leak(), hide_default_value = true)]
    pub name: String,
    /// Where it keeps its files
    #[arg(long)]
    pub data_dir: PathBuf,
    /// The address to listen on and to send from
    #[arg(long, default_value = "127.0.0.1")]
    pub listen: IpAddr,
    /// A folder made by `berth credentials`
    #[arg(long)]
    pub credentials: Option<PathBuf>,
    // Saves about 5% of a worker's CPU and 9% of a coordinator's. Off, since nodes then prove nothing to each
    // other. Turn it on only to measure that. See journal/node-tls.md.
    /// Talk to other nodes without TLS, though there are credentials
    #[arg(long)]
    pub no_node_tls: bool,
    // Spares the making of credentials, and gains what `no_node_tls` does. Off, since it leaves the data
    // open. Turn it on only where nobody else can reach the network. See journal/node-tls.md.
    /// Listen beyond loopback without TLS between nodes. Whoever can connect can read and change all data
    #[arg(long)]
    pub insecure: bool,
    #[command(flatten)]
    pub logging: logging::Args,
    /// End when this process, which must be the parent, does
    #[arg(long, hide = true)]
    pub exit_with: Option<i32>,
}

impl Node {
    /// What comes before anything else in a node's life.
    pub fn begin(&self, role: &str, secret_file: &Option<PathBuf>) -> Result<()> {
        self.exit_with.map(host::exit_with).transpose()?;
        ensure!(
            self.listen.is_loopback() || self.node_credentials().is_some() || self.insecure,
            "refusing to listen on {} without TLS between nodes: give --credentials, which `berth credentials` \
             makes, or --insecure if the network is trusted",
            self.listen
        );
        self.make_data_dir()?;
        self.logging.start()?;
        let named =
            [&self.config, &self.credentials, &self.logging.log_file, &self.logging.audit_file, secret_file];
        berth_objects::own_files::declare_own_files(
            named.into_iter().flatten().chain([&self.data_dir]).cloned(),
        );
        tracing::info!(role, name = self.name, build = BUILD, listen = %self.listen, "starting");
        Ok(())
    }

    fn make_data_dir(&self) -> Result<()> {
        (DirBuilder::new().recursive(true).mode(0o700).create(&self.data_dir))
            .with_context(|| format!("cannot make the data folder {}", self.data_dir.display()))
    }

    pub fn credentials(&self) -> Option<Credentials> {
        self.credentials.clone().map(Credentials)
    }

    /// The credentials for talking to other nodes, if that is done over TLS.
    pub fn node_credentials(&self) -> Option<Credentials> {
        self.credentials().filter(|_| !self.no_node_tls)
    }

    /// The address to send from, unless that is left to the kernel.
    pub fn source(&self) -> Option<IpAddr> {
        Some(self.listen).filter(|address| !address.is_unspecified())
    }

    pub fn bind(&self, port: u16, flag: &str) -> Result<TcpListener> {
        listen(self.reserve(port, flag)?, flag)
    }

    /// The port refuses connections until it is given to [`listen`].
    fn reserve(&self, port: u16, flag: &str) -> Result<TcpSocket> {
        let address = SocketAddr::new(self.listen, port);
        once_free(|| bound_to(address)).map_err(|error| cannot_listen(address, flag, error))
    }

    fn open_transport(&self, port: u16, holder: Holder) -> Result<(Server, Network)> {
        let security = match self.node_credentials() {
            Some(credentials) => Security::mutual_tls(BUILD, &credentials.identity(holder)?)
                .with_context(|| format!("cannot use the certificates in {}", credentials.0.display()))?,
            None => Security::plain(BUILD),
        };
        let address = SocketAddr::new(self.listen, port);
        let server = once_free(|| Server::bind(address, security.clone()))
            .map_err(|error| cannot_listen(address, "--node-port", error))?;
        Ok((server, Network::new(self.listen, security)))
    }
}

fn bound_to(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

fn listen(socket: TcpSocket, flag: &str) -> Result<TcpListener> {
    let address = socket.local_addr()?;
    socket.listen(BACKLOG).map_err(|error| cannot_listen(address, flag, error))
}

/// A node that was killed keeps its ports until the kernel has freed its memory, and may be started again sooner.
pub fn once_free<T>(bind: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match bind() {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && began.elapsed() < PORT_WAIT_MAX => {
                std::thread::sleep(BIND_AGAIN_AFTER)
            }
            outcome => return outcome,
        }
    }
}

fn cannot_listen(address: SocketAddr, flag: &str, error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::AddrInUse => {
            anyhow!(
                "{address} is already in use: stop what listens there, or choose another port with {flag}"
            )
        }
        io::ErrorKind::AddrNotAvailable => {
            anyhow!("{} is not an address of this machine: check --listen", address.ip())
        }
        _ => anyhow!("cannot listen on {address}: {error}"),
    }
}

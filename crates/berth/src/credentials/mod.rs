//! A folder of certificates and logins, and `berth credentials`, which makes one.

mod certificates;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use berth_frontend::{Role, User};
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

pub use self::certificates::Holder;
use crate::files;

pub const VALID_FOR: Duration = Duration::from_secs(365 * 24 * 3600);
const ADMIN: &str = "admin";
const READER: &str = "reader";
/// About 143 bits.
const PASSWORD_LENGTH: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. Authorities, keys and logins that are there are kept, and the certificates are renewed
    #[arg(long)]
    dir: PathBuf,
    /// The names or addresses by which coordinators and etcd members are reached. Workers need none
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// Nodes take up renewed certificates while they run
    #[arg(long, default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

pub fn run(args: Args) -> Result<()> {
    Credentials(args.dir.clone()).make(args.hosts, args.valid_for)?;
    println!(
        "{} now holds:
  authority.pem           for every node, and for clients to check coordinators by
  worker-authority.pem    for coordinators and workers
  node.pem, node.key      for coordinators and etcd members
  worker.pem, worker.key  for workers
  users.toml              for coordinators: the logins `{ADMIN}` and `{READER}`
  *authority.key          for no node: keep them safe, to renew the certificates",
        args.dir.display()
    );
    Ok(())
}

#[derive(Clone)]
pub struct Credentials(pub PathBuf);

/// The file `users.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Users {
    user: Vec<User>,
}

impl Credentials {
    pub fn authority_path(&self) -> PathBuf {
        self.0.join("authority.pem")
    }

    pub fn certificate_path(&self) -> PathBuf {
        self.0.join("node.pem")
    }

    pub fn key_path(&self) -> PathBuf {
        self.0.join("node.key")
    }

    fn users_path(&self) -> PathBuf {
        self.0.join("users.toml")
    }

    pub fn users(&self) -> Result<Vec<User>> {
        let path = self.users_path();
        let text = files::read(&path)?;
        // The parser's full message would quote the line, which may hold a password.
        let users: Users = toml::from_str(&text).map_err(|error| {
            let line = text[..error.span().map_or(0, |span| span.start)].matches('\n').count() + 1;
            anyhow::anyhow!(
                "{}, line {line}: each [[user]] needs a quoted name, password and role (admin or read-only)",
                path.display()
            )
        })?;
        anyhow::ensure!(!users.user.is_empty(), "{} names no user", path.display());
        Ok(users.user)
    }

    pub fn is_made(&self) -> bool {
        self.users_path().exists()
    }

    pub fn make(&self, hosts: Vec<String>, valid_for: Duration) -> Result<()> {
        self.make_certificates(hosts, valid_for)?;
        if self.is_made() {
            return Ok(());
        }
        let user = [(ADMIN, Role::Admin), (READER, Role::ReadOnly)].map(|(name, role)| User {
            name: name.into(),
            password: Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH),
            role,
        });
        files::write_private(&self.users_path(), &toml::to_string(&Users { user: user.into() })?)
    }
}

//! A folder of certificates and logins, and `berth credentials`, which makes one.

mod certificates;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use berth_frontend::{Role, User, Verifier};
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

pub use self::certificates::{Holder, issued_at};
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
    /// The names or addresses by which coordinators and etcd members are reached. Workers need none. Those of earlier
    /// runs are kept, in hosts.txt
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Nodes take up renewed certificates while they run
    #[arg(long, default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Makes a new key for the workers, under a new authority. Nodes that get the new files refuse the old key
    #[arg(long)]
    revoke_worker_key: bool,
}

pub fn run(args: Args) -> Result<()> {
    if args.revoke_worker_key {
        anyhow::ensure!(
            args.dir.join("authority.key").exists(),
            "{} has no authority.key: name the folder in which the credentials were made",
            args.dir.display()
        );
        // The certificate goes before its key, so that a run which is cut short leaves no pair that does not match.
        for name in ["worker-authority.pem", "worker-authority.key", "worker.key"] {
            let path = args.dir.join(name);
            if path.exists() {
                std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
            }
        }
    }
    Credentials(args.dir.clone()).make(args.hosts, args.valid_for)?;
    println!(
        "{} now holds:
  authority.pem           for every node, and for clients to check coordinators by
  worker-authority.pem    for coordinators and workers
  node.pem, node.key      for coordinators and etcd members
  worker.pem, worker.key  for workers
  users.toml              for coordinators: the logins `{ADMIN}` and `{READER}`
  passwords.toml          for no node: the passwords of those two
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

    /// That of a user whom [`Credentials::make`] made, or else what `users.toml` has.
    pub fn password(&self, user: &User) -> Result<String> {
        if !Verifier::is_written_in(&user.password) {
            return Ok(user.password.clone());
        }
        let mut all: BTreeMap<String, String> = toml::from_str(&files::read(&self.passwords_path())?)
            .map_err(|_| anyhow::anyhow!("each line of passwords.toml must be NAME = \"PASSWORD\""))?;
        all.remove(&user.name).with_context(|| format!("passwords.toml has no line for {}", user.name))
    }

    pub fn make(&self, mut hosts: Vec<String>, valid_for: Duration) -> Result<()> {
        // Else a renewal that forgot a host would cut it off, and only at its next connection.
        let listed = self.0.join("hosts.txt");
        if listed.exists() {
            hosts.extend(files::read(&listed)?.split_whitespace().map(String::from));
        }
        anyhow::ensure!(!hosts.is_empty(), "--hosts must name the coordinators and etcd members");
        hosts.sort();
        hosts.dedup();
        files::write_private(&listed, &(hosts.join("\n") + "\n"))?;
        self.make_certificates(hosts, valid_for)?;
        if self.is_made() {
            return Ok(());
        }
        let (mut passwords, mut user) = (BTreeMap::new(), Vec::new());
        for (name, role) in [(ADMIN, Role::Admin), (READER, Role::ReadOnly)] {
            let password = Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH);
            user.push(User { name: name.into(), password: Verifier::of(&password)?.to_string(), role });
            passwords.insert(name, password);
        }
        files::write_private(&self.passwords_path(), &toml::to_string(&passwords)?)?;
        files::write_private(&self.users_path(), &toml::to_string(&Users { user })?)
    }

    fn passwords_path(&self) -> PathBuf {
        self.0.join("passwords.toml")
    }
}

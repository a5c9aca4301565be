//! What a local cluster consists of. It is saved, so that `up` brings the same one back.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::addresses::Addresses;
use super::role::Role;
use crate::credentials::Credentials;
use crate::files;

pub const CATALOG_MEMBERS: u16 = 3;

#[derive(Serialize, Deserialize)]
pub struct Layout {
    #[serde(skip)]
    pub dir: PathBuf,
    pub workers: u16,
    pub coordinators: u16,
    pub catalog: CatalogKind,
    pub node_tls: bool,
    pub pin_workers: bool,
    /// Until `up` has first succeeded.
    #[serde(default)]
    pub is_new: bool,
    pub addresses: Addresses,
    /// Settings that replace those that `up` would choose.
    pub worker_settings: BTreeMap<String, String>,
    pub coordinator_settings: BTreeMap<String, String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum CatalogKind {
    /// One file on the one coordinator
    Embedded,
    /// Three etcd members
    Etcd,
}

pub struct Node {
    pub role: Role,
    pub index: u16,
    pub name: String,
    pub host: Ipv4Addr,
    pub http: SocketAddr,
    pub config: PathBuf,
    pub data_dir: PathBuf,
    pub log: PathBuf,
}

impl Node {
    /// The command line, after the program's name.
    pub fn arguments(&self) -> [String; 3] {
        [self.role.name().into(), "--config".into(), self.config.display().to_string()]
    }
}

/// Takes turns with any other `up` or `down` of the folder. Returns its real path, and the lock.
pub fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    let open = || -> std::io::Result<_> {
        let folder = File::open(dir)?;
        folder.lock()?;
        Ok((dir.canonicalize()?, folder))
    };
    open().with_context(|| format!("cannot open the cluster's folder {}", dir.display()))
}

impl Layout {
    fn path(dir: &Path) -> PathBuf {
        dir.join("config/layout.toml")
    }

    pub fn load(dir: &Path) -> Result<Option<Layout>> {
        let path = Self::path(dir);
        if !path.exists() {
            return Ok(None);
        }
        let layout =
            toml::from_str(&files::read(&path)?).with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Some(Layout { dir: dir.canonicalize()?, ..layout }))
    }

    pub fn save(&self) -> Result<()> {
        files::write_private(&Self::path(&self.dir), &toml::to_string(self)?)
    }

    pub fn credentials(&self) -> Credentials {
        Credentials(self.dir.join("credentials"))
    }

    /// Coordinators first, as a script that wants a URL expects.
    pub fn nodes(&self) -> Vec<Node> {
        [Role::Coordinator, Role::Worker, Role::Catalog]
            .into_iter()
            .flat_map(|role| self.nodes_of(role))
            .collect()
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = Node> {
        let (letter, count) = match role {
            Role::Catalog => ('e', if self.catalog == CatalogKind::Etcd { CATALOG_MEMBERS } else { 0 }),
            Role::Coordinator => ('c', self.coordinators),
            Role::Worker => ('w', self.workers),
        };
        (0..count).map(move |index| {
            let (name, host) = (format!("{letter}{index}"), self.addresses.host(role, index));
            Node {
                role,
                index,
                host,
                http: (host, self.addresses.http_port).into(),
                config: self.dir.join(format!("config/{name}.toml")),
                data_dir: self.dir.join(format!("data/{name}")),
                log: self.dir.join(format!("logs/{name}.log")),
                name,
            }
        })
    }

    /// How the first user with `role` connects to `coordinator`, if there is such a user.
    pub fn url(&self, coordinator: &Node, role: berth_frontend::Role) -> Result<Option<String>> {
        let escape = |text| percent_encoding::utf8_percent_encode(text, percent_encoding::NON_ALPHANUMERIC);
        let users = self.credentials().users()?;
        let Some(user) = users.iter().find(|user| user.role == role) else { return Ok(None) };
        let password = self.credentials().password(user)?;
        let (name, password) = (escape(&user.name), escape(&password));
        Ok(Some(format!(
            "postgres://{name}:{password}@{}:{}/berth",
            coordinator.host, self.addresses.sql_port
        )))
    }

    pub fn admin_url(&self, coordinator: &Node) -> Result<String> {
        self.url(coordinator, berth_frontend::Role::Admin)?
            .context("credentials/users.toml must have an admin")
    }
}

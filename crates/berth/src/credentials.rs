//! A folder of certificates and logins, and `berth credentials`, which makes one.

use std::path::PathBuf;

use anyhow::{Context, Result};
use berth_frontend::{Role, User};
use berth_rpc::Security;
use rand::distr::{Alphanumeric, SampleString};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

use crate::files;

const ADMIN: &str = "admin";
const READER: &str = "reader";
/// About 143 bits.
const PASSWORD_LENGTH: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. An authority and logins that are there are kept; the nodes' certificate is made anew
    #[arg(long)]
    dir: PathBuf,
    /// The names or addresses by which coordinators and etcd members are reached. Workers need none
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    Credentials(args.dir.clone()).make(args.hosts)?;
    println!(
        "{} now holds:
  authority.pem       for every node, and for clients to check coordinators by
  node.pem, node.key  for every node
  users.toml          for coordinators: the logins `{ADMIN}` and `{READER}`
  authority.key       for no node: keep it safe, to make certificates later",
        args.dir.display()
    );
    Ok(())
}

#[derive(Clone)]
pub struct Credentials(pub PathBuf);

/// What a node shows and what it trusts, as PEM.
#[derive(Clone)]
pub struct Identity {
    pub authority: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

impl From<Identity> for berth_catalog::Tls {
    fn from(Identity { authority, certificate, key }: Identity) -> Self {
        berth_catalog::Tls { authority, certificate, key }
    }
}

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

    pub fn identity(&self) -> Result<Identity> {
        let read = |path: PathBuf| files::read(&path).context("`berth credentials` makes what a node needs");
        Ok(Identity {
            authority: read(self.authority_path())?.into(),
            certificate: read(self.certificate_path())?.into(),
            key: read(self.key_path())?.into(),
        })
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

    pub fn make(&self, mut hosts: Vec<String>) -> Result<()> {
        hosts.push(Security::NODE_NAME.into());
        let mut node = CertificateParams::new(hosts)?;
        node.distinguished_name.push(DnType::CommonName, "Berth node");
        node.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = node.signed_by(&key, &self.authority()?)?;
        files::write_private(&self.key_path(), &key.serialize_pem())?;
        files::write_private(&self.certificate_path(), &certificate.pem())?;
        if !self.is_made() {
            let user = [(ADMIN, Role::Admin), (READER, Role::ReadOnly)].map(|(name, role)| User {
                name: name.into(),
                password: Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH),
                role,
            });
            files::write_private(&self.users_path(), &toml::to_string(&Users { user: user.into() })?)?;
        }
        Ok(())
    }

    /// The folder's authority, made now if it has none.
    fn authority(&self) -> Result<Issuer<'static, KeyPair>> {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "Berth authority");
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key_path = self.0.join("authority.key");
        if !self.authority_path().exists() {
            let key = new_key()?;
            files::write_private(&key_path, &key.serialize_pem())?;
            files::write_private(&self.authority_path(), &authority.self_signed(&key)?.pem())?;
        }
        Ok(Issuer::new(authority, KeyPair::from_pem(&files::read(&key_path)?)?))
    }
}

/// Not the library's default, P-384, with which a handshake costs several times as much. Nodes make thousands.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

//! Makes the nodes' certificates, and has a running node follow its own.
//!
//! ```text
//! authority ──────────► node.pem      coordinators and etcd members      trusted by clients, etcd and all nodes
//! worker-authority ───► worker.pem    workers                            trusted by coordinators and workers only
//! ```
//!
//! etcd admits whatever its authority has signed, hence the second one. Among nodes a worker is told by a name in its
//! certificate, and may make only a few calls.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use berth_rpc::{Identity, Renewable, Security};
use berth_telemetry::CERTIFICATE_EXPIRY_S;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use x509_cert::der::Decode;

use super::Credentials;
use crate::files;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// For clocks that are behind.
const BACKDATED_BY: Duration = Duration::from_secs(24 * 3600);

/// Whose identity.
#[derive(Clone, Copy, PartialEq)]
pub enum Holder {
    Coordinator,
    Worker,
    /// An etcd member, or a client of one.
    Etcd,
}

impl Credentials {
    /// It follows the folder's files for as long as the process lives.
    pub fn identity(&self, holder: Holder) -> Result<Renewable> {
        let identity = Renewable::new(self.read_identity(holder)?);
        note_expiry(&identity.get())?;
        let (folder, followed) = (self.clone(), identity.clone());
        let follow = move || {
            loop {
                std::thread::sleep(LOOK_EVERY);
                // A key and a certificate do not match while only one of them has been replaced.
                if let Err(error) = folder.renew(holder, &followed) {
                    tracing::debug!(error = format!("{error:#}"), "cannot use the certificate's files yet");
                }
            }
        };
        std::thread::Builder::new().name("certificate".into()).spawn(follow)?;
        Ok(identity)
    }

    fn renew(&self, holder: Holder, identity: &Renewable) -> Result<()> {
        if self.read_identity(holder)? != *identity.get() {
            let checked = Renewable::new(self.read_identity(holder)?);
            Security::mutual_tls("", &checked)?;
            note_expiry(&checked.get())?;
            identity.renew(Identity::clone(&checked.get()));
            tracing::info!("took up a renewed certificate");
        }
        Ok(())
    }

    /// A folder from before workers had a certificate of their own has only the one.
    fn read_identity(&self, holder: Holder) -> Result<Identity> {
        let has = |name| self.0.join(name).exists();
        let read = |name: &str| {
            files::read(&self.0.join(name)).context("`berth credentials` makes what a node needs")
        };
        let own = if holder == Holder::Worker && has("worker.pem") { "worker" } else { "node" };
        let mut authority = read("authority.pem")?;
        if holder != Holder::Etcd && has("worker-authority.pem") {
            authority += &read("worker-authority.pem")?;
        }
        let (certificate, key) = (read(&format!("{own}.pem"))?, read(&format!("{own}.key"))?);
        Ok(Identity { authority: authority.into(), certificate: certificate.into(), key: key.into() })
    }

    pub fn expires_within(&self, time: Duration) -> Result<bool> {
        Ok(expiry(&self.read_identity(Holder::Etcd)?)? < UNIX_EPOCH.elapsed()? + time)
    }

    pub(super) fn make_certificates(&self, mut hosts: Vec<String>, valid_for: Duration) -> Result<()> {
        hosts.push(Security::NODE_NAME.into());
        self.make_certificate("node", hosts, self.authority("authority")?, valid_for)?;
        let names = [Security::NODE_NAME, Security::WORKER_NAME].map(String::from).into();
        self.make_certificate("worker", names, self.authority("worker-authority")?, valid_for)
    }

    fn make_certificate(
        &self,
        name: &str,
        hosts: Vec<String>,
        issuer: Issuer<KeyPair>,
        valid_for: Duration,
    ) -> Result<()> {
        let mut node = CertificateParams::new(hosts)?;
        node.distinguished_name.push(DnType::CommonName, format!("Berth {name}"));
        node.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        let now = rcgen::date_time_ymd(1970, 1, 1) + UNIX_EPOCH.elapsed()?;
        node.not_before = now - BACKDATED_BY;
        node.not_after = now.checked_add(valid_for.try_into()?).context("--valid-for is too long")?;
        // Kept, so that a renewal is of one file: etcd reads both for each new connection.
        let key = self.key(name)?;
        files::write_private(&self.0.join(format!("{name}.pem")), &node.signed_by(&key, &issuer)?.pem())
    }

    /// Made now if the folder has none.
    fn authority(&self, name: &str) -> Result<Issuer<'static, KeyPair>> {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, format!("Berth {name}"));
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let path = self.0.join(format!("{name}.pem"));
        if !path.exists() {
            files::write_private(&path, &authority.self_signed(&self.key(name)?)?.pem())?;
        }
        Ok(Issuer::new(authority, KeyPair::from_pem(&files::read(&path.with_extension("key"))?)?))
    }

    /// Made now if the folder has none.
    fn key(&self, name: &str) -> Result<KeyPair> {
        let path = self.0.join(format!("{name}.key"));
        if !path.exists() {
            // Not the library's default, P-384, with which a handshake costs several times as much.
            files::write_private(
                &path,
                &KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?.serialize_pem(),
            )?;
        }
        Ok(KeyPair::from_pem(&files::read(&path)?)?)
    }
}

fn certificate(identity: &Identity) -> Result<x509_cert::Certificate> {
    Ok(x509_cert::Certificate::from_der(&CertificateDer::from_pem_slice(&identity.certificate)?)?)
}

/// Since 1970.
pub fn issued_at(identity: &Identity) -> Result<Duration> {
    Ok(certificate(identity)?.tbs_certificate().validity().not_before.to_unix_duration())
}

/// Since 1970.
fn expiry(identity: &Identity) -> Result<Duration> {
    Ok(certificate(identity)?.tbs_certificate().validity().not_after.to_unix_duration())
}

fn note_expiry(identity: &Identity) -> Result<()> {
    CERTIFICATE_EXPIRY_S.store(expiry(identity)?.as_secs(), Relaxed);
    Ok(())
}

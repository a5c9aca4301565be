//! `sslmode` and `sslrootcert` in a URL, which the client library does not know.
//!
//! As with psql, a connection is encrypted whenever the coordinator offers that, and its certificate is
//! checked only if the URL names an authority. The login is bound to the TLS channel either way.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// Returns the URL as the library can read it, and how to connect.
pub fn configure(url: &str) -> Result<(String, MakeRustlsConnect)> {
    let (base, query) = url.split_once('?').unwrap_or((url, ""));
    let (mut authority, mut must_verify, mut kept) = (None, false, Vec::new());
    for option in query.split_terminator('&') {
        match option.split_once('=') {
            Some(("sslrootcert", path)) => {
                authority = Some(percent_encoding::percent_decode_str(path).decode_utf8()?)
            }
            Some(("sslmode", "verify-ca" | "verify-full")) => must_verify = true,
            _ => kept.push(option),
        }
    }
    ensure!(authority.is_some() || !must_verify, "to check the certificate, add sslrootcert=FILE to the URL");
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
    let builder = match authority {
        Some(path) => {
            kept.push("sslmode=require");
            builder.with_root_certificates(roots(&path).with_context(|| format!("cannot use {path}"))?)
        }
        None => {
            let anyone = AnyCertificate(provider.signature_verification_algorithms);
            builder.dangerous().with_custom_certificate_verifier(Arc::new(anyone))
        }
    };
    let url = if kept.is_empty() { base.into() } else { format!("{base}?{}", kept.join("&")) };
    Ok((url, MakeRustlsConnect::new(builder.with_no_client_auth())))
}

fn roots(path: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for root in CertificateDer::pem_file_iter(path)? {
        roots.add(root?)?;
    }
    Ok(roots)
}

/// Checks only that the server holds the key of the certificate that it shows.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

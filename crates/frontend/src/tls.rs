//! The certificate that clients see.

use std::sync::Arc;

use berth_types::{Code, Result};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

/// Both in PEM.
#[derive(Clone)]
pub struct Tls {
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

impl Tls {
    pub(crate) fn acceptor(&self, protocols: &[&[u8]]) -> Result<TlsAcceptor> {
        let build = || -> Result<ServerConfig, Box<dyn std::error::Error>> {
            let chain = CertificateDer::pem_slice_iter(&self.certificate).collect::<Result<_, _>>()?;
            Ok(ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, PrivateKeyDer::from_pem_slice(&self.key)?)?)
        };
        let mut config = build().map_err(|error| {
            Code::InvalidSetting.error(format!("cannot use the clients' certificate and key: {error}"))
        })?;
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        Ok(Arc::new(config).into())
    }
}

//! A node's certificate, which can be replaced while the node runs. Open connections keep the one that they began with,
//! but end when an authority is no longer trusted. That is how a key is revoked.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;

/// What a node shows and what it trusts, as PEM.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Identity {
    /// One or more.
    pub authority: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

/// The present [`Identity`]. Its clones share it.
#[derive(Clone, Default)]
pub struct Renewable(watch::Sender<Arc<Identity>>);

/// Something that is made from an identity, such as a TLS configuration, and made again after each renewal.
pub struct Derived<T> {
    source: Renewable,
    derive: Derivation<T>,
    last: Mutex<(Arc<Identity>, T)>,
}

type Derivation<T> = Box<dyn Fn(&Identity) -> Result<T, AnyError> + Send + Sync>;
pub type AnyError = Box<dyn std::error::Error + Send + Sync>;

impl Identity {
    fn authorities(&self) -> impl Iterator<Item = CertificateDer<'static>> {
        CertificateDer::pem_slice_iter(&self.authority).flatten()
    }
}

impl Renewable {
    pub fn new(identity: Identity) -> Renewable {
        Renewable(watch::Sender::new(Arc::new(identity)))
    }

    pub fn get(&self) -> Arc<Identity> {
        self.0.borrow().clone()
    }

    pub fn renew(&self, identity: Identity) {
        self.0.send_replace(Arc::new(identity));
    }

    pub fn derive<T>(
        &self,
        derive: impl Fn(&Identity) -> Result<T, AnyError> + Send + Sync + 'static,
    ) -> Result<Derived<T>, AnyError> {
        let identity = self.get();
        let first = derive(&identity)?;
        Ok(Derived { source: self.clone(), derive: Box::new(derive), last: Mutex::new((identity, first)) })
    }
}

impl<T: Clone> Derived<T> {
    /// Ends once an authority that is trusted at the time of this call no longer is.
    pub fn revoked(&self) -> impl Future<Output = ()> + use<T> {
        let (then, mut renewals) = (self.source.get(), self.source.0.subscribe());
        async move {
            let lacks_one =
                |now: &Arc<Identity>| then.authorities().any(|old| now.authorities().all(|new| new != old));
            _ = renewals.wait_for(lacks_one).await;
        }
    }

    /// From the newest identity that could be used.
    pub fn get(&self) -> T {
        let (identity, mut last) = (self.source.get(), self.last.lock());
        if !Arc::ptr_eq(&identity, &last.0) {
            match (self.derive)(&identity) {
                Ok(derived) => last.1 = derived,
                Err(error) => tracing::warn!(%error, "cannot use a renewed certificate"),
            }
            last.0 = identity;
        }
        last.1.clone()
    }
}

//! Upstream bug: the library leaves the customer's key (SSE-C) for the source out of a copy that must not overwrite.
//! S3 takes that header only if it is signed, so the request is signed again.

use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::HttpRequest;

/// For the target, and for the source.
const HEADERS: [(&str, &str); 3] = [
    (
        "x-amz-server-side-encryption-customer-algorithm",
        "x-amz-copy-source-server-side-encryption-customer-algorithm",
    ),
    ("x-amz-server-side-encryption-customer-key", "x-amz-copy-source-server-side-encryption-customer-key"),
    (
        "x-amz-server-side-encryption-customer-key-md5",
        "x-amz-copy-source-server-side-encryption-customer-key-md5",
    ),
];

#[derive(Debug, Clone)]
pub(crate) struct Signer {
    pub credentials: AwsCredentialProvider,
    pub region: String,
}

impl Signer {
    /// A client copies only what it has written, and so with the same key.
    pub async fn add_key_of_source(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        let headers = request.headers_mut();
        if !headers.contains_key("x-amz-copy-source") || headers.contains_key(HEADERS[0].1) {
            return Ok(());
        }
        for (of_target, of_source) in HEADERS {
            headers.get(of_target).cloned().map(|value| headers.insert(of_source, value));
        }
        if headers.remove("authorization").is_some() {
            let credential = self.credentials.get_credential().await?;
            AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(request, None)?;
        }
        Ok(())
    }
}

//! A *place* is `s3://BUCKET/PREFIX` or a folder that every node has, with what it takes to reach it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use berth_types::{Code, Error, Result};
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{BackoffConfig, ClientOptions, HeaderMap, ObjectStore, ObjectStoreExt, RetryConfig};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::own_files::{is_own, real};
use crate::{AnyError, SILENCE_MAX, s3};

/// For one request. The attempt is then retried elsewhere.
const RETRY: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_secs(2),
        base: 2.0,
    },
    max_retries: 100,
    retry_timeout: Duration::from_secs(20),
};
const TRIES: u32 = 8;
/// After `aws_`. Of the library's others, some name a file of the node to send.
const STORE_OPTIONS: [&str; 16] = [
    "access_key_id",
    "secret_access_key",
    "session_token",
    "endpoint",
    "endpoint_url",
    "endpoint_url_s3",
    "region",
    "default_region",
    "allow_http",
    "skip_signature",
    "request_payer",
    "virtual_hosted_style_request",
    "checksum_algorithm",
    "server_side_encryption",
    "sse_kms_key_id",
    "sse_customer_key_base64",
];

pub type Store = Arc<dyn ObjectStore>;

/// Each has its connections, and the keys of the machine's role.
static STORES: LazyLock<Cache<(String, s3::Options), Arc<AmazonS3>>> = LazyLock::new(|| Cache::new(64));

/// It has keys, and so no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Place {
    pub address: String,
    pub options: s3::Options,
    bounds: Bounds,
}

/// What may be reached from a place, by its links or by the paths that its files hold.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bounds {
    /// For a command, on its user's own machine.
    None,
    /// For an admin: all but the nodes' own files.
    AnyPlace,
    /// For a role: only what is in these places, too.
    Granted(Vec<String>),
}

impl Place {
    /// For a statement. It takes those of the `options` that are about S3.
    pub fn new(address: &str, options: &mut BTreeMap<String, String>, bounds: Bounds) -> Result<Place> {
        let invalid = |why: &str| Err(Code::InvalidSetting.error(why));
        let bare = |name: &str| name.strip_prefix("aws_").unwrap_or(name).to_owned();
        let given = options.extract_if(.., |name, _| STORE_OPTIONS.contains(&&*bare(name)));
        let given =
            s3::Options::from_iter(given.map(|(name, value)| (format!("aws_{}", bare(&name)), value)));
        let is_bucket = |name: &str| {
            !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it))
        };
        match split(address) {
            _ if address.split('/').any(|part| part == "..") => {
                return Err(Code::Forbidden.error("permission denied: a place cannot have .. in it"));
            }
            Some((bucket, _)) if !is_bucket(bucket) => {
                return invalid("after s3:// must come a bucket's name alone");
            }
            None if !address.starts_with('/') => {
                return invalid("a place is s3://BUCKET/PREFIX, or an absolute path that every node has");
            }
            None if !given.is_empty() => return invalid("a folder takes no options of S3"),
            _ if !given.is_empty() && bounds != Bounds::AnyPlace => {
                return Err(Code::Forbidden.error("permission denied: giving options of S3 needs an admin"));
            }
            // Errors quote the endpoint, and the library panics on what no header can hold.
            _ if given.iter().any(|(name, value)| {
                !value.bytes().all(|it| it.is_ascii_graphic())
                    || name.contains("endpoint") && !is_endpoint(value)
            }) =>
            {
                return invalid(
                    "an option of S3 has a space or a special character, or the endpoint is not http[s]://HOST[:PORT]",
                );
            }
            _ => {}
        }
        // So all nodes use the store that the coordinator has listed.
        let options = if given.is_empty() && split(address).is_some() {
            s3::options_of_command().unwrap_or_default()
        } else {
            given
        };
        // One spelling for each file.
        let plain = || {
            PathBuf::from_iter(Path::new(address).iter().chain(address.ends_with('/').then_some("".as_ref())))
        };
        let address = split(address).map_or_else(|| plain().display().to_string(), |_| address.to_owned());
        let place = Place { address, options, bounds };
        place.check(&place.address).map(|()| place)
    }

    pub fn of_client(address: &str) -> Result<Place> {
        let options = split(address).map(|_| s3::options_of_command()).transpose();
        let options = options.map_err(|cause| Code::InvalidSetting.error(cause.to_string()))?;
        Ok(Place { address: address.to_owned(), options: options.unwrap_or_default(), bounds: Bounds::None })
    }

    pub fn is_remote(&self) -> bool {
        split(&self.address).is_some()
    }

    pub fn is_bounded(&self) -> bool {
        self.bounds != Bounds::None
    }

    /// Fails unless `address` is within its bounds, both as it is written and where it leads.
    pub fn check(&self, address: &str) -> Result<()> {
        let is_in = |place: &String| {
            address
                .strip_prefix(place.trim_end_matches('/'))
                .is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        match &self.bounds {
            Bounds::Granted(places) if !places.iter().any(is_in) => Err(not_granted(address)),
            _ if split(address).is_some() => Ok(()),
            _ => self.real_path(address).map(drop),
        }
    }

    /// Where a path leads, if that is within its bounds.
    pub fn real_path(&self, address: &str) -> Result<PathBuf> {
        let path = real(address.as_ref());
        self.check_real(address, &path).map(|()| path)
    }

    pub fn check_real(&self, address: &str, path: &Path) -> Result<()> {
        match &self.bounds {
            Bounds::None => Ok(()),
            Bounds::Granted(places)
                if !places.iter().any(|it| it.starts_with('/') && path.starts_with(real(it.as_ref()))) =>
            {
                Err(not_granted(address))
            }
            _ if is_own(path) => Err(Code::Forbidden
                .error(format!("permission denied for {address}: it is among a node's own files"))),
            _ => Ok(()),
        }
    }

    /// None unless `address` is in S3.
    pub fn object(&self, address: &str) -> Result<Option<(Store, Key)>> {
        let Some((bucket, key)) = split(address) else { return Ok(None) };
        let key = Key::parse(key).map_err(|cause| self.unusable(address, &cause))?;
        Ok(Some((self.bucket(bucket).map_err(|cause| self.unusable(address, &cause))?, key)))
    }

    fn bucket(&self, name: &str) -> Result<Arc<AmazonS3>, AnyError> {
        STORES.get_or_insert_with(&(name.to_owned(), self.options.clone()), || {
            let client = ClientOptions::new().with_timeout_disabled().with_read_timeout(SILENCE_MAX);
            Ok(Arc::new(s3::builder(name, &self.options, client)?.with_retry(RETRY).build()?))
        })
    }

    /// One try to delete an object of its bucket, if that still has the `tag`. The library sets no condition on a
    /// delete, so this takes a client that sets it on every request.
    pub async fn delete_if_unchanged(&self, key: &Key, tag: &str) -> Result<(), AnyError> {
        let (bucket, _) = split(&self.address).ok_or("it is not in S3")?;
        let mut headers = HeaderMap::new();
        headers.insert("if-match", tag.parse()?);
        let store = s3::builder(bucket, &self.options, ClientOptions::new().with_default_headers(headers))?
            .with_credentials(self.bucket(bucket)?.credentials().clone())
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 0, ..RETRY })
            .build()?;
        Ok(store.delete(key).await?)
    }

    fn unusable(&self, address: &str, cause: &dyn std::fmt::Display) -> Error {
        Code::InvalidSetting.error(format!("cannot use {address}: {}", self.without_keys(&cause.to_string())))
    }

    /// Only [`Code::Unavailable`] is worth another try.
    pub fn failure(&self, address: &str, error: object_store::Error) -> Error {
        use object_store::Error::*;
        let code = match error {
            NotFound { .. } => return missing(address),
            Precondition { .. } => return changed(address),
            PermissionDenied { .. } | Unauthenticated { .. } => Code::Forbidden,
            // The library gives a listing's refusals no kind.
            _ if error.to_string().contains("403 Forbidden") => Code::Forbidden,
            _ if error.to_string().contains("404 Not Found") => Code::UndefinedFile,
            _ => Code::Unavailable,
        };
        code.error(format!("cannot use {address}: {}", self.without_keys(&error.to_string())))
    }

    /// After its message, S3 quotes the key and the token that it was sent. Others may do so within it.
    fn without_keys(&self, text: &str) -> String {
        let text = text.split_inclusive("</Message>").next().unwrap_or_default().to_owned();
        let keys = self
            .options
            .iter()
            .filter(|(name, value)| (name.contains("_key") || name.contains("token")) && !value.is_empty());
        keys.fold(text, |text, (_, key)| text.replace(key, "..."))
    }
}

/// Asks again if a reply breaks off. The library does so by itself for all else, and then has used up the time.
pub async fn whole_reply<T, F: Future<Output = object_store::Result<T>>>(
    ask: impl Fn() -> F,
) -> object_store::Result<T> {
    let began = Instant::now();
    for _ in 1..TRIES {
        match ask().await {
            Err(object_store::Error::Generic { .. }) if began.elapsed() < RETRY.retry_timeout => {}
            outcome => return outcome,
        }
    }
    ask().await
}

/// The bucket and the key.
pub fn split(address: &str) -> Option<(&str, &str)> {
    address.strip_prefix("s3://").map(|rest| rest.split_once('/').unwrap_or((rest, "")))
}

fn is_endpoint(url: &str) -> bool {
    let rest = url.strip_prefix("http://").or(url.strip_prefix("https://"));
    rest.is_some_and(|rest| {
        !rest.is_empty() && rest.chars().all(|it| it.is_ascii_alphanumeric() || ".-_:/[]".contains(it))
    })
}

fn not_granted(address: &str) -> Error {
    Code::Forbidden.error(format!("permission denied for place {address}: it needs a GRANT ON PLACE"))
}

pub fn missing(address: &str) -> Error {
    Code::UndefinedFile.error(format!("{address} does not exist"))
}

pub fn changed(address: &str) -> Error {
    Code::FileError.error(format!("{address} has changed since the statement listed it"))
}

pub fn unreadable(address: &str, cause: std::io::Error) -> Error {
    let code = match cause.kind() {
        std::io::ErrorKind::NotFound | std::io::ErrorKind::NotADirectory => Code::UndefinedFile,
        std::io::ErrorKind::PermissionDenied => Code::Forbidden,
        _ => Code::FileError,
    };
    code.error(format!("cannot read {address}: {cause}"))
}

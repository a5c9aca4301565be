//! A *place* is `s3://BUCKET/PREFIX` or a folder that every node has, with what it takes to reach it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use berth_types::{Code, Error, Result};
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{HeaderMap, ObjectStoreExt};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, without_keys};
use crate::own_files::{is_own, real};
use crate::s3::split;
use crate::{AnyError, Store, keys, s3};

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

    /// Another address, for a check of the cluster's own. No role's grants bound it, so none must see what it has.
    pub fn for_own_check(&self, address: String) -> Place {
        let bounds = if self.is_bounded() { Bounds::AnyPlace } else { Bounds::None };
        Place { address, options: self.options.clone(), bounds }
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
        let key = keys::parse(key).map_err(|cause| self.unusable(address, &cause))?;
        Ok(Some((self.bucket(bucket).map_err(|cause| self.unusable(address, &cause))?, key)))
    }

    fn bucket(&self, name: &str) -> Result<Arc<AmazonS3>, AnyError> {
        STORES.get_or_insert_with(&(name.to_owned(), self.options.clone()), || {
            s3::client(name, &self.options).map(Arc::new)
        })
    }

    /// Its bucket, by a client that tries each request once, and sends these `headers` with each.
    pub fn without_retries(&self, headers: HeaderMap) -> Result<AmazonS3, AnyError> {
        let (bucket, _) = split(&self.address).ok_or("it is not in S3")?;
        let builder = s3::without_retries(bucket, &self.options, headers)?;
        let builder = builder.with_credentials(self.bucket(bucket)?.credentials().clone());
        Ok(builder.with_disable_bulk_delete(true).build()?)
    }

    /// Its bucket, by a client that can copy an object if the new name is free.
    pub fn for_copies(&self) -> Result<AmazonS3, AnyError> {
        s3::client_without_checksums(split(&self.address).ok_or("it is not in S3")?.0, &self.options)
    }

    /// One try to delete an object of its bucket, if that still has the `tag`. The library sets no condition on a
    /// delete, so this takes a client that sets it on every request.
    pub async fn delete_if_unchanged(&self, key: &Key, tag: &str) -> Result<(), AnyError> {
        let mut headers = HeaderMap::new();
        headers.insert("if-match", tag.parse()?);
        Ok(self.without_retries(headers)?.delete(key).await?)
    }

    fn unusable(&self, address: &str, cause: &dyn std::fmt::Display) -> Error {
        self.error(Code::InvalidSetting, address, cause)
    }

    /// Only [`Code::Unavailable`] is worth another try.
    pub fn failure(&self, address: &str, error: object_store::Error) -> Error {
        let code = match Failure::of(&error) {
            Failure::Absent | Failure::NoBucket => return missing(address),
            Failure::Changed => return changed(address),
            Failure::Denied => Code::Forbidden,
            Failure::Misconfigured => Code::InvalidSetting,
            // S3 also says so of two writes to one key at the same time.
            Failure::Taken | Failure::Unreachable => Code::Unavailable,
        };
        self.error(code, address, &error)
    }

    fn error(&self, code: Code, address: &str, cause: &dyn std::fmt::Display) -> Error {
        code.error(format!("cannot use {address}: {}", without_keys(&cause.to_string(), &self.options)))
    }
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

//! A location, opened: its files by their paths, with errors that name them.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::backups::Location;
use berth_rpc::AnyError;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format::{hash_of, hex, is_named_by};
use crate::s3;

/// For one request, with its body. The largest is the download of a sealed file.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(300);
const RETRIES_FOR: Duration = Duration::from_secs(10);
const UPLOAD_PART_BYTES: usize = 8 << 20;
const UPLOAD_PARTS_IN_FLIGHT: usize = 2;

#[derive(Clone)]
pub(crate) struct Repository {
    store: Arc<dyn ObjectStore>,
    address: String,
}

/// What the store tells of a file. It changes whenever the file is written.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stat {
    pub bytes: u64,
    pub modified_ns: i64,
    tag: Option<String>,
}

impl Repository {
    /// Makes a folder that is not there, for its owner alone.
    pub fn create(location: &Location) -> Result<Repository> {
        if location.address.starts_with('/') {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(&location.address);
            made.map_err(|error| unusable(location, error))?;
        }
        Repository::open(location)
    }

    pub fn open(location: &Location) -> Result<Repository> {
        let Location { address, options } = location;
        let store: Arc<dyn ObjectStore> = if let Some(rest) = address.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let s3 = in_s3(bucket, options).map_err(|error| unusable(location, error))?;
            Arc::new(PrefixStore::new(s3, prefix))
        } else if address.starts_with('/') && options.is_empty() {
            let folder = LocalFileSystem::new_with_prefix(address);
            Arc::new(
                folder
                    .map_err(|error| unusable(location, error))?
                    .with_fsync(true)
                    .with_automatic_cleanup(true),
            )
        } else {
            return Err(unusable(location, "give an absolute path and no options, or s3://BUCKET/PREFIX"));
        };
        Ok(Repository { store, address: address.trim_end_matches('/').to_owned() })
    }

    /// The files that are directly in `folder`.
    pub async fn files(&self, folder: &str) -> Result<BTreeMap<String, Stat>> {
        let listed = self.store.list_with_delimiter(Some(&folder.into())).await;
        let files = listed.map_err(|error| self.failure(folder, error))?.objects.into_iter();
        let stat = |file: object_store::ObjectMeta| {
            let modified_ns = file.last_modified.timestamp_nanos_opt().unwrap_or_default();
            Some((
                file.location.filename()?.to_owned(),
                Stat { bytes: file.size, modified_ns, tag: file.e_tag },
            ))
        };
        Ok(files.filter_map(stat).collect())
    }

    /// Ascending.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let listed = self.store.list_with_delimiter(Some(&folder.into())).await;
        let folders = listed.map_err(|error| self.failure(folder, error))?.common_prefixes;
        let mut names = Vec::from_iter(folders.iter().filter_map(Path::filename).map(str::to_owned));
        names.sort();
        Ok(names)
    }

    pub async fn has(&self, path: &str) -> Result<bool> {
        match self.store.head(&path.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(|error| self.failure(path, error)),
        }
    }

    /// Unchecked.
    pub async fn stream(&self, path: &str) -> Result<BoxStream<'static, Result<Bytes>>> {
        let found = self.store.get(&path.into()).await.map_err(|error| self.failure(path, error))?;
        let (this, path) = (self.clone(), path.to_owned());
        Ok(found.into_stream().map_err(move |error| this.failure(&path, error)).boxed())
    }

    /// Unchecked.
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        let bytes = async { self.store.get(&path.into()).await?.bytes().await };
        bytes.await.map_err(|error| self.failure(path, error))
    }

    /// A file that is named by its bytes.
    pub async fn get_checked(&self, path: &str) -> Result<Bytes> {
        let bytes = self.get(path).await?;
        self.check(path, &hash_of(&bytes)).map(|()| bytes)
    }

    /// Whether a file is there, and matches its name. It is read whole.
    pub async fn is_sound(&self, path: &str) -> Result<bool> {
        let checked = async {
            let (mut pieces, mut hasher) = (self.stream(path).await?, blake3::Hasher::new());
            while let Some(piece) = pieces.try_next().await? {
                hasher.update(&piece);
            }
            self.check(path, &hex(hasher.finalize().as_bytes()))
        };
        match checked.await {
            Err(error) if error.code == Code::DataCorrupted => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        serde_json::from_slice(&self.get_checked(path).await?).map_err(|error| self.damage(path, error))
    }

    pub fn check(&self, path: &str, hash: &str) -> Result<()> {
        match is_named_by(path.rsplit('/').next().unwrap_or(path), hash) {
            true => Ok(()),
            false => Err(self.damage(path, "its bytes do not match its name")),
        }
    }

    /// It appears whole and durable, or not at all.
    pub async fn put(&self, path: &str, bytes: Vec<u8>) -> Result<()> {
        self.store.put(&path.into(), bytes.into()).await.map(drop).map_err(|error| match error {
            object_store::Error::NotFound { .. } => self.no_bucket(),
            error => self.failure(path, error),
        })
    }

    /// One that is missing is no error.
    pub async fn delete(&self, paths: impl Into<Vec<String>>) -> Result<()> {
        let paths = paths.into();
        let mut outcomes =
            self.store.delete_stream(futures::stream::iter(paths.clone()).map(|it| Ok(it.into())).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure(&paths[0], error)),
            }
        }
        Ok(())
    }

    /// The file appears when the writer is shut down.
    pub fn writer(&self, path: &str) -> BufWriter {
        BufWriter::with_capacity(self.store.clone(), path.into(), UPLOAD_PART_BYTES)
            .with_max_concurrency(UPLOAD_PARTS_IN_FLIGHT)
    }

    pub fn damage(&self, path: &str, cause: impl std::fmt::Display) -> Error {
        Code::DataCorrupted.error(format!("{}/{path} is damaged: {cause}", self.address))
    }

    fn no_bucket(&self) -> Error {
        Code::InvalidSetting
            .error(format!("cannot use {} for backups: its bucket does not exist", self.address))
    }

    /// Only [`Code::Unavailable`] is worth another try.
    pub fn failure(&self, path: &str, error: object_store::Error) -> Error {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let text = error.to_string();
        let code = match error {
            _ if text.contains("<Code>NoSuchBucket</Code>") => return self.no_bucket(),
            NotFound { .. } => {
                return Code::DataCorrupted.error(format!("{}/{path} is missing", self.address));
            }
            PermissionDenied { .. } | Unauthenticated { .. } => Code::Forbidden,
            _ => Code::Unavailable,
        };
        // After its message, S3 quotes the key and the token that it was sent, and a refusal is logged.
        let cause = text.split_inclusive("</Message>").next().unwrap_or_default();
        code.error(format!("cannot use {}/{path}: {cause}", self.address))
    }
}

fn in_s3(bucket: &str, options: &s3::Options) -> Result<impl ObjectStore, AnyError> {
    let builder = s3::builder(bucket, options, ClientOptions::new().with_timeout(REQUEST_TIME_MAX))?;
    Ok(builder.with_retry(RetryConfig { retry_timeout: RETRIES_FOR, ..RetryConfig::default() }).build()?)
}

fn unusable(location: &Location, cause: impl std::fmt::Display) -> Error {
    Code::InvalidSetting.error(format!("cannot use {} for backups: {cause}", location.address))
}

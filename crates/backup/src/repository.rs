//! A location, opened: its files by their paths, with errors that name them.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::sync::Arc;
use std::time::Duration;

use berth_objects::folder::Folder;
use berth_objects::{SILENCE_MAX, local, mounts, s3};
use berth_protocol::backups::Location;
use berth_rpc::AnyError;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::format::{hash_of, hex, is_named_by};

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

/// By its name. A folder has no stat.
type Entry = (String, Option<Stat>);

impl Repository {
    /// Makes a folder that is not there, for its owner alone.
    pub async fn create(location: &Location) -> Result<Repository> {
        if location.address.starts_with('/') {
            let folder = location.address.clone();
            let make = || DirBuilder::new().recursive(true).mode(0o700).create(folder);
            unless_hung(&location.address, make).await?.map_err(|error| unusable(location, error))?;
        }
        Repository::open(location).await
    }

    pub async fn open(location: &Location) -> Result<Repository> {
        Repository::open_apart(location, RetryConfig { retry_timeout: RETRIES_FOR, ..RetryConfig::default() })
            .await
    }

    /// After a success here, no earlier try of that request can still be on its way.
    pub async fn without_retries(location: &Location) -> Result<Repository> {
        Repository::open_apart(location, RetryConfig { max_retries: 0, ..RetryConfig::default() }).await
    }

    async fn open_apart(location: &Location, retry: RetryConfig) -> Result<Repository> {
        let own = location.clone();
        unless_hung(&location.address, move || Repository::open_with(&own, retry)).await?
    }

    fn open_with(location: &Location, retry: RetryConfig) -> Result<Repository> {
        let Location { address, options } = location;
        let store: Arc<dyn ObjectStore> = if let Some(rest) = address.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let s3 = in_s3(bucket, options, retry).map_err(|error| unusable(location, error))?;
            Arc::new(PrefixStore::new(s3, prefix))
        } else if address.starts_with('/') && options.is_empty() {
            let files =
                LocalFileSystem::new_with_prefix(address).map_err(|error| unusable(location, error))?;
            Arc::new(Folder::new(files.with_automatic_cleanup(true), SILENCE_MAX))
        } else {
            return Err(unusable(location, "give an absolute path and no options, or s3://BUCKET/PREFIX"));
        };
        Ok(Repository { store, address: address.trim_end_matches('/').to_owned() })
    }

    pub fn is_folder(&self) -> bool {
        !self.address.starts_with("s3://")
    }

    /// The files that are directly in `folder`.
    pub async fn files(&self, folder: &str) -> Result<BTreeMap<String, Stat>> {
        Ok(self.entries(folder).await?.into_iter().filter_map(|(name, stat)| Some((name, stat?))).collect())
    }

    /// Ascending.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let entries = self.entries(folder).await?.into_iter();
        let mut names = Vec::from_iter(entries.filter_map(|(name, stat)| stat.is_none().then_some(name)));
        names.sort();
        Ok(names)
    }

    async fn entries(&self, folder: &str) -> Result<Vec<Entry>> {
        if self.is_folder() {
            let path = format!("{}/{folder}", self.address);
            let list = move || {
                local_entries(path.as_ref())
                    .map_err(|cause| Code::Unavailable.error(format!("cannot list {path}: {cause}")))
            };
            return unless_hung(&self.address, list).await?;
        }
        let listed = self.store.list_with_delimiter(Some(&folder.into())).await;
        let listed = listed.map_err(|error| self.failure(folder, error))?;
        let files = listed.objects.into_iter().map(|file| {
            let modified_ns = file.last_modified.timestamp_nanos_opt().unwrap_or_default();
            (file.location, Some(Stat { bytes: file.size, modified_ns, tag: file.e_tag }))
        });
        let all = files.chain(listed.common_prefixes.into_iter().map(|folder| (folder, None)));
        Ok(all.filter_map(|(path, stat)| Some((path.filename()?.to_owned(), stat))).collect())
    }

    /// Takes away what a crash has left half written directly in `folder`, so that the folder can go.
    /// The `spared` file may be being written.
    pub async fn sweep(&self, folder: &str, spared: &'static str) {
        if self.is_folder() {
            let path = std::path::PathBuf::from(format!("{}/{folder}", self.address));
            let sweep = move || {
                let is_partial = |file: &std::path::PathBuf| {
                    file.file_name().is_some_and(|it| {
                        it.to_string_lossy().contains('#') && !it.to_string_lossy().starts_with(spared)
                    })
                };
                let files = local::walk(&path, 1).flatten().map(|(file, _)| file);
                files.filter(is_partial).for_each(|file| _ = std::fs::remove_file(file));
            };
            _ = mounts::spawn_blocking(sweep).await;
        }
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
        let pieces = stream::try_unfold((found.into_stream(), this, path), async |(mut rest, this, path)| {
            let Ok(piece) = timeout(SILENCE_MAX, rest.try_next()).await else {
                return Err(Code::Unavailable.error(format!("{}/{path} has stopped coming", this.address)));
            };
            let piece = piece.map_err(|error| this.failure(&path, error))?;
            Ok(piece.map(|piece| (piece, (rest, this, path))))
        });
        Ok(pieces.boxed())
    }

    /// Unchecked.
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        let (mut pieces, mut bytes) = (self.stream(path).await?, Vec::new());
        while let Some(piece) = pieces.try_next().await? {
            bytes.extend_from_slice(&piece);
        }
        Ok(bytes.into())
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

fn local_entries(folder: &std::path::Path) -> std::io::Result<Vec<Entry>> {
    let described = local::walk(folder, 1).map(|entry| {
        let (path, metadata) = entry?;
        let stat = Stat {
            bytes: metadata.len(),
            modified_ns: metadata.mtime().saturating_mul(1_000_000_000).saturating_add(metadata.mtime_nsec()),
            tag: Some(metadata.ino().to_string()),
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok((name, (!metadata.is_dir()).then_some(stat)))
    });
    // The library writes `NAME#1`, and then renames it. It refuses to touch one that a crash has left.
    let is_whole =
        |entry: &std::io::Result<Entry>| !matches!(entry, Ok((name, Some(_))) if name.contains('#'));
    described.filter(is_whole).collect()
}

fn in_s3(bucket: &str, options: &s3::Options, retry: RetryConfig) -> Result<impl ObjectStore, AnyError> {
    let builder = s3::builder(bucket, options, ClientOptions::new().with_timeout(REQUEST_TIME_MAX))?;
    Ok(builder.with_retry(retry).build()?)
}

/// Makes a call that blocks for as long as the file system of `address` hangs.
async fn unless_hung<T: Send + 'static>(
    address: &str,
    call: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let hung = |_| Code::Unavailable.error(format!("{address} gave no answer in {SILENCE_MAX:?}"));
    timeout(SILENCE_MAX, mounts::spawn_blocking(call)).await.map_err(hung)?.map_err(Error::internal)
}

fn unusable(location: &Location, cause: impl std::fmt::Display) -> Error {
    Code::InvalidSetting.error(format!("cannot use {} for backups: {cause}", location.address))
}

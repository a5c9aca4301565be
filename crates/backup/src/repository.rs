//! A location, opened: its files by their paths, with errors that name them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::sync::Arc;

use berth_objects::failure::without_keys;
use berth_objects::folder::Folder;
use berth_objects::{Failure, SILENCE_MAX, Store, keys, local, mounts, own_files, s3, whole_reply};
use berth_protocol::backups::Location;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::format::{hash_of, hex, is_named_by};

const UPLOAD_PART_BYTES: usize = 8 << 20;
const UPLOAD_PARTS_IN_FLIGHT: usize = 2;

#[derive(Clone)]
pub(crate) struct Repository {
    store: Store,
    address: String,
    options: Arc<s3::Options>,
    encoded: Option<Arc<Repository>>,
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
            Repository::check_may_write(location).await?;
            let folder = location.address.clone();
            let make = || DirBuilder::new().recursive(true).mode(0o700).create(folder);
            unless_hung(&location.address, make).await?.map_err(|error| unusable(location, error))?;
        }
        Repository::open(location).await
    }

    /// A node clears its own folders, and they are lost with it. A backup that lies there already can still be read.
    pub async fn check_may_write(location: &Location) -> Result<()> {
        let folder = std::path::PathBuf::from(&location.address);
        let is_own = move || folder.is_absolute() && own_files::is_own(&own_files::real(&folder));
        match unless_hung(&location.address, is_own).await? {
            true => Err(Code::Forbidden.error(format!(
                "permission denied for {}: it is among a node's own files, so choose another folder for backups",
                location.address
            ))),
            false => Ok(()),
        }
    }

    /// Exactly there. To find all of a location's backups, [open](Repository::open) it.
    pub async fn at(location: &Location) -> Result<Repository> {
        Repository::open_apart(location, true).await
    }

    /// After a success here, no earlier try of that request can still be on its way.
    pub async fn without_retries(&self) -> Result<Repository> {
        let location = Location { address: format!("{}/", self.address), options: (*self.options).clone() };
        Repository::open_apart(&location, false).await
    }

    pub fn beside(self, encoded: Repository) -> Repository {
        Repository { encoded: Some(Arc::new(encoded)), ..self }
    }

    /// The location's [other prefix](crate::prefixes), if that has backups. No request to this one reaches it.
    pub fn encoded(&self) -> Option<&Repository> {
        self.encoded.as_deref()
    }

    async fn open_apart(location: &Location, retries: bool) -> Result<Repository> {
        let own = location.clone();
        unless_hung(&location.address, move || Repository::open_with(&own, retries)).await?
    }

    fn open_with(location: &Location, retries: bool) -> Result<Repository> {
        let Location { address, options } = location;
        let store: Store = if let Some((bucket, prefix)) = s3::split(address) {
            let client = if retries { s3::client } else { s3::client_without_retries };
            let s3 = client(bucket, options).map_err(|error| unusable(location, error))?;
            Arc::new(PrefixStore::new(s3, keys::parse(prefix).map_err(|why| unusable(location, why))?))
        } else if address.starts_with('/') && options.is_empty() {
            let files =
                LocalFileSystem::new_with_prefix(address).map_err(|error| unusable(location, error))?;
            Arc::new(Folder::new(files.with_automatic_cleanup(true), SILENCE_MAX))
        } else {
            return Err(unusable(location, "give an absolute path and no options, or s3://BUCKET/PREFIX"));
        };
        Ok(Repository {
            store,
            address: address.trim_end_matches('/').to_owned(),
            options: Arc::new(options.clone()),
            encoded: None,
        })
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

    /// Their names, ascending. In a bucket with versions, some stores go on listing a folder whose files are all deleted.
    pub async fn backups(&self) -> Result<Vec<String>> {
        if self.is_folder() {
            return self.folders("backups").await;
        }
        let folder = self.key("backups")?;
        let files = whole_reply(|| self.store.list(Some(&folder)).try_collect::<Vec<_>>()).await;
        let files = files.map_err(|error| self.failure("backups", error))?;
        let name = |file: &Key| match &Vec::from_iter(file.parts())[..] {
            [_, name, _, ..] if !keys::is_stand_in(file) => Some(name.as_ref().to_owned()),
            _ => None,
        };
        Ok(BTreeSet::from_iter(files.iter().filter_map(|file| name(&file.location))).into_iter().collect())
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
        let listed = self.store.list_with_delimiter(Some(&self.key(folder)?)).await;
        let listed = listed.map_err(|error| self.failure(folder, error))?;
        let files = listed.objects.into_iter().map(|file| {
            let modified_ns = file.last_modified.timestamp_nanos_opt().unwrap_or_default();
            (file.location, Some(Stat { bytes: file.size, modified_ns, tag: file.e_tag }))
        });
        let all = files.chain(listed.common_prefixes.into_iter().map(|folder| (folder, None)));
        // No backup writes an odd key.
        let all = all.filter(|(path, _)| !keys::is_stand_in(path));
        Ok(all.filter_map(|(path, stat)| Some((path.filename()?.to_owned(), stat))).collect())
    }

    /// The files directly in `folder` that are being written, or that a crash has left so. S3 shows none.
    pub async fn half_written(&self, folder: &str) -> Vec<std::path::PathBuf> {
        if !self.is_folder() {
            return Vec::new();
        }
        let path = std::path::PathBuf::from(format!("{}/{folder}", self.address));
        let list = move || {
            let files = local::walk(&path, 1).flatten().map(|(file, _)| file);
            let is_numbered =
                |name: &str| name.rsplit_once('#').is_some_and(|(_, it)| it.parse::<u64>().is_ok());
            files.filter(|file| file.to_str().is_some_and(is_numbered)).collect()
        };
        mounts::spawn_blocking(list).await.unwrap_or_default()
    }

    /// Takes [half-written](Repository::half_written) files away.
    pub async fn sweep(files: Vec<std::path::PathBuf>) {
        _ = mounts::spawn_blocking(|| files.into_iter().for_each(|file| _ = std::fs::remove_file(file)))
            .await;
    }

    pub async fn has(&self, path: &str) -> Result<bool> {
        match self.store.head(&self.key(path)?).await {
            Err(error) if Failure::of(&error) == Failure::Absent => Ok(false),
            found => found.map(|_| true).map_err(|error| self.failure(path, error)),
        }
    }

    /// Unchecked, but for its length.
    pub async fn stream(&self, path: &str) -> Result<BoxStream<'static, Result<Bytes>>> {
        let key = self.key(path)?;
        let found = whole_reply(|| self.store.get(&key)).await.map_err(|error| self.failure(path, error))?;
        let state = (found.meta.size, found.into_stream(), self.clone(), path.to_owned());
        let pieces = stream::try_unfold(state, async |(left, mut rest, this, path)| {
            match timeout(SILENCE_MAX, rest.try_next()).await {
                Ok(Ok(Some(piece))) => {
                    let left = left.saturating_sub(piece.len() as u64);
                    Ok(Some((piece, (left, rest, this, path))))
                }
                Ok(Ok(None)) if left == 0 => Ok(None),
                Ok(Err(error)) => Err(this.failure(&path, error)),
                // Its reader would take the part that has come for a damaged file.
                _ => Err(Code::Unavailable.error(format!("{}/{path} has stopped coming", this.address))),
            }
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
        let put = self.store.put(&self.key(path)?, bytes.into()).await;
        put.map(drop).map_err(|error| self.failure_of_write(path, error))
    }

    /// One that is missing is no error.
    pub async fn delete(&self, paths: impl Into<Vec<String>>) -> Result<()> {
        let paths = paths.into();
        let keys = paths.iter().map(|path| self.key(path)).collect::<Result<Vec<_>>>()?;
        let mut outcomes = self.store.delete_stream(stream::iter(keys).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Err(error) if Failure::of(&error) != Failure::Absent => {
                    return Err(self.failure(&paths[0], error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The file appears when the writer is shut down.
    pub fn writer(&self, path: &str) -> Result<BufWriter> {
        let writer = BufWriter::with_capacity(self.store.clone(), self.key(path)?, UPLOAD_PART_BYTES);
        Ok(writer.with_max_concurrency(UPLOAD_PARTS_IN_FLIGHT))
    }

    /// A backup has the name of its folder, which may have been renamed to anything.
    fn key(&self, path: &str) -> Result<Key> {
        keys::parse(path)
            .map_err(|_| Code::UndefinedObject.error(format!("{path:?} names no file of a backup")))
    }

    pub fn damage(&self, path: &str, cause: impl std::fmt::Display) -> Error {
        Code::DataCorrupted.error(format!("{}/{path} is damaged: {cause}", self.address))
    }

    /// Only [`Code::Unavailable`] is worth another try, and only [`Code::DataCorrupted`] tells anything of the file.
    fn failure(&self, path: &str, error: object_store::Error) -> Error {
        let address = &self.address;
        let code = match Failure::of(&error) {
            Failure::Absent => return Code::DataCorrupted.error(format!("{address}/{path} is missing")),
            Failure::NoBucket => {
                return Code::InvalidSetting
                    .error(format!("cannot use {address} for backups: its bucket does not exist"));
            }
            Failure::Denied => Code::Forbidden,
            Failure::Misconfigured => Code::InvalidSetting,
            Failure::Changed | Failure::Taken | Failure::Unreachable => Code::Unavailable,
        };
        code.error(format!(
            "cannot use {address}/{path}: {}",
            without_keys(&error.to_string(), &self.options)
        ))
    }

    pub fn failure_of_write(&self, path: &str, error: object_store::Error) -> Error {
        match Failure::of(&error) {
            // The upload is gone, and not the file.
            Failure::Absent => {
                Code::Unavailable.error(format!("the store has lost the upload of {}/{path}", self.address))
            }
            _ => self.failure(path, error),
        }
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

#[cfg(test)]
mod tests {
    use berth_objects::faults::{Fault, Faulty};
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn an_outage_makes_no_file_damaged_or_absent_and_hides_none_that_is() {
        let (faulty, faults) =
            (Faulty::new(Arc::new(InMemory::new()), 1), [Fault::Error, Fault::LostReply, Fault::ShortRead]);
        let repository = Repository {
            store: Arc::new(faulty.clone()),
            address: "s3://b".into(),
            options: Arc::default(),
            encoded: None,
        };
        let [sound, rotten, absent] =
            ["sound", "rotten", "absent"].map(|text| format!("{}.json", hash_of(text.as_bytes())));
        repository.put(&sound, b"sound".into()).await.unwrap();
        repository.put(&rotten, b"rottem".into()).await.unwrap();
        faulty.inject(&faults, 1);
        for (path, expected) in [(&sound, [true, true]), (&rotten, [true, false]), (&absent, [false, false])]
        {
            let mut answers = [0, 0];
            for _ in 0..200 {
                for (at, found) in
                    [repository.has(path).await, repository.is_sound(path).await].into_iter().enumerate()
                {
                    answers[at] += u32::from(found.is_ok());
                    let found = found.map_err(|error| error.code);
                    assert!([Ok(expected[at]), Err(Code::Unavailable)].contains(&found), "{path}: {found:?}");
                }
            }
            assert!(answers.iter().all(|count| (1..200).contains(count)), "{answers:?}");
        }
        assert_eq!(faulty.injected(), faults.into());
    }
}

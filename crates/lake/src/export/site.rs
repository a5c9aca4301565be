//! What an export does to its place: claims it, names its files, and clears away the rest.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use berth_objects::folder::Folder;
use berth_objects::place::unreadable;
use berth_objects::{Failure, Store, failure, local, mounts, whole_reply};
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{HeaderMap, ObjectStore, ObjectStoreExt, PutMode};

use super::{BEGUN, Destination, STAGED, SWEPT_AGAIN_AFTER};
use crate::UNFINISHED;

/// After the id, a footer has only a few bytes for each column.
const ID_WITHIN_LAST_BYTES: u64 = 64 << 10;
const RENAMED_AT_ONCE: usize = 32;
/// S3 refuses a request whose signature is older.
const REQUEST_AGE_MAX: Duration = Duration::from_secs(15 * 60);
const LATE_MARKER_SOUGHT_EVERY: Duration = Duration::from_secs(5);

/// A destination, as one node reaches it.
#[derive(Clone)]
pub(super) struct Site {
    pub destination: Destination,
    pub store: Store,
    /// The folder, or the one file.
    pub target: Key,
    pub staging: Key,
}

impl Site {
    pub async fn new(destination: Destination) -> Result<Site> {
        let place = destination.place.clone();
        let locate = move || match place.object(&place.address)? {
            Some(object) => Ok(object),
            None => {
                let key = Key::from_absolute_path(place.real_path(&place.address)?);
                let key = key.map_err(|cause| {
                    Code::InvalidSetting.error(format!("cannot use {}: {cause}", place.address))
                })?;
                // The statement's timeout ends a wait.
                Ok::<(Store, _), Error>((Arc::new(Folder::new(LocalFileSystem::new(), Duration::MAX)), key))
            }
        };
        let (store, target) = mounts::spawn_blocking(locate).await.map_err(Error::internal)??;
        let mut site = Site { staging: target.clone(), destination, store, target };
        let folder = site.target.parts().take(site.target.parts().count() - usize::from(site.is_one_file()));
        site.staging = Key::from_iter(folder).join(&*site.destination.staging);
        Ok(site)
    }

    pub fn is_one_file(&self) -> bool {
        self.destination.place.address.ends_with(".parquet") && self.target.parts().next().is_some()
    }

    pub fn failure(&self, error: object_store::Error) -> Error {
        let place = &self.destination.place;
        let is_own_fault = failure::causes(&error)
            .filter_map(|cause| rustix::io::Errno::from_io_error(cause.downcast_ref()?))
            .any(|errno| errno == rustix::io::Errno::IO);
        let error = place.failure(&place.address, error);
        // Every worker would find the same of a folder, unless this one's mount has failed.
        if error.code == Code::Unavailable && !place.is_remote() && !is_own_fault {
            Code::FileError.error(error.message)
        } else {
            error
        }
    }

    fn marker(&self) -> Key {
        self.target.clone().join(UNFINISHED)
    }

    /// It sets `may_come_late` unless its only try is known to have ended.
    pub async fn put_marker(&self, may_come_late: &mut bool) -> Result<()> {
        let id = &self.destination.staging;
        let text = format!("This export is running, or has failed. Its files are not all here.\n{id}\n");
        let (marker, place) = (self.marker(), &self.destination.place);
        let put = async |store: &dyn ObjectStore| {
            store.put_opts(&marker, text.clone().into(), PutMode::Create.into()).await.map(drop)
        };
        *may_come_late = true;
        let mut outcome = match place.is_remote() {
            true => put(&place.without_retries(HeaderMap::new()).map_err(Error::internal)?).await,
            false => put(&*self.store).await,
        };
        *may_come_late =
            place.is_remote() && outcome.as_ref().is_err_and(|it| Failure::of(it) == Failure::Unreachable);
        if *may_come_late && self.is_own(&marker).await.unwrap_or(false) {
            // Only its reply was lost.
            (outcome, *may_come_late) = (Ok(()), false);
        } else if *may_come_late {
            outcome = whole_reply(|| put(&*self.store)).await;
        }
        self.check_created(&marker, outcome).await
    }

    /// No condition stops a late write once the marker has gone, and it would spoil this export or the next.
    pub async fn remove_late_markers(self) {
        let end = tokio::time::Instant::now() + REQUEST_AGE_MAX;
        while tokio::time::Instant::now() < end {
            tokio::time::sleep(LATE_MARKER_SOUGHT_EVERY).await;
            _ = self.remove_own_marker().await;
        }
    }

    /// Fails if the folder was removed since the export began.
    pub async fn check_begun(&self) -> Result<()> {
        match self.store.head(&self.staging.clone().join(BEGUN)).await {
            Err(error) if Failure::of(&error) == Failure::Absent => Err(self.removed()),
            head => head.map(drop).map_err(|error| self.failure(error)),
        }
    }

    fn removed(&self) -> Error {
        let address = &self.destination.place.address;
        Code::UndefinedFile.error(format!(
            "{address} was removed during the export, or is not the same folder on every node"
        ))
    }

    /// False if there is none, or it is another export's. That one is safe however long this pauses after its look.
    pub async fn remove_own_marker(&self) -> object_store::Result<bool> {
        let (marker, place) = (self.marker(), &self.destination.place);
        let tag = match self.store.head(&marker).await {
            Err(error) if Failure::of(&error) == Failure::Absent => return Ok(false),
            head => head?.e_tag.unwrap_or_default(),
        };
        if !self.is_own(&marker).await? {
            return Ok(false);
        }
        let is_removed = match place.is_remote() {
            true => place.delete_if_unchanged(&marker, &tag).await.is_ok(),
            // If the place was removed, so was the folder that it is moved to.
            false => {
                mounts::apart(tokio::fs::rename(format!("/{marker}"), format!("/{}/marker", self.staging)))
                    .await
                    .is_ok()
            }
        };
        // The reply was lost, or the store takes no condition.
        if !is_removed && self.is_own(&marker).await? {
            whole_reply(|| self.store.delete(&marker)).await?;
        }
        Ok(true)
    }

    /// Once all parts have their names. `_SUCCESS` is a staged file, so that it cannot land in a later export's folder.
    pub async fn declare_success(&self) -> Result<()> {
        self.delete_staged(|key| key.filename() != Some(BEGUN)).await;
        let failure = |error| match Failure::of(&error) {
            Failure::Absent => self.removed(),
            _ => Code::OutcomeUnknown
                .error(format!("all rows were written, but then: {}", self.failure(error))),
        };
        if !self.remove_own_marker().await.map_err(failure)? {
            return Err(self.removed());
        }
        self.name(&self.staging.clone().join(BEGUN), &self.target.clone().join("_SUCCESS"))
            .await
            .map_err(failure)
    }

    /// Whether the marker or the Parquet file of that name is there, and has this export's id.
    async fn is_own(&self, key: &Key) -> object_store::Result<bool> {
        let end = whole_reply(|| async {
            let size = self.store.head(key).await?.size;
            match size {
                0 => Ok(Bytes::new()),
                _ => self.store.get_range(key, size.saturating_sub(ID_WITHIN_LAST_BYTES)..size).await,
            }
        });
        match end.await {
            Err(error) if Failure::of(&error) == Failure::Absent => Ok(false),
            end => Ok(String::from_utf8_lossy(&end?).contains(&self.destination.staging)),
        }
    }

    /// If the reply to a request that creates a file is lost, its repeat fails on that very file.
    pub async fn check_created(&self, key: &Key, outcome: object_store::Result<()>) -> Result<()> {
        let Err(error) = outcome else { return Ok(()) };
        // In a file system no reply is lost, and a file may be there though its sync has failed.
        let is_own = if self.destination.place.is_remote() { self.is_own(key).await } else { Ok(false) };
        match (is_own, Failure::of(&error)) {
            (Ok(true), _) => Ok(()),
            (Ok(false), Failure::Taken) => Err(self.taken()),
            (Err(unknown), Failure::Taken) => Err(self.failure(unknown)),
            _ => Err(self.failure(error)),
        }
    }

    /// Only if the name is free, in one step.
    pub async fn name_the_file(&self, staged: &Key) -> Result<()> {
        let copied = if self.destination.place.is_remote() {
            let store = self.destination.place.for_copies().map_err(Error::internal)?;
            whole_reply(|| store.copy_if_not_exists(staged, &self.target)).await
        } else {
            self.store.copy_if_not_exists(staged, &self.target).await
        };
        self.check_created(&self.target, copied).await
    }

    pub async fn name_the_parts(&self, staged: &[Key]) -> Result<()> {
        // A late worker may have staged its file after the folder was removed.
        if !self.is_own(&self.marker()).await.map_err(|error| self.failure(error))? {
            return Err(self.removed());
        }
        let digits = staged.len().to_string().len().max(5);
        let name = |number: usize| self.target.clone().join(format!("part-{number:0digits$}.parquet"));
        let names = Vec::from_iter((0..staged.len()).map(name));
        let renames = Vec::from_iter(staged.iter().zip(&names).map(|(from, to)| self.name(from, to)));
        let renamed = stream::iter(renames).buffer_unordered(RENAMED_AT_ONCE).try_collect().await;
        renamed.map_err(|error| self.failure(error))
    }

    /// S3 can only copy, which leaves the staged file to the sweep.
    async fn name(&self, staged: &Key, name: &Key) -> object_store::Result<()> {
        match self.destination.place.is_remote() {
            true => whole_reply(|| self.store.copy(staged, name)).await,
            false => self.store.rename(staged, name).await,
        }
    }

    fn taken(&self) -> Error {
        let address = &self.destination.place.address;
        Code::DuplicateFile.error(format!(
            "{address} is not empty, and an export replaces nothing: remove it, or choose another place"
        ))
    }

    pub async fn check_empty(&self, has_marker: bool) -> Result<()> {
        if self.is_one_file() || !self.destination.place.is_remote() {
            match self.store.head(&self.target).await {
                Ok(_) => return Err(self.taken()),
                Err(error) if Failure::of(&error) == Failure::Absent => {}
                // The library takes no file by a name such as `run#1`, which a folder may have.
                Err(_)
                    if !self.is_one_file() && self.target.filename().is_some_and(|it| it.contains('#')) => {}
                Err(error) => return Err(self.failure(error)),
            }
        }
        // By the first name below the place.
        let counts = move |name: &str| !(name.starts_with(STAGED) || has_marker && name == UNFINISHED);
        let has_other = match self.destination.place.is_remote() {
            true => self.has_object(counts).await?,
            false => self.has_file(counts).await?,
        };
        if has_other { Err(self.taken()) } else { Ok(()) }
    }

    /// Of a folder in S3 that has its marker. Some stores list nothing below an object's name, and readers take that object.
    pub async fn check_is_listed(&self) -> Result<()> {
        if !self.destination.place.is_remote() || self.has_object(|name| name == UNFINISHED).await? {
            return Ok(());
        }
        // No sweep would find it.
        _ = self.store.delete(&self.staging.clone().join(BEGUN)).await;
        Err(Code::DuplicateFile.error(format!(
            "{} or a folder above it is a file, which would hide the export: remove it, or choose another place",
            self.destination.place.address
        )))
    }

    async fn has_object(&self, counts: impl Fn(&str) -> bool) -> Result<bool> {
        let counts = |key: &Key| {
            key.prefix_match(&self.target)
                .and_then(|mut rest| rest.next())
                .is_some_and(|it| counts(it.as_ref()))
        };
        let first = whole_reply(|| async {
            self.store
                .list(Some(&self.target))
                .try_filter(|it| future::ready(counts(&it.location)))
                .try_next()
                .await
        });
        Ok(first.await.map_err(|error| self.failure(error))?.is_some())
    }

    async fn has_file(&self, counts: impl Fn(&str) -> bool + Send + 'static) -> Result<bool> {
        let folder = PathBuf::from(format!("/{}", self.target));
        let look = move || {
            for entry in local::walk(&folder, usize::MAX) {
                let (path, metadata) = entry?;
                let name = path.iter().nth(folder.iter().count()).unwrap_or_default().to_string_lossy();
                // A rival's marker has such a name while it is written. Only one of the two gets the real name.
                let is_being_written =
                    name.strip_prefix(UNFINISHED).is_some_and(|rest| rest.starts_with('#'));
                if !metadata.is_dir() && !is_being_written && counts(&name) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let found = mounts::spawn_blocking(look).await.map_err(Error::internal)?;
        found.map_err(|cause| unreadable(&self.destination.place.address, cause))
    }

    async fn delete_staged(&self, goes: fn(&Key) -> bool) {
        let staged = || {
            let keys = self.store.list(Some(&self.staging)).map_ok(|object| object.location);
            keys.try_filter(move |key| future::ready(goes(key))).boxed()
        };
        _ = whole_reply(|| self.store.delete_stream(staged()).try_for_each(|_| future::ok(()))).await;
    }

    /// Removes what is staged, as far as it can: no reader looks there. If told to, also the folder, if that is empty.
    pub async fn sweep(&self, removes_folder: bool) {
        if self.destination.place.is_remote() {
            self.delete_staged(|_| true).await;
        } else {
            _ = mounts::apart(tokio::fs::remove_dir_all(format!("/{}", self.staging))).await;
            if removes_folder {
                _ = mounts::apart(tokio::fs::remove_dir(format!("/{}", self.target))).await;
            }
        }
    }

    pub async fn sweep_later(self, removes_folder: bool) {
        tokio::time::sleep(SWEPT_AGAIN_AFTER).await;
        // Unless a late worker has made it again, the folder is somebody else's by now.
        let is_back = removes_folder
            && mounts::apart(tokio::fs::try_exists(format!("/{}", self.staging))).await.unwrap_or(false);
        self.sweep(is_back).await;
    }
}

//! A query's rows as Parquet files. Workers *stage* them under random names, and give *receipts* as their output. The
//! coordinator renames only those that accepted attempts name, so a retry or a hedge doubles no row.
//!
//! ```text
//!  while it runs                           at its end
//!  PLACE/UNFINISHED.parquet                PLACE/part-00000.parquet
//!  PLACE/_staged-7f.../begun               PLACE/part-00001.parquet
//!  PLACE/_staged-7f.../03c9...             PLACE/_SUCCESS
//! ```
//!
//! Invariant: whenever only some of the parts have their names, the file that no reader can read is beside them.

mod columns;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};

pub use self::writer::Writer;
use crate::UNFINISHED;
use crate::place::{Place, Store, unreadable, whole_reply};

const STAGED: &str = "_staged-";
/// By this file a worker knows that it sees the coordinator's folder, and that the export is still on.
const BEGUN: &str = "begun";
const RENAMED_AT_ONCE: usize = 32;
/// By then every worker has heard that the query is over.
const SWEPT_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// What the workers are told.
#[derive(Clone, Serialize, Deserialize)]
struct Destination {
    place: Place,
    /// The name of the folder for staged files.
    staging: String,
    compression: Compression,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Compression {
    Zstd,
    Snappy,
    None,
}

/// A destination, as one node reaches it.
#[derive(Clone)]
struct Site {
    destination: Destination,
    store: Store,
    /// The folder, or the one file.
    target: Key,
    staging: Key,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    /// Files are numbered by this, so that a sorted result is in the order of their names.
    order: (u32, u32),
    name: String,
    rows: u64,
}

/// The coordinator's side. Dropping it unfinished removes what it has made.
pub struct Export {
    /// None once there is nothing to remove.
    site: Option<Site>,
    has_marker: bool,
    has_made_folder: bool,
    /// The parts that may have got their names.
    named: Vec<Key>,
}

/// Of what a [`Writer`] gives.
pub fn receipts_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("receipt", DataType::Binary, true)]))
}

impl Export {
    /// Fails unless the place is empty.
    pub async fn begin(place: Place, mut options: BTreeMap<String, String>) -> Result<Export> {
        let compression = match options.remove("compression").map(|name| name.to_lowercase()).as_deref() {
            None | Some("zstd") => Compression::Zstd,
            Some("snappy") => Compression::Snappy,
            Some("none" | "uncompressed") => Compression::None,
            Some(_) => return Err(Code::InvalidSetting.error("COMPRESSION is zstd, snappy or none")),
        };
        if let Some(name) = options.keys().next() {
            return Err(Code::Unsupported
                .error(format!("the option {} of an export is not supported", name.to_uppercase())));
        }
        if place.address.contains(['*', '?']) {
            return Err(Code::InvalidSetting.error("an export goes to a folder or a file, and not to a glob"));
        }
        let site = Site::new(Destination {
            place,
            staging: format!("{STAGED}{:032x}", rand::random::<u128>()),
            compression,
        })
        .await?;
        site.check_empty(false).await?;
        let Place { address, .. } = &site.destination.place;
        let has_made_folder = !site.destination.place.is_remote()
            && !tokio::fs::try_exists(address).await.map_err(|it| unreadable(address, it))?;
        let mut export =
            Export { site: Some(site.clone()), has_marker: false, has_made_folder, named: Vec::new() };
        if !site.is_one_file() {
            let (marker, text) = (
                site.target.clone().join(UNFINISHED),
                "This export is running, or has failed. Its files are not all here.\n",
            );
            match site.store.put_opts(&marker, text.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => return Err(site.taken()),
                put => put.map_err(|error| site.failure(error))?,
            };
            export.has_marker = true;
            // Another may have come and finished since the first look.
            site.check_empty(true).await?;
        }
        site.store
            .put(&site.staging.clone().join(BEGUN), "".into())
            .await
            .map_err(|error| site.failure(error))?;
        Ok(export)
    }

    /// For a [`Writer`].
    pub fn destination(&self) -> Result<Bytes> {
        postcard::to_stdvec(&self.site().destination).map(Bytes::from).map_err(Error::internal)
    }

    /// If so, one writer must be given all the rows.
    pub fn is_one_file(&self) -> bool {
        self.site().is_one_file()
    }

    /// Takes all the receipts of the query, or its error. Returns the number of rows.
    pub async fn finish(mut self, receipts: Result<Vec<RecordBatch>>) -> Result<u64> {
        let outcome = async { self.publish(&receipts?).await }.await;
        // So that the statement can be sent again at once. It goes on if this is dropped.
        if let Some(removal) = self.remove() {
            _ = tokio::time::timeout(SWEPT_AGAIN_AFTER / 2, removal).await;
        }
        outcome
    }

    fn site(&self) -> &Site {
        self.site.as_ref().expect("it has not ended")
    }

    async fn publish(&mut self, batches: &[RecordBatch]) -> Result<u64> {
        let site = self.site().clone();
        let encoded = batches.iter().flat_map(|batch| batch.column(0).as_binary::<i32>().iter().flatten());
        let mut receipts = encoded
            .map(postcard::from_bytes)
            .collect::<Result<Vec<Receipt>, _>>()
            .map_err(Error::internal)?;
        receipts.sort_by_key(|receipt| (receipt.rows == 0, receipt.order));
        // With no rows at all, one empty file tells the columns.
        receipts.truncate(receipts.iter().filter(|receipt| receipt.rows > 0).count().max(1));
        if receipts.is_empty() || site.is_one_file() && receipts.len() > 1 {
            return Err(Error::internal(format!("an export has {} files", receipts.len())));
        }
        let digits = receipts.len().to_string().len().max(5);
        let name = |number: usize| site.target.clone().join(format!("part-{number:0digits$}.parquet"));
        let names = match site.is_one_file() {
            true => site.check_empty(false).await.map(|()| vec![site.target.clone()])?,
            false => {
                self.named = (0..receipts.len()).map(name).collect();
                self.named.clone()
            }
        };
        let staged = Vec::from_iter(receipts.iter().map(|receipt| site.staging.clone().join(&*receipt.name)));
        let renames = Vec::from_iter(staged.iter().zip(&names).map(|(from, to)| site.name(from, to)));
        stream::iter(renames)
            .buffer_unordered(RENAMED_AT_ONCE)
            .try_collect::<()>()
            .await
            .map_err(|error| site.failure(error))?;
        site.sweep(false).await;
        // All the rows are there now, and stay whatever happens.
        self.site = None;
        tokio::spawn(site.clone().sweep_later(false));
        if !site.is_one_file() {
            let ending = async {
                let marker = site.target.clone().join(UNFINISHED);
                whole_reply(|| site.store.delete(&marker)).await?;
                site.store.put(&site.target.clone().join("_SUCCESS"), "".into()).await
            };
            ending.await.map_err(|error| {
                Code::OutcomeUnknown
                    .error(format!("all rows were written, but then: {}", site.failure(error)))
            })?;
        }
        Ok(receipts.iter().map(|receipt| receipt.rows).sum())
    }

    fn remove(&mut self) -> Option<tokio::task::JoinHandle<()>> {
        let (site, named) = (self.site.take()?, std::mem::take(&mut self.named));
        let Export { has_marker, has_made_folder, .. } = *self;
        Some(tokio::spawn(async move {
            // A rename that was given up may yet happen, so then the marker stays.
            let marker = (has_marker && named.is_empty()).then(|| site.target.clone().join(UNFINISHED));
            site.store
                .delete_stream(stream::iter(named.into_iter().chain(marker).map(Ok)).boxed())
                .count()
                .await;
            site.sweep(has_made_folder).await;
            tokio::spawn(site.sweep_later(has_made_folder));
        }))
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        self.remove();
    }
}

impl Site {
    async fn new(destination: Destination) -> Result<Site> {
        let place = destination.place.clone();
        let locate = move || match place.object(&place.address)? {
            Some(object) => Ok(object),
            None => {
                let key = Key::from_absolute_path(place.real_path(&place.address)?);
                let key = key.map_err(|cause| {
                    Code::InvalidSetting.error(format!("cannot use {}: {cause}", place.address))
                })?;
                Ok::<(Store, _), Error>((Arc::new(LocalFileSystem::new().with_fsync(true)), key))
            }
        };
        let (store, target) = tokio::task::spawn_blocking(locate).await.map_err(Error::internal)??;
        let mut site = Site { staging: target.clone(), destination, store, target };
        let folder = site.target.parts().take(site.target.parts().count() - usize::from(site.is_one_file()));
        site.staging = Key::from_iter(folder).join(&*site.destination.staging);
        Ok(site)
    }

    fn is_one_file(&self) -> bool {
        self.destination.place.address.ends_with(".parquet") && self.target.parts().next().is_some()
    }

    fn failure(&self, error: object_store::Error) -> Error {
        let place = &self.destination.place;
        let is_own_fault = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source())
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

    async fn check_empty(&self, has_marker: bool) -> Result<()> {
        if self.is_one_file() || !self.destination.place.is_remote() {
            match self.store.head(&self.target).await {
                Ok(_) => return Err(self.taken()),
                Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure(error)),
            }
        }
        let counts = |key: &Key| {
            let name = key.prefix_match(&self.target).and_then(|mut rest| rest.next());
            name.is_some_and(|name| {
                !(name.as_ref().starts_with(STAGED) || has_marker && name.as_ref() == UNFINISHED)
            })
        };
        let other = whole_reply(|| async {
            self.store
                .list(Some(&self.target))
                .try_filter(|it| future::ready(counts(&it.location)))
                .try_next()
                .await
        });
        other.await.map_err(|error| self.failure(error))?.map_or(Ok(()), |_| Err(self.taken()))
    }

    /// Removes what is staged, as far as it can: no reader looks there. If told to, also the folder, if that is empty.
    async fn sweep(&self, removes_folder: bool) {
        if self.destination.place.is_remote() {
            let staged = || self.store.list(Some(&self.staging)).map_ok(|object| object.location).boxed();
            _ = whole_reply(|| self.store.delete_stream(staged()).try_for_each(|_| future::ok(()))).await;
        } else {
            _ = tokio::fs::remove_dir_all(format!("/{}", self.staging)).await;
            if removes_folder {
                _ = tokio::fs::remove_dir(format!("/{}", self.target)).await;
            }
        }
    }

    async fn sweep_later(self, removes_folder: bool) {
        tokio::time::sleep(SWEPT_AGAIN_AFTER).await;
        // Unless a late worker has made it again, the folder is somebody else's by now.
        let is_back =
            removes_folder && tokio::fs::try_exists(format!("/{}", self.staging)).await.unwrap_or(false);
        self.sweep(is_back).await;
    }
}

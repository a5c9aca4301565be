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
//!
//! A coordinator may wake after its folder was removed and exported again, with the same names. So it deletes no part
//! that has a name, and touches the marker only while that has its own id. Its staged files went with the folder, and
//! `_SUCCESS` is one of those.

mod columns;
mod site;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_objects::mounts;
use berth_objects::place::{Place, unreadable};
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use self::site::Site;
pub use self::writer::Writer;

const STAGED: &str = "_staged-";
/// By this file a worker knows that it sees the coordinator's folder, and that the export is still on.
const BEGUN: &str = "begun";
/// In each file's footer, with the export's id.
const ID_KEY: &str = "berth.export";
/// By then every worker has heard that the query is over.
const SWEPT_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// What the workers are told.
#[derive(Clone, Serialize, Deserialize)]
struct Destination {
    place: Place,
    /// The name of the folder for staged files, which is also the export's id.
    staging: String,
    compression: Compression,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Compression {
    Zstd,
    Snappy,
    None,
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
    has_made_folder: bool,
    /// Whether some parts may have got their names.
    is_naming: bool,
    /// Whether a write of the marker may still be on its way.
    is_marker_in_doubt: bool,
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
            && !mounts::apart(tokio::fs::try_exists(address)).await.map_err(|it| unreadable(address, it))?;
        let mut export =
            Export { site: Some(site), has_made_folder, is_naming: false, is_marker_in_doubt: false };
        if let Err(error) = export.claim().await {
            export.clear_away().await;
            return Err(error);
        }
        Ok(export)
    }

    async fn claim(&mut self) -> Result<()> {
        let site = self.site().clone();
        // Before the claim, so that it goes with the claim if the folder is removed.
        site.store
            .put(&site.staging.clone().join(BEGUN), "".into())
            .await
            .map_err(|error| site.failure(error))?;
        if !site.is_one_file() {
            site.put_marker(&mut self.is_marker_in_doubt).await?;
            // Another may have come and finished since the first look.
            site.check_empty(true).await?;
            site.check_is_listed().await?;
        }
        Ok(())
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
        self.clear_away().await;
        outcome
    }

    /// Waited for, so that the statement can be sent again at once, and a rival's files read. It goes on if this is dropped.
    async fn clear_away(&mut self) {
        if let Some(removal) = self.remove() {
            _ = tokio::time::timeout(SWEPT_AGAIN_AFTER / 2, removal).await;
        }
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
        let staged = Vec::from_iter(receipts.iter().map(|receipt| site.staging.clone().join(&*receipt.name)));
        self.is_naming = true;
        match site.is_one_file() {
            true => site.name_the_file(&staged[0]).await?,
            false => site.name_the_parts(&staged).await?,
        }
        // All the rows are there now, and stay whatever happens.
        if !site.is_one_file() {
            site.declare_success().await?;
        }
        site.sweep(false).await;
        self.site = None;
        if self.is_marker_in_doubt {
            tokio::spawn(site.clone().remove_late_markers());
        }
        tokio::spawn(site.sweep_later(false));
        Ok(receipts.iter().map(|receipt| receipt.rows).sum())
    }

    fn remove(&mut self) -> Option<tokio::task::JoinHandle<()>> {
        let site = self.site.take()?;
        let Export { is_naming, has_made_folder, is_marker_in_doubt, .. } = *self;
        Some(tokio::spawn(async move {
            // A rename that was given up may yet happen, so then the marker stays.
            let removes_marker = !is_naming && !site.is_one_file();
            if removes_marker {
                _ = site.remove_own_marker().await;
            }
            site.sweep(has_made_folder).await;
            if removes_marker && is_marker_in_doubt {
                tokio::spawn(site.clone().remove_late_markers());
            }
            tokio::spawn(async move {
                site.clone().sweep_later(has_made_folder).await;
                // In case the first try has failed.
                if removes_marker {
                    _ = site.remove_own_marker().await;
                }
            });
        }))
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        self.remove();
    }
}

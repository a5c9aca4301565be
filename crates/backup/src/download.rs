//! Stages one bucket of a backup on one of its voters.
//!
//! A file is fetched to the worker's disk and checked against its name. Only then is it read, as any Parquet file
//! would be, and its live rows become segments of this build's own format.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::Int64Type;
use berth_protocol::backups::{Job, Progress, Restored};
use berth_replication::Replicas;
use berth_storage::{Arrival, disk_error, segment};
use berth_types::{Bucket, CommitId, Effect, Error, Key, Operation, ReplicaKey, Result, SegmentId, Table};
use bytes::Bytes;
use futures::TryStreamExt;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use tokio::task::spawn_blocking;

use crate::allowance::Allowance;
use crate::cut::Cut;
use crate::format::{Content, DataFile, Listing, hex};
use crate::repository::Repository;

const DELETES_PER_BATCH: usize = 64 << 10;
/// Other files arrive beside one, and may take the room that it began with.
const CHECK_ROOM_EVERY_BYTES: u64 = 256 << 10;

pub(crate) struct Download {
    pub allowance: Allowance,
    pub replicas: Arc<Replicas>,
    pub scratch: PathBuf,
    pub repository: Repository,
    pub job: Arc<Job>,
    pub commit: CommitId,
    pub until: Instant,
}

impl Download {
    /// Passes over the files that an earlier call has staged.
    pub async fn bucket(&self, bucket: Bucket, listing: String) -> Result<Progress<Restored>> {
        let mut progress = Progress { copied_bytes: 0, checked_bytes: 0, done: None };
        if Instant::now() > self.until {
            return Ok(progress);
        }
        let path_of = |name: &str| format!("{}/{bucket}/{name}", self.job.folder);
        let listing: Listing = self.repository.get_json(&path_of(&listing)).await?;
        let mut deleted = match &listing.deletes {
            Some(file) => positions(self.repository.get_checked(&path_of(&file.name)).await?)?,
            None => BTreeMap::new(),
        };
        let (key, mut segments) = (ReplicaKey { table: self.job.table.id, bucket }, 0);
        // The markers first, or they would delete the rows that SQL has since inserted with lower versions.
        let markers = listing.markers.iter().map(|data| (Content::Markers, data));
        for (content, data) in markers.chain(listing.files.iter().map(|data| (Content::Rows, data))) {
            let cut = Cut::new(data, content, &self.job.table)?;
            let ordinals = segments..segments + cut.segments();
            segments = ordinals.end;
            if self
                .replicas
                .store()
                .unstaged(self.commit, ordinals.clone().map(|at| (key, at.into())))
                .is_empty()
            {
                continue;
            }
            if progress.copied_bytes > 0 && Instant::now() > self.until {
                return Ok(progress);
            }
            let file = self.fetch(&path_of(&data.file.name), data.file.bytes).await?;
            let mut reader = cut.open(file, deleted.remove(&data.file.name).unwrap_or_default())?;
            self.replicas.store().check_row_fits(key, reader.lone_row_bytes())?;
            let _allowed = self.allowance.take(reader.held_bytes()).await;
            let mut rows = 0;
            for ordinal in ordinals {
                let job = self.job.clone();
                let encoded = spawn_blocking(move || {
                    (reader.next_segment().and_then(|rows| encode(&rows, content, &job.table)), reader)
                });
                let (encoded, rest) = encoded.await.map_err(Error::internal)?;
                let (count, bytes) = encoded?;
                (reader, rows) = (rest, rows + count);
                let id = SegmentId::staged(self.commit, ordinal.into());
                self.replicas.stage(Arrival { key, id, commit: self.commit, bytes }).await?;
            }
            if rows != data.live_rows() {
                return Err(Error::internal("a restore would not keep a file's rows"));
            }
            progress.copied_bytes += data.file.bytes;
        }
        let live_bytes = |data: &DataFile| data.arrow_bytes * data.live_rows() / data.rows;
        let arrow_bytes = listing.files.iter().map(live_bytes).sum();
        progress.done = Some(Restored { segments, rows: listing.live_rows(), arrow_bytes });
        Ok(progress)
    }

    /// The file has no name, so it goes when it is closed, or when the worker dies.
    async fn fetch(&self, path: &str, bytes: u64) -> Result<std::fs::File> {
        let mut file = tempfile::tempfile_in(&self.scratch).map_err(disk_error)?;
        let (mut pieces, mut hasher) = (self.repository.stream(path).await?, blake3::Hasher::new());
        let mut checked_to = 0;
        while let Some(piece) = pieces.try_next().await? {
            if hasher.count() >= checked_to {
                self.replicas.store().check_room_for_file(bytes.saturating_sub(hasher.count()))?;
                checked_to = hasher.count() + CHECK_ROOM_EVERY_BYTES;
            }
            hasher.update(&piece);
            file.write_all(&piece).map_err(disk_error)?;
        }
        self.repository.check(path, &hex(hasher.finalize().as_bytes())).map(|()| file)
    }
}

/// Those of a file of deletes, by the name of the file that they are in.
fn positions(deletes: Bytes) -> Result<BTreeMap<String, Vec<u32>>> {
    let mut by_file = BTreeMap::<String, Vec<u32>>::new();
    for batch in ParquetRecordBatchReader::try_new(deletes, DELETES_PER_BATCH).map_err(Error::internal)? {
        let batch = batch.map_err(Error::internal)?;
        let (names, positions) =
            (batch.column(0).as_string::<i32>(), batch.column(1).as_primitive::<Int64Type>());
        for (name, &position) in names.iter().flatten().zip(positions.values()) {
            match by_file.get_mut(name) {
                Some(known) => known.push(position as u32),
                None => _ = by_file.insert(name.to_owned(), vec![position as u32]),
            }
        }
    }
    Ok(by_file)
}

/// Blocks. Also gives its number of rows.
fn encode(read: &RecordBatch, content: Content, table: &Table) -> Result<(u64, Bytes)> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let values = |(index, position): (usize, usize)| {
        let column = &table.columns[position];
        let values = match read.columns().get(index) {
            Some(stored) => cast_with_options(stored, &column.kind.arrow(), &strict).map_err(Error::internal),
            None => column.conform(None, read.num_rows()),
        };
        Ok((&column.name, values?))
    };
    let columns = content.positions(table).into_iter().enumerate().map(values).collect::<Result<Vec<_>>>()?;
    let rows = RecordBatch::try_from_iter(columns).map_err(Error::internal)?;
    let bytes = match content {
        Content::Rows => segment::encode(table, &rows),
        Content::Markers => segment::encode_change(
            table,
            Effect { operation: Operation::Delete, key: Key::versioned(table) },
            &rows,
        ),
    };
    Ok((rows.num_rows() as u64, bytes?))
}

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
use berth_storage::{Arrival, segment};
use berth_types::{Bucket, Code, Column, CommitId, Error, ReplicaKey, Result, SegmentId, Table};
use bytes::Bytes;
use futures::TryStreamExt;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelection};
use tokio::task::spawn_blocking;

use crate::format::{DataFile, Listing, hex};
use crate::repository::Repository;

const DELETES_PER_BATCH: usize = 64 << 10;

pub(crate) struct Download {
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
        let mut progress = Progress { copied_bytes: 0, done: None };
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
        for data in &listing.files {
            let ordinals = segments..segments + data.segments();
            segments = ordinals.end;
            if self.replicas.store().unstaged(self.commit, ordinals.clone().map(|at| (key, at))).is_empty() {
                continue;
            }
            if progress.copied_bytes > 0 && Instant::now() > self.until {
                return Ok(progress);
            }
            let file = self.fetch(&path_of(&data.file.name)).await?;
            let mut reader = live_rows(file, data, &deleted.remove(&data.file.name).unwrap_or_default())?;
            let mut rows = 0;
            for ordinal in ordinals {
                let job = self.job.clone();
                let encoded = spawn_blocking(move || (next_segment(&mut reader, &job.table), reader));
                let (encoded, rest) = encoded.await.map_err(Error::internal)?;
                let (count, bytes) = encoded?;
                (reader, rows) = (rest, rows + count);
                let id = SegmentId::staged(self.commit, ordinal);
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
    async fn fetch(&self, path: &str) -> Result<std::fs::File> {
        let on_disk = |error| Code::Unavailable.error(format!("cannot keep {path} on its disk: {error}"));
        let mut file = tempfile::tempfile_in(&self.scratch).map_err(on_disk)?;
        let (mut pieces, mut hasher) = (self.repository.stream(path).await?, blake3::Hasher::new());
        while let Some(piece) = pieces.try_next().await? {
            hasher.update(&piece);
            file.write_all(&piece).map_err(on_disk)?;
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

/// A batch for each segment.
fn live_rows(file: std::fs::File, data: &DataFile, deleted: &[u32]) -> Result<ParquetRecordBatchReader> {
    let rows = data.rows as usize;
    let starts = [0].into_iter().chain(deleted.iter().map(|&row| row as usize + 1));
    let runs =
        starts.zip(deleted.iter().map(|&row| row as usize).chain([rows])).map(|(start, end)| start..end);
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).map_err(Error::internal)?;
    let reader = reader.with_row_selection(RowSelection::from_consecutive_ranges(runs, rows));
    reader.with_batch_size(data.rows_per_segment() as usize).build().map_err(Error::internal)
}

/// Blocks. Also gives its number of rows.
fn next_segment(reader: &mut ParquetRecordBatchReader, table: &Table) -> Result<(u64, Bytes)> {
    let read = reader.next().ok_or_else(|| Error::internal("a file has fewer rows than its listing says"))?;
    let (read, strict) =
        (read.map_err(Error::internal)?, CastOptions { safe: false, ..CastOptions::default() });
    let values = |(position, column): (usize, &Column)| match read.columns().get(position) {
        Some(stored) => cast_with_options(stored, &column.kind.arrow(), &strict).map_err(Error::internal),
        None => column.conform(None, read.num_rows()),
    };
    let columns = table.columns.iter().enumerate().map(values).collect::<Result<_>>()?;
    let rows = RecordBatch::try_new(table.schema(), columns).map_err(Error::internal)?;
    Ok((rows.num_rows() as u64, segment::encode(table, &rows)?))
}

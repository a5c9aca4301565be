//! Copies one bucket from a worker to the location.
//!
//! Its sealed Parquet files go as they are, unless they are there already. The rest of its live rows, which are the
//! tail's and those of files too small for Parquet, are written as new files. The listing comes last.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_protocol::backups::{BackedUp, Job, Progress};
use berth_storage::segment::arrow_bytes;
use berth_storage::{Part, PartFile, Store};
use berth_types::{Bucket, Code, Error, Head, Result, Table};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_blocking;

use crate::format::{DataFile, File, Listing, hash_of, hex, json, listing_prefix, parquet_name};
use crate::repository::Repository;

const READ_BYTES: u64 = 1 << 20;
/// As Arrow. A new file is held in memory until it is whole, since its name is its hash.
const NEW_FILE_BYTES: u64 = 32 << 20;
const POSITIONS_PER_BATCH: usize = 64 << 10;

pub(crate) struct Upload {
    pub store: Arc<Store>,
    pub repository: Repository,
    pub job: Job,
    pub until: Instant,
    pub pace: Pace,
}

/// Spreads the bytes of all of a worker's uploads over time. A low priority alone leaves a backup every idle moment, and
/// queries then find the cores' caches cold and the disk busy.
pub(crate) struct Pace {
    bytes_per_second: f64,
    /// When the bytes so far have been paid for.
    due: Mutex<Instant>,
}

impl Pace {
    /// How much unused time counts later. Timers are late, and without it each would lower the rate.
    const SLACK: Duration = Duration::from_millis(5);

    pub fn new(bytes_per_second: usize) -> Pace {
        Pace { bytes_per_second: bytes_per_second as f64, due: Mutex::new(Instant::now()) }
    }

    async fn pay_for(&self, bytes: usize) {
        let mut due = self.due.lock().await;
        let unused = due.elapsed().saturating_sub(Self::SLACK);
        *due += unused + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        tokio::time::sleep_until((*due).into()).await;
    }
}

/// One bucket's folder in the location.
struct Folder<'a> {
    repository: &'a Repository,
    path: String,
    present: BTreeMap<String, u64>,
    copied_bytes: u64,
}

/// Rows as a Parquet file.
struct NewFile {
    bytes: Vec<u8>,
    rows: u64,
    arrow_bytes: u64,
}

impl Upload {
    pub async fn bucket(&self, bucket: Bucket, head: Head) -> Result<Progress<BackedUp>> {
        if Instant::now() > self.until {
            return Ok(Progress { copied_bytes: 0, done: None });
        }
        let path = format!("{}/{bucket}", self.job.folder);
        let present = self.repository.files(&path).await?;
        let mut folder = Folder { repository: &self.repository, path, present, copied_bytes: 0 };
        let prefix = listing_prefix(&self.job.table, head);
        let mut found = folder.whole_listing(&prefix).await?;
        if found.is_none()
            && let Some(listing) = self.copy(bucket, head, &mut folder).await?
        {
            let bytes = json(&listing);
            let name = format!("{prefix}{}.json", hash_of(&bytes));
            folder.copied_bytes += bytes.len() as u64;
            self.repository.put(&folder.path_of(&name), bytes).await?;
            found = Some((name, listing));
        }
        let done = found.map(|(name, listing)| BackedUp {
            listing: name,
            rows: listing.live_rows(),
            file_bytes: listing.all_files().map(|file| file.bytes).sum(),
        });
        Ok(Progress { copied_bytes: folder.copied_bytes, done })
    }

    /// None if the call's time ran out.
    async fn copy(&self, bucket: Bucket, head: Head, folder: &mut Folder<'_>) -> Result<Option<Listing>> {
        let table = &self.job.table;
        let lacking = |_| Code::Unavailable.error(format!("it lacks bucket {bucket} of \"{}\"", table.name));
        let contents = self.store.read(table.id, &[(bucket, head)]).map_err(lacking)?.remove(0);
        let (mut listing, mut with_deletes, mut others) = (Listing::default(), Vec::new(), Vec::new());
        for part in contents.parts().filter(|part| part.live_rows() > 0) {
            let Some(sealed @ PartFile { columns, arrow_bytes, .. }) = part.file() else {
                others.push(part.clone());
                continue;
            };
            let file =
                File { name: parquet_name(&hex(&sealed.hash), sealed.twin.into()), bytes: sealed.length };
            if !folder.has(&file) {
                if folder.copied_bytes > 0 && Instant::now() > self.until {
                    return Ok(None);
                }
                self.copy_sealed(part, sealed, &folder.path_of(&file.name)).await?;
                folder.copied_bytes += file.bytes;
            }
            let (rows, deleted_rows) = (part.stored_rows(), part.stored_rows() - part.live_rows());
            with_deletes.extend((deleted_rows > 0).then(|| (file.name.clone(), part.clone())));
            listing.files.push(DataFile { file, columns, rows, deleted_rows, arrow_bytes });
        }
        if !with_deletes.is_empty() {
            let bytes = spawn_blocking(move || deletes(&with_deletes)).await.map_err(Error::internal)??;
            listing.deletes = Some(folder.add(bytes, &listing).await?);
        }

        let (files, mut written) = mpsc::channel(1);
        let (store, owned) = (self.store.clone(), table.clone());
        let writing = spawn_blocking(move || rewrite(&store, &owned, &others, files));
        while let Some(NewFile { bytes, rows, arrow_bytes }) = written.recv().await {
            self.pace.pay_for(arrow_bytes as usize).await;
            let (file, columns) = (folder.add(bytes, &listing).await?, table.columns.len());
            listing.files.push(DataFile { file, columns, rows, deleted_rows: 0, arrow_bytes });
        }
        writing.await.map_err(Error::internal)??;
        match listing.live_rows() == contents.rows() {
            true => Ok(Some(listing)),
            false => Err(Error::internal("a backup would not keep its bucket's rows")),
        }
    }

    /// The file appears only if its bytes have matched its name.
    async fn copy_sealed(&self, part: &Part, sealed: PartFile, path: &str) -> Result<()> {
        let (mut writer, mut hasher) = (self.repository.writer(path), blake3::Hasher::new());
        let copying = async {
            for start in (0..sealed.length).step_by(READ_BYTES as usize) {
                let (store, part) = (self.store.clone(), part.clone());
                let read = move || store.read_file(&part, start..sealed.length.min(start + READ_BYTES));
                let bytes = spawn_blocking(read).await.map_err(Error::internal)??;
                self.pace.pay_for(bytes.len()).await;
                hasher.update(&bytes);
                writer.put(bytes.into()).await.map_err(|error| self.repository.failure(path, error))?;
            }
            match hasher.finalize().as_bytes().starts_with(&sealed.hash) {
                true => Ok(()),
                false => Err(self.store.report_damage(part)),
            }
        };
        if let Err(error) = copying.await {
            _ = writer.abort().await;
            return Err(error);
        }
        writer
            .shutdown()
            .await
            .map_err(|error| Code::Unavailable.error(format!("cannot write {path}: {error}")))
    }
}

impl Folder<'_> {
    fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    fn has(&self, file: &File) -> bool {
        self.present.get(&file.name) == Some(&file.bytes)
    }

    /// One that an earlier backup wrote, if it is sound and its files are all there.
    async fn whole_listing(&self, prefix: &str) -> Result<Option<(String, Listing)>> {
        for name in self.present.keys().filter(|name| name.starts_with(prefix)) {
            match self.repository.get_json::<Listing>(&self.path_of(name)).await {
                Ok(listing) if listing.all_files().all(|file| self.has(file)) => {
                    return Ok(Some((name.clone(), listing)));
                }
                Err(error) if error.code != Code::DataCorrupted => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    async fn add(&mut self, bytes: Vec<u8>, listing: &Listing) -> Result<File> {
        let hash = hash_of(&bytes);
        let twin = listing.all_files().filter(|file| file.name.starts_with(&hash)).count();
        let file = File { name: parquet_name(&hash, twin), bytes: bytes.len() as u64 };
        if !self.has(&file) {
            self.repository.put(&self.path_of(&file.name), bytes).await?;
            self.copied_bytes += file.bytes;
        }
        Ok(file)
    }
}

/// Blocks. It ends early if nobody takes the files.
fn rewrite(store: &Store, table: &Table, parts: &[Part], files: mpsc::Sender<NewFile>) -> Result<()> {
    let fields = table.columns.iter().enumerate();
    let fields =
        fields.map(|(position, column)| Field::new(format!("c{position}"), column.kind.arrow(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let mut batches = parts.iter().flat_map(|part| store.read_live_rows(part)).peekable();
    while batches.peek().is_some() {
        let (mut writer, mut rows, mut bytes) = (parquet_writer(&schema)?, 0, 0);
        while bytes < NEW_FILE_BYTES
            && let Some(batch) = batches.next()
        {
            let columns = table.conform(&batch?)?.columns().to_vec();
            rows += columns[0].len() as u64;
            bytes += columns.iter().map(arrow_bytes).sum::<u64>();
            write(&mut writer, &schema, columns)?;
        }
        let file = NewFile { bytes: writer.into_inner().map_err(Error::internal)?, rows, arrow_bytes: bytes };
        if rows > 0 && files.blocking_send(file).is_err() {
            break;
        }
    }
    Ok(())
}

/// The positions of the parts' deleted rows, each beside its file's name, as Parquet.
fn deletes(parts: &[(String, Part)]) -> Result<Vec<u8>> {
    let fields = [Field::new("file", DataType::Utf8, false), Field::new("position", DataType::Int64, false)];
    let schema = Arc::new(Schema::new(fields.to_vec()));
    let mut writer = parquet_writer(&schema)?;
    for (name, part) in parts {
        let mut deleted = part.deleted_rows().map(i64::from).peekable();
        while deleted.peek().is_some() {
            let positions =
                Int64Array::from_iter_values(Vec::from_iter(deleted.by_ref().take(POSITIONS_PER_BATCH)));
            let names = StringArray::from_iter_values(std::iter::repeat_n(name, positions.len()));
            write(&mut writer, &schema, vec![Arc::new(names), Arc::new(positions)])?;
        }
    }
    writer.into_inner().map_err(Error::internal)
}

/// Without Arrow's own schema, so that every reader finds the same types in it as in a sealed file.
fn parquet_writer(schema: &SchemaRef) -> Result<ArrowWriter<Vec<u8>>> {
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let options =
        ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options).map_err(Error::internal)
}

fn write(writer: &mut ArrowWriter<Vec<u8>>, schema: &SchemaRef, columns: Vec<ArrayRef>) -> Result<()> {
    let batch = RecordBatch::try_new(schema.clone(), columns).map_err(Error::internal)?;
    writer.write(&batch).map_err(Error::internal)
}

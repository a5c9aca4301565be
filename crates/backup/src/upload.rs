//! Copies one bucket from a worker to the location.
//!
//! Its sealed Parquet files go as they are, unless they are there already. The rest of its live rows, which are the
//! tail's and those of files too small for Parquet, are written as new files, and so are its markers. The listing comes
//! last.
//!
//! A file counts as there only once a backup has written it or found that it matches its name, and it has not changed since.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use berth_objects::failure::of_writer;
use berth_protocol::backups::{BackedUp, Job, Progress};
use berth_storage::segment::{self, GROUP_BYTES_MAX, arrow_bytes};
use berth_storage::{Part, PartFile, Store};
use berth_types::{Bucket, Code, Column, Error, Head, ReplicaKey, Result, Table};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::spawn_blocking;

use crate::allowance::Allowance;
use crate::format::{Content, DataFile, File, Listing, hash_of, hex, json, listing_prefix, parquet_name};
use crate::notes::{Notes, verified_path};
use crate::repository::{Repository, Stat};

const READ_BYTES: u64 = 1 << 20;
/// As Arrow. A new file is held in memory until it is whole, since its name is its hash.
const NEW_FILE_BYTES: u64 = 32 << 20;
const POSITIONS_PER_BATCH: usize = 64 << 10;
/// By then a backup has ended, or another worker has finished the bucket.
const FINDINGS_KEPT_FOR: Duration = Duration::from_secs(3600);
const SEAL_POLL: Duration = Duration::from_millis(50);

pub(crate) struct Upload {
    pub allowance: Allowance,
    pub findings: Arc<Findings>,
    pub store: Arc<Store>,
    pub repository: Repository,
    pub job: Job,
    pub until: Instant,
    pub pace: Pace,
    pub verifies: bool,
    pub purges: u32,
    pub generations: BTreeMap<Bucket, u32>,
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

/// Which files were sound, kept between the calls about one bucket. By backup and folder.
#[derive(Default)]
pub(crate) struct Findings(parking_lot::Mutex<HashMap<(String, String), (Instant, Soundness)>>);

/// By the file's name.
type Soundness = BTreeMap<String, bool>;

impl Findings {
    fn take(&self, key: &(String, String)) -> Soundness {
        self.0.lock().remove(key).map(|(_, found)| found).unwrap_or_default()
    }

    fn keep(&self, key: (String, String), found: Soundness) {
        let mut all = self.0.lock();
        all.retain(|_, (since, _)| since.elapsed() < FINDINGS_KEPT_FOR);
        all.insert(key, (Instant::now(), found));
    }
}

/// One bucket's folder in the location.
struct Folder<'a> {
    repository: &'a Repository,
    path: String,
    present: BTreeMap<String, Stat>,
    notes: Notes,
    found: Soundness,
    until: Instant,
    copied_bytes: u64,
    checked_bytes: u64,
}

/// Rows as a Parquet file.
struct NewFile {
    bytes: Vec<u8>,
    columns: usize,
    rows: u64,
    arrow_bytes: u64,
}

impl Upload {
    pub async fn bucket(&self, bucket: Bucket, head: Head) -> Result<Progress<BackedUp>> {
        let (repository, until, copied_bytes, checked_bytes) = (&self.repository, self.until, 0, 0);
        if Instant::now() > until {
            return Ok(Progress { copied_bytes, checked_bytes, done: None });
        }
        let path = format!("{}/{bucket}", self.job.folder);
        let mut notes = Notes::read(repository, &path).await?;
        let (mut present, key) = (repository.files(&path).await?, (self.job.backup.clone(), path.clone()));
        present.retain(|name, _| !notes.doomed.contains(name));
        notes.verified.retain(|_, _| !self.verifies);
        notes.forget_outdated(&present);
        let found = self.findings.take(&key);
        let mut folder =
            Folder { repository, path, present, notes, found, until, copied_bytes, checked_bytes };
        let listed = self.listing(bucket, head, &mut folder).await;
        match listed {
            Ok(Some(_)) => folder.note_findings().await?,
            _ => self.findings.keep(key, folder.found),
        }
        let done = listed?.map(|(name, listing)| BackedUp {
            listing: name,
            rows: listing.live_rows(),
            file_bytes: listing.all_files().map(|file| file.bytes).sum(),
            markers: listing.markers.iter().map(|data| data.rows).sum(),
        });
        Ok(Progress { copied_bytes: folder.copied_bytes, checked_bytes: folder.checked_bytes, done })
    }

    /// With its name. One that an earlier backup wrote will do, if it and all its files are sound. None if the call's
    /// time ran out.
    async fn listing(
        &self,
        bucket: Bucket,
        head: Head,
        folder: &mut Folder<'_>,
    ) -> Result<Option<(String, Listing)>> {
        let prefix = listing_prefix(&self.job.table, head, self.purges);
        'earlier: for name in
            Vec::from_iter(folder.present.keys().filter(|it| it.starts_with(&prefix)).cloned())
        {
            let listing = match self.repository.get_json::<Listing>(&folder.path_of(&name)).await {
                Err(error) if error.code == Code::DataCorrupted => continue,
                read => read?,
            };
            for file in listing.all_files() {
                if folder.must_pause_before(file) {
                    return Ok(None);
                }
                if !folder.has(file).await? {
                    continue 'earlier;
                }
            }
            return Ok(Some((name, listing)));
        }
        self.await_purge(bucket).await?;
        let Some(listing) = self.copy(bucket, head, folder).await? else { return Ok(None) };
        let bytes = json(&listing);
        let name = folder.notes.free_name(format!("{prefix}{}.json", hash_of(&bytes)));
        folder.copied_bytes += bytes.len() as u64;
        self.repository.put(&folder.path_of(&name), bytes).await?;
        Ok(Some((name, listing)))
    }

    /// Until it has installed the files of the last purge, a replica has the erased rows. It then leaves the bucket to its peers.
    async fn await_purge(&self, bucket: Bucket) -> Result<()> {
        let Some(&generation) = self.generations.get(&bucket) else { return Ok(()) };
        let (store, key) = (self.store.clone(), ReplicaKey { table: self.job.table.id, bucket });
        while store.generation(key) < generation {
            if Instant::now() > self.until {
                let name = &self.job.table.name;
                return Err(
                    Code::Unavailable.error(format!("it has yet to purge bucket {bucket} of \"{name}\""))
                );
            }
            tokio::time::sleep(SEAL_POLL).await;
        }
        spawn_blocking(move || store.derive([key])).await.map_err(Error::internal)
    }

    /// None if the call's time ran out.
    async fn copy(&self, bucket: Bucket, head: Head, folder: &mut Folder<'_>) -> Result<Option<Listing>> {
        let table = &self.job.table;
        let lacking = |_| Code::Unavailable.error(format!("it lacks bucket {bucket} of \"{}\"", table.name));
        let (store, key) = (self.store.clone(), ReplicaKey { table: table.id, bucket });
        let generation = self.generations.get(&bucket).copied();
        let read = move || match generation.and_then(|it| store.read_since_seal(key, head, it)) {
            Some(contents) => Ok((contents, true)),
            None => {
                store.read(key.table, &[(bucket, head)]).map(|mut all| (all.remove(0), generation.is_none()))
            }
        };
        let (contents, is_purged) = spawn_blocking(read).await.map_err(Error::internal)?.map_err(lacking)?;
        let (mut listing, mut with_deletes, mut others) = (Listing::default(), Vec::new(), Vec::new());
        for part in contents.parts().filter(|part| part.live_rows() > 0) {
            // Of a file from before the last purge, only the live rows may go.
            let whole = part.file().filter(|_| is_purged || part.live_rows() == part.stored_rows());
            let Some(sealed @ PartFile { columns, arrow_bytes, .. }) = whole else {
                others.push(part.clone());
                continue;
            };
            let name = folder.notes.free_name(parquet_name(&hex(&sealed.hash), sealed.twin.into()));
            let file = File { name, bytes: sealed.length };
            if folder.must_pause_before(&file) {
                return Ok(None);
            }
            if !folder.has(&file).await? {
                self.copy_sealed(part, sealed, &folder.path_of(&file.name)).await?;
                folder.note_copy(&file);
            }
            let (rows, deleted_rows) = (part.stored_rows(), part.stored_rows() - part.live_rows());
            with_deletes.extend((deleted_rows > 0).then(|| (file.name.clone(), part.clone())));
            listing.files.push(DataFile { file, columns, rows, deleted_rows, arrow_bytes });
        }
        if !with_deletes.is_empty() {
            let store = self.store.clone();
            let bytes =
                spawn_blocking(move || deletes(&store, &with_deletes)).await.map_err(Error::internal)??;
            listing.deletes = Some(folder.add(bytes, &listing).await?);
        }

        self.write_anew(Content::Rows, others, &mut listing, folder).await?;
        self.write_anew(Content::Markers, contents.markers(), &mut listing, folder).await?;
        match listing.live_rows() == contents.rows() {
            true => Ok(Some(listing)),
            false => Err(Error::internal("a backup would not keep its bucket's rows")),
        }
    }

    async fn write_anew(
        &self,
        content: Content,
        parts: Vec<Part>,
        listing: &mut Listing,
        folder: &mut Folder<'_>,
    ) -> Result<()> {
        if parts.is_empty() {
            return Ok(());
        }
        let (store, table) = (self.store.clone(), &self.job.table);
        let column = |at: usize| Column { name: format!("c{at}"), ..table.columns[at].clone() };
        let columns = Vec::from_iter(content.positions(table).into_iter().map(column));
        let _allowed = self.allowance.take(parts.iter().map(|part| part.bytes_with(&columns)).sum()).await;
        let (files, mut written) = mpsc::channel(1);
        let writing = spawn_blocking(move || rewrite(&store, columns, &parts, files));
        while let Some((NewFile { bytes, columns, rows, arrow_bytes }, _is_held)) = written.recv().await {
            self.pace.pay_for(arrow_bytes as usize).await;
            let data = DataFile {
                file: folder.add(bytes, listing).await?,
                columns,
                rows,
                deleted_rows: 0,
                arrow_bytes,
            };
            match content {
                Content::Rows => listing.files.push(data),
                Content::Markers => listing.markers.push(data),
            }
        }
        writing.await.map_err(Error::internal)?
    }

    /// The file appears only if its bytes have matched its name.
    async fn copy_sealed(&self, part: &Part, sealed: PartFile, path: &str) -> Result<()> {
        let (mut writer, mut hasher) = (self.repository.writer(path)?, blake3::Hasher::new());
        let copying = async {
            for start in (0..sealed.length).step_by(READ_BYTES as usize) {
                let (store, part) = (self.store.clone(), part.clone());
                let read = move || store.read_file(&part, start..sealed.length.min(start + READ_BYTES));
                let bytes = spawn_blocking(read).await.map_err(Error::internal)??;
                self.pace.pay_for(bytes.len()).await;
                hasher.update(&bytes);
                writer
                    .put(bytes.into())
                    .await
                    .map_err(|error| self.repository.failure_of_write(path, error))?;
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
        writer.shutdown().await.map_err(|error| self.repository.failure_of_write(path, of_writer(error)))
    }
}

impl Folder<'_> {
    fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    /// Whether the call's time is up, and `file` would take more. Every call does something.
    fn must_pause_before(&self, file: &File) -> bool {
        let has_worked = self.copied_bytes + self.checked_bytes > 0;
        let is_known =
            self.found.get(&file.name) == Some(&true) || self.notes.verified.contains_key(&file.name);
        has_worked && Instant::now() > self.until && !is_known
    }

    async fn has(&mut self, file: &File) -> Result<bool> {
        if self.present.get(&file.name).is_none_or(|stat| stat.bytes != file.bytes) {
            return Ok(false);
        }
        if self.notes.verified.contains_key(&file.name) {
            return Ok(true);
        }
        if !self.found.contains_key(&file.name) {
            let path = self.path_of(&file.name);
            let is_sound = self.repository.is_sound(&path).await?;
            if !is_sound {
                tracing::warn!(path, "a file of an earlier backup is damaged");
            }
            self.found.insert(file.name.clone(), is_sound);
            self.checked_bytes += file.bytes;
        }
        Ok(self.found[&file.name])
    }

    /// So that the next backup need not read them.
    async fn note_findings(&mut self) -> Result<()> {
        if self.found.is_empty() {
            return Ok(());
        }
        for (name, stat) in self.repository.files(&self.path).await? {
            if self.found.get(&name) == Some(&true) {
                self.notes.vouch_for(name, stat);
            }
        }
        self.repository.put(&verified_path(&self.path), json(&self.notes.verified)).await
    }

    fn note_copy(&mut self, file: &File) {
        self.found.insert(file.name.clone(), true);
        self.copied_bytes += file.bytes;
    }

    async fn add(&mut self, bytes: Vec<u8>, listing: &Listing) -> Result<File> {
        let hash = hash_of(&bytes);
        let twin = listing.all_files().filter(|file| file.name.starts_with(&hash)).count();
        let file = File { name: self.notes.free_name(parquet_name(&hash, twin)), bytes: bytes.len() as u64 };
        if !self.has(&file).await? {
            self.repository.put(&self.path_of(&file.name), bytes).await?;
            self.note_copy(&file);
        }
        Ok(file)
    }
}

/// Blocks. It ends early if nobody takes the files, and begins none until the one before has been let go.
fn rewrite(
    store: &Store,
    columns: Vec<Column>,
    parts: &[Part],
    files: mpsc::Sender<(NewFile, oneshot::Sender<()>)>,
) -> Result<()> {
    let table = Table { columns, ..Table::default() };
    let field = |column: &Column| Field::new(&column.name, column.kind.arrow(), true);
    let schema = Arc::new(Schema::new(Vec::from_iter(table.columns.iter().map(field))));
    let hand_over = |bytes, rows, arrow_bytes| {
        let (file, (is_held, let_go)) =
            (NewFile { bytes, columns: table.columns.len(), rows, arrow_bytes }, oneshot::channel());
        files.blocking_send((file, is_held)).map_err(|_| Code::Cancelled.error("the backup has ended"))?;
        _ = let_go.blocking_recv();
        Ok::<_, Error>(())
    };
    let mut batches = parts.iter().flat_map(|part| store.read_live_rows(part, &table.columns)).peekable();
    while batches.peek().is_some() {
        let (mut writer, mut rows, mut bytes) = (parquet_writer(&schema)?, 0, 0);
        while bytes < NEW_FILE_BYTES
            && let Some(batch) = batches.next()
        {
            let batch = batch?;
            let values =
                |(at, column): (usize, &Column)| column.conform(batch.columns().get(at), batch.num_rows());
            let columns = table.columns.iter().enumerate().map(values).collect::<Result<Vec<_>>>()?;
            let batch_bytes = columns.iter().map(arrow_bytes).sum::<u64>();
            if batch_bytes > GROUP_BYTES_MAX {
                // One long row, of which Arrow's writer would make several copies.
                let batch = RecordBatch::try_new(schema.clone(), columns).map_err(Error::internal)?;
                hand_over(segment::encode(&table, &batch)?.into(), batch.num_rows() as u64, batch_bytes)?;
                continue;
            }
            rows += batch.num_rows() as u64;
            bytes += batch_bytes;
            write(&mut writer, &schema, columns)?;
        }
        if rows > 0 {
            hand_over(writer.into_inner().map_err(Error::internal)?, rows, bytes)?;
        }
    }
    Ok(())
}

/// The positions of the parts' deleted rows, each beside its file's name, as Parquet.
fn deletes(store: &Store, parts: &[(String, Part)]) -> Result<Vec<u8>> {
    let fields = [Field::new("file", DataType::Utf8, false), Field::new("position", DataType::Int64, false)];
    let schema = Arc::new(Schema::new(fields.to_vec()));
    let mut writer = parquet_writer(&schema)?;
    for (name, part) in parts {
        let mut deleted = store.deleted_rows(part, 0..u32::MAX)?.into_iter().map(i64::from).peekable();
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

//! A worker's side of an export: one driver's rows, as staged files.

use std::sync::Arc;

use arrow::array::{BinaryArray, RecordBatch};
use arrow::datatypes::Schema;
use berth_types::{Code, Error, Result};
use object_store::buffered::BufWriter;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use tokio::io::AsyncWriteExt;

use super::columns::Columns;
use super::{Compression, ID_KEY, Receipt, Site, receipts_schema};

const FILE_BYTES: usize = 512 << 20;
/// S3 renames by a copy, and copies no more at once.
const REMOTE_FILE_BYTES_MAX: usize = 5_000_000_000;
const ROW_GROUP_BYTES_MIN: usize = 4 << 20;
const ROW_GROUP_BYTES_MAX: usize = 64 << 20;
const UPLOAD_PART_BYTES: usize = 5 << 20;

pub struct Writer {
    site: Site,
    columns: Columns,
    /// Its first partition.
    order: u32,
    row_group_bytes: usize,
    open: Option<Staged>,
    receipts: Vec<Receipt>,
}

struct Staged {
    name: String,
    rows: u64,
    encoder: ArrowWriter<Vec<u8>>,
    /// None once it is being completed.
    upload: Option<BufWriter>,
}

impl Writer {
    /// `destination` is an [`Export`](super::Export)'s. It keeps to about `memory_bytes`.
    pub async fn new(
        destination: &[u8],
        result: &Schema,
        first_partition: u32,
        memory_bytes: usize,
    ) -> Result<Writer> {
        Ok(Writer {
            site: Site::new(postcard::from_bytes(destination).map_err(Error::internal)?).await?,
            columns: Columns::of(result)?,
            order: first_partition,
            row_group_bytes: (memory_bytes / 2).clamp(ROW_GROUP_BYTES_MIN, ROW_GROUP_BYTES_MAX),
            open: None,
            receipts: Vec::new(),
        })
    }

    /// A row group is there twice as it ends, and the one before it may be on its way.
    pub fn held_bytes(&self) -> usize {
        self.open.as_ref().map_or(0, |it| {
            2 * it.encoder.memory_size() + it.encoder.bytes_written().min(2 * UPLOAD_PART_BYTES)
        })
    }

    pub async fn write(&mut self, rows: &RecordBatch) -> Result<()> {
        let mut file = if let Some(file) = self.open.take() { file } else { self.begin_file().await? };
        file.encoder.write(&self.columns.convert(rows)?).map_err(Error::internal)?;
        file.rows += rows.num_rows() as u64;
        if file.encoder.memory_size() >= self.row_group_bytes {
            file.encoder.flush().map_err(Error::internal)?;
        }
        self.send(&mut file).await?;
        match (self.site.is_one_file(), file.encoder.bytes_written()) {
            (true, REMOTE_FILE_BYTES_MAX..) if self.site.destination.place.is_remote() => {
                Err(Code::TooComplex.error(
                    "one file in S3 may have 5 GB: export to a folder, whose name does not end in .parquet",
                ))
            }
            (false, FILE_BYTES..) => self.end_file(file).await,
            _ => {
                self.open = Some(file);
                Ok(())
            }
        }
    }

    /// Gives the receipts. It writes a file even of no rows, if one `is_needed`.
    pub async fn finish(mut self, is_needed: bool) -> Result<RecordBatch> {
        if is_needed && self.open.is_none() && self.receipts.is_empty() {
            self.open = Some(self.begin_file().await?);
        }
        if let Some(file) = self.open.take() {
            self.end_file(file).await?;
        }
        let encoded = self
            .receipts
            .iter()
            .map(postcard::to_stdvec)
            .collect::<Result<Vec<_>, _>>()
            .map_err(Error::internal)?;
        RecordBatch::try_new(receipts_schema(), vec![Arc::new(BinaryArray::from_iter_values(encoded))])
            .map_err(Error::internal)
    }

    async fn begin_file(&mut self) -> Result<Staged> {
        let Site { destination, store, staging, .. } = &self.site;
        self.site.check_begun().await?;
        let properties = WriterProperties::builder().set_compression(match destination.compression {
            Compression::Zstd => basic::Compression::ZSTD(Default::default()),
            Compression::Snappy => basic::Compression::SNAPPY,
            Compression::None => basic::Compression::UNCOMPRESSED,
        });
        let id = KeyValue::new(ID_KEY.into(), destination.staging.clone());
        let options = ArrowWriterOptions::new()
            .with_properties(properties.set_key_value_metadata(Some(vec![id])).build())
            .with_skip_arrow_metadata(true)
            .with_parquet_schema(self.columns.parquet.clone());
        let encoder = ArrowWriter::try_new_with_options(Vec::new(), self.columns.arrow.clone(), options);
        let name = format!("{:032x}", rand::random::<u128>());
        let upload = BufWriter::with_capacity(store.clone(), staging.clone().join(&*name), UPLOAD_PART_BYTES)
            .with_max_concurrency(2);
        Ok(Staged { name, rows: 0, encoder: encoder.map_err(Error::internal)?, upload: Some(upload) })
    }

    async fn send(&mut self, file: &mut Staged) -> Result<()> {
        let mut bytes = bytes::Bytes::from(std::mem::take(file.encoder.inner_mut()));
        while let (Some(upload), length @ 1..) = (&mut file.upload, bytes.len().min(UPLOAD_PART_BYTES)) {
            upload.put(bytes.split_to(length)).await.map_err(|error| self.site.failure(error))?;
        }
        Ok(())
    }

    async fn end_file(&mut self, mut file: Staged) -> Result<()> {
        file.encoder.finish().map_err(Error::internal)?;
        self.send(&mut file).await?;
        let completed = file.upload.take().expect("it is completed once").shutdown().await;
        let completed = completed.map_err(berth_objects::failure::of_writer);
        self.site.check_created(&self.site.staging.clone().join(&*file.name), completed).await?;
        let order = (self.order, self.receipts.len() as u32);
        self.receipts.push(Receipt { order, name: file.name.clone(), rows: file.rows });
        Ok(())
    }
}

/// S3 would keep the parts, unseen and paid for.
impl Drop for Staged {
    fn drop(&mut self) {
        if let Some(mut upload) = self.upload.take() {
            tokio::spawn(async move { upload.abort().await });
        }
    }
}

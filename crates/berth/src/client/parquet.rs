//! Loading Parquet files, a row group at a time.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ::arrow::datatypes::{DataType, FieldRef, Schema, TimeUnit};
use anyhow::{Context, Result};
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;

use super::arrow::{self, Emit};
use super::{Destination, Session};

const BATCH_ROWS: usize = 32_768;
/// Bounds the footers that are in memory at once.
pub const FILES_AT_ONCE: usize = 256;

#[derive(Clone)]
struct Source {
    /// As the user knows it, where `path` may be that of a copy.
    name: String,
    path: PathBuf,
    footer: ArrowReaderMetadata,
}

/// Neighbouring files with one schema share a stream, so that small files are read side by side too.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    files: &[(&str, PathBuf)],
    progress: &ProgressBar,
) -> Result<u64> {
    let open = |(name, path): &(&str, PathBuf)| {
        Source::open(name, path).with_context(|| format!("{name} is truncated, or is no Parquet file"))
    };
    let sources = files.iter().map(open).collect::<Result<Vec<_>>>()?;
    let mut rows = 0;
    for alike in sources.chunk_by(|one, other| one.footer.schema().fields() == other.footer.schema().fields())
    {
        let groups_of = |source: &Source| 0..source.footer.metadata().num_row_groups();
        let parts: Vec<_> =
            alike.iter().flat_map(|source| groups_of(source).map(|group| (source.clone(), group))).collect();
        let (count, progress) = (parts.len(), progress.clone());
        let read = move |part: usize, emit: Emit| {
            let (source, group) = &parts[part];
            source.read(*group, emit, &progress).with_context(|| format!("{} is damaged", source.name))
        };
        let others =
            if alike.len() > 1 { format!(" and {} more like it", alike.len() - 1) } else { String::new() };
        rows += arrow::copy(session, destination, alike[0].footer.schema().clone(), count, read)
            .await
            .with_context(|| format!("cannot load {}{others}", alike[0].name))?;
    }
    Ok(rows)
}

/// By Parquet's own types: the writer's Arrow schema may ask for dictionaries. But only that has the unit of a duration.
pub fn footer(path: &Path) -> Result<ArrowReaderMetadata> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let footer = ArrowReaderMetadata::load(&File::open(path)?, options.clone())?;
    let (leaves, mut fields) = (footer.parquet_schema(), footer.schema().fields().to_vec());
    // As nanoseconds, which is how they would be read, times outside the years 1677 to 2262 wrap around.
    for leaf in (0..leaves.num_columns()).filter(|leaf| leaves.column(*leaf).physical_type() == Type::INT96) {
        let field = &mut fields[leaves.get_column_root_idx(leaf)];
        *field = in_microseconds(field);
    }
    if let Ok(written) = ArrowReaderMetadata::try_new(footer.metadata().clone(), ArrowReaderOptions::new()) {
        for (field, written) in fields.iter_mut().zip(written.schema().fields()) {
            if matches!(written.data_type(), DataType::Duration(_)) {
                *field = Arc::new(field.as_ref().clone().with_data_type(written.data_type().clone()));
            }
        }
    }
    if fields[..] == footer.schema().fields()[..] {
        return Ok(footer);
    }
    Ok(ArrowReaderMetadata::try_new(
        footer.metadata().clone(),
        options.with_schema(Arc::new(Schema::new(fields))),
    )?)
}

fn in_microseconds(field: &FieldRef) -> FieldRef {
    let kind = match field.data_type() {
        DataType::Timestamp(..) => DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::List(item) => DataType::List(in_microseconds(item)),
        other => other.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(kind))
}

impl Source {
    fn open(name: &str, path: &Path) -> Result<Source> {
        Ok(Source { name: name.into(), path: path.into(), footer: footer(path)? })
    }

    fn read(&self, group: usize, emit: Emit, progress: &ProgressBar) -> Result<()> {
        let batches =
            ParquetRecordBatchReaderBuilder::new_with_metadata(File::open(&self.path)?, self.footer.clone())
                .with_row_groups(vec![group])
                .with_batch_size(BATCH_ROWS)
                .build()?;
        let (promised, mut rows) = (self.footer.metadata().row_group(group), 0);
        for batch in batches {
            let batch = batch?;
            rows += batch.num_rows() as i64;
            emit(batch)?;
        }
        anyhow::ensure!(
            rows == promised.num_rows(),
            "a row group has {rows} of its {} rows",
            promised.num_rows()
        );
        progress.inc(promised.compressed_size().try_into()?);
        Ok(())
    }
}

//! Loading Parquet files, a row group at a time.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ::arrow::array::{ArrayRef, AsArray, RecordBatch};
use ::arrow::compute::cast;
use ::arrow::datatypes::{DataType, Schema, SchemaRef};
use anyhow::{Context, Result, ensure};
use berth_lake::formats::folders::Rival;
use berth_lake::formats::names::Names;
use berth_lake::formats::options::Options;
use berth_lake::formats::parquet::{Conversion, Footer, unshared_bytes, without_views};
use berth_lake::formats::spelling::Class;
use indicatif::ProgressBar;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::basic::Type as Physical;
use parquet::column::page::{Page, PageReader};
use parquet::file::serialized_reader::SerializedPageReader;
use tokio_postgres::types::Type;

use super::arrow::{self, Emit};
use super::{Destination, Session, column_list, sources};

const BATCH_ROWS_MAX: usize = 32_768;
const BATCH_BYTES_MAX: usize = 32 << 20;
const VIEW_BYTES: usize = 16;
/// Bounds the footers that are in memory at once.
pub const FILES_AT_ONCE: usize = 256;

#[derive(Clone)]
struct Source {
    /// As the user knows it, where `path` may be that of a copy.
    name: String,
    path: PathBuf,
    footer: ArrowReaderMetadata,
    of_views: ArrowReaderMetadata,
    conversions: Arc<[Conversion]>,
    /// Of what is sent.
    schema: SchemaRef,
    /// Each with its position in that, and its column's class.
    rivals: Arc<[(usize, Class, Rival)]>,
}

/// Those of a table that is made from the file.
pub fn columns(path: &Path, options: &Options) -> Result<Vec<(String, DataType)>> {
    let conversions = Conversion::all(&Footer::of(&File::open(path)?)?, None, options)?;
    conversions.iter().map(|it| Ok((it.field.name().clone(), it.column_type()?))).collect()
}

/// Neighbouring files with one schema share a stream, so that small files are read side by side too.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    files: &[(&sources::Source, PathBuf)],
    columns: &[(String, Type)],
    options: &Options,
    progress: &ProgressBar,
) -> Result<u64> {
    let open = |(input, path): &(&sources::Source, PathBuf)| {
        let name = &input.name;
        let footer = Footer::of(&File::open(path)?)
            .with_context(|| format!("{name} is truncated, or is no Parquet file"))?;
        Source::new(input, path, footer, columns, options).with_context(|| format!("cannot load {name}"))
    };
    let sources = files.iter().map(open).collect::<Result<Vec<_>>>()?;
    let mut rows = 0;
    for alike in sources.chunk_by(|one, other| one.schema == other.schema) {
        let groups_of = |source: &Source| 0..source.footer.metadata().num_row_groups();
        let parts: Vec<_> =
            alike.iter().flat_map(|source| groups_of(source).map(|group| (source.clone(), group))).collect();
        let (count, progress) = (parts.len(), progress.clone());
        let read = move |part: usize, emit: Emit| {
            let (source, group) = &parts[part];
            source.read(*group, emit, &progress)
        };
        let others =
            if alike.len() > 1 { format!(" and {} more like it", alike.len() - 1) } else { String::new() };
        let names = columns.iter().map(|(name, _)| name.clone());
        let given = Vec::from_iter(names.filter(|name| alike[0].schema.column_with_name(name).is_some()));
        // An upsert would put a default in the place of a stored value.
        let only_inserts = !destination.upserts() && destination.mode != Some("delete");
        let list = if only_inserts && !given.is_empty() { column_list(&given) } else { String::new() };
        rows += arrow::copy(session, destination, &list, alike[0].schema.clone(), count, read)
            .await
            .with_context(|| format!("cannot load {}{others}", alike[0].name))?;
    }
    Ok(rows)
}

impl Source {
    fn new(
        input: &sources::Source,
        path: &Path,
        footer: Footer,
        columns: &[(String, Type)],
        options: &Options,
    ) -> Result<Source> {
        let names = Names::from_iter(columns.iter().map(|(name, _)| name));
        let conversions: Arc<[_]> = Conversion::all(&footer, Some(columns), options)?.into();
        ensure!(!conversions.is_empty(), "it has no column to load");
        let own = Vec::from_iter(conversions.iter().map(|it| it.field.name()));
        names.check_one_column_each(&own)?;
        // The coordinator refuses one that is left over.
        let meant = |(found, name): (Option<usize>, &&String)| {
            found.map(|at| &names[at]).or_else(|| names.closest(name)).unwrap_or(name).clone()
        };
        let given = Vec::from_iter(names.matched(&own).into_iter().zip(&own).map(meant));
        input.check_partitions(&names, &given, options)?;
        let class = |at: usize| {
            columns.iter().find(|it| it.0 == given[at]).map_or(Class::Text, |it| Class::of(&it.1))
        };
        let rivals = Rival::all(&own, &input.name, &names, options).into_iter();
        let rivals = rivals.map(|(at, rival)| (at, class(at), rival)).collect();
        let fields = conversions.iter().zip(given).map(|(it, name)| it.field.clone().with_name(name));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        Ok(Source {
            name: input.name.clone(),
            path: path.into(),
            of_views: footer.reader_of_views()?,
            footer: footer.reader,
            conversions,
            schema,
            rivals,
        })
    }

    fn all_values(&self, position: usize) -> Result<impl Iterator<Item = Result<ArrayRef>>> {
        let wanted = ProjectionMask::roots(self.footer.parquet_schema(), [position]);
        Ok(self
            .reader(&self.of_views)?
            .with_projection(wanted)
            .build()?
            .map(|batch| Ok(batch?.column(0).clone())))
    }

    fn reader(&self, footer: &ArrowReaderMetadata) -> Result<ParquetRecordBatchReaderBuilder<File>> {
        Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(File::open(&self.path)?, footer.clone()))
    }

    /// How many rows fit a batch: by what the file holds, and if every row has the longest value of each dictionary.
    fn batch_rows(&self, group: usize, wanted: &ProjectionMask) -> Result<[usize; 2]> {
        let (group, file) = (self.footer.metadata().row_group(group), Arc::new(File::open(&self.path)?));
        let (rows, mut least, mut most) = (usize::try_from(group.num_rows())?, 0usize, 0usize);
        for (_, chunk) in group.columns().iter().enumerate().filter(|(leaf, _)| wanted.leaf_included(*leaf)) {
            let mut longest = 0;
            if chunk.column_type() == Physical::BYTE_ARRAY
                && let Some(Page::DictionaryPage { buf, .. }) =
                    SerializedPageReader::new(file.clone(), chunk, rows, None)?.get_next_page()?
            {
                longest = longest_value(&buf);
            }
            let (values, stored) =
                (usize::try_from(chunk.num_values())?, chunk.uncompressed_size().try_into()?);
            least = least.saturating_add(longest.min(VIEW_BYTES).saturating_mul(values).max(stored));
            most = most.saturating_add(longest.saturating_mul(values).max(stored));
        }
        Ok([least, most]
            .map(|bytes| (BATCH_BYTES_MAX / (bytes / rows.max(1)).max(1)).clamp(1, BATCH_ROWS_MAX)))
    }

    fn read(&self, group: usize, emit: Emit, progress: &ProgressBar) -> Result<()> {
        let damaged = || format!("{} is damaged", self.name);
        let wanted = ProjectionMask::roots(
            self.footer.parquet_schema(),
            self.conversions.iter().map(|it| it.position),
        );
        let [batch_rows, safe_rows] = self.batch_rows(group, &wanted).with_context(damaged)?;
        // Views cost one more copy of every text.
        let as_views = safe_rows < batch_rows;
        let batches = self
            .reader(if as_views { &self.of_views } else { &self.footer })?
            .with_row_groups(vec![group])
            .with_projection(wanted)
            .with_batch_size(batch_rows)
            .build()
            .with_context(damaged)?;
        let (promised, mut rows) = (self.footer.metadata().row_group(group), 0);
        for batch in batches {
            let batch = batch.with_context(damaged)?;
            rows += batch.num_rows() as i64;
            match as_views {
                true => self.emit_in_halves(&batch, emit)?,
                false => emit(self.converted(batch.columns())?)?,
            }
        }
        ensure!(
            rows == promised.num_rows(),
            "{}: a row group has {rows} of its {} rows",
            damaged(),
            promised.num_rows()
        );
        progress.inc(promised.compressed_size().try_into()?);
        Ok(())
    }

    fn emit_in_halves(&self, views: &RecordBatch, emit: Emit) -> Result<()> {
        let (rows, bytes) = (views.num_rows(), views.columns().iter().map(unshared_bytes).sum::<usize>());
        if bytes > BATCH_BYTES_MAX && rows > 1 {
            self.emit_in_halves(&views.slice(0, rows / 2), emit)?;
            return self.emit_in_halves(&views.slice(rows / 2, rows - rows / 2), emit);
        }
        emit(self.converted(&views.columns().iter().map(without_views).collect::<Result<Vec<_>>>()?)?)
    }

    fn converted(&self, read: &[ArrayRef]) -> Result<RecordBatch> {
        let columns = self.conversions.iter().zip(read).map(|(conversion, values)| {
            conversion
                .settle_dates(values, || self.all_values(conversion.position))
                .and_then(|()| conversion.apply(values))
                .with_context(|| format!("{}, column {}", self.name, conversion.field.name()))
        });
        let batch = RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_>>()?)?;
        for (at, class, rival) in &*self.rivals {
            let texts = cast(batch.column(*at), &DataType::Utf8View)?;
            let agreed = texts.as_string_view().iter().try_for_each(|text| rival.check(*class, text));
            agreed.with_context(|| self.name.clone())?;
        }
        Ok(batch)
    }
}

/// In a page of a dictionary, each follows its length.
fn longest_value(mut page: &[u8]) -> usize {
    let lengths = std::iter::from_fn(|| {
        let (length, rest) = page.split_first_chunk()?;
        let length = u32::from_le_bytes(*length) as usize;
        page = rest.get(length..)?;
        Some(length)
    });
    lengths.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use ::arrow::array::StringArray;
    use parquet::arrow::ArrowWriter;

    use super::*;

    #[test]
    fn one_long_value_does_not_make_every_batch_small() -> Result<()> {
        let long = "x".repeat(1 << 20);
        let texts = StringArray::from_iter_values([&*long].into_iter().chain(["y"; 9_999]));
        let (batch, file) =
            (RecordBatch::try_from_iter([("a", Arc::new(texts) as _)])?, tempfile::NamedTempFile::new()?);
        let mut writer = ArrowWriter::try_new(file.as_file(), batch.schema(), None)?;
        writer.write(&batch)?;
        writer.close()?;
        let footer = Footer::of(file.as_file())?;
        let conversions: Arc<[_]> =
            Conversion::all(&footer, None, &Options::of_sql(&Default::default())?)?.into();
        let source = Source {
            name: String::new(),
            path: file.path().into(),
            of_views: footer.reader_of_views()?,
            footer: footer.reader,
            schema: Arc::new(Schema::new(vec![conversions[0].field.clone()])),
            conversions,
            rivals: Arc::default(),
        };
        let mut sizes = Vec::new();
        let mut emit = |batch: RecordBatch| {
            sizes.push(batch.num_rows());
            Ok(())
        };
        source.read(0, &mut emit, &ProgressBar::hidden())?;
        assert_eq!(sizes, [10_000]);
        Ok(())
    }
}

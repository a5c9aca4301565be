//! Writes the workload as files, for engines other than Berth.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use arrow::array::RecordBatch;
use berth_freight::{Layout, Table};
use berth_history::{Expected, Partial, Question, SHAPES};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::data::{Data, Name};

const PARTS_PER_FILE: usize = 8;
/// History's files have these batches of its feed, and so many variants of each shape.
const BATCHES: [i64; 2] = [0, 1];
const VARIANTS: u64 = 30;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    data: Data,
    /// Gets workload.json, and a folder of Parquet files for each table.
    #[arg(long)]
    dir: PathBuf,
}

pub fn generate(options: &Options) -> Result<()> {
    let (data, tables) = (options.data, options.data.tables());
    for table in &tables {
        let dir = options.dir.join(table.name);
        if dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        fs::create_dir_all(&dir)?;
        Vec::from_iter(data.parts(table)).par_chunks(PARTS_PER_FILE).try_for_each(|parts| {
            let path = dir.join(format!("{:06}.parquet", parts[0]));
            write(&path, table, parts.iter().map(|&part| data.part(table, part)))
        })?;
    }
    let queries = match data.workload {
        Name::Freight => freight_queries(data),
        Name::History => {
            let path = options.dir.join(tables[0].name).join("feed.parquet");
            write(&path, &tables[0], BATCHES.map(|batch| data.history().batch(batch)))?;
            history_queries(data)?
        }
    };
    let tables: Vec<_> = tables.iter().map(describe).collect();
    let workload = json!({ "scale": data.scale, "seed": data.seed, "tables": tables, "queries": queries });
    Ok(fs::write(options.dir.join("workload.json"), workload.to_string())?)
}

fn write(path: &Path, table: &Table, batches: impl IntoIterator<Item = RecordBatch>) -> Result<()> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(File::create(path)?, table.schema.clone(), Some(properties))?;
    batches.into_iter().try_for_each(|batch| writer.write(&batch))?;
    writer.close()?;
    Ok(())
}

fn freight_queries(data: Data) -> Vec<Value> {
    let list = |query: &berth_freight::Query| {
        let (class, variants) = (query.class.name(), query.variants(&data.freight()));
        json!({ "name": query.name, "class": class, "weight": query.weight, "variants": variants })
    };
    berth_freight::queries().iter().map(list).collect()
}

/// With the answers that the generator expects, so that they can be held against another engine's.
fn history_queries(data: Data) -> Result<Vec<Value>> {
    let generator = data.history();
    let variants =
        |shape| (0..VARIANTS).map(move |bits| Question::fresh(&generator, shape, bits, BATCHES[1]));
    let questions: Vec<Question> = (0..SHAPES.len()).flat_map(variants).collect();
    let whole = Partial::of(&generator, &questions, data.parts(&data.tables()[0]), &BATCHES);
    let expected = Expected::new(&generator, vec![whole], &BATCHES).map_err(|why| anyhow!(why))?;
    let list = |(shape, number): (&berth_history::Shape, usize)| {
        let (sql, answers): (Vec<_>, Vec<_>) = variants(number)
            .map(|question| (question.sql(&generator), expected.answer(question, &BATCHES)))
            .unzip();
        json!({ "name": shape.name, "class": shape.class, "weight": shape.weight, "variants": sql, "answers": answers })
    };
    Ok(SHAPES.iter().zip(0..).map(list).collect())
}

fn describe(table: &Table) -> Value {
    let (bucket_by, sort_by) = match table.layout {
        Layout::Replicated => (None, None),
        Layout::Bucketed { by, sort_by, .. } => (Some(by), sort_by),
    };
    json!({ "name": table.name, "columns": table.columns_sql(), "bucket_by": bucket_by, "sort_by": sort_by })
}

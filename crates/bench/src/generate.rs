//! Writes the workload as files, for engines other than Berth.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::Result;
use berth_freight::{Layout, Table, queries, tables};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::Data;

const PARTS_PER_FILE: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    data: Data,
    /// Gets workload.json, and a folder of Parquet files for each table.
    #[arg(long)]
    dir: PathBuf,
}

pub fn generate(options: &Options) -> Result<()> {
    let generator = options.data.generator();
    for table in tables() {
        let dir = options.dir.join(table.name);
        if dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        fs::create_dir_all(&dir)?;
        let parts: Vec<usize> = (0..generator.parts(&table)).collect();
        parts.par_chunks(PARTS_PER_FILE).try_for_each(|parts| -> Result<()> {
            let file = File::create(dir.join(format!("{:06}.parquet", parts[0])))?;
            let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
            let mut writer = ArrowWriter::try_new(file, table.schema.clone(), Some(properties))?;
            for &part in parts {
                writer.write(&generator.part(&table, part))?;
            }
            writer.close()?;
            Ok(())
        })?;
    }
    let list = |query: &berth_freight::Query| {
        let (class, variants) = (query.class.name(), query.variants(&generator));
        json!({ "name": query.name, "class": class, "weight": query.weight, "variants": variants })
    };
    let workload = json!({
        "scale": options.data.scale,
        "seed": options.data.seed,
        "tables": tables().iter().map(describe).collect::<Vec<_>>(),
        "queries": queries().iter().map(list).collect::<Vec<_>>(),
    });
    Ok(fs::write(options.dir.join("workload.json"), workload.to_string())?)
}

fn describe(table: &Table) -> Value {
    let (bucket_by, sort_by) = match table.layout {
        Layout::Replicated => (None, None),
        Layout::Bucketed { by, sort_by, .. } => (Some(by), sort_by),
    };
    json!({ "name": table.name, "columns": table.columns_sql(), "bucket_by": bucket_by, "sort_by": sort_by })
}

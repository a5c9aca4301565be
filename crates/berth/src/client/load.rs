//! `berth load`: every file in one transaction.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use super::{Destination, Session, Target, csv, parquet, readable};

#[derive(clap::Args)]
#[group(id = "load")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// As it would be written in SQL. Columns of Parquet files, and of CSV files with a header, go by name
    #[arg(long)]
    table: String,
    /// Parquet or CSV files. Upserts and deletes take effect in this order
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// What to do with each row. An upsert replaces the row with its primary key, and a delete has only that key
    #[arg(long, value_parser = ["insert", "upsert", "delete"])]
    mode: Option<String>,
    /// The files are a change feed, whose column of this name says what to do: I or U to upsert, D to delete
    #[arg(long, value_name = "COLUMN", conflicts_with = "mode")]
    operation: Option<String>,
    /// A name for this load. If it is repeated under the same name, as after a crash, it commits only once
    #[arg(long)]
    label: Option<String>,
    #[command(flatten)]
    csv: csv::Options,
}

struct Input<'a> {
    path: &'a Path,
    is_parquet: bool,
    bytes: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let inspect = |path| inspect(path).with_context(|| format!("cannot read {}", Path::display(path)));
    let inputs = args.files.iter().map(PathBuf::as_path).map(inspect).collect::<Result<Vec<_>>>()?;
    let session = Session::open(&args.target.url).await?;
    let progress =
        progress_bar(&args.table, inputs.iter().map(|input| input.bytes).sum(), "{binary_bytes_per_sec}");
    let rows = stage(&session, &args, &inputs, &progress)
        .await
        .map_err(|error| anyhow!("{error:#}. Nothing was loaded"))?;
    progress.set_message("committing");
    session.client.batch_execute("COMMIT").await.map_err(|error| match error.as_db_error() {
        Some(_) => readable(error),
        None if args.label.is_some() => {
            anyhow!("{error} during the commit, so its outcome is unknown: load again with the same label")
        }
        None => anyhow!(
            "{error} during the commit, so its outcome is unknown: check the table before loading again"
        ),
    })?;
    progress.finish_and_clear();
    if let Some(label) = args.label.filter(|_| rows == 0) {
        println!("Nothing new was loaded: a load with the label {label} has been committed.");
        return Ok(());
    }
    println!("Loaded {} rows into {} in {:.1?}.", HumanCount(rows), args.table, began.elapsed());
    Ok(())
}

fn inspect(path: &Path) -> Result<Input<'_>> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    ensure!(
        metadata.is_file(),
        "it is no regular file; to load from a pipe, use COPY ... FROM STDIN in psql"
    );
    let mut start = Vec::new();
    file.take(4).read_to_end(&mut start)?;
    ensure!(!start.starts_with(b"\x1f\x8b"), "it is compressed with gzip: unpack it first");
    let is_parquet = match path.extension().and_then(|extension| extension.to_str()) {
        Some("parquet") => true,
        Some("csv") => false,
        _ => start == b"PAR1",
    };
    Ok(Input { path, is_parquet, bytes: metadata.len() })
}

async fn stage(session: &Session, args: &Args, inputs: &[Input<'_>], progress: &ProgressBar) -> Result<u64> {
    let (mode, operation, label) = (args.mode.as_deref(), args.operation.as_deref(), args.label.as_deref());
    let destination = Destination { table: &args.table, mode, operation, label };
    session.execute("BEGIN").await?;
    let mut rows = 0;
    for alike in inputs.chunk_by(|one, other| one.is_parquet && other.is_parquet) {
        let paths = Vec::from_iter(alike.iter().map(|input| input.path));
        if alike[0].is_parquet {
            for some in paths.chunks(parquet::FILES_AT_ONCE) {
                rows += parquet::copy(session, destination, some, progress).await?;
            }
        } else {
            let copied = csv::copy(session, destination, paths[0], &args.csv, progress).await;
            rows += copied.with_context(|| format!("cannot load {}", paths[0].display()))?;
        }
    }
    Ok(rows)
}

/// Drawn on a terminal only. `rate` is a piece of an indicatif template.
pub fn progress_bar(label: &str, length: u64, rate: &str) -> ProgressBar {
    let template = format!("{{prefix}} {{wide_bar}} {{percent}}% {rate} {{eta}} {{msg}}");
    let style = ProgressStyle::with_template(&template).expect("a valid template");
    ProgressBar::new(length)
        .with_style(style)
        .with_prefix(label.to_owned())
        .with_finish(ProgressFinish::AndClear)
}

//! `berth load`: every file in one transaction.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use super::sources::{self, Format, Source};
use super::{Destination, Session, Target, columns, csv, json_lines, parquet, readable};

#[derive(clap::Args)]
#[group(id = "load")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// As it would be written in SQL. Columns of Parquet files, and of CSV files with a header, go by name
    #[arg(long)]
    table: String,
    /// Files of Parquet, CSV or JSON lines, plain or in gzip or zstd; folders of them; or s3://BUCKET/PREFIX.
    /// Upserts and deletes take effect in this order
    #[arg(required = true)]
    files: Vec<String>,
    /// Makes the table from the first file, unless it exists. OPTIONS are those of CREATE TABLE's WITH
    #[arg(long, value_name = "OPTIONS", num_args = 0..=1, require_equals = true, default_missing_value = "")]
    create: Option<String>,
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

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let inputs = sources::list(&args.files).await?;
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

async fn stage(session: &Session, args: &Args, inputs: &[Source], progress: &ProgressBar) -> Result<u64> {
    let (mode, operation, label) = (args.mode.as_deref(), args.operation.as_deref(), args.label.as_deref());
    let destination = Destination { table: &args.table, mode, operation, label };
    session.execute("BEGIN").await?;
    // Parquet files that are here already are read several at a time.
    let (mut rows, mut waiting) = (0, Vec::new());
    for (position, input) in inputs.iter().enumerate() {
        let file = input.plain().await.with_context(|| format!("cannot read {}", input.name))?;
        if let (0, Some(options)) = (position, &args.create) {
            let columns = columns::of(&file, &args.csv)
                .with_context(|| format!("cannot make a table from {}", input.name))?;
            let options = if options.is_empty() { String::new() } else { format!(" WITH ({options})") };
            session
                .execute(&format!("CREATE TABLE IF NOT EXISTS {} ({columns}){options}", args.table))
                .await?;
        }
        let waits = file.format == Format::Parquet && !file.is_a_copy();
        waiting.extend(waits.then(|| Path::new(&input.name)));
        if !waits || waiting.len() == parquet::FILES_AT_ONCE || position + 1 == inputs.len() {
            rows += parquet::copy(session, destination, &std::mem::take(&mut waiting), progress).await?;
        }
        progress.inc_length(file.path.metadata()?.len().saturating_sub(input.bytes));
        let copied = match file.format {
            _ if waits => continue,
            Format::Parquet => parquet::copy(session, destination, &[&file.path], progress).await,
            Format::Csv => csv::copy(session, destination, &file.path, &args.csv, progress).await,
            Format::JsonLines => json_lines::copy(session, destination, &file.path, progress).await,
        };
        rows += copied.with_context(|| format!("cannot load {}", input.name))?;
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

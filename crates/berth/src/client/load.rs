//! `berth load`: every file in one transaction.

use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use berth_lake::formats::csv::Layout;
use berth_lake::formats::folders;
use berth_lake::formats::names::Names;
use berth_lake::formats::options::Options;
use berth_lake::formats::spelling::Class;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use tokio_postgres::types::Type;

use super::columns::Columns;
use super::sources::{self, Format, Source};
use super::{Destination, Refusal, Session, Target, csv, json_lines, parquet, quote_literal, readable};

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
    options: Options,
}

impl Args {
    fn destination(&self, keeps_order: bool) -> Destination<'_> {
        let (mode, operation, label) =
            (self.mode.as_deref(), self.operation.as_deref(), self.label.as_deref());
        Destination { table: &self.table, mode, operation, label, keeps_order }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let inputs = sources::list(&args.files, args.destination(false).upserts()).await?;
    let session = Session::open_in_users_zone(&args.target.url).await?;
    let progress =
        progress_bar(&args.table, inputs.iter().map(|input| input.bytes).sum(), "{binary_bytes_per_sec}");
    let (rows, made) = match stage(&session, &args, &inputs, false, &progress).await {
        Ok(staged) => staged,
        Err(error) => {
            progress.finish_and_clear();
            bail!("{:#}. Nothing was loaded", placed(error, &session, &args, &inputs).await)
        }
    };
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
    if let Some(label) = args.label.filter(|_| rows == 0 && session.is_repeat()) {
        println!("Nothing new was loaded: a load with the label {label} has been committed.");
        return Ok(());
    }
    if let Some(columns) = made {
        println!("Created {} ({}).", args.table, columns.definition());
    }
    println!("Loaded {} rows into {} in {:.1?}.", HumanCount(rows), args.table, began.elapsed());
    Ok(())
}

/// Parquet's rows are sent side by side, so a refusal's row is not that of any file. This finds it by sending them again,
/// one after the other. It never commits.
async fn placed(error: anyhow::Error, session: &Session, args: &Args, inputs: &[Source]) -> anyhow::Error {
    let names_a_row = |error: &anyhow::Error| {
        error
            .downcast_ref::<Refusal>()
            .is_some_and(|refusal| refusal.message.starts_with("COPY ") && refusal.message.contains(", row "))
    };
    if !names_a_row(&error) || session.execute("ROLLBACK").await.is_err() {
        return error;
    }
    let progress = progress_bar("Looking for a bad row", inputs.iter().map(|input| input.bytes).sum(), "");
    stage(session, args, inputs, true, &progress).await.err().filter(names_a_row).unwrap_or(error)
}

/// Returns the number of rows, and the columns of the table if it has made that.
async fn stage(
    session: &Session,
    args: &Args,
    inputs: &[Source],
    keeps_order: bool,
    progress: &ProgressBar,
) -> Result<(u64, Option<Columns>)> {
    let destination = args.destination(keeps_order);
    let creates = args.create.is_some() && table_columns(session, destination).await.is_err();
    session.execute("BEGIN").await?;
    // Parquet files that are here already are read several at a time.
    let (mut rows, mut waiting) = (0, Vec::new());
    let (mut made, mut parts) = (None, csv::Parts::default());
    let mut known = None;
    for (position, input) in inputs.iter().enumerate() {
        let file = input.plain().await.with_context(|| format!("cannot read {}", input.name))?;
        let cannot_load = || format!("cannot load {}", input.name);
        if let (0, true, Some(options)) = (position, creates, &args.create) {
            let settled = sources::settled(inputs, &[], None, &args.options).await?;
            let columns = Columns::of(&file, &settled)
                .with_context(|| format!("cannot make a table from {}", input.name))?
                .without(destination.operation);
            let options = if options.is_empty() { String::new() } else { format!(" WITH ({options})") };
            let definition = made.insert(columns).definition();
            session
                .execute(&format!("CREATE TABLE IF NOT EXISTS {} ({definition}){options}", args.table))
                .await?;
        }
        let (columns, names, key, version, options) = match &known {
            Some(known) => known,
            None => {
                let columns = table_columns(session, destination).await?;
                let names = Names::from_iter(columns.iter().map(|(name, _)| name));
                let key = key_of_deletes(session, destination, &names).await?;
                let options = sources::settled(inputs, &columns, key.clone(), &args.options).await?;
                let version = version_of_deletes(session, destination).await?;
                &*known.insert((columns, names, key, version, options))
            }
        };
        if let Some(columns) = &made {
            let (wanted, own) = (input.partitioned_by(options), Names::minding_spacing(names.iter()));
            let given = Vec::from_iter(wanted.iter().filter(|it| own.closest(it).is_some()).cloned());
            input.check_partitions(&wanted, &given, options).with_context(cannot_load)?;
            if position > 0 {
                columns.check(&file, options).with_context(cannot_load)?;
            }
        }
        if file.format != Format::Csv {
            parts = csv::Parts::default();
        }
        let waits = file.format == Format::Parquet && !file.is_a_copy() && !keeps_order;
        waiting.extend(waits.then(|| (input, file.path.clone())));
        if !waits || waiting.len() == parquet::FILES_AT_ONCE || position + 1 == inputs.len() {
            rows += parquet::copy(
                session,
                destination,
                &std::mem::take(&mut waiting),
                columns,
                options,
                progress,
            )
            .await?;
        }
        progress.inc_length(file.path.metadata()?.len().saturating_sub(input.bytes));
        if file.format == Format::Parquet && !waits {
            rows += parquet::copy(
                session,
                destination,
                &[(input, file.path.clone())],
                columns,
                options,
                progress,
            )
            .await?;
        }
        let copied = async {
            let file = &file;
            match file.format {
                Format::Parquet => Ok(0),
                Format::Csv => {
                    let mut layout = Layout::of(file, options, Some(names))?;
                    layout.mind_folders(&input.name, names);
                    for notice in layout.notices.iter().filter(|_| !keeps_order) {
                        progress.suspend(|| eprintln!("notice: {}: {notice}", input.name));
                    }
                    let given = layout.names.clone().or(key.clone()).unwrap_or_else(|| {
                        let of_folders = names.matched(&input.partitioned_by(options));
                        let own = layout.go_by_position(names.len(), |at| of_folders.contains(&Some(at)));
                        own.into_iter().map(|at| names[at].clone()).collect()
                    });
                    input.check_partitions(key.as_deref().unwrap_or(names), &given, options)?;
                    layout.check_labels(
                        key.as_deref().unwrap_or(names).iter().filter(|it| !options.may_ignore(it)),
                    )?;
                    parts.add(input, &layout, names, key.as_deref())?;
                    let fields = fields(&layout, columns, (key.as_deref(), version.as_ref()));
                    csv::copy(session, destination, file, &layout, (&fields, names), progress).await
                }
                Format::JsonLines => {
                    let own = folders::columns_for(&input.name, names, options);
                    let keys = json_lines::Keys::of(file, &own, options)?;
                    input.check_partitions(names, &keys.on_every_line(), options)?;
                    json_lines::copy(session, destination, file, &keys, options, progress).await
                }
            }
        };
        rows += copied.await.with_context(cannot_load)?;
    }
    Ok((rows, made))
}

/// Those that a file may have.
async fn table_columns(session: &Session, destination: Destination<'_>) -> Result<Vec<(String, Type)>> {
    let description = session.describe(&format!("SELECT * FROM {}", destination.table)).await?;
    let own = description.columns().iter().map(|column| (column.name().to_owned(), column.type_().clone()));
    Ok(own.chain(destination.operation.map(|name| (name.to_owned(), Type::TEXT))).collect())
}

/// The column of each field of a CSV file. `key` and `version` are those of a load that only deletes.
fn fields<'a>(
    layout: &'a Layout,
    columns: &'a [(String, Type)],
    (key, version): (Option<&'a [String]>, Option<&'a String>),
) -> Vec<(&'a str, Class)> {
    let field = |name: &'a String| {
        let column = columns.iter().find(|(column, _)| column == name);
        (name.as_str(), column.map_or(Class::Text, |(_, kind)| Class::of(kind)))
    };
    match (&layout.names, key) {
        (Some(names), _) => names.iter().map(field).collect(),
        (None, Some(key)) => key.iter().chain(version).map(field).collect(),
        (None, None) => columns.iter().map(|(name, _)| field(name)).collect(),
    }
}

/// The primary key, if the load only deletes. `columns` are the table's.
async fn key_of_deletes(
    session: &Session,
    destination: Destination<'_>,
    columns: &[String],
) -> Result<Option<Vec<String>>> {
    if destination.mode != Some("delete") {
        return Ok(None);
    }
    let table = quote_literal(destination.table);
    let keys = session
        .query(&format!("SELECT indkey FROM pg_index WHERE indisprimary AND indrelid = {table}::regclass"))
        .await?;
    let numbers = keys.rows.iter().flatten().flatten().flat_map(|key| key.split(' '));
    let name = |number: &str| columns.get(number.parse::<usize>().ok()?.checked_sub(1)?).cloned();
    let key = numbers.map(name).collect::<Option<Vec<_>>>().filter(|key| !key.is_empty());
    key.context("deletes need a table with a primary key").map(Some)
}

/// The column of `version_by`, if the load only deletes.
async fn version_of_deletes(session: &Session, destination: Destination<'_>) -> Result<Option<String>> {
    if destination.mode != Some("delete") {
        return Ok(None);
    }
    let query = format!(
        "SELECT attname FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE oid = {}::regclass \
         AND ARRAY['version_by=' || attname, 'version_by=' || quote_ident(attname)] && reloptions",
        quote_literal(destination.table)
    );
    Ok(session.query(&query).await?.rows.into_iter().flatten().flatten().next())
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

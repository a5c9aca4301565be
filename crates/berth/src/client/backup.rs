//! `berth backup`, `backups`, `prune` and `restore`. Each sends one statement: the workers copy the bytes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use indicatif::{HumanBytes, HumanCount, ProgressBar};

use super::output::{Rows, print};
use super::{Session, Target, quote_literal};

/// A backup is begun again if its coordinator goes away, and then copies only what is missing.
const TRIES_MAX: u32 = 10;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[group(id = "backup")]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// A folder that every node has under this path, or s3://BUCKET/PREFIX with the usual AWS_* variables. Files that
    /// an earlier backup left there are not copied again
    #[arg(long)]
    to: String,
    /// Only this table, as it would be written in SQL. It may be given several times
    #[arg(long = "table")]
    tables: Vec<String>,
    /// Read back every file that it shares with earlier backups, and repair the damaged ones. This is the default
    #[arg(long, overrides_with = "no_verify")]
    verify: bool,
    /// Trust the files that a backup has verified in the last 15 to 30 days. For a store that guards against rot itself
    #[arg(long)]
    no_verify: bool,
}

#[derive(clap::Args)]
#[group(id = "backups")]
pub struct ListArgs {
    #[command(flatten)]
    target: Target,
    /// What `berth backup` was given as --to
    #[arg(long)]
    from: String,
}

#[derive(clap::Args)]
#[group(id = "prune")]
pub struct PruneArgs {
    #[command(flatten)]
    place: ListArgs,
    /// How many of the newest stay, of each cluster and each choice of tables
    #[arg(long, required_unless_present = "name")]
    keep: Option<std::num::NonZeroUsize>,
    /// Remove only the backup of this name
    #[arg(long = "backup", conflicts_with = "keep")]
    name: Option<String>,
}

#[derive(clap::Args)]
#[group(id = "restore")]
pub struct RestoreArgs {
    #[command(flatten)]
    target: Target,
    /// What `berth backup` was given as --to
    #[arg(long)]
    from: String,
    /// A folder's name in its `backups` [default: the newest that is finished]
    #[arg(long = "backup")]
    name: Option<String>,
    /// Only this table, as it would be written in SQL
    #[arg(long)]
    table: Option<String>,
    /// The name to give that table
    #[arg(long = "as", requires = "table")]
    new_name: Option<String>,
}

pub async fn backup(args: BackupArgs) -> Result<()> {
    let (address, options) = location(&args.to)?;
    let tables =
        if args.tables.is_empty() { String::new() } else { format!(" TABLE {}", args.tables.join(", ")) };
    let verify = if args.no_verify {
        " NO VERIFY"
    } else if args.verify {
        " VERIFY"
    } else {
        ""
    };
    let (statement, began) = (format!("BACKUP{tables} TO {address}{verify}{options}"), Instant::now());
    let mut session = Session::open(&args.target.url).await?;
    let mut tries = 1;
    let report = loop {
        match run(&session, &statement, "backing up").await {
            Err(error) if session.client.is_closed() && tries < TRIES_MAX => {
                eprintln!("lost the coordinator ({error:#}), and will resume");
                tokio::time::sleep(TRY_AGAIN_AFTER).await;
                session = Session::open(&args.target.url).await.unwrap_or(session);
                tries += 1;
            }
            outcome => break outcome?,
        }
    };
    println!("Took backup {} in {:.1?}.", describe(&report)?, began.elapsed());
    Ok(())
}

pub async fn list(args: ListArgs) -> Result<()> {
    let ((address, options), session) = (location(&args.from)?, Session::open(&args.target.url).await?);
    print(&run(&session, &format!("SHOW BACKUPS FROM {address}{options}"), "listing").await?.table())
}

pub async fn prune(PruneArgs { place, keep, name }: PruneArgs) -> Result<()> {
    let ((address, options), session) = (location(&place.from)?, Session::open(&place.target.url).await?);
    let statement = match keep {
        Some(count) => format!("PRUNE BACKUPS FROM {address} KEEP {count}{options}"),
        None => format!("PRUNE BACKUP {} FROM {address}{options}", quote_literal(&name.unwrap_or_default())),
    };
    let report = run(&session, &statement, "pruning").await?;
    let [removed, kept, freed, ..] = Vec::from_iter(report.rows.iter().flatten().flatten())[..] else {
        anyhow::bail!("the coordinator sent no report")
    };
    println!("Removed {removed} backups and kept {kept}, which freed {}.", HumanBytes(freed.parse()?));
    Ok(())
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    let clause =
        |words: &str, value: Option<String>| value.map_or(String::new(), |it| format!(" {words} {it}"));
    let (table, new_name) = (clause("TABLE", args.table), clause("AS", args.new_name));
    let (name, (address, options)) =
        (clause("BACKUP", args.name.map(|it| quote_literal(&it))), location(&args.from)?);
    let (session, began) = (Session::open(&args.target.url).await?, Instant::now());
    session.execute("BEGIN").await?;
    let statement = format!("RESTORE{table}{new_name} FROM {address}{name}{options}");
    let report = run(&session, &statement, "restoring").await;
    let report = report.map_err(|error| anyhow!("{error:#}. Nothing was changed"))?;
    session.commit().await?;
    println!("Restored backup {} in {:.1?}.", describe(&report)?, began.elapsed());
    Ok(())
}

/// The address as a literal, and the clause with its options.
fn location(address: &str) -> Result<(String, String)> {
    if !address.contains("://") {
        let path = std::path::absolute(address)?;
        return Ok((quote_literal(path.to_str().context("the path is not UTF-8")?), String::new()));
    }
    let options = berth_objects::s3::options_of_command().map_err(anyhow::Error::from_boxed)?;
    let options =
        Vec::from_iter(options.iter().map(|(name, value)| format!("{name} = {}", quote_literal(value))));
    let clause = if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) };
    Ok((quote_literal(address), clause))
}

async fn run(session: &Session, statement: &str, doing: &'static str) -> Result<Rows> {
    let spinner = ProgressBar::new_spinner().with_message(doing);
    spinner.enable_steady_tick(Duration::from_millis(200));
    let report = async {
        session.execute("SET statement_timeout = 0").await?;
        session.query(statement).await
    };
    let report = report.await;
    spinner.finish_and_clear();
    report
}

fn describe(report: &Rows) -> Result<String> {
    let row = Vec::from_iter(report.rows.iter().flatten().flatten());
    let [name, tables, rows, bytes, copied, ..] = row[..] else {
        anyhow::bail!("the coordinator sent no report")
    };
    let (rows, bytes, copied) =
        (HumanCount(rows.parse()?), HumanBytes(bytes.parse()?), HumanBytes(copied.parse()?));
    Ok(format!("{name}, of {tables} tables and views with {rows} rows in {bytes}, by copying {copied}"))
}

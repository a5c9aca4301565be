//! `berth submit`.

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{Session, Target, quote_literal};
use crate::files;

#[derive(clap::Args)]
#[group(id = "submit")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A plan in JSON, or - for standard input
    plan: PathBuf,
    #[arg(long, default_value = "table")]
    format: Format,
    /// Print where its fragments would run, without running them
    #[arg(long)]
    explain: bool,
    /// Run it, and print what each fragment did instead of the answer
    #[arg(long)]
    analyze: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    /// With a header line. NULL is nothing, and an empty string is ""
    Csv,
    /// An array with an object for each row. A name that is repeated gets a number: sum, sum_2
    Json,
}

pub async fn run(args: Args) -> Result<()> {
    let plan = match args.plan.to_str() {
        Some("-") => std::io::read_to_string(std::io::stdin())?,
        _ => files::read(&args.plan)?,
    };
    serde_json::from_str::<serde::de::IgnoredAny>(&plan).context("the plan is not valid JSON")?;
    let prefix = match (args.analyze, args.explain) {
        (true, _) => "EXPLAIN ANALYZE ",
        (false, true) => "EXPLAIN ",
        (false, false) => "",
    };
    let statement = format!("{prefix}SUBMIT {}", quote_literal(&plan));
    let session = Session::open_in_users_zone(&args.target.url).await?;
    // Nothing is printed until the answer is whole, so that an error never follows part of one.
    let rows = session.query(&statement).await?;
    let text = match args.format {
        Format::Table if !prefix.is_empty() => rows.lines(),
        Format::Table => rows.table(),
        Format::Csv => rows.csv(),
        Format::Json => {
            let description = session.describe(&statement).await?;
            rows.json(description.columns())
        }
    };
    super::output::print(&text)
}

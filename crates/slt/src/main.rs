//! Checks sqllogictest files against a server, or records PostgreSQL's answers in them. See `tests/slt/README.md`.

mod server;

use std::error::Error;
use std::fmt::Write;
use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use sqllogictest::{
    DefaultColumnType, ExpectedError, MakeConnection, QueryExpect, RecordOutput, Runner, StatementExpect,
};

use crate::server::{Failure, Server};

type Record = sqllogictest::Record<DefaultColumnType>;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// Berth's or PostgreSQL's, as postgres://USER@HOST:PORT/DATABASE
    url: String,
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Write the server's answers into the files. The server must be PostgreSQL
    #[arg(long)]
    record: bool,
    /// SET statements to run before each query. Given several times, each query runs once after each
    #[arg(long, value_name = "SQL", conflicts_with = "record")]
    settings: Vec<String>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let janitor = Server::connect(&arguments.url).await?;
    ensure!(!(arguments.record && janitor.is_berth), "Berth cannot be the judge of its own answers");
    let mut failures = 0;
    for file in &arguments.files {
        let tables_before = janitor.tables().await?;
        let server = Server::connect(&arguments.url).await?;
        let outcome = if arguments.record {
            record(file, &server).await.map(|()| 0)
        } else {
            check(file, &server, &arguments.settings).await
        };
        server.execute("ROLLBACK").await?;
        for table in janitor.tables().await?.difference(&tables_before) {
            janitor.execute(&format!("DROP TABLE \"{}\" CASCADE", table.replace('"', "\"\""))).await?;
        }
        failures += outcome.with_context(|| file.display().to_string())?;
    }
    ensure!(failures == 0, "{failures} records failed");
    Ok(())
}

/// The library's own comparison ignores spaces. This one ignores nothing.
fn runner(server: &Server) -> Runner<Server, impl MakeConnection<Conn = Server>> {
    let mut runner = Runner::new(|| ready(Ok(server.clone())));
    runner.with_validator(|_, rows, expected| lines(rows) == expected);
    runner
}

fn lines(rows: &[Vec<String>]) -> Vec<String> {
    rows.iter().map(|row| row.join(" | ")).collect()
}

/// Prints each record that fails, and returns their number.
async fn check(file: &Path, server: &Server, settings: &[String]) -> Result<usize> {
    let mut runner = runner(server);
    let mut failures = 0;
    for record in sqllogictest::parse_file(file)? {
        let mut variants = vec![""];
        if let Record::Query { expected, loc, .. } = &record {
            let is_empty = matches!(expected, QueryExpect::Results { results, .. } if results.is_empty());
            ensure!(
                !is_empty,
                "{loc}: no rows are expected, which proves little. If meant, write `statement count 0`"
            );
        }
        if is_query(&record) && !settings.is_empty() {
            variants = settings.iter().map(String::as_str).collect();
        }
        for variant in variants {
            if !variant.is_empty() {
                server.execute(variant).await?;
            }
            if let Err(error) = runner.run_async(record.clone()).await {
                println!("{}{variant}", error.display(false));
                failures += 1;
                break;
            }
        }
    }
    Ok(failures)
}

fn is_query(record: &Record) -> bool {
    matches!(record, Record::Query { .. } | Record::Statement { expected: StatementExpect::Count(0), .. })
}

/// Rewrites what the file's queries expect, and its statements but for `statement ok`. The library's own rewriting would replace each SQLSTATE with a message.
async fn record(file: &Path, server: &Server) -> Result<()> {
    let mut runner = runner(server);
    let mut text = String::new();
    let records = sqllogictest::parse_with_name(&std::fs::read_to_string(file)?, file.display().to_string())?;
    for mut record in records {
        if let Record::Include { filename, .. } = &record {
            runner.run_file_async(file.with_file_name(filename)).await?;
        } else if let Record::Statement { expected: StatementExpect::Ok, .. } = record {
            runner.run_async(record.clone()).await?;
        } else {
            let output = runner.apply_record(record.clone()).await;
            expect(&mut record, output)?;
            record = counted_if_empty(record);
        }
        writeln!(text, "{record}")?;
    }
    Ok(std::fs::write(file, format!("{}\n", text.trim_end().replace("\n\n\n", "\n\n")))?)
}

/// A query that expects no rows is refused, so one that has given none must be written as a statement.
fn counted_if_empty(record: Record) -> Record {
    match record {
        Record::Query {
            loc,
            conditions,
            connection,
            sql,
            expected: QueryExpect::Results { results, .. },
            retry,
        } if results.is_empty() => {
            Record::Statement { loc, conditions, connection, sql, expected: StatementExpect::Count(0), retry }
        }
        other => other,
    }
}

/// Makes `output` what a record expects, unless the record was skipped.
fn expect(record: &mut Record, output: RecordOutput<DefaultColumnType>) -> Result<()> {
    let sqlstate = |error: Arc<dyn Error + Send + Sync>| {
        let failure: &Failure = error.downcast_ref().with_context(|| error.to_string())?;
        anyhow::Ok(ExpectedError::SqlState(failure.sqlstate.clone()))
    };
    match (record, output) {
        (Record::Query { expected, .. }, RecordOutput::Query { error: Some(error), .. }) => {
            *expected = QueryExpect::Error(sqlstate(error)?)
        }
        (Record::Query { expected, .. }, RecordOutput::Query { types, rows, error: None }) => {
            let sort_mode =
                if let QueryExpect::Results { sort_mode, .. } = expected { *sort_mode } else { None };
            let results = lines(&rows);
            *expected = QueryExpect::Results { types, sort_mode, result_mode: None, label: None, results };
        }
        (Record::Statement { expected, .. }, RecordOutput::Statement { error: Some(error), .. }) => {
            *expected = StatementExpect::Error(sqlstate(error)?)
        }
        (Record::Statement { expected, .. }, RecordOutput::Statement { count, error: None }) => {
            let is_counted = matches!(expected, StatementExpect::Count(_));
            *expected = if is_counted { StatementExpect::Count(count) } else { StatementExpect::Ok };
        }
        _ => {}
    }
    Ok(())
}

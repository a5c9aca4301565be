//! The commands that are ordinary clients of a coordinator, over PostgreSQL's protocol.

pub mod arrow;
pub mod backup;
mod columns;
mod csv;
mod json_lines;
pub mod load;
mod order;
pub mod output;
mod parquet;
mod sources;
pub mod submit;
mod text;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use berth_catalog::Label;
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, Config, SimpleQueryMessage};

use self::output::Rows;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const COPY_MESSAGE_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Target {
    /// postgres://USER:PASSWORD@HOST:PORT/berth. Add ?sslrootcert=authority.pem to check the coordinator's
    /// certificate. Others on this machine can read flags, so put a password in this variable or in PGPASSWORD
    #[arg(long, env = "BERTH_URL", hide_env_values = true)]
    pub url: String,
}

/// Where a COPY's rows go, and what it does with them.
#[derive(Clone, Copy, Default)]
pub struct Destination<'a> {
    /// As it would be written in SQL.
    pub table: &'a str,
    pub mode: Option<&'a str>,
    pub operation: Option<&'a str>,
    pub label: Option<&'a str>,
    /// The rows must arrive in their files' order, even if that changes nothing.
    pub keeps_order: bool,
}

impl Destination<'_> {
    /// `columns` are empty or a list in parentheses, and `format` is the first of the options.
    fn statement(&self, columns: &str, format: &str) -> String {
        let options = [("MODE", self.mode), ("OPERATION", self.operation), ("LABEL", self.label)];
        let options =
            options.iter().filter_map(|(name, value)| Some(format!(", {name} {}", quote_literal((*value)?))));
        format!("COPY {}{columns} FROM STDIN ({format}{})", self.table, String::from_iter(options))
    }

    /// It is wherever a later row may take the place of an earlier one.
    fn is_ordered(&self) -> bool {
        self.keeps_order || self.upserts()
    }

    fn upserts(&self) -> bool {
        self.operation.is_some() || self.mode == Some("upsert")
    }

    /// Tests each row of a file that has only the `given` ones of these `columns`, by the row's operation if it has one.
    /// An upsert would put a default in the place of a stored value, so only a delete passes.
    fn whole_rows(
        &self,
        columns: &[String],
        given: &[String],
    ) -> impl Fn(u64, Option<&str>) -> Result<()> + use<> {
        let is_lacking =
            |name: &&String| self.upserts() && !given.contains(name) && self.operation != Some(name);
        let lacking = columns.iter().find(is_lacking).cloned();
        move |line, operation| match &lacking {
            Some(name) if !operation.is_some_and(|it| it.starts_with(['d', 'D'])) => Err(anyhow!(
                "line {line}: an upsert replaces the whole row, and the file lacks the column {name}: add it, or \
                 change only some columns with MERGE"
            )),
            _ => Ok(()),
        }
    }
}

pub struct Session {
    client: Client,
    /// The server has said that a load's label was committed before.
    is_repeat: Arc<AtomicBool>,
}

impl Session {
    pub async fn open(url: &str) -> Result<Session> {
        Session::connect(url, false).await
    }

    /// For the user's own files and statements, whose times must mean what they do in psql.
    async fn open_in_users_zone(url: &str) -> Result<Session> {
        Session::connect(url, true).await
    }

    async fn connect(url: &str, takes_zone: bool) -> Result<Session> {
        let (url, connector) = berth_sslmode::configure(url)?;
        let mut config: Config = url.parse().map_err(readable).context("cannot read the URL")?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        config.application_name("berth");
        if takes_zone && let Some(zone) = users_zone(config.get_options().is_some()) {
            let options = format!("{} -c TimeZone={zone}", config.get_options().unwrap_or_default());
            config.options(options);
        }
        let (client, mut connection) = tokio::time::timeout(CONNECT_TIMEOUT, config.connect(connector))
            .await
            .context("the coordinator did not answer")?
            .map_err(readable)
            .context("cannot connect: check the URL, and that the cluster is up")?;
        let is_repeat = Arc::new(AtomicBool::new(false));
        let heard = is_repeat.clone();
        tokio::spawn(async move {
            // If the connection fails, so does the client's next call.
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
                if let AsyncMessage::Notice(notice) = message {
                    heard.fetch_or(notice.message().ends_with(Label::REPEATED), Ordering::Relaxed);
                    eprintln!("notice: {}", notice.message());
                }
            }
        });
        Ok(Session { client, is_repeat })
    }

    fn is_repeat(&self) -> bool {
        self.is_repeat.load(Ordering::Relaxed)
    }

    pub async fn execute(&self, statement: &str) -> Result<()> {
        self.client.batch_execute(statement).await.map_err(readable)
    }

    pub async fn commit(&self) -> Result<()> {
        self.client.batch_execute("COMMIT").await.map_err(|error| match error.as_db_error() {
            Some(_) => readable(error),
            None => {
                anyhow!("{error} during the commit, so its outcome is unknown: check before you try again")
            }
        })
    }

    pub async fn query(&self, statement: &str) -> Result<Rows> {
        let mut rows = Rows::default();
        for message in self.client.simple_query(statement).await.map_err(readable)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    rows.columns = columns.iter().map(|column| column.name().into()).collect();
                }
                SimpleQueryMessage::Row(row) => {
                    rows.rows.push((0..row.len()).map(|column| row.get(column).map(Into::into)).collect());
                }
                _ => {}
            }
        }
        Ok(rows)
    }

    /// The columns that `statement` would return.
    async fn describe(&self, statement: &str) -> Result<tokio_postgres::Statement> {
        self.client.prepare(statement).await.map_err(readable)
    }

    /// Runs `COPY ... FROM STDIN`, and returns the number of rows. An error in `data` aborts it.
    pub async fn copy_in(&self, statement: &str, data: impl Stream<Item = Result<Bytes>>) -> Result<u64> {
        let mut sink = std::pin::pin!(self.client.copy_in::<_, Bytes>(statement).await.map_err(readable)?);
        let mut data = std::pin::pin!(data);
        while let Some(mut chunk) = data.next().await.transpose()? {
            while !chunk.is_empty() {
                sink.feed(chunk.split_to(chunk.len().min(COPY_MESSAGE_BYTES))).await.map_err(readable)?;
            }
        }
        sink.finish().await.map_err(readable)
    }
}

/// The one that psql would start its session in, escaped as an option. The rest of `PGOPTIONS` may be meant for PostgreSQL.
fn users_zone(url_has_options: bool) -> Option<String> {
    let own = std::env::var("PGTZ").ok().filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case("default"));
    own.map(|zone| zone.replace(' ', "\\ ")).or_else(|| {
        let options = std::env::var("PGOPTIONS").ok().filter(|_| !url_has_options)?;
        let mut settings = options.split_whitespace().filter_map(|it| it.split_once('='));
        let is_zone = |name: &str| {
            name.trim_start_matches("-c").trim_start_matches("--").eq_ignore_ascii_case("TimeZone")
        };
        settings.rfind(|(name, _)| is_zone(name)).map(|(_, zone)| zone.to_owned())
    })
}

/// An error of the coordinator.
#[derive(Debug)]
struct Refusal {
    message: String,
    code: SqlState,
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} (SQLSTATE {})", self.message, self.code.code())
    }
}

impl std::error::Error for Refusal {}

/// Whether a coordinator has told the client to go to another.
pub fn is_sent_away(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.code == SqlState::ADMIN_SHUTDOWN)
}

/// The library's own text for an error of the server is just "db error".
fn readable(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(error) => Refusal { message: error.message().to_owned(), code: error.code().clone() }.into(),
        None => error.into(),
    }
}

fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// As it follows a table's name.
fn column_list(names: &[String]) -> String {
    format!(" ({})", Vec::from_iter(names.iter().map(|name| quote_identifier(name))).join(", "))
}

fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

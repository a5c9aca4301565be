//! One client's connection, which moves to the next coordinator when its own is lost.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamWriter;
use berth_history::OPERATION;
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt, stream};
use tokio::time::{self, sleep};
use tokio_postgres::SimpleQueryMessage;

use crate::failure::Failure;
use crate::http::Http;
use crate::record::Rows;
use crate::trino;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause once every coordinator has been tried in vain.
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const COPY_MESSAGE_BYTES: usize = 256 << 10;

/// One transaction.
pub enum Write {
    Sql(String),
    /// Rows for the table of this name.
    Copy(&'static str, RecordBatch),
}

/// What all clients of a run have in common.
pub struct Target {
    pub urls: Vec<String>,
    /// Names and values that each session sets.
    pub settings: Vec<(String, String)>,
    pub query_cache: bool,
    pub timeout: Duration,
    pub http: Http,
}

impl Target {
    pub fn speaks_postgres(&self) -> bool {
        !self.urls[0].starts_with("http://")
    }
}

pub struct Client {
    target: Arc<Target>,
    /// Which of the target's it is using.
    url: usize,
    session: Option<tokio_postgres::Client>,
}

impl Client {
    /// Clients take turns over the coordinators by their number.
    pub async fn open(target: &Arc<Target>, number: usize) -> Result<Self, Failure> {
        let mut client = Self::lazy(target, number);
        if target.speaks_postgres() {
            client.session().await?;
        }
        Ok(client)
    }

    pub fn lazy(target: &Arc<Target>, number: usize) -> Self {
        Self { target: target.clone(), url: number % target.urls.len(), session: None }
    }

    /// Runs a query, and again elsewhere for as long as it is the connection that fails.
    pub async fn read(&mut self, sql: &str) -> Result<Rows, Failure> {
        let (timeout, urls) = (self.target.timeout, self.target.urls.len());
        let mut failure = Failure::Hung;
        let tries = async {
            for tried in 1.. {
                match self.send(sql).await {
                    Err(lost @ Failure::Lost(_)) => failure = lost,
                    other => return other,
                }
                self.move_on();
                if tried % urls == 0 {
                    sleep(RECONNECT_PAUSE).await;
                }
            }
            unreachable!("the timeout ends the tries")
        };
        time::timeout(timeout, tries).await.unwrap_or_else(|_| {
            self.move_on();
            Err(failure)
        })
    }

    /// Runs a transaction at most once.
    pub async fn write(&mut self, write: Write) -> Result<(), Failure> {
        let timeout = self.target.timeout;
        let writing = async {
            match write {
                Write::Sql(sql) => self.send(&sql).await.map(drop),
                Write::Copy(table, rows) => {
                    copy(self.session().await?, table, &rows.schema(), stream::iter([rows])).await.map(drop)
                }
            }
        };
        let result = time::timeout(timeout, writing).await.unwrap_or(Err(Failure::Hung));
        match result {
            Ok(()) => {}
            // A new session is outside the failed transaction.
            Err(Failure::Refused { .. }) => self.session = None,
            Err(_) => self.move_on(),
        }
        result
    }

    fn move_on(&mut self) {
        self.session = None;
        self.url = (self.url + 1) % self.target.urls.len();
    }

    async fn session(&mut self) -> Result<&tokio_postgres::Client, Failure> {
        if let Some(session) = self.session.take() {
            return Ok(self.session.insert(session));
        }
        let session = connect(&self.target.urls[self.url]).await?;
        if !self.target.query_cache
            && let Err(error) = session.batch_execute("SET berth.query_cache = off").await
            // An earlier build has no such cache.
            && !error.as_db_error().is_some_and(|error| error.message().contains("no such setting"))
        {
            return Err(error.into());
        }
        for (name, value) in &self.target.settings {
            session.batch_execute(&format!("SET {name} = '{}'", value.replace('\'', "''"))).await?;
        }
        Ok(self.session.insert(session))
    }

    async fn send(&mut self, sql: &str) -> Result<Rows, Failure> {
        if !self.target.speaks_postgres() {
            return trino::query(&self.target.http, &self.target.urls[self.url], sql).await;
        }
        let messages = self.session().await?.simple_query(sql).await?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|i| row.get(i).map(Into::into)).collect())
            }
            _ => None,
        });
        Ok(rows.collect())
    }
}

/// Commits the batches in one COPY, and returns the number of rows. They are a change feed if they have an operation.
pub async fn copy(
    session: &tokio_postgres::Client,
    table: &str,
    schema: &Schema,
    batches: impl Stream<Item = RecordBatch>,
) -> Result<u64, Failure> {
    const ENCODES: &str = "generated rows can be encoded in memory";
    let operation =
        schema.field_with_name(OPERATION).map_or(String::new(), |_| format!(", OPERATION '{OPERATION}'"));
    let mut sink =
        pin!(session.copy_in(&format!("COPY {table} FROM STDIN (FORMAT arrow{operation})")).await?);
    let (mut batches, mut writer) =
        (pin!(batches), StreamWriter::try_new(Vec::new(), schema).expect(ENCODES));
    while let Some(batch) = batches.next().await {
        writer.write(&batch).expect(ENCODES);
        let mut bytes = Bytes::from(std::mem::take(writer.get_mut()));
        while !bytes.is_empty() {
            sink.send(bytes.split_to(bytes.len().min(COPY_MESSAGE_BYTES))).await?;
        }
    }
    sink.send(Bytes::from(writer.into_inner().expect(ENCODES))).await?;
    Ok(sink.finish().await?)
}

pub async fn connect(url: &str) -> Result<tokio_postgres::Client, Failure> {
    let (url, tls) = berth_sslmode::configure(url).map_err(|error| Failure::Lost(format!("{error:#}")))?;
    let connecting = time::timeout(CONNECT_TIMEOUT, tokio_postgres::connect(&url, tls));
    let (client, connection) =
        connecting.await.map_err(|_| Failure::Lost("cannot connect in time".into()))??;
    tokio::spawn(connection);
    Ok(client)
}

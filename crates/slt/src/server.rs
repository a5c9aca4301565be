//! A session with Berth or PostgreSQL. It speaks the simple protocol, so a value is the text that the server sent.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use async_trait::async_trait;
use regex::Regex;
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

#[derive(Debug, thiserror::Error)]
#[error("{message} ({sqlstate})")]
pub struct Failure {
    pub sqlstate: String,
    message: String,
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.as_db_error() {
            Some(sent) => Self { sqlstate: sent.code().code().into(), message: sent.message().into() },
            None => Self { sqlstate: "no reply".into(), message: error.to_string() },
        }
    }
}

#[derive(Clone)]
pub struct Server {
    client: Arc<Client>,
    pub is_berth: bool,
}

impl Server {
    pub async fn connect(url: &str) -> Result<Self, Failure> {
        let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
        tokio::spawn(connection);
        let is_berth = client.batch_execute("SHOW berth.join").await.is_ok();
        if !is_berth {
            client.batch_execute("SET TIME ZONE 'UTC'").await?;
        }
        Ok(Self { client: Arc::new(client), is_berth })
    }

    pub async fn execute(&self, sql: &str) -> Result<(), Failure> {
        Ok(self.client.batch_execute(sql).await?)
    }

    pub async fn tables(&self) -> Result<BTreeSet<String>> {
        let sql = "SELECT table_name::text FROM information_schema.tables WHERE table_schema = 'public' AND table_type = 'BASE TABLE'";
        Ok(self.client.query(sql, &[]).await?.iter().map(|row| row.get(0)).collect())
    }
}

#[async_trait]
impl AsyncDB for Server {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let sql = if self.is_berth { sql.into() } else { without_table_options(sql) };
        let (mut width, mut rows, mut count) = (None, Vec::new(), 0);
        for message in self.client.simple_query(&sql).await? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => width = Some(columns.len()),
                SimpleQueryMessage::Row(row) => {
                    rows.push((0..row.len()).map(|index| cell(row.get(index))).collect())
                }
                SimpleQueryMessage::CommandComplete(affected) => count = affected,
                _ => {}
            }
        }
        Ok(match width {
            Some(width) => DBOutput::Rows { types: vec![DefaultColumnType::Text; width], rows },
            None => DBOutput::StatementComplete(count),
        })
    }

    async fn shutdown(&mut self) {}

    fn engine_name(&self) -> &str {
        if self.is_berth { "berth" } else { "postgres" }
    }

    fn error_sql_state(failure: &Failure) -> Option<String> {
        Some(failure.sqlstate.clone())
    }
}

/// PostgreSQL has no buckets, and a table's layout changes no answer.
fn without_table_options(sql: &str) -> Cow<'_, str> {
    static OPTIONS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(
            r"\sWITH \((bucket_by|buckets|replicas|colocate_with|sort_by|partition_by|replicated) =[^)]*\)",
        )
        .unwrap()
    });
    OPTIONS.replace_all(sql, "")
}

/// Quotes a value that a line of a file would lose or confuse with another.
fn cell(value: Option<&str>) -> String {
    let Some(text) = value else { return "NULL".into() };
    let is_plain = !matches!(text, "" | "NULL") && text.trim() == text && !text.contains(char::is_control);
    if is_plain { text.into() } else { format!("{text:?}") }
}

//! Runs a query as one body, with a scan of table `t` as each of its inputs.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use berth_engine::{Batches, Body, InputNode, Memory, RunContext, encode, error, physical, session};
use berth_plan::{Code, Result};
use datafusion::catalog::MemTable;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::Dialect;
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionContext;
use datafusion::sql::parser::Statement;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

pub struct Query {
    pub body: Body,
    /// The columns that each input reads.
    inputs: Vec<Vec<usize>>,
    /// The rows for each input, if not those of [`table`].
    pub tables: Vec<RecordBatch>,
}

/// (1, 10, 'a'), (2, 20, 'b'), (2, NULL, 'b'), (NULL, 40, NULL)
fn table() -> RecordBatch {
    let k: ArrayRef = Arc::new(Int32Array::from(vec![Some(1), Some(2), Some(2), None]));
    let v: ArrayRef = Arc::new(Int64Array::from(vec![Some(10), Some(20), None, Some(40)]));
    let s: ArrayRef = Arc::new(StringViewArray::from(vec![Some("a"), Some("b"), Some("b"), None]));
    RecordBatch::try_from_iter([("k", k), ("v", v), ("s", s)]).unwrap()
}

impl Query {
    pub async fn plan(sql: &str) -> Result<Query> {
        static REGISTER: std::sync::Once = std::sync::Once::new();
        REGISTER.call_once(|| {
            let provider = MemTable::try_new(table().schema(), vec![vec![]]).unwrap();
            SessionContext::new_with_state(session()).register_table("t", Arc::new(provider)).unwrap();
        });
        let session = session();
        let mut statement = session.sql_to_statement(sql, &Dialect::PostgreSQL).map_err(error)?;
        if let Statement::Statement(statement) = &mut statement {
            berth_engine::syntax::respell(statement);
        }
        let plan = session.statement_to_plan(statement).await.map_err(error)?;
        let mut inputs = Vec::new();
        let plan = session.optimize(&plan).map_err(error)?.transform_up_with_subqueries(|node| match node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == "t" => {
                inputs.push(scan.projection.unwrap_or(vec![0, 1, 2]));
                Ok(Transformed::yes(InputNode::plan(inputs.len() - 1, scan.projected_schema, Some(4))))
            }
            other => Ok(Transformed::no(other)),
        });
        let body = Body::decode(&encode(physical(&plan.data().map_err(error)?).await?)?)?;
        Ok(Query { body, inputs, tables: Vec::new() })
    }

    /// Inputs that first make the body wait keep it from being run directly.
    pub fn start(&self, context: &RunContext, waits: bool) -> Result<Batches> {
        let input = |(index, columns): (usize, &Vec<usize>)| {
            let rows = self.tables.get(index).cloned().unwrap_or_else(table).project(columns).unwrap();
            let half = rows.num_rows() / 2;
            let halves = stream::iter([rows.slice(0, half), rows.slice(half, rows.num_rows() - half)]);
            halves
                .then(move |batch| async move {
                    if waits {
                        tokio::task::yield_now().await;
                    }
                    Ok(batch)
                })
                .boxed()
        };
        self.body.run(self.inputs.iter().enumerate().map(input).collect(), context)
    }

    /// Rows are joined by `; `, and their values by `,`.
    pub async fn answer(&self, context: &RunContext) -> Result<String> {
        Ok(self.rows(context, false).await?.join("; "))
    }

    pub async fn rows(&self, context: &RunContext, waits: bool) -> Result<Vec<String>> {
        let options = FormatOptions::new().with_null("NULL");
        let mut rows = Vec::new();
        for batch in self.start(context, waits)?.try_collect::<Vec<_>>().await? {
            let columns =
                batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap());
            let columns: Vec<_> = columns.collect();
            for row in 0..batch.num_rows() {
                let values: Vec<_> = columns.iter().map(|column| column.value(row).to_string()).collect();
                rows.push(values.join(","));
            }
        }
        Ok(rows)
    }
}

pub fn limited(query_limit_bytes: usize) -> (RunContext, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let memory = Memory::new(usize::MAX, dir.path().into()).unwrap().query(query_limit_bytes);
    (RunContext { memory, cancel: CancellationToken::new() }, dir)
}

/// Runs it also twice on DataFusion's operators, which must keep nothing from one run to the next.
pub async fn answer(sql: &str) -> Result<String> {
    let (context, _dir) = limited(1 << 30);
    let query = Query::plan(sql).await?;
    let first = query.answer(&context).await;
    for _ in 0..2 {
        assert_eq!(query.rows(&context, true).await.map(|rows| rows.join("; ")), first, "{sql}");
    }
    first
}

pub async fn check(cases: &[(&str, &str)]) {
    check_all(cases.iter().map(|(sql, rows)| (*sql, Ok(*rows)))).await
}

pub async fn check_fails(code: Code, cases: &[&str]) {
    check_all(cases.iter().map(|sql| (*sql, Err(code)))).await
}

async fn check_all(cases: impl Iterator<Item = (&str, Result<&str, Code>)>) {
    let mut wrong = Vec::new();
    for (sql, expected) in cases {
        let actual = answer(sql).await;
        if actual.as_deref().map_err(|cause| cause.code) != expected {
            wrong.push(format!("{sql}\n  expected {expected:?}\n  but got  {actual:?}"));
        }
    }
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
}

//! Runs a query as one fragment plan, with a scan of table `t` as each of its inputs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, RecordBatch, RecordBatchOptions,
    StringViewArray,
};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use berth_exec::{
    Batches, FragmentPlan, InputExec, InputNode, Memory, Request, RunContext, encode, physical, session,
    unordered,
};
use berth_sql::error;
use berth_types::{Code, Result, RuntimeFilter, Test, fingerprint, text_hashes};
use datafusion::catalog::MemTable;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::Dialect;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::{ExecutionPlan, collect};
use datafusion::prelude::SessionContext;
use datafusion::sql::parser::Statement;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

/// Ends a query whose windows may give their rows in any order.
pub const UNORDERED: &str = "-- unordered";

pub struct Query {
    pub decoded: FragmentPlan,
    plan: Arc<dyn ExecutionPlan>,
    /// The columns that each input reads.
    inputs: Vec<Vec<usize>>,
    /// The rows for each input, if not those of [`table`].
    pub tables: Vec<RecordBatch>,
    /// How many rows inputs have given so far.
    pub given: Arc<AtomicUsize>,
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
            berth_sql::desugar::desugar(statement);
            berth_sql::desugar::check_available(statement, &session)?;
        }
        let plan = session
            .statement_to_plan(statement)
            .await
            .and_then(berth_sql::typing::follow_numbers)
            .map_err(error)?;
        let mut inputs = Vec::new();
        let plan = session.optimize(&plan).map_err(error)?.transform_up_with_subqueries(|node| match node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == "t" => {
                inputs.push(scan.projection.unwrap_or(vec![0, 1, 2]));
                Ok(Transformed::yes(InputNode::plan(inputs.len() - 1, scan.projected_schema, Some(4))))
            }
            other => Ok(Transformed::no(other)),
        });
        let plan = physical(&plan.data().map_err(error)?).await?;
        // As the planner does, unless something above may rely on a window's order.
        let hidden = plan.clone().transform_up(|node| match node.name() {
            "BoundedWindowAggExec" | "WindowAggExec" if sql.ends_with(UNORDERED) => {
                Ok(Transformed::yes(unordered(node)))
            }
            _ => Ok(Transformed::no(node)),
        });
        let decoded = FragmentPlan::decode(&encode(hidden.data().map_err(error)?)?)?;
        Ok(Query { decoded, plan, inputs, tables: Vec::new(), given: Arc::default() })
    }

    fn input(&self, index: usize) -> RecordBatch {
        self.tables.get(index).cloned().unwrap_or_else(table).project(&self.inputs[index]).unwrap()
    }

    /// Inputs come in several batches, leave out all that they may, and may make the fragment plan wait for each.
    pub fn start(&self, context: &RunContext, waits: bool) -> Result<Batches> {
        let inputs: Vec<_> = (0..self.inputs.len()).map(|index| self.input(index)).collect();
        let given = self.given.clone();
        let open = move |Request { index, runtime_filters, .. }| {
            let (rows, given) = (inputs[index].clone(), given.clone());
            let count = rows.num_rows();
            given.fetch_add(count, Relaxed);
            let step = count.div_ceil(2).clamp(1, 8192);
            let batches =
                (0..=count).step_by(step).map(move |start| rows.slice(start, step.min(count - start)));
            let batches = batches.map(move |rows| {
                let kept = runtime_filters.iter().fold(rows.clone(), filtered);
                given.fetch_sub(rows.num_rows() - kept.num_rows(), Relaxed);
                kept
            });
            let wait = move |batch| async move {
                if waits {
                    tokio::task::yield_now().await;
                }
                Ok(batch)
            };
            stream::iter(batches).then(wait).boxed()
        };
        self.decoded.run(open, None, context)
    }

    /// Rows are joined by `; `, and their values by `,`.
    pub async fn answer(&self, context: &RunContext) -> Result<String> {
        Ok(self.rows(context, false).await?.join("; "))
    }

    pub async fn rows(&self, context: &RunContext, waits: bool) -> Result<Vec<String>> {
        Ok(spelled(self.start(context, waits)?.try_collect().await?))
    }

    /// What DataFusion gives by itself, for the plan as it was before it was encoded.
    pub async fn expected_rows(&self) -> Result<Vec<String>> {
        let plan = self.plan.clone().transform_up(|node| {
            let Some(input) = node.downcast_ref::<InputExec>() else { return Ok(Transformed::no(node)) };
            let rows = self.input(input.index());
            let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
            let rows = RecordBatch::try_new_with_options(node.schema(), rows.columns().to_vec(), &options)?;
            Ok(Transformed::yes(MemorySourceConfig::try_new_exec(&[vec![rows]], node.schema(), None)? as _))
        });
        collect(plan.data().and_then(reset_plan_states).map_err(error)?, session().task_ctx())
            .await
            .map(spelled)
            .map_err(error)
    }
}

fn filtered(rows: RecordBatch, runtime_filter: &RuntimeFilter) -> RecordBatch {
    let keys = || {
        cast(rows.column(runtime_filter.column), &DataType::Int64)
            .unwrap()
            .as_primitive::<Int64Type>()
            .clone()
    };
    let passes = match &runtime_filter.test {
        Test::Among(set) if let Some(texts) = rows.column(runtime_filter.column).as_string_view_opt() => {
            let passes = text_hashes(texts).map(|hash| set.tester()(fingerprint(hash).into()));
            BooleanArray::new(passes.collect(), texts.nulls().cloned())
        }
        Test::Text(test) => {
            BooleanArray::from_unary(rows.column(runtime_filter.column).as_string_view(), |text| {
                test.passes(text.as_bytes())
            })
        }
        Test::Among(set) => BooleanArray::from_unary(&keys(), set.tester()),
        Test::Between(range) => BooleanArray::from_unary(&keys(), |key| range.contains(&key)),
        Test::Cutoff(cutoff) => {
            let Some(range) = cutoff.range() else { return rows };
            keys().iter().map(|key| Some(key.is_none_or(|key| range.contains(&key)))).collect()
        }
    };
    filter_record_batch(&rows, &passes).unwrap()
}

fn spelled(batches: Vec<RecordBatch>) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        let columns = batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap());
        let columns: Vec<_> = columns.collect();
        for row in 0..batch.num_rows() {
            let values: Vec<_> = columns.iter().map(|column| column.value(row).to_string()).collect();
            rows.push(values.join(","));
        }
    }
    rows
}

pub fn limited(query_limit_bytes: usize) -> (RunContext, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let memory = Memory::new(usize::MAX, dir.path().into()).unwrap().query(query_limit_bytes);
    (RunContext { memory, cancel: CancellationToken::new() }, dir)
}

/// Runs it three times, since a fragment plan must keep nothing from one run to the next.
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

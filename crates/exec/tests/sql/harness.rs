//! Runs a query as one fragment plan, with a scan of table `t` as each of its inputs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, RecordBatch, StringViewArray,
};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use berth_exec::{Batches, FragmentPlan, Memory, Plan, Profile, Request, RunContext, session};
use berth_sql::error;
use berth_sql::functions::text::print::printed;
use berth_types::{Code, NUMERIC, Result, RuntimeFilter, Test, fingerprint, text_hashes};
use datafusion::catalog::MemTable;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::physical_plan::collect;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionContext;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use crate::common::{BOUND, lowered, with_types};

/// Ends a query whose windows may give their rows in any order.
pub const UNORDERED: &str = "-- unordered";

pub struct Query {
    pub decoded: FragmentPlan,
    plan: LogicalPlan,
    /// Each has a source of its own, to be told apart by.
    inputs: Vec<TableScan>,
    /// Of all its runs.
    pub profile: Profile,
    /// The rows for each input, if not those of [`table`].
    pub tables: Vec<RecordBatch>,
    pub batch_rows: usize,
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
        let plan = match sql.starts_with(BOUND) {
            true => lowered(sql, "t", table().schema())?,
            false => with_types().create_logical_plan(sql).await.map_err(error)?,
        };
        let mut inputs = Vec::new();
        let plan = session.optimize(&plan).map_err(error)?.transform_up_with_subqueries(|node| match node {
            LogicalPlan::TableScan(scan) if scan.source.schema() == table().schema() => {
                inputs.push(over(scan, table()));
                Ok(Transformed::yes(LogicalPlan::TableScan(inputs[inputs.len() - 1].clone())))
            }
            other => Ok(Transformed::no(other)),
        });
        let plan = plan.data().map_err(error)?;
        let ours = Plan::of_logical(&plan, &mut |leaf| {
            Some(Plan::input(position(&inputs, leaf)?, leaf.schema().inner()))
        });
        let decoded = FragmentPlan::decode(&ours.map_err(error)?.encode())?;
        Ok(Query {
            decoded,
            plan,
            inputs,
            profile: Profile::default(),
            tables: Vec::new(),
            batch_rows: 8192,
            given: Arc::default(),
        })
    }

    fn table(&self, index: usize) -> RecordBatch {
        self.tables.get(index).cloned().unwrap_or_else(table)
    }

    fn input(&self, index: usize) -> RecordBatch {
        self.table(index).project(self.inputs[index].projection.as_deref().unwrap_or(&[0, 1, 2])).unwrap()
    }

    /// Inputs come in several batches, leave out all that they may, and may make the fragment plan wait for each.
    pub fn start(&self, context: &RunContext, waits: bool) -> Result<Batches> {
        let inputs: Vec<_> = (0..self.inputs.len()).map(|index| self.input(index)).collect();
        let (given, batch_rows) = (self.given.clone(), self.batch_rows);
        let open = move |Request { index, runtime_filters, .. }| {
            let (rows, given) = (inputs[index].clone(), given.clone());
            let count = rows.num_rows();
            given.fetch_add(count, Relaxed);
            let step = count.div_ceil(2).clamp(1, batch_rows);
            let batches =
                (0..=count).step_by(step).map(move |start| rows.slice(start, step.min(count - start)));
            let batches = batches.map(move |rows| {
                let mut is_exact = true;
                let kept =
                    runtime_filters.iter().fold(rows.clone(), |rows, it| filtered(rows, it, &mut is_exact));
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
        self.decoded.run_with(open, None, context, Some(&self.profile), None)
    }

    /// Rows are joined by `; `, and their values by `,`.
    pub async fn answer(&self, context: &RunContext) -> Result<String> {
        Ok(self.rows(context, false).await?.join("; "))
    }

    pub async fn rows(&self, context: &RunContext, waits: bool) -> Result<Vec<String>> {
        Ok(spelled(self.start(context, waits)?.try_collect().await?))
    }

    /// What DataFusion's own planner and operators give.
    pub async fn expected_rows(&self) -> Result<Vec<String>> {
        let plan =
            self.plan.clone().transform_up_with_subqueries(|node| match position(&self.inputs, &node) {
                Some(at) => Ok(Transformed::yes(LogicalPlan::TableScan(over(
                    self.inputs[at].clone(),
                    self.table(at),
                )))),
                None => Ok(Transformed::no(node)),
            });
        let (plan, session) = (plan.data().map_err(error)?, session());
        let plan =
            DefaultPhysicalPlanner::default().create_physical_plan(&plan, &session).await.map_err(error)?;
        collect(plan, session.task_ctx()).await.map(spelled).map_err(error)
    }
}

fn over(scan: TableScan, rows: RecordBatch) -> TableScan {
    let rows = RecordBatch::try_new(table().schema(), rows.columns().to_vec()).unwrap();
    TableScan {
        source: provider_as_source(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).unwrap())),
        ..scan
    }
}

fn position(inputs: &[TableScan], leaf: &LogicalPlan) -> Option<usize> {
    let LogicalPlan::TableScan(scan) = leaf else { return None };
    inputs.iter().position(|input| Arc::ptr_eq(&input.source, &scan.source))
}

fn filtered(rows: RecordBatch, runtime_filter: &RuntimeFilter, is_exact: &mut bool) -> RecordBatch {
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
        Test::Among(set) => BooleanArray::from_unary(&keys(), |key| set.holds(key)),
        Test::Between(range) => BooleanArray::from_unary(&keys(), |key| range.contains(&key)),
        Test::IsNull => arrow::compute::is_null(rows.column(runtime_filter.column)).unwrap(),
        Test::IsNotNull => arrow::compute::is_not_null(rows.column(runtime_filter.column)).unwrap(),
        Test::Condition(condition) => {
            let Some(truths) = (condition.evaluate)(rows.project(&condition.columns).unwrap().into()) else {
                *is_exact = false;
                return rows;
            };
            truths.into()
        }
        Test::Either(arms) => {
            let passes = |row: usize, arm: &Vec<RuntimeFilter>| {
                arm.iter().all(|term| filtered(rows.slice(row, 1), term, &mut true).num_rows() == 1)
            };
            (0..rows.num_rows()).map(|row| Some(arms.iter().any(|arm| passes(row, arm)))).collect()
        }
        Test::Receipt(receipt) => {
            receipt.set(*is_exact);
            return rows;
        }
        Test::Cutoff(cutoff) => {
            let kind = rows.column(runtime_filter.column).data_type();
            let Some(range) = cutoff.range().filter(|_| kind.is_integer() || kind.is_temporal()) else {
                return rows;
            };
            keys()
                .iter()
                .map(|key| Some(key.map_or(cutoff.nulls_first, |key| range.contains(&key))))
                .collect()
        }
    };
    filter_record_batch(&rows, &passes).unwrap()
}

fn spelled(batches: Vec<RecordBatch>) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        let readable = |column: &ArrayRef| match column.data_type() {
            &NUMERIC => printed(std::slice::from_ref(column)).unwrap(),
            _ => column.clone(),
        };
        let columns = Vec::from_iter(batch.columns().iter().map(readable));
        let columns = columns.iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap());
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
    check_all(cases.iter().map(|(sql, rows)| (sql.to_string(), Ok(*rows)))).await
}

pub async fn check_fails(code: Code, cases: &[&str]) {
    check_all(cases.iter().map(|sql| (sql.to_string(), Err(code)))).await
}

pub async fn check_all(cases: impl Iterator<Item = (String, Result<&str, Code>)>) {
    let mut wrong = Vec::new();
    for (sql, expected) in cases {
        let actual = answer(&sql).await;
        if actual.as_deref().map_err(|cause| cause.code) != expected {
            wrong.push(format!("{sql}\n  expected {expected:?}\n  but got  {actual:?}"));
        }
    }
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
}

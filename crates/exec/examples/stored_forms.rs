//! What filters, expressions and aggregates cost for each row, over stored forms and over Arrow, without the scan.
//!
//! `cargo run --release -p berth-exec --example stored_forms -- [WORD]` runs the queries that have that word.

#[allow(dead_code)]
#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Float64Array, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Field, Schema};
use berth_columns::{Chunk, Coded, Column, Numbers, Offsets};
use berth_exec::{FragmentPlan, Memory, Plan, Request, RunContext, session};
use berth_types::ColumnType;
use berth_types::hash::mix;
use datafusion::logical_expr::LogicalPlan;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::time::{ClockId, clock_gettime};

const ROWS: u64 = 8192;
const CHUNKS: u64 = 64;
const DAY_US: u64 = 86_400_000_000;

const QUERIES: &[&str] = &[
    "sum(price) FROM t",
    "sum(coalesce(tip, 0)) FROM t",
    "sum(CASE WHEN status = 'status 1' THEN price ELSE 0 END) FROM t",
    "sum(price), count(*) FROM t WHERE tip IS NOT NULL OR status = 'status 2'",
    "date_trunc('month', time)::date, sum(price), count(*), max(tip) FROM t GROUP BY 1",
    "(time AT TIME ZONE 'Europe/Oslo')::date, sum(price), count(*) FROM t GROUP BY 1",
    "status, sum(price) FROM t GROUP BY 1",
    "status, sum(weight), avg(weight) FROM t GROUP BY 1",
    "status, sum(price + coalesce(tip, 0)), count(*) FILTER (WHERE flag = 'flag 0') FROM t GROUP BY 1",
    "time::date, status, sum(price), count(*) FROM t GROUP BY 1, 2",
    "flag, status, sum(quantity), sum(price), sum(price * (1 - discount)), sum(price * (1 - discount) * (1 + tax)), \
     avg(quantity), avg(price), avg(discount), count(*) FROM t GROUP BY 1, 2",
    "CASE WHEN price < 100 THEN 'low' WHEN price < 5000 THEN 'middle' ELSE 'high' END, count(*) FROM t GROUP BY 1",
    "floor(price / 1000) * 1000, count(*) FROM t GROUP BY 1",
    "flag || ' and ' || status, count(*) FROM t GROUP BY 1",
    "sum(price::float8), sum(customer / 7), sum(round(price * tax, 2)) FROM t",
    "product, sum(price), count(*) FROM t GROUP BY 1",
    "city, sum(price), count(*) FROM t GROUP BY 1",
    "customer, sum(price), count(*) FROM t GROUP BY 1",
    "status, count(DISTINCT product), sum(price), count(*) FROM t GROUP BY 1",
    "status, count(DISTINCT city), count(*) FROM t GROUP BY 1",
    "city, count(DISTINCT customer), count(*) FROM t GROUP BY 1",
    "city, customer FROM t GROUP BY 1, 2",
    "status, percentile_cont(0.5) WITHIN GROUP (ORDER BY price) FROM t GROUP BY 1",
];

/// Of three days. Small values are far more common than large ones.
fn columns(chunk: u64) -> Vec<(&'static str, Column)> {
    let uneven = |count: u64| -> Offsets {
        let draw =
            |row| (mix(mix(count) ^ (chunk * ROWS + row)) as f64 / u64::MAX as f64).powi(3) * count as f64;
        let wide = Offsets::from(Vec::from_iter((0..ROWS).map(|row| draw(row) as u32)));
        match count {
            ..0x100 => wide.map(|it| it as u8).into(),
            0x100..0x1_0000 => wide.map(|it| it as u16).into(),
            _ => wide,
        }
    };
    let numbers = |kind, count| Numbers {
        kind,
        base: 0,
        offsets: uneven(count),
        least: 0,
        greatest: count as i64,
        nulls: None,
    };
    let text = |name: &'static str, count| {
        let entries =
            Arc::new(StringViewArray::from_iter_values((0..count).map(|at| format!("{name} {at}"))));
        (name, Column::Coded(Coded { codes: uneven(count), entries, nulls: None }))
    };
    let money = |count| numbers(DataType::Decimal128(12, 2), count);
    let (base, step) = (((20_000 + 3 * chunk) * DAY_US) as i64, 3 * DAY_US / ROWS);
    let offsets = Vec::from_iter((0..ROWS).map(|row| row * step)).into();
    let (kind, greatest) = (ColumnType::TimestampTz.arrow(), base + ((ROWS - 1) * step) as i64);
    let some = NullBuffer::from_iter((0..ROWS).map(|row| mix(chunk * ROWS + row).is_multiple_of(3)));
    let numbers = [
        ("time", Numbers { kind, base, offsets, least: base, greatest, nulls: None }),
        ("price", money(10_000_000)),
        ("tip", Numbers { nulls: Some(some), ..money(5000) }),
        ("discount", money(11)),
        ("tax", money(9)),
        ("quantity", numbers(DataType::Int32, 50)),
        ("product", numbers(DataType::Int32, 20_000)),
        ("customer", numbers(DataType::Int64, 5_000_000)),
    ];
    let weight = ("weight", Column::Plain(Arc::new(Float64Array::from(uneven(9999).map(|it| it as f64)))));
    let others = [weight, text("flag", 2), text("status", 6), text("city", 1500)];
    numbers.into_iter().map(|(name, numbers)| (name, Column::Numbers(numbers))).chain(others).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let word = std::env::args().nth(1).unwrap_or_default();
    let table = Vec::from_iter((0..CHUNKS).map(columns));
    let fields = table[0].iter().map(|(name, it)| Field::new(*name, it.to_arrow().data_type().clone(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let context =
        RunContext { memory: Memory::without_disk(1 << 32).query(1 << 32), cancel: Default::default() };
    println!("ns a row: stored forms, and Arrow");
    for query in QUERIES.iter().filter(|query| query.contains(&word)) {
        let (logical, mut read) =
            (common::lowered(&format!("SELECT {query}"), "t", schema.clone()).unwrap(), Vec::new());
        let plan = Plan::of_logical(&session().optimize(&logical).unwrap(), &mut |leaf| {
            let LogicalPlan::TableScan(scan) = leaf else { return None };
            read = scan.projection.clone().unwrap();
            Some(Plan::input(0, leaf.schema().inner()))
        });
        let plan = FragmentPlan::from(plan.unwrap());
        for form in [Column::clone, |column: &Column| Column::Plain(column.to_arrow())] {
            let chunk = |all: &Vec<(_, Column)>| Chunk {
                columns: read.iter().map(|at| form(&all[*at].1)).collect(),
                rows: ROWS as usize,
            };
            let (chunks, mut best) = (Vec::from_iter(table.iter().map(chunk)), Duration::MAX);
            for _ in 0..9 {
                let (chunks, before) = (chunks.clone(), clock_gettime(ClockId::ThreadCPUTime));
                let open = move |_: Request| stream::iter(chunks.clone()).map(Ok).boxed();
                let output = plan.run_with(open, None, &context, None, None).unwrap();
                output.try_for_each(async |_| Ok(())).await.unwrap();
                best = best.min((clock_gettime(ClockId::ThreadCPUTime) - before).try_into().unwrap());
            }
            print!("{:7.2}", best.as_nanos() as f64 / (ROWS * CHUNKS) as f64);
        }
        println!("  {query:.100}");
    }
}

//! Filters, projections, joins, aggregates, sorts and windows give the same answer, or the same error, whatever forms their columns come in.
//!
//! `BERTH_SEED` says the first seed.

mod chunks;
#[allow(dead_code)]
#[path = "../common/mod.rs"]
mod common;
mod phases;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::util::display::array_value_to_string;
use berth_columns::{Chunk, Column, Grain, Numbers};
use berth_exec::{FragmentPlan, Memory, Plan, Request, RunContext, session};
use berth_sql::functions::text::print::printed;
use berth_types::{Code, NUMERIC};
use datafusion::logical_expr::LogicalPlan;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use crate::chunks::{Draws, disguised, in_small_batches, schema, table};

const CASES: u64 = 1500;

/// `{name}` is one of the choices of that name, which `;` separates.
const PARTS: &[(&str, &str)] = &[
    (
        "query",
        "SELECT {call}, {call}, {call} FROM t {where}; SELECT {key}, {call}, {call} FROM t {where} GROUP BY 1; \
         SELECT {key}, {call} FROM t GROUP BY 1; SELECT {key}, {key}, {call} FROM t {where} GROUP BY 1, 2; \
         SELECT {key}, {key}, {key}, count(*) FROM t {where} GROUP BY 1, 2, 3; \
         SELECT s, h, {call} FROM t {where} GROUP BY CUBE (s, h)",
    ),
    (
        "joined",
        "SELECT {label}, count(*), sum(amount), max(ratio), count({any}), min({any}) FROM {join} GROUP BY 1; \
         SELECT {label}, date_trunc('{unit}', ts), count(j), count(f), sum(amount * h) FROM {join} GROUP BY 1, 2; \
         SELECT u, count(f) FROM t WHERE {maybe_not} EXISTS (SELECT FROM t x WHERE x.b AND {same}) GROUP BY 1",
    ),
    (
        "join",
        "(SELECT k AS j, {dimension} j = h {also}; (SELECT v AS j, {dimension} j = v {also}; \
         (SELECT s AS j, {dimension} j = u {also}; (SELECT p AS j, {dimension} j = p {also}; \
         (SELECT d AS j, {dimension} j = d {also}; (SELECT ts AS j, {dimension} j = ts {also}",
    ),
    (
        "dimension",
        "min(u) AS label, max(p) AS amount, max(f) + 1 AS ratio FROM t {some} {repeats}) x {way} JOIN t ON",
    ),
    (
        "digested",
        "SELECT {key}, sum(DISTINCT {whole} + {hash}) - sum(DISTINCT {hash}), count(DISTINCT {digest}) FROM t GROUP BY 1; \
         SELECT sum({hash}), max({digest}), min({whole}), avg(DISTINCT {hash} * {exact}) FILTER (WHERE b) FROM t; \
         SELECT {digest}, {hash} - {whole}, {bits}, count(*) FROM t {where} GROUP BY 1, 2, 3",
    ),
    ("digest", "md5(v::text); md5(v::text); md5(k::varchar); md5(abs(h)::text); md5(s); md5(p::text)"),
    (
        "bits",
        "('x' || {digest})::bit(64)::bigint; ('x' || substr({digest}, 17))::bit(64)::bigint; \
         ('X' || substr({digest}, 24))::bit(60)::bigint; ('x' || substr({digest}, 2))::bit(32)::int; \
         ('x' || substr({digest}, 33))::bit(7)::int",
    ),
    ("hash", "({bits}::decimal(65, 0) * {shift} + {bits}::decimal(65, 0))"),
    ("shift", "18446744073709551616; 18446744073709551616; 28446744073709551616; 1.5; 3"),
    (
        "whole",
        "floor(coalesce({exact}, 0) * (1000000 * 1.0))::decimal(65, 0); floor(({number})::numeric); ({number})::decimal(40, 0)",
    ),
    (
        "nested",
        "SELECT a, count(*), max(x), count(DISTINCT x), count(c) FROM \
         (SELECT {key} AS a, {key} AS c, {inner} AS x FROM t GROUP BY 1, 2) g GROUP BY 1",
    ),
    (
        "entries",
        "SELECT {by_entry}, count(*), sum({ladder}), max({by_entry}) FILTER (WHERE b) FROM t {where} GROUP BY 1; \
         SELECT s, count({by_entry}) FROM t WHERE ({by_entry})::text {how} '1' GROUP BY 1",
    ),
    (
        "by_entry",
        "{ladder}; {ladder}; s || ' to ' || u; concat(s, h, b); coalesce(s, u) || d; greatest(s, u); \
         CASE WHEN h <> 0 THEN k % h END; v >> 6; k >> 33; h >> 15; 1::bigint << k; -3::bigint << h; 1 << h",
    ),
    (
        "ladder",
        "CASE WHEN p {how} 0.02 THEN 1 WHEN p {how} 1.5 THEN 2 WHEN p {how} -7 THEN 3 END; \
         CASE WHEN k IS NULL THEN 7 WHEN k {how} 3 AND k {how} 50 THEN 1 WHEN k {how} 2147483647 THEN 2 ELSE 0 END; \
         CASE WHEN v {how} 9223372036854775807 THEN 1 WHEN v {how} 0 THEN 2 ELSE 3 END; \
         CASE WHEN v {how} 1 THEN 1 WHEN v {how} 4 THEN v END; \
         length(CASE WHEN d {how} '1970-01-03' THEN 'early' WHEN d {how} '1970-02-20' THEN 'late' ELSE '' END)",
    ),
    (
        "by_bit",
        "SELECT {label}, count(*), sum(h) FROM ({bitmaps}) x {way} JOIN t ON j = k >> 6 AND (bits >> {position}) & 1 = 1 GROUP BY 1; \
         SELECT s, count(*) FROM t WHERE {maybe_not} EXISTS \
         (SELECT FROM ({bitmaps}) x WHERE j = k >> 6 AND (bits >> {position}) & 1 = 1) GROUP BY 1",
    ),
    (
        "bitmaps",
        "SELECT k >> 6 AS j, {divider} AS amount, min(u) AS label, bit_or(1::bigint << {position}) AS bits FROM t {some} GROUP BY 1, 2",
    ),
    (
        "ordered",
        "SELECT {column}, {column}, {over}, {over} FROM t {where}; SELECT {column}, {over} FROM (TABLE t UNION ALL TABLE t) t; \
         SELECT s, {column} FROM t ORDER BY 2 {direction}, 1 LIMIT {fetch}; SELECT {column}, d FROM t ORDER BY 2, 1 OFFSET {fetch}",
    ),
    (
        "long_order",
        "SELECT count(*), sum(r * n), sum(r * h), sum(r * length(s)) FROM \
         (SELECT n, h, s, {long_over} AS r FROM t, (SELECT h % 9 AS n FROM t ORDER BY 1 LIMIT 70) g) w",
    ),
    // No row waits for its peers, which need not fit in memory.
    (
        "long_over",
        "rank() OVER {window}; dense_rank() OVER {window}; (percent_rank() OVER {window} * 999)::int; count(k) OVER (PARTITION BY {column})",
    ),
    ("window", "({partition} ORDER BY {column} {direction}, {column} {direction})"),
    ("over", "{ranking} OVER {window}"),
    ("ranking", "rank(); rank(); dense_rank(); count(k)"),
    ("partition", " ; PARTITION BY {column}; PARTITION BY {column}; PARTITION BY {column}, {column}"),
    ("column", "h; k; v; p; q; abs(f); b; s; s; u; d; ts"),
    ("direction", " ; DESC; NULLS FIRST"),
    ("fetch", "1; 70; 900"),
    (
        "not_distinct",
        "SELECT count(*), sum(n), count(h) FROM (SELECT s AS a, k AS c, count(*) AS n FROM t {present} GROUP BY 1, 2) x \
         {way} JOIN t ON {null_key}",
    ),
    ("present", " ; WHERE s IS NOT NULL; WHERE k IS NOT NULL; WHERE s IS NOT NULL AND k IS NOT NULL"),
    (
        "null_key",
        "a IS NOT DISTINCT FROM s; c IS NOT DISTINCT FROM k; (a IS NOT DISTINCT FROM s) AND (c IS NOT DISTINCT FROM k)",
    ),
    ("divider", "k * 0; k % 3; k % 3; k % 40; h % 2"),
    ("position", "k; k; k; h"),
    ("inner", "count(*); sum({number}); min({any}); avg({exact}); sum({exact}) FILTER (WHERE b)"),
    ("some", " ; WHERE h > 0; WHERE k = 1 AND v = 2"),
    ("repeats", "GROUP BY 1; GROUP BY 1; GROUP BY 1, b"),
    ("way", "INNER; LEFT; RIGHT; RIGHT; FULL"),
    ("also", " ; ; AND amount > p; AND label = s"),
    ("label", "label; label; amount; j; s; left(label, 2)"),
    ("maybe_not", " ; NOT"),
    ("same", "x.k = t.h; x.s = t.u; x.v = t.v AND x.s = t.s"),
    ("where", " ; WHERE {test}; WHERE {test} OR {test}"),
    ("call", "{total}; {total}; {total} FILTER (WHERE {test})"),
    (
        "total",
        "count(*); count({any}); count(DISTINCT {key}); sum({number}); sum({number}); sum({exact}); avg({number}); \
         min({any}); max({any}); min({number}); max({time}); sum(f); avg(f); max(({number})::float8); sum(DISTINCT {exact}); bool_or({test}); \
         sum(CASE WHEN {test} THEN f ELSE 0 END); count(CASE WHEN {test} THEN 1 END)",
    ),
    ("exact", "h; k; v; p; p; q"),
    ("any", "{exact}; f; s; d; ts; tz"),
    (
        "number",
        "{exact}; {exact}; {exact}; {exact} + 1; (1 - p); -{exact}; coalesce({exact}, 0); coalesce({number}, 0.125); \
         ({number} + {exact}); ({exact} - ({number})); (({number}) * {exact}); (({number}) * 1.5); \
         CASE WHEN {test} THEN {number} END; CASE WHEN {test} THEN {number} ELSE 0 END; \
         CASE WHEN {test} THEN 1.0 WHEN {test} THEN p ELSE 2 END; CASE WHEN h <> 0 THEN 100 / h END; \
         CASE WHEN k > 0 THEN v / k ELSE 7 END; {exact}::numeric(9, 3); {exact}::smallint; length(s); v / 7; round(p * {exact}, 1); round(q, 2); \
          k / 50; \
         CASE WHEN s <> '0' THEN 100 / s::numeric END",
    ),
    ("time", "d; ts; tz; tz; d::timestamp; ts::date; (tz AT TIME ZONE '{zone}'); (ts AT TIME ZONE '{zone}')"),
    ("zone", "America/New_York; America/New_York; Asia/Kathmandu; Africa/Monrovia"),
    ("unit", "second; minute; hour; day; week; month; quarter; year; century"),
    (
        "key",
        "{any}; {any}; s; u; b; h; {number}; ({test}); date_trunc('{unit}', {time}); date_trunc('{unit}', {time})::date; \
         {time}::date; extract({part} FROM {time}); to_char({time}, '{template}'); coalesce(s, '1'); \
         floor({exact} / 7.0) * 7; floor(({exact} - 3) / 50.0); floor((p + 0.07) / 0.25) + floor(p / 0.25); floor((p + 0.07) / 0.3); \
         left(s, 1); \
         CASE WHEN {test} THEN 'low' WHEN {test} THEN 'not quite so low as that' END; CASE WHEN b THEN s ELSE u END; k % 3",
    ),
    ("part", "year; isoyear; month; week; dow; day; epoch"),
    ("template", "YYYY; YYYY-MM; IYYY-IW; Dy DD; HH24"),
    ("how", "=; <>; <; <=; >; >="),
    (
        "test",
        "b; NOT b; {any} IS NULL; {any} IS NOT NULL; {exact} {how} 1; {number} {how} {number}; s {how} '01'; s {how} u; \
         f {how} 0; h IN (0, 1, -2, 50, NULL); s NOT IN ('0', '01', '-1', '-2'); u LIKE '%1%'; \
         {time} {how} '2024-03-10'; ({test} OR {test}); ({test} AND {test}); NOT ({test} AND {test}); \
         (k <> 0 AND 10 / k > 1); ({test}) IS NOT TRUE",
    ),
];

fn expanded(text: &str, draws: &mut Draws) -> String {
    let Some((before, rest)) = text.split_once('{') else { return text.into() };
    let (name, after) = rest.split_once('}').unwrap();
    let choices = Vec::from_iter(PARTS.iter().find(|(own, _)| *own == name).unwrap().1.split(';'));
    format!("{before}{}{}", expanded(draws.pick(&choices).trim(), draws), expanded(after, draws))
}

/// Sorted.
async fn answer(
    plan: &FragmentPlan,
    memory_bytes: usize,
    chunks: impl Fn(Request) -> Vec<Chunk> + Send + Sync + 'static,
) -> Result<Vec<String>, Code> {
    let folder = tempfile::tempdir().unwrap();
    let memory = Memory::new(usize::MAX, folder.path().into()).unwrap().query(memory_bytes);
    let context = RunContext { memory, cancel: CancellationToken::new() };
    let open = move |request| stream::iter(chunks(request).into_iter().map(Ok)).boxed();
    let batches =
        plan.run_with(open, None, &context, None, None).unwrap().try_collect::<Vec<RecordBatch>>().await;
    let mut rows = Vec::new();
    for batch in batches
        .inspect_err(|error| assert_ne!(error.code, Code::Internal, "{error}"))
        .map_err(|it| it.code)?
    {
        let readable = |column: &ArrayRef| match column.data_type() {
            &NUMERIC => printed(std::slice::from_ref(column)).unwrap(),
            _ => column.clone(),
        };
        let columns = Vec::from_iter(batch.columns().iter().map(readable));
        let row =
            |row| Vec::from_iter(columns.iter().map(|it| array_value_to_string(it, row).unwrap())).join(",");
        rows.extend((0..batch.num_rows()).map(row));
    }
    assert_eq!(context.memory.used_bytes(), 0);
    rows.sort();
    Ok(rows)
}

#[tokio::test]
async fn forms_make_no_difference() {
    compare("{query}", CASES).await
}

#[tokio::test]
async fn nor_do_they_to_a_join() {
    compare("{joined}", CASES / 3).await
}

#[tokio::test]
async fn nor_to_digests_and_long_numerics() {
    compare("{digested}", CASES / 6).await
}

#[tokio::test]
async fn nor_to_an_aggregate_of_an_aggregate() {
    compare("{nested}", CASES / 5).await
}

#[tokio::test]
async fn nor_to_ladders_shifts_and_functions_of_several_columns() {
    compare("{entries}", CASES / 4).await
}

#[tokio::test]
async fn nor_to_a_join_by_bits() {
    compare("{by_bit}", CASES / 6).await
}

#[tokio::test]
async fn nor_to_a_join_whose_nulls_match() {
    compare("{not_distinct}", CASES / 15).await
}

#[tokio::test]
async fn nor_to_sorts_and_windows() {
    compare("{ordered}", CASES / 8).await
}

/// Enough rows for several runs, for spills, and for partitions that stream.
#[tokio::test]
async fn nor_to_long_sorts_and_windows() {
    compare_within(3 << 20, "{long_order}", CASES / 50).await
}

/// Enough rows for a join to rank a dimension's keys, or to change sides and sift those that it holds. It does neither to
/// rows in Arrow's form.
#[tokio::test]
async fn nor_to_a_join_of_many_rows_with_few_scattered_keys() {
    const JOINS: &str = "SELECT a.h % 3, count(*), sum(a.k), sum(b.h) FROM t a {way} JOIN t b ON a.v = b.v {more} GROUP BY 1; \
        SELECT count(*), sum(a.k) FROM t a JOIN t b ON a.v = b.v {more}; SELECT count(*), sum(b.k) FROM t a JOIN t b ON a.v = b.v; \
        SELECT a.h, sum(a.k) FROM t a WHERE a.v IN (SELECT b.v FROM t b) GROUP BY 1; \
        SELECT count(*), sum(a.k) FROM t a WHERE {maybe_not} EXISTS (SELECT FROM t b WHERE a.v = b.v {more})";
    for seed in 0..200u64 {
        let mut draws = Draws(seed << 32);
        let template = draws.pick(&Vec::from_iter(JOINS.split(';')));
        let more = draws.pick(&["", "", "", "AND a.h = b.h", "AND a.k > b.k"]);
        let sql = expanded(&template.replace("{more}", more), &mut draws);
        let ((plan, read), few) = (planned(&sql), draws.below(2));
        let (count, stride) = draws.pick(&[(60, 500), (60, 500), (60, 500), (300, 70), (300, 1 << 30)]);
        let (repeats, nulls_in_ten) = (draws.pick(&[1, 1, 1, 2]), draws.below(2));
        // Most rows have a partner, or few do.
        let step = draws.pick(&[1, 3, 3]);
        let mut side = |index: usize| {
            let key = |row: usize| {
                if index == few { row / repeats * 3 } else { draws.below(4 * count) / step * step }
            };
            let keys = Vec::from_iter((0..if index == few { count } else { 6000 }).map(key));
            let keys = keys.into_iter().map(|key| (draws.below(10) >= nulls_in_ten).then_some(key as i64));
            let keys = Vec::from_iter(keys);
            let column = |at: &usize| {
                let value = |(key, row): (&Option<i64>, i64)| match schema().field(*at).name().as_str() {
                    "h" => Some((key.unwrap_or(0) + row / 250) % 2),
                    "k" => Some(row % 500),
                    _ => key.map(|key| (key - 100) * stride),
                };
                let values = Int64Array::from_iter(keys.iter().zip(0..).map(value));
                cast(&values, schema().field(*at).data_type()).unwrap()
            };
            Vec::from_iter(read[index].iter().map(column))
        };
        let sides = [side(0), side(1)];
        let in_form = |form: fn(ArrayRef) -> Column| {
            let sides = sides.clone();
            move |Request { index, .. }| {
                let rows = sides[index][0].len();
                let length = rows.min(300);
                let chunk = |start: usize| {
                    let columns = sides[index].iter().map(|all| form(all.slice(start, length)));
                    Chunk { columns: columns.collect(), rows: length }
                };
                (0..rows).step_by(length).map(chunk).collect()
            }
        };
        let narrow = in_form(|values| Column::Numbers(Numbers::of(&values).unwrap()));
        let expected = answer(&plan, 1 << 30, in_form(Column::Plain)).await.unwrap();
        assert_eq!(answer(&plan, 1 << 30, narrow).await.unwrap(), expected, "seed {seed}: {sql}");
    }
}

/// With the columns that each of its inputs has.
fn planned(sql: &str) -> (FragmentPlan, Vec<Vec<usize>>) {
    let (logical, mut read) = (common::lowered(sql, "t", schema()).unwrap(), Vec::new());
    let plan = Plan::of_logical(&session().optimize(&logical).unwrap(), &mut |leaf| {
        let LogicalPlan::TableScan(scan) = leaf else { return None };
        read.push(scan.projection.clone().unwrap());
        Some(Plan::input(read.len() - 1, leaf.schema().inner()))
    });
    (FragmentPlan::decode(&plan.unwrap().encode()).unwrap(), read)
}

async fn compare(template: &str, cases: u64) {
    compare_within(1 << 20, template, cases).await
}

/// A third of the cases have only `little_bytes` of memory.
async fn compare_within(little_bytes: usize, template: &str, cases: u64) {
    let first = std::env::var("BERTH_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut answered, mut wrong) = (0, Vec::new());
    for seed in first..first + cases {
        let mut draws = Draws(seed << 32);
        let sql = expanded(template, &mut draws);
        println!("{seed}: {sql}");
        // A join has no quick way for the other spelling of a bit's test.
        let [(plan, read), (general_plan, own_read)] =
            [&sql, &sql.replace("& 1 = 1", "& 1 > 0")].map(|sql| planned(sql));
        let table = table(&mut draws);
        let columns_of = |read: &[usize], chunk: &Chunk| Chunk {
            columns: read.iter().map(|at| chunk.columns[*at].clone()).collect(),
            rows: chunk.rows,
        };
        let own_table = table.clone();
        let plain = move |Request { index, .. }| {
            let schema = schema().project(&own_read[index]).unwrap().into();
            let batches = own_table
                .iter()
                .flat_map(|chunk| in_small_batches(&columns_of(&own_read[index], chunk), &schema));
            batches.map(Chunk::from).collect()
        };
        let stored = move |Request { index, grains, .. }| {
            let mut draws = Draws(!seed << 32);
            let mut chunks = Vec::from_iter(table.iter().map(|chunk| columns_of(&read[index], chunk)));
            for (at, column) in chunks.iter_mut().flat_map(|chunk| chunk.columns.iter_mut().enumerate()) {
                *column =
                    disguised(column, grains.as_ref().map_or(Grain::Exact, |grains| grains[at]), &mut draws);
            }
            // So that masks begin inside a byte.
            chunks
                .iter()
                .flat_map(|chunk| {
                    [
                        chunk.slice(0, seed as usize % 3),
                        chunk.slice(seed as usize % 3, chunk.rows - seed as usize % 3),
                    ]
                })
                .collect()
        };
        let expected = answer(&general_plan, 1 << 30, plain).await;
        let actual = answer(&plan, draws.pick(&[1 << 30, 1 << 30, little_bytes]), stored).await;
        answered += u64::from(expected.is_ok());
        // The general way also computes some values that no row needs, such as the right side of an AND.
        let is_lazier =
            expected.is_err() && [" AND ", " OR ", "FILTER"].iter().any(|word| sql.contains(word));
        if actual != expected && !is_lazier {
            let lacking = |own: &Result<Vec<String>, Code>, other: &Result<Vec<String>, Code>| {
                own.clone()
                    .map(|rows| rows.into_iter().find(|row| !other.iter().flatten().any(|it| it == row)))
            };
            wrong.push(format!(
                "{seed}: {sql}\n  {:?}, but {:?}",
                lacking(&expected, &actual),
                lacking(&actual, &expected)
            ));
        }
    }
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
    assert!(answered > cases * 3 / 4, "only {answered} have an answer");
}

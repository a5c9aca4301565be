//! Joins and sorts of enough rows to take their quicker ways must give what DataFusion's give.

use std::sync::{Arc, Mutex};

use arrow::array::AsArray;
use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::Int64Type;
use berth_exec::{Partitions, Request};
use futures::{StreamExt, TryStreamExt, stream};

use crate::harness::{Query, limited};
use crate::random::Dice;

/// Ascending or not, unique or repeated, close together or far apart, and perhaps with NULLs and an outlier.
fn numbers(dice: &mut Dice, count: usize, stride: i64) -> Vec<Option<i64>> {
    let (repeats, is_sorted) = (dice.pick(&[1, 1, 3]), dice.pick(&[true, true, false]));
    let (null_in, outlier) =
        (dice.pick(&[usize::MAX, 9]), dice.pick(&[0, 0, 0, 1 << 30, i64::MIN, i64::MAX]));
    let number = |row: usize| {
        let place = if is_sorted { row } else { row * 7919 % count };
        (dice.below(null_in) > 0)
            .then(|| if row == 5 { outlier } else { (place / repeats) as i64 * stride - 40 })
    };
    (0..count).map(number).collect()
}

fn rows(dice: &mut Dice, count: usize, stride: i64, kinds: i64) -> RecordBatch {
    let v = numbers(dice, count, stride);
    let (null_in, padding) = (dice.pick(&[usize::MAX, 20]), dice.pick(&["", "a label too long for a view "]));
    let mut kind = |v: &Option<i64>| Some(v.unwrap_or(1) % kinds).filter(|_| dice.below(null_in) > 0);
    let k: ArrayRef = Arc::new(Int32Array::from_iter(v.iter().map(|v| Some(kind(v)? as i32))));
    let s: ArrayRef =
        Arc::new(StringViewArray::from_iter(v.iter().map(|v| Some(format!("{padding}{}", kind(v)? / 2)))));
    RecordBatch::try_from_iter([("k", k), ("v", Arc::new(Int64Array::from(v))), ("s", s)]).unwrap()
}

#[tokio::test]
async fn a_join_gives_the_same_rows_whichever_side_turns_out_smaller() {
    for seed in 0..240 {
        let mut dice = Dice(seed << 32);
        let (kind, columns) = [
            ("INNER", "a.k, a.s, b.v, b.s"),
            ("INNER", "a.s"),
            ("INNER", "b.s"),
            ("LEFT", "a.v, a.s, b.k, b.s"),
            ("LEFT", "a.v"),
            ("RIGHT", "a.v, a.s, b.k"),
            ("RIGHT", "b.v"),
            ("FULL", "a.k, a.s, b.v, b.s"),
            ("LEFT SEMI", "a.v, a.s"),
            ("LEFT ANTI", "a.v, a.s"),
            ("RIGHT SEMI", "b.v, b.s"),
            ("RIGHT ANTI", "b.v, b.s"),
        ][seed as usize % 12];
        let more =
            dice.pick(&["", "", "AND a.k = b.k", "AND a.k = b.k", "AND a.s = b.s", "AND a.k + 1 > 2 * b.k"]);
        let sql = format!(
            "SELECT {columns}, count(*) FROM t a {kind} JOIN t b ON a.v = b.v {more} GROUP BY {columns}"
        );
        let mut query = Query::plan(&sql).await.unwrap();
        let (stride, kinds) = (dice.pick(&[1, 1, 61, 1 << 40]), dice.pick(&[1, 7, 900, 1 << 30]));
        let counts = [0; 2].map(|_| dice.pick(&[0, 300, 2500, 6000, 6000]));
        query.tables = counts.map(|count| rows(&mut dice, count, stride, kinds)).into();
        query.batch_rows = dice.pick(&[500, 8192]);
        let (context, _dir) = limited(dice.pick(&[1 << 30, 1 << 30, 4 << 20]));
        let mut answers = [query.rows(&context, false).await.unwrap(), query.expected_rows().await.unwrap()];
        answers.iter_mut().for_each(|rows| rows.sort());
        assert!(answers[0] == answers[1], "seed {seed}: {sql}");
        assert_eq!(context.memory.used_bytes(), 0);
    }
}

#[tokio::test]
async fn sorts_by_numbers_and_text_give_the_same_order_in_one_run_and_in_several() {
    for seed in 0..84 {
        let mut dice = Dice(seed << 32);
        let keys =
            ["k s v", "s k v", "s v k", "v s k", "k v s", "k v::text s", "s k::float4 v"][seed as usize % 7];
        let way = |key| format!("{key} {}", dice.pick(&["ASC", "DESC", "NULLS FIRST", "DESC NULLS LAST"]));
        let sql =
            format!("SELECT k, v, s FROM t ORDER BY {}", Vec::from_iter(keys.split(' ').map(way)).join(", "));
        let mut query = Query::plan(&sql).await.unwrap();
        let (stride, kinds) = (dice.pick(&[0, 1, 61, 1 << 40]), dice.pick(&[1, 7, 900, 1 << 30]));
        query.tables = vec![rows(&mut dice, if seed < 7 { 280_000 } else { 3000 }, stride, kinds)];
        let (context, _dir) = limited(1 << 30);
        assert!(
            query.rows(&context, false).await.unwrap() == query.expected_rows().await.unwrap(),
            "seed {seed}: {sql}"
        );
    }
}

#[tokio::test]
async fn an_aggregate_above_a_shared_table_runs_in_few_morsels_that_cover_its_input_once() {
    const ROWS: usize = 4000;
    let query =
        Query::plan("SELECT b.k, count(*) FROM t a JOIN t b ON a.v = b.v GROUP BY b.k").await.unwrap();
    let keys = |count: usize| Arc::new(Int64Array::from_iter_values(0..count as i64)) as ArrayRef;
    for (is_shared, morsels) in [(true, 3), (false, 1)] {
        let asked = Arc::new(Mutex::new(Vec::new()));
        let (log, (context, _dir)) = (asked.clone(), limited(1 << 30));
        let open = move |Request { index, morsel, .. }| {
            log.lock().unwrap().push(index);
            let facts = |k: usize| {
                vec![("k", Arc::new(Int32Array::from(vec![k as i32; ROWS])) as _), ("v", keys(ROWS))]
            };
            let parts = match index {
                0 => vec![vec![("v", keys(100))]],
                _ => morsel.unwrap_or(0..64).map(facts).collect(),
            };
            stream::iter(parts).map(|columns| Ok(RecordBatch::try_from_iter(columns).unwrap())).boxed()
        };
        let partitions = Partitions { count: 64, in_first_morsel: 1, partitioned: vec![false, true] };
        let run = query.decoded.sharing(vec![is_shared, false]).run(open, Some(partitions), &context);
        let batches: Vec<RecordBatch> = run.unwrap().try_collect().await.unwrap();
        let counts =
            batches.iter().flat_map(|rows| rows.column(1).as_primitive::<Int64Type>().values().to_vec());
        assert_eq!(Vec::from_iter(counts), [100; 64]);
        assert_eq!(*asked.lock().unwrap(), [vec![0], vec![1; morsels]].concat());
    }
}

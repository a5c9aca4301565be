//! Random trees of our operators over awkward rows must give what DataFusion's give.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use arrow::buffer::NullBuffer;
use berth_types::hash::mix;

use crate::harness::{Query, UNORDERED, limited};

const CASES: u64 = 1500;

/// Each reads and gives the columns `k`, `v` and `s`, so that any can stand on any other, in place of a `$`.
/// `{name}` is one of the [`PARTS`] of that name.
const OPERATORS: &[&str] = &[
    "SELECT k, v, s FROM $ a WHERE {test}",
    "SELECT {k} AS k, {v} AS v, {s} AS s FROM $ a",
    "SELECT k, v, s FROM $ a UNION ALL SELECT k, v, s FROM $ b",
    "SELECT DISTINCT k, v, s FROM $ a",
    "SELECT k, {total} AS v, s FROM $ a GROUP BY k, s",
    "SELECT min(k) AS k, {total} AS v, max(s) AS s FROM $ a GROUP BY {key}",
    "SELECT max(k) AS k, {total} AS v, min(s) AS s FROM $ a",
    "SELECT a.k, b.v, a.s FROM $ a {pairs} JOIN $ b ON {on}",
    "SELECT b.k, a.v, b.s FROM $ a {pairs} JOIN $ b ON {on}",
    "SELECT a.k, a.v, a.s FROM $ a LEFT {alone} JOIN $ b ON {on}",
    "SELECT b.k, b.v, b.s FROM $ a RIGHT {alone} JOIN $ b ON {on}",
    "SELECT k, v, s FROM $ a ORDER BY {key} {way}, k, v, s LIMIT {few} OFFSET {few}",
    "SELECT k, ({rank} OVER (PARTITION BY {key} ORDER BY v {way}, k, s))::bigint AS v, s FROM $ a",
    "SELECT k, (sum(k) OVER (PARTITION BY s ORDER BY v {way}))::bigint AS v, s FROM $ a",
    "SELECT k, (sum(k::numeric(12, 2)) OVER (ORDER BY v {way}, k, s ROWS UNBOUNDED PRECEDING))::bigint AS v, s FROM $ a",
    "SELECT k, ({whole} OVER (PARTITION BY {key}))::bigint AS v, s FROM $ a",
];

/// Choices are separated by `;`.
const PARTS: &[(&str, &str)] = &[
    ("k", "k; k; coalesce(k, 0); (v % 5)::int; CASE WHEN {test} THEN k END; length(s)::int"),
    ("v", "v; v; k::bigint; v / 2; CASE WHEN {test} THEN v WHEN {test} THEN 1 ELSE 0 END"),
    ("s", "s; s; upper(s)::text; left(s, 13)::text; coalesce(s, '')::text; CASE WHEN {test} THEN s END"),
    ("key", "k; v; s; k > 0; {float}; v::numeric(30, 2); {s}"),
    ("float", "(CASE k % 4 WHEN 0 THEN '-0' WHEN 1 THEN '0' WHEN 2 THEN 'NaN' END)::float8; -(k::float4)"),
    (
        "test",
        "k > 0; k IS NULL; v <= 1; k IN (0, 1, 2, 2147483647); v IN (-1, 0, 2, 3, NULL); k NOT IN (1, 2, 3, 4); \
         s = ''; s <> 'twelve bytes'; s = 'thirteen byte'; s > 'thirteen'; s IN ('a', 'thirteen byte', '', 'ß'); \
         s IN ('a', 'thirteen byte'); s LIKE '%t%ee%'; s NOT ILIKE '%SS%'; s LIKE 'x%'; {float} = 0; \
         ({test} OR {test}); ({test} AND {test})",
    ),
    (
        "total",
        "count(*); count(v); min(v); sum(k)::bigint; count(DISTINCT {key}); count(s) FILTER (WHERE {test}); \
         count(DISTINCT s) FILTER (WHERE {test}); (sum(v::numeric(25, 2) * 0.25) % 1000)::bigint",
    ),
    ("pairs", "INNER; INNER; LEFT; RIGHT; FULL"),
    ("alone", "SEMI; ANTI"),
    ("on", "{equal}; {equal}; {equal} AND {equal}; {equal} AND a.v < b.v; {equal} AND a.k >= b.k"),
    ("equal", "a.k = b.k; a.v = b.v; a.s = b.s; a.k = b.v; (a.s IS NOT DISTINCT FROM b.s)"),
    ("way", "ASC; DESC; NULLS FIRST; DESC NULLS LAST"),
    ("few", "0; 1; 3; 20"),
    ("rank", "rank(); dense_rank(); row_number(); lag(v); lead(k, 2); count(v)"),
    ("whole", "count(*); max(v); count(DISTINCT k); sum(k) FILTER (WHERE {test})"),
];

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, count: usize) -> usize {
        self.0 += 1;
        (mix(self.0) % count as u64) as usize
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn fill(&mut self, template: &str) -> String {
        let Some((before, rest)) = template.split_once('{') else { return template.into() };
        let (name, after) = rest.split_once('}').unwrap();
        let choices: Vec<_> = PARTS.iter().find(|part| part.0 == name).unwrap().1.split("; ").collect();
        let choice = self.pick(&choices);
        format!("{before}{}{}", self.fill(choice), self.fill(after))
    }

    fn query(&mut self, depth: usize) -> String {
        let template = self.pick(OPERATORS);
        let mut sql = self.fill(template);
        while sql.contains('$') {
            let is_leaf = depth == 0 || self.below(3) == 0;
            let below = if is_leaf { "t".into() } else { format!("({})", self.query(depth - 1)) };
            sql = sql.replacen('$', &below, 1);
        }
        sql
    }

    /// A slice, with values under its NULLs. Text has each length at which its layout changes.
    fn rows(&mut self) -> RecordBatch {
        let (count, skipped) = (self.pick(&[0, 1, 5, 30, 30, 150]), self.below(11));
        let long = [44, 45].map(|length| ["a", "b"].map(|end| "x".repeat(length - 1) + end)).concat();
        let mut texts = vec!["", "a", "a\0", "ß", "twelve bytes", "thirteen byte", "thirteen bytf"];
        texts.extend(long.iter().map(String::as_str));
        let (k, nulls) = self.column(&[0, 1, 2, 3, -1, 7, 64, 65_536, i32::MIN, i32::MAX], count + skipped);
        let k: ArrayRef = Arc::new(Int32Array::new(k.into(), nulls));
        let (v, nulls) = self.column(&[0, 1, 2, -1, 3, 1 << 32, i64::MIN, i64::MAX], count + skipped);
        let v: ArrayRef = Arc::new(Int64Array::new(v.into(), nulls));
        let (s, nulls) = self.column(&texts, count + skipped);
        let (views, data, _) = StringViewArray::from_iter_values(s).into_parts();
        let s: ArrayRef = Arc::new(StringViewArray::new(views, data, nulls));
        RecordBatch::try_from_iter([("k", k), ("v", v), ("s", s)]).unwrap().slice(skipped, count)
    }

    /// Of the first few `choices`, with no NULLs, some or only NULLs.
    fn column<T: Copy>(&mut self, choices: &[T], count: usize) -> (Vec<T>, Option<NullBuffer>) {
        let choices = &choices[..choices.len().min(1 + self.below(2 * choices.len()))];
        let null_in = self.pick(&[None, None, Some(9), Some(9), Some(3), Some(1)]);
        let nulls = null_in.map(|one_in| (0..count).map(|_| self.below(one_in) > 0).collect());
        ((0..count).map(|_| self.pick(choices)).collect(), nulls)
    }
}

#[tokio::test]
async fn any_tree_of_operators_gives_the_rows_of_datafusion() {
    let ((context, _dir), mut wrong) = (limited(1 << 30), Vec::new());
    for seed in 0..CASES {
        let mut dice = Dice(seed << 32);
        let sql = format!("{} {UNORDERED}", dice.query(seed as usize % 3));
        let mut query = Query::plan(&sql).await.unwrap_or_else(|cause| panic!("{cause}\n{sql}"));
        query.tables = (0..8).map(|_| dice.rows()).collect();
        if sql.matches(" JOIN ").count() > 1 {
            query.tables.iter_mut().for_each(|rows| *rows = rows.slice(0, rows.num_rows().min(12)));
        }
        let answers = [query.rows(&context, seed % 2 == 1).await, query.expected_rows().await];
        let [ours, expected] = answers.map(|rows| {
            let mut rows = rows.map_err(|error| error.to_string())?;
            rows.sort();
            Ok::<_, String>(rows)
        });
        wrong.extend((ours != expected).then(|| format!("{seed}: {sql}\n{ours:.60?}\n{expected:.60?}")));
        assert_eq!(context.memory.used_bytes(), 0, "{sql}");
    }
    assert!(
        wrong.is_empty(),
        "{} differ, such as {}",
        wrong.len(),
        wrong.iter().min_by_key(|it| it.len()).unwrap()
    );
}

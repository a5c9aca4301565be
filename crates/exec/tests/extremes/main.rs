//! Calls every function of the session with extreme arguments, and checks peak memory and the time to stop.
//!
//! `EXTREME_CALLS=1000` tries that many calls of each function, and `EXTREME_CANCEL_MS=1000` lets each run for that long.

#[path = "../common/mod.rs"]
mod common;
mod heap;
mod never;
mod trial;
mod values;

use std::collections::{BTreeMap, HashSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use berth_exec::session;
use berth_types::Code;
use datafusion::logical_expr::type_coercion::functions::{UDFCoercionExt, fields_with_udf};

use self::common::BOUND;
use self::trial::{run_all, was_run};
use self::values::{CONSTANTS, ONLY_CONSTANTS, TABLE, column};

const CALLS_OF_EACH_FUNCTION: usize = 40;
const ARGUMENTS_MAX: u32 = 4;
const FRAMES: [&str; 5] = [
    "()",
    "(ORDER BY id)",
    "(PARTITION BY id)",
    "(ORDER BY id ROWS BETWEEN 1000 PRECEDING AND 1000 FOLLOWING)",
    "(ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
];

/// The same choices in every run.
struct Dice(u64);

impl Dice {
    fn roll(&mut self, sides: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % sides
    }

    fn argument(&mut self, kind: usize) -> String {
        let mut largest = ONLY_CONSTANTS.iter().filter(|(of, _)| *of == kind).map(|(_, constant)| *constant);
        let value = if self.roll(5) == 0 { 0 } else { self.roll(CONSTANTS[kind].len()) };
        match self.roll(5) {
            0 if let Some(constant) = largest.nth(self.roll(2)) => constant.to_owned(),
            0..=2 => CONSTANTS[kind][value].to_owned(),
            _ => column(kind, value),
        }
    }

    /// Lists of arguments, for each of the signatures in turn.
    fn calls(&mut self, signatures: &[Vec<usize>]) -> Vec<String> {
        let count =
            std::env::var("EXTREME_CALLS").map_or(CALLS_OF_EACH_FUNCTION, |count| count.parse().unwrap());
        // Long signatures are far more, and some functions declare ones that they then refuse.
        let shortest = signatures.iter().filter(|kinds| !kinds.is_empty()).min_by_key(|kinds| kinds.len());
        let mut call = |round: usize| {
            let rolled = &signatures[self.roll(signatures.len())];
            let kinds = shortest.filter(|_| round == 0).unwrap_or(rolled);
            kinds.iter().map(|kind| self.argument(*kind)).collect::<Vec<_>>().join(", ")
        };
        let mut calls: Vec<String> =
            (0..if signatures.is_empty() { 0 } else { count }).map(&mut call).collect();
        calls.sort();
        calls.dedup();
        calls
    }
}

/// The lists of types that it takes, as positions in [`CONSTANTS`]. Of those that it casts alike, only the nearest.
fn signatures(function: &impl UDFCoercionExt) -> Vec<Vec<usize>> {
    // A quoted constant's type, which is cast to any other text.
    let field = |kind: &usize| match TABLE[column(*kind, 0).as_str()].data_type() {
        DataType::Utf8View => Arc::new(Field::new("", DataType::Utf8, true)),
        other => Arc::new(Field::new("", other.clone(), true)),
    };
    let mut found = BTreeMap::new();
    for length in 0..=ARGUMENTS_MAX {
        for number in 0..CONSTANTS.len().pow(length) {
            let kinds: Vec<usize> =
                (0..length).map(|at| number / CONSTANTS.len().pow(at) % CONSTANTS.len()).collect();
            if kinds.iter().collect::<HashSet<_>>().len() > 2 + usize::from(length == 3) {
                continue;
            }
            let given: Vec<FieldRef> = kinds.iter().map(field).collect();
            let Ok(Ok(taken)) =
                std::panic::catch_unwind(AssertUnwindSafe(|| fields_with_udf(&given, function)))
            else {
                continue;
            };
            let taken: Vec<DataType> = taken.iter().map(|field| field.data_type().clone()).collect();
            let casts = given.iter().zip(&taken).filter(|(given, taken)| given.data_type() != *taken).count();
            let nearest = found.entry(taken).or_insert((casts, kinds.clone()));
            *nearest = (casts, kinds).min(nearest.clone());
        }
    }
    found.into_values().map(|(_, kinds)| kinds).collect()
}

/// Each function must be reached by some call, or refuse them all as unsupported.
fn check_functions(statements_by_function: BTreeMap<String, Vec<String>>, unreachable: &[&str]) {
    let statements: Vec<String> = statements_by_function.values().flatten().cloned().collect();
    let mut outcomes = run_all(&statements).into_iter();
    let mut missed = Vec::new();
    for (name, statements) in &statements_by_function {
        if outcomes.by_ref().take(statements.len()).filter(was_run).count() == 0 {
            missed.push(name.as_str());
        }
    }
    println!("{} calls of {} functions", statements.len(), statements_by_function.len());
    missed.retain(|name| !unreachable.contains(name));
    assert_eq!(missed, [""; 0], "no call reached these");
}

#[test]
fn every_scalar_function_keeps_to_its_bound() {
    let (session, mut statements) = (session(), BTreeMap::new());
    for (name, function) in
        session.scalar_functions().iter().filter(|(name, function)| *name == function.name())
    {
        let calls = Dice(name.len() as u64).calls(&signatures(function.as_ref()));
        statements.insert(
            name.clone(),
            calls.iter().map(|call| format!("SELECT \"{name}\"({call}) FROM x")).collect(),
        );
    }
    // No constant has the type that these take, so they are reached by what is written as them.
    for (name, value) in [
        ("duration_in_days", "TIMESTAMP '200000-01-01' - TIMESTAMP '0001-01-01'"),
        ("as_difference", "as_difference(INTERVAL '2000000000 days 23:59:59')"),
        ("items_at_zone", "items_at_zone(ARRAY[TIMESTAMP '9999-12-31 23:59:59.9', NULL], 'Europe/Oslo')"),
        ("numeric_ceil", "ceil(repeat('9', 999)::numeric + 0.5)"),
        ("numeric_fit", "(repeat('9', 500)::numeric + 0.5)::numeric(1000, 400)"),
        ("numeric_floor", "floor(-repeat('9', 999)::numeric - 0.5)"),
        ("numeric_limit_zeros", "numeric_limit_zeros(repeat('9', 999)::numeric, 9223372036854775807)"),
        ("numeric_round", "round(repeat('9', 999)::numeric, 2147483647)"),
        ("numeric_trunc", "trunc(repeat('9', 999)::numeric, -2147483647)"),
        ("round_timestamps", "ARRAY[TIMESTAMP '200000-12-31 23:59:59.9', NULL]::timestamp(0)[]"),
        ("array_sorted_set_by_key", "json_object_agg(DISTINCT id % 7, id::float8)"),
        ("row_is_null", "row_is_null(ROW(c0_5, c4_1))"),
        ("row_is_not_null", "row_is_not_null(ROW(c0_5, c4_1))"),
        ("row_with_chars", "ROW(c0_5::bpchar, c4_1)"),
        // These take more types, or more arguments, than are tried.
        ("counted_percentile_cont", "counted_percentile_cont(c10_1, true, c2_0, c1_7)"),
        ("counted_percentile_disc", "counted_percentile_disc(c10_1, false, c2_0, c11_0)"),
        ("jsonb_insert", "jsonb_insert(c14_0, '{2,g,-2147483648}', c14_1, true)"),
        ("jsonb_set", "jsonb_set(c14_3, array_repeat('0'::text, 60), c14_1)"),
        ("jsonb_path_exists", "c14_3 @? '$.** ? (@ < 0)'"),
        ("jsonb_path_match", "c14_2 @@ '$[*] > $[0]'"),
        ("jsonb_path_query", "jsonb_path_query(c14_0, '$.**.**')"),
        ("jsonb_path_query_array", "jsonb_path_query_array(c14_0, '$.**.**')"),
        ("jsonb_path_query_first", "jsonb_path_query_first(c14_1, '$.g * $.g')"),
        ("jsonpath_in", "('1e1000 + ' || id)::jsonpath"),
        ("normalize", "normalize(repeat(chr(65018), 100) || id, NFKD)"),
        ("parse_instant", "to_timestamp('9999 -15', 'YYYY TZH')"),
        ("sample_share", "sample_share(100::float8)"),
        ("units_between", "date_diff('month', c7_2, TIMESTAMP '200000-01-01')"),
    ] {
        statements.insert(name.to_owned(), vec![format!("{BOUND}SELECT {value} FROM x")]);
    }
    for name in ["items_by_serial", "text_by_serial"] {
        let row = "named_struct('text', CAST(id AS TEXT), 'serial', CAST(id AS BIGINT))";
        statements.insert(name.to_owned(), vec![format!("SELECT {name}(make_array({row}, {row})) FROM x")]);
    }
    check_functions(statements, &[]);
}

#[test]
fn every_aggregate_and_window_function_keeps_to_its_bound() {
    let (session, mut statements) = (session(), BTreeMap::new());
    let over = |name: &str, call: &str, dice: &mut Dice| {
        format!("SELECT {name}({call}) OVER {} FROM x", FRAMES[dice.roll(FRAMES.len())])
    };
    for (name, function) in
        session.aggregate_functions().iter().filter(|(name, function)| *name == function.name())
    {
        let mut dice = Dice(name.len() as u64);
        let calls = dice.calls(&signatures(function.as_ref()));
        let statement = |call: &String| match dice.roll(8) {
            0 => format!("SELECT {name}({call}) FROM x"),
            1 => format!("SELECT {name}({call}) FROM x GROUP BY id"),
            2 => format!("SELECT {name}(DISTINCT {call}) FROM x GROUP BY id % 2"),
            3 => format!("SELECT {name}({call} ORDER BY id DESC) FROM x GROUP BY id"),
            _ => over(name, call, &mut dice),
        };
        statements.insert(name.clone(), calls.iter().map(statement).collect());
    }
    for (name, function) in session.window_functions() {
        let mut dice = Dice(name.len() as u64);
        let calls = dice.calls(&signatures(function.as_ref()));
        statements
            .insert(format!("{name} over"), calls.iter().map(|call| over(name, call, &mut dice)).collect());
    }
    // These are reached by what is written as them.
    for name in ["lag", "lead", "nth_value", "first_value", "last_value"] {
        let has_distance = !["first_value", "last_value"].contains(&name);
        let call = format!("{name}(c0_5{})", if has_distance { ", 1 + abs(id)::integer" } else { "" });
        let statement = |nulls| vec![format!("{BOUND}SELECT {call} {nulls} OVER (ORDER BY id) FROM x")];
        statements.insert(format!("{name}_ignoring_nulls over"), statement("IGNORE NULLS"));
        statements.extend(has_distance.then(|| (format!("{name}_by_row over"), statement(""))));
    }
    check_functions(statements, &["grouping"]);
}

#[test]
fn every_table_function_operator_and_cast_keeps_to_its_bound() {
    let (mut statements, mut dice) = (BTreeMap::new(), Dice(1));
    for name in session().table_functions().keys() {
        let calls = dice.calls(&[vec![1], vec![1, 1], vec![1, 1, 1], vec![7, 7, 8]]);
        statements
            .insert(name.clone(), calls.iter().map(|call| format!("SELECT * FROM {name}({call})")).collect());
    }
    let mut add = |template: &str, pairs: &[[usize; 2]]| {
        let statement = |round: usize| {
            let [left, right] = pairs[round % pairs.len()].map(|kind| dice.argument(kind));
            format!(
                "{BOUND}SELECT {} FROM x",
                template.replace('$', &format!("({left})")).replace('#', &format!("({right})"))
            )
        };
        statements.insert(template.to_owned(), (0..CALLS_OF_EACH_FUNCTION).map(statement).collect());
    };
    for operator in ["LIKE", "NOT ILIKE", "~", "!~*", "~~", "SIMILAR TO"] {
        add(&format!("$ {operator} #"), &[[0, 0]]);
    }
    for template in [
        "$ || #",
        "$ = #",
        "$ < #",
        "$ IS DISTINCT FROM #",
        "$ IN (#, #)",
        "CASE WHEN id % 2 = 0 THEN $ ELSE # END",
        "ROW($, #)",
    ] {
        add(template, &[[0, 0], [4, 4], [5, 5], [6, 6]]);
    }
    for template in ["$ @> #", "$ && #", "unnest($), #"] {
        add(template, &[[4, 4], [5, 5], [6, 6]]);
    }
    add("$ = ANY(#)", &[[0, 5], [1, 4]]);
    let all: Vec<[usize; 2]> = (0..CONSTANTS.len()).map(|kind| [kind, kind]).collect();
    for to in ["text", "bytea", "numeric", "float8", "interval", "timestamptz", "text[]", "float8[]", "jsonb"]
    {
        add(&format!("$::{to}"), &all);
    }
    check_functions(statements, &[]);
}

#[test]
fn what_multiplies_is_refused_or_cancelled() {
    let many = |part: &str, times| {
        (0..times).map(|at| part.replace('#', &at.to_string())).collect::<Vec<_>>().join(", ")
    };
    let nested = (0..12).fold("'aaaa'".to_owned(), |text, _| format!("replace({text}, 'a', 'aaaaaaaa')"));
    let list = "(SELECT array_agg(value) AS a FROM range(200000))";
    let statements = [
        "SELECT approx_percentile_cont(id, 0.5, 1000000000000000) FROM x".to_owned(),
        "SELECT approx_percentile_cont(0.5, 1000000000000000) WITHIN GROUP (ORDER BY id) FROM x".into(),
        "SELECT array_agg(value::text) OVER () FROM range(400000)".into(),
        "SELECT string_agg(value::text, ',') OVER (ORDER BY value) FROM range(400000)".into(),
        "SELECT median(value) OVER (ORDER BY value ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM range(400000)".into(),
        "SELECT max(levenshtein(repeat(value::text, 10000), repeat('b', 1000000))) FROM range(1000)".into(),
        "SELECT max(levenshtein(repeat(value::text, 1000), repeat('b', 10000))) FROM range(8000)".into(),
        "SELECT 'a' ~ repeat('\\pL', 1000000)".into(),
        "SELECT regexp_count(repeat('a', 1000000 + value), '.*b|a') FROM range(8)".into(),
        "SELECT substr(repeat('a', 1000000), value + 999999) FROM range(8000)".into(),
        "SELECT array_replace_all(c5_0, c0_9, repeat('a', 7000000)) FROM x".into(),
        format!("SELECT {nested}"),
        format!("SELECT {}", many("repeat('a', 3000000 + #) AS c#", 300)),
        format!("SELECT {}", many("levenshtein(repeat('a', 10000 + #), repeat('b', 10000)) AS c#", 300)),
        format!("SELECT {} FROM x", many("repeat('a', (id * 0 + 2000 + #)::int) AS c#", 300)),
        format!("SELECT {} FROM x", many("c0_3 AS c#", 1000)),
        format!("SELECT {} FROM x GROUP BY id", many("approx_percentile_cont(id + #, 0.5, 1000) AS c#", 100)),
        format!("SELECT {} FROM x GROUP BY id", many("max(c0_5) FILTER (WHERE id <> #) AS c#", 100)),
        format!("SELECT {} FROM x", many("approx_distinct(id + #) OVER (PARTITION BY id) AS c#", 100)),
        format!("SELECT c0_0 IN ({}) FROM x", many("repeat('a', 3000000 + #)", 300)),
        format!("SELECT * FROM (VALUES {}) v", many("(repeat('a', 3000000 + #))", 300)),
        format!("SELECT {} FROM range(8192)", many("value + # AS c#", 5000)),
        format!("SELECT cardinality(ARRAY[{}]) FROM range(8192)", many("value + #", 5000)),
        format!("SELECT {} FROM x", many("CASE WHEN id <> # THEN c0_5 END::bytea AS c#", 300)),
        "SELECT count(*) FROM (SELECT c0_3 AS s FROM x LIMIT 1) a, range(9000) b WHERE CASE WHEN value > 0 THEN s END::bytea IS NULL".into(),
        "SELECT string_agg(c0_10, 'g' ORDER BY id DESC) FROM x GROUP BY id".into(),
        "SELECT array_repeat(c13_0, 300000) FROM x".into(),
        "SELECT id, repeat('a', 1000000) FROM x".into(),
        "SELECT id FROM x ORDER BY c0_3, id".into(),
        "SELECT c0_3 FROM x ORDER BY id DESC".into(),
        "SELECT s FROM (SELECT c0_3 AS s FROM x LIMIT 1) a, range(900000) b ORDER BY -value".into(),
        "SELECT count(*) FROM x GROUP BY c0_3, id".into(),
        "SELECT lag(c0_0, 5000, repeat('a', 1000000)) OVER (ORDER BY id) FROM x".into(),
        format!("SELECT id, {list} FROM x"),
        format!("SELECT id, a FROM x, {list} l"),
        format!("SELECT id, a FROM x JOIN {list} l ON id * 0 = cardinality(a) - 200000"),
        format!("SELECT id, a FROM x JOIN {list} l ON id < cardinality(a)"),
        format!("SELECT a, unnest(a) FROM {list} l"),
        format!("SELECT first_value(a) OVER (ORDER BY n) FROM (SELECT 0 AS n, a FROM {list} l UNION ALL SELECT id + 1, NULL FROM x) u"),
        "WITH RECURSIVE r(s) AS (SELECT 'a' UNION ALL SELECT s || s FROM r) SELECT max(length(s)) FROM r".into(),
    ];
    for (sql, outcome) in statements.iter().zip(run_all(&statements)) {
        let code = outcome.as_ref().err().map(|cause| cause.code);
        let is_expected = matches!(
            code,
            None | Some(Code::OutOfMemory | Code::TooComplex | Code::Cancelled | Code::Unsupported)
        );
        assert!(is_expected, "{sql:.200} gave {outcome:?}");
    }
}

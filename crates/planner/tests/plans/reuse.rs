//! Plans that serve more than one query: those of one shape, and those of one period of the clock.

use std::sync::Arc;

use berth_planner::{Options, Plan, Shapes, plan_with_views};
use berth_sql::literals::Zone;
use berth_sql::times::Times;
use berth_types::{Partitioning, Program};

use crate::catalog::tables;

fn plan(sql: &str, shapes: Option<&Shapes>, options: &Options) -> Plan {
    plan_with_views(sql, &[], (&tables(), &[]), shapes, options).unwrap()
}

fn fragments(plan: Plan) -> Vec<(String, Partitioning, Arc<Program>)> {
    Vec::from_iter(plan.graph.fragments.into_iter().map(|it| (it.outline, it.partitioning, it.program)))
}

#[test]
fn a_first_query_leaves_a_template_where_its_constants_cannot_matter() {
    let options = Options { workers: 8, times: Some(Times::now()), ..Options::default() };
    let left = "s LEFT JOIN claims c ON c.customer_id = s.customer_id";
    for (rest, is_evident) in [
        ("WHERE customer_id IN (1, 2) AND status <> 'new' AND booked_on >= current_date - 7", true),
        ("WHERE customer_id IN (1, 1) AND containers NOT IN (1, 2) HAVING count(*) > 0", true),
        (&format!("{left} WHERE s.customer_id IN (1, 2, 3, 4) AND c.reason = 'loss'"), true),
        ("a JOIN shipments b USING (customer_id, booked_on) WHERE a.booked_on < now()", true),
        ("WHERE customer_id = 1 AND status IS NOT NULL", false),
        ("WHERE status LIKE 'a%' AND customer_id = 1", false),
        ("WHERE containers + 1 = 2", false),
        ("WHERE containers IN (SELECT port_id FROM ports WHERE port_id > 1)", false),
        (", (WITH w AS (SELECT * FROM ports LIMIT 5) SELECT 1 FROM w a, w b WHERE a.port_id = 1) p", false),
        (", (SELECT 1 AS kind FROM ports UNION ALL SELECT 2 FROM claims) b WHERE kind = 1", false),
    ] {
        let (shapes, sql) = (Shapes::new(16 << 20), format!("SELECT count(*) FROM shipments {rest}"));
        let [first, fresh] = [Some(&shapes), None].map(|shapes| fragments(plan(&sql, shapes, &options)));
        assert_eq!((first, shapes.count_templates()), (fresh, usize::from(is_evident)), "{sql}");
    }
}

#[test]
fn a_window_has_one_shape_however_its_ends_are_written() {
    let (shapes, options) =
        (Shapes::new(16 << 20), Options { times: Some(Times::now()), ..Options::default() });
    for end in ["DATE '2024-03-01'", "TIMESTAMP '2024-03-01 12:00'", "TIMESTAMPTZ '1960-03-01'", "now()"] {
        for operator in ["<", "<=", ">", ">="] {
            let sql = format!("SELECT count(*) FROM shipments WHERE booked_on {operator} {end}");
            let [kept, fresh] = [Some(&shapes), None].map(|shapes| fragments(plan(&sql, shapes, &options)));
            assert_eq!((kept, shapes.count_templates()), (fresh, 1), "{sql}");
        }
    }
}

#[test]
fn a_kept_shape_gives_all_that_a_fresh_plan_has() {
    let options = Options { workers: 8, times: Some(Times::now()), ..Options::default() };
    let shapes = Shapes::new(16 << 20);
    let sql = |test: &str| {
        format!("SELECT count(*) FROM shipments s WHERE containers > 1 AND (s.booked_on {test})")
    };
    plan(&sql("= '2024-01-01'"), Some(&shapes), &options);
    for test in [
        "IN ('2024-01-01', '2024-01-02')",
        "NOT IN ('2024-01-01', '2024-01-02', '2024-01-03', '2024-01-04')",
        ">= current_date - 7",
        "<> 'today'",
        "< now() - interval '1 hour'",
        "<= (SELECT date_trunc('month', current_date) + (-1 || ' day')::interval)",
        "= NULL::date",
        "= TIMESTAMP '2024-01-01 12:00'",
        "< '2024-01-01' OR containers = 2",
        "< make_date(2024, 1, containers::int)",
        "< current_date + (random() * 5)::int",
        "< (SELECT max(booked_on) FROM shipments)",
    ] {
        // The second time, its own shape may be kept.
        for _ in 0..2 {
            let [kept, fresh] = [Some(&shapes), None].map(|shapes| plan(&sql(test), shapes, &options));
            let all = |plan: Plan| {
                (
                    plan.reusable,
                    plan.period,
                    format!("{:?}", (&plan.reads, &plan.named, &plan.outputs)),
                    fragments(plan),
                )
            };
            assert_eq!(all(kept), all(fresh), "{test}");
        }
    }
}

#[test]
fn a_kept_shape_follows_the_day() {
    let (shapes, sql) =
        (Shapes::new(16 << 20), "SELECT count(*) FROM shipments WHERE booked_on = current_date");
    let on_day = |day: i64| {
        let micros = day * 86_400_000_000;
        let times =
            serde_json::from_value(serde_json::json!({"transaction_us": micros, "statement_us": micros}));
        let options = Options { times: Some(times.unwrap()), ..Options::default() };
        let [kept, fresh] = [Some(&shapes), None].map(|shapes| fragments(plan(sql, shapes, &options)));
        assert_eq!(kept, fresh);
        kept
    };
    assert_ne!(on_day(20_000), on_day(20_001));
}

#[test]
fn a_kept_shape_gives_the_fragments_of_a_fresh_plan() {
    let options = Options { workers: 8, times: Some(Times::now()), ..Options::default() };
    for rest in [
        "WHERE customer_id = #",
        "WHERE customer_id IN (@)",
        "WHERE status LIKE '%#' AND NOT containers > # AND status IS NOT NULL",
        "WHERE date_trunc('month', booked_on::timestamp) BETWEEN '2024-0#-01' AND '2024-1-1#'",
        "WHERE booked_on > now() - interval '# days'",
        "s LEFT JOIN claims c ON c.customer_id = s.customer_id WHERE s.customer_id < #",
        "WHERE containers > (SELECT count(*) FROM claims WHERE customer_id = #)",
    ] {
        let shapes = Shapes::new(16 << 20);
        for number in [5, 9, 1, 2, 7] {
            let list = Vec::from_iter((0..number).map(|item| item.to_string())).join(", ");
            let rest = rest.replace('#', &number.to_string()).replace('@', &list);
            let sql = format!("SELECT count(*) FROM shipments {rest}");
            let [kept, fresh] = [Some(&shapes), None].map(|shapes| plan(&sql, shapes, &options));
            assert_eq!(kept.is_from_shape, number != 5, "{sql}");
            assert_eq!(fragments(kept), fragments(fresh), "{sql}");
        }
    }
}

#[test]
fn a_shape_is_not_kept_if_its_constants_would_prune_the_plan() {
    let shapes = Shapes::new(16 << 20);
    for kind in [1, 2, 1, 2, 1, 2] {
        let both = "SELECT 1 AS kind FROM shipments UNION ALL SELECT 2 FROM claims";
        let plan = plan(
            &format!("SELECT count(*) FROM ({both}) b WHERE kind = {kind}"),
            Some(&shapes),
            &Options::default(),
        );
        assert_eq!(plan.graph.fragments.iter().flat_map(|it| it.program.scans()).count(), 1);
    }
}

#[test]
fn a_plan_lasts_a_period_if_it_reads_only_the_day_or_the_hour() {
    for (since, zone, lasts) in [
        ("current_date - 7", "UTC", true),
        ("'yesterday'", "Asia/Kathmandu", true),
        ("date_trunc('month', now() + interval '-2 months')", "Europe/Oslo", true),
        ("(SELECT date_trunc('HOUR', now() AT TIME ZONE 'Asia/Kolkata'))", "UTC", true),
        ("current_date", "+05:07", false),
        ("(now() AT TIME ZONE '+05:07')::date", "UTC", false),
        ("now() - interval '1 day'", "UTC", false),
        ("(now() - interval '1 minute')::date", "UTC", false),
        ("(now() - interval '200 years')::date", "Europe/Oslo", false),
        ("date_trunc('minute', now())", "UTC", false),
        ("current_date AND booked_on < now()", "UTC", false),
        ("current_date LIMIT extract(second FROM now())", "UTC", false),
    ] {
        let (times, time_zone) = (Times::now(), Zone::of_session(zone).unwrap());
        let options = Options { times: Some(times), time_zone, ..Options::default() };
        let plan = plan(&format!("SELECT count(*) FROM shipments WHERE booked_on > {since}"), None, &options);
        assert_eq!((plan.reusable, plan.period), (false, times.period().filter(|_| lasts)), "{since}");
    }
}

//! Plans that serve more than one query: those of one shape, and those of one period of the clock.

use berth_planner::{Options, Plan, Shapes, plan_with_views};
use berth_sql::literals::Zone;
use berth_sql::times::Times;

use crate::catalog::tables;

fn plan(sql: &str, shapes: Option<&Shapes>, options: &Options) -> Plan {
    plan_with_views(sql, &[], (&tables(), &[]), shapes, options).unwrap()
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
            let fragments = |plan: Plan| {
                Vec::from_iter(
                    plan.graph.fragments.into_iter().map(|it| (it.outline, it.partitioning, it.program)),
                )
            };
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

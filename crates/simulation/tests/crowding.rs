//! Shares hold beside a crowd, on any spread of roles over coordinators.

use std::time::Duration;

use berth_simulation::crowding::Arrivals::{self, ASecond, Clients};
use berth_simulation::crowding::{Outcome, Traffic, WORKERS, run};
use berth_types::{Share, ShareLimits};
use rayon::prelude::*;

fn role(name: &str, arrivals: Arrivals, cost_ms: u64) -> Traffic {
    Traffic { share: Share::of_role(name), arrivals, cost: Duration::from_millis(cost_ms), estimated: 1.0 }
}

fn group(limits: ShareLimits, traffic: Traffic) -> Traffic {
    Traffic { share: Share::of_group("group", limits), ..traffic }
}

/// They take 42% of the cores.
fn dashboards() -> Traffic {
    role("dashboards", ASecond(250.0), 10)
}

fn check(traffic: &[Traffic], seconds: u64, holds: impl Fn(&[Outcome]) -> bool + Sync) {
    (0..12).into_par_iter().for_each(|seed| {
        let outcomes = run(seed, traffic, Duration::from_secs(seconds));
        let brief = |it: &Outcome| (it.p95(), it.part, it.refused, it.running_max);
        assert!(holds(&outcomes), "seed {seed}: {:?}", Vec::from_iter(outcomes.iter().map(brief)));
    });
}

#[test]
fn dashboards_stay_quick_beside_a_flood_or_ten_trends_however_wrong_their_estimates() {
    for crowd in [role("flood", Clients(300), 67), role("trends", Clients(10), 800)] {
        for estimated in [1.0, 0.02, 30.0] {
            check(&[dashboards(), Traffic { estimated, ..crowd }], 10, |all| {
                all[0].p95() < Duration::from_millis(150)
                    && all[0].refused == 0
                    && all[0].part + all[1].part > 0.95
            });
        }
    }
}

#[test]
fn a_flood_that_overflows_every_queue_is_the_only_one_refused() {
    check(&[dashboards(), role("flood", Clients(3500), 20)], 2, |all| {
        all[0].p95() < Duration::from_millis(150) && all[0].refused == 0 && all[1].refused > 0
    });
}

#[test]
fn weights_divide_the_cores_whatever_the_clients_and_their_costs() {
    let few = group(ShareLimits { weight: 4, ..ShareLimits::DEFAULT }, role("", Clients(8), 20));
    check(&[few, role("many", Clients(100), 200)], 10, |all| {
        (3.6..4.4).contains(&(all[0].part / all[1].part))
    });
}

#[test]
fn an_idle_cluster_gives_one_query_everything() {
    check(&[role("alone", Clients(1), 1000 * WORKERS as u64)], 10, |all| all[0].part > 0.99);
}

#[test]
fn a_groups_jobs_keep_to_its_concurrency_and_wait_their_turns_unrefused() {
    for concurrency in [1, 2] {
        let limits = ShareLimits {
            concurrency: Some(concurrency),
            wait: Some(Duration::from_secs(3600)),
            ..ShareLimits::DEFAULT
        };
        check(&[group(limits, role("", Clients(30), 1000 * WORKERS as u64))], 80, |all| {
            all[0].running_max == concurrency as usize
                && all[0].refused == 0
                && all[0].part > 0.85
                && (20..45).contains(&all[0].latencies.last().unwrap().as_secs())
        });
    }
}

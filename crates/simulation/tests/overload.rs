//! Pages keep coming past capacity, and nothing is refused short of it.

use std::ops::Range;
use std::time::Duration;

use berth_simulation::overload::{CAPACITY, Load, Page, run};
use rayon::prelude::*;

const GOAL: Duration = Duration::from_secs(3);
const SEEDS: Range<u64> = 0..12;

/// Of the pages that were due in some seconds.
#[derive(Debug)]
struct Figures {
    /// Those answered within the goal, over the capacity.
    goodput: f64,
    /// Trends' share of those, over their share of all.
    trends: f64,
    refused: usize,
    /// Of the refused, the part that had some tiles answered.
    torn: f64,
    p95: Duration,
    slowest: Duration,
}

fn figures(pages: &[Page], seconds: Range<u64>) -> Figures {
    let pages = Vec::from_iter(pages.iter().filter(|page| seconds.contains(&page.due.as_secs())));
    let count = |is: &dyn Fn(&Page) -> bool| pages.iter().filter(|page| is(page)).count() as f64;
    let is_good = |page: &Page| page.refused == 0 && page.took <= GOAL;
    let mut times = Vec::from_iter(pages.iter().map(|page| page.took));
    times.sort_unstable();
    let refused = count(&|page| page.refused > 0);
    Figures {
        goodput: count(&is_good) / (seconds.end - seconds.start) as f64 / CAPACITY,
        trends: count(&|page| page.is_trend && is_good(page))
            / count(&is_good)
            / count(&|page| page.is_trend)
            * pages.len() as f64,
        refused: refused as usize,
        torn: count(&|page| (1..page.tiles).contains(&page.refused)) / refused.max(1.0),
        p95: times[times.len() * 95 / 100],
        slowest: times[times.len() - 1],
    }
}

fn check(load: Load, seconds: Range<u64>, holds: impl Fn(&Figures) -> bool + Sync) {
    let all: Vec<_> = SEEDS.into_par_iter().map(|seed| figures(&run(seed, &load), seconds.clone())).collect();
    let range = |of: fn(&Figures) -> f64| {
        let (least, most) =
            all.iter().map(of).fold((f64::MAX, 0.0), |all, it| (it.min(all.0), it.max(all.1)));
        format!("{least:.2} to {most:.2}")
    };
    println!(
        "{load:?}\n  goodput {}, trends {}, torn {}, p95 {}",
        range(|it| it.goodput),
        range(|it| it.trends),
        range(|it| it.torn),
        range(|it| it.p95.as_secs_f64())
    );
    assert!(all.iter().all(holds), "{load:?}: {all:#?}");
}

/// From the tenth second to the seventieth.
fn overload(times: f64) -> Load {
    Load { phases: vec![(10, 0.5), (60, times), (20, 0.5)], ..Load::default() }
}

fn keeps_up(figures: &Figures) -> bool {
    figures.goodput >= 0.7 && figures.trends >= 0.5
}

#[test]
fn most_of_the_capacity_is_answered_in_time_and_trends_keep_their_part() {
    for times in [1.5, 2.0, 4.0, 10.0] {
        check(overload(times), 10..70, keeps_up);
    }
}

#[test]
fn without_the_gate_hardly_a_page_is() {
    check(Load { has_gate: false, ..overload(2.0) }, 20..70, |it| it.goodput < 0.2);
}

#[test]
fn wrong_estimates_do_not_change_that() {
    for estimated in [0.25, 8.0] {
        check(Load { estimated, ..overload(2.0) }, 10..70, keeps_up);
    }
}

#[test]
fn nor_do_planners_that_could_not_plan_all_that_is_offered() {
    check(Load { planning: Duration::from_millis(3), ..overload(4.0) }, 10..70, keeps_up);
}

#[test]
fn nor_do_cheap_answers_before_an_overload() {
    for cheap_estimate_us in [None, Some(20_000)] {
        check(Load { cheap: (5..10, 3000), cheap_estimate_us, ..overload(2.5) }, 10..70, keeps_up);
    }
}

#[test]
fn nor_do_cheap_answers_all_through_it() {
    for cheap_estimate_us in [None, Some(1000)] {
        check(Load { cheap: (0..90, 1000), cheap_estimate_us, ..overload(2.5) }, 10..70, keeps_up);
    }
}

#[test]
fn named_pages_stay_whole_however_their_tiles_are_spread() {
    let load = Load { spread: Duration::from_millis(500), are_pages_named: true, ..overload(4.0) };
    check(load, 10..70, |it| keeps_up(it) && it.torn < 0.05);
}

#[test]
fn a_name_keeps_its_verdict_for_seconds() {
    let load = Load { spread: Duration::from_secs(2), are_pages_named: true, ..overload(2.0) };
    check(load, 10..70, |it| it.refused > 0 && it.torn < 0.1);
}

#[test]
fn a_page_is_refused_whole_and_early() {
    check(overload(4.0), 20..70, |it| it.refused > 0 && it.torn < 0.1 && it.p95 < GOAL);
}

#[test]
fn ten_seconds_after_an_overload_of_any_length_pages_are_quick() {
    for (seconds, times) in [(3, 2.0), (5, 4.0), (10, 1.5), (30, 1.5), (30, 4.0)] {
        let load = Load { phases: vec![(10, 0.5), (seconds, times), (30, 0.5)], ..Load::default() };
        check(load, seconds + 20..seconds + 40, |it| it.refused == 0 && it.p95 < GOAL / 2);
    }
}

#[test]
fn nothing_is_refused_below_capacity_or_in_a_short_peak() {
    for phases in [vec![(120, 0.9)], vec![(20, 0.5), (3, 2.0), (97, 0.5)]] {
        check(Load { phases, ..Load::default() }, 0..120, |it| it.refused == 0);
    }
}

#[test]
fn nor_for_a_stall() {
    let load = Load { phases: vec![(60, 0.5)], stall: 20..28, ..Load::default() };
    check(load, 0..60, |it| it.refused == 0);
}

#[test]
fn nor_for_a_stall_that_cheap_answers_go_on_through() {
    let load = Load { phases: vec![(60, 0.5)], stall: 20..28, cheap: (0..60, 100), ..Load::default() };
    check(load, 0..60, |it| it.refused == 0);
}

#[test]
fn nor_while_a_burst_drains() {
    for burst in [(1, 6.0), (2, 4.0)] {
        let load = Load { phases: vec![(10, 0.2), burst, (30, 0.2)], ..Load::default() };
        check(load, 0..40, |it| it.refused == 0);
    }
}

#[test]
fn clients_that_wait_for_their_pages_are_served_in_order() {
    // They make a queue of four seconds.
    let load = Load { phases: vec![(60, 0.0)], clients: 100, ..Load::default() };
    check(load, 0..60, |it| it.refused == 0 && it.slowest < Duration::from_secs(15));
}

#[test]
fn trends_are_in_time_on_a_busy_cluster() {
    check(Load { phases: vec![(300, 0.85)], ..Load::default() }, 10..300, |it| it.trends >= 0.95);
}

/// A known bug: the backlog is no more than a few seconds' work, and nobody would wait out `wait-max`.
#[test]
#[should_panic(expected = "phases")]
fn a_short_overload_loses_no_page() {
    let load = Load { phases: vec![(10, 0.5), (10, 1.5), (40, 0.5)], ..Load::default() };
    check(load, 0..60, |it| it.refused == 0);
}

use berth_types::{FairQueue, ShareLimits};

use super::*;
use crate::tuning::shares::of_cores;

#[test]
fn a_dashboard_that_costs_far_more_than_the_rest_can_still_meet_the_goal() {
    let mut queue = AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0));
    queue.tick(Duration::ZERO, 8.0, 4);
    let mut slack_ms = |ticket, cost_us| {
        let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true, writes: false };
        queue.arrive(Duration::ZERO, ticket, Share::of_role(""), estimate).0.deadline.as_millis()
    };
    (0..150).for_each(|ticket| _ = slack_ms(ticket, 10_000));
    assert_eq!([slack_ms(150, 400_000), slack_ms(151, 4_000_000)], [500, 10_000]);
}

#[test]
fn usual_queries_wait_for_each_other_and_not_for_far_costlier_ones() {
    let (mut queue, now) = (AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0)), Duration::ZERO);
    queue.tick(now, 3.0, 3);
    let goes = |queue: &mut AdmissionQueue, ticket, cost_us| {
        let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true, writes: false };
        !queue.arrive(now, ticket, Share::of_role(""), estimate).1.is_empty()
    };
    for ticket in 0..200 {
        assert!(goes(&mut queue, ticket, 10_000));
        queue.leave(now, ticket);
    }
    assert!((200..207).all(|ticket| goes(&mut queue, ticket, 300_000)));
    assert_eq!((207..250).filter(|ticket| goes(&mut queue, *ticket, 10_000)).count(), 10);
}

#[test]
fn queries_that_may_be_costly_leave_room_for_cheaper_ones() {
    let mut queue = AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0));
    let mut goes = |ticket, least_us, likely_us| {
        let now = Duration::from_millis(100 * ticket);
        queue.tick(now, 3.0, 3);
        !queue
            .arrive(
                now,
                ticket,
                Share::of_role(""),
                Estimate { least_us, likely_us, scans: false, writes: false },
            )
            .1
            .is_empty()
    };
    let costly = (0..100).filter(|ticket| goes(*ticket, [20_000, 200_000][*ticket as usize % 2], 800_000));
    assert!(costly.count() < 50);
    assert!(goes(100, 5_000, 5_000) && goes(101, 50_000, 50_000));
}

#[test]
fn jobs_wait_past_the_limit_at_which_queries_are_refused() {
    let mut queue = AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0));
    queue.tick(Duration::ZERO, 3.0, 3);
    let mut verdicts = Vec::new();
    for ticket in 0..40 {
        let estimate =
            Estimate { least_us: 5_000_000, likely_us: 5_000_000, writes: ticket % 2 == 0, scans: true };
        verdicts.extend(queue.arrive(Duration::ZERO, ticket, Share::of_role(""), estimate).1);
    }
    let (now, admitted_at_once, mut refused) = (Duration::from_secs(200), verdicts.len(), Vec::new());
    verdicts.extend(queue.tick(now, 3.0, 3));
    while let Some((ticket, verdict)) = verdicts.pop() {
        refused.extend(verdict.is_err().then_some(ticket));
        verdicts.extend(queue.leave(now, ticket));
    }
    refused.sort_unstable();
    assert_eq!(refused, Vec::from_iter((admitted_at_once as u64..40).filter(|ticket| ticket % 2 == 1)));
    assert_eq!(queue.occupancy(), Occupancy { running: 0, waiting: 0, in_flight_us: 0 });
}

#[test]
fn a_query_that_outruns_its_estimate_is_demoted() {
    let (mut queue, now) = (AdmissionQueue::new(AdmissionLimits::default(), Incarnation(0)), Duration::ZERO);
    queue.tick(now, 8.0, 4);
    let estimate = Estimate { least_us: 5_000, likely_us: 5_000, scans: true, writes: false };
    let (mut priority, _) = queue.arrive(now, 0, Share::of_role(""), estimate);
    let after = [4_000, 96_000, 5_000_000].map(|cpu_us| {
        queue.charge(0, cpu_us, &mut priority);
        (queue.occupancy().in_flight_us, priority.is_background)
    });
    assert_eq!(after, [(5_000, false), (100_000, false), (1_000_000, true)]);
}

/// The answers of 60 clients of a group of weight 4 and of 60 others, each on the coordinator that `home` names.
/// Three cores take queries as a worker does. `error_us` is that of a client's estimate at some step.
fn shares(
    cost: Duration,
    work_in_flight: Duration,
    home: fn(Ticket) -> usize,
    error_us: fn(Ticket, u32) -> u64,
) -> f64 {
    let shares =
        [Share::of_group("a", ShareLimits { weight: 4, ..ShareLimits::DEFAULT }), Share::of_role("b")];
    let limits = AdmissionLimits { work_in_flight, ..AdmissionLimits::default() };
    let mut queues = [0, 1].map(|at| AdmissionQueue::new(limits.clone(), Incarnation(at)));
    let (mut idle, mut answers) = (Vec::from_iter(0..120), [0.0; 2]);
    let (mut priorities, mut on_workers, mut verdicts) =
        (BTreeMap::new(), FairQueue::new(of_cores(3)), Vec::new());
    for step in 0..3000 {
        let now = cost / 3 * step;
        for at in 0..2 {
            let report = queues[1 - at].report(Incarnation(1));
            queues[at].observe(now, report);
            verdicts.extend(queues[at].tick(now, 3.0, 3));
        }
        for client in idle.drain(..) {
            let cost_us = cost.as_micros() as u64 + error_us(client, step);
            let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans: true, writes: false };
            let (priority, more) =
                queues[home(client)].arrive(now, client, shares[client as usize % 2], estimate);
            priorities.insert(client, priority);
            verdicts.extend(more);
        }
        for (client, verdict) in verdicts.drain(..) {
            verdict.unwrap();
            let Priority { deadline, share, .. } = queues[home(client)].admitted(now, priorities[&client]);
            on_workers.push(share, (deadline, client), client);
        }
        if let Some((share, client)) = on_workers.pop() {
            on_workers.charge(share, cost.as_micros() as u64);
            verdicts.extend(queues[home(client)].leave(now, client));
            answers[client as usize % 2] += 1.0;
            idle.push(client);
        }
    }
    answers[0] / answers[1]
}

#[test]
fn resource_groups_get_answers_by_their_weights_on_whichever_coordinators() {
    let homes: [fn(Ticket) -> usize; 4] =
        [|_| 0, |it| it as usize / 2 % 2, |it| it as usize % 2, |it| usize::from(it % 4 == 0)];
    let ratios = homes.map(|home| shares(Duration::from_millis(135), Duration::from_secs(2), home, |_, _| 0));
    assert!(ratios.iter().all(|ratio| (3.0..5.0).contains(ratio)), "{ratios:?}");
}

#[test]
fn weights_count_though_the_pacer_could_hold_the_whole_backlog() {
    let ratio = shares(Duration::from_millis(20), Duration::from_millis(200), |_| 0, |_, _| 0);
    assert!((3.0..5.0).contains(&ratio), "{ratio}");
}

#[test]
fn weights_count_though_costs_lie_on_both_sides_of_a_class_limit() {
    let errors_us: [fn(Ticket, u32) -> u64; 4] = [
        |client, _| client % 2,
        |client, _| 1 - client % 2,
        |_, step| u64::from(step / 20 % 2),
        |_, step| u64::from(step / 100 % 2),
    ];
    let (cost, work_in_flight) = (Duration::from_micros(LIGHT_COST_US_MAX), Duration::from_millis(200));
    let ratios = errors_us.map(|error_us| shares(cost, work_in_flight, |_| 0, error_us));
    assert!(ratios.iter().all(|ratio| (3.4..5.0).contains(ratio)), "{ratios:?}");
}

#[test]
fn the_first_query_that_has_to_wait_is_told_what_for() {
    let first_obstacle = |running_max, concurrency, cost_us, scans| {
        let limits = AdmissionLimits { running_max, ..AdmissionLimits::default() };
        let (mut queue, now) = (AdmissionQueue::new(limits, Incarnation(0)), Duration::ZERO);
        queue.tick(now, 3.0, 3);
        let share = Share::of_group("g", ShareLimits { concurrency, ..ShareLimits::DEFAULT });
        let estimate = Estimate { least_us: cost_us, likely_us: cost_us, scans, writes: false };
        let waiter = (0..1000).find(|ticket| queue.arrive(now, *ticket, share, estimate).1.is_empty());
        queue.obstacle(waiter?)
    };
    assert_eq!(first_obstacle(512, None, 10_000, true), Some(Wait::BusyWorkers));
    assert_eq!(first_obstacle(512, None, 200_000, false), Some(Wait::WorkInFlight));
    assert_eq!(first_obstacle(4, None, 10_000, false), Some(Wait::RunningMax));
    assert_eq!(first_obstacle(512, Some(2), 10_000, true), Some(Wait::GroupConcurrency));
    assert_eq!(first_obstacle(512, Some(400), 200_000, true), Some(Wait::WorkInFlight));
}

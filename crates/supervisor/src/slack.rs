//! How long after its arrival a query is due, and so whom it lets pass.
//!
//! Taking queries in order of arrival is what keeps the slowest of them quick. So a query gives way for long only
//! if it is both too costly for the latency goal and far costlier than the rest of the traffic.

use std::collections::VecDeque;
use std::time::Duration;

const RECENT_QUERIES: usize = 200;
/// A query is usual if one in so many recent ones cost as much.
const USUAL_ONE_IN: usize = 10;
/// Up to the first multiple of the usual cost a query hardly gives way, and from the second it does in full.
const UNUSUAL_FROM: f64 = 2.0;
const UNUSUAL_AT: f64 = 4.0;
/// Just enough for a lookup to pass the scans that arrive with it.
const PART_OF_ITS_TIME_MIN: f64 = 1.0 / 32.0;

/// What a query finds when it arrives.
#[derive(Debug, Clone, Copy)]
pub struct Crowd {
    /// Running or waiting, on all coordinators.
    pub queries: usize,
    pub cores: f64,
}

pub struct Slack {
    goal: Duration,
    slack_max: Duration,
    recent_costs_us: VecDeque<u64>,
}

impl Slack {
    pub fn new(goal: Duration, slack_max: Duration) -> Slack {
        Slack { goal, slack_max, recent_costs_us: VecDeque::new() }
    }

    /// For a query that has just arrived, which then counts as part of the traffic.
    pub fn allot(&mut self, cost_us: u64, crowd: Crowd) -> Duration {
        let goal_s = self.goal.as_secs_f64();
        // If the crowd shared the cores evenly, the query would take this part of the goal.
        let part = cost_us as f64 / 1e6 * crowd.queries as f64 / crowd.cores / goal_s;
        let slack_s = goal_s * (part.powi(4) * self.unusualness(cost_us)).max(part * PART_OF_ITS_TIME_MIN);
        if self.recent_costs_us.len() == RECENT_QUERIES {
            self.recent_costs_us.pop_front();
        }
        self.recent_costs_us.push_back(cost_us);
        Duration::from_secs_f64(slack_s.min(self.slack_max.as_secs_f64()))
    }

    /// From zero to one.
    fn unusualness(&self, cost_us: u64) -> f64 {
        let mut recent = Vec::from_iter(self.recent_costs_us.iter().copied().chain([0]));
        let costlier = recent.len() / USUAL_ONE_IN;
        let (_, usual_us, _) = recent.select_nth_unstable_by(costlier, |one, other| other.cmp(one));
        let times_the_usual = cost_us as f64 / (*usual_us).max(1) as f64;
        ((times_the_usual - UNUSUAL_FROM) / (UNUSUAL_AT - UNUSUAL_FROM)).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After traffic in which a third of the queries cost `dashboard_ms`, and the others next to nothing.
    fn slack_ms(cost_ms: u64, queries: usize, dashboard_ms: u64) -> u128 {
        let crowd = Crowd { queries, cores: 32.0 };
        let mut slack = Slack::new(Duration::from_secs(3), Duration::from_secs(10));
        for cost_ms in [1, 1, dashboard_ms].into_iter().cycle().take(1000) {
            slack.allot(cost_ms * 1000, crowd);
        }
        slack.allot(cost_ms * 1000, crowd).as_millis()
    }

    #[test]
    fn only_a_costly_query_in_a_crowd_gives_way_for_long() {
        let in_a_crowd = [1, 100, 300, 600, 2000].map(|cost_ms| slack_ms(cost_ms, 160, 50));
        assert_eq!(in_a_crowd, [0, 15, 187, 3000, 10_000]);
        assert_eq!(slack_ms(2000, 0, 50), 0);
    }

    #[test]
    fn costly_dashboards_do_not_give_way_when_they_are_the_traffic() {
        assert_eq!([600, 1000].map(|cost_ms| slack_ms(cost_ms, 160, 600)), [93, 156]);
        assert_eq!(slack_ms(3000, 160, 600), 10_000);
    }
}

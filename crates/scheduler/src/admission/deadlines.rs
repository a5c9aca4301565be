//! A query's deadline, which is its arrival plus some *slack*. Deadlines only order queries: none fails for missing
//! one.
//!
//! Taking queries in order of arrival is what keeps the slowest of them quick. So a query gets much slack only if it
//! is both too costly for the latency goal and far costlier than the rest of the traffic. For example, with 160
//! queries on 32 cores, a goal of 3 s, and dashboards that usually cost 50 ms:
//!
//! ```text
//! cost    1 ms   100 ms   300 ms   600 ms   2 s
//! slack   0      15 ms    187 ms   3 s      10 s, the limit
//! ```
//!
//! Invariant: slack is at most `slack_max`, so newer queries cannot pass a costly one for ever. Admission
//! grants all of it only to a heavy query.

use std::collections::VecDeque;
use std::time::Duration;

use crate::tuning::admission::{
    PART_OF_ITS_TIME_MIN, RECENT_QUERIES, UNUSUAL_AT, UNUSUAL_FROM, USUAL_ONE_IN,
};

/// What a query finds when it arrives.
#[derive(Debug, Clone, Copy)]
pub struct Concurrency {
    /// Running or waiting, on all coordinators.
    pub queries: usize,
    pub cores: f64,
}

pub struct Deadlines {
    goal: Duration,
    slack_max: Duration,
    recent_costs_us: VecDeque<u64>,
}

impl Deadlines {
    pub fn new(goal: Duration, slack_max: Duration) -> Deadlines {
        Deadlines { goal, slack_max, recent_costs_us: VecDeque::new() }
    }

    /// Returns the slack of a query that has just arrived, which then counts as part of the traffic.
    pub fn allot(&mut self, cost_us: u64, concurrency: Concurrency) -> Duration {
        let goal_s = self.goal.as_secs_f64();
        // If all queries shared the cores evenly, the query would take this part of the goal.
        let part = cost_us as f64 / 1e6 * concurrency.queries as f64 / concurrency.cores / goal_s;
        let slack_s = goal_s * (part.powi(4) * self.unusualness(cost_us)).max(part * PART_OF_ITS_TIME_MIN);
        if self.recent_costs_us.len() == RECENT_QUERIES {
            self.recent_costs_us.pop_front();
        }
        self.recent_costs_us.push_back(cost_us);
        Duration::from_secs_f64(slack_s.min(self.slack_max.as_secs_f64()))
    }

    /// How far a cost stands out from recent queries', from zero to one.
    pub fn unusualness(&self, cost_us: u64) -> f64 {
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
        let concurrency = Concurrency { queries, cores: 32.0 };
        let mut deadlines = Deadlines::new(Duration::from_secs(3), Duration::from_secs(10));
        for cost_ms in [1, 1, dashboard_ms].into_iter().cycle().take(1000) {
            deadlines.allot(cost_ms * 1000, concurrency);
        }
        deadlines.allot(cost_ms * 1000, concurrency).as_millis()
    }

    #[test]
    fn only_a_costly_query_under_load_gives_way_for_long() {
        let under_load = [1, 100, 300, 600, 2000].map(|cost_ms| slack_ms(cost_ms, 160, 50));
        assert_eq!(under_load, [0, 15, 187, 3000, 10_000]);
        assert_eq!(slack_ms(2000, 0, 50), 0);
    }

    #[test]
    fn costly_dashboards_do_not_give_way_when_they_are_the_traffic() {
        assert_eq!([600, 1000].map(|cost_ms| slack_ms(cost_ms, 160, 600)), [93, 156]);
        assert_eq!(slack_ms(3000, 160, 600), 10_000);
    }
}

//! How long a query can give way to others, for the sake of a goal that it may not be able to meet itself.

use std::time::Duration;

/// What a query finds when it arrives.
#[derive(Debug, Clone, Copy)]
pub struct Crowd {
    /// Running or waiting, on all coordinators.
    pub queries: usize,
    pub cores: f64,
}

/// If the crowd shared the cores evenly, the query would take some time. One that would then meet the goal
/// gives way for a part of that time, which is next to nothing for a cheap one. One that would miss the goal
/// anyway gives way for longer than that.
pub fn slack(cost_us: u64, crowd: Crowd, goal: Duration, slack_max: Duration) -> Duration {
    let shared_s = cost_us as f64 / 1e6 * crowd.queries as f64 / crowd.cores;
    Duration::from_secs_f64((shared_s * shared_s / goal.as_secs_f64()).min(slack_max.as_secs_f64()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slack_ms(cost_ms: u64, queries: usize) -> u128 {
        let crowd = Crowd { queries, cores: 32.0 };
        slack(cost_ms * 1000, crowd, Duration::from_secs(3), Duration::from_secs(10)).as_millis()
    }

    #[test]
    fn only_a_costly_query_in_a_crowd_gives_way_for_long() {
        assert_eq!([1, 100, 600, 2000].map(|cost_ms| slack_ms(cost_ms, 160)), [0, 83, 3000, 10_000]);
        assert_eq!(slack_ms(2000, 0), 0);
    }
}

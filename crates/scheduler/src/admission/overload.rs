//! Which of a share's queries are *set aside* when it asks for more than the cluster can do.
//!
//! In order of arrival every query would be late, and then be refused by chance. A tenth of dashboards' queries take two thirds of
//! their time, so the costliest go to the background, and the rest stay in time. The longer the share's delay, the
//! more of them go. A short peak is simply queued, since nothing need then be refused.

use std::collections::VecDeque;
use std::time::Duration;

use crate::tuning::admission::{CROWD_MIN, PEAK_MAX, RECENT_QUERIES, SET_ASIDE_PART_MAX, UNUSUAL_FROM};

/// One share's.
#[derive(Default)]
pub struct Overload {
    late_since: Option<Duration>,
    last_late: Duration,
    set_aside_part: f64,
    recent_costs_us: VecDeque<u64>,
}

impl Overload {
    /// `ages` are those of the share's queries that wait or run, but for those in the background.
    pub fn tick(&mut self, now: Duration, mut ages: Vec<Duration>, goal: Duration) {
        let middle = ages.len() / 2;
        // The middle one is half way through.
        let delay =
            if ages.len() < CROWD_MIN { Duration::ZERO } else { *ages.select_nth_unstable(middle).1 * 2 };
        if delay > goal / 3 {
            self.late_since.get_or_insert(now);
            self.last_late = now;
        } else if now > self.last_late + 2 * goal {
            self.late_since = None;
        }
        let is_lasting = self.late_since.is_some_and(|since| now >= since + PEAK_MAX);
        let borne = if is_lasting { goal / 3 } else { goal * 5 / 2 };
        self.set_aside_part =
            SET_ASIDE_PART_MAX * delay.saturating_sub(borne).div_duration_f64(goal).min(1.0);
    }

    /// For a query that has just arrived, which then counts as part of the traffic.
    pub fn sets_aside(&mut self, cost_us: u64) -> bool {
        if self.recent_costs_us.len() == RECENT_QUERIES {
            self.recent_costs_us.pop_front();
        }
        self.recent_costs_us.push_back(cost_us);
        let part_from = |from_us: u64| {
            let count = self.recent_costs_us.iter().filter(|other_us| **other_us >= from_us).count();
            count as f64 / self.recent_costs_us.len() as f64
        };
        // Among queries that cost about the same, none would gain by it.
        part_from(cost_us) <= self.set_aside_part && part_from((cost_us as f64 / UNUSUAL_FROM) as u64) < 0.5
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a hundred are set aside at second `now_s`, when queries take `delay_s`.
    fn set_aside(overload: &mut Overload, now_s: u64, delay_s: u32, cost_us: fn(u64) -> u64) -> usize {
        let ages = (0..100).map(|place| Duration::from_millis(10) * place * delay_s).collect();
        overload.tick(Duration::from_secs(now_s), ages, Duration::from_secs(3));
        (0..300).filter(|turn| overload.sets_aside(cost_us(turn % 100)) && *turn >= 200).count()
    }

    #[test]
    fn the_costliest_are_set_aside_in_a_lasting_overload_and_not_in_a_peak() {
        let overload = &mut Overload::default();
        let steps = [(0, 0), (10, 5), (40, 5), (41, 20), (50, 5), (60, 3), (70, 0), (80, 5)];
        let counts = steps.map(|(now_s, delay_s)| set_aside(overload, now_s, delay_s, |rank| rank.pow(3)));
        assert_eq!(counts, [0, 0, 0, 25, 25, 16, 0, 0]);
        assert_eq!(set_aside(overload, 200, 20, |rank| 1000 + rank), 0);
    }
}

//! Tells an overload from a burst, a stall or a crowd of patient clients, by what a share's queue does.
//!
//! ```text
//! calm ── the queue keeps growing ──► holding ── for long, and far ──► shedding
//!   ▲                                   │ it stays the same               │ nothing has been refused for a while
//!   └───────────────────────────────────┴─────────────────────────────────┘
//! ```
//!
//! Clients that wait for their answers make a queue that may be long, but does not grow. They get it in order, unrefused.

use std::time::Duration;

use crate::tuning::gate::{
    CALM_AFTER_GOALS, GROWTH_MIN, GROWTH_OF_WAIT, QUEUE_MIN, QUEUE_OF_GOAL, RISES_MIN, SAME_WITHIN,
};

pub enum Surge {
    /// The queue has passed its peak so often, each time soon after the last.
    Calm {
        peak: Mark,
        rises: u32,
    },
    Holding {
        first: Mark,
        last: Mark,
        /// What is left of a burst may be long, but does not pass this again.
        peak: f64,
    },
    Shedding {
        last_refusal: Duration,
    },
}

/// The queue's length at some time.
#[derive(Debug, Clone, Copy, Default)]
pub struct Mark {
    at: Duration,
    queue: f64,
}

impl Default for Surge {
    fn default() -> Surge {
        Surge::Calm { peak: Mark::default(), rises: 0 }
    }
}

impl Surge {
    pub fn is_holding(&self) -> bool {
        !matches!(self, Surge::Calm { .. })
    }

    pub fn is_shedding(&self) -> bool {
        matches!(self, Surge::Shedding { .. })
    }

    pub fn note_refusal(&mut self, now: Duration) {
        if let Surge::Shedding { last_refusal } = self {
            *last_refusal = now;
        }
    }

    /// `queue` counts those that run too, and `answers` are those of a second.
    pub fn watch(
        &mut self,
        now: Duration,
        queue: usize,
        answers: f64,
        (goal, wait_max): (Duration, Duration),
    ) {
        let (here, calm_after) = (Mark { at: now, queue: queue as f64 }, goal * CALM_AFTER_GOALS);
        let stands = queue > QUEUE_MIN && here.queue > answers * goal.as_secs_f64() * QUEUE_OF_GOAL;
        let calm = Surge::Calm { peak: here, rises: 0 };
        *self = match *self {
            Surge::Calm { peak, .. } if !stands || now >= peak.at + goal => calm,
            Surge::Calm { peak, .. } if here.queue < peak.queue * GROWTH_MIN => return,
            Surge::Calm { rises, .. } if rises + 1 < RISES_MIN => {
                Surge::Calm { peak: here, rises: rises + 1 }
            }
            Surge::Calm { .. } => Surge::Holding { first: here, last: here, peak: here.queue },
            Surge::Holding { .. } if queue == 0 => calm,
            Surge::Holding { first, peak, .. }
                if now >= first.at + goal
                    && here.queue >= peak * GROWTH_MIN
                    && here.queue > first.queue + answers * wait_max.as_secs_f64() * GROWTH_OF_WAIT =>
            {
                Surge::Shedding { last_refusal: now }
            }
            Surge::Holding { first, last, peak } if here.queue >= peak * GROWTH_MIN => {
                Surge::Holding { first, last, peak: here.queue }
            }
            Surge::Holding { last, .. } if now < last.at + calm_after => return,
            Surge::Holding { first, last, peak } => {
                let same_within = answers * calm_after.as_secs_f64() * SAME_WITHIN;
                match stands && (here.queue - last.queue).abs() > same_within {
                    true => Surge::Holding { first, last: here, peak },
                    false => calm,
                }
            }
            Surge::Shedding { last_refusal } if now >= last_refusal + calm_after => calm,
            Surge::Shedding { .. } => return,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The queue grows by 150 a second for so many ticks, and then only gives 5 answers a second.
    fn first_shed(growing_ticks: u32) -> Option<u32> {
        let (mut surge, limits) = (Surge::default(), (Duration::from_secs(3), Duration::from_secs(20)));
        (1..200).find(|&tick| {
            let queue = 15 * tick.min(growing_ticks) - tick / 2;
            surge.watch(Duration::from_millis(100) * tick, queue as usize, 5.0, limits);
            assert!(tick != 10 || surge.is_holding());
            surge.is_shedding()
        })
    }

    #[test]
    fn a_burst_that_has_ended_within_the_goal_is_not_shed_while_it_drains() {
        assert_eq!([10, 20, 30, 200].map(first_shed), [None, None, None, Some(37)]);
    }
}

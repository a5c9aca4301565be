//! The budget for hedged attempts, which all of a coordinator's queries share. It is a token bucket that first
//! attempts fill.

use crate::placement::{Health, WorkerView};
use crate::supervisor::HedgeReason;
use crate::tuning::hedging::{BUDGET_PART, BUDGET_US_MAX, OVERHEAD_US, SUSPECTED_PART_MAX};

#[derive(Default)]
pub struct HedgeBudget {
    /// Below zero after a hedge that cost more than was left.
    saved_us: f64,
}

impl HedgeBudget {
    pub fn earn(&mut self, cost_us: u64) {
        self.saved_us = (self.saved_us + cost_us as f64 * BUDGET_PART).min(BUDGET_US_MAX);
    }

    pub fn try_spend(&mut self, why: HedgeReason, cost_us: u64, workers: &[WorkerView]) -> bool {
        match why {
            HedgeReason::Forced => true,
            HedgeReason::Straggler
                if berth_types::switches::is_off(berth_types::switches::Mechanism::Stragglers) =>
            {
                false
            }
            HedgeReason::Suspected
                if berth_types::switches::is_off(berth_types::switches::Mechanism::Suspects) =>
            {
                false
            }
            _ if berth_types::switches::is_off(berth_types::switches::Mechanism::HedgeBudget) => true,
            // The suspected worker is doing no work, so this hedge adds none.
            HedgeReason::Suspected => {
                let suspected = workers.iter().filter(|view| view.health == Health::Suspect).count();
                suspected as f64 <= workers.len() as f64 * SUSPECTED_PART_MAX
            }
            HedgeReason::Straggler => {
                let is_affordable = self.saved_us > 0.0;
                if is_affordable {
                    self.saved_us -= cost_us as f64 + OVERHEAD_US;
                }
                is_affordable
            }
        }
    }
}

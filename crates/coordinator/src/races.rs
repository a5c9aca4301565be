//! The budget for races, which all queries share.

use berth_placement::Health;
use berth_supervisor::Race;
use parking_lot::Mutex;

use crate::ledger::Ledger;

/// Laggards may be raced with this part of the work that has been started...
const LAGGING_PART: f64 = 0.05;
/// ...and this much of it can be saved up.
const SAVED_US_MAX: f64 = 5e6;
/// More than a whole zone. If so many seem silent, the trouble is here or everywhere, and races add to it.
const SILENT_PART_MAX: f64 = 0.5;

#[derive(Default)]
pub struct Races {
    saved_us: Mutex<f64>,
}

impl Races {
    pub fn earn(&self, cost_us: u64) {
        let mut saved_us = self.saved_us.lock();
        *saved_us = (*saved_us + cost_us as f64 * LAGGING_PART).min(SAVED_US_MAX);
    }

    pub fn allows(&self, why: Race, cost_us: u64, ledger: &Ledger) -> bool {
        match why {
            Race::Forced => true,
            Race::Silent => ledger.count(Health::Suspect) as f64 <= ledger.workers() as f64 * SILENT_PART_MAX,
            Race::Lagging => {
                // A share is raced in parts, on several workers, and each part has a fixed cost.
                const PARTS_US: f64 = 10.0 * crate::ledger::FIXED_COST_US as f64;
                let mut saved_us = self.saved_us.lock();
                let is_affordable = *saved_us > 0.0;
                if is_affordable {
                    *saved_us -= cost_us as f64 + PARTS_US;
                }
                is_affordable
            }
        }
    }
}

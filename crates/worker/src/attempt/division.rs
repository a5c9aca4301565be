//! Divides an assignment among drivers. The fragment plan runs once for each, so drivers give an attempt both its
//! parallelism and a bound on its hash tables, with no operator having to know.

use berth_types::{Assignment, Partition};

/// A driver's fixed cost is a fraction of a millisecond.
const DRIVER_COST_US_MIN: u64 = 8_000;
/// No operator that holds its rows takes them in faster. So an attempt's cost, which follows the rows that ranges, indexes and
/// joins' filters leave, bounds what it can hold.
const HELD_BYTES_A_US_MAX: u64 = 4_000;

/// What is known of an attempt when its drivers are chosen.
pub struct Estimates {
    pub cost_us: u64,
    /// Of the inputs that drivers divide among them: what the buckets hold, however little of it the scans will read,
    /// and what has come over exchanges.
    pub stored_bytes: u64,
    pub shuffled_bytes: u64,
    /// Of the inputs that every driver reads whole, and may build a hash table of.
    pub repeated_bytes: u64,
    pub driver_bytes_max: u64,
    pub threads: usize,
    /// The plan holds its groups or its first rows, and not all that it reads. Each more driver gives those once more.
    pub is_reduced: bool,
}

impl Estimates {
    fn drivers(&self) -> u64 {
        let read_bytes =
            self.stored_bytes.min(self.cost_us.saturating_mul(HELD_BYTES_A_US_MAX)) + self.shuffled_bytes;
        let worth_repeating = read_bytes / (2 * self.repeated_bytes).max(1);
        let for_speed = (self.cost_us / DRIVER_COST_US_MIN).min(self.threads as u64);
        let for_memory = if self.is_reduced { 1 } else { read_bytes.div_ceil(self.driver_bytes_max) };
        for_speed.max(for_memory).min(worth_repeating).max(1)
    }
}

/// Each skew split is a driver, and they come first since they are the largest. There is always at least one.
pub fn divide(
    assignment: &Assignment,
    estimates: &Estimates,
    weight: impl Fn(Partition) -> u64,
) -> Vec<Assignment> {
    let mut drivers: Vec<Assignment> = assignment
        .skew_splits
        .iter()
        .map(|skew_split| Assignment { whole: Vec::new(), skew_splits: vec![*skew_split] })
        .collect();
    let count = estimates.drivers();
    if count == 1 || assignment.whole.len() <= 1 {
        drivers.extend(
            (drivers.is_empty() || !assignment.whole.is_empty())
                .then(|| Assignment::of(assignment.whole.clone())),
        );
        return drivers;
    }
    let weights: Vec<u64> = assignment.whole.iter().map(|partition| weight(*partition) + 1).collect();
    let driver_weight = weights.iter().sum::<u64>().div_ceil(count);
    let (mut driver, mut filled) = (Assignment::default(), 0);
    for (&partition, weight) in assignment.whole.iter().zip(weights) {
        driver.whole.push(partition);
        filled += weight;
        if filled >= driver_weight {
            drivers.push(std::mem::take(&mut driver));
            filled = 0;
        }
    }
    drivers.extend((!driver.is_empty()).then_some(driver));
    drivers
}

#[cfg(test)]
mod tests {
    use berth_types::SkewSplit;

    use super::*;

    const LIGHT: Estimates = Estimates {
        cost_us: 900,
        stored_bytes: 1000,
        shuffled_bytes: 0,
        repeated_bytes: 0,
        driver_bytes_max: 1000,
        threads: 4,
        is_reduced: false,
    };

    fn sizes(assignment: &Assignment, estimates: Estimates) -> Vec<usize> {
        divide(assignment, &estimates, |_| 9).iter().map(|driver| driver.whole.len()).collect()
    }

    #[test]
    fn drivers_follow_cost_and_memory() {
        let assignment = Assignment::of(0..20);
        assert_eq!(sizes(&assignment, LIGHT), [20]);
        assert_eq!(sizes(&assignment, Estimates { cost_us: 1_000_000, ..LIGHT }), [5; 4]);
        assert_eq!(sizes(&assignment, Estimates { driver_bytes_max: 100, ..LIGHT }), [2; 10]);
        assert_eq!(sizes(&assignment, Estimates { cost_us: 1_000_000, repeated_bytes: 900, ..LIGHT }), [20]);
    }

    #[test]
    fn a_plan_that_reduces_its_rows_gets_drivers_only_for_idle_threads() {
        let (assignment, tight) =
            (Assignment::of(0..20), Estimates { driver_bytes_max: 100, is_reduced: true, ..LIGHT });
        assert_eq!(sizes(&assignment, Estimates { ..tight }), [20]);
        assert_eq!(sizes(&assignment, Estimates { cost_us: 1_000_000, ..tight }), [5; 4]);
    }

    #[test]
    fn rows_that_a_cheap_scan_will_skip_need_no_drivers_but_shuffled_ones_do() {
        let (assignment, roomy) = (Assignment::of(0..20), Estimates { driver_bytes_max: 64 << 20, ..LIGHT });
        assert_eq!(sizes(&assignment, Estimates { stored_bytes: 1 << 40, ..roomy }), [20]);
        assert_eq!(sizes(&assignment, Estimates { shuffled_bytes: 1 << 40, ..roomy }), [1; 20]);
    }

    #[test]
    fn the_empty_assignment_runs_once_and_skew_splits_add_no_empty_driver() {
        assert_eq!(divide(&Assignment::default(), &LIGHT, |_| 0), [Assignment::default()]);
        let split_by =
            Assignment { whole: Vec::new(), skew_splits: vec![SkewSplit { partition: 3, index: 0, of: 2 }] };
        assert_eq!(divide(&split_by, &LIGHT, |_| 0), [split_by]);
    }
}

//! Divides a share into lanes. The body runs once for each, so lanes give an attempt both its parallelism
//! and a bound on its hash tables, with no operator having to know.

use berth_plan::{Share, Unit};

/// A lane's fixed cost is a fraction of a millisecond.
const LANE_COST_US_MIN: u64 = 8_000;

/// What is known of an attempt when its lanes are chosen.
pub struct Outlook {
    pub cost_us: u64,
    /// Of the inputs that lanes divide among them.
    pub partitioned_bytes: u64,
    /// Of the inputs that every lane reads whole, and may build a hash table of.
    pub repeated_bytes: u64,
    pub lane_bytes_max: u64,
    pub threads: usize,
}

impl Outlook {
    fn lanes(&self) -> u64 {
        let worth_repeating = self.partitioned_bytes / (2 * self.repeated_bytes).max(1);
        let for_speed = (self.cost_us / LANE_COST_US_MIN).min(self.threads as u64);
        let for_memory = self.partitioned_bytes.div_ceil(self.lane_bytes_max);
        for_speed.max(for_memory).min(worth_repeating).max(1)
    }
}

/// Each piece is a lane, and they come first since they are the largest. There is always at least one.
pub fn divide(share: &Share, outlook: &Outlook, weight: impl Fn(Unit) -> u64) -> Vec<Share> {
    let mut lanes: Vec<Share> =
        share.pieces.iter().map(|piece| Share { whole: Vec::new(), pieces: vec![*piece] }).collect();
    let count = outlook.lanes();
    if count == 1 || share.whole.len() <= 1 {
        lanes.extend((lanes.is_empty() || !share.whole.is_empty()).then(|| Share::of(share.whole.clone())));
        return lanes;
    }
    let weights: Vec<u64> = share.whole.iter().map(|unit| weight(*unit) + 1).collect();
    let lane_weight = weights.iter().sum::<u64>().div_ceil(count);
    let (mut lane, mut filled) = (Share::default(), 0);
    for (&unit, weight) in share.whole.iter().zip(weights) {
        lane.whole.push(unit);
        filled += weight;
        if filled >= lane_weight {
            lanes.push(std::mem::take(&mut lane));
            filled = 0;
        }
    }
    lanes.extend((!lane.is_empty()).then_some(lane));
    lanes
}

#[cfg(test)]
mod tests {
    use berth_plan::Piece;

    use super::*;

    const LIGHT: Outlook = Outlook {
        cost_us: 900,
        partitioned_bytes: 1000,
        repeated_bytes: 0,
        lane_bytes_max: 1000,
        threads: 4,
    };

    fn sizes(share: &Share, outlook: Outlook) -> Vec<usize> {
        divide(share, &outlook, |_| 9).iter().map(|lane| lane.whole.len()).collect()
    }

    #[test]
    fn lanes_follow_cost_and_memory() {
        let share = Share::of(0..20);
        assert_eq!(sizes(&share, LIGHT), [20]);
        assert_eq!(sizes(&share, Outlook { cost_us: 1_000_000, ..LIGHT }), [5; 4]);
        assert_eq!(sizes(&share, Outlook { lane_bytes_max: 100, ..LIGHT }), [2; 10]);
        assert_eq!(sizes(&share, Outlook { cost_us: 1_000_000, repeated_bytes: 900, ..LIGHT }), [20]);
    }

    #[test]
    fn the_empty_share_runs_once_and_pieces_add_no_empty_lane() {
        assert_eq!(divide(&Share::default(), &LIGHT, |_| 0), [Share::default()]);
        let cut = Share { whole: Vec::new(), pieces: vec![Piece { unit: 3, index: 0, of: 2 }] };
        assert_eq!(divide(&cut, &LIGHT, |_| 0), [cut]);
    }
}

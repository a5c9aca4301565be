//! Which rollups are built now, so that a slow view holds up no other.
//!
//! A view's *slowness* is how long its last build ran, if that was long. Builds start in the order of it. One that has run
//! for long makes way for another view's: it moves to the one spare turn, or if that is taken it is stopped.
//!
//! Invariant: a build is stopped only for a view that is at most half as slow. So a view that can be built at all wastes
//! less time than it needs, among others that are as slow.

use std::time::Duration;

use berth_types::TableId;

/// Most builds take milliseconds.
const QUICK: Duration = Duration::from_secs(1);

/// A build that runs.
pub struct Turn {
    pub view: TableId,
    pub elapsed: Duration,
    pub is_stopping: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    Start,
    /// The position of the turn to stop first.
    Stop(usize),
    Wait,
}

pub fn slowness(elapsed: Duration) -> Duration {
    if elapsed < QUICK { Duration::ZERO } else { elapsed }
}

/// For a build of `view`. There are `usual` turns besides the spare one, and `turns` began in their order.
pub fn decide(view: TableId, slowness: Duration, turns: &[Turn], usual: usize) -> Decision {
    let is_in_the_way = |turn: &Turn| turn.view != view && turn.elapsed >= QUICK.max(2 * slowness);
    let is_long = |turn: &Turn| turn.view != view && turn.elapsed >= QUICK;
    if turns.len() < usual + usize::from(turns.iter().any(is_long)) {
        return Decision::Start;
    }
    // The oldest has the spare turn, and goes on to its end.
    match turns.iter().rposition(is_in_the_way).filter(|position| *position > 0) {
        Some(youngest) if !turns.iter().any(|turn| turn.is_stopping) => Decision::Stop(youngest),
        _ => Decision::Wait,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_build_makes_way_for_a_quicker_view_alone() {
        let decide = |slowness_s, turns: &[(u32, u64)]| {
            let turn = |&(view, seconds)| Turn {
                view: TableId(view),
                elapsed: Duration::from_secs(seconds),
                is_stopping: false,
            };
            decide(TableId(0), Duration::from_secs(slowness_s), &Vec::from_iter(turns.iter().map(turn)), 1)
        };
        assert_eq!(decide(0, &[]), Decision::Start);
        assert_eq!(decide(0, &[(1, 0)]), Decision::Wait);
        assert_eq!(decide(0, &[(0, 60)]), Decision::Wait);
        assert_eq!(decide(30, &[(1, 2)]), Decision::Start);
        assert_eq!(decide(0, &[(1, 60), (2, 0)]), Decision::Wait);
        assert_eq!(decide(0, &[(1, 60), (2, 2)]), Decision::Stop(1));
        assert_eq!(decide(3, &[(1, 60), (2, 5)]), Decision::Wait);
        assert_eq!(decide(3, &[(1, 60), (2, 6)]), Decision::Stop(1));
    }
}

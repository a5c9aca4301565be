//! Which shares serve dashboards, going by what they have sent lately.
//!
//! A long query among many short ones is probably a tile, for which a whole page waits. One from a share that sends
//! little else is an analyst's or a report's, and can sit out a peak.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_types::ShareId;

use crate::tuning::shares::{HABIT_LASTS, LONG_IN_A_ROW_MAX, SHORT_FOR_EACH_LONG};

#[derive(Default)]
pub struct Habits(BTreeMap<ShareId, Habit>);

#[derive(Default)]
struct Habit {
    last_query: Duration,
    /// Those that no long one has used up.
    short_queries: u32,
}

impl Habits {
    /// Counts a query, and says whether it came among short ones.
    pub fn note(&mut self, now: Duration, share: ShareId, is_long: bool) -> bool {
        let habit = self.0.entry(share).or_default();
        let before = habit.short_queries;
        let short_queries = match is_long {
            true => before.saturating_sub(SHORT_FOR_EACH_LONG),
            false => (before + 1).min(SHORT_FOR_EACH_LONG * LONG_IN_A_ROW_MAX),
        };
        *habit = Habit { last_query: now, short_queries };
        before >= SHORT_FOR_EACH_LONG
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|_, habit| now < habit.last_query + HABIT_LASTS);
    }
}

#[cfg(test)]
mod tests {
    use berth_types::Share;

    use super::*;

    #[test]
    fn long_queries_are_a_dashboards_only_among_many_short_ones() {
        let (mut habits, now) = (Habits::default(), Duration::ZERO);
        let [pages, reports] = ["pages", "reports"].map(|role| Share::of_role(role).id);
        assert!((0..100).all(|turn| !habits.note(now, reports, turn % 2 == 0)));
        (0..1000).for_each(|_| _ = habits.note(now, pages, false));
        assert_eq!((0..100).filter(|_| habits.note(now, pages, true)).count(), 64);
        (0..1000).for_each(|_| _ = habits.note(now, pages, false));
        habits.forget_old(HABIT_LASTS);
        assert!(!habits.note(HABIT_LASTS, pages, true));
    }
}

//! The groups of one chunk's rows, in whichever form each call wants them.

use std::cell::OnceCell;
use std::ops::Range;

use super::ids::Numbered;

/// Shorter runs are not worth a loop each.
const RUN_ROWS_MIN: usize = 32;

pub(super) struct Grouping {
    pub rows: usize,
    /// Of the groups so far.
    pub count: usize,
    /// If groups come in long runs of rows, as periods of the sort column do.
    pub runs: Option<Vec<(usize, Range<usize>)>>,
    narrow: OnceCell<Vec<u32>>,
    wide: OnceCell<Vec<usize>>,
}

impl Grouping {
    pub fn new(groups: Numbered, rows: usize, count: usize) -> Grouping {
        let (runs, narrow) = match groups {
            Numbered::Same(group) => (Some(vec![(group as usize, 0..rows)]), OnceCell::new()),
            Numbered::Each(groups) => (runs_of(&groups), groups.into()),
        };
        Grouping { rows, count, runs, narrow, wide: OnceCell::new() }
    }

    pub fn hashed(groups: Vec<usize>, count: usize) -> Grouping {
        Grouping { rows: groups.len(), count, runs: None, narrow: OnceCell::new(), wide: groups.into() }
    }

    pub fn narrow(&self) -> &[u32] {
        self.narrow.get_or_init(|| match self.runs.as_deref() {
            Some([(group, _)]) => vec![*group as u32; self.rows],
            _ => self.wide.get().expect("it has one form").iter().map(|group| *group as u32).collect(),
        })
    }

    pub fn wide(&self) -> &[usize] {
        self.wide.get_or_init(|| self.narrow().iter().map(|group| *group as usize).collect())
    }
}

/// It gives up as soon as they are short.
fn runs_of(groups: &[u32]) -> Option<Vec<(usize, Range<usize>)>> {
    let (mut runs, mut start) = (Vec::new(), 0);
    while let Some(&group) = groups.get(start) {
        if runs.len() > 2 + start / RUN_ROWS_MIN {
            return None;
        }
        let is_same = |block: &&[u32; 16]| block.iter().fold(0, |bits, other| bits | (other ^ group)) == 0;
        let mut end = start + 16 * groups[start..].as_chunks().0.iter().take_while(is_same).count();
        end += groups[end..].iter().take_while(|other| **other == group).count();
        runs.push((group as usize, start..end));
        start = end;
    }
    Some(runs)
}

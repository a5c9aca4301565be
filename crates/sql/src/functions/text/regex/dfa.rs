//! A lazy DFA: the steps that one pattern's automata have taken from each set of states, so that the next row's are
//! looked up.

use std::collections::HashMap;

/// Together about half a megabyte. Steps from other sets are worked out each time.
const SETS_MAX: usize = 200;
const STATES_IN_SET_MAX: usize = 32;
/// Each ASCII character and the lack of one: within a text, at its start, at its end, and at both.
const CHARACTERS: usize = 129;
const INPUTS: usize = 4 * CHARACTERS;

/// Whether the set has matched, and the set after the character.
type Step = (bool, u16);

#[derive(Default)]
pub(super) struct Dfa {
    numbers: HashMap<Vec<usize>, u16>,
    sets: Vec<Vec<usize>>,
    steps: Vec<[Option<Step>; INPUTS]>,
}

impl Dfa {
    /// All that a step depends on beside its set. `None` for a character beyond ASCII.
    #[inline]
    pub fn input(character: Option<char>, is_at_start: bool, is_at_end: bool) -> Option<usize> {
        let code = character.map_or(Some(CHARACTERS - 1), |it| it.is_ascii().then_some(it as usize))?;
        Some(code + CHARACTERS * (usize::from(is_at_start) + 2 * usize::from(is_at_end)))
    }

    pub fn number(&mut self, states: &mut [usize]) -> Option<u16> {
        if states.len() > STATES_IN_SET_MAX || self.sets.len() == SETS_MAX {
            return None;
        }
        states.sort_unstable();
        self.numbers.get(states).copied().or_else(|| {
            let number = self.sets.len() as u16;
            self.numbers.insert(states.to_vec(), number);
            self.sets.push(states.to_vec());
            self.steps.push([None; INPUTS]);
            Some(number)
        })
    }

    #[inline]
    pub fn states(&self, set: u16) -> &Vec<usize> {
        &self.sets[usize::from(set)]
    }

    #[inline]
    pub fn get(&self, set: u16, input: usize) -> Option<Step> {
        self.steps[usize::from(set)][input]
    }

    pub fn insert(&mut self, set: u16, input: usize, step: Step) {
        self.steps[usize::from(set)][input] = Some(step);
    }
}

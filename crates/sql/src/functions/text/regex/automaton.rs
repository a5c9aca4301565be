//! Thompson's automaton for a node. Unlike a library's search, it lists every place where a match can end.

use std::sync::Arc;

use berth_types::{Code, Result};
use regex_automata::util::look::{Look, LookMatcher};
use regex_syntax::hir::ClassUnicode;

use super::dfa::Dfa;
use super::syntax::too_complex;
use super::tree::{Node, Quantifier};

/// Over all the automata of one pattern.
const STATES_MAX: usize = 100_000;
/// For one batch of rows: some seconds.
const STEPS_MAX: usize = 1 << 29;
const MATCHED: usize = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Forward,
    Backward,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Automaton {
    start: usize,
    direction: Direction,
}

#[derive(Debug)]
enum State {
    Matched,
    Character(Arc<ClassUnicode>, usize),
    Edge(Look, usize),
    Either(usize, usize),
}

/// The states of all the automata of one pattern.
#[derive(Debug)]
pub(super) struct States {
    all: Vec<State>,
    /// It has an edge such as a word's, so a step depends on more than a [`Dfa`] knows.
    looks_at_neighbours: bool,
}

/// What searches reuse, and the count of their work.
#[derive(Default)]
pub(super) struct Scratch {
    /// For each state, the last round in which it was reached. A round reads one character.
    reached_in: Vec<usize>,
    round: usize,
    pending: Vec<usize>,
    next: Vec<usize>,
    steps: usize,
    dfa: Dfa,
}

impl States {
    pub fn new() -> States {
        States { all: vec![State::Matched], looks_at_neighbours: false }
    }

    /// An automaton for the nodes, one after another.
    pub fn automaton(&mut self, nodes: &[Node], direction: Direction) -> Result<Automaton> {
        Ok(Automaton { start: self.sequence(nodes, direction, MATCHED)?, direction })
    }

    fn push(&mut self, state: State) -> Result<usize> {
        self.all.push(state);
        if self.all.len() > STATES_MAX { Err(too_complex()) } else { Ok(self.all.len() - 1) }
    }

    fn sequence(&mut self, nodes: &[Node], direction: Direction, next: usize) -> Result<usize> {
        // Even an empty one takes a state, so that the limit holds for any nest of repeats.
        if nodes.is_empty() {
            return self.push(State::Either(next, next));
        }
        let prepend = |next, node| self.add(node, direction, next);
        match direction {
            Direction::Forward => nodes.iter().rev().try_fold(next, prepend),
            Direction::Backward => nodes.iter().try_fold(next, prepend),
        }
    }

    /// Returns the state that matches `node` and goes on to `next`.
    fn add(&mut self, node: &Node, direction: Direction, next: usize) -> Result<usize> {
        match node {
            Node::Character(class) => self.push(State::Character(class.clone(), next)),
            Node::Edge(look) => {
                let look = Look::from_repr(look.as_repr()).expect("the two crates number them alike");
                self.looks_at_neighbours |= !matches!(look, Look::Start | Look::End);
                self.push(State::Edge(look, next))
            }
            Node::Group(_, inner) => self.add(inner, direction, next),
            Node::Sequence(parts) => self.sequence(parts, direction, next),
            Node::Alternatives(branches) => {
                let first = self.add(&branches[0], direction, next)?;
                branches[1..].iter().try_fold(first, |others, branch| {
                    let branch = self.add(branch, direction, next)?;
                    self.push(State::Either(others, branch))
                })
            }
            Node::Repeat(inner, Quantifier { min, max, .. }) => {
                let mut start = self.push(State::Either(next, next))?;
                match max {
                    None => self.all[start] = State::Either(self.add(inner, direction, start)?, next),
                    Some(max) => {
                        for _ in *min..*max {
                            let once_more = self.add(inner, direction, start)?;
                            start = self.push(State::Either(once_more, next))?;
                        }
                    }
                }
                (0..*min).try_fold(start, |next, _| self.add(inner, direction, next))
            }
        }
    }

    /// Reads from `from` towards `to`, and calls `found` wherever what it has read matches, until that says false.
    pub fn run(
        &self,
        automaton: Automaton,
        text: &str,
        (from, to): (usize, usize),
        scratch: &mut Scratch,
        mut found: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        scratch.reached_in.resize(scratch.reached_in.len().max(self.all.len()), 0);
        scratch.pending.clear();
        scratch.pending.push(automaton.start);
        let is_forward = automaton.direction == Direction::Forward;
        let (mut at, mut set) = (from, self.number_pending(scratch));
        loop {
            let character =
                if is_forward { text[at..to].chars().next() } else { text[to..at].chars().next_back() };
            let input = Dfa::input(character, at == 0, at == text.len());
            let is_match = match set.zip(input).and_then(|(set, input)| scratch.dfa.get(set, input)) {
                Some((is_match, next)) => {
                    (scratch.steps, set) = (scratch.steps + 1, Some(next));
                    is_match
                }
                None => {
                    if let Some(set) = set {
                        scratch.pending.clone_from(scratch.dfa.states(set));
                    }
                    let is_match = self.read(character, text, at, scratch);
                    let before = std::mem::replace(&mut set, self.number_pending(scratch));
                    if let (Some(before), Some(input), Some(next)) = (before, input, set) {
                        scratch.dfa.insert(before, input, (is_match, next));
                    }
                    is_match
                }
            };
            if is_match && !found(at) {
                return Ok(());
            }
            if scratch.steps > STEPS_MAX {
                return Err(Code::TooComplex.error("a regular expression takes too long on these values"));
            }
            let is_alive = set.map_or(!scratch.pending.is_empty(), |set| !scratch.dfa.states(set).is_empty());
            let Some(character) = character.filter(|_| is_alive) else { return Ok(()) };
            at = if is_forward { at + character.len_utf8() } else { at - character.len_utf8() };
        }
    }

    fn number_pending(&self, scratch: &mut Scratch) -> Option<u16> {
        if self.looks_at_neighbours { None } else { scratch.dfa.number(&mut scratch.pending) }
    }

    /// Moves the pending states past `character`, and says whether any had matched before it.
    fn read(&self, character: Option<char>, text: &str, at: usize, scratch: &mut Scratch) -> bool {
        let Scratch { reached_in, round, pending, next, steps, .. } = scratch;
        let mut is_match = false;
        *round += 1;
        while let Some(state) = pending.pop() {
            *steps += 1;
            if std::mem::replace(&mut reached_in[state], *round) == *round {
                continue;
            }
            match &self.all[state] {
                State::Matched => is_match = true,
                State::Character(class, to) if character.is_some_and(|it| has(class, it)) => next.push(*to),
                State::Edge(look, to) if LookMatcher::new().matches(*look, text.as_bytes(), at) => {
                    pending.push(*to);
                }
                State::Either(one, other) => pending.extend([*one, *other]),
                _ => {}
            }
        }
        std::mem::swap(pending, next);
        is_match
    }
}

impl Scratch {
    pub fn begin_pattern(&mut self) {
        self.dfa = Dfa::default();
    }
}

fn has(class: &ClassUnicode, character: char) -> bool {
    let ranges = class.ranges();
    let first_not_below = ranges.partition_point(|range| range.end() < character);
    ranges.get(first_not_below).is_some_and(|range| range.start() <= character)
}

//! Where a pattern and its groups match, by PostgreSQL's rules.
//!
//! Rust's regex, like Perl, takes the first alternative that leads to a match. PostgreSQL takes the longest match,
//! or the shortest if the pattern's first quantifier is lazy. The two agree on whether there is a match and on
//! where it starts, so the library finds that, and an [`Automaton`] finds the end.
//!
//! Groups are found afterwards, by *cutting* the match. Each part in turn takes as much as it prefers, provided
//! that the parts after it still match the rest:
//!
//! ```text
//! (a|ab)(c|bcd)?(d*)     a b c d
//! (a|ab) can end at       ^ ^        read forward
//! the rest can start at   ^ ^ ^ ^    read backward; the last place in both is the cut
//! ```

use std::ops::Range;

use berth_types::Result;
use regex_automata::{Input, meta};

use super::automaton::{Automaton, Direction, Scratch, States};
use super::syntax::{Flags, parse, too_complex, unsupported};
use super::tree::{Node, Preference, Quantifier};

pub(super) type Span = Range<usize>;

pub(crate) struct Pattern {
    regex: meta::Regex,
    states: States,
    whole: Part,
    pub groups: usize,
}

struct Part {
    forward: Automaton,
    preference: Option<Preference>,
    cut: Cut,
}

/// How to find the groups in a span that is known to match.
enum Cut {
    NoGroups,
    Group(usize, Box<Cut>),
    /// Each part but the last, with what follows it read backward; then the last.
    Sequence(Vec<(Part, Automaton)>, Box<Cut>),
    /// The first that matches the whole span.
    Alternatives(Vec<Part>),
    /// A repeat of zero rounds or more. Its groups are those of the last round.
    Rounds {
        round: Box<Part>,
        rest: Automaton,
        max: Option<u32>,
    },
}

impl Pattern {
    pub fn new(pattern: &str, flags: Flags) -> Result<Pattern> {
        let (node, groups) = parse(pattern, flags)?;
        let mut states = States::new();
        let whole = Part::new(std::slice::from_ref(&node), &mut states)?;
        let regex = meta::Builder::new().build_from_hir(&node.hir()).map_err(|_| too_complex())?;
        Ok(Pattern { regex, states, whole, groups })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.regex.is_match(text)
    }

    /// The first match that starts at `from` or later.
    pub(super) fn find(&self, text: &str, from: usize, scratch: &mut Scratch) -> Result<Option<Span>> {
        let Some(found) = self.regex.search(&Input::new(text).range(from..)) else { return Ok(None) };
        let mut span = found.range();
        let is_settled =
            |preference: &Preference| *preference == Preference::Longest && span.end == text.len();
        if let Some(preference) = self.whole.preference.filter(|preference| !is_settled(preference)) {
            self.states.run(self.whole.forward, text, (span.start, text.len()), scratch, |end| {
                span.end = end;
                preference == Preference::Longest
            })?;
        }
        Ok(Some(span))
    }

    /// The span of each group of a match, after that of the match itself.
    pub(super) fn groups(&self, text: &str, span: Span, scratch: &mut Scratch) -> Result<Vec<Option<Span>>> {
        let mut cutter = Cutter { states: &self.states, text, scratch, groups: vec![None; self.groups + 1] };
        cutter.groups[0] = Some(span.clone());
        cutter.cut(&self.whole.cut, span)?;
        Ok(cutter.groups)
    }
}

impl Part {
    fn new(nodes: &[Node], states: &mut States) -> Result<Part> {
        Ok(Part {
            forward: states.automaton(nodes, Direction::Forward)?,
            preference: nodes.iter().find_map(Node::preference),
            cut: Cut::of_sequence(nodes, states)?,
        })
    }
}

impl Cut {
    fn of_sequence(mut nodes: &[Node], states: &mut States) -> Result<Cut> {
        let mut parts = Vec::new();
        while nodes.len() > 1 && nodes.iter().any(Node::has_group) {
            let first;
            (first, nodes) = nodes.split_at(plain_prefix(nodes).max(1));
            parts.push((Part::new(first, states)?, states.automaton(nodes, Direction::Backward)?));
        }
        let last = if let [node] = nodes { Cut::of(node, states)? } else { Cut::NoGroups };
        Ok(if parts.is_empty() { last } else { Cut::Sequence(parts, Box::new(last)) })
    }

    fn of(node: &Node, states: &mut States) -> Result<Cut> {
        let part = |node, states: &mut States| Part::new(std::slice::from_ref(node), states);
        Ok(match node {
            _ if !node.has_group() => Cut::NoGroups,
            Node::Character(_) | Node::Edge(_) => Cut::NoGroups,
            Node::Group(number, inner) => Cut::Group(*number, Box::new(Cut::of(inner, states)?)),
            Node::Sequence(nodes) => Cut::of_sequence(nodes, states)?,
            Node::Alternatives(branches) => {
                Cut::Alternatives(branches.iter().map(|branch| part(branch, states)).collect::<Result<_>>()?)
            }
            Node::Repeat(inner, quantifier @ Quantifier { min: 0, max, .. }) => {
                let any_more = Node::Repeat(inner.clone(), Quantifier { max: None, ..*quantifier });
                let rest = states.automaton(&[any_more], Direction::Backward)?;
                Cut::Rounds { round: Box::new(part(inner, states)?), rest, max: *max }
            }
            // All rounds but the last are one part.
            Node::Repeat(inner, Quantifier { min, max, preference }) => {
                let fewer = Quantifier { min: min - 1, max: max.map(|max| max - 1), preference: *preference };
                let forward = states.automaton(&[Node::Repeat(inner.clone(), fewer)], Direction::Forward)?;
                let earlier = Part { forward, preference: node.preference(), cut: Cut::NoGroups };
                let last = states.automaton(std::slice::from_ref(inner), Direction::Backward)?;
                Cut::Sequence(vec![(earlier, last)], Box::new(Cut::of(inner, states)?))
            }
        })
    }
}

/// How many nodes at the start have no group and no opposite preferences. They are one part.
fn plain_prefix(nodes: &[Node]) -> usize {
    let (mut has_longest, mut has_shortest) = (false, false);
    let is_plain = |node: &&Node| {
        has_longest |= node.has_preference(Preference::Longest);
        has_shortest |= node.has_preference(Preference::Shortest);
        !(node.has_group() || has_longest && has_shortest)
    };
    nodes.iter().take_while(is_plain).count()
}

struct Cutter<'a> {
    states: &'a States,
    text: &'a str,
    scratch: &'a mut Scratch,
    groups: Vec<Option<Span>>,
}

impl Cutter<'_> {
    fn cut(&mut self, cut: &Cut, mut span: Span) -> Result<()> {
        match cut {
            Cut::NoGroups => Ok(()),
            Cut::Group(number, inner) => {
                self.groups[*number] = Some(span.clone());
                self.cut(inner, span)
            }
            Cut::Sequence(parts, last) => {
                for (part, rest) in parts {
                    let starts = part.preference.map(|_| self.starts(*rest, &span)).transpose()?;
                    let fits = |end| starts.as_ref().is_none_or(|starts| starts[span.end - end]);
                    let end = self.preferred_end(part, &span, fits)?.expect("the sequence matches");
                    self.cut(&part.cut, span.start..end)?;
                    span.start = end;
                }
                self.cut(last, span)
            }
            Cut::Alternatives(branches) => {
                for branch in branches {
                    if self.preferred_end(branch, &span, |end| end == span.end)?.is_some() {
                        return self.cut(&branch.cut, span);
                    }
                }
                unreachable!("one of the alternatives matches")
            }
            Cut::Rounds { round, rest, max } => match self.last_round(round, *rest, *max, span)? {
                Some(last) => self.cut(&round.cut, last),
                None => Ok(()),
            },
        }
    }

    fn last_round(
        &mut self,
        round: &Part,
        rest: Automaton,
        max: Option<u32>,
        mut span: Span,
    ) -> Result<Option<Span>> {
        // Only here may a round be empty.
        if span.is_empty() {
            let is_wanted = round.preference != Some(Preference::Shortest);
            return Ok(self.preferred_end(round, &span, |_| is_wanted)?.map(|_| span));
        }
        if max == Some(1) {
            return Ok(Some(span));
        }
        let starts = self.starts(rest, &span)?;
        for _ in 0..max.unwrap_or(u32::MAX) {
            let fits = |end| end > span.start && starts[span.end - end];
            match self.preferred_end(round, &span, fits)?.expect("the repeat matches") {
                end if end == span.end => return Ok(Some(span)),
                end => span.start = end,
            }
        }
        Err(unsupported("a group under {0,n} whose rounds can be cut in several ways"))
    }

    fn preferred_end(
        &mut self,
        part: &Part,
        span: &Span,
        fits: impl Fn(usize) -> bool,
    ) -> Result<Option<usize>> {
        let mut best = None;
        self.states.run(part.forward, self.text, (span.start, span.end), self.scratch, |end| {
            best = Some(end).filter(|end| fits(*end)).or(best);
            best.is_none() || part.preference == Some(Preference::Longest)
        })?;
        Ok(best)
    }

    /// For each number of bytes, whether `backward` matches that many at the span's end.
    fn starts(&mut self, backward: Automaton, span: &Span) -> Result<Vec<bool>> {
        let mut starts = vec![false; span.len() + 1];
        self.states.run(backward, self.text, (span.end, span.start), self.scratch, |start| {
            starts[span.end - start] = true;
            true
        })?;
        Ok(starts)
    }
}

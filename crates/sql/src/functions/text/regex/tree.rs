//! A parsed regular expression.

use std::sync::Arc;

use regex_syntax::hir::{Class, ClassUnicode, Hir, Look, Repetition};

/// Which of several matches with one start is taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Preference {
    Longest,
    Shortest,
}

#[derive(Debug, Clone)]
pub(super) enum Node {
    Character(Arc<ClassUnicode>),
    Edge(Look),
    /// Groups are numbered from 1, in the order of their opening brackets.
    Group(usize, Box<Node>),
    Sequence(Vec<Node>),
    Alternatives(Vec<Node>),
    Repeat(Box<Node>, Quantifier),
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Quantifier {
    pub min: u32,
    pub max: Option<u32>,
    /// `{3}` has none.
    pub preference: Option<Preference>,
}

impl Node {
    /// That of the first part which has one. A node with none matches texts of one length only.
    pub fn preference(&self) -> Option<Preference> {
        self.own_preference().or_else(|| self.parts().iter().find_map(Node::preference))
    }

    pub fn has_preference(&self, wanted: Preference) -> bool {
        self.own_preference() == Some(wanted) || self.parts().iter().any(|part| part.has_preference(wanted))
    }

    pub fn has_group(&self) -> bool {
        matches!(self, Node::Group(..)) || self.parts().iter().any(Node::has_group)
    }

    fn own_preference(&self) -> Option<Preference> {
        match self {
            Node::Alternatives(_) => Some(Preference::Longest),
            Node::Repeat(_, quantifier) => quantifier.preference,
            _ => None,
        }
    }

    fn parts(&self) -> &[Node] {
        match self {
            Node::Character(_) | Node::Edge(_) => &[],
            Node::Group(_, inner) | Node::Repeat(inner, _) => std::slice::from_ref(inner),
            Node::Sequence(parts) | Node::Alternatives(parts) => parts,
        }
    }

    /// Matches the same texts, and has no groups.
    pub fn hir(&self) -> Hir {
        match self {
            Node::Character(class) => Hir::class(Class::Unicode(class.as_ref().clone())),
            Node::Edge(look) => Hir::look(*look),
            Node::Group(_, inner) => inner.hir(),
            Node::Sequence(parts) => Hir::concat(parts.iter().map(Node::hir).collect()),
            Node::Alternatives(parts) => Hir::alternation(parts.iter().map(Node::hir).collect()),
            Node::Repeat(inner, Quantifier { min, max, preference }) => Hir::repetition(Repetition {
                min: *min,
                max: *max,
                greedy: *preference != Some(Preference::Shortest),
                sub: Box::new(inner.hir()),
            }),
        }
    }
}

//! What the runs of a fragment give for one operator, beside what one machine would.

use berth_types::{Error, Result};

use super::division::{Division, Equality};
use super::pieces::{Merge, Merges, Pieces};
use super::top::Top;
use super::values::definition;
use crate::submitted::document::refusal;
use crate::tree::{Col, Columns, Node, substitute};

/// What gets a part of the rows, for each of [`Rows::divisions`].
pub const READERS: [&str; 2] = ["instance", "skew split"];

#[derive(Debug, Clone, Default)]
pub struct Rows {
    /// Its first input, for messages.
    pub name: String,
    /// By partition, and by skew split.
    pub divisions: [Division; 2],
    pub partial: Partial,
    /// An operator that may give other rows each time that it runs.
    pub unrepeatable: Option<&'static str>,
    /// They are a correlated subquery's, for the outer rows of their own run.
    pub is_for_own_rows: bool,
}

/// How the rows of all runs together differ from the true ones.
#[derive(Debug, Clone, Default)]
pub struct Partial {
    /// The operator to blame, with its fragment.
    pub cause: String,
    pub pieces: Option<Pieces>,
    pub merges: Merges,
    pub top: Option<Top>,
}

impl Rows {
    pub fn is_whole(&self) -> bool {
        self.divisions.iter().all(Division::is_whole)
    }

    pub fn groups_by(&self, columns: &[Col]) -> bool {
        self.divisions.iter().all(|division| division.groups_by(columns))
    }

    /// For an operator that no later condition can be moved below.
    pub fn met(self) -> Result<Rows> {
        match self.divisions.iter().position(|division| !division.has_met()) {
            Some(at) => Err(unmet(READERS[at])),
            None => Ok(self),
        }
    }

    pub fn add_copy(&mut self, column: Col, copy: Col) {
        self.keys().for_each(|division| division.add_copy(column, copy));
    }

    pub fn equate(&mut self, equalities: &[Equality]) {
        self.keys().for_each(|division| *division = std::mem::take(division).equated(equalities));
    }

    /// Forgets all other columns, whose numbers may stand for something else above.
    pub fn keep(&mut self, columns: &[Col]) {
        self.keys().for_each(|division| *division = std::mem::take(division).within(columns));
        for (column, _) in self.partial.merges.clone().iter().filter(|(column, _)| !columns.contains(column))
        {
            self.partial.merges.set(column, Merge::Same);
        }
    }

    fn keys(&mut self) -> impl Iterator<Item = &mut Division> {
        self.divisions.iter_mut().chain(self.partial.pieces.iter_mut().flat_map(|pieces| &mut pieces.once_by))
    }
}

pub fn unmet(reader: &str) -> Error {
    refusal(format!(
        "a join or a subquery would miss the rows that another {reader} has, since it does not equate the columns that \
         its inputs are divided by. Send both by the join's key, or broadcast one"
    ))
}

impl Partial {
    pub fn is_exact(&self) -> bool {
        self.pieces.is_none() && self.top.is_none() && self.merges.iter().next().is_none()
    }

    pub fn require(&self, holds: bool) -> Result<()> {
        if holds { Ok(()) } else { Err(self.unmerged()) }
    }

    pub fn unmerged(&self) -> Error {
        refusal(format!(
            "its rows would depend on where the plan runs, since {} sees only a part of its input in each run. Merge \
             those rows before any other use, or send the input by the columns that it needs together",
            self.cause
        ))
    }

    /// For rows that leave `node` under other numbers. Each pair is (new, old).
    pub fn renamed(&self, node: &Node, pairs: &[(Col, Col)], columns: &Columns) -> Result<Partial> {
        let mut merges = Merges::default();
        pairs.iter().for_each(|(new, old)| merges.set(*new, self.merges.get(*old)));
        let top = self.top.as_ref().map(|top| {
            let held = Vec::from_iter(pairs.iter().map(|(new, old)| (definition(node, *old), *new)));
            top.over(&held, columns).ok_or_else(|| self.unmerged())
        });
        let pieces = self.pieces.as_ref().map(|_| Pieces::default());
        Ok(Partial { cause: self.cause.clone(), pieces, merges, top: top.transpose()? })
    }

    /// Of a fragment's output, whose columns are numbered by position, for a reader that calls them `read`.
    pub fn received(&self, read: &[Col]) -> Partial {
        let mut merges = Merges::default();
        self.merges.iter().for_each(|(column, merge)| merges.set(read[column.number()], merge));
        let own = |value: &_| Some(substitute(value, |column| read[column.number()].expr()));
        Partial { merges, top: self.top.as_ref().and_then(|top| top.mapped(own)), ..self.clone() }
    }
}

//! Joins and unions.

use berth_types::{Error, Result};
use datafusion::common::JoinType;

use super::Checker;
use super::pieces::{Merge, Pieces};
use super::rows::{Partial, READERS, Rows, unmet};
use crate::submitted::document::refusal;
use crate::tree::distribution::Pairing;
use crate::tree::{Join, Node, Op, Side, Tree};

impl Checker<'_> {
    pub(super) fn join(&mut self, join: &Join, inputs: &[Tree]) -> Result<Rows> {
        let conditions = join.all_conditions();
        let mut side = |side: usize| {
            if join.gives_side(side) || !conditions.is_empty() {
                return self.rows(&inputs[side]);
            }
            // All that matters is whether it has a row.
            let rows = self.rows(without_limit(&inputs[side]))?;
            Ok(Rows { partial: Partial::default(), ..rows })
        };
        let mut sides = [side(0)?, side(1)?];
        if join.kind != JoinType::Inner {
            sides = [sides[0].clone().met()?, sides[1].clone().met()?];
        }
        let (equalities, roles) = (self.equalities(&conditions), Side::of(join.kind));
        let mut joined = Rows {
            name: sides[0].name.clone(),
            divisions: Default::default(),
            partial: partial_join(join, &sides)?,
            unrepeatable: sides[0].unrepeatable.or(sides[1].unrepeatable),
            is_for_own_rows: sides.iter().any(|side| side.is_for_own_rows),
        };
        for (at, reader) in READERS.into_iter().enumerate() {
            let [left, right] = sides.each_ref().map(|side| &side.divisions[at]);
            if let Some(whole) =
                (left.is_whole() != right.is_whole()).then_some(usize::from(right.is_whole()))
            {
                let Rows { name, unrepeatable, is_for_own_rows, .. } = &sides[whole];
                if roles[whole].preserved {
                    return Err(repeated(reader, name, "the preserved side of a join"));
                }
                if let (Some(operator), false) = (unrepeatable, is_for_own_rows) {
                    return Err(refusal(format!(
                        "each {reader} could get other rows from {operator} over {name}: make those a fragment"
                    )));
                }
            }
            joined.divisions[at] = match join.kind {
                JoinType::Inner => left.clone().times(right.clone()),
                kind => {
                    let constants = self.with_constants(&[]);
                    let paired = |nulls_match: bool| {
                        let pairs = equalities.iter().filter(|it| nulls_match || !it.nulls_match);
                        let pairs = pairs.flat_map(|it| [it.columns, (it.columns.1, it.columns.0)]);
                        let has = |side: usize, column| inputs[side].output.contains(&column);
                        let mut keys = Vec::from_iter(pairs.filter(|(a, b)| has(0, *a) && has(1, *b)));
                        keys.extend(constants.iter().map(|constant| (*constant, *constant)));
                        left.joined(right, Pairing { kind, keys: &keys, nulls_match })
                    };
                    paired(false)
                        .or_else(|| paired(true))
                        .ok_or_else(|| unmet(reader))?
                        .without_nulled(&constants)
                }
            };
        }
        if join.kind == JoinType::Inner {
            joined.equate(&equalities);
        }
        sides.into_iter().try_for_each(|side| self.test(side, &conditions).map(drop))?;
        self.test(joined, &conditions)
    }

    pub(super) fn union(&mut self, node: &Node) -> Result<Rows> {
        let same = Vec::from_iter(node.output.iter().map(|column| (*column, *column)));
        let mut arm = |input: &Tree| {
            let rows = self.rows(input)?.met()?;
            Ok(Rows { partial: rows.partial.renamed(input, &same, &self.columns)?, ..rows })
        };
        let mut all = arm(&node.inputs[0])?;
        for input in &node.inputs[1..] {
            let next = arm(input)?;
            for (at, reader) in READERS.into_iter().enumerate() {
                let whole = if all.divisions[at].is_whole() { &all.name } else { &next.name };
                let united = all.divisions[at].united(&next.divisions[at]);
                all.divisions[at] = united.ok_or_else(|| repeated(reader, whole, "an arm of a union"))?;
            }
            all.unrepeatable = all.unrepeatable.or(next.unrepeatable);
            all.partial = partial_union([all.partial, next.partial], node)?;
        }
        Ok(all)
    }
}

fn without_limit(node: &Node) -> &Node {
    match node.op {
        Op::Compute(_)
        | Op::Limit { skip: 0, fetch: Some(1..), .. }
        | Op::Sort { fetch: None | Some(1..), .. } => without_limit(&node.inputs[0]),
        _ => node,
    }
}

fn repeated(reader: &str, name: &str, role: &str) -> Error {
    refusal(format!(
        "every {reader} would repeat the rows of {name}, which it reads whole and which is {role}"
    ))
}

fn partial_join(join: &Join, sides: &[Rows; 2]) -> Result<Partial> {
    let (mut joined, roles) = (Partial::default(), Side::of(join.kind));
    for side in 0..2 {
        let (own, other) = (&sides[side].partial, &sides[1 - side]);
        let is_repeated = other.partial.pieces.is_some() && join.gives_side(1 - side);
        // The first rows of a join that keeps every row come from the first rows.
        let keeps_all = roles[side].keeps_unmatched && !roles[side].null_extended;
        let drops_matched = matches!(join.kind, JoinType::LeftAnti | JoinType::RightAnti);
        own.require(
            own.top.is_none() || keeps_all && !drops_matched && !is_repeated && own.pieces.is_none(),
        )?;
        if own.is_exact() || !join.gives_side(side) {
            continue;
        }
        joined.cause = own.cause.clone();
        joined.top = joined.top.or(own.top.clone());
        for (column, merge) in own.merges.iter() {
            joined.merges.set(column, if is_repeated { merge.repeated() } else { merge });
        }
        if let Some(pieces) = &own.pieces {
            let is_once = other.is_whole() && other.partial.is_exact() && !roles[side].null_extended;
            joined.pieces =
                Some(Pieces { once_by: pieces.once_by.clone().filter(|_| is_once), groups: None });
        }
    }
    Ok(joined)
}

fn partial_union(arms: [Partial; 2], node: &Node) -> Result<Partial> {
    let [one, other] = if arms[0].is_exact() { [&arms[1], &arms[0]] } else { [&arms[0], &arms[1]] };
    let mut united = one.clone();
    united.pieces = one.pieces.clone().or(other.pieces.clone());
    for column in &node.output {
        let [own, theirs] = [one, other].map(|arm| arm.merges.get(*column));
        // A row that is whole is its own only piece, and so is merged in any way.
        let is_whole = |arm: &Partial, merge: Merge| arm.pieces.is_none() && merge == Merge::Same;
        let merge = match (is_whole(one, own), is_whole(other, theirs)) {
            (true, _) => theirs,
            (_, true) => own,
            _ => own.united(theirs),
        };
        united.merges.set(*column, merge);
    }
    united.top = match (&one.top, &other.top) {
        (Some(own), Some(theirs)) if own.serves(theirs) => Some(theirs.clone()),
        (Some(own), Some(theirs)) if !theirs.serves(own) => return Err(one.unmerged()),
        (own, theirs) => own.clone().or(theirs.clone()),
    };
    // Two arms may have equal rows, which a merge of pieces would take for one.
    united.require(united.top.is_none() || united.pieces.is_none())?;
    Ok(united)
}

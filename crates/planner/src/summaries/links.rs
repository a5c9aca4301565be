//! Which of the scan's rows a changed row of another input can matter to: those with the same key.
//!
//! Invariant: every column that is followed here has the key's value or is NULL, and a NULL matches nothing.

use berth_types::JoinLink;

use super::Path;
use crate::tree::key_bitmaps::{block, has_key};
use crate::tree::{Aggregate, Col, Columns, Join, Node, Op, Phase};

impl Path<'_> {
    /// `first` is the first of the fragment's inputs that is read below the aggregate.
    pub fn links(&self, first: usize, columns: &Columns) -> Vec<JoinLink> {
        let scanned = self.scan.columns.iter().map(|(column, _)| *column).zip(0..);
        let mut keys = Vec::from_iter(scanned.filter(|(column, _)| columns.kind(*column).is_integer()));
        let (mut links, mut start) = (Vec::new(), first + self.position());
        for &(node, side) in &self.above {
            let in_scan = |column: Col| keys.iter().find(|(key, _)| *key == column).map(|(_, at)| *at);
            let copies: Vec<(Col, usize)> = match &node.op {
                Op::Compute(values) => values
                    .iter()
                    .filter_map(|(copy, value)| Some((*copy, in_scan(columns.unchanged(value)?)?)))
                    .collect(),
                Op::Join(join) => {
                    equalities(join).filter_map(|pair| Some((pair[1 - side], in_scan(pair[side])?))).collect()
                }
                _ => Vec::new(),
            };
            let copies = copies.into_iter().filter(|(copy, _)| columns.kind(*copy).is_integer());
            if let [left, _] = &node.inputs[..] {
                let on_left = left.leaves().len();
                start -= side * on_left;
                for (key, scan_column) in copies.clone() {
                    let found = sources(&node.inputs[1 - side], start + (1 - side) * on_left, key, columns);
                    links.extend(found.into_iter().map(|(input, column)| JoinLink {
                        input,
                        column,
                        scan_column,
                        bitmap: None,
                    }));
                }
                links.extend(to_bitmaps(node, side, start + (1 - side) * on_left, &keys));
            }
            keys.extend(copies);
        }
        links
    }
}

/// If `node` tests one of the scan's `keys` against the bitmaps that `input` has.
fn to_bitmaps(node: &Node, side: usize, input: usize, keys: &[(Col, usize)]) -> Option<JoinLink> {
    let (facts, sent) = (&node.inputs[side], &node.inputs[1 - side]);
    let (Op::Join(join), Op::Exchange { .. }) = (&node.op, &sent.op) else { return None };
    let Node {
        op: Op::Aggregate(Aggregate { phase: Phase::Final, sets: None, groups, calls, .. }),
        output,
        ..
    } = &*sent.inputs[0]
    else {
        return None;
    };
    let ([(bitmap, _)], [condition]) = (&calls[..], &join.conditions[..]) else { return None };
    let &(key, scan_column) = keys.iter().find(|(key, _)| *condition == has_key(*bitmap, *key))?;
    let is_block = |column: Col| {
        let computes =
            |node: &Node| matches!(&node.op, Op::Compute(values) if values.contains(&(column, block(key))));
        facts.operators().into_iter().any(computes)
    };
    let own_block = equalities(join).find(|pair| is_block(pair[side]))?[1 - side];
    let position = |column: &Col| output.iter().position(|own| own == column);
    let is_only_tested = !node.output.contains(bitmap) && join.keys.len() == 1;
    (is_only_tested && groups.contains(&own_block) && groups.iter().all(|group| output.contains(group)))
        .then_some(JoinLink {
            input,
            column: position(&own_block)?,
            scan_column,
            bitmap: Some(position(bitmap)?),
        })
}

/// Left and right.
fn equalities(join: &Join) -> impl Iterator<Item = [Col; 2]> {
    join.key_columns().into_iter().filter(|_| !join.nulls_match).map(Into::into)
}

/// The inputs, each with a position in its batches, whose rows bear only on the rows of `node` with that value of `key`.
fn sources(node: &Node, first: usize, key: Col, columns: &Columns) -> Vec<(usize, usize)> {
    let below = |key| sources(&node.inputs[0], first, key, columns);
    match &node.op {
        _ if !columns.kind(key).is_integer() => Vec::new(),
        Op::Scan(_) | Op::Exchange { .. } => {
            let position = node.op.columns(&node.inputs).iter().position(|column| *column == key);
            Vec::from_iter(position.map(|position| (first, position)))
        }
        Op::Filter(_) => below(key),
        Op::Compute(values) => match values.iter().find(|(column, _)| *column == key) {
            Some((_, value)) => columns.unchanged(value).map(below).unwrap_or_default(),
            None => below(key),
        },
        Op::Aggregate(aggregate) if aggregate.sets.is_none() && aggregate.groups.contains(&key) => below(key),
        Op::Join(join)
            if let Some(side) = node.inputs.iter().position(|input| input.output.contains(&key)) =>
        {
            let firsts = [first, first + node.inputs[0].leaves().len()];
            let partner =
                equalities(join).find(|pair| pair[side] == key).map(|pair| (1 - side, pair[1 - side]));
            let both = std::iter::once((side, key)).chain(partner);
            both.flat_map(|(side, key)| sources(&node.inputs[side], firsts[side], key, columns)).collect()
        }
        _ => Vec::new(),
    }
}

//! Moves conditions further down than DataFusion could, once they are plain.

use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::conditions::{plain, without_implied};
use super::evaluate::rejects_nulls;
use super::{Rewriter, computed, time, written_out};
use crate::options::Pass;
use crate::prune;
use crate::rollups::hazards::{may_fail, may_overflow};
use crate::tree::barrier::is_leakproof;
use crate::tree::{Col, ColSet, Join, Node, Op, Side, Tree};

impl Rewriter<'_> {
    /// `None` if it is best as it is.
    pub(super) fn filter(&mut self, conditions: &[Expr], input: &Tree) -> Option<Tree> {
        if conditions.iter().any(Expr::is_volatile) {
            return None;
        }
        if let Some(ranked) = self.first_ranks(conditions, input) {
            return Some(Node::new(Op::Filter(conditions.to_vec()), vec![ranked]));
        }
        let is_done = |condition: &Expr| {
            plain(condition, self.columns) == [condition.clone()] && !time::has_clock(condition, self.columns)
        };
        if !self.options.runs(Pass::PlainConditions)
            || matches!(input.op, Op::Scan(_)) && conditions.iter().all(is_done)
        {
            return None;
        }
        Some(self.filtered(input, conditions.to_vec()))
    }

    pub(super) fn join(&mut self, join: &Join, inputs: &[Tree]) -> Option<Tree> {
        let is_never_null = |value: &Expr| {
            self.columns
                .unchanged(value)
                .is_some_and(|column| inputs.iter().any(|side| side.is_never_null(column)))
        };
        // Only the keys of `=` become filters on the other side.
        let strict = |condition| match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right })
                if is_never_null(&left) || is_never_null(&right) =>
            {
                Expr::eq(*left, *right)
            }
            other => other,
        };
        let old = join.all_conditions();
        let new: Vec<Expr> = old.iter().flat_map(|condition| plain(condition, self.columns)).collect();
        let stricter: Vec<Expr> = new.iter().cloned().map(strict).collect();
        if new == old && stricter == old || !self.options.runs(Pass::PlainConditions) {
            return None;
        }
        // A join has keys of one kind.
        let joins = [new, stricter].map(|all| Join::new(join.kind, join.mark, all, &inputs[0], &inputs[1]));
        Some(Node::new(Op::Join(joins.into_iter().max_by_key(|join| join.keys.len())?), inputs.to_vec()))
    }

    /// The rows of `input` that pass `conditions`, none of which is volatile.
    pub(super) fn filtered(&mut self, input: &Tree, conditions: Vec<Expr>) -> Tree {
        if conditions.is_empty() {
            return input.clone();
        }
        let mut conditions =
            without_implied(conditions.iter().flat_map(|it| plain(it, self.columns)).collect());
        let output = input.output.iter().copied().collect();
        let below = match &input.op {
            Op::Scan(_) => return self.filtered_scan(input, conditions).keep(&output),
            Op::Filter(earlier)
                if matches!(input.inputs[0].op, Op::Scan(_)) && input.op.is_repeatable(self.columns) =>
            {
                return self
                    .filtered_scan(&input.inputs[0], [earlier.clone(), conditions].concat())
                    .keep(&output);
            }
            Op::Compute(_) => self.through_values(input, &mut conditions),
            Op::Barrier | Op::Guard(_) => {
                if let [ranges] = &mut time::as_ranges(conditions.clone(), self.columns)[..] {
                    conditions = std::mem::take(ranges);
                }
                let early = conditions.extract_if(.., |it| is_leakproof(it, self.columns)).collect();
                let rows = self.sunk(&input.inputs[0], early);
                self.over(input.op.clone(), vec![rows])
            }
            Op::Join(join) if input.op.is_repeatable(self.columns) => {
                self.through_join(join, input, &mut conditions)
            }
            _ => input.clone(),
        };
        let below = below.keep(&output);
        if conditions.is_empty() { below } else { Node::new(Op::Filter(conditions), vec![below]) }
    }

    /// The same for leakproof conditions below a barrier, where DataFusion has not moved them at all.
    fn sunk(&mut self, input: &Tree, mut conditions: Vec<Expr>) -> Tree {
        let passed: ColSet = match &input.op {
            _ if conditions.is_empty() || !input.op.is_repeatable(self.columns) => ColSet::new(),
            Op::Aggregate(aggregate) if aggregate.sets.is_none() => {
                aggregate.groups.iter().copied().collect()
            }
            Op::Window(window) => window.partition.iter().copied().collect(),
            Op::Filter(_) if matches!(input.inputs[0].op, Op::Scan(_)) => ColSet::new(),
            Op::Filter(_) | Op::Compute(_) | Op::Union | Op::Join(_) | Op::Sort { fetch: None, .. } => {
                input.output.iter().copied().collect()
            }
            _ => ColSet::new(),
        };
        let mut early = vec![Vec::new(); input.inputs.len()];
        conditions.retain(|condition| {
            let (used, moved) = (Col::used_by([condition]), written_out(condition, computed(input).0));
            let takes = |at: &usize| match &input.op {
                Op::Join(join) if !join.gives_side(*at) || Side::of(join.kind)[*at].null_extended => false,
                _ => input.inputs[*at].has(&Col::used_by([&moved])),
            };
            // A long one could double with each step.
            let may_go = !used.is_empty()
                && used.is_subset(&passed)
                && (moved == *condition || is_simple(&moved) && is_leakproof(&moved, self.columns));
            let takers = Vec::from_iter((0..early.len()).filter(|at| may_go && takes(at)));
            takers.iter().for_each(|at| early[*at].push(moved.clone()));
            takers.is_empty()
        });
        if early.iter().all(Vec::is_empty) {
            return self.filtered(input, conditions);
        }
        let inputs = Vec::from_iter(input.inputs.iter().zip(early).map(|(below, own)| self.sunk(below, own)));
        let rebuilt = match (&input.op, &inputs[..]) {
            (Op::Join(join), [left, right]) => {
                prune::join(join.clone(), [left.clone(), right.clone()], self.columns)
            }
            _ => Node::new(input.op.clone(), inputs),
        };
        self.filtered(&rebuilt.keep(&input.output.iter().copied().collect()), conditions)
    }

    fn filtered_scan(&mut self, scan: &Tree, conditions: Vec<Expr>) -> Tree {
        let arms = time::as_ranges(conditions, self.columns).into_iter();
        let mut arms =
            Vec::from_iter(arms.map(|conditions| prune::filter(scan.clone(), conditions, self.columns)));
        if arms.len() == 1 { arms.remove(0) } else { Node::new(Op::Union, arms) }
    }

    /// DataFusion computes what two conditions share before both, where no scan can use it. Leaves those that stay above.
    fn through_values(&mut self, input: &Tree, conditions: &mut Vec<Expr>) -> Tree {
        let (values @ [_, ..], below) = computed(input) else { return input.clone() };
        let mut early = Vec::new();
        conditions.retain(|condition| {
            let (whole, used) = (written_out(condition, values), Col::used_by([condition]));
            let mut read = values.iter().filter(|(column, _)| used.contains(column));
            let is_cheap = read.all(|(column, value)| {
                *self.columns.kind(*column) == DataType::Boolean && is_simple(value)
                    || self.columns.unchanged(value).is_some()
            });
            let is_total = self.is_total(&whole, below);
            let goes = is_total && (is_cheap || plain(&whole, self.columns).iter().all(is_simple))
                || below.is_scan() && time::is_range(&whole, self.columns);
            early.extend(goes.then_some(whole));
            !goes
        });
        Node::compute(self.filtered(below, early), values.to_vec())
    }

    /// Leaves the conditions that stay above.
    fn through_join(&mut self, join: &Join, node: &Node, conditions: &mut Vec<Expr>) -> Tree {
        let may_change = join.conditions.iter().all(|condition| self.is_total(condition, node));
        let is_extended = [0, 1].map(|side| {
            Side::of(join.kind)[side].null_extended
                && !(may_change
                    && conditions.iter().any(|condition| self.needs_match(condition, &node.inputs[side])))
        });
        let kind = match is_extended {
            _ if !join.kind.is_outer() => join.kind,
            [false, false] => JoinType::Inner,
            [false, true] => JoinType::Left,
            [true, false] => JoinType::Right,
            [true, true] => JoinType::Full,
        };
        let sides = [0, 1].map(|side| {
            let input = &node.inputs[side];
            let goes = |condition: &mut Expr| {
                join.gives_side(side)
                    && !is_extended[side]
                    && input.has(&Col::used_by([&*condition]))
                    && self.is_total(condition, input)
            };
            let own = conditions.extract_if(.., goes).collect();
            self.filtered(input, own)
        });
        let (has_changed, join) = (kind != join.kind, Join { kind, ..join.clone() });
        let joined = match sides.iter().zip(&node.inputs).all(|(new, old)| Tree::ptr_eq(new, old)) {
            true => Node::new(Op::Join(join), sides.into()),
            false => prune::join(join, sides, self.columns),
        };
        // A filter right above an inner join would be moved into its sides, and see rows that are in no pair.
        match has_changed && !conditions.iter().all(|condition| self.is_total(condition, node)) {
            true => Node::new(Op::Compute(Vec::new()), vec![joined]),
            false => joined,
        }
    }

    /// Whether no row passes that has NULL for all the columns of `side`.
    fn needs_match(&self, condition: &Expr, side: &Node) -> bool {
        match condition {
            _ if side.has(&Col::used_by([condition])) => rejects_nulls(condition, self.columns),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And => self.needs_match(left, side) || self.needs_match(right, side),
                Operator::Or => self.needs_match(left, side) && self.needs_match(right, side),
                _ => {
                    let is_null = |operand: &Expr| {
                        side.has(&Col::used_by([operand]))
                            && rejects_nulls(&operand.clone().is_not_null(), self.columns)
                    };
                    op.returns_null_on_null() && (is_null(left) || is_null(right))
                }
            },
            _ => false,
        }
    }

    pub(super) fn is_total(&self, value: &Expr, input: &Node) -> bool {
        !may_fail(value, self.columns) && !may_overflow(value, &input.estimate, self.columns)
    }
}

/// Whether it only compares columns with constants, so that to compute it twice costs next to nothing.
fn is_simple(condition: &Expr) -> bool {
    use crate::tree::conditions::{comparison, membership};
    match condition {
        Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
            is_simple(&both.left) && is_simple(&both.right)
        }
        Expr::IsNull(subject) | Expr::IsNotNull(subject) => Col::of(subject).is_some(),
        _ => {
            let subject =
                comparison(condition).map(|test| test.0).or(membership(condition).map(|test| test.0));
            subject.is_some_and(|subject| match subject {
                Expr::Cast(cast) => Col::of(&cast.expr).is_some(),
                other => Col::of(other).is_some(),
            })
        }
    }
}

//! The cheapest order of some inner joins, counting the exchanges that each order needs.
//!
//! A *relation* is one input of the joins. A *class* is a set of columns that the conditions make equal, so
//! `a.k = b.k AND b.k = c.k` also lets `a` join `c`.
//!
//! The search is dynamic programming over subsets: the best tree for a set of relations is the cheapest join of the
//! best trees of two halves, and may be bushy.
//!
//! ```text
//!  best{a, b, c} = the cheapest of   best{a, b} ⋈ c,   best{a, c} ⋈ b,   best{b, c} ⋈ a
//! ```
//!
//! With more than nine relations, the cheapest pairs are first joined greedily until nine trees are left. Cross
//! joins, other than with a single row or within one side of an equality, are tried only if nothing else connects the relations.
//!
//! Only one tree is kept for each set, whatever its distribution. So it can miss a dearer subtree that would have
//! saved an exchange above.

use std::rc::Rc;

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Operator};

use super::cost::Volume;
use super::{Distributor, Placed};
use crate::tree::distribution::Pairing;
use crate::tree::estimate::{Estimate, KeyPair, Values, matches, selectivity};
use crate::tree::{Col, ColSet, Distribution};

/// Trying every division of every subset takes 3^n steps. More relations are first joined greedily.
const SEARCHED_EXHAUSTIVELY_MAX: usize = 9;

/// A set of relations, one bit each.
type Set = u32;

pub struct Problem<'a> {
    relations: &'a [Placed],
    classes: Vec<Vec<Member>>,
    conditions: Vec<Condition>,
    carried: Vec<Carried>,
}

/// A column, or one of a class. Rows have it from when one of its `sources` is joined until all its `readers` are.
struct Carried {
    sources: Set,
    /// `None` if it is read above the joins.
    readers: Option<Set>,
    bytes: f64,
}

struct Condition {
    /// The relations that it needs.
    set: Set,
    selectivity: f64,
    /// Those of each side, if it is an equality such as `b.day = a.day - c.n`. It is a key of a join that parts them.
    sides: Option<[Set; 2]>,
}

/// One of a class of columns that must all be equal.
struct Member {
    relation: Set,
    column: Col,
    values: Values,
}

pub struct Order {
    pub tree: JoinTree,
    pub rows: f64,
    set: Set,
    row_bytes: f64,
    distribution: Distribution,
    cost: f64,
}

pub enum JoinTree {
    Relation(usize),
    Join { sides: [Rc<Order>; 2], keys: Vec<(Col, Col)>, conditions: Vec<usize> },
}

impl<'a> Problem<'a> {
    pub fn new(
        relations: &'a [Placed],
        classes: &[Vec<Col>],
        conditions: &[Expr],
        needed: &ColSet,
    ) -> Problem<'a> {
        let home = |column: Col| {
            relations
                .iter()
                .position(|relation| relation.tree.output.contains(&column))
                .expect("some relation has it")
        };
        let member = |column: &Col| {
            let home = home(*column);
            Member {
                relation: 1 << home,
                column: *column,
                values: relations[home].tree.estimate.column(*column),
            }
        };
        let all = Estimate::beside(relations.iter().map(|relation| &relation.tree.estimate));
        let set =
            |expr: &Expr| Col::used_by([expr]).into_iter().fold(0, |set, column| set | 1 << home(column));
        let condition = |condition: &Expr| {
            let sides = match condition {
                Expr::BinaryExpr(test) if test.op == Operator::Eq => {
                    Some([set(&test.left), set(&test.right)])
                }
                _ => None,
            };
            let sides = sides.filter(|[left, right]| *left != 0 && *right != 0 && left & right == 0);
            Condition { set: set(condition), selectivity: selectivity(condition, &all), sides }
        };
        let read = Vec::from_iter(conditions.iter().map(|it| (Col::used_by([it]), set(it))));
        let carried = |equal: &[Col]| {
            let sources = equal.iter().fold(0, |set, column| set | 1 << home(*column));
            let readers = read.iter().filter(|(used, _)| equal.iter().any(|column| used.contains(column)));
            let readers = readers.fold(sources, |all, (_, set)| all | set);
            let is_needed = equal.iter().any(|column| needed.contains(column));
            Carried {
                sources,
                readers: (!is_needed).then_some(readers),
                bytes: member(&equal[0]).values.bytes,
            }
        };
        let keys = ColSet::from_iter(classes.iter().flatten().copied());
        let others =
            relations.iter().flat_map(|relation| &relation.tree.output).filter(|it| !keys.contains(it));
        Problem {
            relations,
            carried: classes
                .iter()
                .map(Vec::as_slice)
                .chain(others.map(std::slice::from_ref))
                .map(carried)
                .collect(),
            classes: classes.iter().map(|class| class.iter().map(member).collect()).collect(),
            conditions: conditions.iter().map(condition).collect(),
        }
    }

    fn row_bytes(&self, set: Set) -> f64 {
        let is_there = |it: &&Carried| it.sources & set != 0 && it.readers.is_none_or(|all| all & !set != 0);
        self.carried.iter().filter(is_there).map(|column| column.bytes).sum::<f64>().max(1.0)
    }

    fn classes_between(&self, a: Set, b: Set) -> impl Iterator<Item = &Vec<Member>> {
        let touches = |class: &[Member], set: Set| class.iter().any(|member| member.relation & set != 0);
        self.classes.iter().filter(move |class| touches(class, a) && touches(class, b))
    }

    fn conditions_between(&self, a: Set, b: Set) -> impl Iterator<Item = usize> {
        let is_new = move |set: Set| set & !(a | b) == 0 && set & a != 0 && set & b != 0;
        (0..self.conditions.len()).filter(move |index| is_new(self.conditions[*index].set))
    }

    /// A single row, as from a scalar subquery, may be joined to anything. So may the relations of one side of a key.
    fn is_linked(&self, a: &Order, b: &Order) -> bool {
        let is_scalar =
            |side: &Order| side.rows <= 1.0 && self.classes_between(side.set, !side.set).next().is_none();
        self.classes_between(a.set, b.set).next().is_some()
            || self.conditions_between(a.set, b.set).next().is_some()
            || self
                .conditions
                .iter()
                .flat_map(|it| it.sides)
                .flatten()
                .any(|side| (a.set | b.set) & !side == 0)
            || is_scalar(a)
            || is_scalar(b)
    }

    /// The column that stands for `class` on one side. It is from the relation with the most links to the
    /// other side, so that keys of several columns are seen for what they are.
    fn key(&self, class: &[Member], side: &Order, other: &Order) -> (Col, Values) {
        let members = || class.iter().filter(|member| member.relation & side.set != 0);
        let chosen = members().max_by_key(|member| self.classes_between(member.relation, other.set).count());
        let chosen = chosen.expect("the class touches this side");
        let distinct = members().map(|member| member.values.distinct).fold(side.rows, f64::min);
        (chosen.column, Values { distinct, ..chosen.values })
    }
}

impl Order {
    fn volume(&self) -> Volume<'_> {
        Volume { distribution: &self.distribution, rows: self.rows, row_bytes: self.row_bytes }
    }
}

impl Distributor<'_> {
    pub(super) fn best_order(&self, problem: &Problem) -> Rc<Order> {
        let single = |(index, relation): (usize, &Placed)| {
            let Volume { distribution, rows, row_bytes } = relation.volume();
            Rc::new(Order {
                tree: JoinTree::Relation(index),
                rows,
                set: 1 << index,
                row_bytes,
                distribution: distribution.clone(),
                cost: 0.0,
            })
        };
        let mut parts: Vec<Rc<Order>> = problem.relations.iter().enumerate().map(single).collect();
        while parts.len() > SEARCHED_EXHAUSTIVELY_MAX {
            let pairs = || {
                (0..parts.len())
                    .flat_map(|a| (0..a).map(move |b| (a, b)))
                    .map(|(a, b)| [&parts[a], &parts[b]])
            };
            let any_linked = pairs().any(|[a, b]| problem.is_linked(a, b));
            let joined = pairs()
                .filter(|[a, b]| !any_linked || problem.is_linked(a, b))
                .map(|pair| self.pair(problem, pair, None));
            let best = joined.min_by(|a, b| a.cost.total_cmp(&b.cost)).expect("there are several parts");
            parts.retain(|part| part.set & best.set == 0);
            parts.push(Rc::new(best));
        }
        let best = self.exhaustive(problem, &parts, false).or_else(|| self.exhaustive(problem, &parts, true));
        best.expect("cross joins reach every relation")
    }

    fn exhaustive(&self, problem: &Problem, parts: &[Rc<Order>], may_cross: bool) -> Option<Rc<Order>> {
        let mut best: Vec<Option<Rc<Order>>> = vec![None; 1 << parts.len()];
        for subset in 1..best.len() {
            if subset.is_power_of_two() {
                best[subset] = Some(parts[subset.ilog2() as usize].clone());
                continue;
            }
            let mut left = (subset - 1) & subset;
            while left > subset ^ left {
                if let (Some(a), Some(b)) = (&best[left], &best[subset ^ left])
                    && best[subset].as_ref().is_none_or(|known| a.cost + b.cost < known.cost)
                    && (may_cross || problem.is_linked(a, b))
                {
                    // One count of rows for each set, or the search would seek out the worst guess.
                    let joined = self.pair(problem, [a, b], best[subset].as_ref().map(|known| known.rows));
                    if best[subset].as_ref().is_none_or(|known| joined.cost < known.cost) {
                        best[subset] = Some(Rc::new(joined));
                    }
                }
                left = (left - 1) & subset;
            }
        }
        best.pop().flatten()
    }

    fn pair(&self, problem: &Problem, [a, b]: [&Rc<Order>; 2], rows: Option<f64>) -> Order {
        let (keys, values): (Vec<(Col, Col)>, Vec<KeyPair>) = problem
            .classes_between(a.set, b.set)
            .map(|class| (problem.key(class, a, b), problem.key(class, b, a)))
            .map(|(left, right)| ((left.0, right.0), (left.1, right.1)))
            .unzip();
        let conditions: Vec<usize> = problem.conditions_between(a.set, b.set).collect();
        let is_key = |condition: &&Condition| {
            let is_parted = |left: Set, right: Set| left & !a.set == 0 && right & !b.set == 0;
            condition.sides.is_some_and(|[left, right]| is_parted(left, right) || is_parted(right, left))
        };
        let (wide_keys, others): (Vec<_>, Vec<_>) =
            conditions.iter().map(|index| &problem.conditions[*index]).partition(is_key);
        let [matching, passing] =
            [wide_keys, others].map(|all| all.iter().map(|it| it.selectivity).product::<f64>());
        let candidates = a.rows * b.rows * matches(&values) * matching;
        let rows = rows.unwrap_or((candidates * passing).clamp(1.0, 1e30));
        let volumes = [a.volume(), b.volume()];
        let exchanges = self
            .choose_exchanges(Pairing { kind: JoinType::Inner, keys: &keys, nulls_match: false }, volumes);
        let row_bytes = problem.row_bytes(a.set | b.set);
        let tried = if conditions.is_empty() { rows } else { rows.max(candidates) };
        let work = self
            .costs
            .join(volumes, Volume { distribution: &exchanges.distribution, rows: tried, row_bytes });
        let repeats =
            if exchanges.distribution == Distribution::Replicated { self.costs.most_runs() } else { 1.0 };
        Order {
            tree: JoinTree::Join { sides: [a.clone(), b.clone()], keys, conditions },
            rows,
            set: a.set | b.set,
            row_bytes,
            distribution: exchanges.distribution,
            cost: a.cost + b.cost + exchanges.cost + work * repeats,
        }
    }
}

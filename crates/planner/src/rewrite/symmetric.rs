//! [Symmetric aggregates](super::digests), by which BI tools sum each row of a join's repeated side once, without their digests.
//!
//! | If | Each id's value is taken |
//! |---|---|
//! | no group has an id twice | as it comes |
//! | only outer joins repeat them, and no group needs those | from the rows without those joins |
//! | otherwise | from a group for each id, which is made in its bucket |

use berth_sql::functions::number::arithmetic::Arithmetic;
use berth_sql::functions::number::casts::TO_NUMERIC;
use berth_types::NUMERIC;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Case, Expr, when};

use super::digests::{Id, arguments, id_and_value};
use super::single_rows::without_repeats;
use super::{Rewriter, computed, without_unread_values, written_out};
use crate::levels::Levels;
use crate::options::Pass;
use crate::rollups::rollup::Function;
use crate::tree::{Aggregate, Col, ColSet, Node, Op, Side, Tree};

/// What a row's digests and their two sets take.
const DIGESTED_ROW_NS: f64 = 150.0;
/// Fewer are grouped by their ids in the time that a second aggregate takes to set up.
const SEPARATE_ROWS_MIN: f64 = 50_000.0;
/// Of computations below the aggregate, whose values are written out.
const LAYERS_MAX: usize = 5;

/// A call that takes each id once. The id determines the argument, but for rows in which that is NULL.
struct Once {
    id: Col,
    function: Function,
    argument: Expr,
    result: Col,
}

/// An aggregate's input.
struct Rows<'a> {
    /// The highest first.
    layers: Vec<&'a [(Col, Expr)]>,
    below: &'a Tree,
}

impl Rows<'_> {
    fn of(input: &Tree) -> Rows<'_> {
        let layers = std::iter::successors(Some(computed(input)), |(_, below)| Some(computed(below)));
        let layers = Vec::from_iter(layers.take(LAYERS_MAX));
        Rows {
            below: layers[LAYERS_MAX - 1].1,
            layers: layers.into_iter().map(|(values, _)| values).collect(),
        }
    }

    fn written_out(&self, value: &Expr) -> Expr {
        self.layers.iter().fold(value.clone(), |value, values| written_out(&value, values))
    }

    /// With the columns of all the layers.
    fn whole(&self) -> Tree {
        self.layers.iter().rfold(self.below.clone(), |rows, values| Node::compute(rows, values.to_vec()))
    }
}

impl Rewriter<'_> {
    /// If `tree` only computes, filters and sorts over an aggregate with such sums, and reads nothing of them but differences.
    pub(super) fn without_digests(&mut self, tree: &Tree, needed: &ColSet) -> Option<Tree> {
        let is_step = |node: &&Tree| {
            matches!(node.op, Op::Compute(_) | Op::Filter(_) | Op::Sort { .. } | Op::Limit { .. })
        };
        let steps =
            Vec::from_iter(std::iter::successors(Some(tree), |node| node.inputs.first()).take_while(is_step));
        let node = &steps.last()?.inputs[0];
        let Op::Aggregate(aggregate @ Aggregate { sets: None, .. }) = &node.op else { return None };
        let is_summed = |(_, call): &(Col, Expr)| call_of(call, "sum_of_distinct").is_some();
        let is_volatile = |(_, call): &(Col, Expr)| call.is_volatile();
        if !self.options.runs(Pass::SymmetricSums)
            || !aggregate.calls.iter().any(is_summed)
            || aggregate.calls.iter().any(is_volatile)
        {
            return None;
        }
        let (rows, mut claims) = (Rows::of(&node.inputs[0]), Vec::new());
        let (mut onces, mut results, mut ops, mut used) =
            (Vec::new(), Vec::new(), Vec::new(), needed.clone());
        let mut replaced = |part: Expr| {
            let sum = |operand: &Expr| {
                let (_, call) =
                    aggregate.calls.iter().find(|(column, _)| Col::of(operand) == Some(*column))?;
                call_of(call, "sum_of_distinct")
            };
            let Some([left, right]) = arguments(&part, "-") else { return Ok(Transformed::no(part)) };
            let Some(once) =
                sum(left).zip(sum(right)).and_then(|sums| self.summed_once(sums, &rows, &mut claims))
            else {
                return Ok(Transformed::no(part));
            };
            let same = onces.iter().position(|it: &Once| (it.id, &it.argument) == (once.id, &once.argument));
            let at = same.unwrap_or_else(|| {
                let numeric = match *self.columns.kind(once.result) {
                    NUMERIC => once.result.expr(),
                    _ => TO_NUMERIC.call(vec![once.result.expr()]),
                };
                results.push((self.columns.add("sum", &NUMERIC), numeric));
                onces.push(once);
                onces.len() - 1
            });
            Ok(Transformed::yes(results[at].0.expr()))
        };
        for step in &steps {
            let mut op = step.op.clone();
            let read = without_unread_values(&mut op, &used);
            let values: Vec<&mut Expr> = match &mut op {
                Op::Compute(values) => values.iter_mut().map(|(_, value)| value).collect(),
                Op::Filter(conditions) => conditions.iter_mut().collect(),
                _ => {
                    used.extend(read);
                    Vec::new()
                }
            };
            for value in values {
                *value = value.clone().transform_down(&mut replaced).data().ok()?;
                used.extend(Col::used_by([&*value]));
            }
            ops.push(op);
        }
        let mut rest = aggregate.clone();
        rest.calls.retain(|(column, _)| used.contains(column));
        let (input, saved_ns) = (rows.whole(), DIGESTED_ROW_NS * rows.below.rows());
        if onces.is_empty()
            || rest.calls.iter().any(is_summed)
            || !input.is_repeatable(self.columns)
            || !self.assumptions.accept(claims, saved_ns)
        {
            return None;
        }
        rest.calls.retain(|(result, call)| {
            let once =
                self.counted_once(call, *result, &rows).filter(|it| onces.iter().any(|sum| sum.id == it.id));
            once.map(|once| onces.push(once)).is_none()
        });
        // Or a numeric would be made for each id.
        let (rest, input, sums) = self.sums_of_decimals(&rest, &input).unwrap_or((rest, input, Vec::new()));
        let totals = Node::compute(self.with_each_id_once(rest, onces, &input), [results, sums].concat());
        Some(ops.into_iter().rfold(totals, |below, op| Node::new(op, vec![below])))
    }

    /// The call that the difference of two sums comes to.
    fn summed_once(
        &mut self,
        (left, right): (&AggregateFunctionParams, &AggregateFunctionParams),
        rows: &Rows,
        claims: &mut Vec<crate::Claim>,
    ) -> Option<Once> {
        let [with_value, digest] = [left, right].map(|sum| rows.written_out(&sum.args[0]));
        let (id, terms) =
            id_and_value(&with_value, &digest, self.columns).filter(|_| left.filter == right.filter)?;
        let numeric = |term: &Expr| match self.columns.kind_of(term)? {
            NUMERIC => Some(term.clone()),
            kind => kind.is_decimal().then(|| TO_NUMERIC.call(vec![term.clone()])),
        };
        let terms = terms.into_iter().map(numeric).collect::<Option<Vec<_>>>()?;
        let value = terms.into_iter().reduce(|sum, term| Arithmetic::Add.call(vec![sum, term]))?;
        // A filtered measure has the id's condition around its value too.
        let chosen = value.transform_up(|part| match part {
            Expr::Case(Case { expr: None, ref when_then_expr, .. })
                if Some(&*when_then_expr[0].0) == id.only_if.as_ref() =>
            {
                Ok(Transformed::yes(*when_then_expr[0].1.clone()))
            }
            other => Ok(Transformed::no(other)),
        });
        // A NULL would leave its digest in the difference.
        let value =
            chosen.data().ok().filter(|it| rows.below.is_there_with(it, Some(id.column), self.columns))?;
        claims.extend(rows.below.determined_if(
            id.column,
            &Col::used_by([&value]),
            self.columns,
            self.assumptions,
        )?);
        let value = self.as_decimal(&value).unwrap_or(value);
        let has_id = (!rows.below.is_there_with(&id.column.expr(), None, self.columns))
            .then(|| id.column.expr().is_not_null());
        let filter = left.filter.as_deref().map(|filter| rows.written_out(filter));
        let argument = only_where(filter, only_where(id.only_if.into_iter().chain(has_id), value)?)?;
        let result = self.columns.add_for(&Function::Sum.call(argument.clone())).ok()?;
        Some(Once { id: id.column, function: Function::Sum, argument, result })
    }

    fn counted_once(&self, call: &Expr, result: Col, rows: &Rows) -> Option<Once> {
        let count = call_of(call, "count").filter(|count| count.distinct)?;
        let counted = rows.written_out(&count.args[0]);
        let id = Id::of(&counted, self.columns)?.column;
        let argument = only_where(count.filter.as_deref().map(|filter| rows.written_out(filter)), counted)?;
        Some(Once { id, function: Function::Count, argument, result })
    }

    /// The aggregate, with the results of `onces` beside those of its own calls.
    fn with_each_id_once(&mut self, aggregate: Aggregate, onces: Vec<Once>, input: &Tree) -> Tree {
        let Aggregate { groups, calls: mut plain, .. } = aggregate;
        let grouped =
            |calls, rows| Node::new(Op::Aggregate(Aggregate::new(groups.clone(), calls)), vec![rows]);
        let (mut parts, saved_ns) = (Vec::new(), super::single_rows::GROUPED_ROW_NS * input.rows());
        for id in ColSet::from_iter(onces.iter().map(|once| once.id)) {
            let own = Vec::from_iter(onces.iter().filter(|once| once.id == id));
            let calls =
                Vec::from_iter(own.iter().map(|it| (it.result, it.function.call(it.argument.clone()))));
            let known: ColSet = groups.iter().copied().chain([id]).collect();
            let alone = without_repeats(
                input,
                &(&known | &Col::used_by(own.iter().map(|it| &it.argument))),
                self.columns,
            );
            let may_part = plain.is_empty() || input.rows() >= SEPARATE_ROWS_MIN || self.is_forced;
            if self.is_unique_by(input, &known, saved_ns) {
                plain.extend(calls);
            } else if may_part && self.is_unique_by(&alone, &known, saved_ns) {
                parts.push(grouped(calls, alone));
            } else {
                let mut levels = Levels::default();
                let mut is_added = |(column, call): &(Col, Expr)| {
                    matches!(call, Expr::AggregateFunction(own) if !own.params.distinct && own.params.order_by.is_empty())
                        && levels.add(*column, call, None, self.columns).is_some()
                };
                if plain.iter().all(&mut is_added) {
                    plain.clear()
                } else {
                    levels = Levels::default()
                }
                let (rows, same_id) = self.partner_of(input, id).unwrap_or((input.clone(), id));
                for Once { function, argument, result, .. } in own {
                    let value = match Col::of(argument) == Some(same_id) {
                        true => same_id,
                        false => {
                            self.columns.holding(Function::Max.call(argument.clone()), &mut levels.below)
                        }
                    };
                    levels.above.push((*result, function.call(value.expr())));
                }
                let finer =
                    groups.iter().copied().chain(Some(same_id).filter(|id| !groups.contains(id))).collect();
                let by_id = Aggregate::new(finer, levels.below);
                parts.push(Node::compute(
                    grouped(levels.above, Node::new(Op::Aggregate(by_id), vec![rows])),
                    levels.results,
                ));
            }
        }
        parts.extend((!plain.is_empty()).then(|| grouped(plain, input.clone())));
        let all = parts.into_iter().reduce(|all, part| Node::side_by_side(all, part, &groups, self.columns));
        all.expect("it has an id")
    }

    /// `input` with a column that a join has found equal to `id` wherever that is not NULL, if it is better to group by.
    ///
    /// NULLs are in every bucket, and a summary goes by the ids of the table that has the window.
    fn partner_of(&self, input: &Tree, id: Col) -> Option<(Tree, Col)> {
        let lineage = input.lineage(id, self.columns);
        let has_window = matches!(&lineage.last()?.0.op, Op::Scan(scan)
            if scan.ranges.iter().any(|range| scan.state.table.columns[range.column].kind.arrow().is_temporal()));
        lineage.iter().find_map(|(node, id)| {
            let Op::Join(join) = &node.op else { return None };
            let pair = join.key_columns().into_iter().map(<[Col; 2]>::from).find(|pair| pair.contains(id))?;
            let (side, sides) = (usize::from(pair[1] == *id), Side::of(join.kind));
            let is_better = !sides[1 - side].null_extended && (sides[side].null_extended || !has_window);
            Some((input.with_column(pair[1 - side]).filter(|_| is_better)?, pair[1 - side]))
        })
    }
}

/// If it is a call of this aggregate function, with one argument.
fn call_of<'a>(call: &'a Expr, function: &str) -> Option<&'a AggregateFunctionParams> {
    let Expr::AggregateFunction(call) = call else { return None };
    (call.func.name() == function && call.params.args.len() == 1).then_some(&call.params)
}

fn only_where(conditions: impl IntoIterator<Item = Expr>, value: Expr) -> Option<Expr> {
    match conjunction(conditions) {
        Some(condition) => when(condition, value).end().ok(),
        None => Some(value),
    }
}

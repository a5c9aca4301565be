//! Windows whose partitions are few and large. Each is computed in [ranges](super::ranges), and then corrected by the
//! totals of the other ranges.
//!
//! | Call | Its value |
//! |---|---|
//! | `row_number`, `rank` | that in the range, plus the rows before the range |
//! | `dense_rank` | that in the range, plus the last ranks of the ranges before |
//! | `ntile`, `percent_rank` | from the row's number or rank, and the partition's size |
//! | `count`, `sum`, `min`, `max` from the first row up to this one | that in the range, merged with those before |
//! | the same over the whole partition | all ranges' merged |
//!
//! Any other call needs rows of its neighbours, and keeps each partition in one run. A window that has only
//! aggregates of whole partitions needs no order: it becomes a join to those aggregates.

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{Expr, WindowFrameBound, WindowFunctionDefinition, cast, lit};

use super::ranges::{Over, choose, count_rows, ranking};
use super::{Distributor, Placed};
use crate::tree::{Aggregate, Col, Node, Op, Tree, Window};

/// Each call may add four levels to the plan, whose depth is bounded.
const CALLS_MAX: usize = 16;

enum Method {
    Rank,
    DenseRank,
    PercentRank,
    Tiles(i64),
    /// The aggregate for a range's total, the function that merges totals, and the ranges whose totals count.
    Merged(Expr, &'static str, Over),
}

impl Distributor<'_> {
    /// None unless it pays, and is possible. `input` was placed from `tree`.
    pub(super) fn window_by_ranges(
        &mut self,
        window: &Window,
        tree: &Tree,
        input: &Placed,
    ) -> Option<Placed> {
        if window.calls.len() > CALLS_MAX
            || !self.needs_ranges(input, input.tree.rows(), &window.partition, &window.order)
        {
            return None;
        }
        let method = |(column, call): &(Col, Expr)| Method::of(call, self.columns.kind(*column));
        let methods: Vec<Method> = window.calls.iter().map(method).collect::<Option<_>>()?;
        let ranged = self.ranged(tree, input.clone(), &window.partition, &window.order);

        let count = self.columns.add("count", &DataType::Int64);
        let (mut for_totals, mut aggregates, mut own_totals) =
            (Vec::new(), vec![(count, count_rows())], Vec::new());
        for method in &methods {
            let aggregate = match method {
                Method::Merged(aggregate, ..) => Some(aggregate.clone()),
                Method::DenseRank => {
                    let rank = self.add_for(&ranking("dense_rank"));
                    for_totals.push((rank, ranking("dense_rank")));
                    Some(SESSION.aggregate_functions()["max"].call(vec![integer(rank)]))
                }
                _ => None,
            };
            let total = aggregate.map(|aggregate| (self.add_for(&aggregate), aggregate));
            own_totals.push(total.as_ref().map_or(count, |(total, _)| *total));
            aggregates.extend(total);
        }
        let mut totals = self.totals(&ranged, ranged.windowed(for_totals), aggregates);

        let (mut in_range, mut values) = (Vec::new(), Vec::new());
        for (((column, call), method), total) in window.calls.iter().zip(methods).zip(own_totals) {
            let call = match method {
                Method::PercentRank => ranking("rank"),
                Method::Tiles(_) => ranking("row_number"),
                _ => call.clone(),
            };
            let local = self.add_for(&call);
            let mut counted = |over| self.counted(&mut totals, total, over).expr();
            let value = match method {
                Method::Rank | Method::DenseRank | Method::Merged(_, "count", Over::Earlier) => {
                    integer(local) + counted(Over::Earlier)
                }
                Method::PercentRank => fraction(integer(local) + counted(Over::Earlier), counted(Over::All)),
                Method::Tiles(tiles) => {
                    tile(integer(local) + counted(Over::Earlier), counted(Over::All), tiles)
                }
                Method::Merged(_, "count", Over::All) => counted(Over::All),
                Method::Merged(_, function, Over::All) => {
                    self.merged(&mut totals, function, total, Over::All).expr()
                }
                Method::Merged(_, function, Over::Earlier) => {
                    let before = self.merged(&mut totals, function, total, Over::Earlier);
                    merge(function, [before, local], self.columns.kind(*column))
                }
            };
            in_range.extend(Col::used_by([&value]).contains(&local).then_some((local, call)));
            values.push((*column, cast(value, self.columns.kind(*column).clone())));
        }
        let used = Col::used_by(values.iter().map(|(_, value)| value));
        let rows = self.with_totals(&ranged, ranged.windowed(in_range), totals, &used);
        Some(self.compute(rows, &values))
    }

    /// The same rows as a join to the aggregates of whole partitions, if those are all that the window computes.
    pub(super) fn window_as_join(&mut self, window: &Window, input: &Tree) -> Option<Tree> {
        let groups = input.estimate.groups(&window.partition);
        // Both sides must see the same rows, and nothing above may rely on their order.
        if !self.has_large_groups(input.rows(), groups)
            || !input.is_repeatable(self.columns)
            || is_sorted(input)
        {
            return None;
        }
        let whole = |(column, call): &(Col, Expr)| {
            let Expr::WindowFunction(call) = call else { return None };
            let frame = &call.params.window_frame;
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            let is_narrow = self.columns.kind(*column).is_primitive();
            Some((*column, aggregate_of(call).filter(|_| is_whole && is_narrow && window.order.is_empty())?))
        };
        let calls = window.calls.iter().map(whole).collect::<Option<_>>()?;
        let mut groups = window.partition.clone();
        groups.sort_unstable();
        groups.dedup();
        let totals = Node::new(Op::Aggregate(Aggregate::new(groups.clone(), calls)), vec![input.clone()]);
        Some(Node::side_by_side(input.clone(), totals, &groups, self.columns))
    }
}

impl Method {
    fn of(call: &Expr, kind: &DataType) -> Option<Method> {
        let Expr::WindowFunction(call) = call else { return None };
        let frame = &call.params.window_frame;
        let function = match (call.fun.name(), &call.params.args[..]) {
            ("row_number" | "rank", _) => return Some(Method::Rank),
            ("dense_rank", _) => return Some(Method::DenseRank),
            ("percent_rank", _) => return Some(Method::PercentRank),
            ("ntile", [Expr::Literal(tiles, _)]) => {
                let Ok(ScalarValue::Int64(Some(tiles @ 1..))) = tiles.cast_to(&DataType::Int64) else {
                    return None;
                };
                return Some(Method::Tiles(tiles));
            }
            ("count", _) => "count",
            ("sum", _) if kind.is_numeric() || *kind == berth_types::NUMERIC => "sum",
            ("min", _) if kind.is_primitive() && has_exact_order(kind) => "min",
            ("max", _) if kind.is_primitive() && has_exact_order(kind) => "max",
            _ => return None,
        };
        let over = match &frame.end_bound {
            _ if !frame.start_bound.is_unbounded() || call.params.distinct => return None,
            WindowFrameBound::CurrentRow => Over::Earlier,
            end => end.is_unbounded().then_some(Over::All)?,
        };
        Some(Method::Merged(aggregate_of(call)?, function, over))
    }
}

/// The call as an aggregate, if it is one and can be evaluated twice.
fn aggregate_of(call: &WindowFunction) -> Option<Expr> {
    let (WindowFunctionDefinition::AggregateUDF(function), params) = (&call.fun, &call.params) else {
        return None;
    };
    let (arguments, filter) = (params.args.clone(), params.filter.clone());
    let call = AggregateFunction::new_udf(
        function.clone(),
        arguments,
        params.distinct,
        filter,
        vec![],
        params.null_treatment,
    );
    Some(Expr::AggregateFunction(call)).filter(|call| !call.is_volatile())
}

fn has_exact_order(kind: &DataType) -> bool {
    super::ranges::has_ranges(kind) && !kind.is_floating()
}

fn is_sorted(tree: &Node) -> bool {
    match tree.op {
        Op::Filter(_) | Op::Compute(_) => is_sorted(&tree.inputs[0]),
        _ => matches!(tree.op, Op::Sort { .. }),
    }
}

fn integer(column: Col) -> Expr {
    cast(column.expr(), DataType::Int64)
}

fn fraction(rank: Expr, rows: Expr) -> Expr {
    let others = choose(rows.clone().gt(lit(1i64)), rows - lit(1i64), lit(1i64));
    cast(rank - lit(1i64), DataType::Float64) / cast(others, DataType::Float64)
}

/// The first `rows % tiles` tiles have one row more than the rest.
fn tile(number: Expr, rows: Expr, tiles: i64) -> Expr {
    let (position, size, larger) = (number - lit(1i64), rows.clone() / lit(tiles), rows % lit(tiles));
    let in_larger = larger.clone() * (size.clone() + lit(1i64));
    let among_larger = position.clone() / (size.clone() + lit(1i64));
    let among_rest = (position.clone() - larger) / choose(size.clone().gt(lit(0i64)), size, lit(1i64));
    choose(position.lt(in_larger), among_larger, among_rest) + lit(1i64)
}

/// As the aggregate `function` would, which passes over NULLs.
fn merge(function: &str, columns: [Col; 2], kind: &DataType) -> Expr {
    let [a, b] = columns.map(|column| cast(column.expr(), kind.clone()));
    let both = match function {
        "sum" => cast(SESSION.scalar_functions()["+"].call(vec![a.clone(), b.clone()]), kind.clone()),
        "min" => choose(a.clone().lt(b.clone()), a.clone(), b.clone()),
        _ => choose(a.clone().gt(b.clone()), a.clone(), b.clone()),
    };
    choose(a.clone().is_null(), b.clone(), choose(b.is_null(), a, both))
}

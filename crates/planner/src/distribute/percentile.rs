//! Exact percentiles without a list of each group's values.
//!
//! The dialect writes a percentile as a function of `array_agg`. Numbers and times are counted by value instead, in
//! one pass. That leaves large groups of many different values. Only one or two of those decide a percentile, and
//! their positions follow from the group's size. So those items are [picked out](super::positions),
//! and the same function is applied to them alone:
//!
//! ```text
//!  percentile_cont(0.25) of 1 2 4 8 16 32    lies at position 1.25
//!  percentile_cont(0.25) of   2 4            is the same
//! ```
//!
//! The mode of a large group is likewise picked out, from an aggregate that counts each value.

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use berth_sql::functions::aggregate::counts_by_value::{COUNTS_BY_VALUE, INTERPOLATE, PERCENTILE, can_count};
use berth_sql::functions::datetime::intervals::{INTERVAL, SPAN};
use berth_sql::functions::keys::{CANONICAL, ORDER_KEY, has_order_key, has_parts, is_told_apart};
use berth_sql::functions::text::print::AS_TEXT;
use berth_sql::session::SESSION;
use berth_types::Textual;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, ExprFunctionExt, Operator, binary_expr, cast, lit};

use super::bins::{Histograms, in_order, uncast};
use super::positions::Positioned;
use super::ranges::{choose, key_has_ranges};
use super::selection::Selection;
use super::{Distributor, Placed};
use crate::long_runs::is_long_series;
use crate::options::Summaries;
use crate::tree::{Aggregate, Col, ColSet, Join, Node, Op, SortKey, Tree};

/// However large a group is, so many different values are merged in less time than reading its rows again takes.
const COUNTED_VALUES_MAX: f64 = 20_000.0;

/// From so many rows in all, and in a group, a second pass and its further stages take less than sorting the values.
const BINNED_ROWS_MIN: f64 = 200_000.0;
const BINNED_GROUP_ROWS_MIN: f64 = 10_000.0;
/// And from one in so many of the rows that are read.
const READ_FOR_EACH_BINNED_MAX: f64 = 12.0;

/// One call of a percentile function on a list.
#[derive(Clone, Copy)]
struct Percentile {
    list: Col,
    is_descending: bool,
    /// It is the most common value, and has no fraction.
    is_mode: bool,
    fraction: f64,
    interpolates: bool,
    /// For the items that decide it, and the fraction that it is of those.
    items: Col,
    part: Col,
}

type Counted = (Col, Expr, Vec<(Col, Expr)>);

impl Distributor<'_> {
    /// `values` over `input`, if that is an aggregate with lists that serve only percentiles.
    pub(super) fn percentiles(
        &mut self,
        values: &[(Col, Expr)],
        input: &Tree,
        needed: &ColSet,
    ) -> Option<Placed> {
        let Op::Aggregate(aggregate) = &input.op else { return None };
        let are_few = |list: &AggregateFunction| {
            let read = Vec::from_iter(Col::used_by(&list.params.args));
            self.columns.kind_of(&list.params.args[0]).is_some_and(|kind| can_count(&kind))
                && read.iter().map(|it| input.inputs[0].estimate.column(*it).domain).product::<f64>()
                    <= COUNTED_VALUES_MAX
        };
        let is_mode =
            |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if call.name() == "array_mode"));
        let prefers_counts = !self.options.always_split
            && !values.iter().any(|(_, value)| value.exists(is_mode).unwrap_or(true))
            && aggregate.calls.iter().filter_map(|(_, call)| self.listed(call)).all(are_few);
        let by_ranges = if prefers_counts { None } else { self.percentiles_by_ranges(values, input, needed) };
        by_ranges.or_else(|| self.percentiles_by_counts(values, aggregate.clone(), input, needed))
    }

    /// `tree` with its percentiles taken right above their aggregate, if a HAVING, a LIMIT or the like stands between.
    pub(super) fn percentiles_first(&mut self, tree: &Tree) -> Option<Tree> {
        let passes_lists = |node: &&Tree| {
            matches!(
                node.op,
                Op::Compute(_) | Op::Filter(_) | Op::Window(_) | Op::Sort { .. } | Op::Limit { .. }
            )
        };
        let chain = || std::iter::successors(Some(tree), |node| passes_lists(node).then(|| &node.inputs[0]));
        let input = chain().last().filter(|_| !self.options.for_export)?;
        let Op::Aggregate(aggregate) = &input.op else { return None };
        let is_list = |(_, call): &&(Col, Expr)| self.listed(call).is_some();
        let lists: ColSet = aggregate.calls.iter().filter(is_list).map(|(column, _)| *column).collect();
        let above = (!lists.is_empty()).then(|| chain().take_while(passes_lists))?;
        let mut above = Vec::from_iter(above.map(|node| node.op.clone()));
        let (mut taken, mut has_moved) = (Vec::<(Col, Expr)>::new(), false);
        for (height, op) in above.iter_mut().rev().enumerate() {
            let (exprs, is_in_place) = match op {
                Op::Compute(values) => {
                    (Vec::from_iter(values.iter_mut().map(|(_, value)| value)), height == 0)
                }
                Op::Filter(conditions) => (conditions.iter_mut().collect(), false),
                _ => continue,
            };
            let mut take = |part: Expr| match &part {
                Expr::ScalarFunction(call)
                    if ["array_percentile_cont", "array_percentile_disc", "array_mode"]
                        .contains(&call.name())
                        && Col::of(&call.args[0]).is_some_and(|list| lists.contains(&list))
                        && call.args[1..].iter().all(|it| it.as_literal().is_some())
                        && let Ok(column) = self.columns.add_for(&part) =>
                {
                    has_moved |= !is_in_place;
                    taken.push((column, part));
                    Ok(Transformed::yes(column.expr()))
                }
                _ => Ok(Transformed::no(part)),
            };
            for expr in exprs {
                *expr = expr.clone().transform_up(&mut take).data().ok()?;
            }
        }
        let first = has_moved.then(|| Node::compute(input.clone(), taken))?;
        Some(above.into_iter().rfold(first, |rows, op| Node::new(op, vec![rows])))
    }

    fn percentiles_by_counts(
        &mut self,
        values: &[(Col, Expr)],
        mut aggregate: Aggregate,
        input: &Tree,
        needed: &ColSet,
    ) -> Option<Placed> {
        let mut counted = None::<Vec<(Col, Expr)>>;
        for (column, call) in aggregate.calls.iter_mut() {
            let list = self.listed(call).filter(|_| !needed.contains(column) && !self.options.for_export);
            if let Some((counts, own, values)) =
                list.and_then(|list| self.on_counts(counted.as_deref().unwrap_or(values), *column, list))
            {
                (*column, *call, counted) = (counts, own, Some(values));
            }
        }
        let values = counted?;
        let used = needed | &Col::used_by(values.iter().map(|(_, value)| value));
        let placed = self.place(&Node::new(Op::Aggregate(aggregate), input.inputs.clone()), &used, &[]);
        Some(self.compute(placed, &values))
    }

    /// A column and a call that count what `list` collects in `column`, and `values` in terms of those.
    fn on_counts(
        &mut self,
        values: &[(Col, Expr)],
        column: Col,
        list: &AggregateFunction,
    ) -> Option<Counted> {
        let mut list = AggregateFunction { func: COUNTS_BY_VALUE.clone(), ..list.clone() };
        let mut kind = self.columns.kind_of(&list.params.args[0]).filter(can_count)?;
        // Integers and decimals are counted faster than the floats that `percentile_cont` makes of them.
        let exact = uncast(&list.params.args[0]);
        let picks = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarFunction(call) if call.name() == "array_percentile_disc"))
        };
        if kind == DataType::Float64
            && let Some(own) = self.columns.kind_of(exact).filter(|own| own.is_numeric() && can_count(own))
            && !values.iter().any(|(_, value)| value.exists(picks).unwrap_or(true))
        {
            (list.params.args, kind) = (vec![exact.clone()], own);
        }
        let (counts, null) =
            (self.columns.add("counts", &DataType::Binary), lit(ScalarValue::try_from(kind).ok()?));
        let replace = |part: Expr| {
            let Expr::ScalarFunction(call) = &part else { return Ok(Transformed::no(part)) };
            let function = match call.name() {
                _ if call.args.first().and_then(Col::of) != Some(column) => return Ok(Transformed::no(part)),
                "array_percentile_cont" => INTERPOLATE,
                "array_percentile_disc" => PERCENTILE,
                _ => return Ok(Transformed::no(part)),
            };
            Ok(Transformed::yes(function.call(vec![
                counts.expr(),
                call.args[1].clone(),
                call.args[2].clone(),
                null.clone(),
            ])))
        };
        let values =
            values.iter().map(|(own, value)| Some((*own, value.clone().transform_up(replace).data().ok()?)));
        let values = values.collect::<Option<Vec<_>>>()?;
        let is_still_used = Col::used_by(values.iter().map(|(_, value)| value)).contains(&column);
        (!is_still_used).then_some((counts, Expr::AggregateFunction(list), values))
    }

    /// `values` over `input`, if that is an aggregate of large groups whose lists serve only percentiles.
    fn percentiles_by_ranges(
        &mut self,
        values: &[(Col, Expr)],
        input: &Tree,
        needed: &ColSet,
    ) -> Option<Placed> {
        let Op::Aggregate(aggregate @ Aggregate { groups, sets: None, .. }) = &input.op else { return None };
        let rows = &input.inputs[0];
        let is_list = |(_, call): &&(Col, Expr)| self.listed(call).is_some();
        let lists: ColSet = aggregate.calls.iter().filter(is_list).map(|(column, _)| *column).collect();
        if lists.is_empty() {
            return None;
        }
        // No estimate knows the length of a series.
        let (series, others): (Vec<_>, Vec<_>) = rows.nodes().into_iter().partition(|it| is_long_series(it));
        let count = if series.is_empty() { rows.rows() } else { f64::INFINITY };
        let is_large = self.has_large_groups(count, input.rows());
        if !(is_large || self.may_pay_to_bin(count, input.rows()))
            || !groups.iter().all(|group| key_has_ranges(self.columns.kind(*group)))
            || !(rows.is_repeatable(self.columns)
                || others.iter().all(|it| it.op.is_repeatable(self.columns)))
        {
            return None;
        }
        let mut percentiles = Vec::new();
        let value = |(column, value): &(Col, Expr)| (*column, self.on_items(value, &lists, &mut percentiles));
        let values: Vec<_> = values.iter().map(value).collect();
        let used = needed | &Col::used_by(values.iter().map(|(_, value)| value));
        if percentiles.is_empty() || !used.is_disjoint(&lists) {
            return None;
        }
        let source =
            |percentile: &Percentile| (percentile.list, percentile.is_descending, percentile.is_mode);
        percentiles.sort_by_key(source);
        let (mut first_pass, mut each) = (aggregate.clone(), Vec::new());
        for same in percentiles.chunk_by(|a, b| source(a) == source(b)) {
            let list = self.listed(&aggregate.calls.iter().find(|(column, _)| *column == same[0].list)?.1)?;
            let argument = &list.params.args[0];
            let options = SortOptions { descending: same[0].is_descending, nulls_first: false };
            let bins = self.bins_for(argument, rows).filter(|_| !same[0].is_mode && series.is_empty());
            let bins = bins.map(|bin| move |value| in_order(bin(value), None, options)).map(|bin| {
                let (column, mut call) = self.histogram(bin(argument.clone()));
                if let Expr::AggregateFunction(call) = &mut call {
                    call.params.filter = list.params.filter.clone();
                }
                first_pass.calls.push((column, call));
                (column, bin)
            });
            (is_large || bins.is_some()).then(|| each.push((same, list, bins)))?;
        }
        // This also has the groups whose values are all NULL.
        let histograms = each.iter().filter_map(|(.., bins)| Some(bins.as_ref()?.0));
        let first_pass = Node::new(Op::Aggregate(first_pass), vec![rows.clone()]);
        let used = &used | &groups.iter().copied().collect();
        let first_pass = self.place(&first_pass, &(&used | &histograms.collect()), &[]);
        if !is_large && !self.passes_often_enough(&first_pass.tree, count) {
            return None;
        }
        let mut all = first_pass.clone().keep(&used);
        for (same, list, bins) in each {
            let histograms = |value: Col| {
                let ((column, bin), argument) = (bins?, &list.params.args[0]);
                Some((first_pass.clone(), column, [bin(value.expr()), bin(argument.clone())]))
            };
            let picked = self.picked(same, list, groups, rows, histograms);
            let copies: Vec<_> =
                groups.iter().map(|group| (self.columns.add_copy(*group), group.expr())).collect();
            let is_same = |(copy, group): &(Col, Expr)| {
                binary_expr(group.clone(), Operator::IsNotDistinctFrom, copy.expr())
            };
            let own = same.iter().flat_map(|percentile| [percentile.items, percentile.part]);
            let own: ColSet = own.chain(copies.iter().map(|(copy, _)| *copy)).collect();
            let picked = self.compute(picked, &copies).keep(&own);
            let join = Join::new(
                JoinType::Left,
                None,
                copies.iter().map(is_same).collect(),
                &all.tree,
                &picked.tree,
            );
            let kept = &own | &all.tree.output.iter().copied().collect();
            all = self.join(join, [all, picked], &kept);
        }
        Some(self.compute(all, &values))
    }

    fn may_pay_to_bin(&self, rows: f64, groups: f64) -> bool {
        let are_many = rows >= BINNED_ROWS_MIN.max(groups * BINNED_GROUP_ROWS_MIN);
        !self.options.for_export
            && !self.in_place
            && (are_many || self.options.summaries() == Summaries::Always)
    }

    /// Whether so many `rows` are enough of those that a placed tree reads.
    fn passes_often_enough(&self, tree: &Node, rows: f64) -> bool {
        let read = |node: &Node| match &node.op {
            Op::Scan(scan) => scan.rows_read(),
            Op::Files(_) => f64::INFINITY,
            _ => 0.0,
        };
        tree.nodes().into_iter().map(read).sum::<f64>() <= READ_FOR_EACH_BINNED_MAX * rows
            || self.options.summaries() == Summaries::Always
    }

    /// A call that collects numbers or the like, in no order.
    fn listed<'e>(&self, call: &'e Expr) -> Option<&'e AggregateFunction> {
        let Expr::AggregateFunction(list @ AggregateFunction { func, params }) = call else { return None };
        let is_plain = func.name() == "array_agg" && !params.distinct && params.order_by.is_empty();
        let kind = self.columns.kind_of(params.args.first().filter(|_| is_plain && !call.is_volatile())?)?;
        let key = self.columns.kind_of(&order_key(params.args[0].clone(), &kind))?;
        (key_has_ranges(&key) && !has_parts(&kind)).then_some(list)
    }

    /// `value` with each percentile of one of `lists` taken from its deciding items instead, and added to `found`.
    fn on_items(&mut self, value: &Expr, lists: &ColSet, found: &mut Vec<Percentile>) -> Expr {
        let replaced = value.clone().transform_up(|part| {
            if let Expr::ScalarFunction(call) = &part
                && let name @ ("array_percentile_cont" | "array_percentile_disc" | "array_mode") = call.name()
                && let [list, direction, rest @ ..] = &call.args[..]
                && let Expr::Literal(ScalarValue::Float64(Some(fraction)), _) =
                    rest.first().unwrap_or(&lit(0f64))
                && let Expr::Literal(ScalarValue::Boolean(Some(is_descending)), _) = *direction
                && let Some(list) = Col::of(list).filter(|list| lists.contains(list))
                && (0.0..=1.0).contains(fraction)
            {
                let (items, part) =
                    (self.columns.add_copy(list), self.columns.add("part", &DataType::Float64));
                let interpolates = name == "array_percentile_cont";
                found.push(Percentile {
                    list,
                    is_descending,
                    is_mode: name == "array_mode",
                    fraction: *fraction,
                    interpolates,
                    items,
                    part,
                });
                let arguments = [items.expr(), direction.clone(), part.expr()];
                return Ok(Transformed::yes(call.func.call(arguments[..call.args.len()].to_vec())));
            }
            Ok(Transformed::no(part))
        });
        replaced.data().expect("the rewriter cannot fail")
    }

    /// The items and parts of `percentiles`, which share a `list` and its order, for each group that has a value.
    fn picked(
        &mut self,
        percentiles: &[Percentile],
        list: &AggregateFunction,
        groups: &[Col],
        rows: &Tree,
        histograms: impl FnOnce(Col) -> Option<(Placed, Col, [Expr; 2])>,
    ) -> Placed {
        let (argument, filter) = (&list.params.args[0], list.params.filter.as_deref());
        let value = self.add_for(argument);
        let filtered = filter
            .map_or(rows.clone(), |filter| Node::new(Op::Filter(vec![filter.clone()]), vec![rows.clone()]));
        let values = Node::compute(filtered, vec![(value, argument.clone())]);
        let values = Node::new(Op::Filter(vec![value.expr().is_not_null()]), vec![values]);
        let mut keys = Vec::new();
        let key = self.columns.holding(order_key(value.expr(), self.columns.kind(value)), &mut keys);
        let values = Node::compute(values, keys);
        if percentiles[0].is_mode {
            return self.most_common(percentiles, groups, (key, value), values);
        }
        let placed = self.place(&values, &groups.iter().copied().chain([key, value]).collect(), &[]);
        let options = SortOptions { descending: percentiles[0].is_descending, nulls_first: false };
        let spans = &|size: Expr| percentiles.iter().map(|percentile| percentile.span(&size)).collect();
        let estimated_rows = 2.0 * percentiles.len() as f64 * rows.estimate.groups(groups);
        let wanted = Selection { groups, order: &[SortKey { column: key, options }], spans, estimated_rows };
        // It is computed for rows that filters and joins will drop.
        let is_plain = Col::of(uncast(argument)).is_some_and(|it| self.columns.kind(it).is_numeric());
        let never_fails =
            is_plain && (Col::of(argument).is_some() || *self.columns.kind(value) == DataType::Float64);
        let histograms = histograms(value).map(|(rows, column, [bin, early])| Histograms {
            rows,
            column,
            early_bin: if never_fails { early } else { bin.clone() },
            bin,
        });
        let Positioned { rows: items, position, size } =
            self.at_positions(&values, placed, histograms, &wanted);

        let calls = percentiles.iter().flat_map(|percentile| {
            let ((first, end), place) = (percentile.span(&size.expr()), percentile.place(&size.expr()));
            let is_item = position.expr().gt_eq(first).and(position.expr().lt(end));
            let items =
                list.func.call(vec![value.expr()]).filter(is_item).build().expect("it is an aggregate");
            let part = place.clone() - cast(floor(place), DataType::Float64);
            [
                (percentile.items, items),
                (percentile.part, SESSION.aggregate_functions()["max"].call(vec![part])),
            ]
        });
        let aggregate = Op::Aggregate(Aggregate::new(groups.to_vec(), calls.collect()));
        let used = groups.iter().copied().chain([value, position, size]).collect();
        self.gather(items.keep(&used)).then(aggregate)
    }

    /// The same for `modes`, of `rows` that have a value and its [`order_key`].
    fn most_common(
        &mut self,
        modes: &[Percentile],
        groups: &[Col],
        (key, value): (Col, Col),
        rows: Tree,
    ) -> Placed {
        let call = |name: &str, argument| SESSION.aggregate_functions()[name].call(vec![argument]);
        let (count, shown) = (self.columns.add("count", &DataType::Int64), self.columns.add_copy(value));
        let kind = self.columns.kind(value);
        let one =
            call(if key_has_ranges(kind) || *kind == INTERVAL { "min" } else { "first_value" }, value.expr());
        let calls = vec![(count, call("count", lit(1i64))), (shown, one)];
        let counts = Node::new(Op::Aggregate(Aggregate::new([groups, &[key]].concat(), calls)), vec![rows]);

        let order = vec![count.expr().sort(false, false), key.expr().sort(!modes[0].is_descending, false)];
        let first = call("first_value", shown.expr()).order_by(order).build().expect("it is an aggregate");
        let mode = self.columns.add_copy(value);
        let found =
            Node::new(Op::Aggregate(Aggregate::new(groups.to_vec(), vec![(mode, first)])), vec![counts]);
        let list = SESSION.scalar_functions()["make_array"].call(vec![mode.expr()]);
        let values = modes.iter().flat_map(|each| [(each.items, list.clone()), (each.part, lit(0f64))]);
        let found = Node::compute(found, values.collect());
        self.place(&found, &found.output.iter().copied().collect(), &[])
    }
}

/// What is ordered as `value` is, and is the same for all that are equal.
fn order_key(value: Expr, kind: &DataType) -> Expr {
    match kind {
        &INTERVAL => cast(SPAN.call(vec![value]), DataType::Int64),
        DataType::Time64(_) => cast(value, DataType::Int64),
        // Their hexadecimal digits are in their order.
        _ if [Textual::Uuid.arrow(), Textual::Bytea.arrow()].contains(kind) => AS_TEXT.call(vec![value]),
        _ if has_order_key(kind) => ORDER_KEY.call(vec![value]),
        _ if is_told_apart(kind) => CANONICAL.call(vec![value]),
        _ => value,
    }
}

impl Percentile {
    /// Where it lies among `size` values, by the very arithmetic of the function that it stands for.
    fn place(&self, size: &Expr) -> Expr {
        let steps = if self.interpolates { size.clone() - lit(1i64) } else { size.clone() };
        lit(self.fraction) * cast(steps, DataType::Float64)
    }

    /// The position of its first item, and that after its last.
    fn span(&self, size: &Expr) -> (Expr, Expr) {
        let (place, below) = (self.place(size), floor(self.place(size)));
        let is_whole = place.eq(cast(below.clone(), DataType::Float64));
        let above = choose(is_whole, below.clone(), below.clone() + lit(1i64));
        if self.interpolates {
            return (below, above + lit(1i64));
        }
        let end = choose(above.clone().gt(lit(0i64)), above, lit(1i64));
        (end.clone() - lit(1i64), end)
    }
}

/// Of a number that is not negative. Arrow's cast drops the fraction.
fn floor(number: Expr) -> Expr {
    cast(number, DataType::Int64)
}

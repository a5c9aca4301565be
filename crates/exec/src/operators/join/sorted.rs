//! The sorted lookup, for a join whose condition bounds a value of one side by values of the other: a range join, or
//! what an ASOF JOIN is planned as.
//!
//! Each such [`Bound`] gives a build row a *rank* and a probe row a *limit*, and holds only where the rank is at most
//! the limit. The rows of each of the hash table's slots are sorted by the first bound's rank, so that a binary search
//! finds those that pass it. Among them, a tree of minima leads to those that also pass the second.
//!
//! ```text
//!  since <= 25 AND until > 25
//!
//!  since    0   10   20 │ 30   40        the search ends here
//!  until   99   20   30 │ 40   50        the tree gives the third row, and then the first
//! ```
//!
//! So a probe row costs a logarithm for each of its pairs, however the intervals overlap, and whichever side has them.
//!
//! Invariant: the lookup only narrows the candidates. Keys and the whole condition are still tested for each.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use berth_columns::Chunk;
use berth_sql::functions::with_one_nan;
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::Result;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq, Or};
use datafusion::physical_expr::expressions::{BinaryExpr, IsNullExpr};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;

use super::columns::{BUILD, Columns, PROBE};
use super::keys::{is_whole, whole_numbers};
use super::table::{JoinTable, Pairs, ProbeCursor, ROWS_BETWEEN_PAUSES};
use crate::operators::{Expr, evaluate};
use crate::quantum::pause;

/// Testing so few rows of a key one by one costs less than sorting them. That is for the key of the average row...
const UNSORTED_CHAIN_MEAN_MAX: usize = 8;
/// ...and this for any, since all the probe rows may have it.
const UNSORTED_CHAIN_MAX: usize = 48;
/// A node of the tree has 8 children, which fill a cache line.
const FAN_OUT_BITS: usize = 3;
/// The rank of a row that is of no more use, which is above every limit.
const REMOVED: i64 = i64::MAX;
const BYTES_FOR_EACH_ROW: usize = 64;

/// `build < probe` or the like, perhaps with `OR build IS NULL`. Arrays are for the build side and the probe side.
pub(super) struct Bound {
    operands: [Expr; 2],
    null_passes: [bool; 2],
    build_is_less: bool,
    is_strict: bool,
    kind: DataType,
}

pub(super) struct Sorted<'a> {
    columns: &'a Columns,
    scales: Vec<Scale<'a>>,
    /// Where each slot's rows begin, and where the last one's end.
    starts: Vec<u32>,
    /// The build rows, each after its first rank.
    rows: Vec<(i64, u32)>,
    /// Their second ranks, and then level by level the least of each eight.
    minima: Vec<Vec<i64>>,
}

/// For each row of a probe batch, where its slot begins and its second limit. Its cursor has where the rest ends.
pub(super) struct Limits(Vec<(u32, i64)>);

/// Turns a bound's operands into ranks and limits.
struct Scale<'a> {
    bound: &'a Bound,
    /// The build side's values and their order, unless they are whole numbers.
    values: Option<(RowConverter, Rows, Vec<u32>)>,
}

impl Bound {
    /// At most two, and best the two ends of one interval.
    pub fn all(condition: &Option<(Expr, Columns)>) -> Vec<Bound> {
        let Some((condition, columns)) = condition else { return Vec::new() };
        let mut all = Vec::from_iter(
            crate::operators::fast_paths::conjuncts(condition)
                .into_iter()
                .filter_map(|it| Bound::of(it, columns)),
        );
        let merit = |&(a, b): &(usize, usize)| {
            let (a, b) = (&all[a], &all[b]);
            let shares_operand = a.operands.iter().zip(&b.operands).any(|(a, b)| a == b);
            std::cmp::Reverse((a.build_is_less != b.build_is_less, shares_operand))
        };
        match (0..all.len()).flat_map(|b| (0..b).map(move |a| (a, b))).min_by_key(merit) {
            Some((a, b)) => vec![all.swap_remove(b), all.swap_remove(a)],
            None => all,
        }
    }

    fn of(test: &Expr, columns: &Columns) -> Option<Bound> {
        let binary = test.downcast_ref::<BinaryExpr>().filter(|_| !is_volatile(test))?;
        let (left, right) = (binary.left(), binary.right());
        if *binary.op() == Or {
            return [(left, right), (right, left)].into_iter().find_map(|(comparison, is_null)| {
                let open = is_null.downcast_ref::<IsNullExpr>()?.arg();
                let mut bound = Bound::of(comparison, columns)?;
                bound.null_passes[bound.operands.iter().position(|operand| operand == open)?] = true;
                Some(bound)
            });
        }
        let side_of = |operand| {
            let mut sides = collect_columns(operand).into_iter().map(|it| columns.sources[it.index()].0);
            sides.next().filter(|first| sides.all(|side| side == *first))
        };
        let (operands, operator) = match (side_of(left)?, side_of(right)?) {
            (BUILD, PROBE) => ([left, right], *binary.op()),
            (PROBE, BUILD) => ([right, left], binary.op().swap()?),
            _ => return None,
        };
        let [kind, other] = operands.map(|operand| operand.data_type(&columns.schema).ok());
        let is_ordered = matches!(operator, Lt | LtEq | Gt | GtEq) && kind == other;
        Some(Bound {
            kind: kind.filter(|kind| is_ordered && !kind.is_nested())?,
            operands: operands.map(Expr::clone),
            null_passes: [false; 2],
            build_is_less: matches!(operator, Lt | LtEq),
            is_strict: matches!(operator, Lt | Gt),
        })
    }

    /// At most what the lookup takes for so many build rows, of so many bytes.
    pub fn bytes(bounds: &[Bound], rows: usize, bytes: usize) -> usize {
        let copies = bounds.iter().filter(|bound| !is_whole(&bound.kind)).count();
        bounds.len().min(1) * rows * BYTES_FOR_EACH_ROW + copies * 2 * bytes
    }

    /// `None` if the operand fails for some row. That may be one that is in no pair, so it is for the condition to say.
    fn values(&self, side: usize, rows: &Chunk, columns: &Columns) -> Option<ArrayRef> {
        let rows = columns.of_side(side, rows.rows, |at| rows.columns[at].to_arrow()).ok()?;
        let values = evaluate(&self.operands[side], &rows).ok()?;
        Some(with_one_nan(normalize_float_zero(&values)))
    }
}

impl<'a> Scale<'a> {
    async fn new(bound: &'a Bound, build: &ArrayRef) -> Result<Scale<'a>> {
        if is_whole(&bound.kind) {
            return Ok(Scale { bound, values: None });
        }
        let converter = RowConverter::new(vec![SortField::new(build.data_type().clone())])?;
        let values = converter.convert_columns(std::slice::from_ref(build))?;
        let mut order = Vec::from_iter(0..build.len() as u32);
        sort_by_key(&mut order, |row| values.row(*row as usize)).await;
        Ok(Scale { bound, values: Some((converter, values, order)) })
    }

    /// Ranks for the build side, and limits for the probe side.
    fn numbers(&self, side: usize, values: &ArrayRef) -> Result<Vec<i64>> {
        let mut numbers: Vec<i64> = match &self.values {
            None => whole_numbers(values).expect("both operands have the bound's type").to_vec(),
            Some((converter, known, order)) => {
                let place = |value| {
                    let below = order.partition_point(|row| known.row(*row as usize) < value);
                    let is_known = order.get(below).is_some_and(|row| known.row(*row as usize) == value);
                    2 * below as i64 + i64::from(is_known)
                };
                let values = converter.convert_columns(std::slice::from_ref(values))?;
                values.iter().map(place).collect()
            }
        };
        let Bound { build_is_less, is_strict, null_passes, .. } = *self.bound;
        for number in &mut numbers {
            let ascending = if build_is_less { *number } else { !*number };
            *number = ascending.saturating_sub(i64::from(is_strict && side == PROBE)).min(REMOVED - 1);
        }
        if let Some(nulls) = values.logical_nulls() {
            let of_null = if null_passes[side] == (side == BUILD) { i64::MIN } else { REMOVED - 1 };
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = of_null);
        }
        Ok(numbers)
    }
}

fn are_short(table: &JoinTable, rows: usize) -> bool {
    let mut lengths = table.chains().map(|chain| chain.take(UNSORTED_CHAIN_MAX + 1).count());
    let pairs =
        lengths.try_fold(0, |sum, length| (length <= UNSORTED_CHAIN_MAX).then_some(sum + length * length));
    pairs.is_some_and(|pairs| pairs <= UNSORTED_CHAIN_MEAN_MAX * rows)
}

impl<'a> Sorted<'a> {
    /// `None` where the table's own chains are to be followed.
    pub async fn new(
        bounds: &'a [Bound],
        columns: &'a Columns,
        build: &Chunk,
        table: &JoinTable,
    ) -> Result<Option<Sorted<'a>>> {
        if bounds.is_empty() || table.can_look_up(false) || are_short(table, build.rows) {
            return Ok(None);
        }
        let (mut scales, mut ranks) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (bound, ranks) in bounds.iter().zip(&mut ranks) {
            let Some(values) = bound.values(BUILD, build, columns) else { return Ok(None) };
            let scale = Scale::new(bound, &values).await?;
            for start in (0..values.len()).step_by(ROWS_BETWEEN_PAUSES) {
                let some = values.slice(start, ROWS_BETWEEN_PAUSES.min(values.len() - start));
                ranks.extend(scale.numbers(BUILD, &some)?);
                pause().await;
            }
            scales.push(scale);
        }
        let (mut starts, mut rows) = (vec![0], Vec::with_capacity(build.rows));
        for chain in table.chains() {
            let start = rows.len();
            rows.extend(chain.map(|row| (ranks[0][row as usize], row)));
            if rows.len() > start + 1 {
                sort_by_key(&mut rows[start..], |(rank, _)| *rank).await;
            }
            if start / ROWS_BETWEEN_PAUSES < rows.len() / ROWS_BETWEEN_PAUSES {
                pause().await;
            }
            starts.push(rows.len() as u32);
        }
        let second = |(_, row): &(i64, u32)| ranks[1].get(*row as usize).copied().unwrap_or(i64::MIN);
        let minima = std::iter::successors(Some(Vec::from_iter(rows.iter().map(second))), |below| {
            let nodes = below.chunks_exact(1 << FAN_OUT_BITS);
            (nodes.len() > 0).then(|| nodes.filter_map(|node| node.iter().copied().min()).collect())
        });
        Ok(Some(Sorted { columns, scales, starts, minima: minima.collect(), rows }))
    }

    /// Sets a new `cursor` to the sorted rows. If it gives `None`, the cursor is still one for the table's chains.
    pub fn search(
        &self,
        table: &JoinTable,
        probe: &Chunk,
        cursor: &mut ProbeCursor,
    ) -> Result<Option<Limits>> {
        let mut limits = Vec::new();
        for scale in &self.scales {
            let Some(values) = scale.bound.values(PROBE, probe, self.columns) else { return Ok(None) };
            limits.push(scale.numbers(PROBE, &values)?);
        }
        let mut found = vec![(0, 0); probe.rows];
        for (row, end) in &mut cursor.walking {
            let (row, slot) = (*row as usize, table.slot(cursor.keys.hashes[*row as usize]));
            let (start, first) = (self.starts[slot], limits[0][row]);
            let rows = &self.rows[start as usize..self.starts[slot + 1] as usize];
            *end = start + rows.partition_point(|(rank, _)| *rank <= first) as u32;
            found[row] = (start, limits.get(1).map_or(i64::MIN, |second| second[row]));
        }
        Ok(Some(Limits(found)))
    }

    /// As [`JoinTable::advance_past`]. `done` may be empty.
    pub fn advance(
        &mut self,
        (table, done): (&JoinTable, &[bool]),
        (cursor, Limits(limits)): (&mut ProbeCursor, &Limits),
        steps: usize,
    ) -> Pairs {
        // Where build rows are marked, one probe row goes at a time, so that the next need not pass those it marked.
        let each = if done.is_empty() { (steps / cursor.walking.len()).max(1) } else { steps };
        let (mut pairs, mut taken, mut at) = (Pairs::default(), 0, cursor.walking.len());
        while at > 0 && taken < steps {
            at -= 1;
            let (row, end) = &mut cursor.walking[at];
            let (start, limit) = limits[*row as usize];
            let mut next = self.last_within(start as usize..*end as usize, limit);
            for _ in 0..each.min(steps - taken) {
                let Some(place) = next else { break };
                let build = self.rows[place].1;
                if done.get(build as usize) == Some(&true) {
                    self.remove(place);
                } else if table.keys.hashes[build as usize] == cursor.keys.hashes[*row as usize] {
                    pairs[BUILD].push(build);
                    pairs[PROBE].push(*row);
                }
                (next, taken) = (self.last_within(start as usize..place, limit), taken + 1);
            }
            match next {
                Some(place) => *end = place as u32 + 1,
                None => _ = cursor.walking.swap_remove(at),
            }
        }
        // With one pair for each probe row, and in their order, its columns need no copy.
        pairs.iter_mut().for_each(|rows| rows.reverse());
        table.with_equal_keys(cursor, pairs)
    }

    /// The last of `places` whose second rank is at most `limit`.
    fn last_within(&self, places: std::ops::Range<usize>, limit: i64) -> Option<usize> {
        let (mut end, mut level) = (places.end, 0);
        while end > places.start {
            let shift = level * FAN_OUT_BITS;
            if self.minima[level][(end >> shift) - 1] > limit {
                end -= 1 << shift;
                level += usize::from(end.trailing_zeros() as usize >= shift + FAN_OUT_BITS);
            } else if level == 0 {
                return Some(end - 1);
            } else {
                level -= 1;
            }
        }
        None
    }

    fn remove(&mut self, mut place: usize) {
        let mut least = REMOVED;
        for level in &mut self.minima {
            level[place] = least;
            place >>= FAN_OUT_BITS;
            let Some(node) = level.chunks_exact(1 << FAN_OUT_BITS).nth(place) else { return };
            least = node.iter().copied().fold(REMOVED, i64::min);
        }
    }
}

/// In pieces, between which other queries get their turn.
async fn sort_by_key<T, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K) {
    let (mut next, mut pending) = (Some(items), Vec::new());
    while let Some(items) = next {
        if items.len() <= ROWS_BETWEEN_PAUSES {
            items.sort_unstable_by_key(&key);
        } else {
            let (less, _, greater) = items.select_nth_unstable_by_key(items.len() / 2, &key);
            pending.extend([less, greater]);
        }
        next = pending.pop();
        if next.is_some() {
            pause().await;
        }
    }
}

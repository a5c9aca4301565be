//! *Ids*: a bucketed table's columns of integers, never NULL, of which each value has only a few rows.

use berth_sql::functions::aggregate::key_bitmaps::{BLOCK_BITS, BLOCK_KEYS};
use berth_sql::functions::number::bits::SHIFT_RIGHT;
use berth_types::Layout;
use datafusion::logical_expr::{Expr, lit};

use super::{Col, Columns, Node, Op, Scan, Side};

const ROWS_FOR_EACH_ID_MAX: u64 = 32;
/// Groups of fewer values shrink the rows well, and their summary can be corrected.
const SLICED_VALUES_MIN: f64 = 100_000.0;
/// With fewer, a set costs more than their groups do.
const SLICE_VALUES_MIN: f64 = 32.0;
/// With fewer, each run has only a value or two of the set, and sends the other calls' states with those.
const SHARED_SET_VALUES_MIN: f64 = 128.0;
/// So many spread over a shuffle by themselves.
const SPREAD_GROUPS_MIN: f64 = 64.0;
/// Fewer are merged soon, even if one group has most of them.
pub const MERGED_INTEGERS_MAX: f64 = 8_000_000.0;

pub enum Sets {
    /// One for each group.
    Whole,
    /// For values that lie close together: their upper bits, by which a group's set is divided into *slices*. Those stay
    /// small, and spread evenly over a shuffle.
    InSlices(Expr),
}

impl Node {
    /// If `column` has only values of a bucketed table's: the scan that they come from, and their position in its batches.
    pub fn source_of(&self, column: Col, columns: &Columns) -> Option<(&Scan, usize)> {
        let lineage = self.lineage(column, columns);
        let adds_nulls = |(node, column): &(&Node, Col)| matches!(&node.op, Op::Join(join) if node.side_passing(*column).is_none_or(|side| Side::of(join.kind)[side].null_extended));
        let (Node { op: Op::Scan(scan), .. }, own) = *lineage.last()? else { return None };
        let at = scan.columns.iter().position(|(column, _)| *column == own)?;
        (scan.view.is_none()
            && scan.state.table.layout != Layout::Replicated
            && !lineage.iter().any(adds_nulls))
        .then_some((scan, at))
    }

    /// The same, if those are an id's.
    pub fn source_of_id(&self, column: Col, columns: &Columns) -> Option<(&Scan, usize)> {
        self.source_of(column, columns).filter(|(Scan { columns: read, state, .. }, at)| {
            let (own, position) = read[*at];
            columns.kind(own).is_integer()
                && !state.table.columns[position].nullable
                && state
                    .columns
                    .get(position)
                    .is_some_and(|it| it.distinct.saturating_mul(ROWS_FOR_EACH_ID_MAX) > state.rows)
        })
    }

    /// If `groups` have many distinct values of `column`, and had better keep sets of them than have a group for each.
    pub fn sets_of(&self, column: Col, groups: &[Col], columns: &Columns, is_forced: bool) -> Option<Sets> {
        let (source, own) = self.lineage(column, columns).pop()?;
        // Values of the bucket key need not travel at all.
        let travel = matches!(&source.op, Op::Scan(scan) if !scan.is_bucketed_within(&[own]));
        let (values, groups) = (self.estimate.column(column), self.estimate.groups(groups));
        let (low, high) = values.range.filter(|_| travel && columns.kind(column).is_signed_integer())?;
        let in_slices = |bits: i32| Some(Sets::InSlices(SHIFT_RIGHT.call(vec![column.expr(), lit(bits)])));
        let all = (groups * values.distinct).min(self.rows());
        let in_a_slice = all / groups / ((high - low) / BLOCK_KEYS as f64).ceil();
        if is_forced {
            in_slices(2)
        } else if values.distinct < SLICED_VALUES_MIN {
            None
        } else if groups >= SPREAD_GROUPS_MIN
            && all <= MERGED_INTEGERS_MAX
            && (in_a_slice..all / groups).contains(&SHARED_SET_VALUES_MIN)
        {
            Some(Sets::Whole)
        } else {
            in_slices(BLOCK_BITS as i32).filter(|_| in_a_slice >= SLICE_VALUES_MIN)
        }
    }
}

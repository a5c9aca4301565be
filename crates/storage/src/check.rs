//! What a scan asks of a row group's rows before it reads their other columns, and in which order.

use std::ops::Bound::{self, Included};
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use arrow::array::StringViewArray;
use berth_columns::{Ahead, bits, lanes};
use berth_types::{
    Bucket, ColumnRange, ColumnType, Condition, Cutoff, KeySet, TextTest, Value, same_bytes, text_hashes,
};
use smallvec::{SmallVec, smallvec};

use crate::bucket_keys::BucketKeys;
use crate::decoded::{Decoded, presence_of};
use crate::keep;
use crate::segment::directory::Chunk;
use crate::select::{Rows, Selection, and_compared};
use crate::stored::slots::Columns;
use crate::zone::Zone;

/// A runtime filter is tried on this many rows, and given up once it has kept over three in four. A short bitmap's
/// test costs next to nothing, and stays if it drops any to speak of: the join would copy all columns again for those.
const TRIAL_ROWS: usize = 512;
/// With more, a Bloom filter would seldom rule out every key.
const FEW_KEYS_MAX: usize = 32;
/// A condition is given up once it has failed for so many row groups.
const FAILURES_MAX: usize = 3;
/// To begin evaluating a condition costs about as much as to copy so many values.
const CONDITION_VALUES_MIN: usize = 1024;
/// To test a string, or a row for a condition, costs about as much as to decode so many bytes.
const SLOW_TEST_BYTES: usize = 8;

pub(crate) struct Check {
    pub column: usize,
    /// Tells it from the scan's other checks, whose order changes.
    pub number: usize,
    passes: Passes,
    /// Its keys, if its column is the bucket key.
    bucket_keys: Option<Arc<BucketKeys>>,
    /// Nothing after the scan tests the same.
    is_required: bool,
    seen: usize,
    kept: usize,
    /// Of its columns, as they were last decoded.
    pub row_bytes: usize,
    failures: usize,
}

/// NULL passes none of the first three.
pub(crate) enum Passes {
    Within(Zone),
    Among(Arc<KeySet>),
    Text(TextTest),
    Cutoff(Arc<Cutoff>, ColumnType),
    /// Only NULLs, or only the others.
    Nulls(bool),
    /// With its columns' positions in the table.
    Condition(Condition, Vec<(usize, ColumnType)>),
}

impl Check {
    pub fn required(column: usize, passes: Passes) -> Check {
        Check {
            column,
            number: 0,
            passes,
            bucket_keys: None,
            is_required: true,
            seen: 0,
            kept: 0,
            row_bytes: 1,
            failures: 0,
        }
    }

    pub fn runtime_filter(column: usize, passes: Passes) -> Check {
        Check { is_required: false, ..Check::required(column, passes) }
    }

    /// For a scan that signs a receipt.
    pub fn require(&mut self) {
        self.is_required = true;
    }

    /// What it reads: positions in the table, or their presence.
    pub fn columns(&self) -> impl Iterator<Item = usize> + Clone {
        let (first, others) = match &self.passes {
            Passes::Nulls(_) => (presence_of(self.column), &[][..]),
            Passes::Condition(_, columns) => (self.column, &columns[1..]),
            _ => (self.column, &[][..]),
        };
        [first].into_iter().chain(others.iter().map(|(column, _)| *column))
    }

    pub fn is_condition(&self) -> bool {
        matches!(self.passes, Passes::Condition(..))
    }

    pub fn with_bucket_keys(self, keys: Arc<BucketKeys>) -> Check {
        Check { bucket_keys: Some(keys), ..self }
    }

    pub fn numbered(self, number: usize) -> Check {
        Check { number, ..self }
    }

    /// For a range of text. If that is one string, its fingerprint spares reading nearly all others.
    pub fn of_text(range: &ColumnRange) -> impl Iterator<Item = Check> + use<> {
        let text = |bound: &Bound<Value>| {
            bound.clone().map(|value| match value {
                Value::Text(text) => text,
                Value::Number(_) => unreachable!("a range has its column's type"),
            })
        };
        let (runtime_filter, test) = match (text(&range.low), text(&range.high)) {
            (Included(low), Included(high)) if low == high => (
                KeySet::of_texts(text_hashes(&StringViewArray::from_iter_values([low]))),
                TextTest::new(move |text| same_bytes(text, high.as_bytes())),
            ),
            bounds => {
                let bounds = (bounds.0.map(String::into_bytes), bounds.1.map(String::into_bytes));
                let contains = move |text: &[u8]| {
                    let (low, high) =
                        (bounds.0.as_ref().map(Vec::as_slice), bounds.1.as_ref().map(Vec::as_slice));
                    RangeBounds::<[u8]>::contains(&(low, high), text)
                };
                (None, TextTest::new(contains))
            }
        };
        let runtime_filter =
            runtime_filter.map(|keys| Check::runtime_filter(range.column, Passes::Among(Arc::new(keys))));
        runtime_filter.into_iter().chain([Check::required(range.column, Passes::Text(test))])
    }

    /// The only numbers or fingerprints that can pass, if they are few.
    pub fn few_keys(&self) -> Option<SmallVec<[i64; FEW_KEYS_MAX]>> {
        self.keys_up_to(FEW_KEYS_MAX)
    }

    pub fn keys_up_to(&self, count_max: usize) -> Option<SmallVec<[i64; FEW_KEYS_MAX]>> {
        match &self.passes {
            Passes::Within(zone) if zone.least == zone.greatest => {
                Some(smallvec![zone.least.try_into().ok()?])
            }
            Passes::Among(keys) => keys.listed().filter(|keys| keys.len() <= count_max).map(SmallVec::from),
            _ => None,
        }
    }

    pub fn reads_fingerprints(&self) -> bool {
        matches!(self.passes, Passes::Among(_))
    }

    pub fn is_worthwhile(&self) -> bool {
        let is_short =
            |keys: &KeySet| keys.bitmap().is_some_and(|bits| bits.len() <= keep::SHORT_BITMAP_WORDS_MAX);
        let dropped_one_in =
            if matches!(&self.passes, Passes::Among(keys) if is_short(keys)) { 128 } else { 4 };
        self.is_required || self.seen < TRIAL_ROWS || (self.seen - self.kept) * dropped_one_in >= self.seen
    }

    /// Whether so many rows are better left to the filter above, which gets those of many row groups at once. If none
    /// passed, that would spare copying `values`, and maybe reading them.
    pub fn is_left_out(&self, rows: usize, values: usize, spares_reads: bool) -> bool {
        let may_leave_none = || self.seen < TRIAL_ROWS || self.kept * rows < self.seen;
        self.is_condition()
            && (self.failures >= FAILURES_MAX
                || values < CONDITION_VALUES_MIN && !(spares_reads && may_leave_none()))
    }

    /// Those that read whole strings or evaluate SQL come late, and after them one that has failed, since another may
    /// guard it. Otherwise those come first that cost the least for each row that they drop.
    pub fn turn(&self) -> (usize, usize) {
        let is_slow = usize::from(matches!(self.passes, Passes::Text(_) | Passes::Condition(..)));
        let dropped_of_64 = (self.seen - self.kept + 1) * 64 / (self.seen + 2);
        (is_slow + self.failures, 1024 * (self.row_bytes + is_slow * SLOW_TEST_BYTES) / (dropped_of_64 + 1))
    }

    pub fn prefetch(&self, columns: &Columns, rows: &Rows) {
        match self.passes {
            Passes::Among(_) => columns.get(self.column).prefetch_keys(rows),
            Passes::Nulls(_) => columns.get(presence_of(self.column)).prefetch_nulls(rows),
            _ => columns.get(self.column).prefetch(rows),
        }
    }

    /// What it will read of another row group.
    #[inline]
    pub fn ahead(&self, columns: &Columns, rows: &Selection) -> Ahead {
        match self.passes {
            Passes::Nulls(_) => Ahead::NONE,
            _ => columns.get(self.column).ahead(rows),
        }
    }

    /// Whether its zone shows that every row of `chunk` passes.
    pub fn keeps_all(&self, chunk: &Chunk) -> bool {
        match &self.passes {
            Passes::Within(wanted) => !chunk.may_have_nulls && wanted.covers(&chunk.zone),
            Passes::Cutoff(cutoff, ColumnType::Text) => cutoff.range().is_none(),
            Passes::Cutoff(cutoff, kind) => zone_of(cutoff, *kind).covers(&chunk.zone),
            Passes::Nulls(are_wanted) => !are_wanted && !chunk.may_have_nulls,
            Passes::Among(_) | Passes::Text(_) | Passes::Condition(..) => false,
        }
    }

    /// `chunk` is what its column was decoded from, if that is known. Returns false if a condition failed.
    #[inline]
    pub fn apply(
        &mut self,
        columns: &Columns,
        (bucket, chunk): (impl FnOnce() -> Bucket, Option<&Chunk>),
        rows: &mut Selection,
        picks: &mut Vec<u32>,
    ) -> bool {
        let before = rows.len();
        match &self.passes {
            _ if before == 0 || chunk.is_some_and(|chunk| self.keeps_all(chunk)) => {}
            Passes::Among(_) if !self.is_worthwhile() => return true,
            Passes::Condition(condition, own) => {
                if keep_true(condition, own, columns, rows, picks).is_none() {
                    self.failures += 1;
                    return false;
                }
            }
            Passes::Nulls(_) => self.passes.keep(columns.get(presence_of(self.column)), rows, picks),
            passes => {
                let possible =
                    self.bucket_keys.as_ref().filter(|_| rows.is_dense()).map(|it| it.in_bucket(bucket()));
                passes.keep_possible(columns.get(self.column), possible, rows, picks)
            }
        }
        (self.seen, self.kept) = (self.seen + before, self.kept + rows.len());
        true
    }
}

impl Passes {
    /// For any but a condition.
    pub fn keep(&self, column: &Decoded, rows: &mut Selection, picks: &mut Vec<u32>) {
        self.keep_possible(column, None, rows, picks)
    }

    /// Of a set of keys, `column` has only those that are `possible`.
    fn keep_possible(
        &self,
        column: &Decoded,
        possible: Option<&[i64]>,
        rows: &mut Selection,
        picks: &mut Vec<u32>,
    ) {
        let first = column.rows.start;
        if first > 0 {
            rows.renumber(picks, first, 0);
        }
        match self {
            Passes::Within(wanted) => {
                keep::within(wanted, &column.values, rows, picks);
                keep::nulls(false, column, rows, picks)
            }
            Passes::Among(keys) => {
                keep::among((keys, possible), column, rows, picks);
                keep::nulls(false, column, rows, picks)
            }
            Passes::Text(test) => {
                keep::nulls(false, column, rows, picks);
                keep::text(test, &column.values, rows, picks)
            }
            Passes::Cutoff(cutoff, _) if cutoff.range().is_none() => {}
            Passes::Cutoff(cutoff, kind) => {
                keep::not_cut_off((cutoff, zone_of(cutoff, *kind)), (column, *kind), rows, picks)
            }
            Passes::Nulls(are_wanted) => keep::nulls(*are_wanted, column, rows, picks),
            Passes::Condition(..) => unreachable!("a condition has columns of its own"),
        }
        if first > 0 {
            rows.renumber(picks, 0, first);
        }
    }
}

/// An open end also lets in the decimals that do not fit 64 bits.
pub(crate) fn zone_of(cutoff: &Cutoff, kind: ColumnType) -> Zone {
    let (least, greatest) = cutoff.range().map_or((i64::MIN, i64::MAX), RangeInclusive::into_inner);
    if kind == ColumnType::Text {
        return Zone {
            least: i128::from(least) << 64,
            greatest: i128::from(greatest) << 64 | i128::from(u64::MAX),
        };
    }
    Zone {
        least: if least == i64::MIN { i128::MIN } else { least.into() },
        greatest: if greatest == i64::MAX { i128::MAX } else { greatest.into() },
    }
}

fn keep_true(
    condition: &Condition,
    own: &[(usize, ColumnType)],
    columns: &Columns,
    rows: &mut Selection,
    picks: &mut Vec<u32>,
) -> Option<()> {
    let columns =
        own.iter().map(|&(column, kind)| columns.get(column).to_column(kind, rows, picks)).collect();
    let truths = (condition.evaluate)(berth_columns::Chunk { columns, rows: rows.len() })?;
    assert_eq!(truths.len(), rows.len(), "a condition answers for each row");
    if rows.is_dense() {
        rows.keep_masked(picks, |_, mask| and_in_order(mask, bits::words(&truths)));
    } else {
        let mut truths = truths.iter();
        rows.keep(picks, |_| truths.next() == Some(true));
    }
    Some(())
}

/// `truths` has a bit for each row that is in `mask`.
fn and_in_order(mask: &mut [u64], truths: Vec<u64>) {
    // By way of a byte for each row, which a processor can move 64 at a time.
    let packed = Vec::from_iter(truths.into_iter().map(u64::to_le_bytes));
    let (mut dense, mut spread) = (vec![0u8; 64 * packed.len()], vec![0; 64 * mask.len()]);
    lanes::unpack(packed.as_flattened(), 1, &mut dense);
    lanes::spread(&dense, mask, &mut spread);
    and_compared(mask, &spread, Ahead::NONE, |truth| *truth != 0);
}

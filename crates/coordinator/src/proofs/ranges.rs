//! Proves a claim by *ranges* of its first column, and tests only those whose values have changed.
//!
//! ```text
//!  range          0     1     2     3     4
//!  remembered     a     b     c     d            fingerprints of the values that were tested
//!  this version   a     b     x     d     e      one aggregate, which has a summary
//!  tested again               └─────────────┘
//! ```
//!
//! A *fingerprint* is a count and two sums of hashes. An update that keeps the key leaves it as it is. It also has the sums of
//! the values, if they are integers. So where one row has gone, the difference says which, and the hashes confirm that.
//!
//! Invariant: what is remembered is true of a set of values, and not of a version. So no commit, seal, restore or lost
//! worker outdates it, and versions may be proved in any order.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type};
use berth_planner::Claim;
use berth_sql::functions::text::quoting::identifier;
use berth_types::{Error, Result, TableState};
use prometheus_client::metrics::counter::Counter;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Every worker sends a row for each.
const RANGES: f64 = 4096.0;
/// With more, they are made wider.
const RANGES_MAX: usize = 10_000;
const SHIFT_MAX: u32 = i64::BITS - 1;
/// A summary pays only if its groups have many rows.
const RANGE_ROWS_MIN: f64 = 4096.0;
/// Texts go by the first bits of a hash, so any test reads them all. This only divides the rows that it groups.
const TEXT_RANGE_ROWS: f64 = (1 << 18) as f64;
/// Of one query, which shuffles them. A claim that is plainly false fails on the first few.
const FIRST_TESTED_ROWS: i128 = 1 << 20;
/// So many are seldom spilled. But each query may scan the whole table, so a large one takes more at a time.
const TESTED_ROWS: [u64; 2] = [1 << 25, 1 << 27];
const TESTS: u64 = 32;
const LARGE_TEST_ROWS: i128 = 1 << 22;
/// So many are compared within a core's cache.
const GROUP_ROWS: f64 = (1 << 18) as f64;
/// Each has a scan of its own.
const SPANS_MAX: usize = 8;
/// Of a claim and the root of its map, and of an entry in a map whose nodes are partly full.
const OWN_BYTES: usize = 1024;
const ENTRY_BYTES: usize = 80;
/// Secret, since a sum of known hashes is linear, and a little algebra finds rows that leave it as it is.
static SEEDS: LazyLock<[i64; 2]> =
    LazyLock::new(|| [0, 1].map(|it| RandomState::new().hash_one(it).cast_signed()));

/// The number of a range. NULL has one of its own.
type Number = Option<i64>;
type Fingerprint = Vec<i128>;

/// Which of a proof's queries one is.
#[derive(Clone, Copy, PartialEq)]
pub enum Query {
    /// It will come again.
    Fingerprints,
    Test,
    /// Its states are few and long, so their rows would have one worker take them all.
    LargeTest,
}

#[derive(Default)]
pub struct Ranges {
    /// A range is the values that agree but for so many bits.
    shift: u32,
    /// With whether the claim holds of them.
    tested: BTreeMap<Number, (Fingerprint, bool)>,
}

/// The parts of a claim's queries.
struct Sql {
    table: String,
    /// The claim's own, and then the others that it reads.
    columns: Vec<String>,
    /// The first column, or its hash.
    ordinal: String,
    /// The aggregates of a fingerprint, after its count.
    sums: String,
    /// An aggregate that says whether the claim holds of some rows.
    test: String,
}

impl Ranges {
    pub fn bytes(&self) -> usize {
        let each = self.tested.values().map(|(own, _)| ENTRY_BYTES + size_of_val(&own[..]));
        OWN_BYTES + each.sum::<usize>()
    }

    /// Whether the claim holds of `state`, which is what `ask` reads.
    pub async fn prove<F: Future<Output = Result<Vec<RecordBatch>>>>(
        &mut self,
        claim: &Claim,
        state: &TableState,
        ask: impl Fn(String, Query) -> F,
        tested_rows: &Counter,
    ) -> Result<bool> {
        let sql = Sql::new(claim, state);
        let present = self
            .fingerprints(claim, state, |shift| ask(sql.fingerprints(shift), Query::Fingerprints))
            .await?;
        self.tested.retain(|number, (before, holds)| {
            let Some(now) = present.get(number) else { return false };
            let is_known = now == before || *holds && has_lost_one_row(before, now);
            before.clone_from(now);
            is_known
        });
        let mut untested =
            present.iter().filter(|(number, _)| !self.tested.contains_key(number)).collect::<Vec<_>>();
        if let Some((_, nulls)) = untested.first().copied().filter(|(number, _)| number.is_none()) {
            self.tested.insert(None, (nulls.clone(), nulls[0] <= 1));
            untested.remove(0);
        }
        let usual_rows = (state.rows / TESTS).clamp(TESTED_ROWS[0], TESTED_ROWS[1]).into();
        let mut rows_max = if self.tested.len() > untested.len() { usual_rows } else { FIRST_TESTED_ROWS };
        while self.tested.values().all(|(_, holds)| *holds) {
            let mut rows = 0;
            let fitting = untested.iter().take_while(|(_, own)| {
                rows += own[0];
                rows == own[0] || rows <= rows_max
            });
            let lot = Vec::from_iter(untested.drain(..fitting.count()));
            if lot.is_empty() {
                return Ok(true);
            }
            let numbers = Vec::from_iter(lot.iter().filter_map(|(number, _)| **number));
            let fullest = lot.iter().map(|(_, own)| own[0]).max().unwrap_or(0);
            let wider = (GROUP_ROWS / fullest as f64).log2().floor() as i32;
            let group_shift = self.shift.saturating_add_signed(wider).min(SHIFT_MAX);
            let is_large = lot.iter().map(|(_, own)| own[0]).sum::<i128>() >= LARGE_TEST_ROWS;
            let query = if is_large { Query::LargeTest } else { Query::Test };
            let test = |group_shift| ask(sql.broken_ranges(&numbers, self.shift, group_shift), query);
            let mut broken = integers(&test(group_shift).await?)?;
            if !broken.is_empty() && group_shift > self.shift {
                broken = integers(&test(self.shift).await?)?;
            }
            for (own, fingerprint) in lot {
                tested_rows.inc_by(fingerprint[0] as u64);
                self.tested.insert(*own, (fingerprint.clone(), broken.iter().all(|row| number(row) != *own)));
            }
            rows_max = usual_rows;
        }
        Ok(false)
    }

    /// Of all the ranges that have rows, once those are of a good width.
    async fn fingerprints<F: Future<Output = Result<Vec<RecordBatch>>>>(
        &mut self,
        claim: &Claim,
        state: &TableState,
        ask: impl Fn(u32) -> F,
    ) -> Result<BTreeMap<Number, Fingerprint>> {
        let is_text = !state.table.columns[claim.columns[0]].kind.arrow().is_integer();
        let rows_each =
            (state.rows as f64 / RANGES).max(if is_text { TEXT_RANGE_ROWS } else { RANGE_ROWS_MIN });
        let mut may_narrow = self.tested.is_empty();
        if may_narrow {
            let range = state.columns.get(claim.columns[0]).and_then(|statistics| statistics.range);
            let span = range.filter(|_| !is_text).map_or(64f64.exp2(), |(low, high)| high - low);
            self.shift = ((span * rows_each / state.rows.max(1) as f64).log2().ceil() as u32).min(SHIFT_MAX);
        }
        loop {
            let rows = integers(&ask(self.shift).await?)?;
            let fingerprint =
                |row: &[Option<i128>]| Vec::from_iter(row[1..].iter().map(|sum| sum.unwrap_or(0)));
            let fullest = rows.iter().filter(|row| row[0].is_some()).map(|row| fingerprint(row)[0]).max();
            let excess = (fullest.unwrap_or(0) as f64 / rows_each).log2() as u32;
            if rows.len() > RANGES_MAX {
                may_narrow = false;
                self.widen(2);
            } else if may_narrow && excess >= 3 && self.shift > 0 && (rows.len() as f64) < RANGES / 4.0 {
                // A few ids lie far from the others.
                self.shift = self.shift.saturating_sub(excess);
            } else {
                return Ok(rows.iter().map(|row| (number(row), fingerprint(row))).collect());
            }
        }
    }

    /// Fingerprints add up, so nothing has to be tested again.
    fn widen(&mut self, more: u32) {
        let more = more.min(SHIFT_MAX - self.shift);
        self.shift += more;
        for (number, (own, holds)) in std::mem::take(&mut self.tested) {
            let sum = self.tested.entry(number.map(|it| it >> more)).or_insert((vec![0; own.len()], true));
            sum.0.iter_mut().zip(own).for_each(|(sum, own)| *sum += own);
            sum.1 &= holds;
        }
    }
}

/// No claim is broken by that. A feed's few deletes of old rows would otherwise have nearly all files read for each version.
fn has_lost_one_row(before: &Fingerprint, now: &Fingerprint) -> bool {
    let lost = Vec::from_iter(before.iter().zip(now).map(|(before, now)| before - now));
    let [1, one, other, values @ ..] = &lost[..] else { return false };
    let hash = |seed: i64| {
        let chained = |seed, value: &i128| xxh3_64_with_seed(&(*value as i64).to_le_bytes(), seed);
        i128::from(values.iter().fold(seed.cast_unsigned(), chained).cast_signed())
    };
    !values.is_empty() && SEEDS.map(hash) == [*one, *other]
}

/// The first and the last of each. They cover all the ascending `numbers`, and leave out the widest gaps between those.
fn spans(numbers: &[i64]) -> Vec<(i64, i64)> {
    let gap = |at: &usize| numbers[*at].abs_diff(numbers[at - 1]);
    let mut starts = Vec::from_iter((1..numbers.len()).filter(|at| gap(at) > 1));
    starts.sort_by_key(|at| std::cmp::Reverse(gap(at)));
    starts.truncate(SPANS_MAX - 1);
    starts.extend([0, numbers.len()]);
    starts.sort_unstable();
    starts.windows(2).map(|pair| (numbers[pair[0]], numbers[pair[1] - 1])).collect()
}

impl Sql {
    fn new(claim: &Claim, TableState { table, .. }: &TableState) -> Sql {
        let read = claim.read(table);
        let columns = Vec::from_iter(read.iter().map(|at| identifier(&table.columns[*at].name)));
        // An integer stands for itself, and a text is a digest of 128 bits.
        let integers = |at: usize| match table.columns[read[at]].kind.arrow().is_integer() {
            true => vec![format!("{}::bigint", columns[at])],
            false => Vec::from(SEEDS.map(|seed| hash_of(&columns[at..=at], seed))),
        };
        let (ordinal, own) = (integers(0).remove(0), claim.columns.len());
        // If two keys share a hash, a true claim is doubted. No false one is believed.
        let id = if own == 1 { ordinal.clone() } else { hash_of(&columns[..own], 0) };
        let owners = (own..read.len()).flat_map(integers).map(|owner| format!("determines({id}, {owner})"));
        let test = owners.reduce(|a, b| format!("{a} AND {b}")).unwrap_or(format!("all_distinct({id})"));
        let table = format!("{}.{}", identifier(table.schema_name()), identifier(table.local_name()));
        let are_integers = (0..read.len()).all(|at| integers(at).len() == 1);
        let values = (0..read.len()).flat_map(integers).filter(|_| are_integers);
        let summed = SEEDS.iter().map(|seed| hash_of(&columns, *seed)).chain(values);
        let sums = Vec::from_iter(summed.map(|it| format!("sum({it})"))).join(", ");
        Sql { table, columns, ordinal, sums, test }
    }

    fn fingerprints(&self, shift: u32) -> String {
        let Sql { table, ordinal, sums, .. } = self;
        format!(
            "SELECT {ordinal} >> {shift}, count(*), {sums} FROM {table} GROUP BY 1 LIMIT {}",
            RANGES_MAX + 1
        )
    }

    /// Gives those of the ranges of which the claim does not hold. If its groups are wider than those, it gives the groups.
    fn broken_ranges(&self, numbers: &[i64], shift: u32, group_shift: u32) -> String {
        let (Sql { table, ordinal, test, .. }, all) = (self, self.columns.join(", "));
        let scan = |(first, last): (i64, i64)| {
            let (low, high) = (first << shift, (last << shift) | !(-1 << shift));
            let own =
                Vec::from_iter(numbers.iter().filter(|it| (first..=last).contains(it)).map(i64::to_string));
            let chosen = match own.len() as u64 > last.abs_diff(first) {
                true => String::new(),
                false => format!(" AND {ordinal} >> {shift} IN ({})", own.join(", ")),
            };
            format!("SELECT {all} FROM {table} WHERE {ordinal} BETWEEN {low} AND {high}{chosen}")
        };
        let rows = Vec::from_iter(spans(numbers).into_iter().map(scan)).join(" UNION ALL ");
        let finer = shift.saturating_sub(group_shift);
        format!(
            "SELECT DISTINCT part >> {finer} FROM \
             (SELECT {ordinal} >> {group_shift} AS part FROM ({rows}) tested GROUP BY 1 HAVING NOT ({test})) broken"
        )
    }
}

fn hash_of(columns: &[String], seed: i64) -> String {
    columns.iter().fold(seed.to_string(), |seed, it| format!("xxh3({it}, {seed})"))
}

fn number(row: &[Option<i128>]) -> Number {
    row[0].map(|number| number as i64)
}

fn integers(batches: &[RecordBatch]) -> Result<Vec<Vec<Option<i128>>>> {
    let mut rows = Vec::new();
    for batch in batches {
        let whole = |column: &arrow::array::ArrayRef| match column.data_type() {
            kind if kind.is_numeric() => cast(column, &DataType::Decimal128(38, 0)).map_err(Error::internal),
            other => Err(Error::internal(format!("a proof has given {other}"))),
        };
        let first = rows.len();
        rows.resize(first + batch.num_rows(), Vec::new());
        for column in batch.columns() {
            let values = whole(column)?;
            rows[first..]
                .iter_mut()
                .zip(values.as_primitive::<Decimal128Type>())
                .for_each(|(row, it)| row.push(it));
        }
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_cover_every_range_and_leave_out_the_widest_gaps() {
        assert_eq!(spans(&[-3]), [(-3, -3)]);
        assert_eq!(
            spans(&[i64::MIN, 4, 5, 6, i64::MAX]),
            [(i64::MIN, i64::MIN), (4, 6), (i64::MAX, i64::MAX)]
        );
        let squares = Vec::from_iter((1..=10).map(|it| it * it));
        assert_eq!(spans(&squares)[..2], [(1, 9), (16, 16)]);
        assert_eq!(spans(&squares).len(), SPANS_MAX);
    }
}

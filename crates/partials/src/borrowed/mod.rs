//! Borrowed columns: for each stored row of a row group of facts, one column of the row that it joins
//! (journal/borrowed-columns.md).
//!
//! The joined table is the *lender*. It is co-located, and one of its keys divides each bucket's rows into *blocks*. A row
//! group's *hull* is the blocks from its least key to its greatest.
//!
//! ```text
//!  lender's blocks   │ 17 │ 18 │ 19 │ 20 │ 21 │ 22 │        each with a digest of its live keys and values
//!  a row group           ├──── hull ────┤                   its record: the column, and the sum of those digests
//! ```
//!
//! The query that misses makes the column, and all others share it. A row group that cannot have one, as when a row has
//! two partners, is left to the ordinary join.
//!
//! Invariant: a column is used only if the lender's rows in its hull, at the query's version, have the digest that it was
//! made from. No version is named, so commits, seals, snapshots and private heads need no rule of their own.

mod cells;
mod lender;
mod lookup;
mod tally;
mod words;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use berth_exec::{Borrowing, Pass};
use berth_storage::{Beside, FIRST_BESIDE, RowGroup, Widener};
use berth_types::{Column, ColumnRange, Input, Result, Scan};
use futures::FutureExt;
use rustc_hash::FxHashSet;

use self::lender::Lender;
use crate::driver::Driver;
use crate::key::Key;
use crate::store::Store;

/// What the scans of one [`Borrowing`] share.
struct Borrower {
    /// Of the wide scan: its columns, ranges and definitions beyond the facts' own.
    columns: Vec<usize>,
    ranges: Vec<ColumnRange>,
    definitions: BTreeMap<usize, Column>,
    store: Arc<Store>,
    lenders: tokio::sync::Mutex<Vec<Lender>>,
    /// The row groups of the rest, each with the ranges that it was scanned by. Two slices may have rows of one row group.
    rest: parking_lot::Mutex<FxHashSet<(Key, (u64, usize))>>,
}

/// What to scan in place of `facts`, in one pass of a [`Borrowing`].
pub fn scan(
    store: &Arc<Store>,
    driver: Arc<dyn Driver>,
    (borrowing, pass): (Arc<Borrowing>, Pass),
    facts: &Scan,
) -> (Scan, Box<Widener>) {
    let state = borrowing.state.get_or_init(|| Arc::new(Borrower::new(store, driver, &borrowing)));
    let borrower = state.clone().downcast::<Borrower>().expect("nobody else sets it");
    let (mut scan, ranges) = (facts.clone(), Key::of(&facts.ranges));
    if pass == Pass::Rest {
        let of_rest = move |mut groups: Vec<RowGroup>| {
            let rest = borrower.rest.lock();
            groups.retain(|group| rest.contains(&(ranges, group.serial())));
            std::future::ready(Ok(groups.into_iter().map(|group| (group, Beside::default())).collect()))
                .boxed()
        };
        return (scan, Box::new(of_rest));
    }
    scan.columns.extend(&borrower.columns);
    scan.ranges.extend(borrower.ranges.iter().cloned());
    scan.definitions.extend(borrower.definitions.clone());
    let widen = move |groups| borrower.clone().widen(groups, ranges, borrowing.clone()).boxed();
    (scan, Box::new(widen))
}

impl Borrower {
    fn new(store: &Arc<Store>, driver: Arc<dyn Driver>, borrowing: &Borrowing) -> Borrower {
        let scan_of = |input: usize| match &driver.program().inputs[input] {
            Input::Scan(scan) => scan,
            _ => unreachable!("only tables borrow and lend"),
        };
        let (facts, mut lenders) = (scan_of(borrowing.loans.facts), Vec::new());
        let (mut columns, mut ranges, mut definitions) = (Vec::new(), Vec::new(), BTreeMap::new());
        for loan in &borrowing.loans.each {
            let (own, first, mut lent) = (scan_of(loan.lender), FIRST_BESIDE + definitions.len(), Vec::new());
            let mut beside = |column: usize| {
                let at = lent.iter().position(|known| *known == column).unwrap_or(lent.len());
                lent.extend((at == lent.len()).then_some(column));
                definitions.insert(first + at, Column::new("", own.definitions[&column].kind));
                first + at
            };
            columns.extend(loan.columns.iter().map(|at| beside(own.columns[*at])));
            let is_implied = |range: &ColumnRange| {
                let paired = loan.keys.iter().filter(|[_, key]| own.columns[*key] == range.column);
                let mut same =
                    paired.map(|[key, _]| ColumnRange { column: facts.columns[*key], ..range.clone() });
                same.any(|same| facts.ranges.contains(&same))
            };
            let others = own.ranges.iter().filter(|range| !is_implied(range));
            ranges.extend(others.map(|range| ColumnRange { column: beside(range.column), ..range.clone() }));
            lenders.push(Lender::new(store, &driver, loan, [facts, own], &lent));
        }
        let (store, lenders) = (store.clone(), lenders.into());
        Borrower { columns, ranges, definitions, store, lenders, rest: Default::default() }
    }

    async fn widen(
        self: Arc<Self>,
        mut groups: Vec<RowGroup>,
        ranges: Key,
        borrowing: Arc<Borrowing>,
    ) -> Result<Vec<(RowGroup, Beside)>> {
        let mut rest = Vec::from_iter(
            groups.extract_if(.., |it| it.part().segment_rows() < borrowing.loans.group_rows_min as u64),
        );
        let mut wide = Vec::from_iter(groups.into_iter().map(|group| (group, Beside::default())));
        if !wide.is_empty() {
            for lender in self.lenders.lock().await.iter_mut() {
                wide = lender.lend(wide, &mut rest).await?;
            }
        }
        let (counts, rows) = (&self.store.borrowed, |group: &RowGroup| group.rows() as u64);
        counts.read_rows.fetch_add(wide.iter().map(|(group, _)| rows(group)).sum(), Relaxed);
        counts.joined_rows.fetch_add(rest.iter().map(rows).sum(), Relaxed);
        borrowing.has_rest.fetch_or(!rest.is_empty(), Relaxed);
        self.rest.lock().extend(rest.iter().map(|group| (ranges, group.serial())));
        Ok(wide)
    }
}

//! What turns one head of a bucket into another: rows to remove, markers to add, and then rows to add.
//!
//! It compares the two heads' parts, and needs none of the commits between them. Of a segment that both have, only the
//! bitmaps are compared. The others were written, merged or sealed meanwhile, and their equal rows cancel out.
//!
//! ```text
//! from   file [. . .]   tail: d e
//! to     file [. x .]   sealed: d f         removed: the file's second row, and e      added: f
//! ```
//!
//! A pair that fails to cancel is removed and added again, which costs time and changes nothing.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use berth_types::{Column, Result};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::apply::Derivation;
use crate::digests::digests;
use crate::keys::NONE;
use crate::segment::GROUP_BYTES_MAX;
use crate::select::Rows;
use crate::slices::missing_bytes;
use crate::stored::Segment;
use crate::zone::Zone;
use crate::{Contents, Part, Store};

/// About so many digests are held at once, at 28 bytes each.
const LOT_ROWS: usize = 1 << 20;

/// Each with its position in the segments, and as it is defined by now.
type Columns = [(usize, Column)];

#[derive(Default)]
pub struct Difference {
    pub removed: Vec<Excerpt>,
    pub markers: Vec<Excerpt>,
    pub added: Vec<Excerpt>,
}

/// Some rows of one row group.
#[derive(Clone)]
pub struct Excerpt {
    segment: Arc<Segment>,
    group: usize,
    rows: RoaringBitmap,
}

impl Excerpt {
    pub fn rows(&self) -> u64 {
        self.rows.len()
    }

    /// Of the partition column and of the first sort column.
    fn zones(&self) -> [Zone; 2] {
        let partition = self.segment.never_null.map(|column| self.segment.known_zone(column));
        let sorted = Some(self.segment.group(self.group).sort_zone).filter(|zone| *zone != Zone::NONE);
        [partition, sorted].map(|zone| zone.unwrap_or(Zone::ALL))
    }
}

impl Store {
    /// Rows are compared by `row_columns`, and are left out if there are none. It asks `goes_on` before each row group
    /// that it reads, and gives up with its error.
    pub fn difference(
        &self,
        [from, to]: [&Contents; 2],
        row_columns: &Columns,
        marker_columns: &Columns,
        goes_on: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Difference> {
        let [mut merged, mut markers] = self.unshared(&from.markers(), &to.markers(), &[])?;
        self.cancel(&mut merged, &mut markers, marker_columns, goes_on)?;
        if row_columns.is_empty() {
            return Ok(Difference { markers, ..Difference::default() });
        }
        let parts = to.parts_oldest_first();
        let revived = self.revived(to, &parts, &markers, goes_on)?;
        let [mut removed, mut added] = self.unshared(&from.parts_oldest_first(), &parts, &revived)?;
        self.cancel(&mut removed, &mut added, row_columns, goes_on)?;
        for (part, rows) in parts.iter().zip(&revived) {
            let excerpts = self.excerpts(&part.segment, rows)?;
            removed.extend(excerpts.iter().cloned());
            added.extend(excerpts);
        }
        Ok(Difference { removed, markers, added })
    }

    /// In order. No batch is much larger than a row group, whatever columns were added after its rows.
    pub fn read_excerpt(
        &self,
        Excerpt { segment, group, rows }: &Excerpt,
        columns: &Columns,
    ) -> impl Iterator<Item = Result<Vec<ArrayRef>>> {
        let newer = columns.iter().filter(|(at, _)| *at >= segment.shape.kinds.len());
        let added_bytes: usize = newer.map(|(_, column)| missing_bytes(column)).sum();
        let (rows_max, mut rows) = (1 + GROUP_BYTES_MAX as usize / added_bytes.max(1), rows.iter());
        std::iter::from_fn(move || {
            let picked = Some(Vec::from_iter(rows.by_ref().take(rows_max))).filter(|it| !it.is_empty())?;
            Some(self.checked(segment, segment.read_rows(*group, &Rows::Picked(&picked))).and_then(|batch| {
                columns.iter().map(|(at, it)| it.conform(batch.columns().get(*at), picked.len())).collect()
            }))
        })
    }

    /// For each of the `parts` of `to`, its live rows that have the key of one of these `markers`. They came after it, so
    /// they must be added after it too, even if the earlier head has the very same rows.
    fn revived(
        &self,
        to: &Contents,
        parts: &[Part],
        markers: &[Excerpt],
        goes_on: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Vec<RoaringBitmap>> {
        let (derivation, mut revived) = (Derivation::new(self, to), vec![RoaringBitmap::new(); parts.len()]);
        for Excerpt { segment, group, rows } in markers {
            let first_row = segment.group(*group).first_row as u32;
            let lookup =
                derivation.lookup(segment, segment.effect.as_ref().expect("a marker has an effect"))?;
            let next_alike = |row: &u32| Some(lookup.next_equal(*row)).filter(|it| *it != NONE);
            let is_new = |row: u32| row.checked_sub(first_row).is_some_and(|row| rows.contains(row));
            for (part, revived) in parts.iter().zip(&mut revived).filter(|(part, _)| lookup.may_meet(part)) {
                goes_on()?;
                let mut bitmaps = Default::default();
                for found in lookup.matches(&part.segment)?.iter() {
                    if self.is_live(part, found.position, &mut bitmaps)?
                        && std::iter::successors(Some(found.row), next_alike).any(is_new)
                    {
                        revived.insert(found.position);
                    }
                }
            }
        }
        Ok(revived)
    }

    /// The places of the rows that are live only in `from`, and only in `to`, but for those `apart` in each of its parts.
    fn unshared(&self, from: &[Part], to: &[Part], apart: &[RoaringBitmap]) -> Result<[Vec<Excerpt>; 2]> {
        let live = |part: &Part| {
            let mut rows = RoaringBitmap::new();
            rows.insert_range(part.row_range());
            self.deleted_rows(part, part.row_range()).map(|deleted| rows - deleted)
        };
        let bitmap_digest =
            |part: &Part| (part.live_rows(), part.deleted.as_ref().map_or(0, |it| it.digest()));
        let mut earlier = FxHashMap::<_, Vec<_>>::default();
        from.iter().for_each(|part| earlier.entry(part.segment.serial).or_default().push(part));
        let (mut gone, mut come) = (Vec::new(), Vec::new());
        for (index, part) in to.iter().enumerate() {
            let before = match earlier.get_mut(&part.segment.serial).and_then(Vec::pop) {
                Some(before) if bitmap_digest(before) == bitmap_digest(part) => continue,
                Some(before) => live(before)?,
                None => RoaringBitmap::new(),
            };
            let mut after = live(part)?;
            gone.extend(self.excerpts(&part.segment, &(&before - &after))?);
            apart.get(index).into_iter().for_each(|rows| after -= rows);
            come.extend(self.excerpts(&part.segment, &(after - before))?);
        }
        for part in earlier.into_values().flatten() {
            gone.extend(self.excerpts(&part.segment, &live(part)?)?);
        }
        Ok([gone, come])
    }

    fn excerpts(&self, segment: &Arc<Segment>, positions: &RoaringBitmap) -> Result<Vec<Excerpt>> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let excerpts = self.checked(segment, segment.groups())?.iter().enumerate().map(|(group, own)| {
            let first = own.first_row as u32;
            let rows = positions.range(first..first + own.rows as u32).map(|row| row - first).collect();
            Excerpt { segment: segment.clone(), group, rows }
        });
        Ok(excerpts.filter(|excerpt| excerpt.rows() > 0).collect())
    }

    /// Takes pairs of equal rows out of the two. It holds one lot of `gone` at a time, and reads of `come` what lies in the
    /// zones of that lot.
    fn cancel(
        &self,
        gone: &mut Vec<Excerpt>,
        come: &mut Vec<Excerpt>,
        columns: &Columns,
        goes_on: &mut dyn FnMut() -> Result<()>,
    ) -> Result<()> {
        gone.sort_by_cached_key(|excerpt| excerpt.zones().map(|zone| zone.least));
        let mut next = 0;
        while next < gone.len() && !come.is_empty() {
            let (mut lot, mut zones) = (Vec::new(), Vec::new());
            while next < gone.len() && lot.len() < LOT_ROWS {
                goes_on()?;
                lot.extend(
                    self.digested(&gone[next], columns)?.into_iter().map(|it| (it.0, it.1, next as u32)),
                );
                zones.push(gone[next].zones());
                next += 1;
            }
            lot.sort_unstable();
            // At the first of some equal rows, how many of them have been cancelled.
            let mut taken = vec![0u32; lot.len()];
            for excerpt in come.iter_mut() {
                let own = excerpt.zones();
                if !zones.iter().any(|other| own[0].overlaps(&other[0]) && own[1].overlaps(&other[1])) {
                    continue;
                }
                goes_on()?;
                for (digest, row) in self.digested(excerpt, columns)? {
                    let first = lot.partition_point(|other| other.0 < digest);
                    let equal = taken.get(first).and_then(|taken| lot.get(first + *taken as usize));
                    if let Some(&(_, other_row, other)) = equal.filter(|other| other.0 == digest) {
                        taken[first] += 1;
                        gone[other as usize].rows.remove(other_row);
                        excerpt.rows.remove(row);
                    }
                }
            }
            come.retain(|excerpt| excerpt.rows() > 0);
        }
        gone.retain(|excerpt| excerpt.rows() > 0);
        Ok(())
    }

    /// The digest of each row, with the row.
    fn digested(&self, excerpt: &Excerpt, columns: &Columns) -> Result<Vec<([i64; 2], u32)>> {
        let mut all = Vec::new();
        for values in self.read_excerpt(excerpt, columns) {
            let halves = digests(&values?)?;
            let [low, high] = [0, 1].map(|half| halves[half].as_primitive::<Int64Type>().values());
            all.extend(low.iter().zip(high).map(|(low, high)| [*low, *high]));
        }
        Ok(all.into_iter().zip(&excerpt.rows).collect())
    }
}

//! Which rows of a part an expiry deletes: those before a time, or those of some partitions.
//!
//! A sealed file holds one partition, so it nearly always lies wholly on one side of the cut, and is not read.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use berth_types::{Error, Operation, Result, times_meet};

use super::key_columns::column_of;
use crate::deleted::Bitmaps;
use crate::select::Rows;
use crate::stored::Segment;
use crate::zone::Zone;
use crate::{Contents, Part, Store};

impl Store {
    /// Leaves of `parts` the rows in which `column` is NULL, or none of the times that `expiry` deletes.
    pub(super) fn expire(&self, parts: &mut Vec<Part>, expiry: &Arc<Segment>, column: usize) -> Result<()> {
        let deleted = self.deleted_times(expiry)?;
        let is_expired = |segment: &Segment| {
            let Zone { least, greatest } = segment.known_zone(column);
            let is_within = |times: &Range<i64>| least >= times.start.into() && greatest < times.end.into();
            segment.never_null == Some(column) && deleted.iter().any(is_within)
        };
        let meets = |zone: Zone| times_meet(&deleted, zone.least, zone.greatest);
        parts.retain(|part| !is_expired(&part.segment));
        for part in parts.iter_mut().filter(|part| meets(part.segment.known_zone(column))) {
            let (segment, mut bitmaps) = (part.segment.clone(), Bitmaps::default());
            for (index, group) in self.checked(&segment, segment.groups())?.iter().enumerate() {
                if !meets(self.checked(&segment, segment.directory(index))?.chunks[column].zone) {
                    continue;
                }
                for (position, time) in (group.first_row as u32..).zip(self.times(&segment, index, column)?) {
                    if time.is_some_and(|it| times_meet(&deleted, it.into(), it.into()))
                        && self.is_live(part, position, &mut bitmaps)?
                    {
                        Arc::make_mut(part.deleted.get_or_insert_default()).insert(position);
                    }
                }
            }
        }
        parts.retain(|part| part.live_rows() > 0);
        Ok(())
    }

    /// How many of the live rows `expiry` would delete.
    pub(super) fn count_expired(&self, contents: &Contents, expiry: &Arc<Segment>) -> Result<u64> {
        let mut parts = Vec::from_iter(contents.parts().cloned());
        self.expire(&mut parts, expiry, position_of(expiry))?;
        Ok(contents.rows() - parts.iter().map(Part::live_rows).sum::<u64>())
    }

    /// Whether `expiry` covers a row, or a time, that `change` names.
    pub(super) fn expires_any(&self, expiry: &Arc<Segment>, change: &Arc<Segment>) -> Result<bool> {
        let deleted = self.deleted_times(expiry)?;
        if change.is_expiry() {
            let meets =
                |times: &Range<i64>| times_meet(&deleted, times.start.into(), i128::from(times.end) - 1);
            return Ok(self.deleted_times(change)?.iter().any(meets));
        }
        let column = column_of(change, position_of(expiry)).expect("every key has the partition column");
        for group in 0..change.group_count as usize {
            let mut times = self.times(change, group, column)?.into_iter().flatten();
            if times.any(|time| times_meet(&deleted, time.into(), time.into())) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Ascending and apart.
    fn deleted_times(&self, expiry: &Arc<Segment>) -> Result<Vec<Range<i64>>> {
        let is_retention = expiry.effect.as_ref().is_some_and(|effect| effect.operation == Operation::Expire);
        let mut bounds = Vec::from_iter(is_retention.then_some(i64::MIN));
        for group in 0..expiry.group_count as usize {
            bounds.extend(self.times(expiry, group, 0)?.into_iter().flatten());
        }
        match bounds.as_chunks() {
            (pairs, []) => Ok(pairs.iter().map(|&[start, end]| start..end).collect()),
            _ => Err(Error::internal("an expiry lacks a time")),
        }
    }

    fn times(&self, segment: &Arc<Segment>, group: usize, column: usize) -> Result<Vec<Option<i64>>> {
        let all = Rows::Run(0..segment.group(group).rows);
        let values = self.checked(segment, segment.read_columns(group, &[column], &all))?.remove(0);
        Ok(cast(&values, &DataType::Int64)
            .map_err(Error::internal)?
            .as_primitive::<Int64Type>()
            .iter()
            .collect())
    }
}

/// Of the partition column, in the table.
fn position_of(expiry: &Segment) -> usize {
    expiry.effect.as_ref().expect("an expiry has an effect").key.columns[0].position
}

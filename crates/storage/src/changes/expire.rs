//! Which rows of a part an expiry deletes.
//!
//! A sealed file holds one partition, so it nearly always lies wholly on one side of the cut, and is not read.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use berth_types::{Error, Result};

use super::lookup::column_of;
use crate::select::Rows;
use crate::stored::Segment;
use crate::{Part, Store};

impl Store {
    /// Leaves of `parts` the rows in which `column` is NULL, or no less than the one value of `expiry`.
    pub(super) fn expire(&self, parts: &mut Vec<Part>, expiry: &Arc<Segment>, column: usize) -> Result<()> {
        let kept_from = self.kept_from(expiry)?;
        let is_expired = |segment: &Segment| {
            segment.never_null == Some(column) && segment.known_zone(column).greatest < kept_from.into()
        };
        parts.retain(|part| !is_expired(&part.segment));
        for part in parts.iter_mut().filter(|part| part.segment.known_zone(column).least < kept_from.into()) {
            let segment = part.segment.clone();
            for (index, group) in self.checked(&segment, segment.groups())?.iter().enumerate() {
                if self.checked(&segment, segment.directory(index))?.chunks[column].zone.least
                    >= kept_from.into()
                {
                    continue;
                }
                for (position, time) in (group.first_row as u32..).zip(self.times(&segment, index, column)?) {
                    if time.is_some_and(|time| time < kept_from) && part.is_live(position) {
                        Arc::make_mut(part.deleted.get_or_insert_default()).insert(position);
                    }
                }
            }
        }
        parts.retain(|part| part.live_rows() > 0);
        Ok(())
    }

    /// Whether `expiry` covers a row that one of `tombstones` names.
    pub(super) fn expires_any(&self, expiry: &Arc<Segment>, tombstones: &Arc<Segment>) -> Result<bool> {
        let position = expiry.effect.as_ref().expect("an expiry has an effect").key.columns[0].position;
        let column = column_of(tombstones, position).expect("every key has the partition column");
        let kept_from = self.kept_from(expiry)?;
        for group in 0..tombstones.group_count as usize {
            if self.times(tombstones, group, column)?.into_iter().flatten().any(|time| time < kept_from) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn kept_from(&self, expiry: &Arc<Segment>) -> Result<i64> {
        self.times(expiry, 0, 0)?[0].ok_or_else(|| Error::internal("an expiry has no time"))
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

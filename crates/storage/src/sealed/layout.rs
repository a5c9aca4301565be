//! The columns, the order and the partitions of the files that one seal writes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{SortColumn, cast, filter_record_batch, not};
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use berth_types::{Column, Error, Result, Table, TimePartitions};

use super::merge::ORDER;
use super::plan::NO_TIME;
use crate::segment::directory::Directory;
use crate::segment::{Outline, Shape, order_by_runs};
use crate::stored::Segment;
use crate::zone::Zone;

pub(super) struct Layout {
    pub shape: Shape,
    pub schema: SchemaRef,
    /// The shape's order, and then the primary key's.
    pub order: Vec<usize>,
    pub columns: Vec<Column>,
    partitioning: Option<TimePartitions>,
}

/// What a file has in its partition column.
pub(super) struct Times {
    zone: Zone,
    has_null: bool,
}

impl Times {
    pub const NONE: Times = Times { zone: Zone::NONE, has_null: false };

    pub fn join(self, other: Times) -> Times {
        Times { zone: self.zone.join(other.zone), has_null: self.has_null || other.has_null }
    }
}

impl Layout {
    /// Only as wide as the widest of `shapes`, and not as the table is by now: queries of versions from before an
    /// ALTER TABLE will read the files too.
    pub fn new<'a>(table: &Table, shapes: impl Iterator<Item = &'a Shape>) -> Result<Layout> {
        let mut shape = Shape { kinds: Vec::new(), sort_by: Vec::new() };
        for Shape { kinds, sort_by } in shapes {
            if shape.kinds.is_empty() {
                shape.sort_by.clone_from(sort_by);
            }
            for (widest, kind) in
                shape.kinds.iter_mut().zip(kinds).filter(|(widest, kind)| widest.widens_to(**kind))
            {
                *widest = *kind;
            }
            shape.kinds.extend(kinds.iter().skip(shape.kinds.len()));
        }
        if shape.kinds.len() > table.columns.len() {
            return Err(Error::internal("a bucket has more columns than its table"));
        }
        let columns =
            table.columns.iter().zip(&shape.kinds).map(|(column, &kind)| Column { kind, ..column.clone() });
        Ok(Layout {
            schema: shape.schema(),
            order: shape.sort_by.clone(),
            columns: columns.collect(),
            partitioning: table.partitioning.filter(|partitioning| partitioning.column < shape.kinds.len()),
            shape,
        })
    }

    /// Whether rows that arrive in order of time are also in the order of the files.
    pub fn is_sorted_by_time(&self) -> bool {
        self.partitioning.is_none_or(|partitioning| self.order.first() == Some(&partitioning.column))
    }

    /// Fills in and widens the columns of an older shape.
    pub fn conform(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let columns = self.columns.iter().enumerate();
        let columns =
            columns.map(|(index, column)| column.conform(rows.columns().get(index), rows.num_rows()));
        RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_>>()?).map_err(Error::internal)
    }

    /// The positions of `rows`, in order.
    pub fn sort(&self, rows: &RecordBatch) -> Result<Vec<u32>> {
        if self.order.is_empty() {
            return Ok((0..rows.num_rows() as u32).collect());
        }
        let key = |&column: &usize| SortColumn { values: rows.column(column).clone(), options: Some(ORDER) };
        Ok(order_by_runs(&Vec::from_iter(self.order.iter().map(key)))?.values().to_vec())
    }

    /// The partition of each row.
    pub fn partitions(&self, rows: &RecordBatch) -> Result<Vec<i64>> {
        let Some(partitioning) = self.partitioning else { return Ok(vec![NO_TIME; rows.num_rows()]) };
        let times = cast(rows.column(partitioning.column), &DataType::Int64).map_err(Error::internal)?;
        let times = times.as_primitive::<Int64Type>().iter();
        Ok(times.map(|time| time.map_or(NO_TIME, |time| self.partition(time))).collect())
    }

    /// Takes out of `batches` the rows of the partitions before `end`.
    pub fn take_before(&self, batches: &mut [RecordBatch], end: i64) -> Result<Vec<RecordBatch>> {
        let take = |batch: &mut RecordBatch| {
            let is_before = BooleanArray::from_iter(self.partitions(batch)?.iter().map(|it| Some(*it < end)));
            let taken = filter_record_batch(batch, &is_before).map_err(Error::internal)?;
            *batch = not(&is_before)
                .and_then(|rest| filter_record_batch(batch, &rest))
                .map_err(Error::internal)?;
            Ok(taken)
        };
        batches.iter_mut().map(take).collect()
    }

    /// Adds to `counts` how many of `rows` each partition has.
    pub fn count(&self, rows: &RecordBatch, counts: &mut BTreeMap<i64, u64>) -> Result<()> {
        for run in self.partitions(rows)?.chunk_by(|a, b| a == b) {
            *counts.entry(run[0]).or_default() += run.len() as u64;
        }
        Ok(())
    }

    pub fn add_times(&self, times: &mut Times, rows: &RecordBatch) {
        if let Some(TimePartitions { column, .. }) = self.partitioning {
            times.zone = times.zone.join(Zone::of(self.shape.kinds[column], rows.column(column)));
            times.has_null |= rows.column(column).null_count() > 0;
        }
    }

    pub fn times_of(&self, group: &Directory) -> Times {
        let chunk = self.partitioning.map(|it| &group.chunks[it.column]);
        chunk.map_or(Times::NONE, |it| Times { zone: it.zone, has_null: it.may_have_nulls })
    }

    pub fn note_times(&self, outline: &mut Outline, times: Times) {
        let Some(TimePartitions { column, .. }) = self.partitioning else { return };
        let others = outline.dates.iter().copied().filter(|(own, _)| *own != column);
        outline.dates = others.chain([(column, times.zone)]).collect();
        outline.never_null = (!times.has_null).then_some(column);
    }

    pub fn partitions_of(&self, segment: &Outline) -> RangeInclusive<i64> {
        let zone =
            self.partitioning.and_then(|it| segment.dates.iter().find(|(column, _)| *column == it.column));
        match zone.filter(|(_, zone)| *zone != Zone::NONE) {
            Some((_, zone)) => self.partition(zone.least as i64)..=self.partition(zone.greatest as i64),
            None => NO_TIME..=NO_TIME,
        }
    }

    /// Unless they are of several.
    pub fn only_partition(&self, Times { zone, has_null }: &Times) -> Option<i64> {
        if *zone == Zone::NONE {
            return Some(NO_TIME);
        }
        let first = self.partition(zone.least as i64);
        (!has_null && self.partition(zone.greatest as i64) == first).then_some(first)
    }

    /// By what is known without reading it.
    pub fn may_have(&self, segment: &Segment, partition: i64) -> bool {
        let Some(partitioning) = self.partitioning.filter(|_| partition != NO_TIME) else { return true };
        match segment.known_zone(partitioning.column) {
            Zone::ALL => true,
            Zone::NONE => false,
            zone => (self.partition(zone.least as i64)..=self.partition(zone.greatest as i64))
                .contains(&partition),
        }
    }

    fn partition(&self, time: i64) -> i64 {
        self.partitioning.map_or(NO_TIME, |it| it.number(self.shape.kinds[it.column], time))
    }
}

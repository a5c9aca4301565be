//! An aggregate's groups and their states, for as long as they fit in memory.

use arrow::array::ArrayRef;
use arrow::datatypes::{FieldRef, SchemaRef};
use berth_columns::Chunk;
use datafusion::error::Result;

use super::accumulation::{Accumulation, States};
use super::call::{Call, Form};
use super::grouping::Grouping;
use super::ids::Numbered;
use super::shortcuts::KnownGroups;
use crate::operators::groups::Groups;
use crate::operators::narrow::{Memos, ROWS_MIN};

pub(super) struct Table<'a> {
    /// Without keys there is one group, from the start.
    groups: Option<Groups>,
    /// `None` once the shortcuts have given way.
    known: Option<Box<KnownGroups>>,
    calls: Vec<Accumulation<'a>>,
    memos: Memos,
    pub rows_read: usize,
    bytes: usize,
}

impl<'a> Table<'a> {
    pub fn new(keys: &[FieldRef], calls: &'a [Call]) -> Result<Table<'a>> {
        let accumulation = |call: &'a Call| {
            Ok(Accumulation::new(
                call,
                match keys {
                    [] => States::Ungrouped(call.function.create_accumulator()?),
                    _ => States::Grouped(call.groups_accumulator()?),
                },
            ))
        };
        Ok(Table {
            groups: (!keys.is_empty()).then(|| Groups::new(keys)).transpose()?,
            known: Some(Box::default()),
            calls: calls.iter().map(accumulation).collect::<Result<_>>()?,
            memos: Memos::default(),
            rows_read: 0,
            bytes: 0,
        })
    }

    pub fn count(&self) -> usize {
        self.groups.as_ref().map_or(1, Groups::count)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, chunk: &Chunk, schema: &SchemaRef, keys: &[usize], form: Form) -> Result<()> {
        let grouping = self.group(chunk, keys)?;
        self.rows_read += chunk.rows;
        if form == Form::States || chunk.rows < ROWS_MIN {
            let rows = chunk.to_batch(schema)?;
            self.calls.iter_mut().try_for_each(|call| call.add_batch((&rows, form), &grouping))?;
        } else {
            let are_groups_large = self.rows_read >= 3 * grouping.count;
            for call in &mut self.calls {
                call.add_chunk(chunk, &grouping, are_groups_large, &mut self.memos)?;
            }
        }
        self.measure();
        Ok(())
    }

    /// Gives up what it keeps only for speed, unless its bytes fit.
    pub fn yield_to(&mut self, fits: impl FnOnce(usize) -> Result<bool>) {
        if !fits(self.bytes).unwrap_or(false) {
            (self.known, self.memos) = Default::default();
            self.calls.iter_mut().for_each(|call| call.seen = None);
            self.measure();
        }
    }

    /// The keys, and then each call's columns.
    pub fn finish(self, form: Form) -> Result<Vec<ArrayRef>> {
        let count = self.count();
        let mut columns = self.groups.map_or(Ok(Vec::new()), Groups::into_keys)?;
        for call in self.calls {
            columns.extend(call.finish(count, form)?);
        }
        Ok(columns)
    }

    fn measure(&mut self) {
        self.bytes = self.groups.as_ref().map_or(0, Groups::bytes)
            + self.known.as_deref().map_or(0, KnownGroups::bytes)
            + self.calls.iter().map(Accumulation::bytes).sum::<usize>()
            + self.memos.bytes();
    }

    fn group(&mut self, chunk: &Chunk, keys: &[usize]) -> Result<Grouping> {
        let Some(groups) = &mut self.groups else {
            return Ok(Grouping::new(Numbered::Same(0), chunk.rows, 1));
        };
        let keys = Vec::from_iter(keys.iter().map(|key| &chunk.columns[*key]));
        let number =
            |rows: &_, numbers: &mut _| groups.number_rows(&keys, rows, numbers).map(|()| groups.count());
        if let Some(grouping) = Grouping::of_few(&keys, number)? {
            return Ok(grouping);
        }
        if let Some(known) = self.known.as_mut().filter(|_| chunk.rows >= ROWS_MIN)
            && let Some(numbers) = known.number(&keys, groups)?
        {
            return Ok(Grouping::new(numbers, chunk.rows, groups.count()));
        }
        let mut numbers = Vec::new();
        groups.number(&Vec::from_iter(keys.iter().map(|key| key.to_arrow())), &mut numbers)?;
        Ok(Grouping::hashed(numbers, groups.count()))
    }
}

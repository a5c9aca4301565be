//! The hash aggregate, whole or as one phase of a two-phase aggregate.
//!
//! | Phase | Reads | Emits |
//! |---|---|---|
//! | whole | rows | each group's final values |
//! | partial | rows | each group's *states*, such as a sum and a count for `avg` |
//! | final | states | each group's final values |
//!
//! [`Groups`] gives each distinct key a number, and DataFusion's accumulators keep a state under each number. Rows
//! come in their stored forms, and most reach no accumulator: see [`seen`] and [`subtotals`].
//!
//! Invariant: the whole and final phases emit a group exactly once. The partial phase may emit it many times, since
//! the final phase merges states. So when the table is full they differ:
//!
//! - A partial aggregate *flushes*: it emits its groups and starts with an empty table. It also does so when
//!   grouping is not reducing the rows, and then *bypasses* the table for a while: each row is a group of its own.
//!   And it flushes a large table whose older groups get no more rows.
//! - The others spill their groups' states into [partitions](Partitioner), and start with an empty table. When the
//!   input has ended, they merge the states of one partition at a time.
//!
//! A single group's state must fit in the query's memory, but for the sets of a distinct count: see [`long_sets`].

mod accumulation;
mod bitmaps;
mod by_slice;
mod call;
mod correction;
mod counted;
mod decomposed;
mod distinct;
mod grouping;
mod grouping_sets;
mod long_sets;
mod seen;
mod subtotals;
mod table;

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use berth_columns::{Chunk, Column, Grain};
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt};

use self::accumulation::{Accumulation, States};
use self::call::{Call, Form};
pub use self::correction::has_forms;
use self::decomposed::Decomposed;
use self::grouping_sets::GroupingSets;
use self::long_sets::Shed;
use self::table::Table;
use super::partitioner::Partitioner;
use super::streams::{Output, Reader, generate};
use super::{BatchStream, ChunkStream, Inputs, Operator, Run, morsels, push_down};
use crate::bounds::aggregates::Keeps;
use crate::bounds::expansion::{Expansion, portions};
use crate::encoding::{Functions, nameless};
use crate::memory::Share;
use crate::steps::{self, Phase};

/// A partial aggregate that has this many groups, and nine for every ten rows read, flushes them. A larger
/// table would only miss the processor's caches more.
const PARTIAL_FLUSH_GROUPS: usize = 64 << 10;
/// It then bypasses the table for this many times the rows, before it tries again.
const BYPASSED_FOR_EACH_ROW: usize = 8;
/// Groups that have not been told apart after so many levels of partitions must fit together.
const LEVELS_MAX: usize = 4;

#[derive(Clone)]
struct Aggregate {
    input: Arc<dyn Operator>,
    keys: Vec<usize>,
    calls: Vec<Call>,
    reads: Form,
    gives: Form,
    /// With grouping sets, the keys of the groups that there are even without a row.
    empty_sets: Option<Vec<ArrayRef>>,
    expansion: Arc<Expansion>,
    of_values: SchemaRef,
    of_states: SchemaRef,
}

pub(super) fn compile(
    step: &steps::Aggregate,
    input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    Ok(match &step.decomposition {
        Some(how) => Arc::new(Decomposed::new(step, how, input, functions)?),
        None => Arc::new(aggregate(step, input, functions)?),
    })
}

fn aggregate(
    step: &steps::Aggregate,
    mut input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Aggregate> {
    let (mut keys, mut empty_sets) = (step.keys.clone(), None);
    if let Some(sets) = &step.sets {
        let sets = GroupingSets::new(input, &keys, sets)?;
        (keys, empty_sets) = (sets.keys(), Some(sets.empty_sets()?).filter(|keys| !keys[0].is_empty()));
        input = Arc::new(sets);
    }
    let raw = step.raw.as_ref().map_or(Ok(input.schema().clone()), |raw| raw.decode())?;
    let mut of_values: Vec<FieldRef> = keys.iter().map(|key| input.schema().fields()[*key].clone()).collect();
    let (mut of_states, mut calls) = (of_values.clone(), Vec::new());
    for call in &step.calls {
        let mut call = Call::new(call, &raw, of_states.len(), functions)?;
        call.share_filter(&calls);
        of_values.push(nameless(&call.function.field()));
        of_states.extend(call.function.state_fields()?.iter().map(|field| nameless(field)));
        calls.push(call);
    }
    let form_in = |phase| if step.phase == phase { Form::States } else { Form::Values };
    let (reads, gives) = (form_in(Phase::Final), form_in(Phase::Partial));
    let called: Vec<_> = calls.iter().map(|call| call.function.clone()).collect();
    let keeps = Keeps::new(reads == Form::States, &keys, &called, input.schema())?;
    for call in &mut calls {
        call.limits = keeps.limits(&call.function, &raw);
    }
    let [of_values, of_states] = [of_values, of_states].map(|fields| Arc::new(Schema::new(fields)));
    let expansion = Arc::new(keeps.expansion);
    Ok(Aggregate { input, keys, calls, reads, gives, empty_sets, expansion, of_values, of_states })
}

impl Operator for Aggregate {
    fn schema(&self) -> &SchemaRef {
        self.schema_of(self.gives)
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let schema = self.schema().clone();
        self.start_chunks(run, runtime_filters, Vec::new())
            .map(move |chunk| Ok(chunk?.to_batch(&schema)?))
            .boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        runtime_filters: Vec<RuntimeFilter>,
        _: Vec<Grain>,
    ) -> ChunkStream {
        if self.gives == Form::Values
            && !self.keys.is_empty()
            && let (own, filters) = (self.clone(), runtime_filters.clone())
            && let Some(morsels) = morsels::start_each(&*self, run, morsels::SizedBy::Output, move |run| {
                own.clone().start_chunks(run, filters.clone(), Vec::new())
            })
        {
            return morsels;
        }
        let runtime_filters = push_down(&runtime_filters, |column| self.keys.get(column).copied());
        let input = match self.reads {
            Form::Values => self.input.clone().start_chunks(run, runtime_filters, self.grains()),
            Form::States => {
                let grains = vec![Grain::Exact; self.input.schema().fields().len()];
                self.cut(self.input.clone().start_chunks(run, runtime_filters, grains))
            }
        };
        let input = self.expansion.clone().portions(input).boxed();
        let (own, run) = (self.clone(), run.clone());
        let groups = generate(async move |output| match own.keys.is_empty() {
            true => own.ungrouped(input, &run, output).await,
            false => own.grouped(input, &run, output).await,
        });
        let groups = if self.gives == Form::States { self.cut(groups) } else { groups };
        if self.keys.is_empty() { groups } else { portions(groups).boxed() }
    }
}

/// Its rows come together by group, as an order's lines do. The groups that they have left would only slow it down.
fn has_moved_on(table: &Table) -> bool {
    table.count() >= PARTIAL_FLUSH_GROUPS.max(table.rows_read / 4).max(32 * table.rows_of_old_groups)
}

fn is_futile(table: &Table) -> bool {
    table.count() >= PARTIAL_FLUSH_GROUPS.max(table.rows_read / 10 * 9)
}

impl Aggregate {
    fn schema_of(&self, form: Form) -> &SchemaRef {
        if form == Form::States { &self.of_states } else { &self.of_values }
    }

    fn grains(&self) -> Vec<Grain> {
        let mut grains = vec![Grain::Presence; self.input.schema().fields().len()];
        self.keys.iter().for_each(|key| grains[*key] = Grain::Exact);
        self.calls.iter().for_each(|call| call.refine(&mut grains, self.input.schema()));
        grains
    }

    fn table(&self) -> Result<Table<'_>> {
        Table::new(&self.of_states.fields()[..self.keys.len()], &self.calls)
    }

    async fn ungrouped(&self, mut input: ChunkStream, run: &Run, output: Output<Chunk>) -> Result<()> {
        let (mut table, mut shed, mut share) = (self.table()?, Shed::default(), run.share());
        while let Some(chunk) = input.try_next().await? {
            table.add(&chunk, self.input.schema(), &[], self.reads)?;
            table.yield_to(|bytes| share.fits(bytes))?;
            if self.gives == Form::Values {
                shed.unless_it_fits(&mut table, 1, &mut share, run).await?;
            } else if table.has_long_sets() && !share.fits(table.bytes()).unwrap_or(false) {
                let (_overrun, full) =
                    (share.overrun(table.bytes())?, std::mem::replace(&mut table, self.table()?));
                output.give(self.finish(full, Form::States)?).await;
            }
            share.require(table.bytes())?;
        }
        output.give(shed.finish(self, table, &mut share, run).await?).await;
        Ok(())
    }

    async fn grouped(self: &Arc<Self>, input: ChunkStream, run: &Run, output: Output<Chunk>) -> Result<()> {
        let (mut input, mut share) = (Reader::new(input), run.share());
        if let Some(keys) = &self.empty_sets
            && !input.has_more().await?
        {
            output
                .give(self.without_rows(keys.iter().cloned().map(Column::Plain).collect(), self.gives)?)
                .await;
        }
        let mut pending = vec![(input, self.reads, 0)];
        while let Some((mut input, form, level)) = pending.pop() {
            let mut spilled: Option<Box<Partitioner>> = None;
            while input.has_more().await? {
                let (table, shed) = self.fill(&mut input, form, level, &mut share, run).await?;
                let overrun = share.overrun(table.bytes())?;
                if self.gives == Form::States || spilled.is_none() && !input.has_more().await? {
                    let bypasses = self.gives == Form::States && is_futile(&table);
                    let rows_to_bypass = if bypasses { BYPASSED_FOR_EACH_ROW * table.rows_read } else { 0 };
                    output.give(shed.finish(self, table, &mut share, run).await?).await;
                    drop(overrun);
                    self.bypass(&mut input, rows_to_bypass, &output).await?;
                    continue;
                }
                let spilled = match &mut spilled {
                    Some(spilled) => spilled,
                    none => none.insert(
                        Partitioner::new(run, &self.of_states, (0..self.keys.len()).collect(), level)?.into(),
                    ),
                };
                let mut states = portions(self.cut(shed.into_states(self, table)?));
                while let Some(states) = states.try_next().await? {
                    spilled.push_chunk(states).await?;
                }
            }
            for partition in spilled.map(|spilled| spilled.finish()).transpose()?.into_iter().flatten() {
                let states = self.cut(partition.read_chunks());
                let states = self.expansion.of_states().portions(states).boxed();
                pending.push((Reader::new(states), Form::States, level + 1));
            }
        }
        Ok(())
    }

    async fn bypass(
        &self,
        input: &mut Reader<Chunk>,
        mut rows_left: usize,
        output: &Output<Chunk>,
    ) -> Result<()> {
        while rows_left > 0
            && let Some(chunk) = input.next().await?
        {
            let mut columns = Vec::from_iter(self.keys.iter().map(|key| chunk.columns[*key].clone()));
            columns.extend(self.table()?.each_alone(&chunk, self.input.schema(), self.reads)?);
            let count = chunk.rows;
            output.give(Chunk { columns, rows: count }).await;
            rows_left = rows_left.saturating_sub(count);
        }
        Ok(())
    }

    fn without_rows(&self, keys: Vec<Column>, form: Form) -> Result<Chunk> {
        let Some(key) = keys.first() else { return self.finish(self.table()?, form) };
        let (numbers, mut columns) = (Vec::from_iter(0..key.rows()), keys);
        for call in &self.calls {
            let states = States::Grouped(call.over_no_rows(&numbers)?);
            columns.extend(Accumulation::new(call, states).finish(numbers.len(), form)?);
        }
        Ok(Chunk { columns, rows: numbers.len() })
    }

    /// Groups at least one chunk, and goes on until the input ends or the table is full.
    async fn fill(
        &self,
        input: &mut Reader<Chunk>,
        form: Form,
        level: usize,
        share: &mut Share,
        run: &Run,
    ) -> Result<(Table<'_>, Shed)> {
        let (mut table, mut shed) = (self.table()?, Shed::default());
        let (schema, keys) = match level {
            0 => (self.input.schema(), self.keys.clone()),
            _ => (&self.of_states, Vec::from_iter(0..self.keys.len())),
        };
        while let Some(chunk) = input.next().await? {
            table.add(&chunk, schema, &keys, form)?;
            // The table is copied when it grows, and when it is emitted.
            table.yield_to(|bytes| share.fits(2 * bytes))?;
            if self.gives == Form::Values {
                shed.unless_it_fits(&mut table, 2, share, run).await?;
            }
            let bytes = 2 * table.bytes();
            let is_full = if self.gives == Form::States {
                !share.fits(bytes).unwrap_or(false) || is_futile(&table) || has_moved_on(&table)
            } else if level == LEVELS_MAX || level > 0 && table.count() == 1 {
                share.require(bytes).map(|()| false)?
            } else {
                !share.fits(bytes)?
            };
            if is_full {
                break;
            }
        }
        Ok((table, shed))
    }

    fn finish(&self, table: Table, form: Form) -> Result<Chunk> {
        Ok(Chunk { rows: table.count(), columns: table.finish(form)? })
    }
}

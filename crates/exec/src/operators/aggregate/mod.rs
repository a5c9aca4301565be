//! The hash aggregate, whole or as one phase of a two-phase aggregate.
//!
//! | Phase | Reads | Emits |
//! |---|---|---|
//! | whole | rows | each group's final values |
//! | partial | rows | each group's *states*, such as a sum and a count for `avg` |
//! | final | states | each group's final values |
//!
//! [`Groups`] gives each distinct key a number, and DataFusion's accumulators keep a state under each number.
//!
//! Invariant: the whole and final phases emit a group exactly once. The partial phase may emit it many times, since
//! the final phase merges states. So when the table is full they differ:
//!
//! - A partial aggregate *flushes*: it emits its groups and starts with an empty table. It also does so when
//!   grouping is not reducing the rows, and then *bypasses* the table for a while: each row is a group of its own.
//! - The others spill their groups' states into [partitions](Partitioner), and start with an empty table. When the
//!   input has ended, they merge the states of one partition at a time.
//!
//! A single group cannot be divided, so its state must fit in the query's memory.

mod call;
mod decomposed;
mod distinct;
mod grouping_sets;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use futures::{StreamExt, TryStreamExt};

use self::call::{Call, Form};
use self::decomposed::Decomposed;
use self::grouping_sets::GroupingSets;
use super::groups::Groups;
use super::partitioner::Partitioner;
use super::streams::{BATCH_ROWS, Output, Reader, generate, slices};
use super::{BatchStream, Operator, Run, batch, morsels, push_down};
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

struct Table {
    groups: Groups,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    rows_read: usize,
}

pub(super) fn compile(
    step: &steps::Aggregate,
    mut input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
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
        let call = Call::new(call, &raw, of_states.len(), functions)?;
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
    let aggregate =
        Aggregate { input, keys, calls, reads, gives, empty_sets, expansion, of_values, of_states };
    Ok(match step.decomposable_over {
        Some(scan) => Arc::new(Decomposed::new(aggregate, scan)),
        None => Arc::new(aggregate),
    })
}

impl Operator for Aggregate {
    fn schema(&self) -> &SchemaRef {
        self.schema_of(self.gives)
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        if self.gives == Form::Values
            && !self.keys.is_empty()
            && let Some(morsels) = morsels::start(&self, run, &runtime_filters)
        {
            return morsels;
        }
        let runtime_filters = push_down(&runtime_filters, |column| self.keys.get(column).copied());
        let input = self.expansion.clone().portions(self.input.clone().start(run, runtime_filters)).boxed();
        let run = run.clone();
        match self.keys.is_empty() {
            true => generate(async move |output| self.ungrouped(input, run.share(), output).await),
            false => portions(generate(async move |output| self.grouped(input, &run, output).await)).boxed(),
        }
    }
}

impl Table {
    fn bytes(&self) -> usize {
        self.groups.bytes() + self.accumulators.iter().map(|each| each.size()).sum::<usize>()
    }

    fn is_futile(&self) -> bool {
        self.groups.count() >= PARTIAL_FLUSH_GROUPS.max(self.rows_read / 10 * 9)
    }
}

impl Aggregate {
    fn schema_of(&self, form: Form) -> &SchemaRef {
        if form == Form::States { &self.of_states } else { &self.of_values }
    }

    async fn ungrouped(&self, mut input: BatchStream, mut share: Share, output: Output) -> Result<()> {
        let accumulators = self.calls.iter().map(|call| call.function.create_accumulator());
        let mut accumulators = accumulators.collect::<Result<Vec<_>>>()?;
        while let Some(rows) = input.try_next().await? {
            for (call, accumulator) in self.calls.iter().zip(&mut accumulators) {
                call.add(accumulator.as_mut(), (&rows, self.reads))?;
            }
            share.require(accumulators.iter().map(|accumulator| accumulator.size()).sum())?;
        }
        let mut columns = Vec::new();
        for (call, mut accumulator) in self.calls.iter().zip(accumulators) {
            call.limits.map_or(Ok(()), |limits| limits.admit_result(accumulator.size()))?;
            for value in
                if self.gives == Form::States { accumulator.state()? } else { vec![accumulator.evaluate()?] }
            {
                columns.push(value.to_array()?);
            }
        }
        output.give(batch(self.schema(), columns, 1)?).await;
        Ok(())
    }

    async fn grouped(&self, input: BatchStream, run: &Run, output: Output) -> Result<()> {
        let (mut input, mut share) = (Reader::new(input), run.share());
        if let Some(keys) = &self.empty_sets
            && !input.has_more().await?
        {
            output.give(self.without_rows(keys)?).await;
        }
        let mut pending = vec![(input, self.reads, 0)];
        while let Some((mut input, form, level)) = pending.pop() {
            let mut spilled: Option<Box<Partitioner>> = None;
            while input.has_more().await? {
                let table = self.fill(&mut input, form, level, &mut share).await?;
                let overrun = share.overrun(table.bytes())?;
                if self.gives == Form::States || spilled.is_none() && !input.has_more().await? {
                    let bypasses = self.gives == Form::States && table.is_futile();
                    let rows_to_bypass = if bypasses { BYPASSED_FOR_EACH_ROW * table.rows_read } else { 0 };
                    output.give(self.finish(table, self.gives)?).await;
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
                let mut states = portions(futures::stream::iter(
                    slices(self.finish(table, Form::States)?, BATCH_ROWS).map(Ok),
                ));
                while let Some(states) = states.try_next().await? {
                    spilled.push(&states).await?;
                }
            }
            for partition in spilled.map(|spilled| spilled.finish()).transpose()?.into_iter().flatten() {
                let states = self.expansion.of_states().portions(partition.read()).boxed();
                pending.push((Reader::new(states), Form::States, level + 1));
            }
        }
        Ok(())
    }

    async fn bypass(&self, input: &mut Reader, mut rows_left: usize, output: &Output) -> Result<()> {
        while rows_left > 0
            && let Some(rows) = input.next().await?
        {
            let (count, numbers) = (rows.num_rows(), Vec::from_iter(0..rows.num_rows()));
            let mut columns: Vec<_> = self.keys.iter().map(|key| rows.column(*key).clone()).collect();
            for call in &self.calls {
                let mut accumulator = call.groups_accumulator()?;
                call.add_to_groups(accumulator.as_mut(), (&rows, self.reads), &numbers, count)?;
                columns.extend(accumulator.state(EmitTo::All)?);
            }
            output.give(batch(&self.of_states, columns, count)?).await;
            rows_left = rows_left.saturating_sub(count);
        }
        Ok(())
    }

    fn without_rows(&self, keys: &[ArrayRef]) -> Result<RecordBatch> {
        let (mut groups, mut numbers) = (Groups::new(&self.of_states.fields()[..keys.len()])?, Vec::new());
        groups.number(keys, &mut numbers)?;
        let accumulators = self.calls.iter().map(|call| call.over_no_rows(&numbers, self.input.schema()));
        let accumulators = accumulators.collect::<Result<_>>()?;
        self.finish(Table { groups, accumulators, rows_read: 0 }, self.gives)
    }

    /// Groups at least one batch, and goes on until the input ends or the table is full.
    async fn fill(&self, input: &mut Reader, form: Form, level: usize, share: &mut Share) -> Result<Table> {
        let groups = Groups::new(&self.of_states.fields()[..self.keys.len()])?;
        let accumulators = self.calls.iter().map(Call::groups_accumulator).collect::<Result<Vec<_>>>()?;
        let (mut table, mut numbers) = (Table { groups, accumulators, rows_read: 0 }, Vec::new());
        while let Some(rows) = input.next().await? {
            let Table { groups, accumulators, rows_read } = &mut table;
            let key = |(at, key): (usize, &usize)| rows.column(if level > 0 { at } else { *key }).clone();
            groups.number(&self.keys.iter().enumerate().map(key).collect::<Vec<_>>(), &mut numbers)?;
            for (call, accumulator) in self.calls.iter().zip(&mut *accumulators) {
                call.add_to_groups(accumulator.as_mut(), (&rows, form), &numbers, groups.count())?;
            }
            *rows_read += rows.num_rows();
            // The table is copied when it grows, and when it is emitted.
            let bytes = 2 * table.bytes();
            let is_full = if self.gives == Form::States {
                !share.fits(bytes).unwrap_or(false) || table.is_futile()
            } else if level == LEVELS_MAX || level > 0 && table.groups.count() == 1 {
                share.require(bytes).map(|()| false)?
            } else {
                !share.fits(bytes)?
            };
            if is_full {
                break;
            }
        }
        Ok(table)
    }

    fn finish(&self, Table { groups, accumulators, .. }: Table, form: Form) -> Result<RecordBatch> {
        let count = groups.count();
        let mut columns = groups.into_keys()?;
        for mut accumulator in accumulators {
            match form {
                Form::States => columns.extend(accumulator.state(EmitTo::All)?),
                Form::Values => columns.push(accumulator.evaluate(EmitTo::All)?),
            }
        }
        batch(self.schema_of(form), columns, count)
    }
}

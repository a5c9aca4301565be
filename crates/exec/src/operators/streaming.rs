//! The operators that buffer no rows: filter, projection, union and limit.

use std::future::ready;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_columns::{Chunk, Column, Grain, bits};
use berth_types::{RuntimeFilter, Test};
use datafusion::error::Result;
use datafusion::physical_expr::expressions;
use futures::{StreamExt, TryStreamExt, stream};

use super::fast_paths::{bare, with_fast_paths};
use super::narrow::{Memos, Program, ROWS_MIN, is_timestamp, refine, truths_of};
use super::runtime_filters::{Pushdown, conditions_below};
use super::streams::generate;
use super::{
    BatchStream, ChunkStream, Inputs, Operator, Run, column_of, decode_all, evaluate, evaluate_all,
    push_down, renamed,
};
use crate::bounds::expansion::portions;
use crate::bounds::expression::room_for;
use crate::encoding::{EncodedExpr, Functions, nameless};
use crate::slicing::{in_slices, repeats_columns};
use crate::waiting::{computed_bytes, picked_bytes};

struct Filter {
    input: Arc<dyn Operator>,
    condition: Program,
    pushdown: Pushdown,
    kept: Vec<usize>,
    schema: SchemaRef,
}

struct Projection {
    input: Arc<dyn Operator>,
    values: Vec<Program>,
    repeats_columns: bool,
    schema: SchemaRef,
}

struct Union {
    arms: Vec<Arc<dyn Operator>>,
    schema: SchemaRef,
}

struct Limit {
    input: Arc<dyn Operator>,
    skip: usize,
    fetch: usize,
}

pub(super) fn filter(
    condition: &EncodedExpr,
    kept: &[usize],
    input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let condition = condition.decode(input.schema(), functions)?;
    let pushdown = Pushdown::of(&condition, input.schema())?;
    let (condition, schema) =
        (with_fast_paths(condition, input.schema())?, Arc::new(input.schema().project(kept)?));
    let condition = Program::new(condition, input.schema());
    Ok(Arc::new(Filter { input, condition, pushdown, kept: kept.to_vec(), schema }))
}

/// `None` asks for batches, which are large and plain.
pub(super) fn read(
    input: &Arc<dyn Operator>,
    run: &Run,
    runtime_filters: Vec<RuntimeFilter>,
    grains: Option<Vec<Grain>>,
) -> ChunkStream {
    match grains {
        Some(grains) => input.clone().start_chunks(run, runtime_filters, grains),
        None => input.clone().start(run, runtime_filters).map_ok(Chunk::from).boxed(),
    }
}

/// As for [`read`].
pub(super) type Wanted = Option<Vec<Grain>>;

/// An operator that treats each row by itself, and so gives batches and chunks in one way.
pub(super) trait RowWise: Send + Sync {
    /// The operator that reads all that it reads, and the schema of its output.
    fn ends(&self) -> (&dyn Operator, &SchemaRef);
    fn chunks(self: Arc<Self>, run: &Run, filters: Vec<RuntimeFilter>, wanted: Wanted) -> ChunkStream;
}

impl<T: RowWise> Operator for T {
    fn schema(&self) -> &SchemaRef {
        self.ends().1
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.ends().0.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, filters: Vec<RuntimeFilter>) -> BatchStream {
        let schema = self.ends().1.clone();
        self.chunks(run, filters, None).map(move |chunk| Ok(chunk?.to_batch(&schema)?)).boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        self.chunks(run, filters, Some(grains))
    }
}

impl Filter {
    fn apply(&self, chunk: &Chunk, has_passed: bool, memos: &mut Memos) -> Result<Option<(Chunk, usize)>> {
        let wanted = match chunk.columns.iter().all(|column| matches!(column, Column::Plain(_))) {
            _ if has_passed => Ok(bits::all(true, chunk.rows)),
            true => match evaluate(&self.condition.expr, &chunk.to_batch(self.input.schema())?) {
                Ok(truths) => truths_of(&Column::Plain(truths)),
                // This way tests each term only for the rows that the earlier ones leave open.
                Err(_) => self.condition.truths(chunk, memos),
            },
            false => self.condition.truths(chunk, memos),
        };
        let columns = self.kept.iter().map(|column| chunk.columns[*column].clone()).collect();
        let Some(kept) = Chunk { columns, rows: chunk.rows }.filter(&wanted?)? else { return Ok(None) };
        let bytes = kept.columns.iter().map(picked_bytes).sum::<usize>() + memos.bytes();
        Ok(Some((kept, bytes)))
    }
}

impl RowWise for Filter {
    fn ends(&self) -> (&dyn Operator, &SchemaRef) {
        (&*self.input, &self.schema)
    }

    fn chunks(self: Arc<Self>, run: &Run, filters: Vec<RuntimeFilter>, wanted: Wanted) -> ChunkStream {
        let mut is_kept = vec![false; self.input.schema().fields().len()];
        self.kept.iter().for_each(|column| is_kept[*column] = true);
        let (own, receipt) =
            self.pushdown.start((0..is_kept.len()).filter(|column| !is_kept[*column]).collect());
        let kept = |column: usize| Arc::new(expressions::Column::new("", self.kept[column])) as _;
        let conditions = conditions_below(&filters, self.input.schema(), kept);
        let filters = [own, push_down(&filters, |column| Some(self.kept[column])), conditions].concat();
        let grains = wanted.map(|wanted| {
            let mut grains = vec![Grain::Presence; self.input.schema().fields().len()];
            self.kept
                .iter()
                .zip(wanted)
                .for_each(|(column, grain)| grains[*column] = grain.min(grains[*column]));
            refine(&mut grains, &self.condition.expr, Grain::Exact, self.input.schema());
            grains
        });
        let (input, mut memos) = (read(&self.input, run, filters, grains), Memos::default());
        let kept = in_slices(input, move |chunk| self.apply(chunk, receipt.is_signed(), &mut memos));
        run.waiting.count(kept.try_filter_map(|chunk| ready(Ok(chunk)))).boxed()
    }
}

pub(super) fn project(
    values: &[EncodedExpr],
    input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let values = decode_all(values, input.schema(), functions)?;
    let fields = values.iter().map(|value| Ok(nameless(&*value.return_field(input.schema())?)));
    let schema = Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?));
    let repeats_columns = repeats_columns(values.iter());
    let values = values.into_iter().map(|value| Program::new(value, input.schema())).collect();
    Ok(Arc::new(Projection { input, repeats_columns, values, schema }))
}

impl Projection {
    /// For a reader that will widen the columns anyway, and for a few rows.
    fn apply_plainly(&self, chunk: &Chunk) -> Result<(Chunk, usize)> {
        let rows = chunk.to_batch(self.input.schema())?;
        let columns = evaluate_all(self.values.iter().map(|value| &value.expr), &rows)?;
        let bytes = computed_bytes(self.computed(&columns), rows.columns().iter());
        Ok((Chunk { columns: columns.into_iter().map(Column::Plain).collect(), rows: chunk.rows }, bytes))
    }

    fn apply(&self, chunk: &Chunk, memos: &mut Memos) -> Result<(Chunk, usize)> {
        fn plain(column: &Column) -> Option<&ArrayRef> {
            if let Column::Plain(array) = column { Some(array) } else { None }
        }
        let _room = room_for(self.computed(&self.values).count(), chunk.rows)?;
        let columns = self.values.iter().map(|value| value.evaluate(chunk, None, memos));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let narrow = self.computed(&columns).filter(|column| plain(column).is_none());
        let bytes =
            computed_bytes(self.computed(&columns).filter_map(plain), chunk.columns.iter().filter_map(plain))
                + narrow.map(picked_bytes).sum::<usize>();
        Ok((Chunk { columns, rows: chunk.rows }, bytes + memos.bytes()))
    }

    /// The range of a timestamp that a runtime filter on its date allows.
    fn under_date(&self, runtime_filter: &RuntimeFilter) -> Option<RuntimeFilter> {
        let (first, last) = match &runtime_filter.test {
            Test::Among(days) => (days.least(), days.greatest()),
            Test::Between(days) => days.clone().into_inner(),
            _ => return None,
        };
        let cast = bare(&self.values[runtime_filter.column].expr).downcast_ref::<expressions::CastExpr>()?;
        let column = cast.expr().downcast_ref::<expressions::Column>()?.index();
        let kind = self.input.schema().field(column).data_type();
        let day = Grain::Day
            .length(kind)
            .filter(|_| is_timestamp(kind) && *cast.cast_type() == DataType::Date32)?;
        let times = first.saturating_mul(day)..=last.saturating_add(1).saturating_mul(day);
        Some(RuntimeFilter { column, test: Test::Between(times) })
    }

    /// Of one item for each column, those of the columns that it does not just pass on.
    fn computed<'a, T>(&'a self, items: &'a [T]) -> impl Iterator<Item = &'a T> + Clone {
        let computed =
            items.iter().zip(&self.values).filter(|(_, value)| !value.expr.is::<expressions::Column>());
        computed.map(|(item, _)| item)
    }
}

impl RowWise for Projection {
    fn ends(&self) -> (&dyn Operator, &SchemaRef) {
        (&*self.input, &self.schema)
    }

    fn chunks(self: Arc<Self>, run: &Run, filters: Vec<RuntimeFilter>, wanted: Wanted) -> ChunkStream {
        let schema = self.input.schema();
        let of_days = filters.iter().filter_map(|runtime_filter| self.under_date(runtime_filter));
        let moved = push_down(&filters, |column| column_of(&self.values[column].expr, schema));
        let conditions = conditions_below(&filters, schema, |at| self.values[at].expr.clone());
        let filters = moved.into_iter().chain(of_days).chain(conditions).collect();
        let grains = wanted.map(|wanted| {
            let mut grains = vec![Grain::Presence; schema.fields().len()];
            self.values
                .iter()
                .zip(wanted)
                .for_each(|(value, grain)| refine(&mut grains, &value.expr, grain, schema));
            grains
        });
        let (keeps_forms, repeats_columns, mut memos) =
            (grains.is_some(), self.repeats_columns, Memos::default());
        let input = read(&self.input, run, filters, grains);
        let apply = move |chunk: &Chunk| match keeps_forms && chunk.rows >= ROWS_MIN {
            true => self.apply(chunk, &mut memos),
            false => self.apply_plainly(chunk),
        };
        let output = run.waiting.count(in_slices(input, apply));
        if repeats_columns { portions(output).boxed() } else { output.boxed() }
    }
}

pub(super) fn union(arms: Vec<Arc<dyn Operator>>) -> Arc<dyn Operator> {
    Arc::new(Union { schema: arms[0].schema().clone(), arms })
}

impl Operator for Union {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.arms.iter().all(|arm| arm.reads_only(inputs))
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let run = run.clone();
        let rows =
            stream::iter(self.arms.clone()).flat_map(move |arm| arm.start(&run, runtime_filters.clone()));
        rows.map(move |rows| renamed(&self.schema, rows?)).boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        let run = run.clone();
        let start = move |arm: Arc<dyn Operator>| arm.start_chunks(&run, filters.clone(), grains.clone());
        stream::iter(self.arms.clone()).flat_map(start).boxed()
    }
}

pub(super) fn limit(skip: usize, fetch: Option<usize>, input: Arc<dyn Operator>) -> Arc<dyn Operator> {
    Arc::new(Limit { input, skip, fetch: fetch.unwrap_or(usize::MAX) })
}

impl Operator for Limit {
    fn schema(&self) -> &SchemaRef {
        self.input.schema()
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let (mut input, mut skip, mut fetch) =
            (self.input.clone().start(run, Vec::new()), self.skip, self.fetch);
        generate(async move |output| {
            while fetch > 0
                && let Some(rows) = input.try_next().await?
            {
                let skipped = skip.min(rows.num_rows());
                let taken = fetch.min(rows.num_rows() - skipped);
                (skip, fetch) = (skip - skipped, fetch - taken);
                output.give(rows.slice(skipped, taken)).await;
            }
            Ok(())
        })
    }
}

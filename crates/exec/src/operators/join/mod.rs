//! The hash join: inner, outer, semi, anti and mark joins. Without keys, all rows have the same one.
//!
//! # Terms
//!
//! - The **build side** is the left input. All its rows are materialized, and indexed in a [`JoinTable`].
//!   If they do not fit in memory, the join goes [in parts](parts) or [spills](spilled).
//! - The **probe side** is the right input. It streams, and each batch is looked up in that table.
//! - A **pair** is a build row and a probe row that have equal keys and pass the join's further condition, if any.
//! - A side is **preserved** if some of its rows are emitted without a partner, depending on whether they are in
//!   any pair. [`Preserved`] says which rows. The other side's columns are then NULL, or not in the output.
//!
//! | Join | Emits pairs | Preserved rows |
//! |---|---|---|
//! | inner | yes | none |
//! | left, right, full | yes | the unmatched rows of that side, or of both |
//! | semi | no | the matched rows |
//! | anti | no | the unmatched rows |
//! | mark | no | all rows, each with a boolean that says whether it matched |
//!
//! # Phases
//!
//! ```text
//!                       build: k = 1, 2      probe: k = 2, 3      FULL JOIN
//!  1. build             hash all build rows
//!  2. each probe batch  its pairs                                 (2, 2)
//!                       then its own preserved rows               (NULL, 3)
//!  3. after the last    the preserved build rows                  (1, NULL)
//! ```
//!
//! Invariant: a preserved row is emitted only when no further pair can change its mark.
//!
//! The probe side starts only after the build. Unless its unmatched rows are wanted, it is given runtime filters:
//! the build side's values of each key of a plain type, and a range for each inequality between integer,
//! date or timestamp columns of the two sides.
//! Such a join with an empty build side ends at once.
//!
//! An estimate cannot say how many rows those filters will leave. So before it indexes a large build side, a join reads as
//! much of the probe side. If that ends first, the sides change places. If it was far shorter, its keys then *sift* the
//! rows that were held, which have passed no such filter.
//!
//! Where a key has many build rows, inequalities between the sides narrow them by a [sorted lookup](sorted).
//!
//! A build side that is the same for all the runs of an attempt is built by one of them, and [shared](crate::shared).
//!
//! The output is in no particular order.

mod bitmaps;
mod by_key;
mod columns;
mod held;
mod keys;
mod packing;
mod parts;
mod probe;
mod ranks;
mod sorted;
mod spilled;
mod table;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Grain};
use berth_types::{Code, KeySet, RuntimeFilter, Test, column_bytes};
use datafusion::error::Result;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::BinaryExpr;
use futures::{StreamExt, TryStreamExt, stream};

use self::bitmaps::{Bitmaps, Members, Pages};
use self::by_key::ByKey;
use self::columns::{BUILD, BuildRows, Columns, PROBE};
use self::held::Held;
use self::probe::Prober;
use self::sorted::Bound;
use self::table::JoinTable;
use super::morsels::SizedBy;
use super::streams::{Output, Reader, generate};
use super::{
    BatchStream, ChunkStream, Expr, Inputs, Operator, Run, column_of, decode, holding, morsels, push_down,
};
use crate::bounds::expansion::{batch_rows, portions};
use crate::encoding::Functions;
use crate::memory::Share;
use crate::slicing::code_of;
use crate::steps::{self, Preserved};
use crate::waiting::picked_bytes;

/// A table of fewer rows is built in microseconds.
const SWAPPED_ROWS_MIN: usize = 2048;
/// Held rows are first sifted by the table's keys, if they are so many times its rows.
const SIFTED_RATIO_MIN: usize = 5;
const SAMPLED_ROWS_MAX: usize = 512;

struct Join {
    sides: [Side; 2],
    nulls_match: bool,
    /// What a pair with equal keys must also satisfy, and the columns that it reads.
    condition: Option<(Expr, Columns)>,
    bounds: Vec<Bound>,
    /// If the condition tests [bitmaps]: their column, and the probe side's column of keys.
    bitmaps: Option<[usize; 2]>,
    output: Columns,
    emits_pairs: bool,
    /// In one batch.
    pairs_max: usize,
}

#[derive(Clone)]
struct Side {
    input: Arc<dyn Operator>,
    keys: Vec<usize>,
    preserves: Option<Preserved>,
    may_reread: bool,
}

/// Rows of the build side, ready to be probed.
struct Built {
    rows: BuildRows,
    table: JoinTable,
    bitmaps: Option<Bitmaps>,
    by_key: Option<ByKey>,
    /// For the probe side.
    runtime_filters: Vec<RuntimeFilter>,
    shares: Vec<Share>,
}

/// The first build side that any run has held whole, with the runtime filters that it was read through. The lock is
/// held while one is built.
type Shared = tokio::sync::Mutex<Option<(Vec<RuntimeFilter>, Option<Arc<Built>>)>>;

pub(super) fn compile(
    step: &steps::Join,
    inputs: [Arc<dyn Operator>; 2],
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let output = Columns::new(&step.output, &inputs);
    let condition = step.condition.as_ref().map(|(condition, columns)| {
        let columns = Columns::new(columns, &inputs);
        decode(condition, &columns.schema, functions).map(|condition| (condition, columns))
    });
    let condition = condition.transpose()?;
    let tested = condition.iter().map(|(_, columns)| batch_rows(&columns.schema));
    let pairs_max = tested.fold(batch_rows(&output.schema), usize::min).max(2);
    let sides = [BUILD, PROBE].map(|side| Side {
        input: inputs[side].clone(),
        keys: step.keys.iter().map(|keys| keys[side]).collect(),
        preserves: step.preserves[side],
        may_reread: step.may_reread[side],
    });
    let tested = condition.as_ref().and_then(bitmaps::tested);
    let join = Join {
        sides,
        bitmaps: tested.map(|[(_, bitmaps), (_, keys)]| [bitmaps, keys]),
        nulls_match: step.nulls_match,
        bounds: Bound::all(&condition),
        condition,
        output,
        emits_pairs: step.emits_pairs,
        pairs_max,
    };
    Ok(Arc::new(if matches!(tested, Some([(PROBE, _), _])) { join.swapped() } else { join }))
}

impl Operator for Join {
    fn schema(&self) -> &SchemaRef {
        &self.output.schema
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        let [build, probe] = self.sides.each_ref().map(|side| side.input.reads_only(inputs));
        probe && (build || inputs.built_once.is_some_and(|same| self.is_built_once(same)))
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let schema = self.output.schema.clone();
        portions(self.chunks(run, runtime_filters, None).map(move |rows| Ok(rows?.to_batch(&schema)?)))
            .boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        portions(self.chunks(run, filters, Some(grains))).boxed()
    }
}

impl Join {
    /// Without `grains`, the reader wants Arrow's form.
    fn chunks(
        self: Arc<Self>,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        grains: Option<Vec<Grain>>,
    ) -> ChunkStream {
        let (join, held) = (self.clone(), Arc::new(AtomicUsize::new(0)));
        let sized_by = SizedBy::Held(held.clone());
        let start = move |run: &Run| {
            let (join, own, filters, grains) = (join.clone(), run.clone(), filters.clone(), grains.clone());
            let held = held.clone();
            let rows = generate(async move |output| {
                join.join((&own, &held), &filters, grains.as_deref(), &output).await
            });
            let with_bytes = |rows: Chunk| {
                let bytes = rows.columns.iter().map(picked_bytes).sum();
                (rows, bytes)
            };
            run.waiting.count(rows.map_ok(with_bytes)).boxed()
        };
        match run.shared.as_ref().is_some_and(|all| self.is_built_once(&all.same_inputs)) {
            true => start(run),
            false => morsels::start_each(&*self, run, sized_by, start.clone()).unwrap_or_else(|| start(run)),
        }
    }

    /// It adds the rows of its build side to `held`.
    async fn join(
        &self,
        (run, held): (&Run, &AtomicUsize),
        from_above: &[RuntimeFilter],
        grains: Option<&[Grain]>,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let [mut for_build, mut for_probe] =
            [BUILD, PROBE].map(|side| self.runtime_filters_for(side, from_above));
        let mut shared = match run.shared.as_ref().filter(|all| self.is_built_once(&all.same_inputs)) {
            Some(all) => Some(all.of::<Shared>(self).lock_owned().await),
            None => None,
        };
        // A table that is read through one run's filters would be of no use to the others.
        if shared.is_none() {
            for_build.extend(self.carried_to_build(&for_probe));
        }
        let found = shared.take_if(|shared| shared.is_some()).and_then(|shared| shared.clone());
        let built = match found.filter(|(read_through, _)| are_same(read_through, &for_build)) {
            Some((_, built)) => built,
            None => {
                let input = self.read(BUILD, run, for_build.clone(), grains.filter(|_| shared.is_none()));
                let (mut input, mut share) = (Reader::new(input), run.share());
                let rows = self.buffer(&mut input, &mut share, None).await?;
                held.fetch_add(rows.rows, Relaxed);
                if input.has_more().await? {
                    held.fetch_add(u32::MAX as usize, Relaxed);
                    drop(shared);
                    let filters = [for_build, for_probe];
                    return Box::pin(self.beyond_memory(
                        (rows, input, share),
                        (run, filters),
                        grains,
                        output,
                    ))
                    .await;
                }
                let mut filters_share = run.share();
                let runtime_filters = self.runtime_filters(&rows, &mut filters_share);
                if shared.is_none() && rows.rows >= SWAPPED_ROWS_MIN && self.bitmaps.is_none() {
                    let probe = self.read(PROBE, run, [for_probe, runtime_filters].concat(), grains);
                    return Box::pin(self.on_smaller_side(
                        (rows, share),
                        probe,
                        run,
                        grains.is_some(),
                        output,
                    ))
                    .await;
                }
                let built = match self.bitmaps {
                    Some(tested) => {
                        // Moved here, so that its bitmaps are freed before the probe.
                        let whole = rows;
                        match Box::pin(self.index_bitmaps(
                            (whole.clone(), tested),
                            grains.is_some(),
                            run,
                            &mut share,
                        ))
                        .await
                        {
                            // The pages of sparse keys are larger than their bitmaps.
                            Err(cause) if code_of(&cause) == Some(Code::OutOfMemory) => {
                                drop(shared);
                                return Box::pin(self.spill((whole, input), (run, for_probe), share, output))
                                    .await;
                            }
                            built => built?,
                        }
                    }
                    None => {
                        let built_bytes = rows.built_bytes();
                        let built = self.index(rows, grains.is_some(), Some(run)).await?;
                        share.require(built_bytes * usize::from(built.is_some()))?;
                        built
                    }
                };
                let built = built.map(|mut built| {
                    built.shares.extend([share, filters_share]);
                    built.runtime_filters.extend(runtime_filters);
                    Arc::new(built)
                });
                shared.into_iter().for_each(|mut shared| *shared = Some((for_build.clone(), built.clone())));
                built
            }
        };
        let Some(built) = built else { return Ok(()) };
        for_probe.extend(built.runtime_filters.iter().cloned());
        let mut prober = Prober::new(self, built, run.share()).await?;
        prober.probe_all(self.read(PROBE, run, for_probe, grains), None, output).await
    }

    /// Whether runs that are given the `same` rows of those inputs can use one table.
    fn is_built_once(&self, same: &[bool]) -> bool {
        let Side { input, preserves, .. } = &self.sides[BUILD];
        preserves.is_none() && input.reads_only(&Inputs { allowed: same, built_once: None })
    }

    /// `build` is all of that side, in a share that has room for its table.
    async fn on_smaller_side(
        &self,
        build: (Held, Share),
        probe: ChunkStream,
        run: &Run,
        keeps_forms: bool,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let (swapped, mut rest, mut share) = (self.swapped(), Reader::new(probe), run.share());
        // If one side repeats its keys, the other mostly does not, and is then only looked up.
        let Held { chunks, rows, bytes, .. } = &build.0;
        let rows_max = if self.repeats_keys(&chunks[0]).await? { rows / 2 * 3 } else { rows / 4 * 3 };
        let first = (swapped.buffer(&mut rest, &mut share, Some([rows_max, 2 * bytes])).await?, share);
        let (join, (indexed, mut table_share), (probing, mut passing_share)) = match rest.has_more().await? {
            true => (self, build, first),
            false => (&swapped, first, build),
        };
        passing_share.require(probing.own_bytes)?;
        let built_bytes = indexed.built_bytes();
        let mut sieve_share = run.share();
        let held = match join.sieve(&indexed, probing.rows, &mut sieve_share) {
            Some((column, keys)) => stream::iter(probing.among(column, keys)).boxed(),
            None => stream::iter(probing.chunks).map(Ok).boxed(),
        };
        let Some(built) = join.index(indexed, keeps_forms, Some(run)).await? else { return Ok(()) };
        table_share.require(built_bytes)?;
        let rest = rest.into_stream().inspect(move |_| passing_share.free());
        Prober::new(join, built.into(), run.share())
            .await?
            .probe_all(held.chain(rest).boxed(), None, output)
            .await
    }

    /// A key's column, and the `build` side's values of it, if those likely rule out most of so many held `probe_rows`.
    /// The key with the widest range is likeliest to tell rows apart.
    fn sieve(&self, build: &Held, probe_rows: usize, share: &mut Share) -> Option<(usize, Arc<KeySet>)> {
        if !self.needs_match() || self.nulls_match || probe_rows < SIFTED_RATIO_MIN * build.rows {
            return None;
        }
        let Side { input, keys, .. } = &self.sides[PROBE];
        let (own, column) = self.sides[BUILD]
            .keys
            .iter()
            .zip(keys)
            .max_by_key(|(own, _)| build.range(**own).map(|(_, span)| span))?;
        let values = build.key_set(*own, input.schema().field(*column).data_type())?;
        share.fits(values.bytes()).ok()?.then_some((*column, values))
    }

    /// By the first of these build rows.
    async fn repeats_keys(&self, rows: &Chunk) -> Result<bool> {
        let count = rows.rows.min(SAMPLED_ROWS_MAX);
        let keys = self.sides[BUILD].keys.iter().map(|key| rows.columns[*key].slice(0, count)).collect();
        Ok(!JoinTable::build(keys, count, self.nulls_match, |_| false).await?.can_look_up(false))
    }

    /// Starts a side. `of_output` are the grains of the join's own reader.
    fn read(
        &self,
        side: usize,
        run: &Run,
        filters: Vec<RuntimeFilter>,
        of_output: Option<&[Grain]>,
    ) -> ChunkStream {
        let Side { input, keys, .. } = &self.sides[side];
        let mut grains = vec![Grain::Presence; input.schema().fields().len()];
        for (at, (_, column)) in self.output.sources.iter().enumerate().filter(|(_, source)| source.0 == side)
        {
            grains[*column] = grains[*column].min(of_output.map_or(Grain::Exact, |wanted| wanted[at]));
        }
        let tested = self.condition.iter().flat_map(|(_, columns)| &columns.sources);
        let tested = tested.filter(|source| source.0 == side).map(|(_, column)| column);
        keys.iter().chain(tested).for_each(|column| grains[*column] = Grain::Exact);
        input.clone().start_chunks(run, filters, grains)
    }

    /// For the probe side.
    fn runtime_filters(&self, build: &Held, share: &mut Share) -> Vec<RuntimeFilter> {
        match self.needs_match() {
            true => [self.key_filters(build, share), self.range_filters(build)].concat(),
            false => Vec::new(),
        }
    }

    /// Whether a probe row without a match leaves no trace.
    fn needs_match(&self) -> bool {
        self.sides[PROBE].preserves.is_none_or(|preserved| preserved == Preserved::Matched)
    }

    /// The same join, with the other side as its build side.
    fn swapped(&self) -> Join {
        let condition =
            self.condition.as_ref().map(|(condition, columns)| (condition.clone(), columns.swapped()));
        Join {
            sides: [self.sides[PROBE].clone(), self.sides[BUILD].clone()],
            bounds: Bound::all(&condition),
            condition,
            output: self.output.swapped(),
            ..*self
        }
    }

    /// `None` if the join can give nothing with these build rows. It takes more memory only of a `run` that has it to spare.
    async fn index(&self, rows: Held, keeps_forms: bool, run: Option<&Run>) -> Result<Option<Built>> {
        if rows.rows == 0 && self.needs_match() {
            return Ok(None);
        }
        let Side { input, keys, .. } = &self.sides[BUILD];
        let rows = holding::joined(rows.chunks, input.schema(), keeps_forms).await?;
        let keys = keys.iter().map(|key| rows.columns[*key].clone()).collect();
        let mut shares = Vec::new();
        let mut may_take = |bytes| {
            shares.extend(run.map(Run::share));
            shares.last_mut().is_some_and(|share: &mut Share| share.fits(bytes).unwrap_or(false))
        };
        let table = JoinTable::build(keys, rows.rows, self.nulls_match, &mut may_take).await?;
        let rows = BuildRows { rows, keeps_forms };
        let only_looks_up =
            self.emits_pairs && self.condition.is_none() && self.sides[BUILD].preserves.is_none();
        let by_key = if only_looks_up { ByKey::new((&rows, &table), &self.output, may_take)? } else { None };
        Ok(Some(Built { rows, table, bitmaps: None, by_key, runtime_filters: Vec::new(), shares }))
    }

    /// The same for `rows` that have bitmaps, with the columns that are `tested`. They are in `share`, and their bitmaps
    /// are freed.
    async fn index_bitmaps(
        &self,
        (mut rows, tested): (Held, [usize; 2]),
        keeps_forms: bool,
        run: &Run,
        share: &mut Share,
    ) -> Result<Option<Built>> {
        let parts = rows.take_column(tested[BUILD]);
        // Its pages take about the room that was kept for a copy of them.
        let (bitmaps_bytes, held_bytes) =
            (parts.iter().map(column_bytes).sum(), rows.bytes + JoinTable::bytes(rows.rows));
        share.require(held_bytes.saturating_sub(bitmaps_bytes))?;
        let Some(mut built) = self.index(rows, keeps_forms, Some(run)).await? else { return Ok(None) };
        let (rows, table) = (&built.rows.rows, &built.table);
        let ([mut of_members, mut of_pages], blocks) =
            ([run.share(), run.share()], &rows.columns[self.sides[BUILD].keys[0]]);
        let numbers = blocks.to_numbers().filter(|_| self.needs_match());
        let members = numbers.map(|it| Members::new(&parts, &it, &mut of_members)).transpose()?.flatten();
        let filter = |Members(keys): &Members| RuntimeFilter {
            column: tested[PROBE],
            test: Test::Among(keys.clone()),
        };
        built.runtime_filters.extend(members.iter().map(filter));
        built.bitmaps = Some(match members {
            Some(members) if self.output.sources.iter().all(|(side, _)| *side == PROBE) => {
                Bitmaps::Members(members)
            }
            _ => {
                let blocks = table.look_up(table.keys_of(vec![blocks.clone()], rows.rows)?);
                Bitmaps::Pages(Pages::new(&parts, &blocks, &mut of_pages).await?)
            }
        });
        built.shares.extend([of_members, of_pages]);
        share.require(held_bytes.saturating_sub(2 * bitmaps_bytes))?;
        Ok(Some(built))
    }

    /// For each key of a plain type, a filter that passes the `build` side's values, if memory allows.
    fn key_filters(&self, build: &Held, share: &mut Share) -> Vec<RuntimeFilter> {
        let (Side { input, keys, .. }, mut bytes) = (&self.sides[PROBE], 0);
        let runtime_filter = |(column, own): (&usize, &usize)| {
            let matches_null = |chunk: &Chunk| self.nulls_match && chunk.columns[*own].nulls().is_some();
            (!build.chunks.iter().any(matches_null)).then_some(())?;
            let keys = build.key_set(*own, input.schema().field(*column).data_type())?;
            share.require(bytes + keys.bytes()).ok()?;
            bytes += keys.bytes();
            Some(RuntimeFilter { column: *column, test: Test::Among(keys) })
        };
        keys.iter().zip(&self.sides[BUILD].keys).filter_map(runtime_filter).collect()
    }

    /// Ranges for the probe side, from inequalities: `probe.x > build.y` needs `probe.x >= min(build.y)`.
    fn range_filters(&self, build: &Held) -> Vec<RuntimeFilter> {
        let Some((condition, Columns { schema, sources })) = &self.condition else { return Vec::new() };
        let bound = |part: &Expr| {
            let comparison = part.downcast_ref::<BinaryExpr>()?;
            let [a, b] =
                [comparison.left(), comparison.right()].map(|side| Some(sources[column_of(side, schema)?]));
            let (column, operator, values) = match (a?, b?) {
                ((PROBE, column), (BUILD, values)) => (column, *comparison.op(), values),
                ((BUILD, values), (PROBE, column)) => (column, comparison.op().swap()?, values),
                _ => return None,
            };
            let values = build.whole_numbers(values)?;
            let range = match operator {
                Comparison::Gt | Comparison::GtEq => *values.iter().min()?..=i64::MAX,
                Comparison::Lt | Comparison::LtEq => i64::MIN..=*values.iter().max()?,
                _ => return None,
            };
            Some(RuntimeFilter { column, test: Test::Between(range) })
        };
        crate::operators::fast_paths::conjuncts(condition).into_iter().filter_map(bound).collect()
    }

    /// The runtime filters from above that `side` may apply. None if the other side is preserved, since dropping
    /// a row here could leave a row there unmatched.
    fn runtime_filters_for(&self, side: usize, runtime_filters: &[RuntimeFilter]) -> Vec<RuntimeFilter> {
        push_down(runtime_filters, |column| {
            let (source, column) = self.output.sources[column];
            (source == side && self.sides[1 - side].preserves.is_none()).then_some(column)
        })
    }

    /// Those of the probe side's filters that test a key, for the build side's. A row that fails one could only be paired
    /// with rows that are of no use. Only a table's rows are given them, since a filtered aggregate has no summary.
    fn carried_to_build(&self, for_probe: &[RuntimeFilter]) -> Vec<RuntimeFilter> {
        let [build, probe] = &self.sides;
        if !build.may_reread || !self.needs_match() {
            return Vec::new();
        }
        let of_keys = for_probe.iter().filter(|it| matches!(it.test, Test::Among(_)));
        let partner = |column| Some(build.keys[probe.keys.iter().position(|key| *key == column)?]);
        push_down(&Vec::from_iter(of_keys.cloned()), partner)
    }
}

/// Whether they surely pass the same rows. Those of a shared build side do.
fn are_same(a: &[RuntimeFilter], b: &[RuntimeFilter]) -> bool {
    let is_same = |(a, b): (&RuntimeFilter, &RuntimeFilter)| match (&a.test, &b.test) {
        _ if a.column != b.column => false,
        (Test::Among(a), Test::Among(b)) => Arc::ptr_eq(a, b),
        (Test::Between(a), Test::Between(b)) => a == b,
        _ => false,
    };
    a.len() == b.len() && a.iter().zip(b).all(is_same)
}

//! What one run of a fragment plan is given: a way to open its inputs, and its memory.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Grain};
use berth_types::{Result, RuntimeFilter};
use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::memory::{QueryMemory, Share};
use crate::profile::Line;
use crate::shared::Shared;
use crate::spill::SpillFile;
use crate::waiting::Waiting;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;
pub type Chunks = BoxStream<'static, Result<Chunk>>;

/// Asks for an input from its start. A run may ask for the same rows again.
#[derive(Debug, Clone)]
pub struct Request {
    pub index: usize,
    /// Positions among the run's [`Partitions`], if not all of them are wanted.
    pub morsel: Option<Range<usize>>,
    /// The rows that any of these rejects may be left out.
    pub runtime_filters: Vec<RuntimeFilter>,
    /// One for each column, if the reader works on stored forms. Otherwise it is best served with large plain chunks.
    pub grains: Option<Vec<Grain>>,
}

/// The partitions that a run covers, for inputs that can be read a few partitions at a time.
#[derive(Debug)]
pub struct Partitions {
    pub count: usize,
    /// How many partitions are surely small enough for one morsel.
    pub in_first_morsel: usize,
    /// For each input, whether it is partitioned. Otherwise it is read whole.
    pub partitioned: Vec<bool>,
}

pub type Open = dyn Fn(Request) -> Chunks + Send + Sync;

/// Gives the states of the aggregate that is decomposable over the input with this index, for a morsel or for the
/// whole run. With `None`, the aggregate reads its rows as usual.
pub type StateSource = dyn Fn(usize, Option<Range<usize>>, Arc<dyn Steps>) -> BoxFuture<'static, Result<Option<Batches>>>
    + Send
    + Sync;

/// The position of a slice, and the states of some groups over its rows. A slice has any number of batches, in any order.
pub type SlicedStates = BoxStream<'static, Result<(usize, RecordBatch)>>;

/// What a [`StateSource`] may have an aggregate do.
pub trait Steps: Send + Sync {
    /// One run over some `slices` of its scan. `open` gives the other inputs. All may be asked for morsels.
    fn states(&self, open: Arc<Open>, slices: Vec<Arc<Open>>) -> SlicedStates;

    /// The same with no morsels and no other run's tables, so that the other inputs may have other rows than the query's.
    fn states_apart(&self, open: Arc<Open>, slices: Vec<Arc<Open>>) -> SlicedStates;

    /// The same states in fewer rows.
    fn merge(&self, states: Batches) -> Batches;

    /// False if [`Steps::without`] can take out nothing at all.
    fn is_correctable(&self) -> bool;

    /// The states of the rows of `kept` without those of `removed`, which are among them. `None` if they cannot be
    /// known, as when a group's greatest value has gone.
    fn without(&self, kept: &[RecordBatch], removed: &[RecordBatch]) -> Result<Option<RecordBatch>>;
}

#[derive(Clone)]
pub(crate) struct Run {
    pub open: Arc<Open>,
    /// `None` if the inputs cannot be read in morsels.
    pub partitions: Option<Arc<Partitions>>,
    /// The address of the operator whose morsel those partitions are, if they are one.
    pub divided_by: Option<usize>,
    pub states: Option<Arc<StateSource>>,
    /// The input whose last column is not read, but has the number of each row's slice.
    pub sliced: Option<usize>,
    pub shared: Option<Arc<Shared>>,
    pub memory: QueryMemory,
    pub waiting: Waiting,
    /// Where the operator that is given this is profiled, if it is.
    pub line: Option<Line>,
    /// Of the recursive queries that the operator is part of, by name.
    pub work_tables: Vec<(String, Arc<[RecordBatch]>)>,
}

impl Run {
    pub fn share(&self) -> Share {
        self.memory.share(self.line.clone())
    }

    pub fn spill_file(&self, schema: &SchemaRef) -> datafusion::error::Result<Arc<SpillFile>> {
        SpillFile::create(self.memory.clone(), schema.clone(), self.line.clone())
    }
}

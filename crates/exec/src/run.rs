//! What one run of a fragment plan is given: a way to open its inputs, and its memory.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_types::{Result, RuntimeFilter};
use datafusion::execution::runtime_env::RuntimeEnv;
use futures::stream::BoxStream;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Asks for an input from its start. A run may ask for the same rows again.
#[derive(Debug)]
pub struct Request {
    pub index: usize,
    /// Positions among the run's [`Partitions`], if not all of them are wanted.
    pub morsel: Option<Range<usize>>,
    /// The rows that any of these rejects may be left out.
    pub runtime_filters: Vec<RuntimeFilter>,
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

pub(crate) type Open = dyn Fn(Request) -> Batches + Send + Sync;

#[derive(Clone)]
pub(crate) struct Run {
    pub open: Arc<Open>,
    /// `None` if the inputs cannot be read in morsels.
    pub partitions: Option<Arc<Partitions>>,
    pub runtime: Arc<RuntimeEnv>,
}

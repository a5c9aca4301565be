//! The fragment graph: the scheduler's input, whether the planner cut it or a client did.
//!
//! A graph never says how many instances run, or where. Its one promise is that running a fragment's plan over any
//! assignments that cover its partitions exactly once, in any number of runs, gives the right output.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Column, ColumnType, DealtFiles, Error, FragmentId, GroupId, Result, RollupId, TableId};

/// Rows are hashed to this many partitions however wide the exchange is, so that its width can be chosen
/// after its bytes are known. It divides evenly by most widths up to 600.
pub const HASH_PARTITIONS: u32 = 2400;

/// A query, cut into fragments.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Graph {
    /// Each after all that it reads. The last, and no other, has [`Output::Result`].
    pub fragments: Vec<Fragment>,
    pub assembly: Assembly,
    /// So many of the result's last columns only tell its rows apart, and do not go to the client.
    pub hidden: usize,
    /// The result's columns, such as sums of floats, in which two runs may differ and both be right. A row is known by
    /// the others.
    pub inexact: Vec<usize>,
    /// Of a sorted result whose order another run may change, the columns in which two rows must be equal to be known as
    /// ties.
    pub tied_by: Vec<usize>,
    /// That order, if the result shows all its keys and the coordinator can compare them. Otherwise empty.
    pub sorted_by: Vec<SortColumn>,
}

/// How the outputs of the result fragment's partitions make up the result.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assembly {
    /// The partitions are ranges, and the fragment sorts its rows. The result is right only if each run has
    /// consecutive partitions, and the runs are put together in that order. Otherwise any order will do.
    pub is_sorted: bool,
    /// The client gets none of the first `skip` rows, and at most `fetch` of the rest.
    pub skip: u64,
    pub fetch: Option<u64>,
}

/// A part of a query that runs without moving rows: it reads tables and other fragments' outputs, and has one
/// output.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fragment {
    pub name: String,
    pub partitioning: Partitioning,
    #[serde(with = "with_buckets")]
    pub program: Arc<Program>,
    #[serde(with = "crate::encoded_schema")]
    pub schema: SchemaRef,
    /// It neither joins nor generates rows, so its work is bounded by its input. A coordinator may run
    /// such a fragment itself, if that input is small.
    pub merges_only: bool,
    /// It calls something like `random()`, so that two runs may differ.
    pub is_volatile: bool,
    /// Running it again, over whatever assignments, makes no difference to the rows that its readers give.
    pub is_repeatable: bool,
    /// The planner's guess at the CPU time for each row of its partitions, until one has been observed.
    pub cost_ns_per_row: f64,
    /// Likewise, what each skew split of a partition spends on finding its own rows among the partition's.
    pub reread_ns_per_row: f64,
    /// The planner's guess at its output, from which EXPLAIN sizes its readers.
    pub estimated_rows: f64,
    pub estimated_row_bytes: f64,
    /// Other plans for its join, of which the supervisor may take one when it knows the inputs' real sizes.
    pub variants: Vec<Variant>,
    /// Only a variant reads it, so it runs only if that is taken.
    pub is_on_demand: bool,
    /// The operators, one on each line, for EXPLAIN.
    pub outline: String,
    /// The same lines without their details.
    pub operators: crate::Operators,
    /// Likewise, why an aggregate of it can have no summary.
    pub unsummarised: Option<String>,
}

/// A fragment that gives the same rows to the same place as the one that it stands for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Variant {
    /// The outputs that the join builds its table of, and probes it with, in the fragment as planned.
    pub sides: [FragmentId; 2],
    pub purpose: Purpose,
    pub fragment: Fragment,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It builds on the other side, and its skew splits divide the side that was to be built.
    Swap,
    /// Its skew splits divide this side of an outer join by rows, at the price of reading both sides twice.
    Spread { side: usize },
    /// It shuffles both sides, in place of a broadcast that has at least so many rows. Both `sides` name that broadcast.
    Shuffle { rows_min: u64 },
}

/// What the partitions of a fragment's assignments are.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    /// No input is partitioned: the plan runs exactly once.
    Single,
    /// `buckets` holds every bucket that can give output: those that any scan reads, and those that a
    /// bucket shuffle can send rows to. With one bucket or none, and no split, the plan runs exactly once.
    Buckets {
        group: GroupId,
        buckets: BucketSet,
    },
    Hash,
}

/// The buckets that pruning has left.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BucketSet {
    #[default]
    All,
    /// Ascending.
    Only(Vec<Bucket>),
}

/// All that an instance needs to know of its fragment.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// An encoded physical plan, whose leaves name `inputs` by position. No input is named twice.
    pub plan: Bytes,
    pub inputs: Vec<Input>,
    pub output: Output,
    /// `None` if no partition may be divided.
    pub split: Option<Split>,
    /// The aggregates whose partial results may be cached.
    pub decomposable: Vec<Decomposable>,
}

/// An aggregate whose states over any division of one scan's rows merge into its states over them all, and depend
/// on nothing but the rows of its inputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decomposable {
    /// That scan, among [`Program::inputs`].
    pub scan: usize,
    /// All the inputs below the aggregate, `scan` too. None is a shuffle or a view.
    pub inputs: Range<usize>,
    /// Which of the scan's ranges is likely to slide. It is of times or numbers.
    pub window: Option<usize>,
    /// A digest of the aggregate and of the operators below it.
    pub sub_plan: [u8; 32],
    pub links: Vec<JoinLink>,
    /// If a division must keep together the rows that have the same integer at this position. None has a NULL there.
    pub key: Option<usize>,
}

/// A row of `input` matters only to those rows of a [`Decomposable`]'s scan that have the same integer in a column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinLink {
    pub input: usize,
    /// Positions in the two inputs' batches. The integers' widths may differ.
    pub column: usize,
    pub scan_column: usize,
    /// If a row stands for many integers of one block: the position of their bitmap, which serves for nothing else.
    /// `column` then has their upper bits, and no two rows differ only in their bitmaps.
    pub bitmap: Option<usize>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Input {
    Scan(Scan),
    /// Another fragment's output: the rows of the assignment's partitions if that output is partitioned, else all.
    Exchange {
        from: FragmentId,
        partitioned: bool,
    },
    Files(FileScan),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub table: TableId,
    /// A replicated table is read whole by every run of the plan, whatever the assignment.
    pub replicated: bool,
    /// The table's columns to read, in this order. May be empty, as for `count(*)`.
    pub columns: Vec<usize>,
    /// The position among those of the bucket key, if that is one integer, and the table's number of buckets.
    pub bucket_key: Option<(usize, u32)>,
    /// A worker is told the buckets of its own assignment, and so is spared this list.
    #[serde(skip)]
    pub buckets: BucketSet,
    /// Rows outside any of these are skipped, NULLs too.
    pub ranges: Vec<ColumnRange>,
    /// Of each column that it reads or has a range on, by position. An older segment may lack the column, or have it
    /// narrower: see [`Column::conform`].
    pub definitions: BTreeMap<usize, Column>,
    /// If the plan wants a materialized view's rollup of these rows, and not the rows themselves.
    pub view: Option<Box<ViewScan>>,
}

/// An input whose rows are in hash partitions by where they lie in the files, and by no value.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FileScan {
    /// Among the statement's [`FileTable`](crate::FileTable)s.
    pub table: usize,
    pub columns: Vec<usize>,
    /// A row is wanted only if it is in some range of each list. The scan may give others too.
    pub ranges: Vec<Vec<ColumnRange>>,
    /// The coordinator adds them to the plan. A worker is told those of its own assignment.
    #[serde(skip)]
    pub files: Arc<DealtFiles>,
}

/// Makes a [`Scan`] give a rollup's rows in place of its table's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ViewScan {
    pub rollup: RollupId,
    /// What to read of the segments' rollups. Its positions are those of the rollup's columns.
    pub stored: Scan,
    /// For the segments that have no rollup: an encoded plan that makes the same columns from the table's scan.
    pub computed: Bytes,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ColumnRange {
    /// A position in the table, not in [`Scan::columns`].
    pub column: usize,
    pub low: Bound<Value>,
    pub high: Bound<Value>,
}

/// A value as its column stores it. Floats have none: their order is too easy to get wrong.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    /// An integer, an unscaled decimal, days, microseconds, or a boolean as 0 or 1.
    Number(i128),
    Text(String),
}

/// Where a fragment's rows go.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// To the one instance of each reader.
    Gather,
    /// To every instance of each reader.
    Broadcast,
    Hash {
        by: Vec<usize>,
    },
    /// To wherever the reader reads the bucket that these columns hash to.
    BucketsOf {
        group: GroupId,
        buckets: u32,
        by: Vec<usize>,
    },
    /// To the hash partition whose number is that of the row's range in this order. Rows that tie are in one range.
    ///
    /// The fragment's last input, which its plan does not read, is a broadcast sample of the keys. It sets the bounds
    /// of the ranges, which are thus the same for every run.
    Ranges {
        order: Vec<SortColumn>,
        /// The column that gets the range's number, whatever the plan put there.
        number: usize,
    },
    /// To the client.
    Result,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortColumn {
    pub column: usize,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

/// How one large partition may be divided into skew splits without changing the fragment's output.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// One for each of [`Program::inputs`]. Inputs that are not partitioned are repeated.
    pub by_input: Vec<SplitBy>,
}

/// What the skew splits of a partition read of one input.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitBy {
    /// Every skew split reads all of the partition.
    Repeat,
    /// Each row goes to the skew split that these columns of the input hash to.
    By(Vec<usize>),
    /// Likewise, but no other input has to agree. So a scan divides sealed files by position, and uses a cheaper hash.
    Rows(Vec<usize>),
}

impl Graph {
    /// What the scheduler relies on. A graph that broke one of these could lose or repeat rows unnoticed.
    pub fn check(&self) -> Result<()> {
        for (index, fragment) in self.fragments.iter().enumerate() {
            let mut all =
                std::iter::once(fragment).chain(fragment.variants.iter().map(|variant| &variant.fragment));
            if let Err(broken) = all.try_for_each(|fragment| self.check_fragment(index, fragment)) {
                return Err(Error::internal(format!("fragment {} {broken}", fragment.name)));
            }
        }
        Ok(())
    }

    fn check_fragment(&self, index: usize, fragment: &Fragment) -> Result<(), &'static str> {
        let Program { inputs, output, split, .. } = &*fragment.program;
        let require = |holds: bool, broken| if holds { Ok(()) } else { Err(broken) };
        require((*output == Output::Result) == (index + 1 == self.fragments.len()), "is out of order")?;
        let planned = &self.fragments[index];
        let is_alike = *output == planned.program.output
            && (fragment.partitioning == planned.partitioning
                || fragment.partitioning == Partitioning::Hash && *output != Output::Result);
        require(is_alike, "has a variant that sends its rows elsewhere")?;
        let is_sorted = *output == Output::Result && self.assembly.is_sorted;
        require(!is_sorted || split.is_none(), "would be split out of order")?;
        let has_sample = matches!(inputs.last(), Some(Input::Exchange { partitioned: false, .. }));
        require(has_sample || !matches!(output, Output::Ranges { .. }), "has no sample for its ranges")?;
        require(
            split.as_ref().is_none_or(|split| split.by_input.len() == inputs.len()),
            "has a malformed split",
        )?;
        for input in inputs {
            let fits = match (input, &fragment.partitioning) {
                (Input::Scan(_), Partitioning::Buckets { .. }) => true,
                (Input::Scan(scan), _) => scan.replicated || scan.buckets == BucketSet::Only(Vec::new()),
                (Input::Files(_), partitioning) => *partitioning == Partitioning::Hash,
                (Input::Exchange { from, partitioned }, partitioning) => {
                    require(from.index() < index, "reads a later fragment")?;
                    match (&self.fragment(*from).program.output, partitioning) {
                        (Output::Hash { .. } | Output::Ranges { .. }, Partitioning::Hash) => *partitioned,
                        (Output::BucketsOf { group, .. }, Partitioning::Buckets { group: own, .. }) => {
                            *partitioned && group == own
                        }
                        (Output::Gather | Output::Broadcast, _) => !*partitioned,
                        _ => false,
                    }
                }
            };
            require(fits, "has an input that is partitioned otherwise")?;
        }
        Ok(())
    }

    pub fn fragment(&self, id: FragmentId) -> &Fragment {
        &self.fragments[id.index()]
    }

    /// For each fragment, whether its rows only go to set the bounds of ranges. Any bounds are right.
    pub fn samplers(&self) -> Vec<bool> {
        let mut only_samples: Vec<Option<bool>> = vec![None; self.fragments.len()];
        for (index, planned) in self.fragments.iter().enumerate().rev() {
            let variants = planned.variants.iter().map(|variant| &variant.fragment);
            for Program { inputs, output, .. } in variants.chain([planned]).map(|fragment| &*fragment.program)
            {
                for (position, input) in inputs.iter().enumerate() {
                    let Input::Exchange { from, .. } = input else { continue };
                    let is_sample = matches!(output, Output::Ranges { .. }) && position + 1 == inputs.len();
                    let is_sampled = is_sample || only_samples[index] == Some(true);
                    *only_samples[from.index()].get_or_insert(true) &= is_sampled;
                }
            }
        }
        only_samples.into_iter().map(|only_samples| only_samples == Some(true)).collect()
    }

    /// Whether the result is sorted by one of its `inexact` columns.
    pub fn is_sorted_inexactly(&self) -> bool {
        self.tied_by.iter().any(|column| self.inexact.contains(column))
    }

    pub fn result(&self) -> &Fragment {
        self.fragments.last().expect("a graph has a result fragment")
    }
}

impl Assembly {
    /// No later row is wanted.
    pub fn rows_max(&self) -> Option<u64> {
        self.fetch.map(|fetch| fetch.saturating_add(self.skip))
    }
}

impl Fragment {
    pub fn runs_once(&self) -> bool {
        match &self.partitioning {
            Partitioning::Single => true,
            Partitioning::Buckets { buckets: BucketSet::Only(buckets), .. } => {
                buckets.len() <= 1 && self.program.split.is_none()
            }
            _ => false,
        }
    }

    /// The fragments whose outputs it reads.
    pub fn sources(&self) -> impl Iterator<Item = FragmentId> {
        self.program.inputs.iter().filter_map(|input| match input {
            Input::Exchange { from, .. } => Some(*from),
            Input::Scan(_) | Input::Files(_) => None,
        })
    }
}

impl Program {
    /// What a skew split reads of this input.
    pub fn split_by(&self, input: usize) -> &SplitBy {
        self.split.as_ref().map_or(&SplitBy::Repeat, |split| &split.by_input[input])
    }

    /// Whether a few skew splits of it can each have a summary, in one of the next two ways.
    pub fn splits_keep_summaries(&self) -> bool {
        self.splits_by_files() || self.splits_by_keys()
    }

    /// The inputs that are divided all go by their values, so a split has the same rows on every run.
    pub fn splits_by_keys(&self) -> bool {
        let suits = |input: usize| match self.split_by(input) {
            SplitBy::By(_) => true,
            SplitBy::Repeat => self.decomposable.iter().all(|it| it.scan != input),
            SplitBy::Rows(_) => false,
        };
        !self.decomposable.is_empty() && (0..self.inputs.len()).all(suits)
    }

    /// The scans that have a summary may be divided in any way, and no other input is divided.
    pub fn splits_by_files(&self) -> bool {
        let suits = |input: usize| {
            let summarised = self.decomposable.iter().find(|it| it.scan == input);
            match self.split_by(input) {
                SplitBy::Rows(_) => summarised.is_some_and(|it| it.key.is_none()),
                SplitBy::Repeat => summarised.is_none(),
                SplitBy::By(_) => false,
            }
        };
        !self.decomposable.is_empty() && (0..self.inputs.len()).all(suits)
    }

    /// Whether the inputs that must agree on a hash are all scans, of columns that a scan hashes alike. They then need
    /// not copy a row to find out whose it is.
    pub fn is_split_in_scans(&self) -> bool {
        let kinds = |(index, input): (usize, &Input)| match (self.split_by(index), input) {
            (SplitBy::By(by), Input::Scan(scan)) => {
                let kind = |at: &usize| match scan.definitions[&scan.columns[*at]].kind {
                    ColumnType::SmallInt | ColumnType::Integer => Some(ColumnType::BigInt),
                    // Equal values may differ in their bits.
                    ColumnType::Real | ColumnType::Double => None,
                    other => Some(other),
                };
                Some(by.iter().map(kind).collect::<Option<Vec<_>>>())
            }
            (SplitBy::By(_), Input::Exchange { .. }) => Some(None),
            _ => None,
        };
        let mut kinds = self.inputs.iter().enumerate().filter_map(kinds);
        kinds.next().flatten().is_some_and(|first| kinds.all(|other| other.as_ref() == Some(&first)))
    }

    pub fn file_scans(&self) -> impl Iterator<Item = &FileScan> {
        self.inputs.iter().filter_map(|input| if let Input::Files(scan) = input { Some(scan) } else { None })
    }

    pub fn scans(&self) -> impl Iterator<Item = &Scan> {
        self.inputs.iter().filter_map(|input| match input {
            Input::Scan(scan) => Some(scan),
            Input::Exchange { .. } | Input::Files(_) => None,
        })
    }
}

impl Input {
    pub fn is_partitioned(&self) -> bool {
        match self {
            Input::Scan(scan) => !scan.replicated,
            Input::Exchange { partitioned, .. } => *partitioned,
            Input::Files(_) => true,
        }
    }
}

impl Output {
    /// How many partitions rows are routed to, if they are routed.
    pub fn partitions(&self) -> Option<u32> {
        match self {
            Output::Hash { .. } | Output::Ranges { .. } => Some(HASH_PARTITIONS),
            Output::BucketsOf { buckets, .. } => Some(*buckets),
            Output::Gather | Output::Broadcast | Output::Result => None,
        }
    }
}

impl BucketSet {
    pub fn contains(&self, bucket: Bucket) -> bool {
        match self {
            BucketSet::All => true,
            BucketSet::Only(buckets) => buckets.binary_search(&bucket).is_ok(),
        }
    }
}

/// A program with its scans' buckets, which its own encoding leaves out.
mod with_buckets {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(program: &Program, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets = program.inputs.iter().filter_map(|input| match input {
            Input::Scan(scan) => Some(&scan.buckets),
            Input::Exchange { .. } | Input::Files(_) => None,
        });
        (program, buckets.collect::<Vec<_>>()).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<Program>, D::Error> {
        let (mut program, buckets) = <(Program, Vec<BucketSet>)>::deserialize(deserializer)?;
        let mut buckets = buckets.into_iter();
        for input in &mut program.inputs {
            if let Input::Scan(scan) = input {
                scan.buckets = buckets.next().ok_or_else(|| D::Error::missing_field("buckets"))?;
            }
        }
        Ok(Arc::new(program))
    }
}

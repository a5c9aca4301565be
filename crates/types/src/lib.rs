//! The types that every other crate uses: tables, the fragment graph, assignments, identifiers, errors and
//! the bucket hash. Nothing here does I/O. `docs/glossary.md` explains the words.

mod assignment;
mod batch;
mod bucket_map;
mod changes;
mod column;
mod effect;
pub mod encoded_schema;
mod error;
mod fair_queue;
mod files;
mod graph;
pub mod hash;
mod ids;
mod link;
mod manifest;

mod named_partitions;
mod operator_stats;
mod outline;
mod partials;
mod partitioning;
mod policy;
mod ranges;
mod recipe;
mod retention;
mod runtime_filter;
mod sample;
mod segment_id;
mod share;
mod shared_text;
mod sketch;
mod survivor;
mod table;
mod text;

pub use assignment::{Assignment, Partition, SkewSplit};
pub use batch::{batch_bytes, column_bytes};
pub use bucket_map::{BucketMap, is_quorum};
pub use changes::{ChangeKind, Changes};
pub use column::modifier::Modifier;
pub use column::textual::{JSON, JSONB, NUMERIC, Textual, UUID};
pub use column::{Column, ColumnType, Constant, UTC};
pub use effect::{Effect, Key, KeyColumn, Operation, Step, Unseen, Violation};
pub use error::{Code, Error, Position, ReadFailure, Result};
pub use fair_queue::{FairQueue, Fairness};
pub use files::{DealtFiles, FileCall, FileFormat, FileShare, FileTable};
pub use graph::{
    Assembly, BucketSet, ColumnRange, Decomposable, FileScan, Fragment, Graph, HASH_PARTITIONS, Input,
    JoinLink, Output, Partitioning, Program, Purpose, Scan, SortColumn, Split, SplitBy, Value, Variant,
    ViewScan,
};
pub use ids::{
    AttemptId, Bucket, ClusterId, CommitId, FragmentId, GroupId, Head, Incarnation, ManifestId, QueryId,
    ReplicaKey, TableId, Version, WorkerId, WriterId, Zone,
};
pub use link::{Depth, Link};
pub use manifest::{Manifest, Measures, Sealed, SealedFile, Seals};
pub use named_partitions::times_meet;
pub use operator_stats::OperatorStats;
pub use outline::{Operator, Operators};
pub use partials::{Caching, PartialCounts, Purges, SummaryStatus, UNIT_ROWS_MIN};
pub use partitioning::{PartitionInterval, Retention, TimePartitions};
pub use policy::{
    Actor, ColumnsRead, Command, Policy, PolicyCondition, RestrictedReader, RowRules, RowSecurity,
};
pub use ranges::{Ranges, range_of};
pub use recipe::Recipe;
pub use runtime_filter::{
    Condition, Cutoff, KeySet, Receipt, RuntimeFilter, Test, TextTest, Word, float_rank,
};
pub use sample::{RangedSample, Sample, Samples};
pub use segment_id::SegmentId;
pub use share::{DEFAULT_GROUP, Share, ShareId, ShareLimit, ShareLimits};
pub use shared_text::{Compaction, each_text_buffer};
pub use sketch::Sketch;
pub use survivor::{Remains, Survivor};
pub use table::name::{DATABASE, Name, PUBLIC, QUERY_HISTORY, SYSTEM, SearchPath, TEMPORARY, Tables};
pub use table::plain_view::{Binding, PlainSource, PlainView, RelationKind, SeenColumn};
pub use table::stored_sql::StoredSql;
pub use table::view::{RollupId, View, ViewSource};
pub use table::{BucketState, ColumnStats, Index, Layout, Spread, Table, TableState};
pub use text::{fingerprint, same_bytes, text_hash, text_hashes};

/// The highest *feature version* that this build knows. A cluster has one too, which is raised when all its nodes run a
/// build that knows the next. Until then they store and send nothing that the release before could not read.
///
/// | Version | Brought |
/// |---|---|
/// | 1 | messages that pass between builds |
/// | 2 | roles and grants |
/// | 3 | what the fixes after fcc8f3c store and send |
/// | 4 | what the fixes after 33dacdf store and send |
/// | 5 | what the fixes after 864d94a store and send |
/// | 6 | the log's keepers, changes of layout, resolved definitions, and a scale for each `NUMERIC` |
/// | 7 | what the fixes after 0.2.0 store and send |
/// | 8 | what 0.3.0 stores and sends |
/// | 9 | what the fixes after 0.3.0 store and send |
pub const FEATURE_VERSION: u32 = 9;

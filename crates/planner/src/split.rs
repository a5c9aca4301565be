//! Split analysis: by which columns a fragment's large partition may be divided into skew splits.
//!
//! A [`Candidate`] gives each leaf of the fragment a [`LeafSplitBy`]: by the hash of one column, by rows (the hash of
//! whichever columns spread them well), or repeated whole for every skew split. Bottom up, each operator passes on
//! those of its inputs' candidates that keep together the rows that it needs together. The one chosen at the root
//! takes the most rows off the largest skew split.
//!
//! | Operator | Candidates |
//! |---|---|
//! | filter, projection, partial or early aggregate | any |
//! | other aggregate, window | by one of its grouping or partitioning columns |
//! | join | both sides by a pair of keys; or one side in any way, and the other repeated if it is not preserved |
//! | union | one for every arm |
//! | final sort or limit | none |
//!
//! So a bucket of `orders` under `GROUP BY customer, day` may be split by `day`, but not by `price`.
//!
//! Invariant: an operator's outputs over the skew splits add up to its output over the whole partition. For a
//! partial aggregate or an early limit, that holds once the later phase has run.

use berth_types::Layout;
use datafusion::common::JoinType;

use crate::tree::{Aggregate, Col, Columns, Join, Node, Op, Phase, Route, Side};

/// No partition is split into many more skew splits.
const SKEW_SPLITS_MAX: f64 = 64.0;
/// A partition is mostly large because of one key, so splitting by the key that chose the partition gains little.
const SKEW_SPLITS_BY_PARTITION_KEY: f64 = 1.5;
/// Nothing is known of an exchange's hot keys but its NULLs. This is 50 times the mean of 8,192 buckets.
const HOT_KEY_FRACTION: f64 = 0.006;
/// A split by rows hashes this many columns, for every row in every skew split. The second makes up
/// for one that hardly varies in the large partition.
const ROW_SPLIT_COLUMNS: usize = 2;

/// A [`berth_types::SplitBy`], before columns have positions.
#[derive(Debug, Clone)]
pub enum LeafSplitBy {
    Repeat,
    By(Col),
    Rows(Vec<Col>),
}

impl LeafSplitBy {
    pub fn columns(&self) -> &[Col] {
        match self {
            LeafSplitBy::Repeat => &[],
            LeafSplitBy::By(column) => std::slice::from_ref(column),
            LeafSplitBy::Rows(columns) => columns,
        }
    }
}

#[derive(Debug, Clone)]
struct Candidate {
    /// For each leaf from left to right.
    by_input: Vec<LeafSplitBy>,
    /// Output columns whose hash says which skew split a row is in. They are all equal.
    follows: Vec<Col>,
    /// The rows that the largest skew split is spared.
    gain: f64,
}

/// For each scan and exchange of the fragment at `root`, from left to right.
pub fn best(root: &Node, columns: &Columns) -> Option<Vec<LeafSplitBy>> {
    best_of(candidates(root, columns)).map(|candidate| candidate.by_input)
}

pub fn gain(root: &Node, columns: &Columns) -> f64 {
    best_of(candidates(root, columns)).map_or(0.0, |candidate| candidate.gain)
}

fn best_of(candidates: Vec<Candidate>) -> Option<Candidate> {
    candidates.into_iter().reduce(|best, candidate| if candidate.gain > best.gain { candidate } else { best })
}

fn candidates(node: &Node, columns: &Columns) -> Vec<Candidate> {
    let mut candidates = of_operator(node, columns);
    candidates
        .iter_mut()
        .for_each(|candidate| candidate.follows.retain(|column| node.output.contains(column)));
    candidates
}

fn of_operator(node: &Node, columns: &Columns) -> Vec<Candidate> {
    let input = || candidates(&node.inputs[0], columns);
    let within = |keys: &[Col]| {
        let mut candidates = input();
        candidates.retain(|candidate| candidate.follows.iter().any(|column| keys.contains(column)));
        candidates
    };
    let untraced =
        || Vec::from_iter(best_of(input()).map(|candidate| Candidate { follows: vec![], ..candidate }));
    match &node.op {
        // Replicas differ in which segments have a rollup, and so in the rows that they would deal out.
        Op::Scan(scan) if scan.view.is_some() => vec![],
        Op::Scan(scan) => match &scan.state.table.layout {
            Layout::Bucketed { key, .. } => {
                let all: Vec<Col> = scan.columns.iter().map(|column| column.0).collect();
                let key = scan.columns.iter().filter(|column| key.contains(&column.1)).map(|column| column.0);
                of_leaf(node, &all, &key.collect::<Vec<_>>(), scan.largest_bucket_fraction())
            }
            Layout::Replicated => vec![],
        },
        Op::Exchange { route: Route::Partitions { by, .. }, .. } => {
            let nulls: f64 = by.iter().map(|column| node.estimate.column(*column).null_fraction).product();
            of_leaf(node, &node.inputs[0].output, by, nulls.max(HOT_KEY_FRACTION))
        }
        Op::Files(_) => vec![],
        Op::Filter(_) | Op::Barrier | Op::Guard(_) => input(),
        Op::Compute(values) => {
            let mut candidates = input();
            for candidate in &mut candidates {
                let is_copy = |value| {
                    columns.unchanged(value).is_some_and(|column| candidate.follows.contains(&column))
                };
                let copies: Vec<Col> =
                    values.iter().filter(|(_, value)| is_copy(value)).map(|value| value.0).collect();
                candidate.follows.extend(copies);
            }
            candidates
        }
        Op::Join(join) => of_join(node, join, Side::of(join.kind), columns),
        // Several skew splits may find the same row of a semi join, if only its distinct values are wanted.
        Op::Aggregate(Aggregate { phase: Phase::Partial, calls, .. })
            if let Op::Join(join @ Join { kind: JoinType::LeftSemi, .. }) = &node.inputs[0].op
                && calls.is_empty() =>
        {
            let found = best_of(of_join(&node.inputs[0], join, Side::of(JoinType::Inner), columns));
            Vec::from_iter(found.map(|candidate| Candidate { follows: vec![], ..candidate }))
        }
        Op::Aggregate(aggregate) if aggregate.is_early => input(),
        Op::Aggregate(aggregate) if aggregate.phase == Phase::Partial => untraced(),
        Op::Aggregate(aggregate) if aggregate.phase == Phase::Whole && aggregate.sets.is_some() => vec![],
        Op::Aggregate(aggregate) => within(&aggregate.keys()),
        Op::Window(window) => within(&window.partition),
        Op::Sort { early: true, .. } | Op::Limit { early: true, .. } | Op::Unnest { .. } => untraced(),
        Op::Union => of_union(node, columns),
        Op::Sort { .. } | Op::Limit { .. } | Op::Opaque { .. } | Op::Shared(_) | Op::Exchange { .. } => {
            vec![]
        }
    }
}

/// By its most varied columns, or by any one. The largest partition has `fraction` of its rows.
fn of_leaf(leaf: &Node, all: &[Col], partition_key: &[Col], fraction: f64) -> Vec<Candidate> {
    let skew_splits = |column: &Col| match partition_key.contains(column) {
        true => SKEW_SPLITS_BY_PARTITION_KEY,
        false => leaf.estimate.column(*column).distinct.max(2.0),
    };
    let gain = |skew_splits: f64| fraction * leaf.rows() * (1.0 - 1.0 / skew_splits.min(SKEW_SPLITS_MAX));
    let mut varied = all.to_vec();
    if matches!(leaf.op, Op::Scan(_)) {
        // Wide values take longer to hash.
        let worth = |column: &Col| skew_splits(column) / leaf.estimate.column(*column).bytes;
        varied.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
        varied.truncate(ROW_SPLIT_COLUMNS);
    }
    let by_rows = Candidate {
        gain: gain(varied.iter().map(skew_splits).product()),
        by_input: vec![LeafSplitBy::Rows(varied)],
        follows: vec![],
    };
    let by_one = |column: &Col| Candidate {
        by_input: vec![LeafSplitBy::By(*column)],
        follows: vec![*column],
        gain: gain(skew_splits(column)),
    };
    (!all.is_empty()).then_some(by_rows).into_iter().chain(all.iter().map(by_one)).collect()
}

/// Both sides by a key, or one side in any way while every skew split reads all of the other.
fn of_join(node: &Node, join: &Join, sides: [Side; 2], columns: &Columns) -> Vec<Candidate> {
    let keys = join.key_columns();
    let offered = [0, 1].map(|side| candidates(&node.inputs[side], columns));
    let combine = |left: &Candidate, right: &Candidate| {
        let traced = [left, right].into_iter().zip(sides).filter(|(_, side)| !side.null_extended);
        let mut follows: Vec<Col> = traced.flat_map(|(candidate, _)| candidate.follows.clone()).collect();
        if sides.iter().all(|side| !side.keeps_unmatched) {
            let partners = keys.iter().flat_map(|(a, b)| [(*a, *b), (*b, *a)]);
            let equal: Vec<Col> = partners.filter(|(a, _)| follows.contains(a)).map(|(_, b)| b).collect();
            follows.extend(equal);
        }
        follows.retain(|column| node.output.contains(column));
        follows.sort_unstable();
        follows.dedup();
        Candidate {
            by_input: [left.by_input.clone(), right.by_input.clone()].concat(),
            follows,
            gain: left.gain + right.gain,
        }
    };
    let mut found = Vec::new();
    for (a, b) in &keys {
        let by = |side: usize, key: &Col| {
            best_of(
                offered[side].iter().filter(|candidate| candidate.follows.contains(key)).cloned().collect(),
            )
        };
        found.extend(by(0, a).zip(by(1, b)).map(|(left, right)| combine(&left, &right)));
    }
    for (split, repeated) in [(0, 1), (1, 0)] {
        if !sides[repeated].preserved && node.inputs[repeated].is_repeatable(columns) {
            let whole = Candidate {
                by_input: vec![LeafSplitBy::Repeat; leaves(&node.inputs[repeated])],
                follows: vec![],
                gain: 0.0,
            };
            found.extend(offered[split].iter().map(|candidate| {
                if split == 0 { combine(candidate, &whole) } else { combine(&whole, candidate) }
            }));
        }
    }
    // Of candidates that later operators cannot tell apart, only the best is worth keeping.
    found.sort_by(|a, b| a.follows.cmp(&b.follows).then(b.gain.total_cmp(&a.gain)));
    found.dedup_by(|a, b| a.follows == b.follows);
    found
}

/// Every arm must be split, or each skew split would repeat its rows.
fn of_union(node: &Node, columns: &Columns) -> Vec<Candidate> {
    let offered: Vec<Vec<Candidate>> = node.inputs.iter().map(|arm| candidates(arm, columns)).collect();
    let together = |column: Option<Col>| {
        let start = Candidate { by_input: vec![], follows: Vec::from_iter(column), gain: 0.0 };
        offered.iter().try_fold(start, |mut all, candidates| {
            let fitting = candidates
                .iter()
                .filter(|candidate| column.is_none_or(|column| candidate.follows.contains(&column)));
            let candidate = best_of(fitting.cloned().collect())?;
            all.by_input.extend(candidate.by_input);
            Some(Candidate { gain: all.gain + candidate.gain, ..all })
        })
    };
    std::iter::once(None).chain(node.output.iter().copied().map(Some)).filter_map(together).collect()
}

fn leaves(node: &Node) -> usize {
    match node.op {
        Op::Scan(_) | Op::Files(_) | Op::Exchange { .. } => 1,
        _ => node.inputs.iter().map(|input| leaves(input)).sum(),
    }
}

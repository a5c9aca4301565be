//! Asks an [index](crate::index) where a few keys may be, before a scan reads anything.

use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;

use crate::contents::Layer;
use crate::index::{Answer, Coverage, Index, STRIPE_ROWS};
use crate::select::overlap;
use crate::stored::Group;
use crate::{Contents, DiskAccount, Part};

/// To ask one run about one key costs about as much as to search this many rows.
const ROWS_FOR_EACH_QUESTION: u64 = 100;
/// The parts of a smaller layer are looked up one by one.
const COVERED_PARTS_MIN: usize = 16;

pub(super) struct Lookup {
    index: Arc<Index>,
    /// For each run that has said, the ordinals of the stripes that may hold a key.
    hits: Vec<Option<Arc<[u32]>>>,
    awaited: Vec<(usize, Answer)>,
    /// Of the large layers, each with its position among all the scan's.
    coverages: Vec<(usize, Arc<Coverage>)>,
}

/// What a scan may read.
pub(super) struct Scope<'a> {
    /// With those that the attempt's other scans read.
    pub contents: &'a Arc<[Contents]>,
    pub layers: Vec<&'a Arc<Layer>>,
    pub may_search: &'a dyn Fn(&Part) -> bool,
    /// Whether it may be [narrowed], which moves its parts to other positions.
    pub may_narrow: bool,
}

/// A wanted row has a key of at least one of these. There are several for an OR across columns.
pub(super) struct United(pub Vec<Lookup>);

/// The stripes of one part that a lookup leaves.
struct Hits<'a> {
    ordinals: &'a [u32],
    first_ordinal: u32,
}

impl Lookup {
    pub fn new(index: Arc<Index>, keys: &[i64], scope: Scope, account: &Arc<DiskAccount>) -> Lookup {
        // A run is asked if it covers enough of the rows that would be searched.
        let mut rows_lacking = vec![ROWS_FOR_EACH_QUESTION * keys.len() as u64; index.runs.len()];
        let (Scope { may_search, .. }, mut coverages) = (&scope, Vec::new());
        for (position, layer) in scope.layers.iter().enumerate() {
            let parts = &layer.parts[..];
            // Sealed files are in order of time, so a scan of a few days passes over those at one end.
            if scope.may_narrow
                && parts.len() >= COVERED_PARTS_MIN
                && [0, parts.len() - 1].iter().all(|end| may_search(&parts[*end]))
            {
                let (_, coverage) = coverages.push_mut((position, index.coverage(layer)));
                for (lacking, own) in rows_lacking.iter_mut().zip(&coverage.by_run) {
                    let mut own =
                        own.iter().map(|(_, at)| &parts[*at as usize]).filter(|part| may_search(part));
                    while *lacking > 0
                        && let Some(part) = own.next()
                    {
                        *lacking = lacking.saturating_sub(part.rows.into());
                    }
                }
            } else if rows_lacking.iter().any(|rows| *rows > 0) {
                let searched = parts.iter().filter(|part| may_search(part));
                for (part, (run, _)) in
                    searched.filter_map(|part| Some((part, index.covering(&part.segment)?)))
                {
                    rows_lacking[run] = rows_lacking[run].saturating_sub(part.rows.into());
                }
            }
        }
        let (asked, mut inquiry) = ((0..index.runs.len()).filter(|run| rows_lacking[*run] == 0), None);
        let ask = |run| {
            let inquiry = inquiry.get_or_insert_with(|| index.inquiry(scope.contents, keys));
            (run, inquiry.ask(run, &index.runs[run], account))
        };
        Lookup { hits: vec![None; index.runs.len()], awaited: asked.map(ask).collect(), coverages, index }
    }

    pub fn poll_answers(&mut self, context: &mut Context) -> Poll<()> {
        let Lookup { awaited, hits, .. } = self;
        awaited
            .retain_mut(|(run, answer)| answer.poll_unpin(context).map(|own| hits[*run] = own).is_pending());
        if awaited.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// None if the index cannot say.
    fn hits_in(&self, part: &Part) -> Option<Hits<'_>> {
        let (run, first_ordinal) = self.index.covering(&part.segment)?;
        let all = self.hits[run].as_ref()?;
        let before = |ordinal: u32| all.partition_point(|hit| *hit < ordinal);
        let ordinals = &all[before(first_ordinal)..before(first_ordinal + part.rows.div_ceil(STRIPE_ROWS))];
        Some(Hits { ordinals, first_ordinal })
    }

    /// The positions of a large layer's parts that it may leave, some more than once.
    fn parts_left(&self, position: usize, layer: &Layer) -> Option<Vec<u32>> {
        let (_, coverage) =
            &self.coverages[self.coverages.binary_search_by_key(&position, |(own, _)| *own).ok()?];
        let mut left = coverage.uncovered.clone();
        for (run, (hits, own)) in self.hits.iter().zip(&coverage.by_run).enumerate() {
            match hits.as_ref().filter(|hits| hits.len() < own.len()) {
                Some(hits) => {
                    left.extend(hits.iter().flat_map(|hit| coverage.with_stripe(&layer.parts, run, *hit)))
                }
                None => left.extend(own.iter().map(|(_, position)| position)),
            }
        }
        Some(left)
    }
}

impl Hits<'_> {
    /// From the first to the last of a row group's rows that may have a key.
    fn rows_in(&self, group: &Group) -> Range<usize> {
        let start_of = |ordinal: &u32| (ordinal - self.first_ordinal) as usize * STRIPE_ROWS as usize;
        let own = |row: usize| row.saturating_sub(group.first_row).min(group.rows);
        let skipped =
            self.ordinals.partition_point(|hit| start_of(hit) + STRIPE_ROWS as usize <= group.first_row);
        self.ordinals[skipped..]
            .iter()
            .map(|hit| own(start_of(hit))..own(start_of(hit) + STRIPE_ROWS as usize))
            .take_while(|rows| !rows.is_empty())
            .reduce(|all, next| all.start..next.end)
            .unwrap_or(0..0)
    }
}

impl United {
    pub fn rules_out(&self, part: &Part) -> bool {
        self.0.iter().all(|lookup| lookup.hits_in(part).is_some_and(|own| own.ordinals.is_empty()))
    }

    /// None if an index cannot say.
    fn rows_in(&self, part: &Part, group: &Group) -> Option<Range<usize>> {
        self.0.iter().try_fold(0..0, |all, lookup| {
            Some(match lookup.hits_in(part)?.rows_in(group) {
                own if own.is_empty() => all,
                own if all.is_empty() => own,
                own => all.start.min(own.start)..all.end.max(own.end),
            })
        })
    }

    /// Ascending. None unless the layer is large.
    fn parts_left(&self, position: usize, layer: &Layer) -> Option<Vec<u32>> {
        let each = self.0.iter().map(|lookup| lookup.parts_left(position, layer));
        let mut left = each.collect::<Option<Vec<_>>>()?.concat();
        left.sort_unstable();
        left.dedup();
        Some(left)
    }
}

/// The parts of the scope's `layers`, in order, without most of those that `lookups` rule out. None if no layer is large.
pub(super) fn narrowed<'a>(
    lookups: &[United],
    layers: impl Iterator<Item = &'a Arc<Layer>>,
) -> Option<Contents> {
    lookups.iter().flat_map(|united| &united.0).find(|lookup| !lookup.coverages.is_empty())?;
    let mut parts = Vec::new();
    for (position, layer) in layers.enumerate() {
        match lookups.iter().filter_map(|united| united.parts_left(position, layer)).min_by_key(Vec::len) {
            Some(left) => parts.extend(left.into_iter().map(|at| layer.parts[at as usize].clone())),
            None => parts.extend_from_slice(&layer.parts),
        }
    }
    Some(Contents::of(parts))
}

/// The rows of a row group that all of `lookups` leave, and a choice of [only](Part::only) some.
pub(super) fn rows_left(lookups: &[United], part: &Part, group: &Group) -> Range<usize> {
    let chosen =
        part.deleted.as_ref().and_then(|deleted| deleted.spared_hull(group.first_row as u32, group.rows));
    lookups.iter().filter_map(|united| united.rows_in(part, group)).chain(chosen).fold(0..group.rows, overlap)
}

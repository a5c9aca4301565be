//! Asks an [index](crate::index) where a few keys may be, before a scan reads anything.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use futures::FutureExt;

use super::miss::Reader;
use crate::Part;
use crate::disk::Reply;
use crate::index::Index;
use crate::index::run::STRIPE_ROWS;
use crate::select::overlap;
use crate::stored::Group;

/// To ask one run about one key costs about as much as to search this many rows.
const ROWS_FOR_EACH_QUESTION: u64 = 100;
const REPLIES_MAX: usize = 64;

pub(super) struct Lookup {
    index: Arc<Index>,
    keys: Vec<i64>,
    /// For each run, whether `hits` has all of its stripes that may hold a key, once every question is answered.
    is_trusted: Vec<bool>,
    /// Runs and ordinals, sorted in the end.
    hits: Vec<(u32, u16)>,
    /// Questions are numbered by run, and then by key.
    next_question: usize,
    replies: Vec<(usize, Reply)>,
}

/// A wanted row has a key of at least one of these. There are several for an OR across columns.
pub(super) struct United(pub Vec<Lookup>);

/// The stripes of one part that a lookup leaves.
struct Hits<'a> {
    hits: &'a [(u32, u16)],
    first_ordinal: u16,
}

impl Lookup {
    /// `parts` are all that the scan may read.
    pub fn new<'a>(index: Arc<Index>, keys: Vec<i64>, parts: impl Iterator<Item = &'a Part>) -> Lookup {
        let mut rows_lacking = vec![ROWS_FOR_EACH_QUESTION * keys.len() as u64; index.runs.len()];
        let mut runs_lacking = index.runs.len();
        // Each part costs two misses in the processor's cache.
        for (part, (run, _)) in parts.filter_map(|part| Some((part, index.covering(&part.segment)?))) {
            let lacking = &mut rows_lacking[run as usize];
            runs_lacking -= usize::from((1..=part.rows.into()).contains(lacking));
            *lacking = lacking.saturating_sub(part.rows.into());
            if runs_lacking == 0 {
                break;
            }
        }
        let is_trusted = rows_lacking.iter().map(|rows| *rows == 0).collect();
        Lookup { index, keys, is_trusted, hits: Vec::new(), next_question: 0, replies: Vec::new() }
    }

    pub fn poll_answers(&mut self, reader: &mut Reader, context: &mut Context) -> Poll<()> {
        let questions = self.index.runs.len() * self.keys.len();
        while self.next_question < questions || !self.replies.is_empty() {
            if self.next_question < questions && self.replies.len() < REPLIES_MAX {
                self.ask(self.next_question, reader);
                self.next_question += 1;
            } else {
                let page = ready!(self.replies[0].1.poll_unpin(context));
                let (question, _) = self.replies.remove(0);
                self.take_answer(question, page.map_err(io::Error::other).flatten());
            }
        }
        self.hits.sort_unstable();
        Poll::Ready(())
    }

    fn ask(&mut self, question: usize, reader: &mut Reader) {
        let (position, key) = (question / self.keys.len(), self.keys[question % self.keys.len()]);
        if self.is_trusted[position] {
            let (_, run) = &self.index.runs[position];
            match reader.read(&run.place, run.page_for(key)) {
                Ok(page) => self.take_answer(question, Ok(page)),
                Err(reply) => self.replies.push((question, reply)),
            }
        }
    }

    fn take_answer(&mut self, question: usize, page: io::Result<Vec<u8>>) {
        let (position, key) = (question / self.keys.len(), self.keys[question % self.keys.len()]);
        let (_, run) = &self.index.runs[position];
        match page.and_then(|page| run.stripes_with(key, &page)) {
            Ok(Some(ordinals)) => {
                self.hits.extend(ordinals.into_iter().map(|ordinal| (position as u32, ordinal)))
            }
            outcome => {
                self.is_trusted[position] = false;
                run.is_damaged.fetch_or(outcome.is_err(), Relaxed);
            }
        }
    }

    /// None if the index cannot say.
    fn hits_in(&self, part: &Part) -> Option<Hits<'_>> {
        let (run, first_ordinal) =
            self.index.covering(&part.segment).filter(|(run, _)| self.is_trusted[*run as usize])?;
        let before =
            |ordinal: u32| self.hits.partition_point(|hit| (hit.0, u32::from(hit.1)) < (run, ordinal));
        let first = u32::from(first_ordinal);
        Some(Hits {
            hits: &self.hits[before(first)..before(first + part.rows.div_ceil(STRIPE_ROWS as u32))],
            first_ordinal,
        })
    }
}

impl Hits<'_> {
    /// From the first to the last of a row group's rows that may have a key.
    fn rows_in(&self, group: &Group) -> Range<usize> {
        let start_of =
            |(_, ordinal): &(u32, u16)| usize::from(ordinal - self.first_ordinal) * STRIPE_ROWS as usize;
        let own = |row: usize| row.saturating_sub(group.first_row).min(group.rows);
        let stripes =
            self.hits.iter().map(|hit| own(start_of(hit))..own(start_of(hit) + STRIPE_ROWS as usize));
        let skipped =
            self.hits.partition_point(|hit| start_of(hit) + STRIPE_ROWS as usize <= group.first_row);
        stripes
            .skip(skipped)
            .take_while(|rows| !rows.is_empty())
            .reduce(|all, next| all.start..next.end)
            .unwrap_or(0..0)
    }
}

impl United {
    pub fn rules_out(&self, part: &Part) -> bool {
        self.0.iter().all(|lookup| lookup.hits_in(part).is_some_and(|own| own.hits.is_empty()))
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
}

/// The rows of a row group that all of `lookups` leave.
pub(super) fn rows_left(lookups: &[United], part: &Part, group: &Group) -> Range<usize> {
    lookups.iter().filter_map(|united| united.rows_in(part, group)).fold(0..group.rows, overlap)
}

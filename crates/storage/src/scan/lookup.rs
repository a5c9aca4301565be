//! Asks an [index](crate::index) in which row groups a few keys may be, before a scan reads any.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use futures::FutureExt;

use super::miss::Reader;
use crate::Part;
use crate::disk::Reply;
use crate::index::Index;

/// To ask one run about one key costs about as much as to search this many rows.
const ROWS_FOR_EACH_QUESTION: u64 = 100;
const REPLIES_MAX: usize = 64;

pub(super) struct Lookup {
    index: Arc<Index>,
    keys: Vec<i64>,
    /// For each run, whether `hits` has all of its row groups that may hold a key, once every question is answered.
    is_trusted: Vec<bool>,
    /// Runs and ordinals, sorted in the end.
    hits: Vec<(u32, u16)>,
    /// Questions are numbered by run, and then by key.
    next_question: usize,
    replies: Vec<(usize, Reply)>,
}

/// The row groups of one part that a lookup leaves.
pub(super) struct Hits<'a> {
    hits: &'a [(u32, u16)],
    first_ordinal: u16,
}

impl Lookup {
    /// `parts` are all that the scan may read.
    pub fn new<'a>(index: Arc<Index>, keys: Vec<i64>, parts: impl Iterator<Item = &'a Part>) -> Lookup {
        let mut rows = vec![0; index.runs.len()];
        for part in parts {
            index.covering(&part.segment).inspect(|(run, _)| rows[*run as usize] += u64::from(part.rows));
        }
        let is_trusted =
            rows.iter().map(|rows| *rows >= ROWS_FOR_EACH_QUESTION * keys.len() as u64).collect();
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
        match page.and_then(|page| run.groups_with(key, &page)) {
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
    pub fn hits_in(&self, part: &Part) -> Option<Hits<'_>> {
        let (run, first_ordinal) =
            self.index.covering(&part.segment).filter(|(run, _)| self.is_trusted[*run as usize])?;
        let before =
            |ordinal: u32| self.hits.partition_point(|hit| (hit.0, u32::from(hit.1)) < (run, ordinal));
        let first = u32::from(first_ordinal);
        Some(Hits { hits: &self.hits[before(first)..before(first + part.groups)], first_ordinal })
    }
}

impl Hits<'_> {
    pub fn is_empty(&self) -> bool {
        self.hits.is_empty()
    }

    pub fn has(&self, group: usize) -> bool {
        self.hits
            .binary_search_by_key(&(usize::from(self.first_ordinal) + group), |(_, own)| (*own).into())
            .is_ok()
    }
}

//! Gets what lies [beside](crate::beside) a scan's row groups, a window at a time.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use berth_types::{ReplicaKey, Result};
use futures::future::BoxFuture;

use super::{Reading, Scanner, Window};
use crate::beside::Beside;
use crate::contents::Section;
use crate::{Part, StoredName};

pub type Widener = dyn Fn(Vec<RowGroup>) -> Widened + Send;
/// Those of the row groups that the scan is to read, each with what lies beside it.
pub type Widened = BoxFuture<'static, Result<Vec<(RowGroup, Beside)>>>;

pub struct RowGroup {
    pub(crate) part: Part,
    pub(crate) index: usize,
}

pub(super) struct Widening {
    widener: Box<Widener>,
    /// For the next window.
    asked: Option<Widened>,
}

impl RowGroup {
    pub fn part(&self) -> &Part {
        &self.part
    }

    /// With those that are deleted.
    pub fn rows(&self) -> usize {
        self.part.segment.group(self.index).rows
    }

    /// Of its stored rows and their order.
    pub fn name(&self) -> (ReplicaKey, StoredName, usize) {
        (self.part.replica(), StoredName { section: Section::WHOLE, ..self.part.stored_name() }, self.index)
    }

    /// No other has it while the process runs.
    pub fn serial(&self) -> (u64, usize) {
        (self.part.segment.serial, self.index)
    }

    /// A scan of just this part, with no range, gives its stored rows in order.
    pub fn alone(&self) -> Option<Part> {
        let section = Section { index: self.index as u16, count: self.part.groups.try_into().ok()? };
        Some(Part { section, deleted: None, ..self.part.clone() })
    }
}

impl Scanner {
    /// Its columns from [`FIRST_BESIDE`](crate::FIRST_BESIDE) on come from `widener`, which also chooses the row groups.
    pub fn widened_by(mut self, widener: Box<Widener>) -> Scanner {
        if let Some(reading) = &mut self.reading {
            reading.widening = Some(Widening { widener, asked: None });
        }
        self
    }
}

impl Reading {
    /// False if the scan has no widener, and so can read `window` at once.
    pub(super) fn ask_widener(&mut self, window: &Window) -> bool {
        let Some(Widening { widener, asked }) = &mut self.widening else { return false };
        let wanted = window.iter().filter(|(part, index)| self.filter.may_read_group(part, *index));
        let groups = Vec::from_iter(wanted.map(|&(part, index)| RowGroup { part: part.clone(), index }));
        *asked = (!groups.is_empty()).then(|| widener(groups));
        true
    }

    pub(super) fn has_asked_widener(&self) -> bool {
        self.widening.as_ref().is_some_and(|widening| widening.asked.is_some())
    }

    /// The window. The filter then holds what lies beside it, and beside the misses that are not over.
    pub(super) fn poll_widener(&mut self, context: &mut Context) -> Poll<Result<Vec<RowGroup>>> {
        let asked = &mut self.widening.as_mut().expect("it has been asked").asked;
        let answer = ready!(asked.as_mut().expect("it has been asked").as_mut().poll(context));
        *asked = None;
        let waiting = self.waiting.iter().map(|(part, miss, _)| (part.segment.serial, miss.group));
        let open = waiting.chain(self.deferred.iter().map(|(part, group)| (part.segment.serial, *group)));
        let held = &mut self.filter.besides.0;
        held.retain(|(own, _)| open.clone().any(|group| group == *own));
        let hold = |(group, beside): (RowGroup, Beside)| {
            held.push((group.serial(), Arc::new(beside)));
            group
        };
        Poll::Ready(Ok(answer?.into_iter().map(hold).collect()))
    }
}

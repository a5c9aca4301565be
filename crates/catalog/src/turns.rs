//! A queue for those who keep losing the swap.
//!
//! Whoever has just won starts its next commit before the losers have linked again, so races alone can
//! starve a writer or a move for ever. The queue is advice: only the swap decides, and a turn that is not
//! used in time is passed over.

use std::time::Duration;

use berth_types::TableId;

use crate::{Change, Snapshot, Ticket, Turn};

const TIMEOUT_MIN: Duration = Duration::from_millis(500);
const TIMEOUT_MAX: Duration = Duration::from_secs(5);

/// One contender's view of the queue.
#[derive(Debug, Clone)]
pub struct Place {
    ticket: Ticket,
    tables: Vec<TableId>,
    /// Those ahead that it has waited for, and since when.
    watched: Vec<(Ticket, Duration)>,
}

impl Place {
    pub fn new(ticket: Ticket, tables: Vec<TableId>) -> Place {
        Place { ticket, tables, watched: Vec::new() }
    }

    pub fn is_queued(&self, snapshot: &Snapshot) -> bool {
        snapshot.turns().any(|turn| turn.ticket == self.ticket)
    }

    /// The change that joins the queue, for one whose last try took `round`.
    pub fn take(&self, round: Duration) -> Change {
        let timeout = (round * 4).clamp(TIMEOUT_MIN, TIMEOUT_MAX);
        Change::TakeTurn(Turn { ticket: self.ticket, tables: self.tables.clone(), timeout })
    }

    /// Whether someone ahead wants one of the same tables, and still has time.
    pub fn must_wait(&mut self, snapshot: &Snapshot, now: Duration) -> bool {
        self.watched.retain(|(ticket, _)| snapshot.turns().any(|turn| turn.ticket == *ticket));
        let ahead = snapshot.turns().take_while(|turn| turn.ticket != self.ticket);
        for turn in ahead.filter(|turn| turn.touches(&self.tables)) {
            match self.watched.iter().find(|(ticket, _)| *ticket == turn.ticket) {
                Some(&(_, since)) if now >= since + turn.timeout => continue,
                Some(_) => {}
                None => self.watched.push((turn.ticket, now)),
            }
            return true;
        }
        false
    }
}

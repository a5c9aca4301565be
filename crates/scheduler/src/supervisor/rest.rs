//! A query that waits for its client *rests*, and gives its room among the work in flight to others.
//!
//! Invariant: while it rests, its supervisor hears nothing that could start an attempt.

use std::time::Duration;

use crate::supervisor::{Event, Supervisor};
use crate::tuning::admission::REST_AFTER;

/// Stands between a query's events and its supervisor.
pub struct Activity(State);

enum State {
    Working {
        last_busy: Duration,
    },
    Resting,
    /// With the event that ends the rest.
    Resuming(Event),
}

/// What is to be done about an event.
pub enum Step {
    Supervise(Event),
    /// Admission is to be told.
    Rest,
    /// Admission is to be asked, and its verdict [passed on](Activity::resume).
    Resume,
    Nothing,
}

impl Activity {
    pub fn working(now: Duration) -> Activity {
        Activity(State::Working { last_busy: now })
    }

    pub fn hear(&mut self, now: Duration, event: Event, supervisor: &Supervisor) -> Step {
        match (&mut self.0, &event) {
            (State::Working { last_busy }, Event::Tick) if supervisor.is_idle() => {
                if now - *last_busy >= REST_AFTER {
                    self.0 = State::Resting;
                    return Step::Rest;
                }
            }
            (State::Working { last_busy }, _) => *last_busy = now,
            (State::Resting, Event::Delivered) if supervisor.is_result_made() => {}
            (State::Resting, Event::Delivered | Event::Undelivered { .. }) => {
                self.0 = State::Resuming(event);
                return Step::Resume;
            }
            // A tick, or the reply of an attempt that was aborted.
            _ => return Step::Nothing,
        }
        Step::Supervise(event)
    }

    /// There is room again. Gives the event that was kept for the supervisor.
    pub fn resume(&mut self, now: Duration) -> Event {
        match std::mem::replace(self, Activity::working(now)).0 {
            State::Resuming(event) => event,
            _ => unreachable!("it did not ask for room"),
        }
    }
}

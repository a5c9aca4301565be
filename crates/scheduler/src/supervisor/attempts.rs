//! Which attempts count, when several have run the same work.
//!
//! A stage's first attempts are *roots*. To retry or hedge an attempt, its assignment is divided among
//! *replacements*, which may be replaced in turn, so attempts form trees. An attempt is *covered* if it is done, or
//! if it has replacements and all of them are covered.
//!
//! ```text
//! a0 on w1: buckets 1 2 3   running, a straggler
//! ├─ a5 on w4: buckets 1 2  done
//! └─ a6 on w7: bucket 3     running
//! ```
//!
//! If `a0` finishes first it is accepted, and both replacements are dropped, though `a5` is done. If `a6` finishes
//! first, `a5` and `a6` are accepted and `a0` is aborted.
//!
//! Invariant (*exact cover*): the accepted attempts of a covered root read each part of its assignment exactly once.
//! They never include both an attempt and one of its descendants.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::OutputStats;
use berth_types::{AttemptId, WorkerId};

use crate::supervisor::{Action, Task};

pub struct Attempt {
    pub task: Arc<Task>,
    pub worker: WorkerId,
    pub started: Duration,
    pub state: State,
    pub parent: Option<AttemptId>,
    pub replacements: Vec<AttemptId>,
    pub times_hedged: u8,
}

#[derive(Debug, PartialEq)]
pub enum State {
    Running,
    Done(OutputStats),
    /// Only its replacements can cover it now.
    Superseded,
    /// Neither it nor its assignment is wanted any more.
    Dropped,
}

#[derive(Default)]
pub struct Attempts {
    all: Vec<Attempt>,
}

impl Attempts {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = AttemptId> + use<> {
        (0..self.all.len() as u32).map(AttemptId)
    }

    pub fn start(
        &mut self,
        task: Arc<Task>,
        worker: WorkerId,
        parent: Option<AttemptId>,
        now: Duration,
    ) -> AttemptId {
        let id = AttemptId(self.all.len() as u32);
        let state = State::Running;
        self.all.push(Attempt {
            task,
            worker,
            started: now,
            state,
            parent,
            replacements: Vec::new(),
            times_hedged: 0,
        });
        if let Some(parent) = parent {
            self[parent].replacements.push(id);
        }
        id
    }

    /// Accepts a running attempt and ends its rivals. True if that covers its root.
    pub fn accept(&mut self, id: AttemptId, output_stats: OutputStats, actions: &mut Vec<Action>) -> bool {
        assert_eq!(self[id].state, State::Running);
        self[id].state = State::Done(output_stats);
        self.drop_replacements(id, actions);
        let mut covered = id;
        while let Some(parent) = self[covered].parent {
            if !self.is_covered(parent) {
                return false;
            }
            self.end(parent, State::Superseded, actions);
            covered = parent;
        }
        true
    }

    pub fn is_root_covered(&self, id: AttemptId) -> bool {
        self[id].parent.map_or_else(|| self.is_covered(id), |parent| self.is_root_covered(parent))
    }

    fn is_covered(&self, id: AttemptId) -> bool {
        let Attempt { state, replacements, .. } = &self[id];
        matches!(state, State::Done(_))
            || !replacements.is_empty() && replacements.iter().all(|id| self.is_covered(*id))
    }

    /// The attempts that cover `roots`, which must all be covered.
    pub fn accepted(&self, roots: &[AttemptId]) -> Vec<(AttemptId, &OutputStats)> {
        let mut accepted = Vec::with_capacity(roots.len());
        let mut pending: Vec<AttemptId> = roots.iter().rev().copied().collect();
        while let Some(id) = pending.pop() {
            match &self[id].state {
                State::Done(output_stats) => accepted.push((id, output_stats)),
                _ => {
                    assert!(!self[id].replacements.is_empty(), "{id} is not covered");
                    pending.extend(self[id].replacements.iter().rev());
                }
            }
        }
        accepted
    }

    /// Gives up an attempt, with all its replacements.
    pub fn drop_tree(&mut self, id: AttemptId, actions: &mut Vec<Action>) {
        self.end(id, State::Dropped, actions);
        self.drop_replacements(id, actions);
    }

    /// Likewise once its rows are no longer needed.
    pub fn free_tree(&mut self, id: AttemptId, actions: &mut Vec<Action>) {
        if let State::Done(OutputStats { is_materialized: true, .. }) = self[id].state {
            self[id].state = State::Dropped;
            actions.push(Action::Free { attempt: id, worker: self[id].worker });
        }
        self.end(id, State::Dropped, actions);
        for replacement in std::mem::take(&mut self[id].replacements) {
            self.free_tree(replacement, actions);
        }
    }

    pub fn drop_replacements(&mut self, id: AttemptId, actions: &mut Vec<Action>) {
        for replacement in std::mem::take(&mut self[id].replacements) {
            self.drop_tree(replacement, actions);
        }
    }

    /// Frees whatever its worker may still have of it.
    pub fn end(&mut self, id: AttemptId, state: State, actions: &mut Vec<Action>) {
        if let State::Running | State::Done(OutputStats { is_materialized: true, .. }) =
            std::mem::replace(&mut self[id].state, state)
        {
            actions.push(Action::Abort { attempt: id, worker: self[id].worker });
        }
    }

    /// The attempt, the one that it replaces, and so on up to its root.
    pub fn lineage(&self, id: AttemptId) -> impl Iterator<Item = &Attempt> {
        std::iter::successors(Some(&self[id]), |attempt| attempt.parent.map(|parent| &self[parent]))
    }
}

impl Index<AttemptId> for Attempts {
    type Output = Attempt;

    fn index(&self, id: AttemptId) -> &Attempt {
        &self.all[id.0 as usize]
    }
}

impl IndexMut<AttemptId> for Attempts {
    fn index_mut(&mut self, id: AttemptId) -> &mut Attempt {
        &mut self.all[id.0 as usize]
    }
}

//! An output that cannot be read: which end is at fault, and what must be made again.

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::OutputStats;
use berth_types::{AttemptId, FragmentId, Input, Result, WorkerId};

use crate::supervisor::attempts::{Attempt, State};
use crate::supervisor::stage::{Phase, Stage};
use crate::supervisor::{Action, Cluster, Delivery, Role, Supervisor};
use crate::tuning::recovery::LOSSES_MAX;

impl Supervisor {
    /// Moving one reader costs one share, and losing an output costs all of its readers. So the reader is
    /// suspected first, and the holder once there is a second witness.
    pub(super) fn blame(
        &mut self,
        reader: AttemptId,
        source: AttemptId,
        cluster: &mut dyn Cluster,
    ) -> Result<()> {
        if !self.is_accepted(source) {
            assert_ne!(
                self.attempts[source].task.role,
                Role::Fragment,
                "readers are dropped with a body's output"
            );
            return self.replace(reader, cluster);
        }
        // The attempt that it hedges may have read the output long ago, and will say so itself if it cannot.
        let is_hedging =
            |hedged: &Attempt| hedged.state == State::Running && !cluster.is_suspected(hedged.worker);
        if self.attempts.line(reader).skip(1).any(is_hedging) {
            return self.replace(reader, cluster);
        }
        let (here, producer) = (self.attempts[reader].worker, self.attempts[source].worker);
        let is_witness = |(other, about): &(AttemptId, WorkerId)| {
            *about == producer
                && (self.attempts[*other].worker != here || self.attempts[reader].parent == Some(*other))
        };
        let is_suspect = cluster.is_suspected(producer) || self.may_have_lapsed(source, cluster);
        if here == producer || is_suspect || self.trouble.complaints.iter().any(is_witness) {
            self.lose_output(source, cluster)?;
            // Unless its whole stage has started again.
            return if self.attempts[reader].state == State::Running {
                self.replace(reader, cluster)
            } else {
                Ok(())
            };
        }
        self.trouble.complaints.push((reader, producer));
        self.trouble.shunned.push(here);
        self.replace(reader, cluster)
    }

    /// The result has no other reader to be a witness, and losing it can cost the whole query. So a holder that
    /// still answers is asked once more.
    pub(super) fn read_again(&mut self, result: AttemptId, cluster: &mut dyn Cluster) -> Result<()> {
        if !self.is_accepted(result)
            || cluster.is_suspected(self.attempts[result].worker)
            || self.trouble.unread.replace(result) == Some(result)
        {
            return self.lose_output(result, cluster);
        }
        self.actions.push(Action::Deliver(Delivery::Read(Arc::new(self.sources(&[result])))));
        Ok(())
    }

    /// A reader that has yet to start would find such an output gone. By then its other readers may have worked for
    /// long, and all of that is thrown away with it.
    pub(super) fn lose_lapsed_outputs(&mut self, cluster: &mut dyn Cluster) -> Result<()> {
        let is_gone = |id: &AttemptId| {
            let worker = self.attempts[*id].worker;
            self.is_materialized_for(*id, |reader| matches!(reader, Phase::Waiting))
                && cluster.is_suspected(worker)
                && cluster.may_have_lapsed(worker, Duration::ZERO)
        };
        self.attempts.ids().find(is_gone).map_or(Ok(()), |id| self.lose_output(id, cluster))
    }

    /// Gives up the output, and with it all that is still needed on its worker or under a lapsed lease:
    /// finding those one by one would cost a wait and a rerun of the readers for each.
    pub(super) fn lose_output(&mut self, id: AttemptId, cluster: &mut dyn Cluster) -> Result<()> {
        if !self.is_accepted(id) {
            return Ok(());
        }
        let producer = self.attempts[id].worker;
        self.trouble.losses += 1;
        if self.trouble.losses > LOSSES_MAX {
            let fragment = self.attempts[id].task.fragment;
            return Err(self.give_up(fragment, "workers keep failing to read each other's rows"));
        }
        for (cleared, _) in self.trouble.complaints.extract_if(.., |(_, about)| *about == producer) {
            let position =
                self.trouble.shunned.iter().position(|worker| *worker == self.attempts[cleared].worker);
            self.trouble.shunned.swap_remove(position.expect("each complaint shunned its reader"));
        }
        self.trouble.shunned.push(producer);
        let is_suspect = |id: &AttemptId| {
            self.is_accepted(*id)
                && (self.attempts[*id].worker == producer || self.may_have_lapsed(*id, cluster))
        };
        let suspects = self.attempts.ids().filter(is_suspect).collect::<Vec<_>>();
        let mut lost = Some(id);
        while let Some(id) = lost {
            self.make_way_for_another(id);
            match self.attempts[id].worker == producer {
                true => self.replace(id, cluster)?,
                false => self.repeat(id, cluster)?,
            }
            let is_unfinished = |reader: &Phase| !matches!(reader, Phase::Complete(_));
            lost = suspects.iter().copied().find(|id| self.is_materialized_for(*id, is_unfinished));
        }
        self.start_ready_stages(cluster)
    }

    pub(super) fn may_have_lapsed(&self, id: AttemptId, cluster: &dyn Cluster) -> bool {
        let Attempt { worker, started, .. } = self.attempts[id];
        cluster.may_have_lapsed(worker, self.now - started)
    }

    /// Whether it is a body's held output, and a fragment that reads it is in such a phase.
    fn is_materialized_for(&self, id: AttemptId, is_such: impl Fn(&Phase) -> bool) -> bool {
        let attempt = &self.attempts[id];
        let reads_it =
            |input: &Input| matches!(input, Input::Exchange { from, .. } if *from == attempt.task.fragment);
        matches!(attempt.state, State::Done(OutputStats { is_materialized: true, .. }))
            && attempt.task.role == Role::Fragment
            && self.graph.fragments.iter().zip(&self.stages).any(|(fragment, stage)| {
                is_such(&stage.phase) && fragment.program.inputs.iter().any(reads_it)
            })
    }

    /// A body's second run may not give the same rows to the same partitions, so nothing that was made from the lost
    /// output can be mixed with what will be made from the new one. Every reader starts again. A relay
    /// collects the same rows every time, so only the readers that still needed it do.
    fn make_way_for_another(&mut self, id: AttemptId) {
        let task = self.attempts[id].task.clone();
        if task.role != Role::Fragment {
            self.stages[task.fragment.index()].has_lost_a_relay = true;
            return;
        }
        self.reset_readers(task.fragment);
        let stage = &mut self.stages[task.fragment.index()];
        stage.phase = Phase::Running;
        stage.progress.uncovered += usize::from(self.attempts.is_root_covered(id));
    }

    fn reset_readers(&mut self, of: FragmentId) {
        let mut stale = vec![of];
        let graph = self.graph.clone();
        for (id, fragment) in (0..).map(FragmentId).zip(&graph.fragments) {
            let reads_stale =
                |input: &Input| matches!(input, Input::Exchange { from, .. } if stale.contains(from));
            if fragment.program.inputs.iter().any(reads_stale) {
                stale.push(id);
                self.reset(id);
            }
        }
    }

    fn reset(&mut self, id: FragmentId) {
        let stage = &mut self.stages[id.index()];
        let Stage { relays, roots, former_workers, .. } = std::mem::take(stage);
        stage.former_workers = match roots.is_empty() {
            true => former_workers,
            false => roots.iter().map(|root| self.attempts[*root].worker).collect(),
        };
        for root in relays.into_iter().chain(roots) {
            self.attempts.drop_tree(root, &mut self.actions);
        }
    }
}

//! A materialized output that cannot be read: which end is at fault, and what must be computed again.
//!
//! A *reader* that cannot fetch from a *producer* makes a *complaint*. Either of them may be the one that is cut off:
//!
//! ```text
//! reader on w3 cannot read from w1   ─►  retry that reader elsewhere, and exclude w3
//! reader on w5 cannot read from w1   ─►  a second witness: w1's outputs are lost. Exclude w1, and clear w3
//! ```
//!
//! A producer that is already suspected, or whose lease may have *lapsed* (run out, which frees its outputs), needs no
//! second witness.
//!
//! Invariant: no query mixes rows that derive from a lost output with rows that derive from its replacement. A second
//! run may give other rows, as with `LIMIT` or partial aggregates, so every stage downstream starts again.
//! Waves that the client already has cannot, and `result` says what then. Nor need a complete sample of ranges.

use std::time::Duration;

use berth_protocol::query::OutputStats;
use berth_types::{AttemptId, Fragment, FragmentId, Result, WorkerId};

use crate::supervisor::attempts::{Attempt, State};
use crate::supervisor::stage::{Phase, Stage};
use crate::supervisor::{Cluster, Role, Supervisor};
use crate::tuning::recovery::LOSSES_MAX;

impl Supervisor {
    /// Moving one reader costs one assignment, and losing an output costs all of its readers. So the reader is
    /// blamed first, and the producer once there is a second witness.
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
                "readers are dropped with a fragment's output"
            );
            return self.replace(reader, cluster);
        }
        // A hedge's complaint blames nobody: the hedged attempt may have read the output long ago, and will
        // complain itself if it has not.
        if self.hedges_a_sound_attempt(reader, cluster) {
            return self.replace(reader, cluster);
        }
        let (here, producer) = (self.attempts[reader].worker, self.attempts[source].worker);
        // Where a zone has lost its outputs, each retry may stumble on another of its workers first.
        let is_witness = |(other, about): &(AttemptId, WorkerId)| match self.attempts[reader].parent {
            Some(parent) if parent == *other => cluster.zone(*about) == cluster.zone(producer),
            _ => *about == producer && self.attempts[*other].worker != here,
        };
        let is_suspect = cluster.is_suspected(producer) || self.may_have_lapsed(source, cluster);
        if here == producer || is_suspect || self.recovery.complaints.iter().any(is_witness) {
            self.lose_output(source, cluster)?;
            // The reader needs no retry of its own if its whole stage has started again.
            return if self.attempts[reader].state == State::Running {
                self.replace(reader, cluster)
            } else {
                Ok(())
            };
        }
        self.recovery.complaints.push((reader, producer));
        self.recovery.excluded.push(here);
        self.replace(reader, cluster)
    }

    /// A retry that has read the output shows that its producer was sound. The reader that could not stays excluded.
    pub(super) fn settle_complaints(&mut self, done: AttemptId) {
        let lineage = std::iter::successors(Some(done), |id| self.attempts[*id].parent);
        self.recovery.complaints.retain(|(reader, _)| lineage.clone().all(|id| id != *reader));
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

    /// Gives up the output, and with it all that is still needed on its worker, in an outage or under a lapsed lease:
    /// finding those one by one would cost a wait and a rerun of the readers for each.
    pub(super) fn lose_output(&mut self, id: AttemptId, cluster: &mut dyn Cluster) -> Result<()> {
        if !self.is_accepted(id) {
            return Ok(());
        }
        let producer = self.attempts[id].worker;
        self.recovery.note_cause(self.now, &self.attempts[id], cluster);
        self.recovery.losses += 1;
        if self.recovery.losses > LOSSES_MAX {
            let fragment = self.attempts[id].task.fragment;
            return Err(self.give_up(fragment, "workers keep failing to read each other's rows"));
        }
        for (cleared, _) in self.recovery.complaints.extract_if(.., |(_, about)| *about == producer) {
            let position =
                self.recovery.excluded.iter().position(|worker| *worker == self.attempts[cleared].worker);
            self.recovery.excluded.swap_remove(position.expect("each complaint excluded its reader"));
        }
        self.recovery.excluded.push(producer);
        self.recovery.outage.note_failure(producer, cluster);
        let outage = self.recovery.outage.covers(producer, cluster).then(|| cluster.zone(producer));
        let has_failed =
            |worker, cluster: &dyn Cluster| worker == producer || outage == Some(cluster.zone(worker));
        let is_suspect = |id: &AttemptId| {
            self.is_accepted(*id)
                && (has_failed(self.attempts[*id].worker, cluster) || self.may_have_lapsed(*id, cluster))
        };
        let suspects = self.attempts.ids().filter(is_suspect).collect::<Vec<_>>();
        let mut lost = Some(id);
        while let Some(id) = lost {
            let stage = self.attempts[id].task.stage;
            if self.stages[stage].is_stale {
                self.reset_readers(self.attempts[id].task.fragment)?;
                self.reset(stage);
            } else {
                self.invalidate_readers(id)?;
                match has_failed(self.attempts[id].worker, cluster) {
                    true => self.replace(id, cluster)?,
                    false => self.repeat(id, cluster)?,
                }
            }
            let is_unfinished = |reader: &Phase| !matches!(reader, Phase::Complete(_));
            lost = suspects.iter().copied().find(|id| {
                self.is_materialized_for(*id, is_unfinished)
                    || self.is_materialized(*id) && self.awaits_delivery(self.attempts[*id].task.stage)
            });
        }
        self.start_ready_stages(cluster)
    }

    pub(super) fn may_have_lapsed(&self, id: AttemptId, cluster: &dyn Cluster) -> bool {
        let Attempt { worker, started, .. } = self.attempts[id];
        cluster.may_have_lapsed(worker, self.now - started)
    }

    /// Whether it is an instance's materialized output, and some fragment that reads it is in a phase that
    /// `is_such` accepts.
    fn is_materialized_for(&self, id: AttemptId, is_such: impl Fn(&Phase) -> bool) -> bool {
        let needs_it = |(reader, fragment): (FragmentId, &Fragment)| {
            !fragment.is_on_demand
                && fragment.sources().any(|source| source == self.attempts[id].task.fragment)
                && match reader == self.result_fragment() {
                    true => self.any_wave(&is_such),
                    false => is_such(&self.stages[reader.index()].phase),
                }
        };
        self.is_materialized(id) && (0..).map(FragmentId).zip(&self.graph.fragments).any(needs_it)
    }

    fn is_materialized(&self, id: AttemptId) -> bool {
        let Attempt { state, task, .. } = &self.attempts[id];
        matches!(state, State::Done(OutputStats { is_materialized: true, .. })) && task.role == Role::Fragment
    }

    /// An instance's second run may not give the same rows to the same partitions, so nothing that was made from
    /// the lost output can be mixed with what will be made from the new one. Every reader starts again. A relay
    /// collects the same rows every time, so only the readers that still needed it do.
    fn invalidate_readers(&mut self, id: AttemptId) -> Result<()> {
        let task = self.attempts[id].task.clone();
        if task.role != Role::Fragment {
            self.stages[task.stage].has_lost_a_relay = true;
            return Ok(());
        }
        self.reset_readers(task.fragment)?;
        let stage = &mut self.stages[task.stage];
        stage.phase = Phase::Running;
        stage.progress.uncovered += usize::from(self.attempts.is_root_covered(id));
        Ok(())
    }

    fn reset_readers(&mut self, of: FragmentId) -> Result<()> {
        if self.is_sample(of) {
            self.lose_ranges()?;
        }
        let mut stale = vec![of];
        let (graph, samplers) = (self.graph.clone(), self.graph.samplers());
        for (id, fragment) in (0..).map(FragmentId).zip(&graph.fragments) {
            if !fragment.sources().any(|source| stale.contains(&source)) {
                continue;
            }
            if samplers[id.index()] && self.is_complete(id.index()) {
                self.stages[id.index()].is_stale = true;
                continue;
            }
            match id == self.result_fragment() {
                true => self.reset_result(stale.iter().all(|id| graph.fragment(*id).is_repeatable))?,
                false => self.reset(id.index()),
            }
            stale.push(id);
        }
        Ok(())
    }

    /// Whether the loss of some worker would have an input of the result made again, and it might then differ.
    pub(super) fn may_lose_an_unrepeatable_input(&self) -> bool {
        let fragments = &self.graph.fragments;
        let is_on_workers = |id: &FragmentId| matches!(&self.stages[id.index()].phase, Phase::Complete(sources) if !sources.materialized.is_empty());
        let mut may_be_lost = vec![false; fragments.len()];
        for (index, fragment) in fragments.iter().enumerate().rev() {
            if may_be_lost[index] || index + 1 == fragments.len() {
                fragment.sources().filter(is_on_workers).for_each(|id| may_be_lost[id.index()] = true);
            }
        }
        // Their readers start again too, but for complete samples.
        let (mut may_run_again, samplers) = (may_be_lost, self.graph.samplers());
        fragments[..fragments.len() - 1].iter().enumerate().any(|(index, fragment)| {
            may_run_again[index] |=
                !samplers[index] && fragment.sources().any(|id| may_run_again[id.index()]);
            may_run_again[index] && !fragment.is_repeatable
        })
    }

    /// Gives up all that a stage has made, and leaves it waiting.
    pub(super) fn reset(&mut self, stage: usize) {
        let stage = &mut self.stages[stage];
        let Stage { relays, roots, former_workers, work, wave, .. } = std::mem::take(stage);
        (stage.work, stage.wave) = (work, wave);
        stage.former_workers = match roots.is_empty() {
            true => former_workers,
            false => roots.iter().map(|root| self.attempts[*root].worker).collect(),
        };
        for root in relays.into_iter().chain(roots) {
            self.attempts.drop_tree(root, &mut self.actions);
        }
    }
}

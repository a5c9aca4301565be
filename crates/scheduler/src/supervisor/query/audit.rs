//! Counts the rows that arrived against those that were sent, and compares how skew splits have divided their rows. No
//! fault should be able to make them differ; if a bug does, the client gets an error and not a wrong answer.

use std::collections::BTreeMap;

use berth_protocol::query::Division;
use berth_types::{BucketSet, Error, FragmentId, Partitioning, Result, SplitBy};

use crate::supervisor::Supervisor;

impl Supervisor {
    /// Each of a covered stage's attempts got all of a broadcast, and no row of a shuffle went to two of them.
    pub(super) fn audit(&self, stage: usize) -> Result<()> {
        self.audit_divisions(stage)?;
        let id = self.fragment_of(stage);
        let program = &self.graph.fragment(id).program;
        let accepted = self.attempts.accepted(&self.stages[stage].roots);
        let is_split =
            accepted.iter().any(|(id, _)| !self.attempts[*id].task.assignment.skew_splits.is_empty());
        self.check_inputs(id, |input, sent| {
            let mut received = accepted.iter().map(|(_, output_stats)| output_stats.received[input]);
            match program.inputs[input].is_partitioned() {
                true => {
                    is_split && *program.split_by(input) == SplitBy::Repeat || received.sum::<u64>() <= sent
                }
                false => received.all(|rows| rows == sent),
            }
        })
    }

    fn audit_divisions(&self, stage: usize) -> Result<()> {
        let (accepted, mut first) = (self.attempts.accepted(&self.stages[stage].roots), BTreeMap::new());
        for &Division { partition, input, digest } in accepted.iter().flat_map(|(_, it)| &it.divisions) {
            if *first.entry((partition, input)).or_insert(digest) != digest {
                let name = &self.graph.fragment(self.fragment_of(stage)).name;
                return Err(Error::internal(format!(
                    "the skew splits of {name} did not divide bucket {partition} of input {input} alike; \
                     SET berth.skew_splitting = off reads it whole"
                )));
            }
        }
        Ok(())
    }

    /// All of a fragment's attempts, which `received` so many rows of each input, got every row between them.
    pub(super) fn audit_none_missing(&self, id: FragmentId, received: &[u64]) -> Result<()> {
        let partitioning = &self.graph.fragment(id).partitioning;
        let is_pruned = matches!(partitioning, Partitioning::Buckets { buckets: BucketSet::Only(_), .. });
        self.check_inputs(id, |input, sent| is_pruned || received[input] >= sent)
    }

    /// The rows of each input that a covered stage got.
    pub(super) fn received(&self, stage: usize) -> Vec<u64> {
        let inputs = &self.graph.fragment(self.fragment_of(stage)).program.inputs;
        let accepted = self.attempts.accepted(&self.stages[stage].roots);
        (0..inputs.len()).map(|input| accepted.iter().map(|(_, stats)| stats.received[input]).sum()).collect()
    }

    fn check_inputs(&self, id: FragmentId, is_right: impl Fn(usize, u64) -> bool) -> Result<()> {
        for (input, sources) in self.input_sources(id).expect("its inputs are complete").iter().enumerate() {
            if let Some(sent) =
                sources.as_ref().map(|sources| sources.rows).filter(|sent| !is_right(input, *sent))
            {
                let name = &self.graph.fragment(id).name;
                return Err(Error::internal(format!(
                    "{name} did not get exactly the {sent} rows of input {input}"
                )));
            }
        }
        Ok(())
    }
}

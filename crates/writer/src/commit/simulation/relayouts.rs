//! The [bank](super::bank), whose first writer changes its layout again and again. The books know nothing of that.
//!
//! It is careless on purpose. It pauses the others at random moments and for random times, and tries the switch whether or
//! not it has caught up. So only the premises of its commits keep the rows whole.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use berth_catalog::{Change, LockWaiter, Snapshot, WaiterId};
use berth_protocol::data::{Link, Linked};
use berth_types::{Code, CommitId, Head, Operation, ReplicaKey, Result, Table, Version, WorkerId, WriterId};
use rand::RngExt;
use rand::rngs::StdRng;

use super::bank::{Bank, Step, TABLE, proposal};
use super::world::{BUCKETS, WORKERS, Workload, heads};
use crate::commit::Proposal;
use crate::definition::TableSpec;
use crate::successor::Successor;

/// It keeps the drafts, and never commits.
const KEEPER: CommitId = CommitId { writer: WriterId(0), sequence: u64::MAX };

#[derive(Default)]
pub struct Relayouts {
    pub bank: Bank,
    pub tally: Tally,
    successor: Option<Successor<Arc<Snapshot>>>,
    step: Option<CommitId>,
    switch: Option<CommitId>,
}

#[derive(Debug, Default)]
pub struct Tally {
    pub switches_won: u32,
    pub switches_refused: u32,
    pub steps_in_doubt: u32,
}

/// As the first worker says that has both heads of a bucket.
fn difference(bank: &Bank, from: Option<&Snapshot>, to: &Snapshot, random: &mut StdRng) -> Vec<Step> {
    let (columns, mut steps) = (Vec::from_iter(to.tables[TABLE].table.definitions(0..2)), Vec::new());
    for bucket in 0..BUCKETS {
        let ((key, head), first) = (heads(to, bucket)[0], random.random_range(0..WORKERS));
        let both = [(bucket, from.map_or(Head::EMPTY, |from| heads(from, bucket)[0].1)), (bucket, head)];
        let mut stores = (0..WORKERS).map(|nth| bank.workers.store(WorkerId((first + nth) % WORKERS)));
        let (store, both) = stores.find_map(|it| Some((it, it.read(key.table, &both).ok()?))).unwrap();
        let found = store.difference([&both[0], &both[1]], &columns, &[], &mut || Ok(())).unwrap();
        for (operation, excerpts, width) in
            [(Operation::Delete, found.removed, 1), (Operation::Insert, found.added, 2)]
        {
            for values in excerpts.iter().flat_map(|it| store.read_excerpt(it, &columns[..width])) {
                let values = values.unwrap();
                let row = |at| values.iter().map(|it| it.as_primitive::<Int64Type>().value(at)).collect();
                steps.extend((0..values[0].len()).map(|at| (operation, row(at), None)));
            }
        }
    }
    steps
}

impl Workload for Relayouts {
    fn tables() -> Vec<TableSpec> {
        Bank::tables()
    }

    fn propose(&mut self, commit: CommitId, catalog: &Arc<Snapshot>, random: &mut StdRng) -> Proposal {
        let Some(successor) = self.successor.as_mut().filter(|_| commit.writer == KEEPER.writer) else {
            return self.bank.propose(commit, catalog, random);
        };
        let (aim, reached) = (successor.aim(&Arc::new(catalog.clone())), successor.reached.clone());
        self.bank.pins.extend(reached.as_ref().or(aim.as_ref()).map(|oldest| (KEEPER, oldest.version)));
        let Some(aim) = aim.filter(|_| reached.is_none() || random.random_bool(0.7)) else {
            self.switch = Some(commit);
            return proposal(
                commit,
                &successor.new,
                Vec::new(),
                Successor::switch([&*successor].into_iter()),
            );
        };
        let steps = difference(&self.bank, reached.as_ref().map(|it| &***it), &aim, random);
        if steps.is_empty() {
            _ = successor.skip_commit(&aim);
            return self.bank.propose(commit, catalog, random);
        }
        self.step = Some(commit);
        let edits = vec![successor.begin_commit(&aim)];
        proposal(commit, &successor.new, steps, edits)
    }

    fn link(&mut self, worker: WorkerId, message: Link, random: &mut StdRng) -> Linked {
        self.bank.link(worker, message, random)
    }

    fn catch_up(&mut self, worker: WorkerId, key: ReplicaKey, head: Head) {
        self.bank.catch_up(worker, key, head);
    }

    fn appended(&mut self, change: &Change, catalog: &Arc<Snapshot>) {
        self.bank.appended(change, catalog);
        let visible = &catalog.tables[TABLE].table;
        if let Change::Draft { table, .. } = change {
            self.successor = Some(Successor::new(visible.clone(), Arc::new(table.clone()), catalog.version));
        } else if self.successor.take_if(|it| it.new.id == visible.id).is_some() {
            self.tally.switches_won += 1;
            self.bank.pins.remove(&KEEPER);
            self.step = None;
        }
    }

    fn upkeep(&mut self, catalog: &Arc<Snapshot>, random: &mut StdRng) -> Option<Change> {
        let visible = &catalog.tables[TABLE].table;
        if random.random_bool(0.7) {
            return self.bank.upkeep(catalog, random);
        }
        if self.successor.is_none() {
            let table = Table { id: catalog.next_table, ..Table::clone(visible) };
            return Some(Change::Draft { table, group: None, owner: KEEPER, creator: None });
        }
        let pause = Duration::from_millis(random.random_range(1..100));
        Some(LockWaiter::new(WaiterId(random.random()), vec![visible.id]).request_for(pause))
    }

    fn replace_disk(&mut self, worker: WorkerId, catalog: &Snapshot) {
        self.bank.replace_disk(worker, catalog);
    }

    fn answered(&mut self, commit: CommitId, outcome: &Result<Version>) {
        self.bank.answered(commit, outcome);
        let code = outcome.as_ref().err().map(|error| error.code);
        self.tally.switches_refused += u32::from(self.switch == Some(commit) && code == Some(Code::Conflict));
        if self.step == Some(commit) {
            // The world alone leaves few of them in doubt.
            let is_in_doubt = code == Some(Code::OutcomeUnknown) || commit.sequence.is_multiple_of(5);
            let told =
                if is_in_doubt { Err(Code::OutcomeUnknown.error("no answer")) } else { outcome.clone() };
            self.tally.steps_in_doubt += u32::from(is_in_doubt);
            let ended = self.successor.as_mut().unwrap().end_commit(told);
            assert_ne!(ended.map_err(|it| it.code), Err(Code::UniqueViolation), "a step adds a key twice");
        }
    }
}

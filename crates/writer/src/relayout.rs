//! Changes the layout of a table, or of its whole group, while others write to it.
//!
//! ```text
//! draft ─► copy at one version ─► catch up ─► short enough? ─► pause the writers ─► catch up ─► switch
//!                                    ▲ ◄────────── no ─┘                                 │
//!                                    └──────────────── a writer came first ──────────────┘
//! ```
//!
//! The pause is a place in the catalog's lock queue, which writers pass over when its time is up. It only makes the switch
//! likely to win. What makes it safe is in [`Successor`].

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Edit, LockPlace, LockWaiter, Pinned, Snapshot, WaiterId};
use berth_types::{Code, Result, Table, TableId, TableState};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::commit::fenced;
use crate::ids::nothing_committed;
use crate::layout::define_beside;
use crate::readout::{Readout, Suspects};
use crate::successor::Successor;
use crate::{LayoutChange, Transaction, Writer};

/// A writer that has waited this long still has time to commit within a second.
const PAUSE_MAX: Duration = Duration::from_millis(700);
/// From the start of a pause that was in vain until the next.
const PAUSE_EVERY_MIN: Duration = Duration::from_secs(3);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(3);
/// It gives up if no round has been the shortest yet for this long.
const NO_GAIN_MAX: Duration = Duration::from_secs(600);
const TABLES_AT_ONCE: usize = 4;
/// A switch that fails this often with no step in between has not lost to a writer.
const SWITCHES_IN_A_ROW_MAX: u32 = 3;

/// Dropping it gives up the drafts.
pub struct Relayout {
    writer: Writer,
    takes_group: bool,
    /// First that of the table that was named. Each with the transaction that keeps its draft, and never commits.
    successors: Vec<(Successor<Pinned>, Transaction)>,
    suspects: Suspects,
    rounds: Rounds,
    /// That of the last pause.
    place: Option<LockPlace>,
    switches_in_a_row: u32,
    notices: Vec<String>,
}

/// How long the rounds of catching up have taken since the last copy.
struct Rounds {
    last: Duration,
    shortest: Duration,
    gained_at: Instant,
    may_pause_at: Instant,
}

pub enum NextStep {
    /// Copy the table as it is at `version`, and then call [`Relayout::commit_copy`].
    Copy { from: Arc<TableState>, into: Arc<Table>, version: Arc<Pinned> },
    /// Call [`Relayout::catch_up`].
    CatchUp,
    /// Commit these. If that conflicts, it can go on.
    Switch(Vec<Edit>),
}

impl Relayout {
    /// None if the table has that layout already. `check` may refuse each table that would change.
    pub async fn begin(
        writer: &Writer,
        old: Arc<Table>,
        change: &LayoutChange,
        check: impl Fn(&Snapshot, &Table) -> Result<()>,
    ) -> Result<Option<Relayout>> {
        let newest = writer.context.catalog.latest().await?;
        let change = change.with_group_if_needed(&old, &newest)?;
        if change.keeps(&old, &newest)? {
            return Ok(None);
        }
        let mut others = newest.tables_in(old.group).filter(|_| change.takes_group);
        others.try_for_each(|state| check(&newest, &state.table))?;
        let mut keeper = writer.begin();
        let (new, notices) = keeper.draft(|view| change.define(&old, view)).await?;
        Ok(Some(Relayout {
            successors: vec![(
                Successor::new(old, new, writer.context.catalog.latest().await?.version),
                keeper,
            )],
            writer: writer.clone(),
            takes_group: change.takes_group,
            suspects: Suspects::default(),
            rounds: Rounds::new(),
            place: None,
            switches_in_a_row: 0,
            notices,
        }))
    }

    /// Fails if it can never switch: the table has another definition, or the draft was given up.
    pub fn check(&self, now: &Snapshot) -> Result<()> {
        let Successor { old, new, .. } = &self.successors[0].0;
        now.check_definition(old)?;
        now.table(new.id).map(drop).ok_or_else(fenced)
    }

    /// Those that it must change, which in a group may be others from one version to the next.
    pub fn tables(&self, now: &Snapshot) -> Vec<Arc<Table>> {
        let named = &self.successors[0].0.old;
        let group = now.tables_in(named.group).map(|state| state.table.clone());
        group.filter(|table| self.takes_group || table.id == named.id).collect()
    }

    /// For the client.
    pub fn notices(&self) -> Vec<String> {
        let others = self.successors[1..].iter();
        let others =
            others.map(|(it, _)| format!("table \"{}\" is colocated with it, and changes too", it.old.name));
        self.notices.iter().cloned().chain(others).collect()
    }

    /// `now` is the newest version.
    pub async fn next_step(&mut self, now: &Arc<Pinned>) -> Result<NextStep> {
        self.check(now)?;
        self.successors.retain(|(successor, _)| now.check_definition(&successor.old).is_ok());
        let is_new = |table: &Arc<Table>| self.successors.iter().all(|(it, _)| it.old.id != table.id);
        let mut now = now.clone();
        if let Some(old) = self.tables(&now).into_iter().find(is_new) {
            let (mut keeper, first) = (self.writer.begin(), &self.successors[0].0.new);
            let (new, _) = keeper.draft(|view| define_beside(first, &old, view)).await?;
            now = Arc::new(self.writer.context.catalog.pin().await?);
            self.check(&now)?;
            self.successors.push((Successor::new(old, new, now.version), keeper));
        }
        let mut is_behind = false;
        for (successor, _) in &mut self.successors {
            let Some(version) = successor.aim(&now) else { continue };
            if successor.reached.is_none() {
                let from = state_at(&version, &successor.old)?.clone();
                return Ok(NextStep::Copy { from, into: successor.new.clone(), version });
            }
            is_behind = true;
        }
        self.switches_in_a_row = if is_behind { 0 } else { self.switches_in_a_row + 1 };
        match self.switches_in_a_row {
            0 => Ok(NextStep::CatchUp),
            1..=SWITCHES_IN_A_ROW_MAX => {
                Ok(NextStep::Switch(Successor::switch(self.successors.iter().map(|(it, _)| it))))
            }
            _ => Err(Code::Conflict.error(
                "another transaction's DDL stands in the way of the new layout; nothing was committed, so try again",
            )),
        }
    }

    /// `writes` has all the markers and rows of a [`NextStep::Copy`].
    pub async fn commit_copy(
        &mut self,
        into: TableId,
        version: &Arc<Pinned>,
        writes: Transaction,
    ) -> Result<()> {
        let (successor, _) =
            self.successors.iter_mut().find(|(it, _)| it.new.id == into).expect("it asked for that copy");
        commit_step(successor, version, writes).await?;
        self.rounds = Rounds::new();
        Ok(())
    }

    /// One round, which brings every draft up to the newest version. Returns how many rows it has removed and added.
    pub async fn catch_up(&mut self) -> Result<u64> {
        if self.rounds.gained_at.elapsed() > NO_GAIN_MAX {
            return Err(Code::Busy.error(format!(
                "table \"{}\" changes faster than its new layout can follow; nothing was committed, so slow its \
                 writers down and try again",
                self.successors[0].0.old.name
            )));
        }
        let is_paused = self.rounds.is_time_to_pause();
        if is_paused {
            self.rounds.may_pause_at = Instant::now() + PAUSE_EVERY_MIN;
            self.pause_writers().await?;
        }
        let (began, now) = (Instant::now(), Arc::new(self.writer.context.catalog.pin().await?));
        let steps = self.successors.iter_mut().map(|(it, _)| follow(it, &now, &self.writer, &self.suspects));
        // All are seen to their ends, so that none leaves its commit in doubt.
        let counts: Vec<_> =
            stream::iter(Vec::from_iter(steps)).buffer_unordered(TABLES_AT_ONCE).collect().await;
        let rows = counts.into_iter().sum::<Result<u64>>()?;
        self.rounds.note(began.elapsed());
        let table = &self.successors[0].0.old.name;
        tracing::info!(table, rows, took = ?self.rounds.last, is_paused, "a new layout has caught up");
        Ok(rows)
    }

    /// Returns once the commits that were ahead in the queue have had their turns.
    async fn pause_writers(&mut self) -> Result<()> {
        let (catalog, began) = (&self.writer.context.catalog, Instant::now());
        let tables = self.successors.iter().map(|(successor, _)| successor.old.id).collect();
        let waiter_id = WaiterId(rand::random());
        let (mut waiter, place) =
            (LockWaiter::new(waiter_id, tables), self.place.insert(catalog.lock_place(waiter_id)));
        place.join(waiter.request_for(PAUSE_MAX)).await.map_err(nothing_committed)?;
        loop {
            let now = catalog.latest().await?;
            if !waiter.is_queued(&now) || !waiter.must_wait(&now, began.elapsed()) {
                return Ok(());
            }
            sleep(LOCK_POLL_INTERVAL).await;
        }
    }
}

impl Rounds {
    fn new() -> Rounds {
        let now = Instant::now();
        Rounds { last: Duration::MAX, shortest: Duration::MAX, gained_at: now, may_pause_at: now }
    }

    fn note(&mut self, took: Duration) {
        self.last = took;
        if took < self.shortest {
            (self.shortest, self.gained_at) = (took, Instant::now());
        }
    }

    /// If the next round is likely to fit a pause with room to spare, or to fit one and get no shorter.
    fn is_time_to_pause(&self) -> bool {
        let limit = if self.last > self.shortest { PAUSE_MAX } else { PAUSE_MAX / 4 };
        self.last < limit && Instant::now() >= self.may_pause_at
    }
}

fn state_at<'a>(version: &'a Snapshot, table: &Table) -> Result<&'a Arc<TableState>> {
    version.check_definition(table).map(|()| &version.tables[&table.name])
}

async fn follow(
    successor: &mut Successor<Pinned>,
    now: &Arc<Pinned>,
    writer: &Writer,
    suspects: &Suspects,
) -> Result<u64> {
    let Some(aim) = successor.aim(now) else { return Ok(0) };
    let reached = successor.reached.clone().expect("a table is copied before it catches up");
    let (since, state) = (state_at(&reached, &successor.old)?, state_at(&aim, &successor.old)?);
    let (readout, mut writes) =
        (Readout { context: &writer.context, since: Some(since), state, suspects }, writer.begin());
    let rows = writes.write_readout(readout, &successor.new, &Ok, &|_| Ok(())).await?;
    commit_step(successor, &aim, writes).await.map(|()| rows)
}

async fn commit_step(
    successor: &mut Successor<Pinned>,
    aim: &Arc<Pinned>,
    mut writes: Transaction,
) -> Result<()> {
    if writes.written().next().is_none() {
        return successor.skip_commit(aim);
    }
    writes.edit(successor.begin_commit(aim));
    successor.end_commit(writes.commit(pending()).await.map(|committed| committed.version))
}

//! The catalog's state machine: how each change makes the next snapshot, and when it is refused.
//!
//! Invariant: applying a change is deterministic. Every coordinator replays the same log and must reach the same
//! snapshot, so nothing here reads a clock or draws a random number. A change is applied before it is appended, so the
//! log holds none that is refused.

use std::sync::Arc;

use berth_types::{Bucket, BucketMap, Code, GroupId, Result, TableId, Version, WorkerId, Zone};

use crate::change::{conflict, require};
use crate::features::FEATURE_VERSION_MIN;
use crate::{
    Change, Commit, Edit, Group, Joiner, Member, MemberState, PendingMove, Registration, Snapshot, Start,
    TableDelta, WaiterId,
};

/// The lock is advisory, so the oldest requests may be dropped.
const LOCK_QUEUE_MAX: usize = 4096;

impl Snapshot {
    /// The next version, or why `change` cannot follow this one.
    pub fn then(&self, change: &Change) -> Result<Snapshot> {
        self.clone().into_next(change)
    }

    /// The same, except that it keeps its version for the next change of a batch.
    pub(crate) fn into_next_of_batch(self, change: &Change) -> Result<Snapshot> {
        let version = self.version;
        Ok(Snapshot { version, ..self.into_next(change)? })
    }

    pub(crate) fn into_next(mut self, change: &Change) -> Result<Snapshot> {
        self.version.0 += 1;
        let before = self.prepare_images(change);
        // Each change of a batch notes its own.
        let access = (!self.saved.rights.is_empty() && !matches!(change, Change::Batch(_)))
            .then(|| self.access.clone());
        match change {
            Change::Batch(changes) => {
                self.version.0 -= 1;
                self = changes.iter().try_fold(self, Snapshot::into_next_of_batch)?;
                self.version.0 += 1;
            }
            Change::CreateTable { table, group } => {
                let state = self.allocate(table, group.as_ref())?;
                self.publish(state)?;
            }
            Change::DropTable(table) => self.edit(&Edit::Drop(*table))?,
            Change::Draft { table, group, owner, creator } => {
                self.draft(table, group.as_ref(), *owner)?;
                self.retained.get_mut(&table.id).map(Arc::make_mut).expect("it was just drafted").creator =
                    creator.clone();
            }
            Change::Commit(commit) => self.commit(commit)?,
            Change::Join(joiners) => joiners.iter().for_each(|joiner| self.join(joiner)),
            Change::Drain { workers, dismissed } => self.drain(workers, *dismissed)?,
            Change::Undrain(worker) => self.member_mut(*worker)?.dismissed = false,
            Change::Remove(workers) => self.remove(workers)?,
            Change::PlanMoves { group, incoming } => self.plan_moves(*group, incoming)?,
            Change::FinishMoves { group, buckets, waiter_id } => {
                self.finish_moves(*group, buckets, *waiter_id)?
            }
            Change::RegisterWriter(session) => {
                let registration = Registration { session: *session, since: self.version, lowest_open: 0 };
                self.writers.insert(self.next_writer, registration);
                self.next_writer.0 += 1;
            }
            Change::Fence { writer, lowest_open } => {
                let writer = self.writers.get_mut(writer).ok_or_else(|| conflict("no such writer"))?;
                writer.lowest_open = writer.lowest_open.max(*lowest_open);
            }
            Change::RetireWriters(writers) => {
                writers.iter().for_each(|writer| _ = self.writers.remove(writer));
                self.drop_abandoned_schemas()?;
            }
            Change::RequestLock(request) => {
                self.lock_queue.push((self.version, request.clone()));
                self.lock_queue.drain(..self.lock_queue.len().saturating_sub(LOCK_QUEUE_MAX));
            }
            Change::Watermark(watermark) => self.raise_watermark(*watermark)?,
            Change::BeginSeals { table, buckets } => self.begin_seals(*table, buckets)?,
            Change::Adopt { table, survivors } => self.adopt(*table, survivors)?,
            Change::EnterFound { table, kinds, finds } => self.enter_found(*table, kinds, finds)?,
            Change::Settle(tables) => {
                for unsettled in self.losses.iter_mut().map(|loss| Arc::make_mut(&mut loss.unsettled)) {
                    tables.iter().for_each(|table| _ = unsettled.remove(table));
                }
            }
            Change::BeginPurge(table) => {
                self.begin_purge(*table)?;
                self.pass_purge_to_drafts(*table);
            }
            Change::PublishSeals { table, sealed, ranges } => {
                self.publish_seals(*table, sealed, ranges.as_ref())?
            }
            Change::RaiseFeatureVersion(version) => self.raise_feature_version(*version)?,
            Change::Purge(tables) => tables.iter().for_each(|&table| self.purge(table)),
            Change::Saved(change) => self.change_saved(change)?,
            Change::Forget(tables) => self.forget(|table, _| tables.contains(&table)),
        }
        self.drop_abandoned_drafts();
        before.iter().for_each(|before| self.make_images(before, change));
        if let Some(before) = access.filter(|before| !Arc::ptr_eq(before, &self.access)) {
            self.saved.rights.note(&before, &self.access);
        }
        Ok(self)
    }

    fn commit(&mut self, commit: &Commit) -> Result<()> {
        require(self.may_still_win(commit.id), "the commit was aborted")?;
        // It must follow the commit's own restores and renames. Earlier builds put it before the labels that it restores.
        let is_label_last = self.count_of_labels().is_some();
        commit.label.filter(|_| !is_label_last).into_iter().for_each(|label| self.add_label(label));
        let tables: Vec<TableId> = commit.tables.iter().map(|delta| delta.table).collect();
        require(tables.is_sorted_by(|a, b| a < b), "the commit's tables are out of order")?;
        self.check_unchanged(&commit.edits)?;
        commit.tables.iter().try_for_each(|delta| self.add_rows(commit, delta))?;
        commit.edits.iter().try_for_each(|edit| self.edit(edit))?;
        if !commit.edits.is_empty() {
            self.note_copies(&commit.edits);
            self.check_schemas()?;
            self.settle_views()?;
        }
        if is_label_last {
            self.note_for_labels(commit);
        }
        let writer = self.writers.get_mut(&commit.id.writer).expect("it could still win");
        writer.lowest_open = writer.lowest_open.max(commit.lowest_open);
        self.release_lock(commit.id.into(), &tables);
        Ok(())
    }

    fn add_rows(&mut self, commit: &Commit, delta: &TableDelta) -> Result<()> {
        self.table(delta.table).ok_or_else(|| conflict("no such table"))?.table.check_writable()?;
        self.refuse_change_of_found(delta.table)?;
        require(delta.buckets.is_sorted_by(|a, b| a.bucket < b.bucket), "buckets are out of order")?;
        let retained =
            self.retained.get_mut(&delta.table).map(Arc::make_mut).expect("a live table is retained");
        let state = Arc::make_mut(match self.drafts.get_mut(&delta.table) {
            Some(draft) => &mut draft.state,
            None => self.tables.get_mut(&retained.name).expect("it was just found"),
        });
        let mut heads = Vec::with_capacity(delta.buckets.len());
        for added in &delta.buckets {
            let bucket =
                state.buckets.get_mut(added.bucket as usize).ok_or_else(|| conflict("no such bucket"))?;
            bucket.head = bucket.head.then(commit.id);
            bucket.rows += added.rows;
            bucket.bytes += added.bytes;
            state.rows += added.rows;
            state.bytes += added.bytes;
            heads.push((added.bucket, bucket.head));
        }
        retained.history.push(self.version, heads);
        retained.written_before_loads =
            commit.label.map(|_| retained.written_before_loads.unwrap_or(retained.written_at));
        retained.written_at = self.version;
        retained.deleted_since_s = retained.deleted_since_s.or(delta.deletes_at_s);
        if let Some(ranges) = &mut retained.ranges_after_purge {
            delta.columns.iter().enumerate().for_each(|(at, added)| ranges.add(at, added.range));
        }
        let columns = Arc::make_mut(&mut retained.columns);
        columns.iter_mut().zip(&delta.columns).for_each(|(all, added)| all.merge(added));
        state.columns = columns.iter().map(|column| column.stats(state.rows)).collect();
        Ok(())
    }

    /// Also removes the requests ahead of it for the same tables. They were passed over, and their waiters may queue
    /// again.
    fn release_lock(&mut self, waiter_id: WaiterId, tables: &[TableId]) {
        let mut is_ahead = true;
        self.lock_queue.retain(|(_, request)| {
            is_ahead &= request.waiter_id != waiter_id;
            request.waiter_id != waiter_id && !(is_ahead && request.touches(tables))
        });
    }

    fn join(&mut self, joiner: &Joiner) {
        let same_zone = self.workers.iter().find(|member| member.zone_name == joiner.zone);
        let new_zone = || Zone(self.workers.iter().map(|member| member.zone.0 + 1).max().unwrap_or(0));
        let mut joined = Member {
            name: joiner.name.clone(),
            zone: same_zone.map_or_else(new_zone, |member| member.zone),
            zone_name: joiner.zone.clone(),
            address: joiner.address,
            cores: joiner.cores,
            state: MemberState::Active,
            dismissed: false,
            build: joiner.build.clone(),
            feature_version: joiner.feature_version,
            start: joiner.incarnation.map(|incarnation| Start { incarnation, joined_at: self.version }),
        };
        let workers = Arc::make_mut(&mut self.workers);
        let Some(known) = workers.iter_mut().find(|member| member.name == joiner.name) else {
            return workers.push(joined);
        };
        if known.stays_out(joiner) {
            (joined.state, joined.dismissed) = (known.state, true);
        }
        *known = joined;
    }

    fn drain(&mut self, workers: &[WorkerId], dismissed: bool) -> Result<()> {
        for &worker in workers {
            let member = self.member_mut(worker)?;
            member.dismissed |= dismissed;
            if member.state == MemberState::Active {
                member.state = MemberState::Draining;
            }
        }
        Ok(())
    }

    fn remove(&mut self, workers: &[WorkerId]) -> Result<()> {
        let holds_none = |group: &Arc<Group>| group.copies().all(|(_, worker)| !workers.contains(&worker));
        require(self.groups.values().all(holds_none), "the worker still holds buckets")?;
        for &worker in workers {
            let member = self.member_mut(worker)?;
            require(member.state == MemberState::Draining, "the worker is not draining")?;
            member.state = MemberState::Removed;
        }
        Ok(())
    }

    fn plan_moves(&mut self, id: GroupId, incoming: &[PendingMove]) -> Result<()> {
        let map = &self.group(id)?.map;
        require(incoming.is_sorted_by(|a, b| a.bucket < b.bucket), "moves are out of order")?;
        let additions = incoming.iter().filter(|incoming| incoming.from.is_none()).count();
        require([0, map.buckets() as usize].contains(&additions), "only some buckets gain a replica")?;
        for &PendingMove { bucket, from, to, .. } in incoming {
            require(bucket < map.buckets(), "no such bucket")?;
            let voters = map.voters(bucket);
            require(from.is_none_or(|from| voters.contains(&from)), "a move is from no voter")?;
            require(!voters.contains(&to) && self.is_active(to), "a move is to an unfit worker")?;
        }
        self.group_mut(id)?.incoming = incoming.to_vec();
        Ok(())
    }

    fn finish_moves(&mut self, id: GroupId, buckets: &[Bucket], waiter_id: WaiterId) -> Result<()> {
        self.release_lock(waiter_id, &[]);
        // Whoever finds a group changed does work for each of its buckets.
        if buckets.is_empty() {
            return self.group(id).map(drop);
        }
        let version = self.version;
        let group = self.group_mut(id)?;
        require(buckets.is_sorted(), "moves are out of order")?;
        let is_finished = |incoming: &mut PendingMove| buckets.binary_search(&incoming.bucket).is_ok();
        let finished: Vec<PendingMove> = group.incoming.extract_if(.., is_finished).collect();
        require(finished.len() == buckets.len(), "a move was never planned")?;
        if finished.iter().any(|incoming| incoming.from.is_none()) {
            require(group.incoming.is_empty(), "only some buckets gain a replica")?;
            let widened = |new: &PendingMove| group.map.voters(new.bucket).iter().copied().chain([new.to]);
            group.map = BucketMap::new(group.map.replicas() + 1, finished.iter().flat_map(widened).collect());
        }
        for PendingMove { bucket, from, to, .. } in finished {
            if let Some(voter) = group.map.voters_mut(bucket).iter_mut().find(|voter| Some(**voter) == from) {
                group.former.push((version, bucket, std::mem::replace(voter, to)));
            }
        }
        Ok(())
    }

    fn raise_watermark(&mut self, watermark: Version) -> Result<()> {
        require(self.watermark <= watermark && watermark < self.version, "the watermark is out of range")?;
        self.watermark = watermark;
        let is_passed = |at: Option<Version>| at.is_some_and(|at| at <= watermark);
        let tables = self.retained.iter().filter(|(_, table)| is_passed(table.history.next_watermark()));
        for id in Vec::from_iter(tables.map(|(id, _)| *id)) {
            Arc::make_mut(&mut self.retained[&id]).history.raise_watermark(watermark);
        }
        self.forget(|_, dropped_at| dropped_at <= watermark);
        let groups = self.groups.iter().filter(|(_, group)| is_passed(group.former.first().map(|it| it.0)));
        for id in Vec::from_iter(groups.map(|(id, _)| *id)) {
            self.group_mut(id)?.former.retain(|(at, ..)| *at > watermark);
        }
        self.lock_queue.retain(|(at, _)| *at > watermark);
        Ok(())
    }

    fn raise_feature_version(&mut self, version: u32) -> Result<()> {
        require(self.feature_version < version, "the feature version only rises")?;
        // One whose build is too old holds nothing up, since it can come back only with a later one.
        let is_behind = |member: &&Member| {
            member.state != MemberState::Removed
                && (FEATURE_VERSION_MIN..version).contains(&member.feature_version)
        };
        if let Some(Member { name, build, .. }) = self.workers.iter().find(is_behind) {
            return Err(Code::Conflict.error(format!(
                "worker {name} last ran build {build}, which does not know feature version {version}: upgrade it, or \
                 drain it"
            )));
        }
        self.unbind_untracked_policies(version);
        self.feature_version = version;
        self.learn_former_names();
        self.begin_labelling_parts();
        Ok(())
    }

    fn member_mut(&mut self, worker: WorkerId) -> Result<&mut Member> {
        Arc::make_mut(&mut self.workers).get_mut(worker.index()).ok_or_else(|| conflict("no such worker"))
    }

    fn group(&self, id: GroupId) -> Result<&Arc<Group>> {
        self.groups.get(&id).ok_or_else(|| conflict("no such group"))
    }

    fn group_mut(&mut self, id: GroupId) -> Result<&mut Group> {
        self.groups.get_mut(&id).map(Arc::make_mut).ok_or_else(|| conflict("no such group"))
    }
}

impl Member {
    /// Whether joining again would leave the record as it is.
    pub fn describes(&self, joiner: &Joiner) -> bool {
        (&self.zone_name, self.address, self.cores) == (&joiner.zone, joiner.address, joiner.cores)
            && self.build == joiner.build
            && self.start.map(|start| start.incarnation) == joiner.incarnation
            && (self.state == MemberState::Active || self.stays_out(joiner))
    }

    fn stays_out(&self, joiner: &Joiner) -> bool {
        self.dismissed && !(joiner.is_new && self.state == MemberState::Removed)
    }
}

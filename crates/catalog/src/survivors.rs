//! A bucket *adopts* a head that an accepted loss gave up, if its replicas have merged the kept one into that.
//!
//! Invariant: only a bucket that has had no commit since the loss adopts one, and only a head whose last commit was
//! undecided in the version that was kept. So an old disk cannot pass for a later one.

use std::sync::Arc;

use berth_types::{Bucket, Code, Column, CommitId, Head, Result, Survivor, Table, TableId};

use crate::change::{conflict, require};
use crate::snapshot::{AsKept, KeptTable};
use crate::{Acl, Edit, SealState, Snapshot};

impl Snapshot {
    pub(crate) fn as_kept(&self) -> AsKept {
        let tables = self.retained_tables().map(|(state, _)| {
            let heads = state.buckets.iter().map(|bucket| bucket.head).collect();
            (state.table.id, KeptTable { columns: state.table.columns.len(), heads })
        });
        AsKept {
            next_writer: self.next_writer,
            lowest_open: self.writers.iter().map(|(&writer, it)| (writer, it.lowest_open)).collect(),
            tables: tables.collect(),
        }
    }

    /// The losses, by their places, since which the bucket has had rows and no commit.
    fn losses_at_head(&self, table: TableId, bucket: Bucket) -> impl Iterator<Item = usize> {
        let now = self.visible_table(table).and_then(|state| state.buckets.get(bucket as usize));
        let head = now.map(|now| now.head).filter(|head| *head != Head::EMPTY);
        (0..self.losses.len()).filter(move |&at| {
            let kept = self.losses[at].as_kept.tables.get(&table);
            kept.zip(head).is_some_and(|(kept, head)| kept.heads[bucket as usize] == head)
        })
    }

    pub fn is_unwritten_since_a_loss(&self, table: TableId, bucket: Bucket) -> bool {
        let now = self.visible_table(table).and_then(|state| state.buckets.get(bucket as usize));
        let mut adopted = self.losses.iter().filter_map(|loss| loss.adopted.get(&table)?.get(&bucket));
        self.losses_at_head(table, bucket).next().is_some()
            || now.is_some_and(|now| adopted.any(|head| *head == now.head))
    }

    /// The place of the one among those that gave `commit` up.
    pub fn loss_of(&self, table: TableId, bucket: Bucket, commit: CommitId) -> Option<usize> {
        self.losses_at_head(table, bucket).find(|&at| {
            let AsKept { next_writer, lowest_open, .. } = &*self.losses[at].as_kept;
            commit.writer >= *next_writer
                || lowest_open.get(&commit.writer).is_some_and(|lowest| commit.sequence >= *lowest)
        })
    }

    pub(crate) fn adopt(&mut self, table: TableId, survivors: &[(Bucket, Survivor)]) -> Result<()> {
        require(survivors.is_sorted_by(|a, b| a.0 < b.0), "buckets are out of order")?;
        let before = self.visible_table(table).ok_or_else(|| conflict("no such table"))?.table.clone();
        let mut after = Table::clone(&before);
        for (bucket, survivor) in survivors {
            let loss = self.loss_of(table, *bucket, survivor.commit);
            let loss = &mut self.losses[loss.ok_or_else(|| conflict("no loss has given that head up"))?];
            make_room(&mut after, loss.as_kept.tables[&table].columns, survivor)?;
            if !before.is_system() {
                loss.tables_with_later_rows.insert(before.name.clone());
            }
            Arc::make_mut(&mut loss.adopted).entry(table).or_default().insert(*bucket, survivor.state.head);

            let retained =
                self.retained.get_mut(&table).map(Arc::make_mut).expect("a live table is retained");
            let state = Arc::make_mut(self.tables.get_mut(&retained.name).expect("it was just found"));
            let old = std::mem::replace(&mut state.buckets[*bucket as usize], survivor.state);
            state.rows = (state.rows + survivor.state.rows).saturating_sub(old.rows);
            state.bytes = (state.bytes + survivor.state.bytes).saturating_sub(old.bytes);
            // The lost commits may have deleted rows.
            retained.deleted_since_s.get_or_insert(loss.unix_s);
            if let Some((base, sealed)) = survivor.seal {
                let seals = Arc::make_mut(&mut retained.seals);
                seals.resize(state.buckets.len(), SealState::default());
                let seal = &mut seals[*bucket as usize];
                if sealed.generation > seal.generation {
                    (seal.generation, seal.manifest, seal.bytes) =
                        (sealed.generation, sealed.manifest, sealed.bytes);
                    (seal.base, seal.next) = (base, None);
                }
            }
        }
        let retained = self.retained.get_mut(&table).map(Arc::make_mut).expect("a live table is retained");
        retained
            .history
            .push(self.version, survivors.iter().map(|(bucket, it)| (*bucket, it.state.head)).collect());
        (retained.written_at, retained.ranges_after_purge) = (self.version, None);
        // Other buckets may have gone back, and so lack their parts of the same transactions.
        if self.feature_version >= Acl::CLOSED_SINCE_FEATURE_VERSION && !before.is_system() {
            self.set_acl(table, Acl { is_closed: true, ..self.access.table(table).clone() });
        }
        if after != *before {
            self.edit(&Edit::Alter { before, after: Arc::new(after) })?;
            self.settle_views()?;
        }
        Ok(())
    }
}

/// The columns that the lost changes added after the first `kept` become dropped ones, so that no new one shows their values.
fn make_room(table: &mut Table, kept: usize, survivor: &Survivor) -> Result<()> {
    for (at, &kind) in survivor.kinds.iter().enumerate() {
        let Some(column @ Column { name, .. }) = table.columns.get(at) else {
            table.columns.push(Column::dropped(at, kind));
            continue;
        };
        let remedy = if at >= kept && !column.is_dropped {
            format!("drop \"{name}\", which has taken the place of a lost column")
        } else if !kind.widens_to(column.kind) {
            format!("widen \"{name}\" to {kind:?} again")
        } else if !column.nullable && survivor.with_nulls.contains(&at) {
            format!("drop the NOT NULL of \"{name}\" again")
        } else {
            continue;
        };
        return Err(Code::InvalidDefinition.error(format!("its rows do not fit its definition: {remedy}")));
    }
    Ok(())
}

//! Tables that an accepted loss had created may hold the only copy of earlier rows, so they are entered again.
//!
//! Workers know neither such a table's bucket key nor how many buckets it had. Its key becomes a hidden column, by which
//! no query can prune or join. For the same reason no delete could find its row, so it takes no commits and no seals.

use std::sync::Arc;

use berth_types::{
    Bucket, BucketMap, Code, Column, ColumnType, Layout, Name, Result, Survivor, Table, TableId,
};
use itertools::Itertools;

use crate::change::{Find, conflict};
use crate::history::History;
use crate::snapshot::Found;
use crate::{Acl, HISTORY_MARK, NewGroup, SchemaEdit, SealState, Snapshot, free_name};

const SCHEMA: &str = "lost_and_found";
const REPLICAS: usize = 3;

impl Snapshot {
    fn found(&self, table: TableId) -> Option<&Found> {
        self.losses.iter().find_map(|loss| loss.found.get(&table))
    }

    pub fn was_found(&self, table: TableId) -> bool {
        self.found(table).is_some()
    }

    pub fn refuse_change_of_found(&self, table: TableId) -> Result<()> {
        match self.was_found(table) {
            true => Err(Code::WrongObjectType
                .error("a table that was found after a loss cannot be changed: copy its rows to another")),
            false => Ok(()),
        }
    }

    /// Whether it is higher than what has been entered for the bucket. Nothing is, once the table has been dropped.
    pub fn is_new_find(&self, table: TableId, bucket: Bucket, survivor: &Survivor) -> bool {
        self.found(table).is_none_or(|found| {
            self.visible_table(table).is_some()
                && found.buckets.get(&bucket).is_none_or(|known| known.survivor.height < survivor.height)
        })
    }

    pub(crate) fn enter_found(&mut self, id: TableId, kinds: &[ColumnType], finds: &[Find]) -> Result<()> {
        let loss = self.losses.iter().position(|loss| loss.table_ids.contains(&id));
        let loss = loss.ok_or_else(|| conflict("no loss has given that table up"))?;
        let earlier = self.visible_table(id).map(|state| Table::clone(&state.table));
        if self.was_found(id) && earlier.is_none() {
            return Err(conflict("no such table"));
        }
        if earlier.is_none() && kinds.ends_with(&HISTORY_MARK) {
            // As if it had been entered and dropped. Coordinators make another.
            Arc::make_mut(&mut self.losses[loss].found).insert(id, Found::default());
            return Ok(());
        }
        let mut found = self.found(id).cloned().unwrap_or_default();
        found.buckets.extend(finds.iter().map(|find| (find.bucket, find.clone())));
        let buckets = found.buckets.keys().next_back().ok_or_else(|| conflict("nothing was found"))? + 1;
        let earlier_kinds = found.kinds.clone();
        widen_kinds(&mut found.kinds, kinds);

        let mut table = earlier.clone().map_or_else(|| self.name_found(id), Ok)?;
        if found.kinds != earlier_kinds {
            self.describe_found(&mut table, &found.kinds);
        }
        (table.group, table.layout) =
            (self.next_group, Layout::Bucketed { key: vec![found.kinds.len()], buckets });
        let group = self.place_found(&found, buckets)?;
        // It keeps the id that its rows are stored under.
        let next_table = std::mem::replace(&mut self.next_table, id);
        let mut state = Arc::unwrap_or_clone(self.allocate(&table, Some(&group))?);
        self.next_table = next_table;

        let mut seals = vec![SealState::default(); buckets as usize];
        for Find { bucket, survivor, .. } in found.buckets.values() {
            state.buckets[*bucket as usize] = survivor.state;
            state.rows += survivor.state.rows;
            state.bytes += survivor.state.bytes;
            if let Some((base, sealed)) = survivor.seal {
                let seal = &mut seals[*bucket as usize];
                (seal.base, seal.generation, seal.manifest, seal.bytes) =
                    (base, sealed.generation, sealed.manifest, sealed.bytes);
            }
        }
        let retained = self.retained.get_mut(&id).map(Arc::make_mut).expect("it was just allocated");
        retained.history = History::new(state.buckets.iter().map(|bucket| bucket.head).collect());
        retained.seals = Arc::new(seals);
        if let Some(earlier) = earlier {
            self.tables.remove(&earlier.name);
            self.leave_group(earlier.group, id);
        } else if self.feature_version >= Acl::CLOSED_SINCE_FEATURE_VERSION {
            // Its policies were lost with its name, and `pg_read_all_data` needs no grant.
            self.set_acl(id, Acl { is_closed: true, ..Acl::default() });
        }
        self.publish(Arc::new(state))?;

        let loss = &mut self.losses[loss];
        let heads = found.buckets.values().map(|find| (find.bucket, find.survivor.state.head));
        Arc::make_mut(&mut loss.adopted).insert(id, heads.collect());
        Arc::make_mut(&mut loss.found).insert(id, Found { name: table.name, ..found });
        self.settle_views()
    }

    /// In a schema that belongs to the admins.
    fn name_found(&mut self, id: TableId) -> Result<Table> {
        let schema = free_name(SCHEMA, |name| self.access.schema(name).owner.is_some());
        self.edit_schema(&schema, &SchemaEdit::Create { if_not_exists: true, temporary_of: None })?;
        // A bucket that has lost every copy looks like one that had no rows, so every query has to spell that out.
        let name = free_name(&format!("maybe_partial_{}", id.0), |name| {
            self.check_name_is_free(&schema, name).is_err()
        });
        Ok(Table { id, name: Name::key(&schema, &name), schema: Some(schema), ..Table::default() })
    }

    /// Its columns take the names of older tables' that are stored alike, if those agree.
    fn describe_found(&self, table: &mut Table, kinds: &[ColumnType]) {
        let alike = Vec::from_iter(self.tables.values().filter(|state| {
            state.table.id < table.id
                && !self.was_found(state.table.id)
                && state.table.check_writable().is_ok()
                && state.table.columns.iter().map(|column| &column.kind).eq(kinds)
        }));
        let names = alike.iter().map(|it| Vec::from_iter(it.table.columns.iter().map(|it| it.name.clone())));
        let names = names.dedup().exactly_one().ok();
        let names = names.unwrap_or_else(|| (1..=kinds.len()).map(|at| format!("column{at}")).collect());
        table.columns = names.into_iter().zip(kinds).map(|(name, &kind)| Column::new(name, kind)).collect();
        table.columns.push(Column::dropped(kinds.len(), ColumnType::Integer));
        let alike = alike.iter().take(5).map(|it| format!("{} ({} rows)", it.table.name, it.rows)).join(", ");
        table.comment = (!alike.is_empty()).then(|| format!("Its columns are stored like those of {alike}"));
    }

    /// On the workers that have its rows, as far as those go.
    fn place_found(&self, found: &Found, buckets: u32) -> Result<NewGroup> {
        let active = Vec::from_iter(self.active_members().map(|(worker, _)| worker));
        let replicas = REPLICAS.min(active.len());
        if replicas == 0 {
            return Err(conflict("no worker is active"));
        }
        let voters = (0..buckets).flat_map(|bucket| {
            let holders = found.buckets.get(&bucket).into_iter().flat_map(|find| &find.holders);
            let others = active[bucket as usize % active.len()..].iter().chain(&active);
            holders.chain(others).copied().filter(|worker| self.is_active(*worker)).unique().take(replicas)
        });
        Ok(NewGroup {
            name: None,
            replicas_wanted: REPLICAS,
            map: BucketMap::new(replicas, voters.collect()),
        })
    }
}

/// So that they hold rows which are stored as `other` too.
pub fn widen_kinds(kinds: &mut Vec<ColumnType>, other: &[ColumnType]) {
    for (kind, &wider) in kinds.iter_mut().zip(other).filter(|(kind, other)| kind.widens_to(**other)) {
        *kind = wider;
    }
    kinds.extend(other.iter().skip(kinds.len()));
}

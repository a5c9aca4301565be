//! From what `ALTER TABLE ... SET` asks of a table's layout to the table that takes its place.

use std::collections::BTreeSet;

use berth_catalog::{Snapshot, check_name_size};
use berth_types::{Column, Layout, Result, Table};

use crate::TableSpec;
use crate::definition::{Definition, Placement, REPLICAS_DEFAULT, key_types};

/// Options that are not `named` stay as they are. Those that are, and that `spec` lacks, get CREATE TABLE's defaults.
#[derive(Debug, Clone, Default)]
pub struct LayoutChange {
    pub spec: TableSpec,
    pub named: BTreeSet<String>,
    /// The table's new group takes the name of its present one, whose other tables follow.
    pub(crate) takes_group: bool,
    /// Even a table that has this layout already is copied.
    always_copies: bool,
}

impl LayoutChange {
    pub const OPTIONS: [&str; 6] =
        ["bucket_by", "buckets", "colocate_with", "replicas", "replicated", "sort_by"];

    /// To the layout that the table has.
    pub fn copy() -> LayoutChange {
        LayoutChange { always_copies: true, ..LayoutChange::default() }
    }

    /// The same change. It is of the whole group if the table stays in that, with other buckets or replicas.
    pub(crate) fn with_group_if_needed(&self, old: &Table, snapshot: &Snapshot) -> Result<LayoutChange> {
        snapshot.check_definition(old)?;
        let (spec, group) = (self.complete(old, snapshot), &snapshot.groups[&old.group]);
        spec.check_options()?;
        let (buckets, replicas) = (Some(old.buckets()), Some(group.replicas_wanted as u32));
        let is_resized = (spec.buckets.or(buckets), spec.replicas) != (buckets, replicas);
        let (key, unresized) = (spec.bucket_key()?, TableSpec { buckets, replicas, ..spec });
        // A group that a temporary table founds is its session's own.
        let stays = !old.is_temporary() && fits_its_group(&unresized, &key, old, snapshot);
        Ok(LayoutChange { takes_group: group.name.is_some() && is_resized && stays, ..self.clone() })
    }

    /// Whether the table has this layout already.
    pub(crate) fn keeps(&self, old: &Table, snapshot: &Snapshot) -> Result<bool> {
        Ok(self.define(old, snapshot)?.table.is_laid_out_as(old) && !self.always_copies)
    }

    /// As it would be created right after `snapshot`, which shows the transaction's own edits.
    pub(crate) fn define(&self, old: &Table, snapshot: &Snapshot) -> Result<Definition> {
        snapshot.check_definition(old)?;
        let spec = self.complete(old, snapshot);
        spec.check_options()?;
        let (key, sort_by) = (spec.bucket_key()?, spec.sort_order(&old.primary_key, old.partitioning)?);
        if !spec.replicated {
            spec.check_primary_key(&old.primary_key, &key, None, None)?;
        }
        let Placement { group, new_group, buckets, notices } =
            match fits_its_group(&spec, &key, old, snapshot) {
                true => Placement {
                    group: old.group,
                    new_group: None,
                    buckets: old.buckets(),
                    notices: Vec::new(),
                },
                false => {
                    // So that the last table of a group takes the group's name along.
                    let mut others = snapshot.clone();
                    for state in snapshot.tables_in(old.group) {
                        if self.takes_group || state.table.id == old.id {
                            others.tables.remove(&state.table.name);
                        }
                    }
                    spec.place(&others, &key)?
                }
            };
        new_group.iter().flat_map(|group| &group.name).try_for_each(|name| check_name_size(name))?;
        let layout = if spec.replicated { Layout::Replicated } else { Layout::Bucketed { key, buckets } };
        let table =
            Table { id: snapshot.next_table, group, layout, sort_by, ..old.without_dropped_defaults(old) };
        Ok(Definition {
            table,
            group: new_group,
            creator: snapshot.charged_for(old).map(str::to_owned),
            notices,
        })
    }

    /// With the table's present values for the options that are not named.
    fn complete(&self, old: &Table, snapshot: &Snapshot) -> TableSpec {
        let (group, is_kept) = (&snapshot.groups[&old.group], |option: &str| !self.named.contains(option));
        let names =
            |positions: &[usize]| Vec::from_iter(positions.iter().map(|&at| old.columns[at].name.clone()));
        // A dropped column keeps its position, under a name that no option can give.
        let nameless = |column: &Column| match column.is_visible() {
            true => column.clone(),
            false => Column { name: "\0".into(), ..column.clone() },
        };
        let mut spec = TableSpec {
            name: old.local_name().to_owned(),
            schema: old.schema.clone(),
            columns: old.columns.iter().map(nameless).collect(),
            primary_key: names(&old.primary_key),
            owner: snapshot.access.table(old.id).owner.clone(),
            ..self.spec.clone()
        };
        if is_kept("replicated") {
            spec.replicated = old.layout == Layout::Replicated;
        }
        if is_kept("sort_by") {
            spec.sort_by = names(&old.sort_by);
        }
        // A table that joins another group takes that one's buckets and replicas, as a new one would.
        let joined = spec.colocate_with.as_ref().and_then(|name| snapshot.group_named(name));
        let joins = joined.is_some_and(|joined| joined != old.group);
        if is_kept("replicas") && !joins {
            spec.replicas = Some(group.replicas_wanted as u32);
        } else if !joins {
            spec.replicas.get_or_insert(REPLICAS_DEFAULT);
        }
        if let (Layout::Bucketed { key, buckets }, false) = (&old.layout, spec.replicated) {
            if is_kept("bucket_by") {
                spec.bucket_by = names(key);
            }
            if is_kept("buckets") && !joins {
                spec.buckets = Some(*buckets);
            }
            if is_kept("colocate_with") {
                spec.colocate_with.clone_from(&group.name);
            }
        }
        spec
    }
}

/// What takes the place of `old`, whose group follows the draft `first`.
pub(crate) fn define_beside(first: &Table, old: &Table, snapshot: &Snapshot) -> Result<Definition> {
    snapshot.check_definition(old)?;
    let mut table =
        Table { id: snapshot.next_table, group: first.group, ..old.without_dropped_defaults(old) };
    if let Layout::Bucketed { buckets, .. } = &mut table.layout {
        *buckets = first.buckets();
    }
    let creator = snapshot.charged_for(old).map(str::to_owned);
    Ok(Definition { table, group: None, creator, notices: Vec::new() })
}

/// Then its rows stay on the workers that have them now.
fn fits_its_group(spec: &TableSpec, key: &[usize], old: &Table, snapshot: &Snapshot) -> bool {
    let group = &snapshot.groups[&old.group];
    let has_same_buckets = match &old.layout {
        Layout::Replicated => spec.replicated,
        Layout::Bucketed { key: old_key, buckets } => {
            spec.buckets == Some(*buckets) && key_types(&old.columns, key) == key_types(&old.columns, old_key)
        }
    };
    has_same_buckets
        && spec.colocate_with == group.name
        && spec.replicas == Some(group.replicas_wanted as u32)
}

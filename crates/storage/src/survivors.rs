//! What is left of a replica that may have merged away the head which the catalog has gone back to.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{
    Bucket, BucketState, Column, ColumnType, CommitId, Head, Link, Remains, ReplicaKey, Result, Survivor,
    Table,
};

use crate::proof::Proof;
use crate::replica::Replica;
use crate::stored::Segment;
use crate::{Intent, Store};

impl Store {
    /// `kept` is the catalog's head. If the answer `is_binding`, the survivor stays for as long as that is so.
    pub fn remains(&self, table: &Table, bucket: Bucket, kept: Head, is_binding: bool) -> Result<Remains> {
        let key = ReplicaKey { table: table.id, bucket };
        let mut replicas = self.replicas.write();
        let Some(replica) = replicas.get_mut(&key) else { return Ok(Remains::Nothing) };
        if replica.entry(kept).is_some_and(|entry| entry.proof != Proof::Incomplete) {
            return Ok(Remains::Kept);
        }
        replica.gone_back_to = Some(kept);
        let mut whole =
            replica.entries.iter().filter(|entry| entry.proof != Proof::Incomplete).map(|it| &it.link);
        let Some(&Link { head, height, commit, .. }) =
            whole.rfind(|link| link.compacted || link.manifest.is_some())
        else {
            return Ok(Remains::Nothing);
        };
        if is_binding {
            replica.offered_in_place_of = Some(kept);
        }
        drop(replicas);
        Ok(self
            .survivor(key, (head, height, commit), &table.columns)?
            .map_or(Remains::Nothing, Remains::Other))
    }

    /// The replicas of tables that lost changes created, each with whether its last commit is known to have won.
    pub fn orphans(&self, intent: &impl Intent) -> Result<Vec<(ReplicaKey, Survivor, bool)>> {
        let replicas = self.replicas.read();
        let lost =
            replicas.iter().filter(|(key, _)| intent.was_lost(key.table) && !intent.is_dropped(key.table));
        let tops = Vec::from_iter(lost.filter_map(|(key, replica)| Some((*key, replica.last_commit()?))));
        drop(replicas);
        let describe = |(key, (Link { head, height, commit, .. }, has_won))| {
            // Queries must ask for a damaged one, and fail.
            let state = BucketState { head, rows: 1, bytes: 0 };
            let damaged =
                Survivor { state, height, commit, seal: None, kinds: Vec::new(), with_nulls: Vec::new() };
            Ok((key, self.survivor(key, (head, height, commit), &[])?.unwrap_or(damaged), has_won))
        };
        tops.into_iter().map(describe).collect()
    }

    fn survivor(
        &self,
        key: ReplicaKey,
        (head, height, commit): (Head, u64, CommitId),
        columns: &[Column],
    ) -> Result<Option<Survivor>> {
        self.derive(vec![key]);
        let found = self.contents_if(key, head, |replica, _| {
            let links = || replica.chain(head).map(|entry| &entry.link);
            let seal = links().find_map(|link| Some((link.head, link.manifest.as_ref()?.sealed())));
            let bitmaps = BTreeSet::from_iter(links().flat_map(Link::bitmap_files));
            Some((seal, links().map(|link| replica.listed(link)).collect::<Option<Vec<_>>>()?, bitmaps))
        });
        let Some((contents, (seal, segments, bitmaps))) = found else { return Ok(None) };
        let (mut kinds, mut with_nulls) = (Vec::<ColumnType>::new(), BTreeSet::new());
        for segment in
            segments.iter().flatten().filter(|it| it.adds_rows() && !bitmaps.contains(&it.label.id))
        {
            for (at, &kind) in segment.shape.kinds.iter().enumerate() {
                match kinds.get_mut(at) {
                    None => kinds.push(kind),
                    Some(widest) if widest.widens_to(kind) => *widest = kind,
                    Some(_) => {}
                }
                if columns.get(at).is_some_and(|column| !column.nullable) && has_null(segment, at)? {
                    with_nulls.insert(at);
                }
            }
        }
        let state = BucketState { head, rows: contents.rows(), bytes: contents.bytes() };
        Ok(Some(Survivor { state, height, commit, seal, kinds, with_nulls: Vec::from_iter(with_nulls) }))
    }
}

impl Replica {
    /// Its highest link, and whether that is known to have won. One in doubt is passed over if it would hide earlier rows.
    fn last_commit(&self) -> Option<(Link, bool)> {
        let private = BTreeSet::from_iter(self.private_heads());
        let mut public = self.entries.iter().rev().filter(|entry| !private.contains(&entry.link.head));
        public.find_map(|entry| {
            let link = &entry.link;
            // Only a committed head is linked onto, or gets a shortcut.
            let has_won = link.compacted
                || link.manifest.is_some()
                || link.height > self.entry(link.parent).map_or(0, |parent| parent.link.height) + 1
                || self.entries.iter().any(|child| child.link.parent == link.head);
            let only_adds = self.listed(link).is_some_and(|all| !all.iter().any(|it| it.deletes_rows()));
            (has_won || only_adds || link.height == 1).then(|| (link.clone(), has_won))
        })
    }
}

fn has_null(segment: &Arc<Segment>, column: usize) -> Result<bool> {
    for group in 0..segment.groups()?.len() {
        let may_have_nulls = segment.directory(group)?.chunks[column].may_have_nulls;
        if may_have_nulls && segment.read_group(group)?.column(column).null_count() > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

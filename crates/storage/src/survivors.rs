//! What is left of a replica that may have merged away the head which the catalog has gone back to.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{
    Bucket, BucketState, ColumnType, Head, Link, Remains, ReplicaKey, Result, Survivor, Table,
};

use crate::Store;
use crate::proof::Proof;
use crate::stored::Segment;

impl Store {
    /// `kept` is the catalog's head. If the answer `is_binding`, the survivor stays for as long as that is so.
    pub fn remains(&self, table: &Table, bucket: Bucket, kept: Head, is_binding: bool) -> Result<Remains> {
        let key = ReplicaKey { table: table.id, bucket };
        let mut replicas = self.replicas.write();
        let Some(replica) = replicas.get_mut(&key) else { return Ok(Remains::Nothing) };
        // If the lost changes moved the bucket here, it looks like a read replica, and may be the only copy.
        replica.touch();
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

        self.derive(vec![key]);
        let found = self.contents_if(key, head, |replica, _| {
            let links = || replica.chain(head).map(|entry| &entry.link);
            let seal = links().find_map(|link| Some((link.head, link.manifest.as_ref()?.sealed())));
            Some((seal, links().map(|link| replica.listed(link)).collect::<Option<Vec<_>>>()?))
        });
        let Some((contents, (seal, segments))) = found else { return Ok(Remains::Nothing) };
        let (mut kinds, mut with_nulls) = (Vec::<ColumnType>::new(), BTreeSet::new());
        for segment in segments.iter().flatten().filter(|segment| segment.adds_rows()) {
            for (at, &kind) in segment.shape.kinds.iter().enumerate() {
                match kinds.get_mut(at) {
                    None => kinds.push(kind),
                    Some(widest) if widest.widens_to(kind) => *widest = kind,
                    Some(_) => {}
                }
                if table.columns.get(at).is_some_and(|column| !column.nullable) && has_null(segment, at)? {
                    with_nulls.insert(at);
                }
            }
        }
        let state = BucketState { head, rows: contents.rows(), bytes: contents.bytes() };
        Ok(Remains::Other(Survivor {
            state,
            height,
            commit,
            seal,
            kinds,
            with_nulls: Vec::from_iter(with_nulls),
        }))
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

//! Where a version says that segments go, and the errors for when they cannot.

use std::collections::BTreeMap;

use berth_catalog::{Member, Snapshot};
use berth_protocol::writes::{Destinations, Recipient, Recipients};
use berth_types::{Code, Error, ReplicaKey, Result, TableId, WorkerId};

pub(crate) fn of(snapshot: &Snapshot, keys: impl IntoIterator<Item = ReplicaKey>) -> Result<Destinations> {
    let (mut buckets, mut workers, mut table_names) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for key in keys {
        let table = &snapshot.table(key.table).ok_or_else(|| dropped(snapshot, key.table))?.table;
        let group = &snapshot.groups[&table.group];
        table_names.entry(table.id).or_insert_with(|| table.name.clone());
        let learner = group.incoming(key.bucket).map(|incoming| incoming.to);
        buckets.insert(key, Recipients { voters: group.map.voters(key.bucket).to_vec(), learner });
        for worker in group.recipients(key.bucket) {
            let Member { ref name, address, zone, .. } = snapshot.workers[worker.index()];
            workers.entry(worker).or_insert_with(|| Recipient { name: name.clone(), address, zone });
        }
    }
    Ok(Destinations { cluster: snapshot.cluster, buckets, workers, table_names })
}

pub(crate) fn dropped(snapshot: &Snapshot, table: TableId) -> Error {
    let message = "a table was dropped while rows were being added to it; nothing was committed";
    snapshot.check_not_truncated(table).err().unwrap_or_else(|| Code::UndefinedTable.error(message))
}

/// `failures` are those of the bucket's voters. A full disk keeps its code.
pub(crate) fn no_quorum<'a>(
    destinations: &Destinations,
    key: ReplicaKey,
    failures: impl Iterator<Item = (WorkerId, &'a Error)>,
) -> Error {
    let (mut code, mut reasons) = (Code::Unavailable, Vec::new());
    for (worker, failure) in failures {
        code = if failure.code == Code::DiskFull { Code::DiskFull } else { code };
        reasons.push(format!("{}: {failure}", destinations.workers[&worker].name));
    }
    let has_majority = 2 * reasons.len() < destinations.buckets[&key].voters.len();
    let zones = if has_majority { " in a second zone" } else { "" };
    code.error(format!(
        "too few replicas of bucket {} of table \"{}\" can store the rows{zones} ({}); nothing was committed",
        key.bucket,
        destinations.table_names[&key.table],
        reasons.join("; ")
    ))
}

//! The rows of `system.snapshots`.

use berth_catalog::{Image, SavedVersion, Snapshot};
use berth_protocol::snapshots::Taken;

pub struct SnapshotRow<'a> {
    pub saved: &'a SavedVersion,
    /// On all disks, of what it has and the tables no longer need.
    pub bytes: u64,
    /// The part of that which no other snapshot has.
    pub own_bytes: u64,
    pub erased_tables: u64,
}

pub fn snapshot_rows<'a>(snapshot: &'a Snapshot, room: &[Taken]) -> Vec<SnapshotRow<'a>> {
    let row = |saved| SnapshotRow { saved, bytes: 0, own_bytes: 0, erased_tables: 0 };
    let mut rows = Vec::from_iter(snapshot.saved_versions().iter().map(row));
    let position =
        |saved: &SavedVersion| snapshot.saved_versions().partition_point(|it| it.number < saved.number);
    for Taken { table, numbers, bytes } in room {
        let images = snapshot.images_of(*table).iter().filter(|image| image.has_rows());
        let holders = images.flat_map(|image| snapshot.saved_with(image));
        let holders = Vec::from_iter(holders.filter(|saved| numbers.contains(&saved.number)).map(position));
        holders.iter().for_each(|&at| rows[at].bytes += bytes);
        if let [only] = holders[..] {
            rows[only].own_bytes += bytes;
        }
    }
    let is_missed =
        |it: &&Image| it.is_erased() && !it.state.table.is_temporary() && !it.state.table.is_system();
    for saved in snapshot.images().filter(is_missed).flat_map(|image| snapshot.saved_with(image)) {
        rows[position(saved)].erased_tables += 1;
    }
    rows
}

//! A seal may list more than one message can hold.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use berth_protocol::data::Describe;
use berth_storage::{Arrival, SealLimits, Store, segment};
use berth_types::*;
use bytes::Bytes;
use roaring::RoaringBitmap;

use crate::cluster::*;

const FILE_ROWS: u32 = 1 << 21;
const COMMIT: CommitId = CommitId { writer: WriterId(1), sequence: 0 };

/// As feature version 5 writes it, with each file's bitmap in the manifest. Its files have the same bytes.
fn seal_of(files: u32, deleted: &RoaringBitmap) -> (Link, Bytes) {
    let (directory, key) = (tempfile::tempdir().unwrap(), keys().next().unwrap());
    let store = Store::open(directory.path(), 0).unwrap();
    let rows =
        RecordBatch::try_new(table().schema(), vec![Arc::new(Int64Array::from(vec![7; FILE_ROWS as usize]))]);
    let bytes = segment::encode(&table(), &rows.unwrap()).unwrap();
    let arrival = Arrival { key, id: SegmentId::staged(COMMIT, 0), commit: COMMIT, bytes };
    store.link(COMMIT, vec![arrival], &[(key, Head::EMPTY, 1)]).unwrap();
    let seals = Seals { next_base: Some(Head::EMPTY.then(COMMIT)), ..Seals::default() };
    store
        .keep_built(vec![store.build_seal(&table(), 0, &seals, false, SealLimits::within(0)).unwrap()])
        .unwrap();

    let mut link = store.seal(key, store.sealed(key, 1)[0].manifest).unwrap();
    let (manifest, mut bitmap) = (Arc::make_mut(link.manifest.as_mut().unwrap()), Vec::new());
    deleted.serialize_into(&mut bitmap).unwrap();
    let file = SealedFile { deleted: bitmap.into(), ..manifest.files[0].clone() };
    let twin = |twin: u32| SealedFile { id: SegmentId(file.id.0 + u128::from(twin)), ..file.clone() };
    manifest.files = (0..files).map(twin).collect();
    link.segments = manifest.files.iter().map(|file| file.id).collect();
    (link, store.export(key, file.id).unwrap())
}

/// With `BERTH_FILES=2100`, each manifest is larger than a message may be. That takes some gigabytes.
#[tokio::test]
async fn replicas_with_large_manifests_are_refilled_in_small_messages() {
    let files = std::env::var("BERTH_FILES").map_or(14, |files| files.parse().unwrap());
    let deleted = RoaringBitmap::from_iter((0..FILE_ROWS).step_by(14));
    let (cluster, (link, bytes)) = (Cluster::start().await, seal_of(files, &deleted));
    for key in keys() {
        let arrivals =
            link.segments.iter().map(|&id| Arrival { key, id, commit: COMMIT, bytes: bytes.clone() });
        cluster.replicas(1).store().adopt(arrivals.collect(), vec![(key, link.clone())]).unwrap();
    }
    cluster.replicas(1).store().derive(keys());
    cluster.change(|catalog| catalog.head = link.head);
    let (store, heads) = (cluster.replicas(0).store(), Vec::from_iter(keys().map(|key| (key, link.head))));
    until("the refill", || store.lacking(heads.clone()).is_empty()).await;
    for key in keys() {
        assert!(store.chain(key, link.head, Depth::Head).unwrap() == [link.clone()]);
        let rows = store.read(key.table, &[(key.bucket, link.head)]).unwrap()[0].rows();
        assert_eq!(rows, u64::from(files) * (u64::from(FILE_ROWS) - deleted.len()));
    }

    let describe = Describe {
        cluster: CLUSTER,
        heads,
        depth: Depth::Head,
        even_unproved: false,
        with_records: true,
        may_abridge: true,
        as_held: false,
    };
    assert!(rmp_serde::to_vec(&cluster.call(1, &describe).await.unwrap()).unwrap().len() < 2 << 20);
}

//! The deleted rows of sealed files: what they cost a seal and the memory, and that they stay deleted.

use super::*;

const ROWS: usize = 1_000_000;

impl Bucket {
    /// One file, of which a sixth is deleted.
    fn with_deleted_rows(listed_bitmap_bytes: usize) -> (Bucket, Arc<Manifest>) {
        let mut bucket = Bucket::new();
        bucket.limits = SealLimits { listed_bitmap_bytes, ..SealLimits::within(0) };
        bucket.commit(rows(ROWS, 1, |_| Some(0)));
        bucket.seal();
        bucket.delete_last(ROWS / 6);
        let manifest = bucket.seal();
        (bucket, manifest)
    }

    /// They lie all over their file, which is sorted.
    fn delete_last(&mut self, count: usize) {
        let (days, numbers): (Vec<_>, Vec<_>) = self.rows.drain(self.rows.len() - count..).unzip();
        let columns: Vec<ArrayRef> =
            vec![Arc::new(Date32Array::from(days)), Arc::new(Int64Array::from(numbers))];
        let effect = Effect { operation: Operation::Delete, key: Key::of(&self.table) };
        let tombstones = RecordBatch::try_new(self.table.schema(), columns).unwrap();
        self.link(segment::encode_change(&self.table, effect, &tombstones).unwrap());
    }

    fn bytes_to_seal(&mut self) -> u64 {
        let before = self.store.usage().written_bytes;
        self.seal();
        self.store.usage().written_bytes - before
    }
}

fn usual() -> usize {
    SealLimits::within(0).listed_bitmap_bytes
}

#[test]
fn a_seal_writes_what_was_deleted_since_the_last_and_not_all_that_ever_was() {
    let (mut bucket, _) = Bucket::with_deleted_rows(usual());
    bucket.commit(rows(1, 2, |_| Some(0)));
    assert!(bucket.bytes_to_seal() < 5_000);
    let mut bytes = 0;
    for _ in 0..12 {
        bucket.delete_last(1000);
        bytes += bucket.bytes_to_seal();
    }
    assert!(bytes < 12 * 25_000, "{bytes}");
    bucket.check();
    bucket.restart(0);
    bucket.check();
}

#[test]
fn a_bitmap_in_a_manifest_becomes_a_file_and_its_sections_keep_their_names() {
    let (mut bucket, old) = Bucket::with_deleted_rows(usize::MAX);
    assert!(old.files.len() == 1 && old.files[0].deleted.len() > 100_000);
    bucket.delete_last(5);
    let sections = |bucket: &Bucket| {
        bucket.check();
        let part = bucket.contents().parts().next().unwrap().clone();
        let all = (1..=8).flat_map(|count| part.sections(ROWS as u64 / count));
        Vec::from_iter(all.map(|section| (section.name(), section.live_rows())))
    };
    let before = sections(&bucket);
    bucket.limits.listed_bitmap_bytes = usual();
    let new = bucket.seal();
    assert!(new.files[0].id == old.files[0].id && new.files[0].deleted.len() < 500);
    bucket.restart(0);
    assert!(before.len() == 36 && sections(&bucket) == before);
}

#[test]
fn bitmaps_are_read_on_demand_and_stay_within_the_cache() {
    let (mut bucket, _) = Bucket::with_deleted_rows(usual());
    let cache_bytes = 300 << 10;
    bucket.restart(cache_bytes);
    assert_eq!(bucket.contents().rows(), bucket.rows.len() as u64);
    assert_eq!(bucket.store.usage().bitmap_cache_bytes, 0);
    bucket.check();
    let usage = bucket.store.usage();
    assert!(
        (1..100_000).contains(&usage.bitmap_cache_bytes) && usage.cache_bytes <= cache_bytes as u64,
        "{usage:?}"
    );
}

#[test]
fn a_rotten_bitmap_brings_no_row_back_and_is_repaired() {
    let (mut bucket, manifest) = Bucket::with_deleted_rows(usual());
    let bitmap = manifest.files[1].clone();
    let sound = bucket.store.export(KEY, bitmap.id).unwrap();
    let commit = bucket.store.seal(KEY, manifest.id).unwrap().commit;
    for is_met_by_a_commit in [false, true] {
        bucket.rot(&sound, sound.len() / 2);
        match is_met_by_a_commit {
            true => bucket.delete_last(1000),
            false => {
                assert_eq!(bucket.scan(bucket.contents(), Vec::new()).unwrap_err().code, Code::Unavailable)
            }
        }
        assert_eq!(bucket.store.lacking([(KEY, bucket.vote.head)]).len(), 1);

        let copy = Arrival { key: KEY, id: bitmap.id, commit, bytes: sound.clone() };
        bucket.store.adopt(vec![copy], Vec::new()).unwrap();
        bucket.store.derive([KEY]);
        bucket.check();
    }
}

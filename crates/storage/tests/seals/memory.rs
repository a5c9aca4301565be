//! What a worker reads and keeps of the sealed files that no query needs.

use super::*;

#[test]
fn files_that_nobody_reads_give_up_their_row_groups() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(300_000, 0, |row| Some(7 * (row as i32 / 60_000))));
    bucket.seal();
    let (unread_bytes, begun) = (bucket.store.usage().cache_bytes, bucket.contents());
    bucket.check();
    assert!(bucket.store.usage().cache_bytes > unread_bytes);
    bucket.tidy();
    assert_eq!(bucket.scan(begun, Vec::new()).unwrap().iter().flat_map(rows_in).count(), 300_000);
    assert_eq!(bucket.store.usage().cache_bytes, unread_bytes);
    bucket.check();
}

#[test]
fn a_start_reads_no_sealed_file_in_a_pack() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(1000, 0, |_| Some(0)));
    let id = bucket.seal().files[0].id;
    let sealed = bucket.store.export(KEY, id).unwrap();
    // A later frame tells that the file was synced.
    bucket.store.sync().unwrap();
    bucket.commit(rows(1, 1, |_| Some(0)));
    bucket.rot(&sealed, 20);
    bucket.restart(0);
    assert_eq!(bucket.store.set_aside_bytes(), 0);
    assert_eq!(bucket.scan(bucket.contents(), Vec::new()).unwrap_err().code, Code::Unavailable);
    let commit = CommitId { writer: WriterId(1), sequence: 0 };
    bucket.store.adopt(vec![Arrival { key: KEY, id, commit, bytes: sealed }], Vec::new()).unwrap();
    bucket.check();
}

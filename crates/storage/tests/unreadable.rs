//! A store keeps what it cannot read, and refuses a format that it does not know.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Int64Array, RecordBatch};
use berth_storage::{Arrival, Intent, Owner, ScrubCursor, SealLimits, Store, Vote, segment};
use berth_types::*;
use tempfile::TempDir;

const KEY: ReplicaKey = ReplicaKey { table: TableId(0), bucket: 0 };
/// Its table is dropped, so that rewriting its pack is worthwhile.
const GARBAGE: ReplicaKey = ReplicaKey { table: TableId(1), bucket: 0 };
const MAGIC: &[u8] = b"\xbe\x72berth\x02";
/// Where the frame begins that follows a pack's empty one.
const FIRST: usize = 20;

/// Every commit is decided, and this is the head.
struct Decided(Head);

impl Intent for Decided {
    fn is_dropped(&self, table: TableId) -> bool {
        table == GARBAGE.table
    }
    fn vote(&self, _: ReplicaKey) -> Option<Vote> {
        Some(Vote { head: self.0, watermark: self.0, ..Vote::default() })
    }
    fn may_still_win(&self, _: CommitId) -> bool {
        false
    }
    fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
        None
    }
}

struct Disk {
    directory: TempDir,
    store: Arc<Store>,
    head: Head,
    /// With those that have been deleted since.
    packs: RefCell<BTreeSet<PathBuf>>,
}

fn table(key: ReplicaKey) -> Table {
    let columns = vec![Column::new("n", ColumnType::BigInt).not_null()];
    let (group, layout) = (GroupId(0), Layout::Replicated);
    Table { id: key.table, name: "t".into(), columns, group, layout, sort_by: Vec::new(), ..Table::default() }
}

fn arrival(key: ReplicaKey, commit: CommitId, rows: i64) -> Arrival {
    let table = table(key);
    let values = Int64Array::from_iter_values((0..rows).map(|row| hash::mix(row as u64) as i64));
    let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(values)]).unwrap();
    Arrival { key, id: SegmentId::staged(commit, 0), commit, bytes: segment::encode(&table, &rows).unwrap() }
}

impl Disk {
    /// One pack: so many commits of 100 rows, and then much garbage.
    fn with_commits(commits: u64) -> Disk {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut head) = (Store::open(directory.path(), 0).unwrap(), Head::EMPTY);
        for sequence in 0..commits {
            let commit = CommitId { writer: WriterId(1), sequence };
            store.link(commit, vec![arrival(KEY, commit, 100)], &[(KEY, head, 1)]).unwrap();
            store.sync().unwrap();
            head = head.then(commit);
        }
        store.stage(vec![arrival(GARBAGE, CommitId { writer: WriterId(2), sequence: 0 }, 50_000)]).unwrap();
        store.sync().unwrap();
        let disk = Disk { directory, store, head, packs: RefCell::default() };
        assert!(disk.pack(0).exists());
        disk
    }

    /// They count from zero, in the order of their making.
    fn pack(&self, number: u64) -> PathBuf {
        let mut packs = self.packs.borrow_mut();
        packs.extend(self.files().into_keys());
        packs.iter().nth(number as usize).unwrap().clone()
    }

    fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Changes a pack in place, and returns what it held.
    fn change(&self, number: u64, change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let before = fs::read(self.pack(number)).unwrap();
        let mut after = before.clone();
        change(&mut after);
        fs::write(self.pack(number), after).unwrap();
        before
    }

    fn restart(&mut self) -> Result<()> {
        Store::open(self.directory.path(), 0).map(|store| self.store = store)
    }

    fn tidy(&self, seconds_later: u64) {
        let (intent, now) = (Decided(self.head), Instant::now() + Duration::from_secs(seconds_later));
        self.store.collect(&intent, now);
        self.store.release_set_aside([(KEY, intent.vote(KEY).unwrap())].into_iter(), [], now);
        self.store.reclaim().unwrap();
    }

    fn salvage(&self) {
        self.store.salvage(&[(KEY, self.head)], &[]).unwrap();
    }

    fn is_whole(&self) -> bool {
        self.store.scrub(ScrubCursor::default(), u64::MAX);
        self.store.lacking([(KEY, self.head)]).is_empty()
    }
}

fn frames(pack: &[u8]) -> Vec<usize> {
    (0..pack.len()).filter(|&offset| pack[offset..].starts_with(MAGIC)).collect()
}

#[test]
fn whatever_is_unreadable_stays_until_the_damage_is_undone() {
    type Harm = fn(&mut Vec<u8>);
    let harms: [(&str, Harm); 7] = [
        ("every magic", |pack| frames(pack).into_iter().for_each(|frame| pack[frame] ^= 1)),
        ("one version", |pack| pack[FIRST + 7] = 3),
        ("a listing", |pack| pack[FIRST + 18] ^= 1),
        ("a summary", |pack| {
            let segment = FIRST + 16 + usize::from(pack[FIRST + 8]);
            pack[segment + 10] ^= 1
        }),
        ("a body", |pack| pack[500] ^= 1),
        ("all zeros", |pack| pack.fill(0)),
        ("cut short", |pack| pack.truncate(1500)),
    ];
    for (harm, change) in harms {
        for restarts in [false, true] {
            let mut disk = Disk::with_commits(3);
            let sound = disk.change(0, change);
            let harmed = fs::read(disk.pack(0)).unwrap();
            disk.restart().unwrap();
            disk.tidy(3600);
            assert!(!disk.is_whole(), "{harm}");
            disk.salvage();
            let files = disk.files();
            disk.salvage();
            disk.tidy(3600);
            assert!(disk.files() == files && files[&disk.pack(0)] == harmed, "{harm}");

            fs::write(disk.pack(0), sound).unwrap();
            if restarts {
                disk.restart().unwrap()
            } else {
                disk.salvage()
            }
            assert!(disk.is_whole(), "{harm}");
            disk.tidy(3600);
            assert_eq!(disk.store.set_aside_bytes(), 0, "{harm}");
            disk.restart().unwrap();
            disk.tidy(0);
            assert!(disk.is_whole() && !disk.pack(0).exists(), "{harm}");
        }
    }
}

#[test]
fn a_torn_tail_is_kept_only_until_later_votes_show_that_nothing_needs_it() {
    let mut disk = Disk::with_commits(3);
    disk.change(0, |pack| pack.truncate(pack.len() - 10));
    disk.restart().unwrap();
    disk.tidy(0);
    assert!(disk.pack(0).exists(), "its last commit may be about to win");
    disk.tidy(60);
    assert!(!disk.pack(0).exists() && disk.is_whole());
}

#[test]
fn what_a_lost_write_was_merged_from_is_kept_and_used() {
    let mut disk = Disk::with_commits(8);
    disk.restart().unwrap();
    assert!(
        disk.store
            .compact(&[(KEY, Vote { head: disk.head, watermark: disk.head, ..Vote::default() })])
            .unwrap()
    );
    // To the store this is like a failed sync, after which the kernel has dropped the pages.
    disk.change(1, |pack| pack.fill(0));
    fs::remove_file(disk.pack(1)).unwrap();
    disk.tidy(3600);
    disk.tidy(3600);
    assert!(!disk.is_whole() && disk.pack(0).exists());
    disk.salvage();
    assert!(disk.is_whole());
    disk.store.sync().unwrap();
}

#[test]
fn a_pack_that_is_deleted_under_the_store_is_written_again() {
    let mut disk = Disk::with_commits(3);
    disk.tidy(0);
    fs::remove_file(disk.pack(1)).unwrap();
    disk.tidy(0);
    disk.restart().unwrap();
    assert!(disk.is_whole());
}

#[test]
fn another_version_is_refused_even_with_a_single_write() {
    let mut disk = Disk::with_commits(0);
    disk.change(0, |pack| frames(pack).into_iter().for_each(|frame| pack[frame + 7] = 3));
    let files = disk.files();
    let message = disk.restart().unwrap_err().message;
    assert!(message.contains("format version 3") && message.contains("versions up to 2"), "{message}");
    assert!(disk.files() == files);
}

#[test]
fn a_listing_with_another_field_is_refused_though_its_version_was_not_raised() {
    let mut disk = Disk::with_commits(0);
    let number: u128 = disk.pack(0).file_prefix().unwrap().to_str().unwrap().parse().unwrap();
    disk.change(0, |pack| {
        pack[8] += 1;
        let covered = [&number.to_le_bytes(), &pack[16..16 + usize::from(pack[8])]].concat();
        pack[12..16].copy_from_slice(&crc32fast::hash(&covered).to_le_bytes());
    });
    assert!(disk.restart().unwrap_err().message.contains("an unknown format"));
}

#[test]
fn a_scrub_finds_any_rotten_byte_of_a_listing_and_it_is_written_again() {
    let listing = |pack: &[u8]| FIRST..FIRST + 16 + usize::from(pack[FIRST + 8]);
    for at in listing(&fs::read(Disk::with_commits(3).pack(0)).unwrap()) {
        let mut disk = Disk::with_commits(3);
        disk.change(0, |pack| pack[at] ^= 1);
        let mut next = Some(ScrubCursor::default());
        while let Some(cursor) = next {
            next = disk.store.scrub(cursor, 1000);
        }
        // Nothing is collected, so the pack has no garbage that it would be rewritten for.
        disk.store.reclaim().unwrap();
        assert!(!disk.store.has_rotten_listings());
        disk.restart().unwrap();
        assert!(disk.is_whole() && disk.store.set_aside_bytes() == 0, "byte {at}");
    }
}

#[test]
fn links_that_rot_in_a_pack_which_is_set_aside_are_written_again_too() {
    let mut disk = Disk::with_commits(3);
    disk.change(0, |pack| pack.truncate(pack.len() - 10));
    disk.restart().unwrap();
    disk.change(0, |pack| pack[FIRST + 18] ^= 1);
    assert!(disk.is_whole());
    disk.store.reclaim().unwrap();
    disk.restart().unwrap();
    assert!(disk.is_whole() && disk.pack(0).exists());
}

#[test]
fn packs_that_name_no_owner_come_to_name_one() {
    let (mut disk, owner) = (Disk::with_commits(3), Owner::new(ClusterId(7), "w0"));
    assert_eq!(Owner::all_in(disk.directory.path()).unwrap(), []);
    for _ in 0..2 {
        disk.restart().unwrap();
        disk.store.set_owner(owner);
        disk.store.reclaim().unwrap();
        assert_eq!(Owner::all_in(disk.directory.path()).unwrap(), [owner]);
        assert!(disk.is_whole() && disk.pack(1).exists());
    }
}

#[test]
fn copies_of_a_segment_that_are_damaged_in_different_bytes_make_a_sound_one() {
    for rows in [1, 100, 100_000] {
        let sound = arrival(KEY, CommitId { writer: WriterId(1), sequence: 0 }, rows).bytes;
        let flipped = |at: usize| {
            let mut copy = sound.to_vec();
            copy[at] ^= 1;
            bytes::Bytes::from(copy)
        };
        // Parquet's last four bytes have no checksum, and no reader here.
        let place = |seed: u64| hash::mix(seed) as usize % (sound.len() - 4);
        for seed in 0..100 {
            let places = std::collections::BTreeSet::from_iter((0..3).map(|copy| place(3 * seed + copy)));
            let mended = segment::mend(&Vec::from_iter(places.iter().copied().map(flipped)));
            assert!(places.len() < 3 || mended == Some(sound.clone()), "{rows} rows, {places:?}");
            assert_eq!(segment::mend(&[flipped(place(seed)), flipped(place(seed))]), None);
        }
    }
}

#[test]
fn a_replica_that_is_behind_gives_up_only_what_a_peer_shows_to_have_lost() {
    /// Commits from this sequence number on may still win.
    struct Fenced(Decided, u64);
    impl Intent for Fenced {
        fn is_dropped(&self, _: TableId) -> bool {
            false
        }
        fn vote(&self, key: ReplicaKey) -> Option<Vote> {
            self.0.vote(key)
        }
        fn may_still_win(&self, commit: CommitId) -> bool {
            commit.sequence >= self.1
        }
        fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
            None
        }
    }
    let (peer, disk) = (Disk::with_commits(4), Disk::with_commits(2));
    let commits = [0, 1, 3, 10, 11, 20, 21].map(|sequence| CommitId { writer: WriterId(1), sequence });
    let [_, _, won, aborted, outrun, open, open_and_linked] = commits;
    disk.store.stage([won, aborted, open].map(|commit| arrival(KEY, commit, 100)).into()).unwrap();
    for commit in [outrun, open_and_linked] {
        disk.store.link(commit, vec![arrival(KEY, commit, 100)], &[(KEY, disk.head, 1)]).unwrap();
    }
    let gone_after = |proofs: &[Vec<Link>]| {
        disk.store.collect_lagging(KEY, proofs, &Fenced(Decided(peer.head), 20));
        Vec::from_iter(
            commits.into_iter().filter(|it| !disk.store.has_segment(KEY, SegmentId::staged(*it, 0))),
        )
    };
    let proof = |head| peer.store.chain(KEY, head, Depth::Watermark).unwrap();
    assert_eq!(gone_after(&[]), []);
    assert_eq!(gone_after(&[proof(disk.head)]), []);
    assert_eq!(gone_after(&[proof(peer.head)]), [aborted, outrun]);
    assert!(disk.is_whole());
}

#[test]
fn a_replica_that_is_behind_gives_up_the_tail_under_its_seal_once_the_watermark_has_passed() {
    struct Passed(Vote);
    impl Intent for Passed {
        fn is_dropped(&self, _: TableId) -> bool {
            false
        }
        fn vote(&self, _: ReplicaKey) -> Option<Vote> {
            Some(self.0)
        }
        fn may_still_win(&self, _: CommitId) -> bool {
            false
        }
        fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
            None
        }
    }
    let (peer, disk) = (Disk::with_commits(5), Disk::with_commits(3));
    let head = |commits| {
        (0..commits).fold(Head::EMPTY, |it, sequence| it.then(CommitId { writer: WriterId(1), sequence }))
    };
    let begun = Seals { next_base: Some(head(2)), ..Seals::default() };
    let built = disk.store.build_seal(&table(KEY), 0, &begun, false, SealLimits::within(0)).unwrap();
    disk.store.keep_built(vec![built]).unwrap();
    let seals = Seals {
        generation: 1,
        manifest: disk.store.sealed(KEY, 1)[0].manifest,
        base: head(2),
        next_base: None,
    };
    disk.store.install_seals(&[(KEY, Vote { seals, ..Vote::default() })]).unwrap();
    let proofs = [peer.store.chain(KEY, peer.head, Depth::Watermark).unwrap()];
    let held_at = |watermark| {
        disk.store.collect_lagging(KEY, &proofs, &Passed(Vote { head: peer.head, watermark, seals }));
        [1, 2, 3].map(|commits| disk.store.lacking([(KEY, head(commits))]).is_empty())
    };
    assert_eq!(held_at(head(1)), [true; 3]);
    assert_eq!(held_at(head(4)), [false, true, true]);
    assert!(disk.is_whole());
}

#[test]
fn a_commit_whose_bytes_a_failed_pack_has_lost_is_refused_though_its_own_sync_succeeds() {
    for is_lost in [false, true] {
        let disk = Disk::with_commits(1);
        let (began, commit) = (Instant::now(), CommitId { writer: WriterId(1), sequence: 1 });
        disk.store.link(commit, vec![arrival(KEY, commit, 100)], &[(KEY, disk.head, 1)]).unwrap();
        disk.change(0, |pack| *pack.iter_mut().nth_back(200).unwrap() ^= u8::from(is_lost));
        // That taints it as a failed sync does, and so it is drained.
        fs::remove_file(disk.pack(0)).unwrap();
        disk.store.reclaim().unwrap();
        disk.store.sync().unwrap();
        assert_eq!(disk.store.check_no_write_lost_since(began).is_err(), is_lost);
        assert!(disk.store.check_no_write_lost_since(Instant::now()).is_ok());
    }
}

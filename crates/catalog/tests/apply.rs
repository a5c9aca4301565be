//! What each change does to a snapshot, and when it is refused.

mod support;

use std::time::Duration;

use berth_catalog::*;
use berth_types::*;
use support::*;

const GROUP: GroupId = GroupId(0);

fn after(snapshot: &Snapshot, changes: impl IntoIterator<Item = Change>) -> Snapshot {
    changes.into_iter().fold(snapshot.clone(), |snapshot, change| snapshot.then(&change).unwrap())
}

fn start() -> Snapshot {
    after(&Snapshot::empty(ClusterId(1)), set_up(2))
}

fn plan(bucket: Bucket, from: Option<u32>, to: u32) -> PendingMove {
    PendingMove { bucket, from: from.map(WorkerId), to: WorkerId(to), since: Version(0) }
}

fn finish(buckets: Vec<Bucket>) -> Change {
    Change::FinishMoves { group: GROUP, buckets, waiter_id: WaiterId(0) }
}

#[test]
fn a_fenced_or_retired_commit_cannot_win() {
    let fenced = after(&start(), [Change::Fence { writer: WriterId(0), lowest_open: 5 }]);
    assert_eq!(fenced.then(&commit(4, 1)).unwrap_err().code, Code::Conflict);
    assert!(fenced.then(&commit(5, 1)).is_ok());
    let lowered = after(&fenced, [Change::Fence { writer: WriterId(0), lowest_open: 1 }]);
    assert!(lowered.then(&commit(4, 1)).is_err());
    assert!(after(&fenced, [Change::RetireWriters(vec![WriterId(0)])]).then(&commit(5, 1)).is_err());
}

#[test]
fn watermark_heads_are_the_heads_at_the_watermark() {
    let first = after(&start(), [commit(0, 1)]);
    let raised = after(&first, [commit(1, 2), Change::Watermark(first.version)]);
    let (state, watermark_heads) = raised.retained_tables().next().unwrap();
    assert_eq!(watermark_heads, [Head::EMPTY.then(commit_id(0)), Head::EMPTY]);
    assert_eq!(state.buckets[0].head, watermark_heads[0].then(commit_id(1)));
    assert_eq!(state.rows, 3);
    assert!(raised.retains_up_to(raised.version) && !raised.retains_up_to(first.version));
    assert!(raised.then(&Change::Watermark(Version(1))).is_err());
}

#[test]
fn a_dropped_table_stays_until_the_watermark_has_passed_the_drop() {
    let full = after(&start(), [commit(0, 2)]);
    let dropped = after(&full, [Change::DropTable(TableId(0)), Change::Watermark(full.version)]);
    assert!(dropped.table(TableId(0)).is_none() && dropped.then(&commit(1, 1)).is_err());
    assert_eq!(dropped.retained_table(TableId(0)).unwrap().rows, 2);
    assert_eq!(dropped.groups[&GROUP].name, None);
    let gone = after(&dropped, [Change::Watermark(dropped.version)]);
    assert!(gone.retained_tables().next().is_none() && gone.groups.is_empty());
}

#[test]
fn a_draft_has_no_name_until_it_is_published_and_goes_with_its_owner() {
    let (old, new) = (TableId(0), TableId(1));
    let drafted = after(&start(), [draft(&start(), "notes", 3)]);
    assert_eq!((drafted.tables["notes"].table.id, drafted.retained_tables().count()), (old, 2));
    assert_eq!(drafted.then(&edit(4, vec![Edit::Publish(new)])).unwrap_err().code, Code::DuplicateTable);
    let replace = edit(4, vec![Edit::Drop(old), Edit::Publish(new)]);
    let fence = Change::Fence { writer: WriterId(0), lowest_open: 4 };
    assert_eq!(after(&drafted, [replace.clone(), fence.clone()]).tables["notes"].table.id, new);

    for ending in [fence, Change::RetireWriters(vec![WriterId(0)])] {
        let abandoned = after(&drafted, [ending]);
        assert_eq!(abandoned.then(&replace).unwrap_err().code, Code::Conflict);
        let gone = after(&abandoned, [Change::Watermark(abandoned.version)]);
        assert_eq!((gone.retained_tables().count(), gone.groups.len()), (1, 1));
    }
}

#[test]
fn a_snapshot_does_not_grow_while_the_watermark_stands_still() {
    let bytes = |snapshot: &Snapshot| postcard::to_stdvec(snapshot).unwrap().len();
    let mut snapshot = after(&Snapshot::empty(ClusterId(1)), set_up(8));
    let (pinned, mut heads) = (snapshot.version, vec![vec![Head::EMPTY; 8]]);
    let mut early_bytes = 0;
    for sequence in 0..360_000 {
        snapshot = snapshot.then(&commit(sequence, 1 + sequence as u32 % 8)).unwrap();
        heads.push(snapshot.tables["notes"].buckets.iter().map(|bucket| bucket.head).collect());
        if sequence == 1000 {
            early_bytes = bytes(&snapshot);
        }
        assert!(sequence <= 1000 || sequence % 1000 > 0 || bytes(&snapshot) < early_bytes * 5 / 4);
    }
    // Wherever the watermark then goes, its heads are those of one version, at it or a little before.
    for commits in (0..=360_000).step_by(9000) {
        snapshot = snapshot.then(&Change::Watermark(Version(pinned.0 + commits as u64))).unwrap();
        let (_, watermark_heads) = snapshot.retained_tables().next().unwrap();
        let at = heads[..=commits].iter().rposition(|heads| heads == watermark_heads).unwrap();
        assert!(commits - at <= 360_000 / 16, "the heads at {commits} are those at {at}");
    }
    assert!(!snapshot.retains_up_to(snapshot.version));
}

#[test]
fn a_worker_is_removed_only_when_no_pinned_version_can_name_it() {
    let remove = Change::Remove(vec![WorkerId(0)]);
    let incoming = vec![plan(0, Some(0), 3), plan(1, Some(0), 3)];
    let drain = Change::Drain { workers: vec![WorkerId(0)], dismissed: true };
    let planned = after(&start(), [drain, Change::PlanMoves { group: GROUP, incoming }]);
    assert_eq!(planned.groups[&GROUP].map.voters(0), [0, 1, 2].map(WorkerId));
    let moved = after(&planned, [finish(vec![0, 1])]);
    assert_eq!(moved.groups[&GROUP].map.voters(0), [3, 1, 2].map(WorkerId));
    assert!(moved.then(&remove).is_err());
    let removed = after(&moved, [Change::Watermark(moved.version), remove]);

    let state_after = |joiner| after(&removed, [Change::Join(vec![joiner])]).workers[0].state;
    assert_eq!(state_after(joiner(0)), MemberState::Removed);
    assert_eq!(state_after(Joiner { is_new: true, ..joiner(0) }), MemberState::Active);
}

#[test]
fn a_worker_that_was_given_up_comes_back_under_its_own_id() {
    let lost = after(&start(), [Change::Drain { workers: vec![WorkerId(1)], dismissed: false }]);
    let moved_house = Joiner { address: ([10, 0, 0, 1], 1).into(), ..joiner(1) };
    assert!(!lost.workers[1].describes(&joiner(1)));
    let back = after(&lost, [Change::Join(vec![moved_house.clone()])]);
    assert!(back.workers.len() == 4 && back.workers[1].describes(&moved_house));
}

#[test]
fn moves_that_would_break_a_map_are_refused() {
    let planning = |incoming| start().then(&Change::PlanMoves { group: GROUP, incoming });
    assert!(planning(vec![plan(0, Some(0), 1)]).is_err());
    assert!(planning(vec![plan(0, Some(3), 3)]).is_err());
    assert!(planning(vec![plan(0, None, 3)]).is_err());
    assert!(start().then(&finish(vec![0])).is_err());
    let widening = planning(vec![plan(0, None, 3), plan(1, None, 3)]).unwrap();
    assert!(widening.then(&finish(vec![0])).is_err());
    assert_eq!(
        after(&widening, [finish(vec![0, 1])]).groups[&GROUP].map.voters(1),
        [0, 1, 2, 3].map(WorkerId)
    );
}

#[test]
fn a_lock_that_is_not_used_is_passed_over() {
    let seconds = Duration::from_secs;
    let dead = LockWaiter::new(WaiterId(7), vec![TableId(0)]);
    let queued = after(&start(), [dead.request(seconds(1))]);
    assert!(!LockWaiter::new(WaiterId(8), vec![TableId(1)]).must_wait(&queued, seconds(0)));
    let mut next = LockWaiter::new(commit_id(0).into(), vec![TableId(0)]);
    assert!(next.must_wait(&queued, seconds(10)) && next.must_wait(&queued, seconds(13)));
    assert!(!next.must_wait(&queued, seconds(14)));
    assert_eq!(after(&queued, [commit(0, 1)]).lock_queue().count(), 0);
}

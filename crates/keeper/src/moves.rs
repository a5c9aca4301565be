//! Which buckets should move next, and which moves are ready to take effect. Pure.

use berth_catalog::{Group, Incoming, MemberState, Snapshot};
use berth_placement::layout::{self, Member, Move};
use berth_plan::{Bucket, GroupId, Head, ReplicaKey, Version, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Config;

/// The heads that newcomers have said they hold, synced.
pub(crate) type Held = FxHashSet<(WorkerId, ReplicaKey, Head)>;

/// The moves that should be under way: those that still make sense, or else the next batch.
/// `shunned` workers have failed as newcomers lately, so they keep what they hold but get no more.
pub(crate) fn wanted(
    snapshot: &Snapshot,
    id: GroupId,
    config: &Config,
    shunned: &FxHashSet<WorkerId>,
) -> Vec<Incoming> {
    let group = &snapshot.groups[&id];
    let members: Vec<Member> =
        snapshot.active_members().map(|(id, member)| Member { id, zone: member.zone }).collect();
    let is_fit = |worker: WorkerId| {
        snapshot.workers[worker.index()].state == MemberState::Active && !shunned.contains(&worker)
    };
    let kept: Vec<Incoming> = group.incoming.iter().copied().filter(|incoming| is_fit(incoming.to)).collect();
    let is_broken_widening = kept.len() < group.incoming.len() && group.incoming[0].from.is_none();
    if !kept.is_empty() && !is_broken_widening {
        return kept;
    }
    let since = Version(snapshot.version.0 + 1);
    let fit: Vec<Member> = members.iter().copied().filter(|member| is_fit(member.id)).collect();
    if group.map.replicas() < group.replicas_wanted.min(fit.len()) {
        return widening(snapshot, group, &fit, since);
    }
    let mut bytes_to: FxHashMap<WorkerId, u64> = FxHashMap::default();
    let mut batch = Vec::new();
    for Move { bucket, from, to } in layout::moves(&group.map, &members, config.moving_buckets_max) {
        let bytes = bytes_to.entry(to).or_default();
        if is_fit(to) && *bytes < config.moving_bytes_per_worker {
            *bytes += snapshot.tables_in(id).map(|state| state.buckets[bucket as usize].bytes).sum::<u64>();
            batch.push(Incoming { bucket, from: Some(from), to, since });
        }
    }
    batch.sort_unstable_by_key(|incoming| incoming.bucket);
    batch
}

/// One more replica for every bucket, in a zone that it lacks if there is one, on the emptiest worker.
fn widening(snapshot: &Snapshot, group: &Group, members: &[Member], since: Version) -> Vec<Incoming> {
    let mut held = vec![0usize; snapshot.workers.len()];
    group.copies().for_each(|(_, worker)| held[worker.index()] += 1);
    let newcomer = |bucket: Bucket| {
        let holders = group.map.holders(bucket);
        let crowd = |member: &Member| {
            holders.iter().filter(|holder| snapshot.workers[holder.index()].zone == member.zone).count()
        };
        let others = members.iter().filter(|member| !holders.contains(&member.id));
        let best = others.min_by_key(|member| (crowd(member), held[member.id.index()]));
        let to = best.expect("there are more members than holders").id;
        held[to.index()] += 1;
        Incoming { bucket, from: None, to, since }
    };
    (0..group.map.buckets()).map(newcomer).collect()
}

/// The heads of the group's tables that a newcomer must hold and is not known to.
pub(crate) fn missing<'a>(
    snapshot: &'a Snapshot,
    id: GroupId,
    incoming: &'a Incoming,
    held: &'a Held,
) -> impl Iterator<Item = (ReplicaKey, Head)> + 'a {
    let head = |state: &std::sync::Arc<berth_plan::TableState>| {
        (
            ReplicaKey { table: state.table.id, bucket: incoming.bucket },
            state.buckets[incoming.bucket as usize].head,
        )
    };
    snapshot.tables_in(id).map(head).filter(|&(key, head)| !held.contains(&(incoming.to, key, head)))
}

/// The moves that no load stands in the way of. One that began before a move was planned has staged nothing
/// on the newcomer, and would lose a voter; but a worker that is lost is no voter anyway.
pub(crate) fn unhindered(snapshot: &Snapshot, id: GroupId, oldest_load: Version) -> Vec<Incoming> {
    let is_lost = |worker: WorkerId| {
        let member = &snapshot.workers[worker.index()];
        member.state != MemberState::Active && !member.dismissed
    };
    let incoming = snapshot.groups.get(&id).into_iter().flat_map(|group| &group.incoming);
    incoming.filter(|it| it.since <= oldest_load || it.from.is_some_and(is_lost)).copied().collect()
}

/// The buckets among `moves` whose newcomers hold everything up to `snapshot`.
pub(crate) fn ready(snapshot: &Snapshot, id: GroupId, moves: &[Incoming], held: &Held) -> Vec<Bucket> {
    let is_ready = |incoming: &&Incoming| missing(snapshot, id, incoming, held).next().is_none();
    let ready: Vec<Bucket> = moves.iter().filter(is_ready).map(|incoming| incoming.bucket).collect();
    let is_widening = moves.iter().any(|incoming| incoming.from.is_none());
    if is_widening && ready.len() < snapshot.groups[&id].incoming.len() { Vec::new() } else { ready }
}

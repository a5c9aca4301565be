//! Which commits had which labels. There may be a million, and each is in every checkpoint and backup.
//!
//! So they lie packed in *chunks*, each of one role, and are stored as they lie. A commit copies one chunk, a lookup
//! searches each by halves, and they are forgotten a chunk at a time.
//!
//! ```text
//! a record, 22 bytes:   name's digest (10) │ rows' digest (6) │ version, after the chunk's first (4) │ kind (2)
//! ```

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use berth_types::{ClusterId, TableId, Version};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Digest, Outline, RoleDigest};

/// A day at ten a second. None of the cluster's last so many is forgotten to make room.
const RECENT: usize = 864_000;
/// Beyond this, the role that has most loses its oldest, unless those are among its last ones.
pub(crate) const PLENTY: usize = 1_000_000;
/// Beyond this, it loses even those.
pub(crate) const OF_ALL_ROLES_MAX: usize = 3_000_000;
/// A role's last so many are kept however old they are.
const AGELESS: usize = 10_000;
const AGE_MAX_S: u64 = 25 * 3600;
const CHUNK_RECORDS: usize = 2048;
const NAME_BYTES: usize = 10;
const ROWS_BYTES: usize = 6;
const RECORD_BYTES: usize = NAME_BYTES + ROWS_BYTES + 4 + 2;

/// The digest of a label's name, without its role.
pub(crate) type Name = [u8; NAME_BYTES];
type Record = [u8; RECORD_BYTES];

/// A version, of the cluster that made it. Versions of different clusters say nothing about each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub cluster: ClusterId,
    pub version: Version,
}

/// What many commits have in common.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Kind {
    /// The digest of the names that were loaded under the label.
    pub loaded: Option<u64>,
    /// The lasting tables that it wrote, each with the digest of the name that it left them under.
    pub written: Vec<(u64, TableId)>,
    /// The digests of the names that those have had since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub later_names: BTreeSet<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outline: Option<Outline>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loads {
    chunks: Arc<Vec<Arc<Chunk>>>,
    /// The weight of all that there have been.
    ever: usize,
    /// This cluster's last commit with a label.
    pub(crate) last: Option<(Version, Name)>,
    /// None of this cluster's that is later has been forgotten.
    pub(crate) forgotten_until: Version,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Chunk {
    role: RoleDigest,
    first: Moment,
    kinds: Vec<Arc<Kind>>,
    /// Ascending.
    #[serde(serialize_with = "write_records", deserialize_with = "read_records")]
    records: Bytes,
    /// One for each record, and more for a kind of many tables.
    weight: usize,
    /// [`Loads::ever`] and the time, at its last record.
    ended_at: usize,
    ended_s: u64,
}

/// One commit with a label.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    chunk: &'a Chunk,
    record: &'a Record,
}

pub(crate) fn name_of((high, low): Digest) -> Name {
    *(u128::from(low) << 64 | u128::from(high)).to_le_bytes().first_chunk().expect("it is shorter")
}

impl<'a> Entry<'a> {
    pub fn role(self) -> RoleDigest {
        self.chunk.role
    }

    pub fn name(self) -> Name {
        self.field(0)
    }

    /// The low 48 bits of their digest.
    pub fn rows(self) -> u64 {
        u64::from_le_bytes(self.field(NAME_BYTES)) & ((1 << (8 * ROWS_BYTES)) - 1)
    }

    pub fn moment(self) -> Moment {
        let after = u32::from_le_bytes(self.field(NAME_BYTES + ROWS_BYTES));
        Moment { version: Version(self.chunk.first.version.0 + u64::from(after)), ..self.chunk.first }
    }

    pub fn kind(self) -> &'a Kind {
        &self.chunk.kinds[usize::from(u16::from_le_bytes(self.field(RECORD_BYTES - 2)))]
    }

    fn field<const BYTES: usize>(self, at: usize) -> [u8; BYTES] {
        *self.record[at..].first_chunk().expect("it lies within a record")
    }
}

impl Chunk {
    fn records(&self) -> &[Record] {
        self.records.as_chunks().0
    }

    fn entries_from(&self, name: Name) -> impl Iterator<Item = Entry<'_>> {
        let first = self.records().partition_point(|record| record[..NAME_BYTES] < name[..]);
        self.records()[first..].iter().map(|record| Entry { chunk: self, record })
    }

    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.entries_from(Name::default())
    }

    /// How far `at` is after its first version, if it has room for that.
    fn offset_of(&self, at: Moment) -> Option<u32> {
        let has_room = self.first.cluster == at.cluster && self.weight < CHUNK_RECORDS;
        u32::try_from(at.version.0.checked_sub(self.first.version.0)?).ok().filter(|_| has_room)
    }
}

impl Loads {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty() && self.last.is_none()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.weight() * RECORD_BYTES
    }

    fn weight(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.weight).sum()
    }

    /// Of all roles.
    pub(crate) fn named(&self, name: Name) -> impl Iterator<Item = Entry<'_>> {
        self.chunks
            .iter()
            .flat_map(move |chunk| chunk.entries_from(name).take_while(move |it| it.name() == name))
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.chunks.iter().flat_map(|chunk| chunk.entries())
    }

    /// The names that these tables had when they were loaded.
    pub(crate) fn names_of<'a>(&'a self, ids: &'a BTreeSet<TableId>) -> impl Iterator<Item = u64> {
        let written = self.chunks.iter().flat_map(|chunk| &chunk.kinds).flat_map(|kind| &kind.written);
        written.filter(|(_, id)| ids.contains(id)).map(|(name, _)| *name)
    }

    /// A table that has had these `ids` has got a new name.
    pub(crate) fn note_name(&mut self, ids: &BTreeSet<TableId>, name: u64) {
        let wrote = |kind: &Arc<Kind>| kind.written.iter().any(|(_, id)| ids.contains(id));
        for chunk in Arc::make_mut(&mut self.chunks).iter_mut().filter(|it| it.kinds.iter().any(wrote)) {
            for kind in Arc::make_mut(chunk).kinds.iter_mut().filter(|it| wrote(it)) {
                Arc::make_mut(kind).later_names.insert(name);
            }
        }
    }

    /// `now_s` has surely not passed, or is zero if no time is known.
    pub(crate) fn push(
        &mut self,
        (role, digest): (RoleDigest, Digest),
        at: Moment,
        kind: Kind,
        (rows, now_s): (u64, u64),
    ) {
        let chunks = Arc::make_mut(&mut self.chunks);
        let own = (0..chunks.len())
            .filter(|it| (chunks[*it].role, chunks[*it].first.cluster) == (role, at.cluster));
        let open = own.max_by_key(|index| chunks[*index].first.version);
        let open = open.and_then(|index| Some((index, chunks[index].offset_of(at)?)));
        let (index, offset) = open.unwrap_or((chunks.len(), 0));
        if open.is_none() {
            let (kinds, records) = Default::default();
            chunks.push(Arc::new(Chunk {
                role,
                first: at,
                kinds,
                records,
                weight: 0,
                ended_at: 0,
                ended_s: 0,
            }));
        }
        let (chunk, name) = (Arc::make_mut(&mut chunks[index]), name_of(digest));
        let known = chunk.kinds.iter().position(|known| **known == kind);
        let weight = if known.is_some() { 1 } else { kind.written.len().div_ceil(2).max(1) };
        let number = known.unwrap_or(chunk.kinds.len()) as u16;
        chunk.kinds.extend(known.is_none().then(|| Arc::new(kind)));
        let rows = rows.to_le_bytes();
        let record = [&name[..], &rows[..ROWS_BYTES], &offset.to_le_bytes(), &number.to_le_bytes()].concat();
        let place = chunk.records().partition_point(|other| other[..] < record[..]) * RECORD_BYTES;
        chunk.records = [&chunk.records[..place], &record, &chunk.records[place..]].concat().into();
        (self.ever, self.last) = (self.ever + weight, Some((at.version, name)));
        (chunk.weight, chunk.ended_at) = (chunk.weight + weight, self.ever);
        chunk.ended_s = chunk.ended_s.max(now_s);
    }

    /// Those that had no time count as committed now.
    pub(crate) fn date(&mut self, now_s: u64) {
        if self.chunks.iter().any(|chunk| chunk.ended_s == 0) {
            let undated = Arc::make_mut(&mut self.chunks).iter_mut().filter(|chunk| chunk.ended_s == 0);
            undated.for_each(|chunk| Arc::make_mut(chunk).ended_s = now_s);
        }
    }

    /// Forgets a chunk, if it is time for any. `now_s` has surely come.
    pub(crate) fn trim(&mut self, cluster: ClusterId, now_s: u64, plenty: usize) {
        // Of each role, its oldest chunk and the weight of all. Those of other clusters push out none of its own.
        let mut roles = BTreeMap::<(RoleDigest, u64), (usize, usize)>::new();
        for (index, chunk) in self.chunks.iter().enumerate() {
            let (oldest, weight) = roles.entry((chunk.role, chunk.first.cluster.0)).or_insert((index, 0));
            *weight += chunk.weight;
            if chunk.first.version < self.chunks[*oldest].first.version {
                *oldest = index;
            }
        }
        let all = self.weight();
        let is_due = |&(index, weight): &(usize, usize)| {
            let oldest = &self.chunks[index];
            let is_outnumbered = |most| all > most && oldest.ended_at + RECENT <= self.ever;
            is_outnumbered(OF_ALL_ROLES_MAX)
                || weight - oldest.weight >= AGELESS
                    && (is_outnumbered(plenty) || oldest.ended_s + AGE_MAX_S < now_s)
        };
        if let Some((index, _)) = roles.into_values().filter(is_due).max_by_key(|(_, weight)| *weight) {
            let chunk = Arc::make_mut(&mut self.chunks).remove(index);
            let own = chunk.entries().map(Entry::moment).filter(|it| it.cluster == cluster);
            self.forgotten_until = own.map(|it| it.version).fold(self.forgotten_until, Version::max);
        }
    }

    /// For a backup or a restore.
    pub(crate) fn only(&self, is_kept: impl Fn(Entry) -> bool) -> Loads {
        let part_of = |chunk: &Arc<Chunk>| {
            let kept = Vec::from_iter(chunk.entries().filter(|it| is_kept(*it)).map(|it| *it.record));
            let weight = chunk.weight - (chunk.records().len() - kept.len()).min(chunk.weight);
            (!kept.is_empty())
                .then(|| Arc::new(Chunk { records: kept.concat().into(), weight, ..Chunk::clone(chunk) }))
        };
        Loads { chunks: Arc::new(self.chunks.iter().filter_map(part_of).collect()), ..Loads::default() }
    }

    pub(crate) fn without(&self, others: &Loads) -> Loads {
        let key = |entry: Entry| (entry.moment(), entry.name());
        let known = HashSet::<_>::from_iter(others.entries().map(key));
        self.only(|entry| !known.contains(&key(entry)))
    }

    pub(crate) fn change_cluster(&mut self, change: impl Fn(&mut ClusterId)) {
        for chunk in Arc::make_mut(&mut self.chunks) {
            change(&mut Arc::make_mut(chunk).first.cluster);
        }
    }

    /// They count as just committed, so that a loader can go on however old its backup is.
    pub(crate) fn extend(&mut self, brought: &Loads, now_s: u64) {
        for chunk in brought.chunks.iter() {
            self.ever += chunk.weight;
            let chunk = Chunk { ended_at: self.ever, ended_s: now_s, ..Chunk::clone(chunk) };
            Arc::make_mut(&mut self.chunks).push(Arc::new(chunk));
        }
    }
}

/// A backup's manifest is JSON.
fn write_records<S: Serializer>(records: &Bytes, out: S) -> Result<S::Ok, S::Error> {
    match out.is_human_readable() {
        true => out.serialize_str(&BASE64_STANDARD.encode(records)),
        false => out.serialize_bytes(records),
    }
}

fn read_records<'a, D: Deserializer<'a>>(input: D) -> Result<Bytes, D::Error> {
    match input.is_human_readable() {
        true => Ok(BASE64_STANDARD.decode(String::deserialize(input)?).map_err(de::Error::custom)?.into()),
        false => Bytes::deserialize(input),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::labels::strong;

    /// Adds labels of a role, so many a second. The version stands for the time too, in milliseconds.
    fn add(loads: &mut Loads, role: RoleDigest, count: usize, per_second: u64) {
        for number in 0..count {
            let version = Version(loads.last.map_or(0, |(version, _)| version.0) + 1000 / per_second);
            let (now_s, digest) = (version.0 / 1000, strong(&format!("{role} {number}")));
            let kind = Kind { loaded: Some(7), written: vec![(7, TableId(1))], ..Kind::default() };
            loads.push((role, digest), Moment { cluster: ClusterId(1), version }, kind, (digest.1, now_s));
            loads.trim(ClusterId(1), now_s, PLENTY);
        }
    }

    fn has(loads: &Loads, role: RoleDigest, number: usize) -> bool {
        loads.named(name_of(strong(&format!("{role} {number}")))).any(|entry| entry.role() == role)
    }

    #[test]
    fn a_day_at_ten_a_second_is_remembered_and_a_flood_leaves_each_role_its_last_labels() {
        let loads = &mut Loads::default();
        add(loads, 1, AGELESS, 10);
        add(loads, 2, RECENT - AGELESS, 10);
        assert!(has(loads, 1, 0) && (0..RECENT - AGELESS).step_by(997).all(|number| has(loads, 2, number)));
        let stored = rmp_serde::to_vec_named(loads).unwrap();
        assert!(stored.len() < RECENT * 23, "{}", stored.len());
        assert!(rmp_serde::from_slice::<Loads>(&stored).unwrap() == *loads);

        add(loads, 3, 200_000, 1000);
        assert!(has(loads, 1, 0) && has(loads, 3, 0) && !has(loads, 2, 0));
        assert!((RECENT..=PLENTY).contains(&loads.weight()));
    }

    #[test]
    fn no_feed_pushes_out_the_last_labels_of_many_roles() {
        let loads = &mut Loads::default();
        (1..=15).for_each(|role| add(loads, role, AGELESS - 500, 1000));
        add(loads, 99, RECENT + 20_000, 1000);
        assert!((1..=15).all(|role| has(loads, role, 0)) && !has(loads, 99, 0));
    }

    #[test]
    fn labels_from_a_backup_push_out_none_of_a_roles_last_ones() {
        let (mut loads, mut brought) = (Loads::default(), Loads::default());
        add(&mut loads, 1, AGELESS - 100, 1000);
        add(&mut brought, 1, 2 * AGELESS, 1000);
        brought.change_cluster(|it| *it = ClusterId(2));
        loads.extend(&brought, 100);
        (0..20).for_each(|_| loads.trim(ClusterId(1), 2 * AGE_MAX_S, PLENTY));
        assert_eq!(loads.entries().filter(|it| it.moment().cluster == ClusterId(1)).count(), AGELESS - 100);
    }

    #[test]
    fn age_takes_the_labels_of_over_a_day_ago_but_for_a_roles_last_ones() {
        let (mut loads, day) = (Loads::default(), 24 * 3600);
        add(&mut loads, 1, AGELESS, 1);
        add(&mut loads, 2, 2 * day, 1);
        assert!(has(&loads, 1, 0) && has(&loads, 2, day) && !has(&loads, 2, day / 2));
    }
}

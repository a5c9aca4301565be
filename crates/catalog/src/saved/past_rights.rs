//! The roles, grants and policies that saved versions had.
//!
//! Each keeps only what differs from the next one, and the newest what differs from today:
//!
//! ```text
//! saved version 3  ◄─ undo ─  saved version 8  ◄─ undo ─  today
//! ```
//!
//! Invariant: those whose rights are known are the newest ones, without a gap.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::TableId;
use imbl::OrdMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Access, Acl, Role};

pub(crate) const SINCE_FEATURE_VERSION: u32 = 8;
/// Past it, the oldest versions lose their rights.
const BYTES_MAX: usize = 64 << 20;

/// By the number of the saved version.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PastRights(OrdMap<u64, Arc<Undo>>);

/// `None` is for what was not there.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Undo {
    roles: BTreeMap<String, Option<Role>>,
    schemas: BTreeMap<String, Option<Acl>>,
    tables: BTreeMap<TableId, Option<Acl>>,
    bytes: usize,
}

impl PastRights {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The version has today's rights.
    pub fn save(&mut self, number: u64) {
        self.0.insert(number, Arc::default());
    }

    /// None if they were not kept.
    pub fn at(&self, number: u64, today: &Access) -> Option<Access> {
        self.0.contains_key(&number).then(|| self.undone_back_to(number, today))
    }

    /// Today's rights have changed.
    pub fn note(&mut self, before: &Access, today: &Access) {
        self.note_before(u64::MAX, before, today);
        let mut bytes = 0;
        let too_old = self.0.iter().rev().skip_while(|(_, undo)| {
            bytes += undo.bytes;
            bytes <= BYTES_MAX
        });
        for number in Vec::from_iter(too_old.map(|(number, _)| *number)) {
            self.0.remove(&number);
        }
    }

    pub fn forget(&mut self, number: u64, today: &Access) {
        if let Some(own) = self.at(number, today) {
            self.0.remove(&number);
            self.note_before(number, &own, &self.undone_back_to(number, today));
        }
    }

    fn undone_back_to(&self, number: u64, today: &Access) -> Access {
        let mut access = today.clone();
        for (_, undo) in self.0.range(number..).rev() {
            put_back(&undo.roles, &mut access.roles);
            put_back(&undo.schemas, &mut access.schemas);
            put_back(&undo.tables, &mut access.tables);
        }
        access
    }

    /// What follows the last version before `number` was `before`, and is now `after`.
    fn note_before(&mut self, number: u64, before: &Access, after: &Access) {
        let Some((&last, _)) = self.0.range(..number).next_back() else { return };
        let undo = Arc::make_mut(&mut self.0[&last]);
        rebase(&mut undo.roles, &before.roles, &after.roles);
        rebase(&mut undo.schemas, &before.schemas, &after.schemas);
        rebase(&mut undo.tables, &before.tables, &after.tables);
        // Nobody logs in to the past.
        undo.roles.values_mut().flatten().for_each(|role| role.verifier = None);
        undo.bytes = postcard::experimental::serialized_size(undo).expect("rights are plain data");
    }
}

fn put_back<K: Ord + Clone, V: Clone>(undo: &BTreeMap<K, Option<V>>, all: &mut BTreeMap<K, V>) {
    for (key, then) in undo {
        _ = match then {
            Some(then) => all.insert(key.clone(), then.clone()),
            None => all.remove(key),
        };
    }
}

/// Makes `undo` give of `after` what it gave of `before`.
fn rebase<K: Ord + Clone, V: Clone + PartialEq>(
    undo: &mut BTreeMap<K, Option<V>>,
    before: &BTreeMap<K, V>,
    after: &BTreeMap<K, V>,
) {
    for pair in before.iter().merge_join_by(after, |old, new| old.0.cmp(new.0)) {
        let (key, (old, new)) =
            (pair.clone().into_left().0, pair.map_any(|it| it.1, |it| it.1).left_and_right());
        if old != new {
            let then = undo.remove(key).unwrap_or_else(|| old.cloned());
            undo.extend((then.as_ref() != new).then(|| (key.clone(), then)));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn each_version_has_its_rights_through_any_changes_and_drops() {
        for seed in 0..50 {
            let mut dice = StdRng::seed_from_u64(seed);
            let (mut past, mut today, mut expected) =
                (PastRights::default(), Access::default(), BTreeMap::new());
            for step in 0..200 {
                let (before, key) = (today.clone(), dice.random_range(0..3));
                let acl = Acl { owner: Some(dice.random_range(0..3).to_string()), ..Acl::default() };
                match dice.random_range(0..8) {
                    0 => _ = today.tables.insert(TableId(key), acl),
                    1 => _ = today.tables.remove(&TableId(key)),
                    2 => _ = today.schemas.insert(key.to_string(), acl),
                    3 => _ = today.roles.insert(key.to_string(), Role { id: step, ..Role::default() }),
                    4 => _ = today.roles.remove(&key.to_string()),
                    5 | 6 => {
                        past.save(step.into());
                        expected.insert(u64::from(step), today.clone());
                    }
                    _ => {
                        let number = expected.keys().copied().choose(&mut dice).unwrap_or_default();
                        past.forget(number, &today);
                        expected.remove(&number);
                        assert_eq!(past.at(number, &today), None);
                    }
                }
                past.note(&before, &today);
                for (number, then) in &expected {
                    assert_eq!(past.at(*number, &today).as_ref(), Some(then), "seed {seed}");
                }
            }
        }
    }

    #[test]
    fn past_the_limit_the_oldest_versions_lose_their_rights() {
        let (mut past, mut today) = (PastRights::default(), Access::default());
        for number in 0..4 {
            let before = today.clone();
            let owner = Some(number.to_string().repeat(BYTES_MAX / 3));
            today.tables.insert(TableId(0), Acl { owner, ..Acl::default() });
            past.note(&before, &today);
            past.save(number);
        }
        assert_eq!([0, 1, 2, 3].map(|number| past.at(number, &today).is_some()), [false, true, true, true]);
    }
}

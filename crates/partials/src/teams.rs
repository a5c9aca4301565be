//! *Teams*: the sets of buckets that a fragment's partials are of.
//!
//! A worker is mostly given the same buckets each time. When it gets more, because a peer is down or a large bucket is no
//! longer split, the teams that it knows still serve, and the other buckets become one more.

use std::cmp::Reverse;
use std::sync::Arc;

use berth_types::{Bucket, Program, Result};

use crate::key::Key;
use crate::store::Store;

/// A worker with many cores has a team for each.
const TEAMS_MAX: usize = 128;

/// Ascending.
pub type Team = Arc<[Bucket]>;

/// The newest last.
pub struct Teams {
    pub(crate) key: Key,
    known: Vec<Team>,
}

impl Teams {
    /// `program` has a decomposable aggregate.
    pub async fn load(store: &Arc<Store>, program: &Program) -> Result<Teams> {
        let key = Key::of(&("teams", Key::of_summary(program, &program.decomposable[0])));
        let known = store.load(&[key]).await?.pop().flatten();
        Ok(Teams::decode(key, known.as_deref()))
    }

    /// The known teams that are among `buckets`, the largest first and no two with one in common, and the other buckets.
    pub fn cover(&self, buckets: &[Bucket]) -> (Vec<Team>, Vec<Bucket>) {
        let (mut teams, mut left) = (self.known.clone(), buckets.to_vec());
        teams.sort_by_key(|team| Reverse(team.len()));
        teams.retain(|team| {
            let is_here = team.iter().all(|bucket| left.binary_search(bucket).is_ok());
            is_here.then(|| left.retain(|bucket| team.binary_search(bucket).is_err())).is_some()
        });
        (teams, left)
    }

    /// The list to keep, with `team` and with those that other drivers have added meanwhile.
    pub(crate) fn with(&self, store: &Store, team: Team) -> Vec<Team> {
        let mut known = Teams::decode(self.key, store.in_memory(self.key).as_deref()).known;
        known.retain(|other| *other != team);
        known.push(team);
        known.split_off(known.len().saturating_sub(TEAMS_MAX))
    }

    fn decode(key: Key, bytes: Option<&[u8]>) -> Teams {
        Teams { key, known: bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_covered_once_by_the_largest_teams_that_are_all_there() {
        let known = [&[1, 2][..], &[2, 3, 4], &[5, 6], &[7]].map(Team::from).to_vec();
        let (teams, left) = Teams { key: Key::default(), known: known.clone() }.cover(&[1, 2, 3, 4, 5, 7]);
        assert_eq!((teams, left), (vec![known[1].clone(), known[3].clone()], vec![1, 5]));
    }
}

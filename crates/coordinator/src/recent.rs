//! Which ended queries are remembered. Dashboards would push an analyst's one query out of a plain ring
//! within seconds, so each user has two shelves, for ordinary and for notable queries, and the fullest
//! shelf gives way.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

/// Users whose names hash alike only share a shelf: who may see a query is decided elsewhere.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Shelf(u64);

impl Shelf {
    pub fn of(user: &str, is_notable: bool) -> Shelf {
        Shelf(FxBuildHasher.hash_one((user, is_notable)))
    }
}

pub struct Recent<T> {
    /// No shelf in it is empty.
    shelves: FxHashMap<Shelf, Contents<T>>,
    bytes: usize,
    bytes_max: usize,
    next_sequence: u64,
}

struct Contents<T> {
    bytes: usize,
    /// Oldest first.
    items: VecDeque<Kept<T>>,
}

struct Kept<T> {
    sequence: u64,
    bytes: usize,
    item: T,
}

impl<T: Clone> Recent<T> {
    pub fn new(bytes_max: usize) -> Recent<T> {
        Recent { shelves: FxHashMap::default(), bytes: 0, bytes_max, next_sequence: 0 }
    }

    pub fn push(&mut self, shelf: Shelf, item: T, bytes: usize) {
        let contents = self.shelves.entry(shelf).or_insert(Contents { bytes: 0, items: VecDeque::new() });
        contents.items.push_back(Kept { sequence: self.next_sequence, bytes, item });
        contents.bytes += bytes;
        self.bytes += bytes;
        self.next_sequence += 1;
        while self.bytes > self.bytes_max {
            self.forget_one();
        }
    }

    /// Each with its sequence number, which is higher for later ones.
    pub fn last_of_each_shelf(&self, most: usize) -> Vec<(u64, T)> {
        let last = self.shelves.values().flat_map(|contents| contents.items.iter().rev().take(most));
        last.map(|kept| (kept.sequence, kept.item.clone())).collect()
    }

    fn forget_one(&mut self) {
        let fullest = self.shelves.iter_mut().max_by_key(|(_, contents)| contents.bytes);
        let (&shelf, contents) = fullest.expect("bytes are on shelves");
        let forgotten = contents.items.pop_front().expect("no shelf is empty");
        contents.bytes -= forgotten.bytes;
        self.bytes -= forgotten.bytes;
        if contents.items.is_empty() {
            self.shelves.remove(&shelf);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_only_its_own_kind() {
        let mut recent = Recent::new(50);
        recent.push(Shelf::of("analyst", false), -1, 10);
        recent.push(Shelf::of("dashboard", true), -2, 10);
        for query in 0..1000 {
            recent.push(Shelf::of("dashboard", false), query, 10);
        }
        let mut kept = recent.last_of_each_shelf(usize::MAX);
        kept.sort_unstable();
        assert_eq!(kept, [(0, -1), (1, -2), (999, 997), (1000, 998), (1001, 999)]);
    }

    #[test]
    fn many_users_take_no_more_room_than_one() {
        let mut recent = Recent::new(50);
        for user in 0..1000 {
            recent.push(Shelf::of(&user.to_string(), false), user, 10);
        }
        assert_eq!((recent.bytes, recent.shelves.len()), (50, 5));
    }
}

//! What lookups of keys have computed, bounded in bytes.

use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::keys::Probe;

/// What an entry of the cache costs besides its values.
const ENTRY_BYTES: u64 = 512;

/// A row of the target that has the key of a change's row.
#[derive(Clone, Copy)]
pub(crate) struct Match {
    /// One of [`Probe::distinct`].
    pub row: u32,
    pub position: u32,
    /// The change has a lower version than the target's row.
    pub is_late: bool,
}

pub(crate) struct KeyCache(Cache<Name, Cached, Bytes>);

/// Segments are named by their serial numbers.
#[derive(PartialEq, Eq, Hash)]
pub(crate) enum Name {
    Probe { change: u64 },
    Matches { change: u64, target: u64 },
}

#[derive(Clone)]
pub(crate) enum Cached {
    Probe(Arc<Probe>),
    Matches(Arc<[Match]>),
}

#[derive(Clone)]
struct Bytes;

impl Weighter<Name, Cached> for Bytes {
    fn weight(&self, _: &Name, cached: &Cached) -> u64 {
        ENTRY_BYTES
            + match cached {
                Cached::Probe(probe) => probe.bytes(),
                Cached::Matches(matches) => size_of_val(&**matches) as u64,
            }
    }
}

impl KeyCache {
    pub fn new(capacity_bytes: usize) -> KeyCache {
        // One shard, since no entry may be larger than its shard.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(capacity_bytes as u64)
            .estimated_items_capacity((capacity_bytes / 8192).max(16))
            .build();
        let options = options.expect("both capacities are given");
        KeyCache(Cache::with_options(
            options,
            Bytes,
            DefaultHashBuilder::default(),
            DefaultLifecycle::default(),
        ))
    }

    pub fn get(&self, name: &Name) -> Option<Cached> {
        self.0.get(name)
    }

    pub fn insert(&self, name: Name, cached: Cached) {
        self.0.insert(name, cached);
    }

    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }
}

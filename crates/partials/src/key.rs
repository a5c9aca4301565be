//! Keys: digests of everything that a record of the store follows from.
//!
//! A fragment plan is run with no session and no clock, so it gives what its bytes and its inputs' rows make it
//! give. The parameters, the time zone and `now()` are constants in those bytes, or in the ranges of its scans. That
//! leaves these to name, and each is named whole, so that a field that is added later cannot be forgotten:
//!
//! | Key | Names |
//! |---|---|
//! | summary | the sub-plan's bytes, and the description of each of its inputs, less the window's ends. For a skew split, how it picks its rows |
//! | slot | the summary, the unit's buckets and slab, those of the window's ends that cut it, and its tables' counts of purges |
//!
//! A slot holds one partial, which itself says what it was made of: files, deleted rows, and the other inputs' rows.

use berth_types::{Decomposable, Program};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key([u8; 16]);

impl Key {
    pub fn of(value: &impl Serialize) -> Key {
        let bytes = postcard::to_extend(value, Vec::with_capacity(128)).expect("a vector takes any bytes");
        Key(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    pub fn of_summary(program: &Program, decomposable: &Decomposable) -> Key {
        Key::of(&(decomposable, decomposable.inputs_for_any_window(program)))
    }

    /// For a name that is a digest already.
    pub fn named(name: u128) -> Key {
        Key(name.to_le_bytes())
    }

    /// Enough to tell summaries apart in a listing.
    pub fn short(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("it has 16 bytes"))
    }
}

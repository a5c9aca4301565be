//! A lookup of one integer key by its *rank* among the build side's (journal/joins-of-a-page.md).
//!
//! Some buckets of a dimension have too few of the keys in their range to give each a slot. But there is room for a bit.
//!
//! ```text
//!  keys 1, 4, 33, 34     words    …10010 after 0 │ …110 after 2        34 is the second of its word, so its rank is 4
//! ```
//!
//! A probe row then takes two reads, and needs no hash, comparison or chain.

use arrow::buffer::BooleanBuffer;
use berth_columns::{Numbers, bits};

use super::packing::Digit;
use super::table::without_nulls;

const WORD_KEYS: u64 = u32::BITS as u64;
/// So that the words stay in a core's second cache, or nearly.
const KEYS_MAX: u64 = 1 << 23;
/// To rank a build row takes about what so many lookups save.
const LOOKUPS_FOR_EACH_ROW: usize = 3;

pub(super) struct Ranks {
    digit: Digit,
    /// The lower half of each has a bit for each of its keys, and the upper half counts the keys before those.
    words: Vec<u64>,
    /// A zero, and then the link of each rank.
    links: Vec<u32>,
}

impl Ranks {
    /// After how many lookups they would have paid, for so many `rows`. And their bytes.
    pub fn cost(digit: Digit, rows: usize) -> Option<(usize, usize)> {
        let words = (digit.count < KEYS_MAX).then(|| word_count(digit))?;
        Some((
            LOOKUPS_FOR_EACH_ROW * rows + words,
            words * size_of::<u64>() + 3 * (rows + 1) * size_of::<u32>(),
        ))
    }

    /// Of the build side's `keys`. A key that several rows have leads to the last of them, as in the table.
    pub fn new(digit: Digit, keys: &Numbers) -> Ranks {
        let places = keys.map(move |key| digit.of(key) as u32);
        let valid = || {
            let rows = places.iter().map(|place| u64::from(*place)).enumerate();
            rows.filter(|(row, _)| keys.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row)))
        };
        let (mut words, mut before) = (vec![0u64; word_count(digit)], 0);
        valid().for_each(|(_, place)| words[(place / WORD_KEYS) as usize] |= 1 << (place % WORD_KEYS));
        for word in &mut words {
            (*word, before) = (*word | before << WORD_KEYS, before + u64::from(word.count_ones()));
        }
        let mut links = vec![0; before as usize + 1];
        valid().for_each(|(row, place)| links[rank(&words, place)] = row as u32 + 1);
        Ranks { digit, words, links }
    }

    /// As [`JoinTable::look_up`](super::table::JoinTable::look_up).
    pub fn look_up(&self, keys: &Numbers) -> Vec<u32> {
        let (digit, words, links) = (self.digit, &self.words[..], &self.links[..]);
        let link = move |key| links.get(rank(words, digit.of(key))).copied().unwrap_or(0);
        without_nulls(keys.map(link), &keys.nulls)
    }

    /// The rows that have a partner.
    pub fn among(&self, keys: &Numbers) -> BooleanBuffer {
        let (digit, words) = (self.digit, &self.words[..]);
        let found = bits::test(&keys.map(move |key| up_to(words, digit.of(key)).1 >> 31 == 1), |it| it);
        keys.nulls.as_ref().map_or_else(|| found.clone(), |nulls| &found & nulls.inner())
    }
}

/// With a bit to spare, which is never set, for the keys out of range.
fn word_count(digit: Digit) -> usize {
    (digit.count / WORD_KEYS) as usize + 1
}

/// The keys before the word of `place`, and that word's bits up to its own, which is then the highest.
#[inline(always)]
fn up_to(words: &[u64], place: u64) -> (u32, u32) {
    let word = words.get((place / WORD_KEYS) as usize).copied().unwrap_or(0);
    ((word >> WORD_KEYS) as u32, (word as u32).wrapping_shl(!place as u32))
}

/// From one, or zero if no row has it.
#[inline(always)]
fn rank(words: &[u64], place: u64) -> usize {
    let (before, bits) = up_to(words, place);
    (before.wrapping_add(bits.count_ones()) & (bits as i32 >> 31) as u32) as usize
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use berth_columns::Column;
    use berth_types::hash::mix;

    use super::super::table::JoinTable;
    use super::*;

    #[tokio::test]
    async fn a_key_leads_to_a_row_that_has_it_if_any_does() {
        for seed in 0..300u64 {
            let draw = |salt: u64, count: u64| mix(seed << 32 | salt) % count;
            let base = [0, -3000, i64::MIN + 50, i64::MAX - 20_000][draw(0, 4) as usize];
            let column = |offsets: Vec<i64>, salt: u64| {
                let nulls = (0..offsets.len() as u64).map(|row| draw(salt + row, 9) > 0 || seed % 2 == 0);
                let nulls = nulls.collect();
                Int64Array::new(offsets.into_iter().map(|it| base + it).collect(), Some(nulls))
            };
            // Some words are full, and the range ends anywhere in one.
            let offsets = (0..draw(1, 400)).map(|row| draw(100 + row, [70, 9000][seed as usize / 2 % 2]));
            let build = column(offsets.chain([0, 9000 + seed]).map(|it| it as i64).collect(), 1000);
            let probe = column((-50..9400).collect(), 10_000);
            let keys = vec![Column::Plain(Arc::new(build.clone()))];
            let table = JoinTable::build(keys, build.len(), false, |_| false).await.unwrap();
            let ranks = Ranks::new(table.sparse_digit().unwrap(), &Numbers::of(&build).unwrap());
            let probing = table.keys_of(vec![Column::Plain(Arc::new(probe.clone()))], probe.len()).unwrap();
            assert_eq!(ranks.look_up(&Numbers::of(&probe).unwrap()), table.look_up(probing), "seed {seed}");
            let (all, narrow) = (Vec::from_iter(&build), Numbers::of(&probe).unwrap());
            let present = std::collections::BTreeSet::from_iter(all.iter().flatten());
            for ((key, link), is_among) in probe.iter().zip(ranks.look_up(&narrow)).zip(&ranks.among(&narrow))
            {
                let found = link.checked_sub(1).map(|row| all[row as usize].expect("a NULL matches nothing"));
                assert_eq!(found, key.filter(|key| present.contains(key)), "seed {seed}");
                assert_eq!(is_among, found.is_some(), "seed {seed}");
            }
        }
    }
}

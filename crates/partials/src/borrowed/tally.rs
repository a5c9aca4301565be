//! A *tally* has the digest of each block of one part's live rows: of their keys, and of one more column.
//!
//! Digests add up. So a hull's is the sum over all parts, however the rows lie in them, and a deleted row is subtracted.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::RangeInclusive;

use berth_columns::simd;
use berth_exec::{Blocks, Chunks};
use berth_types::hash::mix;
use berth_types::{Result, Scan};
use bytes::Bytes;
use futures::TryStreamExt;
use roaring::RoaringBitmap;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cells::{Cells, Dictionary};
use crate::rows::Digest;

const ENTRY_BYTES: usize = size_of::<i64>() + size_of::<u128>();
const HEAD_BYTES: usize = 2 * size_of::<u64>();

/// The digest of the part's deleted rows, and the number of blocks. Then each block, ascending, with the sum of the digests
/// up to it. Then the deleted rows. It is searched as it is stored.
#[derive(Clone)]
pub struct Tally(pub Bytes);

/// All that a tally follows from, besides its part's rows. Its key names this whole.
#[derive(Serialize)]
pub struct Tallied {
    /// Its first columns are so many `keys`, and one more may follow.
    pub scan: Scan,
    pub keys: usize,
    pub blocks: Option<Blocks>,
    pub seed: u64,
}

/// The digests by block, while they change.
#[derive(Default)]
pub struct Sums(BTreeMap<i64, Digest>);

fn entry(bytes: &[u8; ENTRY_BYTES]) -> (i64, Digest) {
    let (block, sum) = (bytes.first_chunk().expect("it fits"), bytes.last_chunk().expect("it fits"));
    (i64::from_le_bytes(*block), Wrapping(u128::from_le_bytes(*sum)))
}

impl Tally {
    pub fn new(Sums(sums): Sums, deleted: &RoaringBitmap, deleted_digest: u64) -> Tally {
        let mut bytes = Vec::with_capacity(HEAD_BYTES + sums.len() * ENTRY_BYTES + deleted.serialized_size());
        bytes.extend([deleted_digest, sums.len() as u64].map(u64::to_le_bytes).as_flattened());
        let mut sum = Digest::default();
        for (block, own) in sums {
            sum += own;
            bytes.extend(block.to_le_bytes().into_iter().chain(sum.0.to_le_bytes()));
        }
        deleted.serialize_into(&mut bytes).expect("a vector takes any bytes");
        Tally(bytes.into())
    }

    pub fn deleted_digest(&self) -> u64 {
        self.word(0)
    }

    pub fn digest(&self, hull: &RangeInclusive<i64>) -> Digest {
        let entries = self.entries();
        let sum_of =
            |count: usize| count.checked_sub(1).map_or(Digest::default(), |last| entry(&entries[last]).1);
        let ends = [
            entries.partition_point(|own| entry(own).0 < *hull.start()),
            entries.partition_point(|own| entry(own).0 <= *hull.end()),
        ];
        sum_of(ends[1]) - sum_of(ends[0])
    }

    /// With the rows that were deleted.
    pub fn opened(&self) -> Option<(Sums, RoaringBitmap)> {
        let mut before = Digest::default();
        let sums =
            self.entries().iter().map(entry).map(|(at, sum)| (at, sum - std::mem::replace(&mut before, sum)));
        let deleted = &self.0[HEAD_BYTES + size_of_val(self.entries())..];
        Some((Sums(sums.collect()), RoaringBitmap::deserialize_from(deleted).ok()?))
    }

    fn entries(&self) -> &[[u8; ENTRY_BYTES]] {
        &self.0[HEAD_BYTES..].as_chunks().0[..self.word(1) as usize]
    }

    fn word(&self, at: usize) -> u64 {
        u64::from_le_bytes(self.0.as_chunks().0[at])
    }
}

impl Sums {
    /// Adds rows of the scan, or takes them out.
    pub async fn change(&mut self, mut chunks: Chunks, tallied: &Tallied, adds: bool) -> Result<()> {
        let &Tallied { scan: _, keys, blocks, seed } = tallied;
        while let Some(chunk) = chunks.try_next().await? {
            let mut dictionaries = Vec::from_iter(chunk.columns.iter().map(|_| Dictionary::default()));
            let all = Cells::all(&chunk, &mut dictionaries);
            let [mut low, mut high] = [seed, mix(seed)].map(|seed| hashes(&all, &dictionaries, seed));
            // A row with a NULL key joins nothing.
            for nulls in all[..keys].iter().flat_map(|key| &key.nulls) {
                (!nulls.inner()).set_indices().for_each(|row| (low[row], high[row]) = (0, 0));
            }
            let (values, shift) =
                blocks.map_or((&all[0].values, u64::BITS), |it| (&all[it.key].values, it.shift));
            let mut digests =
                low.iter().zip(&high).map(|(low, high)| Wrapping(u128::from(*high) << 64 | u128::from(*low)));
            let block = |value: &i64| value.checked_shr(shift).unwrap_or(0);
            for run in values.chunk_by(|a, b| block(a) == block(b)) {
                let digest: Digest = digests.by_ref().take(run.len()).sum();
                *self.0.entry(block(&run[0])).or_default() += if adds { digest } else { -digest };
            }
        }
        Ok(())
    }
}

/// Half of each row's digest. Each step is a permutation, so two rows collide only by the chance of the secret `seed`.
fn hashes(columns: &[Cells], dictionaries: &[Dictionary], seed: u64) -> Vec<u64> {
    let mut all = vec![mix(seed); columns[0].values.len()];
    for (cells, Dictionary { texts, .. }) in columns.iter().zip(dictionaries) {
        let texts = Vec::from_iter(texts.iter().map(|text| xxh3_64_with_seed(text, seed) as i64));
        let of_texts =
            (!texts.is_empty()).then(|| Vec::from_iter(cells.values.iter().map(|at| texts[*at as usize])));
        let (values, before) =
            (of_texts.as_ref().unwrap_or(&cells.values), cells.nulls.as_ref().map(|_| all.clone()));
        simd!(for (hash, value) in all.iter_mut().zip(values) {
            *hash = mix(mix(*hash ^ *value as u64) ^ seed);
        });
        if let Some((nulls, before)) = cells.nulls.as_ref().zip(before) {
            (!nulls.inner()).set_indices().for_each(|row| all[row] = before[row]);
        }
    }
    all
}

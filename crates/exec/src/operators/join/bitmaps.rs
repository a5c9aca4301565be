//! A join whose condition is `has_key(bitmap, key)`, and whose one key is that key's block.
//!
//! The planner sends a large dimension [in that form](berth_sql::functions::aggregate::key_bitmaps). The bitmaps of a block
//! have no key in common, so they become one *page*, with a few bits for each key: the *rank* among them of the bitmap
//! that has it, or zero. A probe row then finds its partner with one read of a page.
//!
//! ```text
//!  build rows of the block    a: {1, 4}   b: {0}   c: {3}          its page    2 1 0 3 1 0 0 …
//! ```
//!
//! Such a join never builds on the other side, since its pairs would take a thousand times as long to test. It spills only
//! when it must, since all the facts then do.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::MutableBuffer;
use berth_columns::{Numbers, bits, simd};
use berth_sql::functions::aggregate::key_bitmaps::{BLOCK_BITS, BLOCK_KEYS, Bitmap, DENSE_BYTES, HAS_KEY};
use berth_types::KeySet;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Column;

use super::columns::Columns;
use super::table::without_nulls;
use crate::memory::Share;
use crate::operators::Expr;
use crate::operators::fast_paths::bare;
use crate::quantum::pause;

/// A block whose bitmaps are smaller still beside its page has its keys in a hash table.
const PAGE_OVER_BITMAPS_MAX: usize = 32;
/// Of a hash table, for each byte of a list.
const HASHED_BYTES: usize = 16;
const WORD_BITS: usize = u32::BITS as usize;
/// The blocks between the first and the last may be this many times those that have keys.
const SPANNED_BLOCKS_MAX: usize = 4;

pub(super) enum Bitmaps {
    /// For a join that only drops the rows without a partner.
    Members(Members),
    Pages(Pages),
}

/// A bit for each key, from the start of the first block.
pub(super) struct Members(pub Arc<KeySet>);

pub(super) struct Pages {
    /// The first page is all zeros, and stands for every block that has none.
    pages: MutableBuffer,
    /// A rank has two to this many bits.
    width: u32,
    /// By the link that stands for a block: where its page starts, and where its rows do in `links`.
    starts: Vec<[u32; 2]>,
    /// For each block a zero, and then its rows' links by rank.
    links: Vec<u32>,
    /// By the link that stands for a block without a page, and a place.
    hashed: HashMap<(u32, u16), u32>,
}

fn each_of(parts: &[ArrayRef]) -> impl Iterator<Item = &[u8]> {
    parts.iter().flat_map(|part| part.as_binary::<i32>()).map(Option::unwrap_or_default)
}

impl Members {
    /// `bitmaps` has the build rows' in parts. `None` if their keys are too few, or their `blocks` too far apart.
    /// Or if they are in long lists, which would take longer to mark than a filter could save.
    pub fn new(bitmaps: &[ArrayRef], blocks: &Numbers, share: &mut Share) -> Result<Option<Members>> {
        let count = (blocks.greatest.abs_diff(blocks.least) as usize).saturating_add(1);
        let bytes: usize = each_of(bitmaps).map(|it| Bitmap::of(it).unpacked_bytes()).sum();
        let blocks_max =
            (SPANNED_BLOCKS_MAX * blocks.rows()).min(PAGE_OVER_BITMAPS_MAX * bytes / DENSE_BYTES);
        if blocks.nulls.is_some()
            || count > blocks_max.min(i32::MAX as usize / BLOCK_KEYS / 2)
            || bytes > count * BLOCK_KEYS
        {
            return Ok(None);
        }
        share.require(count.next_power_of_two() * DENSE_BYTES)?;
        let mut words = vec![0; count * DENSE_BYTES / size_of::<u64>()];
        for (block, bytes) in blocks.values().into_iter().zip(each_of(bitmaps)) {
            Bitmap::of(bytes).add_to(&mut words.as_chunks_mut().0[block.abs_diff(blocks.least) as usize]);
        }
        Ok(Some(Members(KeySet::of_bitmap(blocks.least << BLOCK_BITS, words).into())))
    }
}

impl Pages {
    /// `bitmaps` has the build rows' in parts, and `blocks` the link that stands for each row's block, or zero.
    pub async fn new(bitmaps: &[ArrayRef], blocks: &[u32], share: &mut Share) -> Result<Pages> {
        let bitmaps = each_of(bitmaps);
        let mut rows =
            Vec::from_iter(blocks.iter().copied().zip(1u32..).zip(bitmaps).filter(|it| it.0.0 != 0));
        rows.sort_unstable_by_key(|(links, _)| *links);
        let each = Vec::from_iter(rows.chunk_by(|a, b| a.0.0 == b.0.0));
        let ranks = each.iter().map(|own| own.len()).max().unwrap_or(1);
        let width = (ranks.ilog2() + 1).next_power_of_two().ilog2();
        let bytes_of =
            |own: &[(_, &[u8])]| own.iter().map(|(_, it)| Bitmap::of(it).unpacked_bytes()).sum::<usize>();
        let has_page = |own: &[_]| PAGE_OVER_BITMAPS_MAX * bytes_of(own) >= DENSE_BYTES << width;
        let (page_words, pages) =
            ((BLOCK_KEYS << width) / WORD_BITS, 1 + each.iter().filter(|own| has_page(own)).count());
        let hashed_bytes: usize = each.iter().filter(|own| !has_page(own)).map(|own| bytes_of(own)).sum();
        share.require(
            (pages * page_words + 4 * blocks.len()) * size_of::<u32>() + HASHED_BYTES * hashed_bytes,
        )?;

        let (starts, pages) =
            (vec![[0; 2]; blocks.len() + 1], MutableBuffer::from(vec![0u32; pages * page_words]));
        let mut all = Pages { pages, width, starts, links: vec![0], hashed: HashMap::new() };
        let (mut next_page, mut clashes) = (page_words, u32::try_from(all.pages.len()).is_err());
        for own in each {
            let ((block, _), _) = own[0];
            if has_page(own) {
                all.starts[block as usize] = [next_page as u32, all.links.len() as u32];
                all.links.extend([0].into_iter().chain(own.iter().map(|((_, link), _)| *link)));
                for (rank, (_, bytes)) in (1..).zip(own) {
                    clashes |= all.mark(next_page..next_page + page_words, Bitmap::of(bytes), rank);
                }
                next_page += page_words;
            } else {
                for ((_, link), bytes) in own {
                    Bitmap::of(bytes)
                        .for_each(|at| clashes |= all.hashed.insert((block, at), *link).is_some());
                }
            }
            pause().await;
        }
        if clashes { internal_err!("two bitmaps of a join have the same key") } else { Ok(all) }
    }

    /// Says whether one of its keys had a rank already.
    fn mark(&mut self, page: Range<usize>, bitmap: Bitmap, rank: u32) -> bool {
        if let Bitmap::Lacking(_) = bitmap {
            let mut words = [0; _];
            bitmap.add_to(&mut words);
            return self.mark(page, Bitmap::Dense(&words.map(u64::to_le_bytes)), rank);
        }
        // To store a byte takes no shift, and no wait for its neighbours.
        if self.width == u8::BITS.ilog2() && cfg!(target_endian = "little") {
            let (ranks, mut clashes) = (&mut self.pages[size_of::<u32>() * page.start..][..BLOCK_KEYS], 0);
            bitmap.for_each(|place| clashes |= std::mem::replace(&mut ranks[usize::from(place)], rank as u8));
            return clashes != 0;
        }
        let (width, mask, mut clashes, page) =
            (self.width, self.mask(), 0, &mut self.pages.typed_data_mut::<u32>()[page]);
        match bitmap {
            Bitmap::Dense(words) if width <= 2 => {
                // Each step moves the upper half of every run of bits away from the lower.
                let spread = |bits: u32| {
                    let steps = [(8, 0x00ff_00ff), (4, 0x0f0f_0f0f), (2, 0x3333_3333), (1, 0x5555_5555u32)];
                    steps.into_iter().fold(bits, |bits, (by, kept)| (bits | bits << by) & kept)
                };
                let mut add = |word: &mut u32, ones: u32| {
                    clashes |= *word & ones.wrapping_mul(mask);
                    *word |= ones.wrapping_mul(rank);
                };
                let bytes = words.as_flattened();
                simd!(match width {
                    0 => (page.iter_mut().zip(bytes.as_chunks().0))
                        .for_each(|(word, bits)| add(word, u32::from_le_bytes(*bits))),
                    1 => (page.iter_mut().zip(bytes.as_chunks().0))
                        .for_each(|(word, bits)| add(word, spread(u16::from_le_bytes(*bits).into()))),
                    _ => page
                        .iter_mut()
                        .zip(bytes)
                        .for_each(|(word, bits)| add(word, spread(spread((*bits).into())))),
                });
            }
            _ => bitmap.for_each(|place| {
                let bit = usize::from(place) << width;
                let (word, shift) = (&mut page[bit / WORD_BITS], bit % WORD_BITS);
                clashes |= *word >> shift & mask;
                *word |= rank << shift;
            }),
        }
        clashes != 0
    }

    fn mask(&self) -> u32 {
        u32::MAX >> (u32::BITS - (1 << self.width))
    }

    /// The link of each key's partner, or zero. `blocks` has the link that stands for its block.
    pub fn partners(&self, blocks: Vec<u32>, keys: &Numbers) -> Vec<u32> {
        let (places, mut partners) = (keys.map(|key| key as u16), vec![0; blocks.len()]);
        simd!({
            let (pages, starts, links) = (self.pages.typed_data::<u32>(), &self.starts[..], &self.links[..]);
            let (width, mask) = (self.width, self.mask());
            let last = |count: usize| count.checked_sub(1).expect("each has that of no block");
            let (last_word, last_block, last_link) =
                (last(pages.len()), last(starts.len()), last(links.len()));
            for ((partner, block), place) in partners.iter_mut().zip(&blocks).zip(&places) {
                let [page, first] = starts[(*block as usize).min(last_block)];
                let bit = u32::from(*place).wrapping_shl(width);
                let word = pages[(page.wrapping_add(bit / u32::BITS) as usize).min(last_word)];
                *partner = links[(first.wrapping_add(word.wrapping_shr(bit) & mask) as usize).min(last_link)];
            }
        });
        if !self.hashed.is_empty() {
            for row in bits::test(&partners, |link| link == 0).set_indices() {
                if blocks[row] != 0 && self.starts[blocks[row] as usize][0] == 0 {
                    partners[row] = self.hashed.get(&(blocks[row], places[row])).copied().unwrap_or(0);
                }
            }
        }
        without_nulls(partners, &keys.nulls)
    }
}

/// The side and the column of the bitmap, and those of the key.
pub(super) fn tested((condition, columns): &(Expr, Columns)) -> Option<[(usize, usize); 2]> {
    let call = bare(condition).downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == HAS_KEY.name)?;
    let column = |at: usize| Some(columns.sources[call.args()[at].downcast_ref::<Column>()?.index()]);
    Some([column(0)?, column(1)?])
}

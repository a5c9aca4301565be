//! A hash table that numbers strings, of text or of bytes, and keeps one copy of each.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::datatypes::DataType;
use berth_types::hash::seed;
use berth_types::same_bytes;

const SLOTS_MIN: usize = 64;
/// The slots of so many rows are fetched together, so that their cache misses overlap.
const ROWS_TOGETHER: usize = 64;
const BLOCK_BYTES_MIN: usize = 256;
const BLOCK_BYTES_MAX: usize = 1 << 20;

pub(super) struct Texts {
    is_text: bool,
    /// Arrow's, into `blocks`. That of NULL is a placeholder, which has no slot.
    views: Vec<u128>,
    hashes: Vec<u32>,
    blocks: Vec<Vec<u8>>,
    block_bytes: usize,
    null: Option<u32>,
    /// A string's number plus one, or zero. The bits that no number needs are those of its hash. Collisions are settled
    /// by linear probing.
    slots: Vec<u32>,
}

impl Texts {
    pub fn holds(kind: &DataType) -> bool {
        matches!(kind, DataType::Utf8View | DataType::BinaryView)
    }

    pub fn new(kind: &DataType) -> Texts {
        let (views, hashes, blocks, block_bytes, null) = Default::default();
        let (is_text, slots) = (*kind == DataType::Utf8View, vec![0; SLOTS_MIN]);
        Texts { is_text, views, hashes, blocks, block_bytes, null, slots }
    }

    pub fn count(&self) -> usize {
        self.views.len()
    }

    pub fn bytes(&self) -> usize {
        self.views.capacity() * (size_of::<u128>() + size_of::<u32>())
            + size_of_val(&self.slots[..])
            + self.block_bytes
    }

    pub fn number(&mut self, strings: &ArrayRef) -> Vec<u32> {
        let (views, buffers): (&[u128], &[Buffer]) = match self.is_text {
            true => (strings.as_string_view().views(), strings.as_string_view().data_buffers()),
            false => (strings.as_binary_view().views(), strings.as_binary_view().data_buffers()),
        };
        let mut numbers = vec![0; views.len()];
        let Some(nulls) = strings.nulls().filter(|nulls| nulls.null_count() > 0) else {
            self.number_rows(0..views.len(), views, buffers, &mut numbers);
            return numbers;
        };
        let first_null = nulls.iter().position(|is_valid| !is_valid).expect("it has one");
        self.number_rows(0..first_null, views, buffers, &mut numbers);
        let null = self.null.unwrap_or_else(|| self.push(0, 0));
        self.null = Some(null);
        numbers[first_null..].fill(null);
        self.number_rows(nulls.valid_indices().skip(first_null), views, buffers, &mut numbers);
        numbers
    }

    fn number_rows(
        &mut self,
        mut rows: impl Iterator<Item = usize>,
        views: &[u128],
        buffers: &[Buffer],
        numbers: &mut [u32],
    ) {
        let (seed, mut together) = (seed(), [(0, 0); ROWS_TOGETHER]);
        loop {
            let (mut count, mut fetched) = (0, 0);
            for (own, row) in together.iter_mut().zip(&mut rows) {
                *own = (row, hash(seed, views[row], buffers));
                count += 1;
            }
            together[..count]
                .iter()
                .for_each(|(_, hash)| fetched |= self.slots[*hash as usize & (self.slots.len() - 1)]);
            std::hint::black_box(fetched);
            for &(row, hash) in &together[..count] {
                numbers[row] = self.find_or_insert(views[row], hash, buffers);
            }
            if count < ROWS_TOGETHER {
                return;
            }
        }
    }

    #[inline(always)]
    fn find_or_insert(&mut self, view: u128, hash: u32, buffers: &[Buffer]) -> u32 {
        let mask = self.slots.len().wrapping_sub(1) as u32;
        let (mut slot, tag) = (hash & mask, hash & !mask);
        while let tagged @ 1.. = self.slots[slot as usize] {
            let number = (tagged ^ tag).wrapping_sub(1);
            if number < mask {
                let own = self.views[number as usize];
                let is_same = match is_long(view) {
                    true => {
                        own as u64 == view as u64 && same_bytes(long(own, &self.blocks), long(view, buffers))
                    }
                    false => own == view,
                };
                if is_same {
                    return number;
                }
            }
            slot = slot.wrapping_add(1) & mask;
        }
        let view = if is_long(view) { self.copy(view, long(view, buffers)) } else { view };
        let number = self.push(view, hash);
        self.slots[slot as usize] = tag | (number + 1);
        if 3 * self.views.len() > self.slots.len() {
            self.grow();
        }
        number
    }

    fn push(&mut self, view: u128, hash: u32) -> u32 {
        self.views.push(view);
        self.hashes.push(hash);
        (self.views.len() - 1) as u32
    }

    /// Returns the view of the copy.
    fn copy(&mut self, view: u128, string: &[u8]) -> u128 {
        if self.blocks.last().is_none_or(|last| last.capacity() - last.len() < string.len()) {
            let bytes = (self.block_bytes / 2).clamp(BLOCK_BYTES_MIN, BLOCK_BYTES_MAX).max(string.len());
            self.blocks.push(Vec::with_capacity(bytes));
            self.block_bytes += bytes;
        }
        let last = self.blocks.len() - 1;
        let start = self.blocks[last].len();
        self.blocks[last].extend_from_slice(string);
        u128::from(view as u64) | (last as u128) << 64 | (start as u128) << 96
    }

    #[cold]
    fn grow(&mut self) {
        let count = self.slots.len() * if self.slots.len() < 1 << 16 { 4 } else { 2 };
        let mask = u32::try_from(count - 1).expect("no query has the memory for 2^30 strings");
        self.slots = vec![0; count];
        for (number, hash) in (0..).zip(&self.hashes).filter(|(number, _)| Some(*number) != self.null) {
            let mut slot = hash & mask;
            while self.slots[slot as usize] != 0 {
                slot = slot.wrapping_add(1) & mask;
            }
            self.slots[slot as usize] = hash & !mask | (number + 1);
        }
    }

    /// Unchecked, since to check the UTF-8 again takes a third as long as to number it.
    #[allow(unsafe_code)]
    pub fn into_array(self) -> ArrayRef {
        let nulls = (self.null).map(|null| {
            BooleanBuffer::collect_bool(self.views.len(), |number| number != null as usize).into()
        });
        let (views, blocks) =
            (self.views.into(), Vec::from_iter(self.blocks.into_iter().map(Buffer::from_vec)));
        // SAFETY: each view is zero, or came from an array of this type. `copy` has pointed the long ones at their bytes.
        unsafe {
            match self.is_text {
                true => Arc::new(StringViewArray::new_unchecked(views, blocks, nulls)),
                false => Arc::new(BinaryViewArray::new_unchecked(views, blocks, nulls)),
            }
        }
    }
}

#[inline(always)]
fn is_long(view: u128) -> bool {
    view as u32 > MAX_INLINE_VIEW_LEN
}

#[inline(always)]
fn long(view: u128, blocks: &[impl std::ops::Deref<Target = [u8]>]) -> &[u8] {
    &blocks[(view >> 64) as u32 as usize][(view >> 96) as usize..][..view as u32 as usize]
}

/// Both factors of each product have the seed in them, so that nobody can choose strings that make one zero.
#[inline(always)]
fn hash(seed: u64, view: u128, buffers: &[Buffer]) -> u32 {
    let absorb = |hash: u64, low: u64, high: u64| {
        let product = u128::from(low ^ seed).wrapping_mul((high ^ hash ^ seed.rotate_left(29)).into());
        product as u64 ^ (product >> 64) as u64
    };
    let hash = if is_long(view) {
        let bytes = long(view, buffers);
        let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes follow"));
        let (mut hash, mut at, last) = (view as u64, 0, bytes.len().saturating_sub(16));
        while at < last {
            (hash, at) = (absorb(hash, word(at), word(at.wrapping_add(8))), at.wrapping_add(16));
        }
        absorb(hash, word(last), word(bytes.len().wrapping_sub(8)))
    } else {
        absorb(0, view as u64, (view >> 64) as u64)
    };
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

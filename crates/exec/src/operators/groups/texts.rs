//! A hash table that numbers strings, of text or of bytes, and keeps one copy of each.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::datatypes::DataType;
use berth_columns::{bits, prefetch};
use berth_types::hash::seed;
use berth_types::same_bytes;

const SLOTS_MIN: usize = 64;
/// A table up to this size is kept nearly empty. A larger one spares memory.
const SMALL_SLOTS_MAX: usize = 1 << 16;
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
        let (mut numbers, mut hashes) = (vec![0; views.len()], [0; ROWS_TOGETHER]);
        let valid = strings.nulls().map(|nulls| bits::words(nulls.inner()));
        let long = bits::words(&bits::test(views, is_long));
        let together = views.chunks(ROWS_TOGETHER).zip(numbers.chunks_mut(ROWS_TOGETHER));
        for (at, (views, numbers)) in together.enumerate() {
            let valid = valid.as_ref().map_or(u64::MAX >> (ROWS_TOGETHER - views.len()), |words| words[at]);
            let (long, short, seed) = (valid & long[at], valid & !long[at], seed());
            // Short and long strings go apart, since a branch between them would be mispredicted.
            for row in rows_in(short).chain(rows_in(long)) {
                hashes[row] = hash(seed, views[row], buffers);
                prefetch(
                    self.slots.as_ptr().wrapping_add(hashes[row] as usize & self.slots.len().wrapping_sub(1)),
                );
            }
            let mut missed =
                if self.null.is_none() { !valid & u64::MAX >> (ROWS_TOGETHER - views.len()) } else { 0 };
            for row in rows_in(short) {
                let (number, own) = self.in_first_slot(hashes[row]);
                (numbers[row], missed) = (number, missed | u64::from(own != Some(views[row])) << row);
            }
            for row in rows_in(long) {
                let (number, own) = self.in_first_slot(hashes[row]);
                let is_same = own.is_some_and(|own| self.is_same(own, views[row], buffers));
                (numbers[row], missed) = (number, missed | u64::from(!is_same) << row);
            }
            for row in rows_in(missed) {
                numbers[row] = match valid >> row & 1 {
                    0 => self.number_null(),
                    _ => self.find_or_insert(views[row], hashes[row], buffers),
                };
            }
        }
        if let Some((nulls, null)) = strings.nulls().zip(self.null) {
            bits::fill_others(&mut numbers, nulls.inner(), null);
        }
        numbers
    }

    fn number_null(&mut self) -> u32 {
        let null = self.null.unwrap_or_else(|| self.push(0, 0));
        *self.null.insert(null)
    }

    /// The number and the view of a string that has this hash, if the first slot to look in has one.
    #[inline(always)]
    fn in_first_slot(&self, hash: u32) -> (u32, Option<u128>) {
        let mask = self.slots.len().wrapping_sub(1) as u32;
        let tagged = self.slots[(hash & mask) as usize];
        let number = select_unpredictable((tagged ^ hash) <= mask, tagged & mask, 0).wrapping_sub(1);
        (number, self.views.get(number as usize).copied())
    }

    #[inline(always)]
    fn is_same(&self, own: u128, view: u128, buffers: &[Buffer]) -> bool {
        match is_long(view) {
            true => own as u64 == view as u64 && same_bytes(long(own, &self.blocks), long(view, buffers)),
            false => own == view,
        }
    }

    #[inline(always)]
    fn find_or_insert(&mut self, view: u128, hash: u32, buffers: &[Buffer]) -> u32 {
        let mask = self.slots.len().wrapping_sub(1) as u32;
        let (mut slot, tag) = (hash & mask, hash & !mask);
        while let tagged @ 1.. = self.slots[slot as usize] {
            let number = (tagged ^ tag).wrapping_sub(1);
            if number < mask && self.is_same(self.views[number as usize], view, buffers) {
                return number;
            }
            slot = slot.wrapping_add(1) & mask;
        }
        let view = if is_long(view) { self.copy(view, long(view, buffers)) } else { view };
        let number = self.push(view, hash);
        self.slots[slot as usize] = tag | (number + 1);
        if self.views.len() * if self.slots.len() <= SMALL_SLOTS_MAX { 8 } else { 2 } > self.slots.len() {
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
        let count = self.slots.len() * if self.slots.len() < SMALL_SLOTS_MAX { 4 } else { 2 };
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
fn rows_in(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let row = (word != 0).then_some(word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        row
    })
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

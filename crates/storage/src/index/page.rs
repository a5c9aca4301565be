//! A page of a [run](super::run): ascending numbers, in Elias and Fano's code.
//!
//! ```text
//! | first high part | count | each number's low three bytes | a one for each number, and a zero for each rise of the high part | checksum |
//! ```

pub(super) const PAGE_BYTES: usize = 4096;
const HEAD_BYTES: usize = size_of::<u64>() + size_of::<u16>();
const BODY_BYTES: usize = PAGE_BYTES - HEAD_BYTES - size_of::<u32>();
const LOW_BYTES: usize = 3;
pub(super) const LOW_BITS: u32 = 8 * LOW_BYTES as u32;

/// It has passed its checksum.
pub(super) struct Page<'a> {
    first_high: u64,
    lows: &'a [[u8; LOW_BYTES]],
    rises: &'a [[u8; 8]],
}

#[derive(Default)]
pub(super) struct PageWriter {
    first_high: u64,
    lows: Vec<[u8; LOW_BYTES]>,
    rises: Vec<u64>,
}

impl<'a> Page<'a> {
    /// None unless `bytes` were written with this `salt`.
    pub fn checked(bytes: &'a [u8], salt: u32) -> Option<Page<'a>> {
        let (bytes, stored) = bytes.split_last_chunk()?;
        (checksum(bytes, salt) == *stored).then_some(())?;
        let (first_high, bytes) = bytes.split_first_chunk()?;
        let (count, bytes) = bytes.split_first_chunk().filter(|(count, _)| **count != [0; 2])?;
        let (lows, rises) = bytes.split_at_checked(LOW_BYTES * usize::from(u16::from_le_bytes(*count)))?;
        Some(Page {
            first_high: u64::from_le_bytes(*first_high),
            lows: lows.as_chunks().0,
            rises: rises.as_chunks().0,
        })
    }

    /// Gives its numbers from `least` to `greatest`, in order.
    #[inline]
    pub fn each_between(&self, least: u64, greatest: u64, mut give: impl FnMut(u64)) {
        let mut index = 0;
        for (word_index, word) in self.rises.iter().enumerate() {
            let mut word = u64::from_le_bytes(*word);
            let high_at =
                |bit: u32, index: usize| self.first_high + (64 * word_index + bit as usize - index) as u64;
            let after = index + word.count_ones() as usize;
            if high_at(64, after) < least >> LOW_BITS {
                index = after;
                continue;
            }
            while word != 0 {
                let [a, b, c] = self.lows[index];
                let low = u64::from(u32::from_le_bytes([a, b, c, 0]));
                match high_at(word.trailing_zeros(), index) << LOW_BITS | low {
                    number if number > greatest => return,
                    number if number >= least => give(number),
                    _ => {}
                }
                (word, index) = (word & (word - 1), index + 1);
            }
        }
    }
}

impl PageWriter {
    pub fn is_empty(&self) -> bool {
        self.lows.is_empty()
    }

    /// Says whether there was room, as there is in an empty page.
    #[inline]
    pub fn push(&mut self, number: u64) -> bool {
        if self.is_empty() {
            self.first_high = number >> LOW_BITS;
        }
        let bit = ((number >> LOW_BITS) - self.first_high) as usize + self.lows.len();
        if LOW_BYTES * (self.lows.len() + 1) + 8 * (bit / 64 + 1) > BODY_BYTES {
            return false;
        }
        let [a, b, c, ..] = number.to_le_bytes();
        self.lows.push([a, b, c]);
        self.rises.resize(bit / 64 + 1, 0);
        self.rises[bit / 64] |= 1 << (bit % 64);
        true
    }

    /// Leaves it empty.
    pub fn take(&mut self, salt: u32) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(PAGE_BYTES);
        bytes.extend(self.first_high.to_le_bytes());
        bytes.extend((self.lows.len() as u16).to_le_bytes());
        bytes.extend(self.lows.drain(..).as_slice().as_flattened());
        bytes.extend(self.rises.drain(..).flat_map(u64::to_le_bytes));
        bytes.resize(HEAD_BYTES + BODY_BYTES, 0);
        bytes.extend(checksum(&bytes, salt));
        bytes
    }
}

fn checksum(bytes: &[u8], salt: u32) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn a_page_gives_exactly_the_numbers_of_any_range() {
        for gap_bits in 0..45 {
            let (mut writer, mut numbers, mut next) = (PageWriter::default(), Vec::new(), mix(gap_bits) >> 8);
            while writer.push(next) {
                numbers.push(next);
                next += 1 + mix(next) % (1 << gap_bits);
            }
            let bytes = writer.take(7);
            assert!(bytes.len() == PAGE_BYTES && Page::checked(&bytes, 8).is_none());
            let page = Page::checked(&bytes, 7).unwrap();
            for &number in &numbers {
                let far = mix(number) % (4 << gap_bits);
                for range in [number..=number, number + 1..=number + far, number - far..=number - 1] {
                    let mut found = Vec::new();
                    page.each_between(*range.start(), *range.end(), |number| found.push(number));
                    assert!(found.iter().eq(numbers.iter().filter(|number| range.contains(number))));
                }
            }
        }
    }
}

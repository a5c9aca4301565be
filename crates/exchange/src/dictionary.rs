//! Gives the few short texts of a column codes that last from one run to the next.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray, StringViewBuilder};
use berth_columns::{Coded, Column, Offsets, Width, bits, each_width, lanes};
use berth_types::hash;
use hashbrown::HashTable;

use crate::planes;

/// So that the table stays in a core's cache.
pub(crate) const ENTRIES_MAX: usize = 4096;
/// A column whose first texts all differ is taken for one of names or ids.
const UNREPEATED_MAX: usize = 128;
/// So a coded row is never far larger in Arrow's form.
const ENTRY_BYTES_MAX: usize = 128;
/// What an entry takes beside its text: its place in the table and the lists, and in the array.
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// So many are translated in vectors, and again one by one if any has a new entry.
const PIECE_ROWS: usize = 1024;
const UNKNOWN: u16 = u16::MAX;

#[derive(Default)]
pub(crate) struct Dictionary {
    table: HashTable<u16>,
    /// The view of each entry, without the place of a long one's text.
    keys: Vec<u128>,
    /// Where each entry ends in `text`.
    ends: Vec<usize>,
    text: Vec<u8>,
    /// The entries as they were when last asked for.
    array: Option<ArrayRef>,
    /// The last other dictionary that came, and our codes for those of its entries that rows have had.
    translation: Option<(ArrayRef, Vec<u16>)>,
    is_closed: bool,
}

impl Dictionary {
    /// The codes of all `parts`, one after another, in which a NULL has any. From the first text for which there is no
    /// room, it is always `None`. New entries are taken from `room_bytes`. A coded part has [`ENTRIES_MAX`] at most.
    pub fn codes(&mut self, parts: &[&Column], room_bytes: &mut usize) -> Option<Offsets> {
        if self.is_closed {
            return None;
        }
        let mut codes = vec![0; parts.iter().map(|part| part.rows()).sum()];
        let added = parts.iter().try_fold(&mut codes[..], |rest, part| {
            let (own, rest) = rest.split_at_mut(part.rows());
            match part {
                Column::Coded(coded) => self.translate(coded, own, room_bytes)?,
                other => self.look_up(other.to_arrow().as_string_view(), own, room_bytes)?,
            }
            Some(rest)
        });
        if added.is_none() {
            self.close();
            return None;
        }
        if self.array.as_ref().map_or(0, |array| array.len()) < self.keys.len() {
            self.array = Some(self.to_array());
        }
        let (codes, count) = (Offsets::from(codes), self.array.as_ref()?.len());
        Some(if count <= 0x100 { codes.map(|code| code as u8).into() } else { codes })
    }

    /// It gives no more codes, and keeps only its entries.
    pub fn close(&mut self) {
        *self = Dictionary { array: self.array.take(), is_closed: true, ..Dictionary::default() };
    }

    /// It has an entry for every code that was ever given.
    pub fn entries(&self) -> Option<&ArrayRef> {
        self.array.as_ref()
    }

    fn translate(&mut self, coded: &Coded, codes: &mut [u16], room_bytes: &mut usize) -> Option<()> {
        let known = self.translation.take().filter(|(entries, _)| Arc::ptr_eq(entries, &coded.entries));
        let (entries, mut ours) =
            known.unwrap_or_else(|| (coded.entries.clone(), vec![UNKNOWN; coded.entries.len()]));
        let texts = entries.as_string_view();
        for (piece, codes) in codes.chunks_mut(PIECE_ROWS).enumerate() {
            let theirs = coded.codes.slice(piece * PIECE_ROWS, codes.len());
            theirs.update(codes, |_, code| code as u16);
            lanes::look_up(codes, &ours);
            if planes::ends(codes)[1] < UNKNOWN {
                continue;
            }
            each_width!(&theirs, theirs => for (code, theirs) in codes.iter_mut().zip(theirs) {
                let at = theirs.wide() as usize;
                if ours[at] == UNKNOWN {
                    ours[at] = if texts.is_null(at) { 0 } else { self.code(texts, at, room_bytes)? };
                }
                *code = ours[at];
            });
        }
        self.translation = Some((entries, ours));
        Some(())
    }

    fn look_up(&mut self, texts: &StringViewArray, codes: &mut [u16], room_bytes: &mut usize) -> Option<()> {
        let are_first = self.keys.is_empty();
        let valid = texts.nulls().map(|nulls| bits::positions(nulls.inner()));
        for at in 0..valid.as_ref().map_or(texts.len(), Vec::len) {
            if are_first && at == UNREPEATED_MAX && self.keys.len() == at {
                return None;
            }
            let row = valid.as_ref().map_or(at, |rows| rows[at] as usize);
            codes[row] = self.code(texts, row, room_bytes)?;
        }
        Some(())
    }

    #[inline(always)]
    fn code(&mut self, texts: &StringViewArray, row: usize, room_bytes: &mut usize) -> Option<u16> {
        let view = texts.views()[row];
        if view as u32 <= MAX_INLINE_VIEW_LEN
            && let Some(code) = self.table.find(hash_of_short(view), |code| self.keys[*code as usize] == view)
        {
            return Some(*code);
        }
        self.find_or_add(view, texts.value(row).as_bytes(), room_bytes)
    }

    fn find_or_add(&mut self, view: u128, text: &[u8], room_bytes: &mut usize) -> Option<u16> {
        if text.len() > ENTRY_BYTES_MAX {
            return None;
        }
        let key = if text.len() <= MAX_INLINE_VIEW_LEN as usize { view } else { u128::from(view as u64) };
        let Dictionary { table, keys, ends, text: all, .. } = self;
        let hash = hash_of(key, text);
        if let Some(code) =
            table.find(hash, |code| keys[*code as usize] == key && entry(ends, all, *code) == text)
        {
            return Some(*code);
        }
        let code = (keys.len() < ENTRIES_MAX).then_some(keys.len() as u16)?;
        *room_bytes = room_bytes.checked_sub(ENTRY_OVERHEAD_BYTES + 2 * text.len())?;
        all.extend_from_slice(text);
        ends.push(all.len());
        keys.push(key);
        table.insert_unique(hash, code, |code| hash_of(keys[*code as usize], entry(ends, all, *code)));
        Some(code)
    }

    fn to_array(&self) -> ArrayRef {
        let text = str::from_utf8(&self.text).expect("each entry is text");
        let mut array =
            StringViewBuilder::with_capacity(self.keys.len()).with_fixed_block_size(text.len().max(1) as u32);
        self.ends.iter().fold(0, |start, end| {
            array.append_value(&text[start..*end]);
            *end
        });
        Arc::new(array.finish())
    }
}

fn entry<'a>(ends: &[usize], text: &'a [u8], code: u16) -> &'a [u8] {
    let code = usize::from(code);
    &text[code.checked_sub(1).map_or(0, |before| ends[before])..ends[code]]
}

fn hash_of(key: u128, text: &[u8]) -> u64 {
    match text.len() <= MAX_INLINE_VIEW_LEN as usize {
        true => hash_of_short(key),
        false => hash::mix(hash::bytes(text) ^ hash::seed()),
    }
}

#[inline(always)]
fn hash_of_short(view: u128) -> u64 {
    hash::mix(
        ((view >> 64) as u64 ^ hash::seed()).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
            ^ view as u64,
    )
}

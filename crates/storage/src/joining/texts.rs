//! Text from row groups that each have a dictionary of their own, or none.
//!
//! While a scan has met only a few texts, each is kept once, and for the whole scan. After that, each chunk gets the
//! entries of its row groups end to end.

use std::mem::take;

use arrow::array::{ArrayRef, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{Buffer, NullBuffer};
use berth_columns::{Ahead, Coded, Column, lanes};
use berth_types::{same_bytes, text_hash};

use crate::decoded::{Offsets, each_width, entry, long_string, own_view};
use crate::gather::{copy_strings, push_text, text, widen};
use crate::taken::Taken;

const FEW_ENTRIES_MAX: usize = 255;
const FEW_BYTES_MAX: usize = 16 << 10;
const SLOTS: usize = 512;

/// Of a row group: codes if it has a dictionary, views, and their long strings.
type Stored<'a> = (Option<&'a Offsets>, &'a [u128], &'a [u8]);

#[derive(Default)]
pub(super) struct Texts {
    entries: Vec<u128>,
    data: Vec<u8>,
    codes: Codes,
}

enum Codes {
    Few {
        codes: Vec<u8>,
        /// By a hash of each entry: its code plus one.
        slots: Box<[u8; SLOTS]>,
        /// The entries, as the last chunk had them.
        given: Option<ArrayRef>,
    },
    Many(Vec<u16>),
}

impl Default for Codes {
    fn default() -> Codes {
        Codes::Few { codes: Vec::new(), slots: Box::new([0; SLOTS]), given: None }
    }
}

impl Texts {
    pub fn are_few(entries: usize, long_bytes: usize) -> bool {
        entries <= FEW_ENTRIES_MAX && long_bytes <= FEW_BYTES_MAX
    }

    pub fn text_bytes(&self) -> usize {
        self.data.len()
    }

    pub fn push(&mut self, stored: Stored, (rows, ahead): (&Taken, Ahead), rows_hint: usize) {
        if let Codes::Few { codes, .. } = &self.codes {
            let rows_before = codes.len();
            match (self.push_among_few(stored, (rows, ahead), rows_hint), &self.codes) {
                (None, Codes::Few { codes, .. }) => {
                    self.codes = Codes::Many(codes[..rows_before].iter().copied().map(u16::from).collect())
                }
                _ => return,
            }
        }
        let (Texts { entries, data, codes: Codes::Many(out) }, (codes, views, own)) = (self, stored) else {
            unreachable!("they are many")
        };
        let first = entries.len() as u16;
        out.reserve(rows_hint.saturating_sub(out.len()));
        match codes.filter(|_| views.len() <= rows.len()) {
            Some(codes) => {
                entries.extend_from_slice(views);
                copy_strings(&mut entries[first.into()..], own, data);
                each_width!(codes, all => out.extend(rows.values(all).iter().map(move |code| first.wrapping_add(entry(*code) as u16))))
            }
            None => {
                push_text(stored, &rows.listed(&mut Vec::new()), entries, data);
                out.extend(first..entries.len() as u16)
            }
        }
    }

    /// `None` if they turn out to be too many.
    fn push_among_few(
        &mut self,
        (codes, views, own): Stored,
        (rows, ahead): (&Taken, Ahead),
        rows_hint: usize,
    ) -> Option<()> {
        let Texts { entries, data, codes: Codes::Few { codes: out, slots, .. } } = self else { return None };
        let mut are_many = false;
        let mut code_of = |view: u128| {
            let is_long = view as u32 > MAX_INLINE_VIEW_LEN;
            let mut slot = text_hash(view, || long_string(view, own)) as usize % SLOTS;
            while let Some(code) = slots[slot].checked_sub(1) {
                let is_same = match entries[usize::from(code)] {
                    known if is_long => {
                        known as u64 == view as u64
                            && same_bytes(long_string(known, data), long_string(view, own))
                    }
                    known => known == view,
                };
                if is_same {
                    return code;
                }
                slot = (slot + 1) % SLOTS;
            }
            are_many |= !Texts::are_few(entries.len() + 1, data.len() + view as u32 as usize);
            if !are_many {
                entries.push(own_view(view, |view| long_string(view, own), data));
                slots[slot] = entries.len() as u8;
            }
            slots[slot].wrapping_sub(1)
        };
        out.reserve(rows_hint.saturating_sub(out.len()));
        match codes {
            Some(Offsets::U8(codes)) if views.len() <= rows.len().min(FEW_ENTRIES_MAX) => {
                let mut places = [0; FEW_ENTRIES_MAX];
                places.iter_mut().zip(views).for_each(|(place, view)| *place = code_of(*view));
                lanes::look_up(rows.append(codes, out, ahead), &places[..views.len()]);
            }
            Some(codes) => each_width!(codes, all => {
                widen(out, all, &rows.listed(&mut Vec::new()), |code| code_of(views[entry(code)]))
            }),
            None => widen(out, views, &rows.listed(&mut Vec::new()), code_of),
        }
        (!are_many).then_some(())
    }

    pub fn finish(&mut self, nulls: Option<NullBuffer>) -> Column {
        let Texts { entries, data, codes } = self;
        match codes {
            Codes::Few { codes, given, .. } => {
                given.take_if(|given| given.len() < entries.len());
                let new = || text(Buffer::from_vec(entries.clone()), Buffer::from_vec(data.clone()), None);
                codes.shrink_to(2 * codes.len());
                Column::Coded(Coded {
                    codes: take(codes).into(),
                    entries: given.get_or_insert_with(new).clone(),
                    nulls,
                })
            }
            Codes::Many(codes) => {
                let (mut codes, entries, data) = (take(codes), take(entries), Buffer::from_vec(take(data)));
                if 4 * entries.len() > 3 * codes.len() {
                    let views = Vec::from_iter(codes.iter().map(|code| entries[entry(*code)]));
                    return Column::Plain(text(Buffer::from_vec(views), data, nulls));
                }
                codes.shrink_to(2 * codes.len());
                Column::Coded(Coded {
                    codes: codes.into(),
                    entries: text(Buffer::from_vec(entries), data, None),
                    nulls,
                })
            }
        }
    }
}

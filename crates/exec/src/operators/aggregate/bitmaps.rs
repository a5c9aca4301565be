//! Each group's distinct integers as a bitmap of that group's own range (journal/groups-by-id.md).
//!
//! Ids lie close together, and those of one day or month closer still. To set a bit takes a tenth of the time that
//! [lists](Sets) take for a value. Values for which there is no room yet go to those.

use berth_columns::{Numbers, Width, bits, each_width};
use berth_sql::functions::aggregate::sets::Sets;
use datafusion::error::Result;

const GROUPS_MAX: usize = 4096;
const BYTES_MAX: usize = 32 << 20;
/// Each row earns what it would take in a list, so that a few rows never pay for the clearing of a large bitmap.
const FIRST_BYTES: usize = 64 << 10;
const BYTES_FOR_EACH_ROW: usize = 8;

#[derive(Default)]
pub(super) struct Bitmaps {
    groups: Vec<Bitmap>,
    /// Of all groups together.
    words: usize,
    values: usize,
    rows_seen: usize,
}

#[derive(Default, Clone)]
struct Bitmap {
    /// A value's word has the number of its upper bits.
    first: i64,
    words: Vec<u64>,
}

impl Bitmaps {
    /// With the list that they may be given as.
    pub fn bytes(&self) -> usize {
        (self.words + self.values) * size_of::<u64>() + self.groups.capacity() * size_of::<Bitmap>()
    }

    /// Whether lists would take less.
    pub fn are_sparse(&self) -> bool {
        self.words > self.values
    }

    /// Adds the values of `rows`, or of all, to their `groups`, of which there are `count`. Returns the rows that it has
    /// no room for yet, or `None` if it never will have.
    pub fn add(
        &mut self,
        values: &Numbers,
        rows: Option<&[u32]>,
        groups: &[u32],
        count: usize,
    ) -> Option<Vec<u32>> {
        (count <= GROUPS_MAX).then_some(())?;
        self.groups.resize(count, Bitmap::default());
        self.rows_seen += rows.map_or(groups.len(), <[u32]>::len);
        let base = values.base;
        each_width!(&values.offsets, offsets => {
            let value = move |offset| base.wrapping_add_unsigned(Width::wide(offset));
            let at = |row: &u32| (*row, value(offsets[*row as usize]), groups[*row as usize]);
            let outside = match rows {
                Some(rows) => self.mark(rows.iter().map(at)),
                None => self.mark((0..groups.len() as u32).zip(offsets).zip(groups).map(|((row, it), group)| (row, value(*it), *group))),
            };
            match !outside.is_empty() && self.make_room(outside.iter().map(at))? {
                true => Some(self.mark(outside.iter().map(at))),
                false => Some(outside),
            }
        })
    }

    /// Takes in those of `sets` that lie in its ranges. Returns the others, and how many of those each of `count` groups has.
    fn absorb(&mut self, sets: &mut Sets<i64>, count: usize) -> Result<(Vec<i64>, Vec<u32>)> {
        let (mut values, mut sizes) = sets.take(count)?;
        if self.words > 0 {
            let (mut start, mut kept) = (0, 0);
            self.groups.resize(count, Bitmap::default());
            for (size, bitmap) in sizes.iter_mut().zip(&mut self.groups) {
                let (end, kept_before) = (start + *size as usize, kept);
                for at in start..end {
                    values[kept] = values[at];
                    kept += usize::from(bitmap.set(values[at]).is_none());
                }
                (start, *size) = (end, (kept - kept_before) as u32);
            }
            values.truncate(kept);
        }
        Ok((values, sizes))
    }

    /// How many values each of `count` groups has, here and in `sets` together.
    pub fn into_sizes(mut self, sets: &mut Sets<i64>, count: usize) -> Result<Vec<u32>> {
        let (_, mut sizes) = self.absorb(sets, count)?;
        sizes
            .iter_mut()
            .zip(&self.groups)
            .for_each(|(size, own)| *size += bits::count_ones(&own.words) as u32);
        Ok(sizes)
    }

    /// The same, after those values, group after group.
    pub fn into_lists(mut self, sets: &mut Sets<i64>, count: usize) -> Result<(Vec<i64>, Vec<u32>)> {
        let (others, mut sizes) = self.absorb(sets, count)?;
        if self.words == 0 {
            return Ok((others, sizes));
        }
        let (mut all, mut others) = (Vec::with_capacity(self.values + others.len()), &others[..]);
        for (size, own) in sizes.iter_mut().zip(&self.groups) {
            let start = all.len();
            all.extend_from_slice(others.split_off(..*size as usize).expect("each group has its values"));
            own.list(&mut all);
            *size = (all.len() - start) as u32;
        }
        Ok((all, sizes))
    }

    /// Moves all its values there.
    pub fn give_to(self, sets: &mut Sets<i64>, count: usize) -> Result<()> {
        self.groups.into_iter().zip(0..).try_for_each(|(own, group)| {
            let mut values = Vec::new();
            own.list(&mut values);
            sets.add(values.iter().copied(), std::iter::repeat_n(group, values.len()), count)
        })
    }

    /// Each of `rows` comes with its value and its group. Returns those that lie outside their groups' ranges.
    #[inline(never)]
    fn mark(&mut self, rows: impl Iterator<Item = (u32, i64, u32)>) -> Vec<u32> {
        let (groups, mut outside, mut new) = (&mut self.groups[..], Vec::new(), 0usize);
        for (row, value, group) in rows {
            match groups[group as usize].set(value) {
                Some(is_new) => new = new.wrapping_add(is_new.into()),
                None => outside.push(row),
            }
        }
        self.values += new;
        outside
    }

    /// Says whether it has. `None` if it never will.
    fn make_room(&mut self, rows: impl Iterator<Item = (u32, i64, u32)>) -> Option<bool> {
        let mut ends = vec![[i64::MAX, i64::MIN]; self.groups.len()];
        for (_, value, group) in rows {
            let [first, last] = &mut ends[group as usize];
            (*first, *last) = ((value >> 6).min(*first), (value >> 6).max(*last));
        }
        let each = ends.into_iter().enumerate().filter(|(_, [first, last])| first <= last);
        let grown = Vec::from_iter(each.map(|(group, ends)| (group, self.groups[group].grown_to(ends))));
        let more = grown.iter().map(|(group, (_, words))| words - self.groups[*group].words.len());
        let words = more.fold(self.words, usize::saturating_add);
        (words <= BYTES_MAX / size_of::<u64>()).then_some(())?;
        if words * size_of::<u64>() > FIRST_BYTES + BYTES_FOR_EACH_ROW * self.rows_seen {
            return Some(false);
        }
        for (group, (first, words)) in grown {
            let old = std::mem::replace(&mut self.groups[group], Bitmap { first, words: vec![0; words] });
            if !old.words.is_empty() {
                self.groups[group].words[(old.first - first) as usize..][..old.words.len()]
                    .copy_from_slice(&old.words);
            }
        }
        self.words = words;
        Some(true)
    }
}

impl Bitmap {
    /// Says whether it is new. `None` if it lies outside.
    #[inline(always)]
    fn set(&mut self, value: i64) -> Option<bool> {
        let (word, bit) =
            (self.words.get_mut((value >> 6).wrapping_sub(self.first) as usize)?, 1 << (value & 63));
        Some(std::mem::replace(word, *word | bit) & bit == 0)
    }

    /// Its first word and its length, once it has these two. It grows by half at least, so that it seldom has to.
    fn grown_to(&self, [first, last]: [i64; 2]) -> (i64, usize) {
        let (end, more) = (self.first + self.words.len() as i64, self.words.len() as i64 / 2);
        let (first, end) = match self.words.is_empty() {
            true => (first, last + 1),
            false => (
                if first < self.first { first.min(self.first - more) } else { self.first },
                if last >= end { (last + 1).max(end + more) } else { end },
            ),
        };
        (first, (end - first) as usize)
    }

    fn list(&self, values: &mut Vec<i64>) {
        for (at, mut word) in (self.first..).zip(self.words.iter().copied()) {
            while word != 0 {
                values.push(at << 6 | i64::from(word.trailing_zeros()));
                word &= word - 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use arrow::array::Int64Array;
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn bitmaps_and_lists_together_have_each_value_once() {
        let mut were_shared = 0;
        for case in 0..300u64 {
            let mut drawn = case << 32;
            let mut draw = |below: u64| {
                drawn += 1;
                mix(drawn) % below
            };
            let (count, span) = ([1, 3, 40][draw(3) as usize], [5, 3000, 40_000, 900_000][draw(4) as usize]);
            let (mut start, drift) =
                ([0, -70, i64::MIN, i64::MAX - 50_000][draw(4) as usize], draw(3) as i64 - 1);
            let (mut bitmaps, mut sets, mut expected) =
                (Some(Bitmaps::default()), Sets::default(), BTreeSet::new());
            for _ in 0..=draw(12) {
                start = start.wrapping_add(drift * draw(span) as i64);
                let groups = Vec::from_iter((0..=draw(2000)).map(|_| draw(count as u64) as u32));
                let values = Vec::from_iter(groups.iter().map(|_| start.wrapping_add_unsigned(draw(span))));
                let step = 1 + draw(2) as usize;
                let rows = Vec::from_iter((0..groups.len() as u32).step_by(step));
                expected.extend(rows.iter().map(|row| (groups[*row as usize], values[*row as usize])));
                let numbers = Numbers::of(&Int64Array::from(values.clone())).unwrap();
                let left = bitmaps
                    .as_mut()
                    .and_then(|it| it.add(&numbers, (step > 1).then_some(&rows), &groups, count));
                if left.is_none() {
                    bitmaps.take().unwrap_or_default().give_to(&mut sets, count).unwrap();
                }
                let left = left.unwrap_or(rows).into_iter().map(|row| row as usize);
                sets.add(left.clone().map(|row| values[row]), left.map(|row| groups[row]), count).unwrap();
            }
            let bitmaps = bitmaps.unwrap_or_default();
            were_shared += usize::from(bitmaps.values > 0 && bitmaps.values < expected.len());
            let twin = Bitmaps { groups: bitmaps.groups.clone(), ..bitmaps };
            let counted = twin.into_sizes(&mut sets.clone(), count).unwrap();
            let (values, sizes) = bitmaps.into_lists(&mut sets, count).unwrap();
            let groups =
                (0..).zip(&sizes).flat_map(|(group, size)| std::iter::repeat_n(group, *size as usize));
            let mut found = Vec::from_iter(groups.zip(values));
            found.sort_unstable();
            assert!(counted == sizes && found.iter().eq(&expected), "case {case}");
        }
        assert!(were_shared > 10, "{were_shared}");
    }
}

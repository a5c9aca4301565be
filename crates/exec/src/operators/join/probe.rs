//! Probes a built table with one chunk after another.
//!
//! Where a probe row needs at most one partner, as in any join with a dimension, it is [looked up](JoinTable::look_up)
//! and keeps its place. Otherwise the table's chains are walked, for a bounded number of pairs at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use berth_columns::{Chunk, Coded, Column, bits, simd};
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;
use futures::TryStreamExt;

use super::bitmaps::{Bitmaps, Members};
use super::by_key::among;
use super::columns::{BUILD, BuildRows, PROBE, Picks, of_probe};
use super::keys::Keys;
use super::ranks::Ranks;
use super::sorted::{Limits, Sorted};
use super::table::{JoinTable, Pairs, ProbeCursor, retain};
use super::{Built, Join};
use crate::bounds::repetition::test_pairs;
use crate::memory::Share;
use crate::operators::ChunkStream;
use crate::operators::streams::{BATCH_ROWS, Output};
use crate::quantum::pause;
use crate::steps::Preserved;

/// A larger dictionary's links would have to be reserved.
const LINKED_ENTRIES_MAX: usize = 64 << 10;

pub(super) struct Prober<'a> {
    join: &'a Join,
    /// No other run has it, if the build side is preserved.
    built: Arc<Built>,
    /// For each build row, if that side is preserved.
    has_match: Vec<bool>,
    sorted: Option<Sorted<'a>>,
    dictionary: Option<Dictionary>,
    ranks: Option<Ranks>,
    /// For those, until they are made or found not to fit: how many more lookups it takes for them to pay.
    lookups_left: Option<usize>,
    share: Share,
}

/// That of the last chunk's key.
struct Dictionary {
    entries: ArrayRef,
    rows_seen: usize,
    /// Of each entry and then of NULL, once there have been as many rows.
    links: Vec<u32>,
}

/// A chunk of the probe side.
struct Probing {
    rows: Chunk,
    /// Empty if the join has no use for it. Where a semi, anti or mark join preserves its build side, it says instead
    /// that a row's search can stop.
    has_match: Vec<bool>,
}

fn mark(has_match: &mut [bool], rows: &[u32]) {
    if !has_match.is_empty() {
        rows.iter().for_each(|row| has_match[*row as usize] = true);
    }
}

impl<'a> Prober<'a> {
    pub async fn new(join: &'a Join, built: Arc<Built>, share: Share) -> Result<Prober<'a>> {
        let Built { rows: BuildRows { rows, .. }, table, .. } = &*built;
        let sorted = match &join.condition {
            Some((_, columns)) => Sorted::new(&join.bounds, columns, rows, table).await?,
            None => None,
        };
        let has_match = vec![false; if join.sides[BUILD].preserves.is_some() { rows.rows } else { 0 }];
        let lookups_left = table.sparse_digit().and_then(|it| Ranks::cost(it, rows.rows)).map(|cost| cost.0);
        Ok(Prober { join, built, has_match, sorted, dictionary: None, ranks: None, lookups_left, share })
    }

    /// Where the build side comes in parts, `in_parts` has the marks that earlier ones left on each probe chunk, and
    /// whether this is the last.
    pub async fn probe_all(
        &mut self,
        mut input: ChunkStream,
        mut in_parts: Option<(&mut Vec<BooleanBuffer>, bool)>,
        output: &Output<Chunk>,
    ) -> Result<()> {
        let (join, mut position) = (self.join, 0);
        let is_preserved = join.sides[PROBE].preserves.is_some();
        let is_only_part = in_parts.as_ref().is_none_or(|(marks, is_last)| marks.is_empty() && *is_last);
        let any_match_will_do = !join.emits_pairs && is_preserved && join.condition.is_none();
        let looks_up =
            is_only_part && (self.built.bitmaps.is_some() || self.built.table.can_look_up(any_match_will_do));
        while let Some(rows) = input.try_next().await? {
            if looks_up {
                give(output, self.look_up(&rows)?).await;
                continue;
            }
            let mut cursor = self.built.table.probe(self.keys_of(&rows)?);
            let limits = match &self.sorted {
                Some(sorted) => sorted.search(&self.built.table, &rows, &mut cursor)?,
                None => None,
            };
            let marked_rows = if is_preserved || !join.emits_pairs { rows.rows } else { 0 };
            let mut probe = Probing { rows, has_match: vec![false; marked_rows] };
            let earlier = in_parts.as_ref().and_then(|(marks, _)| marks.get(position));
            earlier
                .into_iter()
                .flat_map(BooleanBuffer::set_indices)
                .for_each(|row| probe.has_match[row] = true);
            while !cursor.is_over() {
                give(output, self.advance(&mut probe, &mut cursor, limits.as_ref())?).await;
            }
            match &mut in_parts {
                Some((marks, false)) if is_preserved && position == marks.len() => {
                    marks.push(probe.has_match.into())
                }
                Some((marks, false)) if is_preserved => marks[position] = probe.has_match.into(),
                _ => give(output, self.preserved_of_probe(&probe.rows, &probe.has_match)?).await,
            }
            position += 1;
        }
        drop(input);
        for start in (0..self.has_match.len()).step_by(BATCH_ROWS) {
            give(output, self.preserved_of_build(start..self.has_match.len().min(start + BATCH_ROWS))?).await;
        }
        Ok(())
    }

    fn keys_of(&self, rows: &Chunk) -> Result<Keys> {
        let keys = self.join.sides[PROBE].keys.iter().map(|key| rows.columns[*key].clone());
        self.built.table.keys_of(keys.collect(), rows.rows)
    }

    fn needs_no_partners(&self) -> bool {
        self.join.sides[BUILD].preserves.is_none()
            && self.join.output.sources.iter().all(|(side, _)| *side == PROBE)
    }

    /// Whether a lookup would give each of `rows` once, and do nothing else. BI tools join much that they do not read.
    fn changes_nothing(&self, rows: &Chunk) -> bool {
        let Join { sides: [_, probe], emits_pairs, condition, .. } = self.join;
        let all_match = || match probe.keys[..] {
            [key] if let Column::Numbers(keys) = &rows.columns[key] => self.built.table.has_all(keys),
            _ => false,
        };
        self.needs_no_partners()
            && if self.join.needs_match() { condition.is_none() && all_match() } else { *emits_pairs }
    }

    fn without_build(&self, rows: &Chunk, wanted: &BooleanBuffer) -> Result<Option<Chunk>> {
        let all = Picks { count: rows.rows, build: None, probe: Some((rows, None)), marks: &[] };
        Ok(self.join.output.gather(&all)?.filter(wanted)?)
    }

    /// Makes the ranks, once the lookups so far would have paid for them.
    fn count_lookups(&mut self, count: usize) {
        self.lookups_left = self.lookups_left.map(|left| left.saturating_sub(count));
        let Built { rows: BuildRows { rows, .. }, table, .. } = &*self.built;
        if self.lookups_left.take_if(|left| *left == 0).is_some()
            && let Some(digit) = table.sparse_digit()
            && Ranks::cost(digit, rows.rows).is_some_and(|(_, bytes)| self.share.fits(bytes).unwrap_or(false))
        {
            let keys = rows.columns[self.join.sides[BUILD].keys[0]].to_numbers();
            self.ranks = keys.map(|keys| Ranks::new(digit, &keys));
        }
    }

    /// All the output for these rows.
    fn look_up(&mut self, rows: &Chunk) -> Result<Option<Chunk>> {
        if self.changes_nothing(rows) {
            return self.without_build(rows, &bits::all(true, rows.rows));
        }
        if let Some(by_key) = &self.built.by_key
            && let Some(places) = by_key.places(&rows.columns[self.join.sides[PROBE].keys[0]])
            && let matched = places.nulls().filter(|_| self.join.needs_match()).cloned()
            && (self.needs_no_partners() || matched.as_ref().is_none_or(|it| 2 * it.null_count() < rows.rows))
        {
            let all = Picks {
                count: rows.rows,
                build: Some((&by_key.rows, places)),
                probe: Some((rows, None)),
                marks: &[],
            };
            let all = self.join.output.gather(&all)?;
            return Ok(if let Some(matched) = matched { all.filter(matched.inner())? } else { Some(all) });
        }
        let (join, built) = (self.join, self.built.clone());
        self.count_lookups(rows.rows);
        if let Some(ranks) = self.ranks.as_ref().filter(|_| join.condition.is_none())
            && let Column::Numbers(keys) = &rows.columns[join.sides[PROBE].keys[0]]
            && join.needs_match()
            && self.needs_no_partners()
        {
            return self.without_build(rows, &ranks.among(keys));
        }
        let keys = join.bitmaps.and_then(|[_, keys]| rows.columns[keys].to_numbers());
        let mut partners = match built.bitmaps.as_ref().map(|it| (it, keys.expect("they are integers"))) {
            Some((Bitmaps::Members(Members(set)), keys)) => {
                return self.without_build(rows, &among(set, &keys));
            }
            Some((Bitmaps::Pages(pages), keys)) => pages.partners(self.links(rows)?, &keys),
            None => self.links(rows)?,
        };
        let must_test = join.condition.is_some() && self.built.bitmaps.is_none();
        let mut matched = bits::test(&partners, |link| link != 0);
        if !must_test && join.needs_match() && self.needs_no_partners() {
            return self.without_build(rows, &matched);
        }
        simd!(for link in &mut partners {
            *link = link.saturating_sub(1);
        });
        let pairs_of = |matched: &BooleanBuffer| {
            let probe = bits::positions(matched);
            [probe.iter().map(|row| partners[*row as usize]).collect(), probe]
        };
        if must_test {
            let mut passes = vec![false; rows.rows];
            mark(&mut passes, &self.passing(rows, pairs_of(&matched))?[PROBE]);
            matched = bits::test(&passes, |passes| passes);
        }
        let count = matched.count_set_bits();
        let keeps_all = count == rows.rows || join.sides[PROBE].preserves.is_some();
        if join.emits_pairs && !keeps_all {
            if self.has_match.is_empty() && 2 * count > rows.rows {
                let partners = UInt32Array::new(partners.into(), Some(matched.clone().into()));
                let build = Some((&self.built.rows, partners));
                let all = Picks { count: rows.rows, build, probe: Some((rows, None)), marks: &[] };
                return Ok(join.output.gather(&all)?.filter(&matched)?);
            }
            let pairs = pairs_of(&matched);
            mark(&mut self.has_match, &pairs[BUILD]);
            return (count > 0).then(|| join.output.gather(&self.picks(rows, pairs))).transpose();
        }
        if count == rows.rows {
            mark(&mut self.has_match, &partners);
        } else if !self.has_match.is_empty() {
            mark(&mut self.has_match, &pairs_of(&matched)[BUILD]);
        }
        if !join.emits_pairs {
            return match join.sides[PROBE].preserves {
                Some(Preserved::Matched) => self.without_build(rows, &matched),
                Some(Preserved::Unmatched) => self.without_build(rows, &!&matched),
                Some(Preserved::AllMarked) => self.preserved_of_probe(rows, &Vec::from_iter(&matched)),
                None => Ok(None),
            };
        }
        let partners =
            UInt32Array::new(partners.into(), (count < rows.rows).then(|| NullBuffer::new(matched)));
        let build = (count > 0).then_some((&self.built.rows, partners));
        join.output
            .gather(&Picks { count: rows.rows, build, probe: Some((rows, None)), marks: &[] })
            .map(Some)
    }

    /// As [`JoinTable::look_up`], but a key that has a dictionary is looked up once for each entry.
    fn links(&mut self, rows: &Chunk) -> Result<Vec<u32>> {
        let table: &JoinTable = &self.built.table;
        let only_key = match self.join.sides[PROBE].keys[..] {
            [key] => Some(&rows.columns[key]),
            _ => None,
        };
        match only_key {
            Some(Column::Numbers(keys)) if let Some(links) = table.look_up_narrow(keys) => return Ok(links),
            Some(Column::Numbers(keys)) if let Some(ranks) = &self.ranks => return Ok(ranks.look_up(keys)),
            Some(Column::Coded(Coded { codes, entries, nulls })) if entries.len() <= LINKED_ENTRIES_MAX => {
                self.dictionary.take_if(|last| !Arc::ptr_eq(&last.entries, entries));
                let new = || Dictionary { entries: entries.clone(), rows_seen: 0, links: Vec::new() };
                let Dictionary { rows_seen, links, .. } = self.dictionary.get_or_insert_with(new);
                *rows_seen += rows.rows;
                if *rows_seen >= entries.len() {
                    if links.is_empty() {
                        let of = |keys: ArrayRef| {
                            table
                                .keys_of(vec![Column::Plain(keys.clone())], keys.len())
                                .map(|it| table.look_up(it))
                        };
                        *links = [of(entries.clone())?, of(new_null_array(entries.data_type(), 1))?].concat();
                    }
                    let (links, of_null) = (&links[..], links[entries.len()]);
                    let mut found = codes.map(move |code| links[code as usize]);
                    nulls.iter().for_each(|nulls| bits::fill_others(&mut found, nulls.inner(), of_null));
                    return Ok(found);
                }
            }
            _ => {}
        }
        Ok(table.look_up(self.keys_of(rows)?))
    }

    fn picks<'b>(&'b self, rows: &'b Chunk, [build, probe]: Pairs) -> Picks<'b> {
        let (count, build) = (build.len(), Some((&self.built.rows, build.into())));
        Picks { count, build, probe: of_probe(rows, probe), marks: &[] }
    }

    /// Those that pass the join's condition.
    fn passing(&self, rows: &Chunk, mut pairs: Pairs) -> Result<Pairs> {
        if let Some((condition, columns)) = self.join.condition.as_ref().filter(|_| !pairs[BUILD].is_empty())
        {
            let tested = columns.gather(&self.picks(rows, pairs.clone()))?.to_batch(&columns.schema)?;
            let passes = test_pairs(condition.as_ref(), &tested)?;
            if passes.data_type().is_null() {
                return Ok(Pairs::default());
            }
            let passes = as_boolean_array(&passes)?;
            retain(&mut pairs, |pair, _, _| passes.is_valid(pair) && passes.value(pair));
        }
        Ok(pairs)
    }

    /// A bounded amount of work on the chunk that is being probed.
    fn advance(
        &mut self,
        probe: &mut Probing,
        cursor: &mut ProbeCursor,
        limits: Option<&Limits>,
    ) -> Result<Option<Chunk>> {
        let join = self.join;
        let only_marks_build = !join.emits_pairs && join.sides[BUILD].preserves.is_some();
        let pairs = match only_marks_build && join.condition.is_some() {
            _ if let Some((sorted, limits)) = self.sorted.as_mut().zip(limits) => {
                let done = if only_marks_build { &self.has_match[..] } else { &[] };
                sorted.advance((&self.built.table, done), (cursor, limits), join.pairs_max)
            }
            true => {
                let built = Arc::get_mut(&mut self.built).expect("a preserved side is not shared");
                built.table.advance_past(&self.has_match, cursor, join.pairs_max)
            }
            false => self.built.table.advance(cursor, join.pairs_max),
        };
        let pairs = self.passing(&probe.rows, pairs)?;
        if join.emits_pairs {
            mark(&mut self.has_match, &pairs[BUILD]);
            mark(&mut probe.has_match, &pairs[PROBE]);
            let has_any = !pairs[BUILD].is_empty();
            return has_any.then(|| join.output.gather(&self.picks(&probe.rows, pairs))).transpose();
        }
        // A semi or anti join need not find every pair, of which a repeated key has very many.
        if !only_marks_build {
            mark(&mut probe.has_match, &pairs[PROBE]);
        } else if join.condition.is_some() {
            mark(&mut self.has_match, &pairs[BUILD]);
            return Ok(None);
        } else {
            // A probe row that finds a marked build row can stop: an earlier one with its key marks them all.
            let (has_match, is_done) = (&mut self.has_match[..], &mut probe.has_match[..]);
            for (build_row, probe_row) in pairs[BUILD].iter().zip(&pairs[PROBE]) {
                is_done[*probe_row as usize] |= std::mem::replace(&mut has_match[*build_row as usize], true);
            }
        }
        cursor.retire(&probe.has_match);
        Ok(None)
    }

    fn preserved_of_probe(&self, rows: &Chunk, marks: &[bool]) -> Result<Option<Chunk>> {
        let Some(picked) = preserved(self.join.sides[PROBE].preserves, marks) else { return Ok(None) };
        let picks = Picks { count: picked.len(), build: None, probe: of_probe(rows, picked), marks };
        self.join.output.gather(&picks).map(Some)
    }

    fn preserved_of_build(&self, range: Range<usize>) -> Result<Option<Chunk>> {
        let marks = &self.has_match[range.clone()];
        let Some(mut picked) = preserved(self.join.sides[BUILD].preserves, marks) else { return Ok(None) };
        picked.iter_mut().for_each(|row| *row += range.start as u32);
        let (count, build) = (picked.len(), Some((&self.built.rows, picked.into())));
        self.join.output.gather(&Picks { count, build, probe: None, marks }).map(Some)
    }
}

/// The positions of the rows that are `wanted`, if there are any.
fn preserved(wanted: Option<Preserved>, has_match: &[bool]) -> Option<Vec<u32>> {
    let (is_all, wanted) = (wanted? == Preserved::AllMarked, wanted? == Preserved::Matched);
    let rows = bits::positions(&bits::test(has_match, move |has_match| is_all | (has_match == wanted)));
    (!rows.is_empty()).then_some(rows)
}

async fn give(output: &Output<Chunk>, rows: Option<Chunk>) {
    match rows {
        Some(rows) => output.give(rows).await,
        None => pause().await,
    }
}

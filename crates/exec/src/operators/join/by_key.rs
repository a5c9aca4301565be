//! A dimension whose keys are dense and unique, with its columns in the order of their keys (journal/long-chunks.md).
//!
//! A fact's key is then the place of its labels, which spares the lookup of its partner's row. Whether it has one is a bit.

use arrow::array::UInt32Array;
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use berth_columns::{Chunk, Coded, Column, Numbers, bits, lanes};
use berth_sql::bounds::sizes::SLOT_BYTES;
use berth_types::KeySet;
use datafusion::error::Result;

use super::columns::{BUILD, BuildRows, Columns};
use super::packing::Digit;
use super::table::JoinTable;

/// So that making it costs less than the table did.
const PLACES_FOR_EACH_ROW_MAX: usize = 8;
const FEW_PLACES_MAX: usize = 4096;

pub(super) struct ByKey {
    digit: Digit,
    /// A bit for each place that has a row.
    present: Vec<u64>,
    /// One for each place. Only the columns of the join's output are right.
    pub rows: BuildRows,
}

impl ByKey {
    /// It asks `may_take` for its bytes.
    pub fn new(
        (build, table): (&BuildRows, &JoinTable),
        output: &Columns,
        may_take: impl FnOnce(usize) -> bool,
    ) -> Result<Option<ByKey>> {
        let Some((digit, links)) = table.links_by_key() else { return Ok(None) };
        let own = output.sources.iter().zip(output.schema.fields()).filter(|((side, _), _)| *side == BUILD);
        let pays = build.rows.rows > 0
            && links.len() <= FEW_PLACES_MAX.max(PLACES_FOR_EACH_ROW_MAX * build.rows.rows)
            && own.clone().all(|(_, field)| Coded::holds(field.data_type()));
        if !pays || !may_take(links.len() * (own.clone().count() * SLOT_BYTES + 1)) {
            return Ok(None);
        }
        let (partners, mut columns) = (
            UInt32Array::from_iter_values(links.iter().map(|link| link.saturating_sub(1))),
            build.rows.columns.clone(),
        );
        for ((_, at), _) in own {
            columns[*at] = build.take(*at, &partners)?;
        }
        let rows = BuildRows { rows: Chunk { columns, rows: links.len() }, keeps_forms: build.keeps_forms };
        Ok(Some(ByKey { digit, present: bits::words(&bits::test(links, |link| link != 0)), rows }))
    }

    /// Each key's place among its rows, which is NULL if it has no partner. `None` unless they are narrow numbers.
    pub fn places(&self, keys: &Column) -> Option<UInt32Array> {
        let (Column::Numbers(keys @ Numbers { nulls, .. }), digit) = (keys, self.digit) else { return None };
        let places = keys.map(move |key| digit.of(key) as u32);
        let matched = NullBuffer::new(members(&places, nulls, &self.present));
        Some(UInt32Array::new(places.into(), Some(matched).filter(|it| it.null_count() > 0)))
    }
}

/// The rows whose `keys` the `set` may hold. If it has a bit for each number, they are just those that it does hold.
pub(super) fn among(set: &KeySet, keys: &Numbers) -> BooleanBuffer {
    let Some(words) = set.bitmap() else { return bits::test(&keys.map(set.tester()), |it| it) };
    let (least, end) = (set.least(), u64::from(u64::BITS) * words.len() as u64);
    members(&keys.map(move |key| (key.wrapping_sub(least) as u64).min(end) as u32), &keys.nulls, words)
}

/// The rows that are not NULL, and whose places are those of set bits in `words`.
fn members(places: &[u32], nulls: &Option<NullBuffer>, words: &[u64]) -> BooleanBuffer {
    let present = nulls.as_ref().map_or_else(|| bits::all(true, places.len()), |it| it.inner().clone());
    let mut mask = bits::words(&present);
    lanes::keep_members(places, 0, words, &mut mask, berth_columns::Ahead::NONE);
    BooleanBuffer::new(Buffer::from_vec(mask), 0, places.len())
}

//! Copies stretches of many chunks into one, and keeps the form of each column that they have in common.
//!
//! A reader of a few partitions wants some dozens of rows from each of hundreds of blocks, none of which is in a cache of
//! the processor. So no array is made for a stretch of numbers, and all stretches are asked for before any is copied.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanBufferBuilder, MutableArrayData, PrimitiveArray, downcast_primitive,
    make_array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use arrow::datatypes::{ArrowPrimitiveType, DataType};
use berth_columns::{Chunk, Coded, Column, Numbers, Offsets, Width, bits, each_width, prefetch, simd};
use berth_types::{Error, Result};

/// Some rows of the source at a position.
#[derive(Clone)]
pub(crate) struct Pick {
    pub source: usize,
    pub rows: Range<usize>,
}

/// There is at least one source. If there is only one pick, the result is a slice of it.
pub(crate) fn gather(sources: &[&Chunk], picks: &[Pick]) -> Result<Chunk> {
    if let [Pick { source, rows }] = picks {
        return Ok(sources[*source].slice(rows.start, rows.len()));
    }
    let each = |at: usize| column(&Vec::from_iter(sources.iter().map(|chunk| &chunk.columns[at])), picks);
    Ok(Chunk { columns: (0..sources[0].columns.len()).map(each).collect::<Result<_>>()?, rows: count(picks) })
}

pub(crate) fn column(sources: &[&Column], picks: &[Pick]) -> Result<Column> {
    if let Some(all) = all_of(sources, |it| if let Column::Numbers(it) = it { Some(it) } else { None }) {
        return Ok(Column::Numbers(numbers(&all, picks)));
    }
    if let Some(all) = all_of(sources, |it| if let Column::Coded(it) = it { Some(it) } else { None })
        && all.iter().all(|coded| Arc::ptr_eq(&coded.entries, &all[0].entries))
    {
        let (entries, nulls) = (all[0].entries.clone(), nulls(all.iter().map(|it| it.nulls.as_ref()), picks));
        let codes = Vec::from_iter(all.iter().map(|coded| (&coded.codes, 0)));
        return Ok(Column::Coded(Coded {
            codes: offsets(&codes, picks, entries.len() as u64 - 1, None),
            entries,
            nulls,
        }));
    }
    if let Some(all) = all_of(sources, |it| if let Column::Plain(it) = it { Some(it) } else { None }) {
        return plain(&all, picks).map(Column::Plain);
    }
    // Only what lies between a source's first pick and its last is widened.
    let mut reaches: Vec<Option<Range<usize>>> = vec![None; sources.len()];
    for Pick { source, rows } in picks {
        let reach = reaches[*source].get_or_insert(rows.clone());
        *reach = reach.start.min(rows.start)..reach.end.max(rows.end);
    }
    let reaches = Vec::from_iter(reaches.into_iter().map(Option::unwrap_or_default));
    let widened =
        sources.iter().zip(&reaches).map(|(all, reach)| all.slice(reach.start, reach.len()).to_arrow());
    let moved = picks.iter().map(|Pick { source, rows }| {
        let start = rows.start - reaches[*source].start;
        Pick { source: *source, rows: start..start + rows.len() }
    });
    plain(&Vec::from_iter(Vec::from_iter(widened).iter()), &Vec::from_iter(moved)).map(Column::Plain)
}

/// All the rows of each.
pub(crate) fn whole(sources: &[&Column]) -> Vec<Pick> {
    sources.iter().enumerate().map(|(source, column)| Pick { source, rows: 0..column.rows() }).collect()
}

/// In the narrowest width, as offsets from their least.
pub(crate) fn numbers(sources: &[&Numbers], picks: &[Pick]) -> Numbers {
    let least = sources.iter().fold(i64::MAX, |least, source| least.min(source.least));
    let greatest = sources.iter().fold(i64::MIN, |greatest, source| greatest.max(source.greatest));
    let nulls = nulls(sources.iter().map(|source| source.nulls.as_ref()), picks);
    let stepped = Vec::from_iter(sources.iter().map(|it| (&it.offsets, it.base.wrapping_sub(least) as u64)));
    let offsets = offsets(&stepped, picks, greatest.abs_diff(least), nulls.as_ref());
    Numbers { kind: sources[0].kind.clone(), base: least, offsets, least, greatest, nulls }
}

pub(crate) fn nulls<'a>(
    sources: impl Iterator<Item = Option<&'a NullBuffer>> + Clone,
    picks: &[Pick],
) -> Option<NullBuffer> {
    sources.clone().flatten().find(|nulls| nulls.null_count() > 0)?;
    let (sources, mut valid) = (Vec::from_iter(sources), BooleanBufferBuilder::new(count(picks)));
    for Pick { source, rows } in picks {
        match sources[*source] {
            Some(own) => {
                valid.append_packed_range(own.offset() + rows.start..own.offset() + rows.end, own.validity())
            }
            None => valid.append_n(rows.len(), true),
        }
    }
    Some(NullBuffer::from(valid.finish())).filter(|nulls| nulls.null_count() > 0)
}

fn all_of<'a, T>(sources: &[&'a Column], form: fn(&'a Column) -> Option<T>) -> Option<Vec<T>> {
    sources.iter().map(|column| form(column)).collect()
}

fn count(picks: &[Pick]) -> usize {
    picks.iter().map(|pick| pick.rows.len()).sum()
}

/// Each source comes with what to add to it. NULLs get zero, so that they widen no range.
fn offsets(
    sources: &[(&Offsets, u64)],
    picks: &[Pick],
    greatest: u64,
    nulls: Option<&NullBuffer>,
) -> Offsets {
    fn copied<T: Width>(sources: &[(&Offsets, u64)], picks: &[Pick], nulls: Option<&NullBuffer>) -> Offsets {
        for Pick { source, rows } in picks {
            each_width!(sources[*source].0, all => prefetch(all.as_ptr().wrapping_add(rows.start)));
        }
        let mut copy = vec![T::default(); count(picks)];
        simd!({
            let mut rest = &mut copy[..];
            for Pick { source, rows } in picks {
                let ((offsets, step), own) =
                    (sources[*source], rest.split_off_mut(..rows.len()).expect("counted"));
                each_width!(offsets, all => for (to, from) in own.iter_mut().zip(&all[rows.clone()]) {
                    *to = T::of(from.wide().wrapping_add(step));
                });
            }
        });
        if let Some(nulls) = nulls {
            bits::fill_others(&mut copy, nulls.inner(), T::default());
        }
        copy.into()
    }
    match greatest {
        ..0x100 => copied::<u8>(sources, picks, nulls),
        0x100..0x1_0000 => copied::<u16>(sources, picks, nulls),
        0x1_0000..0x1_0000_0000 => copied::<u32>(sources, picks, nulls),
        _ => copied::<u64>(sources, picks, nulls),
    }
}

fn plain(sources: &[&ArrayRef], picks: &[Pick]) -> Result<ArrayRef> {
    macro_rules! of_type {
        ($type:ty) => {
            Ok(primitives::<$type>(sources, picks))
        };
    }
    downcast_primitive! {
        sources[0].data_type() => (of_type),
        // This makes no array for a pick, and lists each source's text once.
        DataType::Utf8View | DataType::BinaryView | DataType::Boolean | DataType::List(_) if picks.len() > sources.len() => {
            let sources = Vec::from_iter(sources.iter().map(|source| source.to_data()));
            let mut copy = MutableArrayData::new(sources.iter().collect(), false, count(picks));
            for Pick { source, rows } in picks {
                copy.try_extend(*source, rows.start, rows.end).map_err(Error::internal)?;
            }
            Ok(make_array(copy.freeze()))
        }
        _ => {
            let parts = Vec::from_iter(picks.iter().map(|it| sources[it.source].slice(it.rows.start, it.rows.len())));
            concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).map_err(Error::internal)
        }
    }
}

fn primitives<T: ArrowPrimitiveType>(sources: &[&ArrayRef], picks: &[Pick]) -> ArrayRef {
    let values = Vec::from_iter(sources.iter().map(|source| &source.as_primitive::<T>().values()[..]));
    let parts = Vec::from_iter(picks.iter().map(|pick| &values[pick.source][pick.rows.clone()]));
    parts.iter().for_each(|part| prefetch(part.as_ptr()));
    let nulls = nulls(sources.iter().map(|source| source.nulls()), picks);
    Arc::new(
        PrimitiveArray::<T>::new(parts.concat().into(), nulls).with_data_type(sources[0].data_type().clone()),
    )
}

//! Rows as bytes, for the network or a spill file. Each column goes in the form that it has.
//!
//! ```text
//!  header │ each column: numbers or codes in planes, or plain and packed │ columns of other types, as Arrow IPC
//! ```

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Float64Array, RecordBatch, UInt32Array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Float64Type};
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use berth_columns::{Chunk, Coded, Column, Numbers, Offsets, Width, bits, each_width};
use berth_types::{ColumnType, Compaction, Error, Result, batch_bytes};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::planes::{self, take};
use crate::rows::{self, Rows, Stretch, held_bytes};
use crate::{floats, steps};

/// A dictionary goes whole if it has so many rows for each entry. Otherwise only the entries that are used do.
const ROWS_FOR_EACH_ENTRY: usize = 32;
const IPC_ALIGNMENT: usize = 8;

#[derive(Serialize, Deserialize)]
struct Header {
    rows: usize,
    columns: usize,
    /// How far each one's partition is from the last one's, and its rows.
    stretches: Vec<(i32, u32)>,
}

/// What each column begins with.
#[derive(Serialize, Deserialize)]
enum Form {
    Plain(Kind),
    /// Its planes are followed by their [step](steps), its base, its least value and its greatest.
    Numbers {
        kind: ColumnType,
        has_nulls: bool,
    },
    Coded {
        entries: usize,
        has_nulls: bool,
    },
    /// [Floats](floats) in planes, and then the least of their words.
    Digits {
        decimals: u8,
        has_nulls: bool,
    },
    /// Lengths in planes, the least of them, and the values.
    Binary {
        has_nulls: bool,
    },
    Other,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kind {
    Sql(ColumnType),
    Position,
    Count,
    Bytes,
}

pub fn encode(batch: &RecordBatch) -> Result<Bytes> {
    encode_rows(&batch.clone().into())
}

/// In Arrow's form, and without partitions.
pub fn decode(bytes: Bytes) -> Result<RecordBatch> {
    decode_rows(bytes)?.to_batch()
}

pub fn encode_rows(rows: &Rows) -> Result<Bytes> {
    encode_onto(rows, Vec::new()).map(Bytes::from)
}

pub(crate) fn encode_onto(rows: &Rows, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
    let (chunk, start, mut last) = (&rows.chunk, bytes.len(), 0u32);
    let stretches = rows.ranges().map(|(partition, rows)| {
        (partition.wrapping_sub(std::mem::replace(&mut last, partition)) as i32, rows.len() as u32)
    });
    bytes.reserve(held_bytes(chunk, 0..chunk.rows) + 3 * rows.stretches.len() + 256);
    put(
        &Header { rows: chunk.rows, columns: chunk.columns.len(), stretches: stretches.collect() },
        &mut bytes,
    );
    let mut others = Vec::new();
    for column in &chunk.columns {
        if write_narrow(column, &mut bytes).is_none() {
            let values = column.to_arrow();
            let kind = Kind::of(values.data_type());
            put(&kind.map_or(Form::Other, Form::Plain), &mut bytes);
            match kind {
                Some(_) => berth_packing::write(&values, &mut bytes),
                None => others.push(values),
            }
        }
    }
    if others.is_empty() {
        return Ok(bytes);
    }
    bytes.resize(start + (bytes.len() - start).next_multiple_of(IPC_ALIGNMENT), 0);
    encode_ipc(&rows::nameless(others, chunk.rows)?, bytes)
}

pub fn decode_rows(bytes: Bytes) -> Result<Rows> {
    let mut rest = &bytes[..];
    let Header { rows, columns, stretches } = get(&mut rest)?;
    let stretches = stretches.into_iter().scan(Stretch { partition: 0, end: 0 }, |last, (step, rows)| {
        *last = Stretch { partition: last.partition.wrapping_add_signed(step), end: last.end + rows };
        Some(*last)
    });
    let columns: Vec<_> =
        (0..columns).map(|_| read_column(&mut rest, &bytes, rows)).collect::<Result<_>>()?;
    let mut others = Vec::new().into_iter();
    if columns.iter().any(Option::is_none) {
        let start = (bytes.len() - rest.len()).next_multiple_of(IPC_ALIGNMENT).min(bytes.len());
        let mut ipc = shared(&bytes[start..], &bytes);
        let batch = StreamDecoder::new().decode(&mut ipc).map_err(Error::internal)?;
        others = batch.map_or_else(Vec::new, |batch| batch.into_parts().1).into_iter();
    }
    let columns = columns.into_iter().map(|own| own.or_else(|| others.next().map(Column::Plain)));
    let columns =
        columns.collect::<Option<_>>().ok_or_else(|| Error::internal("an exchange's rows were cut short"))?;
    Ok(Rows { chunk: Chunk { columns, rows }, stretches: stretches.collect() })
}

/// `None` if it has written nothing, since the column is better sent plain.
fn write_narrow(column: &Column, into: &mut Vec<u8>) -> Option<()> {
    match column {
        Column::Numbers(Numbers { kind, base, offsets, least, greatest, .. }) if column.rows() > 0 => {
            let nulls = column.nulls();
            put(&Form::Numbers { kind: ColumnType::from_arrow(kind)?, has_nulls: nulls.is_some() }, into);
            write_nulls(nulls, into);
            let divided = steps::divided(offsets);
            let (first, step, offsets) =
                divided.as_ref().map_or((0, 1, offsets), |(first, step, all)| (*first, *step, all));
            let [low, high] =
                each_width!(offsets, all => planes::write(all, into)).map(|it| first + it * step);
            // A slice has the range of all the rows that it was cut from.
            let base = base.wrapping_add_unsigned(low);
            let own = base.checked_add_unsigned(high - low).map(|end| (base.max(*least), end.min(*greatest)));
            let (least, greatest) = own.filter(|(first, last)| first <= last).unwrap_or((*least, *greatest));
            put(&(step, base, least.wrapping_sub(base), greatest.wrapping_sub(least) as u64), into);
        }
        Column::Coded(coded) if *coded.entries.data_type() == DataType::Utf8View && column.rows() > 0 => {
            let ((entries, codes), nulls) = (used_entries(coded)?, coded.nulls.clone());
            put(&Form::Coded { entries: entries.len(), has_nulls: nulls.is_some() }, into);
            write_nulls(nulls, into);
            let [first, _] = each_width!(&codes, all => planes::write(all, into));
            put(&first, into);
            berth_packing::write(&entries, into);
        }
        Column::Plain(values) if let Some(values) = values.as_primitive_opt::<Float64Type>() => {
            let ((decimals, words), nulls) = (floats::to_digits(values.values())?, column.nulls());
            put(&Form::Digits { decimals, has_nulls: nulls.is_some() }, into);
            write_nulls(nulls, into);
            put(&planes::write(&words, into)[0], into);
        }
        Column::Plain(values) if let Some(values) = values.as_binary_opt::<i32>() => {
            let (ends, nulls) = (values.offsets(), column.nulls());
            put(&Form::Binary { has_nulls: nulls.is_some() }, into);
            write_nulls(nulls, into);
            put(&planes::write(&Vec::from_iter(ends.lengths().map(|length| length as u32)), into)[0], into);
            into.extend_from_slice(&values.value_data()[ends[0] as usize..ends[values.len()] as usize]);
        }
        _ => return None,
    }
    Some(())
}

/// With the rows' codes into those. `None` if they are nearly as many as the rows.
fn used_entries(Coded { codes, entries, .. }: &Coded) -> Option<(ArrayRef, Offsets)> {
    let rows = codes.rows();
    if entries.len() * ROWS_FOR_EACH_ENTRY <= rows {
        return Some((entries.clone(), codes.clone()));
    }
    let mut is_used = vec![false; entries.len()];
    each_width!(codes, all => all.iter().for_each(|code| is_used[code.wide() as usize] = true));
    let used = bits::positions(&bits::test(&is_used, |is_used| is_used));
    if 4 * used.len() > 3 * rows {
        return None;
    }
    let mut moved = vec![0u32; entries.len()];
    used.iter().zip(0..).for_each(|(entry, code)| moved[*entry as usize] = code);
    let codes = codes.map(|code| moved[code as usize]).into();
    Some((arrow::compute::take(entries, &UInt32Array::from(used), None).ok()?, codes))
}

/// `None` for one of another type.
fn read_column(from: &mut &[u8], all: &Bytes, rows: usize) -> Result<Option<Column>> {
    Ok(Some(match get(from)? {
        Form::Plain(kind) => Column::Plain(berth_packing::read(from, kind.arrow(), rows)?),
        Form::Numbers { kind, has_nulls } => {
            let (nulls, offsets) = (read_nulls(from, rows, has_nulls)?, planes::read(from, rows)?);
            let (step, base, above_base, span): (u64, i64, i64, u64) = get(from)?;
            let offsets = if step == 1 { offsets } else { steps::multiplied(&offsets, step) };
            let least = base.wrapping_add(above_base);
            let greatest = least.wrapping_add_unsigned(span);
            Column::Numbers(Numbers { kind: kind.arrow(), base, offsets, least, greatest, nulls })
        }
        Form::Coded { entries, has_nulls } => {
            let (nulls, codes) = (read_nulls(from, rows, has_nulls)?, planes::read(from, rows)?);
            let first: usize = get(from)?;
            let texts = berth_packing::read(from, DataType::Utf8View, entries)?;
            if first.saturating_add(each_width!(&codes, all => planes::ends(all)[1].wide()) as usize)
                >= entries
            {
                return Err(Error::internal("an exchange's code has no entry"));
            }
            let entries = Arc::new(texts.as_string_view().slice(first, entries - first));
            Column::Coded(Coded { codes, entries, nulls })
        }
        Form::Digits { decimals, has_nulls } => {
            let (nulls, offsets) = (read_nulls(from, rows, has_nulls)?, planes::read(from, rows)?);
            let values = floats::from_digits(decimals, get(from)?, &offsets);
            let values =
                values.ok_or_else(|| Error::internal("an exchange's floats have too many decimals"))?;
            Column::Plain(Arc::new(Float64Array::new(values.into(), nulls)))
        }
        Form::Binary { has_nulls } => {
            let (nulls, lengths) = (read_nulls(from, rows, has_nulls)?, planes::read(from, rows)?);
            let least: u64 = get(from)?;
            let lengths = lengths.map(move |length| least.wrapping_add(length) as u32 as usize);
            let values = shared(take(from, lengths.iter().sum())?, all);
            let values = BinaryArray::try_new(OffsetBuffer::from_lengths(lengths), values, nulls);
            Column::Plain(Arc::new(values.map_err(Error::internal)?))
        }
        Form::Other => return Ok(None),
    }))
}

/// It keeps alive all that it lies in. So it is copied, unless it is nearly all of that.
fn shared(part: &[u8], all: &Bytes) -> Buffer {
    if part.len() > all.len() / 8 * 7 { all.slice_ref(part).into() } else { part.into() }
}

fn write_nulls(nulls: Option<NullBuffer>, into: &mut Vec<u8>) {
    if let Some(nulls) = nulls {
        into.extend_from_slice(&nulls.inner().sliced()[..nulls.len().div_ceil(8)]);
    }
}

fn read_nulls(from: &mut &[u8], rows: usize, has_nulls: bool) -> Result<Option<NullBuffer>> {
    let bits = has_nulls.then(|| take(from, rows.div_ceil(8))).transpose()?;
    Ok(bits.map(|bits| BooleanBuffer::new(bits.into(), 0, rows).into()))
}

fn put(value: &impl Serialize, into: &mut Vec<u8>) {
    *into = postcard::to_extend(value, std::mem::take(into)).expect("it is plain data");
}

fn get<T: DeserializeOwned>(from: &mut &[u8]) -> Result<T> {
    let value;
    (value, *from) = postcard::take_from_bytes(from).map_err(Error::internal)?;
    Ok(value)
}

impl Kind {
    fn of(arrow: &DataType) -> Option<Kind> {
        match arrow {
            DataType::UInt32 => Some(Kind::Position),
            DataType::UInt64 => Some(Kind::Count),
            DataType::BinaryView => Some(Kind::Bytes),
            other => ColumnType::from_arrow(other).map(Kind::Sql),
        }
    }

    fn arrow(self) -> DataType {
        match self {
            Kind::Sql(sql) => sql.arrow(),
            Kind::Position => DataType::UInt32,
            Kind::Count => DataType::UInt64,
            Kind::Bytes => DataType::BinaryView,
        }
    }
}

fn encode_ipc(batch: &RecordBatch, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
    let batch = Compaction::ToSend.batch(batch);
    let write = || {
        // The default pads every buffer to 64 bytes, which doubles a typical partial aggregate.
        let options = IpcWriteOptions::try_new(IPC_ALIGNMENT, false, MetadataVersion::V5)?;
        bytes.reserve(batch_bytes(&batch) + 1024);
        let mut writer = StreamWriter::try_new_with_options(bytes, batch.schema_ref(), options)?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    write().map_err(Error::internal)
}

//! Rows come out of an exchange as they went in, whatever forms their columns have, and wherever they were kept.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{concat_batches, take, take_record_batch};
use arrow::datatypes::Int64Type;
use berth_columns::{Chunk, Coded, Column, Numbers};
use berth_exchange::{
    Budget, Buffer, Builder, Router, Rows, Selection, SpillDisk, Storage, decode_rows, encode_rows,
};
use berth_types::{Assignment, GroupId, Output, SplitBy, batch_bytes, hash};

struct Bytes(usize);

impl Budget for Bytes {
    fn try_grow(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(bytes).map(|left| self.0 = left).is_some()
    }
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = hash::mix(self.0);
        self.0 % bound
    }

    fn among<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize]
    }

    fn builder(&mut self) -> Builder {
        let budget = Box::new(Bytes(self.among(&[0, 3 << 20, usize::MAX])));
        Builder::new(Some(Storage {
            budget,
            disk: SpillDisk::new(std::env::temp_dir(), u64::MAX, || u64::MAX),
        }))
    }

    /// The first column numbers the rows. The others' ranges and texts change as they go on.
    fn rows(&mut self, count: usize) -> RecordBatch {
        let mut numbers = || {
            let (centre, bits) = (
                self.among(&[0, -7, i64::MIN, i64::MAX, 1 << 40]),
                self.among(&[0, 1, 5, 9, 12, 21, 47, 64]),
            );
            let (null_one_in, drift, salt) =
                (self.among(&[1, 2, 50, u64::MAX, u64::MAX]), self.among(&[0, 0, 1, 3]), self.0);
            (0..count as u64).map(move |row| {
                let offset = hash::mix(row ^ salt).checked_shr(64 - bits).unwrap_or(0);
                let value = centre.wrapping_add_unsigned(offset).wrapping_add_unsigned(drift * row / 20);
                (!hash::mix(!row ^ salt).is_multiple_of(null_one_in)).then_some(value)
            })
        };
        macro_rules! column {
            ($array:ty, $from:expr) => {
                Arc::new(numbers().map(|number| number.map($from)).collect::<$array>()) as ArrayRef
            };
        }
        let columns: [ArrayRef; _] = [
            Arc::new(Int64Array::from_iter_values(0..count as i64)),
            column!(BooleanArray, |n| n % 3 == 0),
            column!(Int16Array, |n| n as i16),
            column!(Date32Array, |n| n as i32),
            column!(Int64Array, |n| n),
            column!(TimestampMicrosecondArray, |n| n),
            column!(TimestampMicrosecondArray, |n| n
                .wrapping_mul(1_000_000)
                .wrapping_add((n % 3000 == 7).into())),
            column!(Int32Array, |n| (n as i32).wrapping_mul(48)),
            column!(Decimal128Array, |n| i128::from(n) - 5),
            column!(Float64Array, |n| n as f64 / 100.0),
            column!(Float64Array, |n| [-0.0, f64::NAN, f64::INFINITY, 0.1 + 0.2]
                .get(n as usize % 4000)
                .copied()
                .unwrap_or(n as f64 / 8.0)),
            column!(BinaryArray, |n| n.to_le_bytes().repeat(n.rem_euclid(4) as usize)),
            column!(StringViewArray, |n| format!("é{n}")),
            column!(StringViewArray, |n| "x"
                .repeat(n.rem_euclid(if n % 9000 == 8999 { 300 } else { 30 }) as usize)),
            column!(BinaryViewArray, |n| n.to_le_bytes().repeat(n.rem_euclid(3) as usize)),
            Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
                numbers().map(|n| n.map(|n| [Some(n), None])),
            )),
        ];
        Rows::from(Chunk { columns: columns.map(Column::Plain).to_vec(), rows: count }).to_batch().unwrap()
    }

    /// The same values in any form.
    fn form(&mut self, values: &ArrayRef) -> Column {
        match self.below(3) {
            0 if let Some(numbers) = Numbers::of(values) => Column::Numbers(numbers),
            1 if Coded::holds(values.data_type()) => {
                let (mut known, mut firsts) = (HashMap::new(), Vec::new());
                let hashes = hash::rows(std::slice::from_ref(values), values.len()).unwrap();
                // Only text has few entries, since unequal floats may hash alike.
                let key = |row: usize| values.as_string_view_opt().map_or(row as u64, |_| hashes[row]);
                let codes = Vec::from_iter((0..values.len()).map(|row| {
                    *known.entry(key(row)).or_insert_with(|| {
                        firsts.push(row as u32);
                        firsts.len() as u32 - 1
                    })
                }));
                let nulls = values.nulls().filter(|_| self.below(2) == 0).cloned();
                Column::Coded(Coded {
                    codes: codes.into(),
                    entries: take(values, &UInt32Array::from(firsts), None).unwrap(),
                    nulls,
                })
            }
            _ => Column::Plain(values.clone()),
        }
    }

    fn produce(&mut self, rows: &RecordBatch, output: &Output) -> Buffer {
        let (mut builder, router, mut start) =
            (self.builder(), Router::new(output, std::iter::empty()).unwrap(), 0);
        while start < rows.num_rows() {
            let count = self.among(&[1, 40, 700, 8192]).min(rows.num_rows() - start);
            let columns = rows.slice(start, count).columns().iter().map(|values| self.form(values)).collect();
            builder.push(router.route(Chunk { columns, rows: count }).unwrap()).unwrap();
            if self.below(9) == 0 {
                builder.end_run().unwrap();
            }
            start += count;
        }
        builder.finish().unwrap()
    }
}

/// Returns the bytes on the wire.
fn send(from: &Buffer, selection: Option<&Selection>, page_bytes: usize, to: &mut Builder) -> usize {
    let (mut cursor, mut sent_bytes) = (Some(0), 0);
    while let Some(page) = cursor.map(|cursor| from.page(selection, cursor, page_bytes).unwrap()) {
        if let Some(bytes) = page.rows.map(|rows| encode_rows(&rows).unwrap()) {
            sent_bytes += bytes.len();
            to.push_page(decode_rows(bytes).unwrap()).unwrap();
        }
        cursor = page.next;
    }
    sent_bytes
}

/// Operators rely on the range that numbers claim.
fn checked(chunk: Chunk, like: &RecordBatch) -> RecordBatch {
    for column in &chunk.columns {
        if let Column::Numbers(numbers) = column {
            let is_null = |row| numbers.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
            let (range, values) = (numbers.least..=numbers.greatest, numbers.values());
            assert!(
                !range.is_empty() && (0..chunk.rows).all(|row| is_null(row) || range.contains(&values[row]))
            );
        }
    }
    chunk.to_batch(like.schema_ref()).unwrap()
}

fn read(buffer: &Arc<Buffer>, selection: Option<Selection>, like: &RecordBatch) -> RecordBatch {
    let batches = Vec::from_iter(buffer.clone().read(selection).map(|chunk| checked(chunk.unwrap(), like)));
    concat_batches(like.schema_ref(), &batches).unwrap()
}

fn part(partitions: impl Iterator<Item = u32>) -> Selection {
    Selection::new(&Assignment::of(partitions), &SplitBy::Repeat)
}

#[test]
fn any_slice_of_any_form_comes_back_from_its_bytes() {
    for seed in 0..300 {
        let (mut dice, count) = (Dice(seed), [1, 70, 200, 3000][seed as usize % 4]);
        let (rows, skip) = (dice.rows(count), dice.below(count.min(9) as u64) as usize);
        let columns = rows.columns().iter().map(|values| dice.form(values)).collect();
        let sent = Rows::from(Chunk { columns, rows: count }.slice(skip, count - skip));
        let back = decode_rows(encode_rows(&sent).unwrap()).unwrap();
        assert!(checked(back.chunk, &rows) == rows.slice(skip, count - skip), "seed {seed}");
    }
}

#[test]
fn rows_that_are_not_routed_keep_their_values_and_their_order() {
    for seed in 0..50 {
        let (mut dice, count) = (Dice(seed), [0, 3, 300, 5000, 45_000][seed as usize % 5]);
        let (rows, mut reader) = (dice.rows(count), dice.builder());
        let producer = dice.produce(&rows, &Output::Gather);
        send(&producer, None, dice.among(&[1, 512 << 10]), &mut reader);
        assert!(read(&Arc::new(reader.finish().unwrap()), None, &rows) == rows, "seed {seed}");
    }
}

#[test]
fn routed_rows_keep_their_values_and_their_partitions() {
    for seed in 0..50 {
        let (mut dice, count) = (Dice(seed), [1, 30, 900, 9000, 25_000][seed as usize % 5]);
        let (rows, buckets, key) = (dice.rows(count), dice.among(&[2, 60, 8192]), dice.among(&[0, 0, 2, 12]));
        let output = Output::BucketsOf { group: GroupId(0), buckets, by: vec![key] };
        let halves = [rows.slice(0, count / 2), rows.slice(count / 2, count - count / 2)];
        let producers = halves.map(|half| dice.produce(&half, &output));
        let hashes = hash::rows(&rows.columns()[key..=key], count).unwrap();
        let mut seen = 0;
        for own in 0..2 {
            let (own, mut reader) =
                (Vec::from_iter((0..buckets).filter(|it| it % 3 % 2 == own)), dice.builder());
            for producer in &producers {
                send(producer, Some(&part(own.iter().copied())), dice.among(&[1, 512 << 10]), &mut reader);
            }
            let reader = Arc::new(reader.finish().unwrap());
            for morsel in own.chunks(own.len().div_ceil(3)) {
                let got = read(&reader, Some(part(morsel.iter().copied())), &rows);
                let ids = got.column(0).as_primitive::<Int64Type>();
                assert!(got == take_record_batch(&rows, ids).unwrap(), "seed {seed}");
                let is_wanted =
                    |id: &i64| morsel.binary_search(&hash::bucket(hashes[*id as usize], buckets)).is_ok();
                let mut ids = ids.values().to_vec();
                ids.sort_unstable();
                assert!((0..count as i64).filter(is_wanted).eq(ids), "seed {seed}");
                seen += got.num_rows();
            }
        }
        assert_eq!(seen, count);
    }
}

#[test]
fn a_row_takes_only_the_bits_that_it_needs_in_memory_and_on_the_wire() {
    const ROWS: u64 = 200_000;
    let names = ["by air", "by a ship that calls at every port", "by rail"];
    let columns: [(_, ArrayRef); 5] = [
        ("id", Arc::new(Int64Array::from_iter_values((0..ROWS).map(|row| (hash::mix(row) >> 44) as i64)))),
        ("cents", Arc::new(Decimal128Array::from_iter_values((0..ROWS).map(|row| (row % 4000).into())))),
        (
            "day",
            Arc::new(TimestampMicrosecondArray::from_iter_values(
                (0..ROWS).map(|row| (row % 500) as i64 * 86_400_000_000),
            )),
        ),
        ("kg", Arc::new(Float64Array::from_iter_values((0..ROWS).map(|row| (row % 60_000) as f64 / 100.0)))),
        ("mode", Arc::new(StringViewArray::from_iter_values((0..ROWS).map(|row| names[row as usize % 3])))),
    ];
    let (rows, disk) =
        (RecordBatch::try_from_iter(columns).unwrap(), SpillDisk::new(std::env::temp_dir(), 0, || 0));
    // Four bytes, two, eight, eight and one. The disk has no room.
    let mut builder = Builder::new(Some(Storage { budget: Box::new(Bytes(ROWS as usize * 24)), disk }));
    let router = Router::new(&Output::Hash { by: vec![0] }, std::iter::empty()).unwrap();
    builder.push(router.route(rows.clone().into()).unwrap()).unwrap();
    let buffer = builder.finish().unwrap();
    assert_eq!(buffer.bytes(), batch_bytes(&rows) as u64 + 4 * ROWS);
    let sent_bytes = send(&buffer, Some(&part(0..2400)), 512 << 10, &mut Builder::new(None));
    assert!(8 * sent_bytes < ROWS as usize * (20 + 12 + 9 + 16 + 2 + 2), "{sent_bytes}");
}

//! Columns of any type as one integer for each row, which is all that lookups and digests need.

use std::collections::HashMap;

use arrow::array::{Array, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use berth_columns::{Chunk, Coded, Column};
use bytes::Bytes;

/// In a dictionary, beside its own bytes.
const TEXT_BYTES: usize = 96;

/// Numbers as they are stored, the bits of floats, or the positions of text in a [`Dictionary`].
pub struct Cells {
    pub values: Vec<i64>,
    pub nulls: Option<NullBuffer>,
}

#[derive(Default)]
pub struct Dictionary {
    pub texts: Vec<Bytes>,
    positions: HashMap<Bytes, i64>,
    pub bytes: usize,
}

impl Cells {
    /// `position` gives those of text.
    pub fn of(column: &Column, mut position: impl FnMut(&str) -> i64) -> Cells {
        let mut of_array = |array: &dyn Array| match array.data_type() {
            DataType::Float32 => {
                array.as_primitive::<Float32Type>().values().iter().map(|it| it.to_bits().into()).collect()
            }
            DataType::Float64 => {
                array.as_primitive::<Float64Type>().values().iter().map(|it| it.to_bits() as i64).collect()
            }
            _ => Vec::from_iter(array.as_string_view().iter().map(|text| position(text.unwrap_or_default()))),
        };
        let values = match (column, column.to_numbers()) {
            (_, Some(numbers)) => numbers.values(),
            (Column::Coded(Coded { codes, entries, .. }), _) if entries.len() <= codes.rows() => {
                let entries = &of_array(entries)[..];
                codes.map(|code| entries[code as usize])
            }
            _ => of_array(&column.to_arrow()),
        };
        Cells { values, nulls: column.nulls() }
    }

    /// Each column has a dictionary of its own.
    pub fn all(chunk: &Chunk, dictionaries: &mut [Dictionary]) -> Vec<Cells> {
        let each = chunk.columns.iter().zip(dictionaries);
        each.map(|(column, dictionary)| Cells::of(column, |text| dictionary.add(text))).collect()
    }
}

impl Dictionary {
    pub fn find(&self, text: &str) -> Option<i64> {
        self.positions.get(text.as_bytes()).copied()
    }

    pub fn add(&mut self, text: &str) -> i64 {
        self.find(text).unwrap_or_else(|| {
            let (text, position) = (Bytes::copy_from_slice(text.as_bytes()), self.texts.len() as i64);
            self.bytes += TEXT_BYTES + text.len();
            self.positions.insert(text.clone(), position);
            self.texts.push(text);
            position
        })
    }
}

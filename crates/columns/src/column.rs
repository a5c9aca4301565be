//! One column of a chunk, in any of its forms.

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, Decimal128Array, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use crate::coded::Coded;
use crate::numbers::Numbers;
use crate::offsets::Offsets;
use crate::{bits, lanes};

/// A clone shares its memory.
#[derive(Debug, Clone)]
pub enum Column {
    Plain(ArrayRef),
    Numbers(Numbers),
    Coded(Coded),
    /// Only an operator makes these two.
    Numerics(Box<Numerics>),
    Long(Long),
}

/// 128 bits for each row, where Arrow would have a string: a whole numeric, or a digest.
#[derive(Debug, Clone)]
pub struct Long {
    /// Of [`Long::KIND`], though they may have a 39th digit.
    pub values: Box<Decimal128Array>,
    to_arrow: fn(&Decimal128Array) -> ArrayRef,
}

impl Long {
    pub const KIND: DataType = DataType::Decimal128(38, 0);

    pub fn new(values: Decimal128Array, to_arrow: fn(&Decimal128Array) -> ArrayRef) -> Long {
        Long { values: values.with_data_type(Long::KIND).into(), to_arrow }
    }
}

/// Decimals that each have a scale of their own, as `coalesce(price, 0)` gives.
#[derive(Debug, Clone)]
pub struct Numerics {
    /// The values, all at one scale, which no row's exceeds.
    pub units: Numbers,
    /// Each row's own. It has no NULLs.
    pub scales: Numbers,
    /// Their form in Arrow is SQL's business.
    pub to_arrow: fn(&Numerics) -> ArrayRef,
}

impl Column {
    pub fn rows(&self) -> usize {
        match self {
            Column::Plain(array) => array.len(),
            Column::Long(long) => long.values.len(),
            Column::Numbers(numbers) => numbers.rows(),
            Column::Coded(coded) => coded.codes.rows(),
            Column::Numerics(numerics) => numerics.units.rows(),
        }
    }

    /// `None` if no row is NULL.
    pub fn nulls(&self) -> Option<NullBuffer> {
        let nulls = match self {
            Column::Plain(array) => array.logical_nulls(),
            Column::Long(long) => long.values.nulls().cloned(),
            Column::Numbers(numbers) => numbers.nulls.clone(),
            Column::Coded(coded) => coded.all_nulls(),
            Column::Numerics(numerics) => numerics.units.nulls.clone(),
        };
        nulls.filter(|nulls| nulls.null_count() > 0)
    }

    pub fn to_arrow(&self) -> ArrayRef {
        match self {
            Column::Plain(array) => array.clone(),
            Column::Long(long) => (long.to_arrow)(&long.values),
            Column::Numbers(numbers) => numbers.to_arrow(),
            Column::Coded(coded) => coded.to_arrow(),
            Column::Numerics(numerics) => (numerics.to_arrow)(numerics),
        }
    }

    /// `None` unless they are of such a type, and fit.
    pub fn to_numbers(&self) -> Option<Numbers> {
        match self {
            Column::Numbers(numbers) => Some(numbers.clone()),
            Column::Plain(array) => Numbers::of(array),
            Column::Coded(coded) if coded.entries.len() <= coded.codes.rows() => {
                let entries = Numbers::of(&coded.entries)?;
                let offsets = entries.offsets.take(&coded.codes.map(|code| code as u32));
                Some(Numbers { offsets, nulls: coded.all_nulls(), ..entries })
            }
            Column::Coded(coded) if Numbers::holds(coded.entries.data_type()) => {
                Numbers::of(&coded.to_arrow())
            }
            Column::Coded(_) | Column::Numerics(_) | Column::Long(_) => None,
        }
    }

    /// About what it keeps alive. It looks at no row.
    pub fn bytes(&self) -> usize {
        match self {
            Column::Plain(array) => array.get_buffer_memory_size(),
            Column::Long(long) => long.values.get_buffer_memory_size(),
            Column::Numbers(numbers) => numbers.offsets.bytes(),
            Column::Coded(coded) => coded.codes.bytes() + coded.entries.get_buffer_memory_size(),
            Column::Numerics(numerics) => numerics.units.offsets.bytes() + numerics.scales.offsets.bytes(),
        }
    }

    pub fn slice(&self, start: usize, rows: usize) -> Column {
        match self {
            Column::Plain(array) => Column::Plain(array.slice(start, rows)),
            Column::Long(long) => Column::Long(Long::new(long.values.slice(start, rows), long.to_arrow)),
            _ => self.with_rows(&|offsets| offsets.slice(start, rows), &|nulls| nulls.slice(start, rows)),
        }
    }

    /// In the same form. `rows` has no NULL, and may repeat.
    pub fn take(&self, rows: &UInt32Array) -> Result<Column, ArrowError> {
        let picked = &rows.values()[..];
        let nulls = |nulls: &NullBuffer| {
            let (valid, first) = (nulls.validity(), nulls.offset());
            let is_valid = move |bit: usize| valid[bit / 8] >> (bit % 8) & 1 != 0;
            bits::test(picked, move |row| is_valid(first.wrapping_add(row as usize))).into()
        };
        Ok(match self {
            Column::Plain(array) => Column::Plain(take(array, rows, None)?),
            Column::Long(long) => Column::Long(Long::new(
                take(&*long.values, rows, None)?.as_primitive().clone(),
                long.to_arrow,
            )),
            Column::Numbers(numbers) if let Some(value) = numbers.only_value() => Column::Numbers(Numbers {
                nulls: numbers.nulls.as_ref().map(nulls),
                ..Numbers::constant(numbers.kind.clone(), value, picked.len())
            }),
            _ => self.with_rows(&|offsets| offsets.take(picked), &nulls),
        })
    }

    /// The `count` rows that a [mask](crate::lanes) has. It is in neither of Arrow's forms.
    pub(crate) fn filter(&self, mask: &[u64], count: usize) -> Column {
        let offsets =
            |all: &Offsets| crate::each_width!(all, all => lanes::compressed(all, mask, count).into());
        self.with_rows(&offsets, &|nulls| {
            let mut kept = BooleanBufferBuilder::new(count);
            lanes::compress_bits(nulls.inner().bit_chunks().iter_padded(), mask, &mut kept);
            kept.finish().into()
        })
    }

    fn with_rows(
        &self,
        offsets: &dyn Fn(&Offsets) -> Offsets,
        nulls: &dyn Fn(&NullBuffer) -> NullBuffer,
    ) -> Column {
        let nulls = |all: &Option<NullBuffer>| all.as_ref().map(nulls).filter(|nulls| nulls.null_count() > 0);
        let numbers = |all: &Numbers| Numbers {
            kind: all.kind.clone(),
            offsets: offsets(&all.offsets),
            nulls: nulls(&all.nulls),
            ..*all
        };
        match self {
            Column::Plain(_) | Column::Long(_) => unreachable!("Arrow has its own ways"),
            Column::Numbers(all) => Column::Numbers(numbers(all)),
            Column::Coded(all) => Column::Coded(Coded {
                codes: offsets(&all.codes),
                entries: all.entries.clone(),
                nulls: nulls(&all.nulls),
            }),
            Column::Numerics(all) => Column::Numerics(Box::new(Numerics {
                units: numbers(&all.units),
                scales: numbers(&all.scales),
                to_arrow: all.to_arrow,
            })),
        }
    }
}

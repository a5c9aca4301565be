//! Reads and writes columns of [numerics](crate::numeric), in either form.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Datum, Decimal128Array, NullBufferBuilder, make_view,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::Decimal128Type;
use berth_types::Code;
use datafusion::error::Result;

use crate::bounds::meter;
use crate::error::wrap;
use crate::numeric::encoding::is_inline;
use crate::numeric::{Number, Numeric, Small};

/// For the long values of one batch.
const BYTES_MAX: usize = 256 << 20;

#[derive(Clone, Copy)]
pub enum Numerics<'a> {
    /// Its scale is not negative.
    Fixed(&'a Decimal128Array),
    Variable(&'a BinaryViewArray),
}

impl<'a> Numerics<'a> {
    pub fn of(column: &'a dyn Array) -> Numerics<'a> {
        column
            .as_primitive_opt::<Decimal128Type>()
            .map_or_else(|| Numerics::Variable(column.as_binary_view()), Numerics::Fixed)
    }

    #[inline]
    pub fn get(self, row: usize) -> Option<Numeric> {
        match self {
            Numerics::Fixed(values) => values
                .is_valid(row)
                .then(|| Numeric::Small(Small { units: values.value(row), scale: values.scale() as u8 })),
            Numerics::Variable(values) => values.is_valid(row).then(|| match values.views()[row] {
                view if is_inline(view) => Numeric::Small(Small::of_view(view)),
                _ => Numeric::decode(values.value(row)),
            }),
        }
    }
}

/// The rows of a column of numerics.
pub fn rows(column: &dyn Array) -> impl ExactSizeIterator<Item = Option<Numeric>> {
    let values = Numerics::of(column);
    (0..column.len()).map(move |row| values.get(row))
}

/// Makes a column of the variable form.
pub struct Builder {
    views: Vec<u128>,
    bytes: Vec<u8>,
    nulls: NullBufferBuilder,
}

impl Builder {
    pub fn new(rows: usize) -> Builder {
        Builder { views: Vec::with_capacity(rows), bytes: Vec::new(), nulls: NullBufferBuilder::new(rows) }
    }

    #[inline]
    pub fn push(&mut self, value: Option<&Numeric>) -> Result<()> {
        match value {
            Some(Numeric::Small(small)) if small.fits_view() => self.push_view(small.view()),
            Some(Numeric::Small(small)) => self.push_bytes(|out| small.encode(out))?,
            Some(Numeric::Large(number)) => self.push_bytes(|out| number.encode(out))?,
            None => {
                self.views.push(0);
                self.nulls.append_null();
            }
        }
        Ok(())
    }

    #[inline]
    fn push_view(&mut self, view: u128) {
        self.views.push(view);
        self.nulls.append_non_null();
    }

    fn push_bytes(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let start = self.bytes.len();
        write(&mut self.bytes);
        if self.bytes.len() > BYTES_MAX {
            return Err(wrap(Code::OutOfMemory.error("these numerics are too large to hold in memory")));
        }
        self.push_view(make_view(&self.bytes[start..], 0, start as u32));
        Ok(())
    }

    pub fn finish(mut self) -> Result<ArrayRef> {
        let bytes = self.bytes.capacity();
        let buffers = Vec::from_iter((bytes > 0).then(|| self.bytes.into()));
        let values: ArrayRef =
            Arc::new(BinaryViewArray::try_new(self.views.into(), buffers, self.nulls.finish())?);
        if bytes > meter::UNRESERVED_BYTES / 16 {
            meter::hold(Some(&values), bytes, 0)?;
        }
        Ok(values)
    }
}

/// A column of the variable form.
pub fn collect(values: impl Iterator<Item = Result<Option<Numeric>>>) -> Result<ArrayRef> {
    let mut column = Builder::new(values.size_hint().0);
    for value in values {
        column.push(value?.as_ref())?;
    }
    column.finish()
}

/// Of views that are all inline.
pub fn of_views(views: Vec<u128>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    Ok(Arc::new(BinaryViewArray::try_new(views.into(), Vec::new(), nulls)?))
}

/// What takes big integers may take long, so the query is asked whether it still runs.
#[inline(never)]
pub fn slowly<T>(compute: impl FnOnce() -> berth_types::Result<T>) -> Result<T> {
    meter::check()?;
    compute().map_err(wrap)
}

/// Applies `small` to each value, and `large` where that gives nothing.
pub fn map(
    column: &dyn Array,
    small: impl Fn(Small) -> Option<Small>,
    large: impl Fn(&Number) -> berth_types::Result<Number>,
) -> Result<ArrayRef> {
    let each = |value: Numeric| match value.small().and_then(&small) {
        Some(result) => Ok(Numeric::Small(result)),
        None => slowly(|| large(&value.number()).map(Numeric::from)),
    };
    collect(rows(column).map(|value| value.map(each).transpose()))
}

/// The same for pairs.
pub fn zip(
    left: &dyn Datum,
    right: &dyn Datum,
    small: impl Fn(Small, Small) -> Option<Small>,
    large: impl Fn(&Number, &Number) -> berth_types::Result<Number>,
) -> Result<ArrayRef> {
    let each = |(a, b): (Numeric, Numeric)| match a.small().zip(b.small()).and_then(|(a, b)| small(a, b)) {
        Some(result) => Ok(Numeric::Small(result)),
        None => slowly(|| large(&a.number(), &b.number()).map(Numeric::from)),
    };
    let ((left, left_is_scalar), (right, right_is_scalar)) = (left.get(), right.get());
    let count = if left_is_scalar { right.len() } else { left.len() };
    let (left, right) = (Numerics::of(left), Numerics::of(right));
    collect((0..count).map(|row| {
        let a = left.get(if left_is_scalar { 0 } else { row });
        a.zip(right.get(if right_is_scalar { 0 } else { row })).map(each).transpose()
    }))
}

/// The same values in the variable form.
pub fn variable(column: &ArrayRef) -> Result<ArrayRef> {
    let Numerics::Fixed(values) = Numerics::of(column) else { return Ok(column.clone()) };
    let (scale, mut all_fit) = (values.scale() as u8, true);
    let view = |units: &i128| {
        let value = Small { units: *units, scale };
        all_fit &= value.fits_view();
        value.view()
    };
    let views = values.values().iter().map(view).collect();
    if all_fit { of_views(views, values.nulls().cloned()) } else { collect(rows(column).map(Ok)) }
}

/// Their [keys](crate::numeric::encoding).
pub fn keys(column: &dyn Array) -> Result<ArrayRef> {
    let mut keys = Builder::new(column.len());
    for value in rows(column) {
        match (value.as_ref().and_then(Numeric::small).and_then(Small::key_view), value) {
            (Some(view), _) => keys.push_view(view),
            (_, Some(value)) => {
                meter::check().and_then(|()| keys.push_bytes(|out| value.number().encode_key(out)))?
            }
            (_, None) => keys.push(None)?,
        }
    }
    keys.finish()
}

/// Reads each text with `read`, unless it is short and plain.
pub fn parse<'a>(
    texts: impl Iterator<Item = Option<&'a str>>,
    read: impl Fn(&str) -> berth_types::Result<Option<Number>>,
) -> Result<ArrayRef> {
    collect(texts.map(|text| match text.map(|text| (Small::read(text.as_bytes()), text)) {
        Some((Some(small), _)) => Ok(Some(Numeric::Small(small))),
        Some((None, text)) => slowly(|| Ok(read(text)?.map(Numeric::from))),
        None => Ok(None),
    }))
}

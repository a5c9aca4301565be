//! Reads and writes columns of [numerics](crate::numeric), in either form.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Datum, Decimal128Array, NullBufferBuilder, StringViewArray,
    make_view,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use berth_types::Code;
use datafusion::error::Result;

use crate::bounds::meter;
use crate::error::wrap;
use crate::numeric::encoding::is_inline;
use crate::numeric::{Number, Numeric, Small, Wide};

/// For the long values of one batch.
const BYTES_MAX: usize = 256 << 20;

#[derive(Clone, Copy)]
pub enum Numerics<'a> {
    /// Its scale is not negative.
    Fixed(&'a Decimal128Array),
    Variable(&'a BinaryViewArray),
    /// As a table stores them, which is as we printed them. An aggregate may be given these, and so spare making a column.
    Stored(&'a StringViewArray),
}

/// Runs `$body` with `$values` as an iterator that gives every row as a [`Small`], with whether that is its value. It
/// has no branch, so a loop over it is quick. What it gives for a NULL means nothing.
macro_rules! with_smalls {
    ($numerics:expr, |$values:ident| $body:expr) => {
        match $numerics {
            Numerics::Fixed(column) => {
                let scale = column.scale() as u8;
                let $values = column.values().iter().map(move |units| (Small { units: *units, scale }, true));
                $body
            }
            Numerics::Variable(column) => {
                let read = |view: &u128| (Small::of_view(*view), $crate::numeric::encoding::is_inline(*view));
                let $values = column.views().iter().map(read);
                $body
            }
            Numerics::Stored(column) => {
                let $values = column.views().iter().map(|view| Small::of_stored_view(*view));
                $body
            }
        }
    };
}
pub(crate) use with_smalls;

impl<'a> Numerics<'a> {
    pub fn of(column: &'a dyn Array) -> Numerics<'a> {
        match column.data_type() {
            DataType::Utf8View => Numerics::Stored(column.as_string_view()),
            DataType::BinaryView => Numerics::Variable(column.as_binary_view()),
            _ => Numerics::Fixed(column.as_primitive()),
        }
    }

    /// Its value, if that is at hand.
    #[inline(always)]
    fn small(self, row: usize) -> Option<Small> {
        match self {
            Numerics::Fixed(values) => Some(Small { units: values.value(row), scale: values.scale() as u8 }),
            Numerics::Variable(values) => {
                Some(values.views()[row]).filter(|view| is_inline(*view)).map(Small::of_view)
            }
            Numerics::Stored(_) => None,
        }
    }

    /// Its value, if that takes no big integer.
    #[inline(always)]
    pub fn wide(self, row: usize) -> Option<Wide> {
        match self {
            _ if let Some(small) = self.small(row) => Some(small.into()),
            Numerics::Variable(values) => Wide::decode(values.value(row)),
            _ => self.get(row)?.wide(),
        }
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
            Numerics::Stored(texts) => texts.is_valid(row).then(|| {
                let text = texts.value(row);
                let long = || Number::read(text).and_then(Result::ok).unwrap_or(Number::NaN).into();
                Small::read(text.as_bytes()).map_or_else(long, Numeric::Small)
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
            Some(long) => self.push_bytes(|out| long.encode(out))?,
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
        finished(self.views, self.bytes, self.nulls.finish())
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

/// Makes a column from a view for each row, or from none where `slow` is to write the row. It is not asked for a NULL.
#[inline(always)]
pub fn of_views(
    views: impl Iterator<Item = (u128, bool)>,
    nulls: Option<NullBuffer>,
    slow: &dyn Fn(usize, &mut Builder) -> Result<()>,
) -> Result<ArrayRef> {
    filled_in(quick_views(views), nulls, slow)
}

/// Zero where there is none. A flag that this loop set for those would make it twice as slow.
#[inline(always)]
pub fn quick_views(views: impl Iterator<Item = (u128, bool)>) -> Vec<u128> {
    views.map(|(view, is_right)| if is_right { view } else { 0 }).collect()
}

fn filled_in(
    views: Vec<u128>,
    nulls: Option<NullBuffer>,
    slow: &dyn Fn(usize, &mut Builder) -> Result<()>,
) -> Result<ArrayRef> {
    filled_in_widely(views, nulls, |_| None, slow)
}

/// `slow` is asked only for the rows that `wide` has no value for.
#[inline(never)]
fn filled_in_widely(
    mut views: Vec<u128>,
    nulls: Option<NullBuffer>,
    wide: impl Fn(usize) -> Option<Wide>,
    slow: &dyn Fn(usize, &mut Builder) -> Result<()>,
) -> Result<ArrayRef> {
    let (mut rest, missing) = (Builder::new(0), views.iter().filter(|view| **view as u8 == 0).count());
    let is_missing =
        |(row, view): &(usize, &mut u128)| **view == 0 && nulls.as_ref().is_none_or(|it| it.is_valid(*row));
    let (mut end, mut needs_slow) = (0, false);
    if missing > 0 {
        let mut room = vec![0; (missing * Wide::BYTES_MAX).min(BYTES_MAX)];
        for (row, view) in views.iter_mut().enumerate().filter(is_missing) {
            let found =
                wide(row).zip(room[end..].first_chunk_mut()).map(|(value, room)| value.view(room, end));
            let (own, used) = found.unwrap_or_default();
            (*view, end, needs_slow) = (own, end + used, needs_slow | found.is_none());
        }
        room.truncate(end);
        rest.bytes = if 2 * end < room.capacity() { room.clone() } else { room };
    }
    if needs_slow {
        for (row, view) in views.iter_mut().enumerate().filter(is_missing) {
            slow(row, &mut rest)?;
            *view = rest.views.pop().unwrap_or(0);
        }
    }
    finished(views, rest.bytes, nulls)
}

fn finished(views: Vec<u128>, bytes: Vec<u8>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let held = bytes.capacity();
    let buffers = Vec::from_iter((held > 0).then(|| bytes.into()));
    let values: ArrayRef = Arc::new(BinaryViewArray::try_new(views.into(), buffers, nulls)?);
    if held > meter::UNRESERVED_BYTES / 16 {
        meter::hold(Some(&values), held, 0)?;
    }
    Ok(values)
}

#[inline(always)]
fn view_of(value: Option<Small>) -> (u128, bool) {
    value.map_or((0, false), |value| (value.view(), value.fits_view()))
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
    let values = Numerics::of(column);
    let views = (0..column.len()).map(|row| view_of(values.small(row).and_then(&small)));
    of_views(views, column.nulls().cloned(), &|row, out| {
        out.push(values.get(row).map(each).transpose()?.as_ref())
    })
}

/// Keeps the short values that `stays` is true of. To the others it applies `wide`, and `large` where that gives nothing.
pub fn map_some(
    column: &dyn Array,
    stays: impl Fn(Small) -> bool,
    wide: impl Fn(Wide) -> Option<Wide>,
    large: impl Fn(&Number) -> berth_types::Result<Number>,
) -> Result<ArrayRef> {
    let values = Numerics::of(column);
    let view = |(value, is_read): (Small, bool)| (value.view(), is_read & value.fits_view() & stays(value));
    let views = with_smalls!(values, |values| quick_views(values.map(view)));
    let each = |value: Numeric| slowly(|| large(&value.number()).map(Numeric::from));
    filled_in_widely(views, column.nulls().cloned(), |row| wide(values.wide(row)?), &|row, out| {
        out.push(values.get(row).map(each).transpose()?.as_ref())
    })
}

/// As [`map`], for pairs.
pub fn zip(
    left: &dyn Datum,
    right: &dyn Datum,
    small: impl Fn(Small, Small) -> Option<Small>,
    large: impl Fn(&Number, &Number) -> berth_types::Result<Number>,
) -> Result<ArrayRef> {
    let pairs = Pairs::of(left, right);
    let each = |row| small(pairs.left.small(row * pairs.steps[0])?, pairs.right.small(row * pairs.steps[1])?);
    let views = quick_views((0..pairs.count).map(|row| view_of(each(row))));
    pairs.finish(views, |a, b| small(a.small()?, b.small()?).map(Wide::from), &large)
}

/// The operands of a call, either of which may be a constant.
pub struct Pairs<'a> {
    pub left: Numerics<'a>,
    pub right: Numerics<'a>,
    /// 0 for a constant, and otherwise 1.
    pub steps: [usize; 2],
    count: usize,
    nulls: Option<NullBuffer>,
}

impl<'a> Pairs<'a> {
    pub fn of(left: &'a dyn Datum, right: &'a dyn Datum) -> Pairs<'a> {
        let sides = [left.get(), right.get()];
        let count = sides[usize::from(sides[0].1)].0.len();
        let [a, b] = sides.map(|(values, is_constant)| match is_constant {
            true => values.is_null(0).then(|| NullBuffer::new_null(count)),
            false => values.nulls().cloned(),
        });
        let ([left, right], steps) =
            (sides.map(|side| Numerics::of(side.0)), sides.map(|side| usize::from(!side.1)));
        Pairs { left, right, steps, count, nulls: NullBuffer::union(a.as_ref(), b.as_ref()) }
    }

    /// `views` are from [`quick_views`].
    pub fn finish(
        &self,
        views: Vec<u128>,
        wide: impl Fn(Wide, Wide) -> Option<Wide>,
        large: &dyn Fn(&Number, &Number) -> berth_types::Result<Number>,
    ) -> Result<ArrayRef> {
        let Pairs { left, right, steps, .. } = *self;
        let each = |(a, b): (Numeric, Numeric)| slowly(|| large(&a.number(), &b.number()).map(Numeric::from));
        let wide = move |row| wide(left.wide(row * steps[0])?, right.wide(row * steps[1])?);
        filled_in_widely(views, self.nulls.clone(), wide, &|row, out| {
            let pair = self.left.get(row * self.steps[0]).zip(self.right.get(row * self.steps[1]));
            out.push(pair.map(each).transpose()?.as_ref())
        })
    }
}

/// The same values in the variable form.
pub fn variable(column: &ArrayRef) -> Result<ArrayRef> {
    let numerics = Numerics::of(column);
    if let Numerics::Variable(_) = numerics {
        return Ok(column.clone());
    }
    filled_in(views_of(numerics), column.nulls().cloned(), &|row, out| out.push(numerics.get(row).as_ref()))
}

/// The same for one batch of whole numbers, which is too little to ask the meter for.
pub fn of_whole(values: &Decimal128Array) -> ArrayRef {
    let mut column = Builder::new(values.len());
    for value in values {
        column.push(value.map(|units| Numeric::Small(Small::whole(units))).as_ref()).expect("they are short");
    }
    let buffers = Vec::from_iter((!column.bytes.is_empty()).then(|| column.bytes.into()));
    Arc::new(BinaryViewArray::new(column.views.into(), buffers, column.nulls.finish()))
}

fn views_of(numerics: Numerics) -> Vec<u128> {
    with_smalls!(numerics, |values| quick_views(
        values.map(|(value, is_read)| (value.view(), is_read & value.fits_view()))
    ))
}

/// In the variable form: `column` in the rows that are `chosen`, and a `constant` in the others.
pub fn or_constant(column: &ArrayRef, chosen: &BooleanBuffer, constant: Small) -> Result<ArrayRef> {
    let numerics = Numerics::of(column);
    let nulls = column.nulls().map(|nulls| NullBuffer::new(nulls.inner() | &!chosen));
    let slow = |row, out: &mut Builder| {
        out.push(if chosen.value(row) { numerics.get(row) } else { Some(Numeric::Small(constant)) }.as_ref())
    };
    let mut views = views_of(numerics);
    let other = if constant.fits_view() { constant.view() } else { 0 };
    (!chosen).set_indices().for_each(|row| views[row] = other);
    filled_in(views, nulls, &slow)
}

/// Their [keys](crate::numeric::encoding).
pub fn keys(column: &dyn Array) -> Result<ArrayRef> {
    let numerics = Numerics::of(column);
    let slow = |row, out: &mut Builder| {
        let value = numerics.get(row).expect("it is not NULL");
        match value.small() {
            Some(small) if small.digits() <= 38 => out.push_bytes(|bytes| small.encode_key(bytes)),
            _ => meter::check().and_then(|()| out.push_bytes(|bytes| value.number().encode_key(bytes))),
        }
    };
    with_smalls!(numerics, |values| {
        let views =
            values.map(|(value, is_read)| value.key_view().map_or((0, false), |view| (view, is_read)));
        of_views(views, column.nulls().cloned(), &slow)
    })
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

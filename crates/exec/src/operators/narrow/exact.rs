//! Arithmetic, comparisons and choices in the narrowest integers that the operands' ranges allow.
//!
//! A result's range is computed first, with checks. The rows then need none, and may wrap in any width that holds the
//! range's span.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use berth_columns::{Column, Numbers, Numerics, Offsets, Width, bits, each_width, simd};
use berth_sql::functions::number::column::of_views;
use berth_sql::numeric::{Small, short_ten_to};
use berth_types::NUMERIC;
use datafusion::logical_expr::Operator;

/// Numbers, whatever their type. The `kind` of their units means nothing.
pub(in crate::operators) struct Exact {
    pub units: Numbers,
    pub scale: i8,
    /// The scale that each row shows, if that is not always `scale`.
    pub scales: Option<Numbers>,
}

/// Compiles `$body`, which makes a `Vec<$width>`, for the widths that results have. Each more would be many more loops.
macro_rules! narrowest {
    ([$least:expr, $greatest:expr], $nulls:expr, $width:ident => $body:expr) => {{
        let offsets: Offsets = match $greatest.abs_diff($least) {
            ..0x100 => narrowest!(@ u8, $width, $body),
            0x100..0x1_0000_0000 => narrowest!(@ u32, $width, $body),
            _ => narrowest!(@ u64, $width, $body),
        };
        Numbers { kind: DataType::Int64, base: $least, offsets, least: $least, greatest: $greatest, nulls: $nulls }
    }};
    (@ $chosen:ty, $width:ident, $body:expr) => {{
        type $width = $chosen;
        $body.into()
    }};
}

impl Exact {
    /// Ten to this fits 64 bits.
    pub const SCALE_MAX: i8 = 18;

    pub fn holds(kind: &DataType) -> bool {
        Numbers::holds(kind) || *kind == NUMERIC
    }

    pub fn of(column: Column) -> Option<Exact> {
        let (units, scales) = match column {
            Column::Numerics(numerics) => (numerics.units, Some(numerics.scales)),
            other => (other.to_numbers()?, None),
        };
        let scale = scale_of(&units.kind);
        let scales = scales.filter(|scales| scales.only_value() != Some(scale.into()));
        (scale >= 0).then_some(Exact { units, scale, scales })
    }

    pub fn constant(units: Option<i64>, scale: i8, rows: usize) -> Exact {
        let nulls = units.is_none().then(|| NullBuffer::new_null(rows));
        let units = Numbers { nulls, ..Numbers::constant(DataType::Int64, units.unwrap_or(0), rows) };
        Exact { units, scale, scales: None }
    }

    /// `None` unless that type surely holds every value as it is.
    pub fn into_column(self, kind: &DataType) -> Option<Column> {
        let limit = match kind {
            &NUMERIC => {
                let (scales, kind) = (self.each_scale(), DataType::Decimal128(38, self.scale));
                let numerics = Numerics { units: Numbers { kind, ..self.units }, scales, to_arrow };
                return (self.scale <= Exact::SCALE_MAX).then(|| Column::Numerics(numerics.into()));
            }
            DataType::Int16 => i16::MAX.into(),
            DataType::Int32 | DataType::Date32 => i32::MAX.into(),
            DataType::Decimal128(digits @ ..19, _) => 10i128.pow((*digits).into()) - 1,
            _ => i128::MAX,
        };
        let units = self.at_scale(scale_of(kind))?;
        (-limit <= units.least.into() && i128::from(units.greatest) <= limit)
            .then(|| Column::Numbers(Numbers { kind: kind.clone(), ..units }))
    }

    pub fn plus(self, other: Exact) -> Option<Exact> {
        self.aligned(other, add)
    }

    pub fn minus(self, other: Exact) -> Option<Exact> {
        self.aligned(other, subtract)
    }

    pub fn times(self, other: Exact) -> Option<Exact> {
        let scales = self.varies_with(&other).then(|| add(self.each_scale(), other.each_scale())).flatten();
        Some(Exact {
            scale: self.scale.checked_add(other.scale)?,
            units: multiply(&self.units, &other.units)?,
            scales,
        })
    }

    /// Of integers, by a positive constant.
    pub fn over(mut self, divisor: Exact) -> Option<Exact> {
        self.units.nulls = either_null(&self.units, &divisor.units);
        self.divided(divisor.units.only_value()?, 0, 0)
    }

    /// Of integers, by a constant that is less than the bits in which any is shifted.
    pub fn shifted_right(self, count: Exact) -> Option<Exact> {
        let by = count.units.only_value().filter(|by| (0..i32::BITS.into()).contains(by))? as u32;
        let [least, greatest] = [self.units.least >> by, self.units.greatest >> by];
        let units = narrowest!([least, greatest], either_null(&self.units, &count.units), W => {
            self.units.map(move |value| W::of(value.wrapping_shr(by).wrapping_sub(least) as u64))
        });
        Some(Exact { units, ..self })
    }

    /// Halves go away from zero.
    pub fn rounded(self, scale: i8) -> Option<Exact> {
        let Ok(dropped @ 1..) = u32::try_from(self.scale - scale) else { return Some(self) };
        let by = 10i64.checked_pow(dropped)?;
        self.divided(by, by / 2, scale)
    }

    pub fn floor(self) -> Option<Exact> {
        let by = 10i64.checked_pow(self.scale as u32)?;
        if self.units.least >= 0 && self.fits_floats() {
            return self.divided(by, 0, 0);
        }
        let [least, greatest] = [self.units.least, self.units.greatest].map(|end| end.div_euclid(by));
        let offsets =
            Vec::from_iter(self.units.values().into_iter().map(|it| it.div_euclid(by) as u64)).into();
        Some(Exact {
            units: Numbers { base: 0, offsets, least, greatest, ..self.units },
            scale: 0,
            scales: None,
        })
    }

    /// Toward zero, after a `nudge` away from it. No processor divides vectors of integers, but floats this small never
    /// round a quotient up to a whole number.
    fn divided(self, by: i64, nudge: i64, scale: i8) -> Option<Exact> {
        const WHOLE: f64 = 1.5 * (1u64 << 52) as f64;
        (self.fits_floats() && (1..1 << 50).contains(&by)).then_some(())?;
        let quotient = move |units: i64| {
            let nudged = units as f64 + (nudge as f64).copysign(units as f64);
            ((nudged / by as f64).trunc() + WHOLE).to_bits().wrapping_sub(WHOLE.to_bits())
        };
        let [least, greatest] = [self.units.least, self.units.greatest].map(|end| quotient(end) as i64);
        let units =
            Numbers { base: 0, offsets: self.units.map(quotient).into(), least, greatest, ..self.units };
        Some(Exact { units, scale, scales: None })
    }

    /// The nearest, by one division.
    pub fn to_floats(&self) -> Option<ArrayRef> {
        let divisor =
            (self.fits_floats() && self.scale <= 15).then(|| 10i64.pow(self.scale as u32) as f64)?;
        let floats = match self.scale {
            0 => self.units.map(|units| units as f64),
            _ => self.units.map(move |units| units as f64 / divisor),
        };
        Some(Arc::new(Float64Array::new(floats.into(), self.units.nulls.clone())))
    }

    fn fits_floats(&self) -> bool {
        self.units.least.unsigned_abs().max(self.units.greatest.unsigned_abs()) < 1 << 50
    }

    pub fn compare(self, how: Operator, other: Exact) -> Option<BooleanArray> {
        let Numbers { base, offsets, least, greatest, nulls, .. } = self.minus(other)?.units;
        let (low, high) = match how {
            Operator::Lt => (least, -1),
            Operator::LtEq => (least, 0),
            Operator::Gt => (1, greatest),
            Operator::GtEq => (0, greatest),
            _ => (0, 0),
        };
        let (low, high) = (low.max(least), high.min(greatest));
        let truths = match low > high || (low, high) == (least, greatest) {
            true => bits::all(low <= high, offsets.rows()),
            false => {
                each_width!(&offsets, offsets => between(offsets, low.wrapping_sub(base), high.abs_diff(low)))
            }
        };
        Some(BooleanArray::new(if how == Operator::NotEq { !&truths } else { truths }, nulls))
    }

    /// Its own values in the `chosen` rows, and those of `others` in the rest.
    pub fn or_else(self, chosen: &BooleanBuffer, others: Exact) -> Option<Exact> {
        let scale = self.scale.max(others.scale);
        let scales = (self.varies_with(&others) || self.scale != others.scale)
            .then(|| choose(chosen, self.each_scale(), others.each_scale()));
        Some(Exact { units: choose(chosen, self.at_scale(scale)?, others.at_scale(scale)?), scale, scales })
    }

    pub fn each_scale(&self) -> Numbers {
        let same = || Numbers::constant(DataType::Int64, self.scale.into(), self.units.rows());
        self.scales.clone().unwrap_or_else(same)
    }

    fn varies_with(&self, other: &Exact) -> bool {
        self.scales.is_some() || other.scales.is_some()
    }

    fn aligned(self, other: Exact, compute: fn(Numbers, Numbers) -> Option<Numbers>) -> Option<Exact> {
        let scale = self.scale.max(other.scale);
        let decides = |side: &Exact| side.scales.is_none() && side.scale == scale;
        let scales = (!decides(&self) && !decides(&other))
            .then(|| combine(&self.each_scale(), &other.each_scale(), [0, scale.into()], u64::max));
        Some(Exact { units: compute(self.at_scale(scale)?, other.at_scale(scale)?)?, scale, scales })
    }

    fn at_scale(self, scale: i8) -> Option<Numbers> {
        match 10i64.checked_pow(scale.checked_sub(self.scale)?.try_into().ok()?)? {
            1 => Some(self.units),
            factor => multiply(&self.units, &Numbers::constant(DataType::Int64, factor, self.units.rows())),
        }
    }
}

pub(super) fn scale_of(kind: &DataType) -> i8 {
    if let DataType::Decimal128(_, scale) = kind { *scale } else { 0 }
}

fn to_arrow(Numerics { units, scales, .. }: &Numerics) -> ArrayRef {
    let common = scale_of(&units.kind) as u8;
    let view = |(units, scale): (i64, u8)| {
        let is_as_held = (scale == common) | (units == 0);
        let units = if is_as_held { units } else { units / short_ten_to(common - scale).0 };
        (Small { units: units.into(), scale }.view(), true)
    };
    let views = units.values().into_iter().zip(scales.map(|scale| scale as u8)).map(view);
    of_views(views, units.nulls.clone(), &|_, _| Ok(())).expect("a view holds 64 bits")
}

fn add(a: Numbers, b: Numbers) -> Option<Numbers> {
    let range = [a.least.checked_add(b.least)?, a.greatest.checked_add(b.greatest)?];
    Some(match (a.only_value(), b.only_value()) {
        (_, Some(step)) => shifted(a, step, range, &b),
        (Some(step), _) => shifted(b, step, range, &a),
        _ => combine(&a, &b, range, u64::wrapping_add),
    })
}

fn subtract(a: Numbers, b: Numbers) -> Option<Numbers> {
    let range = [a.least.checked_sub(b.greatest)?, a.greatest.checked_sub(b.least)?];
    Some(match b.only_value() {
        Some(step) => shifted(a, step.wrapping_neg(), range, &b),
        None => combine(&a, &b, range, u64::wrapping_sub),
    })
}

fn multiply(a: &Numbers, b: &Numbers) -> Option<Numbers> {
    let (mut least, mut greatest) = (i64::MAX, i64::MIN);
    for (a, b) in [(a.least, b.least), (a.least, b.greatest), (a.greatest, b.least), (a.greatest, b.greatest)]
    {
        (least, greatest) = (least.min(a.checked_mul(b)?), greatest.max(a * b));
    }
    Some(match least == greatest {
        true => Numbers { nulls: either_null(a, b), ..Numbers::constant(DataType::Int64, least, a.rows()) },
        false => combine(a, b, [least, greatest], u64::wrapping_mul),
    })
}

/// It touches no row. `step` comes from `constant`.
fn shifted(numbers: Numbers, step: i64, [least, greatest]: [i64; 2], constant: &Numbers) -> Numbers {
    Numbers {
        base: numbers.base.wrapping_add(step),
        least,
        greatest,
        nulls: either_null(&numbers, constant),
        ..numbers
    }
}

fn either_null(a: &Numbers, b: &Numbers) -> Option<NullBuffer> {
    NullBuffer::union(a.nulls.as_ref(), b.nulls.as_ref())
}

/// The low bits of what `operation` gives must depend only on those of its operands.
fn combine(
    a: &Numbers,
    b: &Numbers,
    [least, greatest]: [i64; 2],
    operation: impl Fn(u64, u64) -> u64 + Copy,
) -> Numbers {
    narrowest!([least, greatest], either_null(a, b), W => {
        let (mut out, base) = (counted_from::<W>(0, a), b.base as u64);
        b.offsets.update(&mut out, move |a, offset| {
            W::of(operation(a.wide(), W::of(base.wrapping_add(offset)).wide()).wrapping_sub(least as u64))
        });
        out
    })
}

#[inline(never)]
fn counted_from<W: Width>(least: i64, numbers: &Numbers) -> Vec<W> {
    numbers.map(move |value| W::of(value.wrapping_sub(least) as u64))
}

pub(super) fn choose(chosen: &BooleanBuffer, a: Numbers, b: Numbers) -> Numbers {
    let of_a = a.nulls.as_ref().map(|nulls| NullBuffer::new(nulls.inner() | &!chosen));
    let of_b = b.nulls.as_ref().map(|nulls| NullBuffer::new(nulls.inner() | chosen));
    let nulls = NullBuffer::union(of_a.as_ref(), of_b.as_ref()).filter(|nulls| nulls.null_count() > 0);
    let is_null = |side: &Numbers| side.nulls.as_ref().is_some_and(|nulls| nulls.null_count() == nulls.len());
    if is_null(&a) || is_null(&b) {
        return Numbers { nulls, ..if is_null(&a) { b } else { a } };
    }
    let (least, greatest, chosen) = (a.least.min(b.least), a.greatest.max(b.greatest), bits::bytes(chosen));
    narrowest!([least, greatest], nulls, W => {
        let mut out = counted_from::<W>(least, &b);
        each_width!(&a.offsets, offsets => simd!({
            let step = a.base.wrapping_sub(least) as u64;
            for ((out, offset), is_chosen) in out.iter_mut().zip(offsets).zip(&chosen) {
                *out = std::hint::select_unpredictable(*is_chosen != 0, W::of(offset.wide().wrapping_add(step)), *out);
            }
        }));
        out
    })
}

/// Which lie from `first` to `span` past it, wrapping. Either end may be beyond what their width holds.
fn between<W: Width>(offsets: &[W], first: i64, span: u64) -> BooleanBuffer {
    let (first, top) = (first as u64, W::MAX.wide());
    let (first, span) = match first.overflowing_add(span) {
        _ if top == u64::MAX => (first, span),
        _ if first <= top => (first, span.min(top - first)),
        (last, true) => (0, last.min(top)),
        (_, false) => return bits::all(false, offsets.len()),
    };
    bits::test(offsets, move |offset| W::of(offset.wide().wrapping_sub(first)) <= W::of(span))
}

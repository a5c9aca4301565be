//! One value, as a kernel reads it from a column or the binder from a constant.

use std::cmp::Ordering;

use datafusion::scalar::ScalarValue;

use super::{Number, Rounding, Small, Wide, ten_to};

/// It is small if it can be.
#[derive(Debug, Clone)]
pub enum Numeric {
    Small(Small),
    Wide(Wide),
    Large(Box<Number>),
}

impl From<Number> for Numeric {
    fn from(number: Number) -> Numeric {
        number.small().map_or_else(|| Numeric::Large(Box::new(number)), Numeric::Small)
    }
}

impl From<Wide> for Numeric {
    #[inline]
    fn from(wide: Wide) -> Numeric {
        wide.small().map_or(Numeric::Wide(wide), Numeric::Small)
    }
}

impl Numeric {
    pub fn decode(bytes: &[u8]) -> Numeric {
        Wide::decode(bytes).map_or_else(|| Number::decode(bytes).into(), Numeric::from)
    }

    pub fn number(&self) -> Number {
        match self {
            Numeric::Small(small) => (*small).into(),
            Numeric::Wide(wide) => (*wide).into(),
            Numeric::Large(number) => (**number).clone(),
        }
    }

    #[inline]
    pub fn small(&self) -> Option<Small> {
        if let Numeric::Small(small) = self { Some(*small) } else { None }
    }

    #[inline]
    pub fn wide(&self) -> Option<Wide> {
        match self {
            Numeric::Small(small) => Some((*small).into()),
            Numeric::Wide(wide) => Some(*wide),
            Numeric::Large(_) => None,
        }
    }

    /// What it holds on the heap.
    pub fn heap_bytes(&self) -> usize {
        if let Numeric::Large(number) = self { number.bytes() } else { 0 }
    }

    #[inline]
    pub fn compare(&self, other: &Numeric) -> Ordering {
        let quickly = self.small().zip(other.small()).and_then(|(a, b)| a.compare(b));
        let quickly = quickly.or_else(|| self.wide()?.compare(other.wide()?));
        quickly.unwrap_or_else(|| self.number().cmp(&other.number()))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Numeric::Small(small) => small.write(out),
            Numeric::Wide(_) => self.number().write(out),
            Numeric::Large(number) => number.write(out),
        }
    }

    /// NaN and the infinities have none.
    pub fn scale(&self) -> Option<i64> {
        match self {
            Numeric::Small(small) => Some(small.scale.into()),
            Numeric::Wide(wide) => Some(wide.scale.into()),
            Numeric::Large(number) => number.finite().map(|value| value.scale),
        }
    }

    /// In units of the last place of a `Decimal128`, if it fits one when it is rounded.
    #[inline]
    pub fn fixed(&self, precision: u8, scale: i8, rounding: Rounding) -> Option<i128> {
        let quickly = self.small().and_then(|value| value.rounded(scale.into(), rounding));
        let rounded = quickly.or_else(|| self.number().rounded(scale.into(), rounding).ok()?.small())?;
        let units = if scale < 0 { rounded.units / ten_to(-i64::from(scale))? } else { rounded.units };
        (units.checked_abs()? < ten_to(precision.into())?).then_some(units)
    }

    /// The same, if no digit is lost.
    pub fn exactly_fixed(&self, precision: u8, scale: i8) -> Option<i128> {
        self.fixed(precision, scale, Rounding::Down)
            .filter(|units| self.fixed(precision, scale, Rounding::Up) == Some(*units))
    }

    /// Of a constant in either form that is not NULL.
    pub fn of(constant: &ScalarValue) -> Option<Numeric> {
        match constant {
            ScalarValue::Decimal128(Some(units), _, scale) => {
                Small::new(*units, (*scale).into()).map(Numeric::Small)
            }
            ScalarValue::BinaryView(Some(bytes)) => Some(Numeric::decode(bytes)),
            _ => None,
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Numeric::Small(small) => small.encode(out),
            Numeric::Wide(wide) => wide.encode(out),
            Numeric::Large(number) => number.encode(out),
        }
    }

    /// In the variable form.
    pub fn constant(&self) -> ScalarValue {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        ScalarValue::BinaryView(Some(bytes))
    }

    /// In the smallest fixed form that has its scale, if there is one.
    pub fn smallest_constant(&self) -> ScalarValue {
        match self.small().map(|value| (value, value.digits().max(value.scale.into()).max(1))) {
            Some((value, digits @ ..=38)) => {
                ScalarValue::Decimal128(Some(value.units), digits as u8, value.scale as i8)
            }
            _ => self.constant(),
        }
    }
}

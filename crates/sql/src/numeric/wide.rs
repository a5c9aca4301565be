//! Numbers that fit 256 bits, and so need no memory of their own. Each operation gives `None` where a
//! [`Number`](super::Number) is needed.

use std::sync::LazyLock;

use arrow::datatypes::i256;

use super::Small;

/// It counts units of its last place.
#[derive(Debug, Clone, Copy)]
pub struct Wide {
    pub units: i256,
    /// At most [`Small::SCALE_MAX`].
    pub scale: u8,
}

#[inline]
fn wide_ten_to(exponent: i64) -> Option<i256> {
    static POWERS: LazyLock<[i256; 77]> =
        LazyLock::new(|| std::array::from_fn(|exponent| i256::from(10).wrapping_pow(exponent as u32)));
    POWERS.get(exponent as usize).copied()
}

/// Most factors fit 128 bits, and then need no check.
#[inline(always)]
fn times(a: i256, b: i256) -> Option<i256> {
    if narrow(a).is_some() & narrow(b).is_some() { Some(a.wrapping_mul(b)) } else { a.checked_mul(b) }
}

#[inline(always)]
fn narrow(units: i256) -> Option<i128> {
    let (low, high) = units.to_parts();
    (high == low as i128 >> 127).then_some(low as i128)
}

impl From<Small> for Wide {
    #[inline(always)]
    fn from(value: Small) -> Wide {
        Wide { units: i256::from_i128(value.units), scale: value.scale }
    }
}

impl Wide {
    #[inline(always)]
    pub fn small(self) -> Option<Small> {
        Some(Small { units: narrow(self.units)?, scale: self.scale })
    }

    /// In units of a place that is not before its last.
    #[inline(always)]
    fn units_at(self, scale: u8) -> Option<i256> {
        if scale == self.scale {
            return Some(self.units);
        }
        times(self.units, wide_ten_to(i64::from(scale) - i64::from(self.scale))?)
    }

    pub fn compare(self, other: Wide) -> Option<std::cmp::Ordering> {
        let scale = self.scale.max(other.scale);
        Some(self.units_at(scale)?.cmp(&other.units_at(scale)?))
    }

    #[inline(always)]
    pub fn plus(self, other: Wide) -> Option<Wide> {
        let scale = self.scale.max(other.scale);
        Some(Wide { units: self.units_at(scale)?.checked_add(other.units_at(scale)?)?, scale })
    }

    #[inline(always)]
    pub fn minus(self, other: Wide) -> Option<Wide> {
        self.plus(Wide { units: other.units.checked_neg()?, ..other })
    }

    #[inline(always)]
    pub fn times(self, other: Wide) -> Option<Wide> {
        let scale = Some(self.scale + other.scale).filter(|scale| *scale <= Small::SCALE_MAX)?;
        Some(Wide { units: times(self.units, other.units)?, scale })
    }

    /// As a `numeric(precision, scale)`.
    #[inline]
    pub fn fitted(self, precision: i64, scale: i64) -> Option<Wide> {
        let places = Small::new(0, scale)?.scale;
        let rounded = match places < self.scale {
            true => self.small()?.rounded(scale, super::Rounding::Nearest)?.into(),
            false => Wide { units: self.units_at(places)?, scale: places },
        };
        (rounded.units.checked_abs()? < wide_ten_to(precision.min(76))?).then_some(rounded)
    }
}

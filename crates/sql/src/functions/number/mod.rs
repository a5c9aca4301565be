//! Arithmetic and functions of numbers.

pub(crate) mod arithmetic;
pub(crate) mod bits;
pub(crate) mod casts;
pub(crate) mod digits;
pub(crate) mod double_double;
pub(crate) mod floats;
pub(crate) mod powers;
pub(crate) mod quotient;

//! Arithmetic and functions of numbers.

pub mod arithmetic;
pub mod bits;
pub mod casts;
pub mod column;
pub mod digits;
pub mod floats;
pub mod numerics;

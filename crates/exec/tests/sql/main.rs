//! SQL through the whole engine: planned, encoded, decoded and run.

mod harness;
mod limits;
mod meaning;
mod operators;
mod random;
mod round_trip;
mod spilling;

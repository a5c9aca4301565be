//! SQL through the whole engine: planned, encoded, decoded and run.

mod direct;
mod harness;
mod limits;
mod meaning;
mod random;
mod round_trip;

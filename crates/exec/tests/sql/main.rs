//! SQL through the whole engine: planned, encoded, decoded and run.

#[path = "../common/mod.rs"]
mod common;
mod harness;
mod large;
mod limits;
mod meaning;
mod operators;
mod random;
mod round_trip;
mod spilling;

//! The freight benchmark.

fn main() {}

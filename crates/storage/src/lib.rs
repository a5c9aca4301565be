//! One worker's replicas, on disk and in cache.

pub mod segment;
mod zone;

//! One worker's replicas, on disk and in cache.

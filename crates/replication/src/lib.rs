//! A worker's side of commits, repair and compaction.

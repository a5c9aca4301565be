//! Rows between fragments. An attempt's output is materialized in a [`Buffer`], in memory or on disk. Readers pull
//! the rows of their assignments from it, any number of times.
//!
//! ```text
//!  chunks ─► Router ─► Builder ─► Buffer ─► page(Selection, cursor) ─► encode ─► a reader's Builder
//! ```
//!
//! Columns keep their narrow forms all the way: in memory, on disk and on the wire (journal/narrow-exchanges.md).
//!
//! - Rows are **routed** if each goes to a partition, as for a shuffle. A **stretch** is consecutive rows of one.
//! - A **run** is about 2 MiB of rows, which a [`Packer`] has joined. It is sorted by partition if they are routed.
//! - A **block** is a slice of a run. It records its first and last partition, so that readers can skip it.
//! - A **page** is one reader's rows from some consecutive blocks. Its **cursor** is the first block's position.
//!
//! A run stays in memory if the [`Budget`] grants its bytes. Otherwise the latest runs are merged and spilled to a
//! file, in blocks that each have a checksum.
//!
//! Invariant: a buffer never changes once it is finished. So a retry or a hedge reads the same rows, and
//! assignments that cover the partitions exactly once read each row exactly once.

mod buffer;
mod builder;
mod dictionary;
mod disk_calls;
mod floats;
mod gather;
mod packer;
mod planes;
mod ranks;
mod router;
mod rows;
mod select;
mod sorting;
mod spill;
mod steps;
mod wire;

pub use buffer::{Budget, Buffer, Page};
pub use builder::{Builder, Storage};
pub use disk_calls::{Patience, waiting_for_disk};
pub use packer::Packer;
pub use router::{Router, place_in_order};
pub use rows::{Routed, Rows, arrow_bytes, text_kept_alive_bytes};
pub use select::{Selection, keep_skew_split};
pub use spill::{Extent, SpillDisk, SpillFile};
pub use wire::{decode, decode_rows, encode, encode_rows};

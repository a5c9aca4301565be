//! Rows between fragments. An attempt's output is routed to partitions, sorted by them and kept in a
//! [`Buffer`], in memory or on disk. Readers pull the rows of their shares from it, any number of times.

mod buffer;
mod builder;
mod rows;
mod select;
mod spill;
mod wire;

pub use buffer::{Budget, Buffer, Page};
pub use builder::{Builder, Room};
pub use rows::{route, without_partitions};
pub use select::{Selection, keep_skew_split};
pub use wire::{decode, encode};

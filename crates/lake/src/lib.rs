//! Files in a folder or in S3, which workers read and write. `docs/lake.md` says what users see of it.
//!
//! ```text
//!  coordinator   place ─ listing ─► files ─ survey ─► columns ─ settle ─ (planner) ─► scans ─ deal ─► pieces
//!  worker        pieces ─ scan ─► rows in the form that a table stores
//! ```
//!
//! Invariant: a statement lists its files once. Every read of one, by whatever attempt, checks that it is still the
//! version that was listed, so a retry gives the same rows or an error.

mod deal;
pub mod export;
mod fields;
mod file;
mod files;
pub mod formats;
mod iceberg;
mod leftovers;
mod listing;
mod logged;
mod looking;
mod reading;
mod scan;
pub mod settle;
mod survey;
mod threads;

pub use berth_objects::place::{Bounds, Place};
pub use file::{File, Opened};
pub use files::Files;
pub use iceberg::address_of as address_in_iceberg;
pub use leftovers::list_data;
pub use listing::would_list;
pub use reading::{BadRows, REJECTS};
pub use scan::{Consumer, scan};
pub use threads::{Io, Memory, apart};

/// It is in an export's folder until all the rest is. It is no Parquet, so readers that know nothing of it fail on it.
const UNFINISHED: &str = "UNFINISHED.parquet";

//! Objects in S3 or in a folder, for backups and for the lake.
//!
//! | Module | Idea |
//! |---|---|
//! | `place`, `own_files` | an address with its options, and what a statement may reach from it |
//! | `keys` | objects' names, which are as they were written |
//! | `s3`, `s3_replies`, `s3_copies` | which store an address and its options name, and which of its replies to believe |
//! | `folder`, `local`, `mounts` | a folder as a store, on a file system that may hang |
//! | `failure`, `retry` | what a failed request means, and when it is repeated |
//! | `faults` | a store that fails by a seed, for tests |
//!
//! Invariant: unreachable is not absent, and not damaged. Only a [`Failure`] says which a request has met.

pub mod failure;
pub mod faults;
pub mod folder;
pub mod keys;
pub mod local;
pub mod mounts;
pub mod own_files;
pub mod place;
mod retry;
pub mod s3;
mod s3_copies;
mod s3_replies;

pub use failure::Failure;
pub use retry::{SILENCE_MAX, whole_reply};

pub type Store = std::sync::Arc<dyn object_store::ObjectStore>;
type AnyError = Box<dyn std::error::Error + Send + Sync>;

//! Objects in S3 or in a folder, for backups and for the lake.
//!
//! | Module | Idea |
//! |---|---|
//! | `place`, `own_files` | an address with its options, and what a statement may reach from it |
//! | `s3`, `s3_replies` | which store an address and its options name, and which of its replies to believe |
//! | `folder`, `local`, `mounts` | a folder as a store, on a file system that may hang |

pub mod folder;
pub mod local;
pub mod mounts;
pub mod own_files;
pub mod place;
pub mod s3;
mod s3_replies;

pub use s3_replies::SILENCE_MAX;

type AnyError = Box<dyn std::error::Error + Send + Sync>;

//! A whole cluster on one host, kept in one folder:
//!
//! ```text
//! cluster.json    the nodes, for scripts
//! config/         layout.toml, from which `up` derives a file for each node
//! credentials/    certificates and logins
//! data/NAME/      a node's disk, which may be emptied or rolled back
//! logs/NAME.log
//! ```

mod addresses;
mod config;
pub mod down;
mod launch;
pub mod layout;
mod manifest;
pub mod processes;
pub mod role;
pub mod up;

//! Functions of the session, such as `current_user`, become constants. The plan is then good for all who agree on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// They take no arguments, but for `current_setting`.
pub const SESSION_FUNCTIONS: [&str; 10] = [
    "current_catalog",
    "current_database",
    "current_role",
    "current_schema",
    "current_setting",
    "current_user",
    "pg_backend_pid",
    "session_user",
    "user",
    "version",
];

/// What the functions that a statement names would give. Most statements name none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionValues {
    /// `None` is NULL.
    pub functions: BTreeMap<String, Option<String>>,
    /// For `current_setting`, by names in lower case.
    pub settings: BTreeMap<String, String>,
}

//! After an accepted loss, a coordinator asks what is left of the buckets that lag.

use berth_types::{Bucket, Head, Remains, Result, Table};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// The reply has one for each of `heads`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListRemains {
    pub to: Addressee,
    pub table: Table,
    pub heads: Vec<(Bucket, Head)>,
    /// The catalog may adopt the survivors, so they must stay even if the heads turn up.
    pub is_binding: bool,
}
call!(140, Bulk, ListRemains => Result<Vec<Remains>>);

//! What a coordinator asks of the workers that keep the catalog's log.

use berth_keepers::{Reply, Request};
use berth_types::{ClusterId, Result};
use serde::{Deserialize, Serialize};

use crate::call;

/// A worker answers it before it has joined too, which it cannot while its keepers are needed and it is one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskKeeper {
    pub cluster: ClusterId,
    pub name: String,
    pub request: Request,
    /// Always set. Without it a worker of 0.2.1 tells of no [full disk](berth_keepers::Status::room_bytes), and notes no starts.
    #[serde(default)]
    pub asks_room: bool,
}
call!(35, Control, AskKeeper => Result<Reply>);

/// The same, if it or its reply may be large.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskKeeperInBulk(pub AskKeeper);
call!(36, Bulk, AskKeeperInBulk => Result<Reply>);

/// Sets room aside for a large entry. If the disk is full, the reply says how much the log could take after it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MakeRoom {
    pub bytes: u32,
}
call!(185, Control, MakeRoom => Result<Option<u64>>);

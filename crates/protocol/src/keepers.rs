//! What a coordinator asks of the workers that keep the catalog's log. An earlier build declines, and keeps none.

use berth_keepers::{Reply, Request};
use berth_types::{ClusterId, Result, Version};
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::Addressee;

/// A worker answers it before it has joined too, which it cannot while its keepers are needed and it is one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskKeeper {
    pub cluster: ClusterId,
    pub name: String,
    pub request: Request,
    /// Whether the reply may tell of a [full disk](berth_keepers::Status::room_bytes).
    #[serde(default)]
    pub asks_room: bool,
}
call!(35, Control, AskKeeper => Result<Reply>);

impl AskKeeper {
    pub const ROOM_SINCE_FEATURE_VERSION: u32 = 7;
}

/// The same, if it or its reply may be large.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskKeeperInBulk(pub AskKeeper);
call!(36, Bulk, AskKeeperInBulk => Result<Reply>);

/// Sets room aside for a large entry, since [`AskKeeper::ROOM_SINCE_FEATURE_VERSION`]. If the disk is full, the reply says how
/// much the log could take after it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MakeRoom {
    pub bytes: u32,
}
call!(185, Control, MakeRoom => Result<Option<u64>>);

/// Tells of a version that the catalog has reached. The reply means that it is synced, and that every later heartbeat will
/// report it. Coordinators of feature version 5 have no other way to notice a catalog that has gone back.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Remember {
    pub to: Addressee,
    pub version: Version,
}
call!(32, Control, Remember => Result<()>);

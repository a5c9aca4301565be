//! The messages that nodes send each other, and nothing that acts on them.
//!
//! Those of `query`, `planning` and `rollups` pass only between nodes of one build, and may change freely. All others are *portable*: nodes of
//! two releases exchange them during an upgrade. Their types may gain a field that has `#[serde(default)]`, but nothing
//! may be renamed or removed. A new call, a new variant, or a field that must not be passed over is sent only once the
//! cluster's [feature version](berth_types::FEATURE_VERSION) says that every node knows it.

pub mod backups;
pub mod coordinators;
pub mod counts;
pub mod data;
pub mod keepers;
pub mod members;
pub mod planning;
pub mod proxied;
pub mod query;
pub mod readout;
pub mod rollups;
pub mod seals;
pub mod snapshots;
pub mod staged;
pub mod summaries;
pub mod survivors;
pub mod writes;

use berth_rpc::{Call, Parties};

/// That of the oldest release that may run beside this build. A cluster below it upgrades by a stop.
pub const FEATURE_VERSION_MIN: u32 = 7;

/// A worker may make only the calls that are listed here.
const fn parties(number: u16) -> Parties {
    match number {
        query::ProxyFetch::NUMBER
        | proxied::Proxied::<data::Describe>::NUMBER
        | proxied::Proxied::<data::FetchSegments>::NUMBER
        | proxied::Proxied::<staged::ListStaged>::NUMBER
        | proxied::Proxied::<seals::DescribeSeals>::NUMBER
        | proxied::Proxied::<seals::ListSeal>::NUMBER
        | proxied::Proxied::<seals::FetchRange>::NUMBER
        | proxied::Proxied::<writes::PeerStage>::NUMBER
        | coordinators::RelayedCancel::NUMBER
        | coordinators::SealedQuestion::NUMBER
        | members::Heartbeat::NUMBER
        | members::Locate::NUMBER
        | rollups::ListRollups::NUMBER
        | rollups::FetchRecipe::NUMBER => Parties::ToCoordinator,
        query::Fetch::NUMBER
        | data::Describe::NUMBER
        | data::FetchSegments::NUMBER
        | staged::ListStaged::NUMBER
        | writes::PeerStage::NUMBER
        | seals::DescribeSeals::NUMBER
        | seals::ListSeal::NUMBER
        | seals::FetchRange::NUMBER => Parties::Any,
        _ => Parties::FromCoordinator,
    }
}

/// Gives a message its number on the wire, its channel and the type of its reply.
macro_rules! call {
    ($number:literal, $channel:ident, $call:ty => $reply:ty) => {
        crate::call!($number, $channel, $call => $reply, true);
    };
    ($number:literal, $channel:ident, $call:ty => $reply:ty, $is_portable:literal $(, $payload:item)?) => {
        impl berth_rpc::Call for $call {
            const NUMBER: u16 = $number;
            const CHANNEL: berth_rpc::Channel = berth_rpc::Channel::$channel;
            const IS_PORTABLE: bool = $is_portable;
            const PARTIES: berth_rpc::Parties = crate::parties($number);
            type Reply = $reply;
            $($payload)?
        }
    };
}
use call;

//! The messages that nodes send each other, and nothing that acts on them.

pub mod coordinators;
pub mod data;
pub mod members;
pub mod query;

/// Gives a message its number on the wire, its lane and the type of its reply.
macro_rules! call {
    ($number:literal, $lane:ident, $call:ty => $reply:ty) => {
        impl berth_transport::Call for $call {
            const NUMBER: u16 = $number;
            const LANE: berth_transport::Lane = berth_transport::Lane::$lane;
            type Reply = $reply;
        }
    };
}
use call;

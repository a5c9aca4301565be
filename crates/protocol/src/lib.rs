//! The messages that nodes send each other, and nothing that acts on them.

pub mod backups;
pub mod coordinators;
pub mod data;
pub mod members;
pub mod query;
pub mod seals;

/// Gives a message its number on the wire, its channel and the type of its reply.
macro_rules! call {
    ($number:literal, $channel:ident, $call:ty => $reply:ty) => {
        impl berth_rpc::Call for $call {
            const NUMBER: u16 = $number;
            const CHANNEL: berth_rpc::Channel = berth_rpc::Channel::$channel;
            type Reply = $reply;
        }
    };
}
use call;

//! A worker runs attempts over its replicas, and holds their outputs for as long as their leases last.
//! It decides nothing about placement, and knows nothing of a query beyond the attempts that it is sent.

mod attempt;
mod batch_pace;
mod calm;
mod cpu;
mod fetch;
mod http;
mod listing;
mod metrics;
mod plan_cache;
mod queries;
mod replica_memory;
mod resources;
mod run_queue;
mod settling;
mod slots;
mod slowdown;
mod summaries;
mod turns;
mod views;
mod worker;

pub use worker::{Config, Worker};

//! A worker runs attempts over its replicas, and holds their outputs for as long as their leases last.
//! It decides nothing about placement, and knows nothing of a query beyond the attempts that it is sent.

mod attempt;
mod bodies;
mod cpu;
mod fetch;
mod holdings;
mod http;
mod listing;
mod metrics;
mod resources;
mod run_queue;
mod slowdown;
mod worker;

pub use worker::{Config, Worker};

//! Which worker runs which assignment, and which stores which bucket. Pure: the same problem and seed give the
//! same solution. `README.md` has the goals and the method.

mod affinity;
mod anywhere;
mod homes;
mod large_buckets;
pub mod layout;
mod policy;
mod problem;
mod read_replicas;
mod replicas;
mod schedule;
mod score;
mod skew;
mod width;

pub use large_buckets::{CopyState, Errand, ReadReplica, giants};
pub use policy::{Choice, Policy, SkewSplitting, Width};
pub use problem::{
    Affinity, Health, Home, Instance, Problem, Reason, Solution, Unplaceable, Work, WorkerView,
};
pub use read_replicas::ReadReplicas;

/// Gives every part of `problem.work` to exactly one worker.
pub fn place(problem: &Problem) -> Result<Solution, Unplaceable> {
    match problem.home {
        Home::Replicas { .. } if problem.work.is_empty() => anywhere::place(problem, &[]),
        Home::Replicas { map, read_replicas } => replicas::place(problem, map, read_replicas),
        Home::Anywhere { prefer } => anywhere::place(problem, prefer),
    }
}

//! Which worker runs which share, and which holds which bucket. Pure: the same problem and seed give the
//! same solution. `README.md` has the goals and the method.

mod anywhere;
mod cutting;
pub mod layout;
mod policy;
mod popularity;
mod problem;
mod replicas;
mod tally;
mod width;

pub use policy::{Choice, Cutting, Policy, Width};
pub use popularity::Popularity;
pub use problem::{Health, Home, Instance, Problem, Reason, Solution, Unplaceable, Work, WorkerView};

/// Gives every part of `problem.work` to exactly one worker.
pub fn place(problem: &Problem) -> Result<Solution, Unplaceable> {
    match problem.home {
        Home::Replicas { .. } if problem.work.is_empty() => anywhere::place(problem, &[]),
        Home::Replicas { map, extra } => replicas::place(problem, map, extra),
        Home::Anywhere { prefer } => anywhere::place(problem, prefer),
    }
}

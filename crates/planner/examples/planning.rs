//! How long each freight query takes to plan, in microseconds of CPU time.
//!
//!     cargo run --release -p berth-planner --example planning

#[path = "../tests/plans/catalog.rs"]
mod catalog;

use std::time::Duration;

use berth_freight::Generator;
use berth_planner::Options;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const REPEATS: usize = 201;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (tables, options) = (catalog::tables(), Options { workers: 600, ..Options::default() });
    let generator = Generator::new(1.0, 1);
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    for query in berth_freight::queries() {
        let mut times = Vec::new();
        for sql in query.variants(&generator).iter().cycle().take(REPEATS) {
            let start = now();
            berth_planner::plan(sql, &[], &tables, &options).await.unwrap();
            times.push(now() - start);
        }
        times.sort_unstable();
        println!("{:24} {:6}", query.name, times[REPEATS / 2].as_micros());
    }
}

//! The planner process itself. It does one job after another, from the socket that is its standard input.

use std::io::{self, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::parent_id;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{process, thread};

use berth_planner::{Shapes, Tables};
use berth_types::{Error, Result};
use tokio::runtime::Runtime;

use super::job::{Introspector, Job, Request, reply};
use super::process::ResourceUse;

/// Planning recurses over the statement.
const STACK_BYTES: usize = 64 << 20;
/// They count against the budget of each statement.
pub const SHAPES_BYTES: usize = 16 << 20;
const CHECK_EVERY: Duration = Duration::from_millis(100);

/// An idle planner takes no more memory, and to look at that costs as much as a statement each second.
static IS_BUSY: AtomicBool = AtomicBool::new(false);

/// Ends with its coordinator, or once it holds `bytes_max`.
pub fn serve(bytes_max: usize, introspector: Introspector) -> io::Result<()> {
    // When the machine runs out of memory, the kernel should take a planner first.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let coordinator = parent_id();
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let planning =
        thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES).spawn(move || {
            // Reading fails when the coordinator has closed the socket.
            _ = answer_all(socket, introspector);
            process::exit(0)
        })?;
    while parent_id() == coordinator && !planning.is_finished() {
        thread::sleep(CHECK_EVERY);
        if IS_BUSY.load(Relaxed)
            && ResourceUse::of(process::id()).is_some_and(|usage| usage.bytes > bytes_max)
        {
            process::abort();
        }
    }
    Ok(())
}

fn answer_all(socket: UnixStream, introspector: Introspector) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let (mut requests, mut kept) = (BufReader::new(&socket), Tables::new());
    let shapes = Shapes::new(SHAPES_BYTES);
    loop {
        let mut length = [0; size_of::<u64>()];
        requests.read_exact(&mut length)?;
        let mut request = vec![0; u64::from_le_bytes(length) as usize];
        requests.read_exact(&mut request)?;
        IS_BUSY.store(true, Relaxed);
        let answer =
            catch_unwind(AssertUnwindSafe(|| answer(request, &mut kept, &shapes, &runtime, introspector)));
        let answer = answer.unwrap_or_else(|panic| Err(Error::from_panic(panic)));
        let answer = answer.or_else(|error| reply(&Err::<(), _>(error))).map_err(io::Error::other)?;
        IS_BUSY.store(false, Relaxed);
        (&socket).write_all(&answer)?;
    }
}

fn answer(
    request: Vec<u8>,
    kept: &mut Tables,
    shapes: &Shapes,
    runtime: &Runtime,
    introspector: Introspector,
) -> Result<Vec<u8>> {
    let (job, named): Request<Job> = postcard::from_bytes(&request).map_err(Error::internal)?;
    drop(request);
    let mut tables = Tables::new();
    for (name, state) in named {
        kept.extend(state.map(|state| (name.clone(), state)));
        let state = kept[&name].clone();
        tables.insert(name, state);
    }
    job.run(&tables, shapes, runtime, introspector)
}

//! Maps the program's code with huge pages, which every process of the same binary shares.
//!
//! A tile runs a little of a thousand functions, each on a page of its own, in processes that have just woken.
//! `journal/cold-code.md` has the figures. On a kernel that refuses, a node is only slower.

use std::ops::Range;
use std::time::Duration;
use std::{io, thread};

use crate::allocator;

/// All of the code becomes resident, so a worker that has little to do goes without...
const INSTANCES_MIN: u64 = 200;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// ...and so does a coordinator or a planner that may use less memory than this.
const MEMORY_BYTES_MIN: usize = 1 << 30;
/// It fails while the binary is being written back, or another process is doing the same.
const TRIES_MAX: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// `MADV_COLLAPSE`, which the C library of an older system does not name.
const COLLAPSE: libc::c_int = 25;

pub async fn map_once_busy(instances_started: impl Fn() -> u64) {
    while instances_started() < INSTANCES_MIN {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    map_meanwhile();
}

pub fn map_if_roomy(memory_bytes: usize) {
    if memory_bytes >= MEMORY_BYTES_MIN {
        map_meanwhile();
    }
}

fn map_meanwhile() {
    _ = thread::Builder::new().name("huge-code".into()).spawn(|| {
        for tries in 0..TRIES_MAX {
            let Err(error) = allocator::allowing_huge_pages(map) else { return };
            tracing::debug!(%error, "the code cannot be mapped with huge pages");
            thread::sleep((FIRST_PAUSE * (1 << tries)).mul_f32(rand::random_range(0.5..1.5)));
        }
    });
}

/// It may read the whole binary from disk.
#[expect(unsafe_code)]
fn map() -> io::Result<()> {
    let mappings = std::fs::read_to_string("/proc/self/maps")?;
    let here = map as *const () as usize;
    let code = mappings.lines().filter_map(addresses).find(|range| range.contains(&here));
    let code = code.ok_or(io::ErrorKind::NotFound)?;
    // SAFETY: the range is mapped, and this advice changes the size of its pages but not what they hold.
    match unsafe { libc::madvise(code.start as *mut libc::c_void, code.len(), COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn addresses(mapping: &str) -> Option<Range<usize>> {
    let (start, end) = mapping.split_once(' ')?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

//! Maps the program's code with huge pages, which every process of the same binary shares.
//!
//! A short instance runs a little of a thousand functions, each on a page of its own, in a process that has just
//! woken. `journal/cost-of-an-instance.md` has the figures. On a kernel that refuses, a worker is only slower.

use std::io;
use std::ops::Range;
use std::time::Duration;

/// All of the code becomes resident, so a worker that has little to do goes without.
const INSTANCES_MIN: u64 = 200;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// It fails while the binary is being written back, or another process is doing the same.
const TRIES_MAX: usize = 5;
/// `MADV_COLLAPSE`, which the C library of an older system does not name.
const COLLAPSE: libc::c_int = 25;

pub async fn map_once_busy(instances_started: impl Fn() -> u64) {
    while instances_started() < INSTANCES_MIN {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    for _ in 0..TRIES_MAX {
        let Ok(Err(error)) = tokio::task::spawn_blocking(map).await else { return };
        tracing::debug!(%error, "the code cannot be mapped with huge pages");
        tokio::time::sleep(LOOK_EVERY).await;
    }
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

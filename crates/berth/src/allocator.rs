//! jemalloc, set up so that hundreds of nodes fit on one host. `journal/allocator.md` has the figures.

use std::ptr::null_mut;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(200);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Without a background thread, an arena gives pages back only while it is in use, so a node keeps what
/// its last large load or query took. Huge pages would round each of its arenas up to megabytes.
/// `_RJEM_MALLOC_CONF` in the environment overrides this.
#[expect(unsafe_code)]
// SAFETY: jemalloc reads this symbol as a pointer to a string that ends in a zero byte.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 58] = b"background_thread:true,max_background_threads:1,thp:never\0";

/// Freed pages stay resident for ten seconds, and queries that come and go can free several times a node's
/// limits in that time. This gives them back at once, whenever the process is over `limit_bytes`.
pub async fn keep_within(limit_bytes: usize) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if anonymous_bytes().is_some_and(|bytes| bytes > limit_bytes) {
            let _ = tokio::task::spawn_blocking(purge).await;
        }
    }
}

fn anonymous_bytes() -> Option<usize> {
    let statm = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = statm.split(' ').skip(1).map(|field| field.parse::<usize>().ok());
    let (resident, shared) = (pages.next()??, pages.next()??);
    Some(resident.saturating_sub(shared) * rustix::param::page_size())
}

#[expect(unsafe_code)]
fn purge() {
    const ALL_ARENAS: &std::ffi::CStr = c"arena.4096.purge";
    // SAFETY: the name ends in a zero byte, and this control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(ALL_ARENAS.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

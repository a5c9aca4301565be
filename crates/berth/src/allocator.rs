//! jemalloc, set up so that hundreds of nodes fit on one host. `journal/allocator.md` has the figures.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tikv_jemalloc_sys::{MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_ZERO, mallocx, rallocx};
use tikv_jemallocator::Jemalloc;

/// A thread adds up its allocations to this much before it touches the count that all threads share.
const THREAD_BYTES_MAX: usize = 256 << 10;
const CHECK_EVERY_BYTES: usize = 16 << 20;
/// For what no limit counts: the program's own state, and rows on their way.
const SLACK_BYTES_MIN: usize = 96 << 20;
/// With less room for freed pages, purges follow each other and most blocks are faulted in anew.
const FREED_BYTES_MIN: usize = 48 << 20;
/// Of a worker's limits, for each of its threads.
const HUGE_PAGES_BYTES_MIN: usize = 256 << 20;
/// Pages of rows. For anything larger, jemalloc has a common arena of its own.
const POOLED_BYTES: Range<usize> = 128 << 10..8 << 20;
/// jemalloc takes longer to find that so small a block cannot grow in place than to hand out another.
const MOVED_BYTES_MAX: usize = 1 << 10;

thread_local! {
    static UNCOUNTED_BYTES: Cell<usize> = const { Cell::new(0) };
}

#[global_allocator]
static ALLOCATOR: Thrifty = Thrifty {
    limit_bytes: AtomicUsize::new(usize::MAX),
    unchecked_bytes: AtomicUsize::new(0),
    kept_bytes_max: AtomicUsize::new(0),
    is_overgrown: AtomicBool::new(false),
    is_pooling: AtomicBool::new(false),
    purging: Mutex::new(()),
};

/// Without a background thread, an arena gives pages back only while it is in use, so a node keeps what
/// its last large load or query took. It asks for huge pages, and [`allow_huge_pages`] decides.
/// `_RJEM_MALLOC_CONF` in the environment overrides this.
#[expect(unsafe_code)]
// SAFETY: jemalloc reads this symbol as a pointer to a string that ends in a zero byte.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 59] = b"background_thread:true,max_background_threads:1,thp:always\0";

/// They spare scans and joins a quarter of their time, but round each arena up to megabytes. So they are only
/// for a worker with memory to spare. Returns whether this is one.
pub fn allow_huge_pages(bytes_for_each_thread: usize) -> bool {
    let is_allowed = bytes_for_each_thread >= HUGE_PAGES_BYTES_MIN;
    _ = rustix::thread::disable_transparent_huge_pages(!is_allowed);
    is_allowed
}

/// How every process starts. A kernel that refuses this has no huge pages to give.
pub fn forbid_huge_pages() {
    _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Those that `work` has mapped stay. The heap may get a few meanwhile.
pub fn allowing_huge_pages<T>(work: impl FnOnce() -> T) -> T {
    let were_forbidden = rustix::thread::transparent_huge_pages_are_disabled().unwrap_or(true);
    _ = rustix::thread::disable_transparent_huge_pages(false);
    let outcome = work();
    _ = rustix::thread::disable_transparent_huge_pages(were_forbidden);
    outcome
}

/// Freed pages stay resident for ten seconds, in which a query can take and free several times a worker's
/// limits. From now on they are given back at once whenever the process is well over `limit_bytes`.
pub fn keep_within(limit_bytes: usize) {
    ALLOCATOR.limit_bytes.store(limit_bytes, Relaxed);
}

/// From now on, all threads take large blocks from one arena. Otherwise rows that only pass through, on whichever thread
/// is free, leave freed pages in every thread's arena, where no other can use them.
pub fn pool_large_blocks() {
    ALLOCATOR.is_pooling.store(true, Relaxed);
}

/// Whether the process is well over that limit, with pages that are in use. Cheap unless it is.
pub fn is_overgrown() -> bool {
    ALLOCATOR.is_overgrown.load(Relaxed) && ALLOCATOR.check(0)
}

/// By how much purges since the last call have left too little room for freed pages. `None` if there was no purge.
pub fn take_excess_bytes() -> Option<usize> {
    let (kept_bytes, limit_bytes) =
        (ALLOCATOR.kept_bytes_max.swap(0, Relaxed), ALLOCATOR.limit_bytes.load(Relaxed));
    (kept_bytes > 0).then(|| (kept_bytes + FREED_BYTES_MIN).saturating_sub(purges_from_bytes(limit_bytes)))
}

/// A small worker's own state alone takes it past the limit, and it would fault every freed page in again.
fn purges_from_bytes(limit_bytes: usize) -> usize {
    limit_bytes.saturating_add(SLACK_BYTES_MIN - CHECK_EVERY_BYTES)
}

struct Thrifty {
    /// The most that a purge has left.
    kept_bytes_max: AtomicUsize,
    is_overgrown: AtomicBool,
    is_pooling: AtomicBool,
    limit_bytes: AtomicUsize,
    unchecked_bytes: AtomicUsize,
    /// Nothing is allocated while it is held.
    purging: Mutex<()>,
}

impl Thrifty {
    /// jemalloc's flags for a block that is to come from the common arena.
    fn pooled(&self, bytes: usize, layout: Layout) -> Option<c_int> {
        (POOLED_BYTES.contains(&bytes) && self.is_pooling.load(Relaxed))
            .then(|| MALLOCX_ARENA(0) | MALLOCX_ALIGN(layout.align()))
    }

    /// Small allocations count too: the states of thousands of aggregates are all small.
    #[inline]
    fn before_taking(&self, bytes: usize) {
        let bytes = UNCOUNTED_BYTES.get() + bytes;
        if bytes < THREAD_BYTES_MAX {
            return UNCOUNTED_BYTES.set(bytes);
        }
        self.count(bytes);
    }

    #[cold]
    fn count(&self, bytes: usize) {
        UNCOUNTED_BYTES.set(0);
        // Several threads take pages faster than one gives them back, and that one may be starved.
        drop(self.purging.lock());
        if self.unchecked_bytes.fetch_add(bytes, Relaxed) + bytes >= CHECK_EVERY_BYTES {
            self.unchecked_bytes.store(0, Relaxed);
            self.check(bytes);
        }
    }

    /// Purges if the process is over its limit, or would be with `coming_bytes`.
    fn check(&self, coming_bytes: usize) -> bool {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        let resident_bytes = || anonymous_bytes().unwrap_or(0);
        let slack_bytes = SLACK_BYTES_MIN.max(limit_bytes / 8);
        let is_overgrown = resident_bytes().saturating_add(coming_bytes) > purges_from_bytes(limit_bytes)
            && {
                let purging = self.purging.lock();
                purge();
                drop(purging);
                let kept_bytes = resident_bytes();
                self.kept_bytes_max.fetch_max(kept_bytes, Relaxed);
                kept_bytes.saturating_sub(limit_bytes) > slack_bytes
            };
        self.is_overgrown.store(is_overgrown, Relaxed);
        is_overgrown
    }
}

#[expect(unsafe_code)]
// SAFETY: every call is passed on to jemalloc with the size and alignment that it came with. Any thread may free a
// block of any arena.
unsafe impl GlobalAlloc for Thrifty {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.before_taking(layout.size());
        match self.pooled(layout.size(), layout) {
            Some(flags) => unsafe { mallocx(layout.size(), flags).cast() },
            None => unsafe { Jemalloc.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        self.before_taking(layout.size());
        match self.pooled(layout.size(), layout) {
            Some(flags) => unsafe { mallocx(layout.size(), flags | MALLOCX_ZERO).cast() },
            None => unsafe { Jemalloc.alloc_zeroed(layout) },
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if layout.size().max(new_size) <= MOVED_BYTES_MAX {
            // SAFETY: the caller vouches for the size, and both blocks have the bytes that are copied.
            return unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                    self.dealloc(pointer, layout);
                }
                moved
            };
        }
        self.before_taking(new_size);
        match self.pooled(new_size, layout) {
            Some(flags) => unsafe { rallocx(pointer.cast(), new_size, flags).cast() },
            None => unsafe { Jemalloc.realloc(pointer, layout, new_size) },
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(pointer, layout) }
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

//! jemalloc, set up so that hundreds of nodes fit on one host. `journal/allocator.md` has the figures.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Without a background thread, an arena gives pages back only while it is in use, so a node keeps what
/// its last large load or query took. Huge pages would round each of its arenas up to megabytes.
/// `_RJEM_MALLOC_CONF` in the environment overrides this.
#[expect(unsafe_code)]
// SAFETY: jemalloc reads this symbol as a pointer to a string that ends in a zero byte.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 58] = b"background_thread:true,max_background_threads:1,thp:never\0";

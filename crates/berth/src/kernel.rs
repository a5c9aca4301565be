//! What a worker asks of the kernel, so that a short instance costs little in a process that has just woken.
//! `journal/cost-of-an-instance.md` has the figures. A kernel that refuses any of it is only slower.

use std::ops::Range;

/// `MADV_COLLAPSE`, which the C library of an older system does not name.
const COLLAPSE: libc::c_int = 25;

/// This thread, and those that it starts later, wait for their turn when they wake and do not interrupt another.
#[expect(unsafe_code)]
pub fn wake_without_preempting() {
    let unused = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads its parameter.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &raw const unused) };
}

/// An instance runs a little of a thousand functions, each on a page of its own. This maps them all with a few
/// dozen huge pages, which every process of the same binary shares. It may read the whole binary from disk.
#[expect(unsafe_code)]
pub fn map_code_with_huge_pages() -> std::io::Result<()> {
    let maps = std::fs::read_to_string("/proc/self/maps")?;
    let here = map_code_with_huge_pages as *const () as usize;
    let code = maps.lines().filter_map(addresses).find(|range| range.contains(&here));
    let code = code.ok_or(std::io::ErrorKind::NotFound)?;
    // SAFETY: the range is mapped, and this advice changes the size of its pages but not what they hold.
    match unsafe { libc::madvise(code.start as *mut libc::c_void, code.len(), COLLAPSE) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

fn addresses(mapping: &str) -> Option<Range<usize>> {
    let (start, end) = mapping.split_once(' ')?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

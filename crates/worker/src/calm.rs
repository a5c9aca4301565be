//! Tells a worker's next process whether a query may have ended this one.
//!
//! A process is *calm* while it has not crashed and is within its memory. A file says so, and is removed when that ends.
//! The kernel kills for memory without a warning, so the file also has the kernel's count of such kills.

use std::ffi::{CString, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A crash waits no longer for a disk that hangs.
const REMOVAL_SECONDS_MAX: u32 = 2;

static PATH: OnceLock<CString> = OnceLock::new();

pub struct CalmMark(PathBuf);

impl CalmMark {
    pub fn within(directory: &Path) -> CalmMark {
        CalmMark(directory.join("calm"))
    }

    /// Whether the last process left it, and the kernel has killed nothing for memory since.
    pub fn was_left(&self) -> bool {
        std::fs::read_to_string(&self.0).is_ok_and(|then| then == kills_for_memory())
    }

    /// A mark that cannot be written only leaves the next process in doubt.
    pub async fn keep(self, is_overgrown: fn() -> bool) {
        if CString::new(self.0.as_os_str().as_bytes()).is_ok_and(|path| PATH.set(path).is_ok()) {
            remove_at_a_crash();
        }
        let mut is_marked = false;
        loop {
            if is_marked == is_overgrown() {
                is_marked = !is_marked;
                _ = match is_marked {
                    true => tokio::fs::write(&self.0, kills_for_memory()).await,
                    false => tokio::fs::remove_file(&self.0).await,
                };
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }
}

fn kills_for_memory() -> String {
    let counts = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counts.lines().find(|line| line.starts_with("oom_kill ")).unwrap_or_default().to_owned()
}

/// Rust aborts when the stack overflows, when an allocation fails, and at a panic that cannot unwind.
#[expect(unsafe_code)]
fn remove_at_a_crash() {
    extern "C" fn remove(signal: c_int) {
        // SAFETY: a signal's handler may make all of these calls, and the path is never freed.
        unsafe {
            libc::alarm(REMOVAL_SECONDS_MAX);
            PATH.get().inspect(|path| _ = libc::unlink(path.as_ptr()));
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
    // SAFETY: the handler has the type that `signal` expects.
    unsafe { libc::signal(libc::SIGABRT, remove as extern "C" fn(c_int) as libc::sighandler_t) };
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn no_mark_is_left_by_a_process_that_lacked_memory() {
        static IS_OVERGROWN: AtomicBool = AtomicBool::new(false);
        let mark = || CalmMark(std::env::temp_dir().join(format!("calm-{}", std::process::id())));
        std::fs::write(mark().0, "oom_kill -1").unwrap();
        assert!(!mark().was_left());
        std::fs::remove_file(mark().0).unwrap();
        tokio::spawn(mark().keep(|| IS_OVERGROWN.load(Relaxed)));
        for is_overgrown in [false, true, false, true] {
            IS_OVERGROWN.store(is_overgrown, Relaxed);
            let follows = async {
                while mark().0.exists() == is_overgrown {
                    tokio::time::sleep(CHECK_EVERY).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), follows).await.unwrap();
        }
    }
}

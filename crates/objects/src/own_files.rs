//! The files that no statement may reach: a node's data, credentials, settings and logs, and its machine's own.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

const SYSTEM: [&str; 7] = ["/boot", "/dev", "/etc", "/proc", "/run", "/sys", "/var/log"];
/// Where disks and memory are mounted among those.
const MOUNTS: [&str; 2] = ["/dev/shm", "/run/media"];
/// A folder with one of these is some node's data or credentials. Several nodes may share a machine.
const MARKS: [&str; 3] = ["worker.lock", "node.key", "member/wal"];
/// What `berth up` makes in its folder, and a file that tells such a folder.
const OF_LOCAL_CLUSTER: [&str; 5] = ["cluster.json", "config", "credentials", "data", "logs"];
const LOCAL_CLUSTER_MARK: &str = "config/layout.toml";

static DECLARED: OnceLock<Vec<PathBuf>> = OnceLock::new();

/// Once, as a node starts: the files and folders that its settings name.
pub fn declare_own_files(paths: impl IntoIterator<Item = PathBuf>) {
    let names_file = |name: &str| name.starts_with("AWS_") && name.ends_with("_FILE");
    let of_s3 = std::env::vars_os()
        .filter(|(name, _)| names_file(&name.to_string_lossy()))
        .map(|(_, path)| path.into());
    let all = paths.into_iter().chain(of_s3).chain(std::env::current_exe());
    // Where its output goes is its log too.
    let outputs = [1, 2].into_iter().flat_map(|number| std::fs::read_link(format!("/proc/self/fd/{number}")));
    _ = DECLARED.set(all.flat_map(std::path::absolute).map(|path| real(&path)).chain(outputs).collect());
}

/// Without links, as far as it exists.
pub fn real(path: &Path) -> PathBuf {
    let through = |start: &Path| {
        Some(start.canonicalize().ok()?.iter().chain(path.strip_prefix(start).ok()?).collect())
    };
    path.ancestors().find_map(through).unwrap_or_else(|| path.to_owned())
}

/// `path` is [`real`].
pub fn is_own(path: &Path) -> bool {
    // An export must not make a mark either, which would close the folder above it.
    let is_mark = |it: &Path| MARKS.iter().chain([&LOCAL_CLUSTER_MARK]).any(|mark| it.ends_with(mark));
    path.ancestors().any(|it| is_listed(it) || is_mark(it) || MARKS.iter().any(|mark| it.join(mark).exists()))
        || SYSTEM.iter().any(|it| path.starts_with(it)) && !MOUNTS.iter().any(|it| path.starts_with(it))
}

/// The same for a file in a folder that is not.
pub fn is_listed(path: &Path) -> bool {
    let (Some(folder), Some(name)) = (path.parent(), path.file_name()) else { return false };
    let is_home = || {
        folder == "/root"
            || folder.parent().is_some_and(|it| it == "/home")
            || std::env::var_os("HOME").is_some_and(|it| folder == it)
    };
    DECLARED.get().is_some_and(|declared| declared.iter().any(|it| it == path))
        || name.as_encoded_bytes().starts_with(b".") && is_home()
        || OF_LOCAL_CLUSTER.iter().any(|it| name == *it) && folder.join(LOCAL_CLUSTER_MARK).exists()
}

//! What this machine has, and this process's place on it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal};
use rustix::thread::{self, CpuSet};

pub fn name() -> String {
    fs::read_to_string("/proc/sys/kernel/hostname").map_or("localhost".into(), |name| name.trim().into())
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The cores that this process may run on, by number.
pub fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = thread::sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Keeps this thread, and those that it starts later, on one core.
pub fn pin_to(core: usize) -> Result<()> {
    ensure!(core < CpuSet::MAX_CPU, "there is no core {core}");
    let mut only = CpuSet::new();
    only.set(core);
    thread::sched_setaffinity(None, &only).with_context(|| format!("cannot run on core {core}"))
}

/// The machine's memory, or the limit of this process's control group if that is less.
pub fn memory_bytes() -> Result<usize> {
    let report = fs::read_to_string("/proc/meminfo")?;
    let total_kib: usize = (report.lines())
        .find_map(|line| line.strip_prefix("MemTotal:")?.trim().strip_suffix(" kB")?.parse().ok())
        .context("/proc/meminfo has no MemTotal")?;
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    Ok(control_group_limit_bytes(&groups, Path::new("/sys/fs/cgroup"))
        .unwrap_or(usize::MAX)
        .min(total_kib << 10))
}

/// The least of the limits of these groups and of those above them. Beyond `memory.high` a process is all but stopped.
fn control_group_limit_bytes(groups: &str, root: &Path) -> Option<usize> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, files) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (root.join("memory"), &["memory.limit_in_bytes"][..])
            }
            _ => return None,
        };
        let folders = Path::new(group).ancestors().map(|group| mount.join(group));
        let files = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit).min()
}

/// A coordinator holds a few connections to every worker, which is past the usual soft limit of 1,024.
pub fn raise_open_files_limit() {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    // If this is refused, the error of a later `accept` or `open` names the limit.
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Has the kernel kill this process when `parent` ends, however that comes about.
pub fn exit_with(parent: i32) -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::Pid::as_raw(process::getppid()) == parent, "process {parent} has already ended");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_counts_in_either_version_of_control_groups() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("a/memory.max", "900"),
            ("a/b/memory.max", "max"),
            ("a/b/memory.high", "700\n"),
            ("memory/memory.limit_in_bytes", "500"),
            ("memory/a/memory.limit_in_bytes", "300"),
        ];
        for (file, limit) in files.map(|(file, limit)| (root.path().join(file), limit)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, limit).unwrap();
        }
        // A container sees its own group at the root.
        let groups =
            ["0::/a/b", "0::/a/c", "0::/", "5:cpu:/b\n4:memory:/a\n0::/", "4:memory:/docker/1f", "5:cpu:/a"];
        let limits = groups.map(|groups| control_group_limit_bytes(groups, root.path()));
        assert_eq!(limits, [Some(700), Some(900), None, Some(300), Some(500), None]);
    }
}

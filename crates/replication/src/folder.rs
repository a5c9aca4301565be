//! Whether this worker may use a data folder at all.
//!
//! ```text
//! worker-format-2    the latest version of the format of any file here; a folder without it is of version 1
//! worker-name-w0     the worker whose replicas these are
//! cluster-ID         its cluster, and inside, the highest version of the catalog that it has seen
//! worker.lock
//! packs/N.v2.pack    links and segments; it names its worker and cluster too, in case those files are lost
//! rollups/           of materialized views: derived from the rest, and built again if lost
//! summaries/         of other queries: likewise
//! kept-log-1.a, .b   on a keeper: the catalog's log, encrypted, in format 1
//! spill/             emptied at every start
//! ```
//!
//! Formats, names and ids are in the files' names, where damage to their contents cannot change them.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use berth_storage::{FORMAT_VERSION, Owner};
use berth_types::ClusterId;

pub(crate) const PACKS: &str = "packs";
pub(crate) const KEPT_LOGS: [&str; 2] = ["kept-log-1.a", "kept-log-1.b"];
pub(crate) const CLUSTER_PREFIX: &str = "cluster-";
const FORMAT_PREFIX: &str = "worker-format-";
const NAME_PREFIX: &str = "worker-name-";
/// A file's name has 255 bytes at most.
const ESCAPED_NAME_BYTES_MAX: usize = 200;

/// What follows `prefix` in the name of each file that has it.
pub(crate) fn named(directory: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        found
            .extend(entry?.file_name().to_str().and_then(|name| name.strip_prefix(prefix)).map(String::from));
    }
    Ok(found)
}

/// Call it before anything in the folder is changed.
pub(crate) fn check_format(directory: &Path) -> io::Result<()> {
    let is_known =
        |found: &String| found.parse().is_ok_and(|version| (1..=FORMAT_VERSION).contains(&version));
    match named(directory, FORMAT_PREFIX)?.into_iter().find(|found| !is_known(found)) {
        Some(version) => Err(io::Error::other(format!(
            "it is in format version {version}, and this build knows only versions up to {FORMAT_VERSION}: run the \
             build that wrote it"
        ))),
        None => Ok(()),
    }
}

fn cluster_of_packs(
    directory: &Path,
    name: &str,
    labelled: Option<ClusterId>,
) -> io::Result<Option<ClusterId>> {
    let owners = Owner::all_in(&directory.join(PACKS))?;
    let Some(cluster) = labelled.or(owners.first().map(|owner| owner.cluster)) else { return Ok(None) };
    match owners.iter().find(|owner| **owner != Owner::new(cluster, name)) {
        None => Ok(owners.first().map(|_| cluster)),
        Some(other) if other.cluster != cluster => Err(io::Error::other(format!(
            "it holds the files of two clusters, {cluster} and {}",
            other.cluster
        ))),
        Some(_) => Err(io::Error::other(format!(
            "it holds the replicas of another worker than \"{name}\": give that one's --name, or empty the folder"
        ))),
    }
}

/// A worker deletes what its cluster has not assigned to it. So it must never take packs for its own that are
/// another worker's.
///
/// Returns the cluster that the packs name, if any. `labelled` is that of the folder's own file.
pub(crate) fn claim(
    directory: &Path,
    name: &str,
    labelled: Option<ClusterId>,
) -> io::Result<Option<ClusterId>> {
    let has_packs = match named(&directory.join(PACKS), "") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => false,
        files => files?.iter().any(|file| file.ends_with(".pack")),
    };
    let (unescaped, name) = (name, escape(name));
    for other in named(directory, NAME_PREFIX)?.into_iter().filter(|other| *other != name) {
        if has_packs {
            return Err(io::Error::other(format!(
                "it holds the replicas of worker \"{other}\": give that as --name, or empty the folder"
            )));
        }
        fs::remove_file(directory.join(format!("{NAME_PREFIX}{other}")))?;
    }
    let cluster = cluster_of_packs(directory, unescaped, labelled)?;
    let format = format!("{FORMAT_PREFIX}{FORMAT_VERSION}");
    // Renamed, which works on a full disk too: an older build must not start on what this one writes.
    for older in named(directory, FORMAT_PREFIX)? {
        fs::rename(directory.join(format!("{FORMAT_PREFIX}{older}")), directory.join(&format))?;
    }
    for file in [format, format!("{NAME_PREFIX}{name}")] {
        // A worker whose disk is full must still start, to make room.
        if let Err(error) = File::create(directory.join(&file)) {
            tracing::warn!(file, %error, "cannot label the data folder until the next start");
        }
    }
    Ok(cluster)
}

fn escape(name: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"-_.".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    let mut escaped: String = name.bytes().map(escape).collect();
    escaped.truncate(ESCAPED_NAME_BYTES_MAX);
    escaped
}

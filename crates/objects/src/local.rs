//! Lists a local folder. The library's own listing leaves out whatever it fails to read.

use std::fs::Metadata;
use std::io;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

/// The files and folders down to `depth` levels below `folder`, through links. Only what is not there is left out.
pub fn walk(folder: &Path, depth: usize) -> impl Iterator<Item = io::Result<(PathBuf, Metadata)>> {
    let entries = WalkDir::new(folder).min_depth(1).max_depth(depth).follow_links(true).into_iter();
    let described = entries.map(|entry| -> io::Result<_> {
        let path = entry?.into_path();
        path.metadata().map(|metadata| (path, metadata))
    });
    described.filter(|entry| !matches!(entry, Err(error) if error.kind() == io::ErrorKind::NotFound))
}

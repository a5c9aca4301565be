//! Names the build, and says how to link it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::{fs, io};

fn main() -> io::Result<()> {
    // Code can be mapped with huge pages only if it is aligned to them.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size={}", 2 << 20);
    name_build()
}

/// By a digest of its sources. Messages and serialised plans carry no version of their own, so nodes talk only
/// if this is equal; a rebuild of the same sources keeps it.
fn name_build() -> io::Result<()> {
    let mut inputs = vec![PathBuf::from("../../Cargo.lock")];
    inputs
        .extend(children(Path::new(".."))?.iter().map(|krate| krate.join("src")).filter(|src| src.is_dir()));
    let mut digest = DefaultHasher::new();
    for input in inputs {
        println!("cargo::rerun-if-changed={}", input.display());
        absorb(&input, &mut digest)?;
    }
    println!("cargo::rustc-env=BERTH_BUILD={}+{:016x}", env!("CARGO_PKG_VERSION"), digest.finish());
    Ok(())
}

fn absorb(path: &Path, digest: &mut DefaultHasher) -> io::Result<()> {
    if path.is_dir() {
        return children(path)?.iter().try_for_each(|child| absorb(child, digest));
    }
    fs::read(path)?.hash(digest);
    Ok(())
}

fn children(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

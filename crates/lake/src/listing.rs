//! The files that a place stands for: one file, all those below a folder, or all that a glob matches or is above.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use berth_objects::place::unreadable;
use berth_objects::s3::split;
use berth_objects::{Store, keys, own_files, whole_reply};
use berth_types::{Code, Error, Result};
use futures::TryStreamExt;
use glob::Pattern;
use object_store::ObjectMeta;
use object_store::path::Path as Key;

use crate::file::{File, Reach};
use crate::{UNFINISHED, logged};

pub const FILES_MAX: usize = 1_000_000;

/// In the order of their names.
pub fn list(reach: &Reach) -> Result<Vec<File>> {
    let address = &reach.place.address;
    let under = |root: &str, glob: &Glob| under(reach, root, glob, true);
    // A file may have such a sign in its name.
    let mut files = match (under(address, &Glob(Vec::new())), split_glob(address)) {
        (Err(Error { code: Code::UndefinedFile, .. }), Some((root, glob))) => {
            under(if root.is_empty() { "./" } else { root }, &Glob::new(glob)?)?
        }
        (files, _) => files?,
    };
    if files.is_empty() {
        return Err(Code::UndefinedFile.error(format!("there are no files in {address}")));
    }
    files.sort_by(|one, other| one.address.cmp(&other.address));
    files.dedup_by(|one, other| one.address == other.address);
    Ok(files)
}

/// The folder before its first wildcard, and the rest.
fn split_glob(address: &str) -> Option<(&str, &str)> {
    let sign = address.find(['*', '?', '['])?;
    Some(address.split_at(address[..sign].rfind('/').map_or(0, |slash| slash + 1)))
}

/// Tells whether a [`list`] of the place at `address` would give a file, if that were there.
pub fn would_list(address: &str) -> impl Fn(&str) -> bool {
    let as_glob = split_glob(address).and_then(|(root, glob)| Some((root, Glob::new(glob).ok()?)));
    let ways = Vec::from_iter([(address, Glob(Vec::new()))].into_iter().chain(as_glob));
    move |file| {
        ways.iter().any(|(root, glob)| {
            let Ok(below) = Path::new(file).strip_prefix(root) else { return false };
            glob.is_whole(
                &below.iter().fold(glob.from(0), |it, name| glob.after(&it, &name.to_string_lossy())),
            )
        })
    }
}

/// All below a folder, though it is a part of a table with a log.
pub fn list_all(reach: &Reach) -> Result<Vec<File>> {
    under(reach, &reach.place.address, &Glob(Vec::new()), false)
}

fn under(reach: &Reach, root: &str, glob: &Glob, refuses_tables: bool) -> Result<Vec<File>> {
    (if reach.place.is_remote() { in_s3 } else { on_disk })(reach, root, glob, refuses_tables)
}

/// One for each name on the way down. None is `**`.
struct Glob(Vec<Option<Pattern>>);

/// For each way to match the names so far, how many of a glob's parts it has used. Empty if there is none.
type Matched = BTreeSet<usize>;

impl Glob {
    fn new(text: &str) -> Result<Glob> {
        let parts = text.split('/').filter(|part| !part.is_empty());
        let parts = parts
            .map(|part| (part != "**").then(|| Pattern::new(part)).transpose())
            .collect::<Result<_, _>>();
        parts
            .map(Glob)
            .map_err(|cause| Code::InvalidSetting.error(format!("{text} is no glob: {}", cause.msg)))
    }

    /// `**` may stand for nothing.
    fn from(&self, used: usize) -> Matched {
        (used..=used + self.0[used..].iter().take_while(|part| part.is_none()).count()).collect()
    }

    /// Writers such as Spark leave `_SUCCESS`, `_temporary` and `.crc` files beside the data. No wildcard matches those.
    fn after(&self, matched: &Matched, name: &str) -> Matched {
        let is_hidden = name.starts_with('.') || name.starts_with('_') && !name.contains('=');
        let next = |&used: &usize| match self.0.get(used) {
            Some(Some(part)) => (part.matches(name) && (!is_hidden || part.as_str().starts_with(['.', '_'])))
                .then_some(used + 1),
            _ => (!is_hidden).then_some(used),
        };
        matched.iter().filter_map(next).flat_map(|used| self.from(used)).collect()
    }

    fn is_whole(&self, matched: &Matched) -> bool {
        matched.contains(&self.0.len())
    }
}

fn on_disk(reach: &Reach, root: &str, glob: &Glob, refuses_tables: bool) -> Result<Vec<File>> {
    let place = &reach.place;
    let real = place.real_path(root)?;
    let mut unlisted = None;
    let mut check_folder =
        |folder: &Path| if refuses_tables { logged::check_folder(folder, &mut unlisted) } else { Ok(()) };
    real.ancestors().skip(1).try_for_each(&mut check_folder)?;
    let (mut files, mut entered) = (Vec::new(), HashSet::new());
    let mut pending: Vec<(String, PathBuf, Matched)> = vec![(root.to_owned(), real, glob.from(0))];
    while let Some((address, real, matched)) = pending.pop() {
        reach.io.check()?;
        let failure = |cause| unreadable(&address, cause);
        let metadata = std::fs::metadata(&address).map_err(failure)?;
        if !metadata.is_dir() {
            if glob.is_whole(&matched) && !metadata.is_file() {
                return Err(Code::WrongObjectType.error(format!(
                    "cannot read {address}: it is no regular file; to load from a pipe, use COPY ... FROM STDIN in psql"
                )));
            }
            files.extend(glob.is_whole(&matched).then(|| File::local(address, &metadata)));
            continue;
        }
        check_folder(address.as_ref())?;
        for entry in real.read_dir().map_err(failure)? {
            let entry = entry.map_err(failure)?;
            let (name, kind) = (entry.file_name(), entry.file_type().map_err(failure)?);
            let name = name.to_string_lossy();
            check_finished(&address, &name)?;
            let matched = glob.after(&matched, &name);
            if glob.is_whole(&matched) || !matched.is_empty() && !kind.is_file() {
                let address = Path::new(&address).join(&*name).display().to_string();
                let is_plain = kind.is_file() && !own_files::is_listed(&entry.path());
                let real = if is_plain { entry.path() } else { place.real_path(&address)? };
                pending.push((address, real, matched));
                check_count(root, files.len() + pending.len())?;
            }
        }
        if !entered.insert(real) {
            return Err(Code::FileError
                .error(format!("a link leads to {address} a second time, so its rows would be doubled")));
        }
    }
    logged::check_unlisted(unlisted, &files)?;
    Ok(files)
}

fn in_s3(reach: &Reach, root: &str, glob: &Glob, refuses_tables: bool) -> Result<Vec<File>> {
    let (place, (bucket, _)) = (&reach.place, split(root).expect("it is in S3"));
    let (store, prefix) = place.object(root)?.expect("it is in S3");
    let objects = reach.io.wait(objects(&store, &prefix))?.map_err(|error| place.failure(root, error))?;
    check_count(root, objects.len())?;
    logged::check_keys(
        bucket,
        objects.iter().filter(|_| refuses_tables).map(|object| object.location.as_ref()),
    )?;
    // S3's console marks a folder by an empty object, whose last slash the library drops. Hadoop adds a word instead.
    // One with nothing below it can be told only by its name.
    let above = objects.iter().flat_map(|object| Path::new(object.location.as_ref()).ancestors().skip(1));
    let folders: HashSet<&Path> = above.chain([Path::new(prefix.as_ref())]).collect();
    let is_marker = |key: &str| {
        let name = key.rsplit('/').next().unwrap_or(key);
        folders.contains(Path::new(key))
            || name.ends_with("_$folder$")
            || name.contains('=')
            || !name.contains('.')
    };
    let mut files = Vec::new();
    for object in objects.iter().filter(|object| object.size > 0 || !is_marker(object.location.as_ref())) {
        let mut matched = glob.from(0);
        for name in object.location.parts().skip(prefix.parts().count()) {
            matched.first().map_or(Ok(()), |_| check_finished(root, name.as_ref()))?;
            let name = keys::as_stored(name.as_ref());
            let next = glob.after(&matched, &name);
            // Scripts that join paths make keys such as `a/./b.csv`. Such a part hides no file, and may mean no folder.
            matched = if matches!(&*name, "" | "." | "..") { &matched | &next } else { next };
        }
        // One with an odd key is refused by its name if it comes to be read.
        let address = || format!("s3://{bucket}/{}", keys::as_stored(object.location.as_ref()));
        files.extend(glob.is_whole(&matched).then(|| File::remote(address(), object)));
    }
    if objects.is_empty() && glob.0.is_empty() && !root.ends_with('/') && prefix.parts().next().is_some() {
        files.push(reach.file(root)?);
    }
    if refuses_tables {
        reach.io.wait(logged::check_above(place, &store, (bucket, &prefix), &files))??;
    }
    match files.is_empty() {
        true => Err(Code::UndefinedFile.error(format!("there are no files in {}", place.address))),
        false => Ok(files),
    }
}

/// All below `prefix`, or more than [`FILES_MAX`]. After a page that breaks off it goes on from the last key.
async fn objects(store: &Store, prefix: &Key) -> object_store::Result<Vec<ObjectMeta>> {
    let (mut objects, mut kept_before) = (Vec::<ObjectMeta>::new(), None);
    loop {
        let rest = whole_reply(|| async {
            let mut rest = objects.last().map_or_else(
                || store.list(Some(prefix)),
                |last| store.list_with_offset(Some(prefix), &last.location),
            );
            Ok((Ok(rest.try_next().await?), rest))
        });
        let (mut next, mut rest) = rest.await?;
        let error = loop {
            match next {
                Ok(Some(object)) if objects.len() <= FILES_MAX => objects.push(object),
                Ok(_) => return Ok(objects),
                Err(error) => break error,
            }
            next = rest.try_next().await;
        };
        // A folder's marker has lost the last slash of its key, and some stores list in no order.
        let is_exact = |it: &ObjectMeta| it.size > 0 && !keys::is_stand_in(&it.location);
        let is_sorted = objects.iter().filter(|it| is_exact(it)).map(|it| &it.location).is_sorted();
        objects.truncate(objects.iter().rposition(|it| is_exact(it) && is_sorted).map_or(0, |last| last + 1));
        if kept_before.replace(objects.len()) >= Some(objects.len()) {
            return Err(error);
        }
    }
}

fn check_finished(folder: &str, name: &str) -> Result<()> {
    match name == UNFINISHED {
        true => Err(Code::FileError.error(format!("{folder} has an export that is not finished"))),
        false => Ok(()),
    }
}

pub fn check_count(root: &str, files: usize) -> Result<()> {
    match files > FILES_MAX {
        true => {
            Err(Code::TooComplex
                .error(format!("{root} has over {FILES_MAX} files: read its folders one by one")))
        }
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use berth_objects::faults::{Fault, Faulty};
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_listing_that_breaks_off_has_each_object_once_or_fails() {
        let (sound, prefix): (Store, _) = (Arc::new(InMemory::new()), Key::from("in"));
        for number in 0..60 {
            sound.put(&format!("in/{number}").into(), vec![0; number % 3].into()).await.unwrap();
        }
        let (expected, mut outlasted) = (objects(&sound, &prefix).await.unwrap(), 0);
        for seed in 0..50 {
            let faulty = Faulty::new(sound.clone(), seed);
            faulty.inject(&[Fault::Error, Fault::LostReply], 20);
            if let Ok(listed) = objects(&(Arc::new(faulty.clone()) as Store), &prefix).await {
                assert_eq!(listed, expected, "seed {seed}");
                outlasted += usize::from(!faulty.injected().is_empty());
            }
        }
        assert!(outlasted > 25, "{outlasted}");
    }

    #[test]
    fn a_glob_takes_what_it_matches_and_all_below_that_but_nothing_hidden() {
        for (text, taken, left) in [
            ("", "a a/b _x=1/a", "_SUCCESS .a.crc _temporary/a"),
            ("*.csv", "a.csv a.csv/part", "a.json b/a.csv _a.csv"),
            ("**/*.csv", "a.csv b/c/a.csv", "b/a.json _temporary/a.csv"),
            ("y=202[56]/**/?", "y=2025/a y=2026/m=1/a", "y=2024/a y=2025/ab"),
            ("*/_old/*", "a/_old/b", "a/new/b a/_old/_b"),
        ] {
            let glob = Glob::new(text).unwrap();
            let takes = |path: &str| {
                glob.is_whole(&path.split('/').fold(glob.from(0), |it, name| glob.after(&it, name)))
            };
            assert!(taken.split(' ').all(takes) && !left.split(' ').any(takes), "{text}");
        }
    }
}

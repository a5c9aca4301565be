//! Which names IGNORE means. Beside the one that is written, it means those that are akin to it, unless the table or
//! the files show that they are other columns.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use berth_types::{Code, FileFormat, Result};

use super::{Subject, sampled};
use crate::file::{File, Reach};
use crate::formats::csv::header_of;
use crate::formats::folders;
use crate::formats::json_lines;
use crate::formats::names::{Kinship, Names, kinship};
use crate::looking::{Looked, Looks, sample_bytes};
use crate::scan::footer_of;
use crate::threads::side_by_side;

static LOOKS: LazyLock<Looks<Seen>> = LazyLock::new(|| {
    Looks::new(|seen: &Seen| seen.akin.iter().map(|name| 2 * (size_of::<String>() + name.len())).sum())
});

#[derive(Default)]
struct Seen {
    /// The names that are written in IGNORE, or akin to one that is.
    akin: BTreeSet<String>,
    /// Those that stand beside the one that is written.
    others: BTreeSet<String>,
    /// Some names were not looked at.
    has_more: bool,
}

impl Seen {
    /// Of a file's `names` and those of its `folders`. A file may repeat an ignored folder in another case.
    fn add(&mut self, ignore: &Names, names: &[impl AsRef<str>], folders: &[String]) {
        let all = || {
            let own = names.iter().map(|name| (name.as_ref().trim(), false));
            own.chain(folders.iter().map(|name| (name.trim(), true)))
        };
        for (name, is_folder) in all() {
            let Some(written) = ignore.closest(name) else { continue };
            let is_spaced = kinship(name, written) == Some(Kinship::Spacing);
            if name != written && all().any(|it| it.0 == written && (!it.1 || is_folder || is_spaced)) {
                self.others.insert(name.to_owned());
            }
            self.akin.insert(name.to_owned());
        }
    }
}

impl Subject<'_> {
    /// See [`Settled::kept`](crate::formats::options::Settled::kept). Fails if a name may or may not be meant.
    pub fn kept_names(&self, files: &[(&Reach, &File)]) -> Result<BTreeSet<String>> {
        let ignore = self.options.ignored_names();
        if ignore.is_empty() {
            return Ok(BTreeSet::new());
        }
        let Seen { akin, mut others, has_more } = self.see_names(files)?;
        let only_akin = |name: &String| ignore.closest(name).filter(|written| *written != name);
        // Without a table, names that differ in their spacing are columns of their own.
        let is_own_column = |name: &&String| {
            self.names.is_empty()
                && only_akin(name)
                    .is_some_and(|it| akin.contains(it) && kinship(name, it) == Some(Kinship::Spacing))
        };
        others.extend(akin.iter().filter(is_own_column).cloned());
        for name in akin.difference(&others) {
            let Some(written) = only_akin(name) else { continue };
            let Some(column) = self.names.closest(name).filter(|it| !ignore.contains(it)) else { continue };
            let (to_column, to_written) = (kinship(name, column), kinship(name, written));
            let means_another = has_more
                || akin
                    .iter()
                    .any(|it| kinship(it, written).is_some_and(|own| Some(own) < kinship(it, column)));
            if to_column == to_written || to_column < to_written && !means_another {
                return Err(Code::BadCopyFormat.error(format!(
                    "{name} in the files may be the column {column}, or the {written} that is to be ignored: write \
                     {name} to ignore it, or else leave {written} out"
                )));
            }
        }
        others.extend(self.names.iter().filter(|it| only_akin(it).is_some()).cloned());
        Ok(others)
    }

    fn see_names(&self, files: &[(&Reach, &File)]) -> Result<Seen> {
        let mut all = Seen::default();
        if !self.fields.is_empty() {
            all.add(
                self.options.ignored_names(),
                &Vec::from_iter(self.fields.iter().map(|it| &it.name)),
                &[],
            );
            return Ok(all);
        }
        let sampled = sampled(files);
        let bytes = sample_bytes(sampled.len());
        all.has_more = sampled.len() < files.len();
        let look = self.look_with(&LOOKS, |file, format, bytes| self.names_in(file, format, bytes));
        for seen in side_by_side(&sampled, |file| look(*file, bytes))? {
            all.akin.extend(seen.akin.iter().cloned());
            all.others.extend(seen.others.iter().cloned());
            all.has_more |= seen.has_more;
        }
        Ok(all)
    }

    fn names_in(&self, looked: &Looked, format: FileFormat, mut bytes_left: usize) -> anyhow::Result<Seen> {
        let (mut seen, ignore) = (Seen::default(), self.options.ignored_names());
        let folders = folders::names(&looked.file.file().address);
        match format {
            FileFormat::Csv => {
                let table = Some(&self.names).filter(|it| !it.is_empty());
                seen.add(ignore, &header_of(looked, self.options, table)?, &folders)
            }
            FileFormat::Json => {
                for line in json_lines::lines(looked, self.options)? {
                    seen.has_more = bytes_left == 0;
                    if seen.has_more {
                        break;
                    }
                    let (_, line) = line?;
                    seen.add(ignore, &json_lines::keys(&line), &folders);
                    bytes_left = bytes_left.saturating_sub(line.len());
                }
            }
            FileFormat::Parquet | FileFormat::Iceberg => {
                let schema = footer_of(&looked.file)?.reader.schema().clone();
                seen.add(ignore, &Vec::from_iter(schema.fields().iter().map(|it| it.name())), &folders)
            }
        }
        Ok(seen)
    }
}

//! Which names IGNORE and a list of columns mean. Beside the one that is written, they mean those that are akin to it,
//! unless the table or the files show that these are other columns.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use berth_types::{Code, FileFormat, Result};

use super::{Subject, sampled};
use crate::file::{File, Reach};
use crate::formats::csv::header_of;
use crate::formats::folders;
use crate::formats::json_lines;
use crate::formats::names::{Kinship, Names, kinship};
use crate::formats::options::Settled;
use crate::looking::{Looked, Looks, sample_bytes};
use crate::scan::{footer_bytes, footer_of};
use crate::threads::side_by_side;

/// So much is searched for a name of IGNORE, if the starts of the files have only a column that is akin to it.
const SEARCH_BYTES: usize = 4 << 30;
/// What opening a file counts for in that.
const OPENING_BYTES: usize = 256 << 10;

static LOOKS: LazyLock<Looks<Seen>> = LazyLock::new(|| {
    Looks::new(|seen: &Seen| {
        seen.akin.iter().chain(&seen.unlisted).map(|it| 2 * (size_of::<String>() + it.len())).sum()
    })
});

#[derive(Default)]
struct Seen {
    /// The names that are written in IGNORE, or akin to one that is.
    akin: BTreeSet<String>,
    /// Those that stand beside the one that is written.
    kept: BTreeSet<String>,
    /// Those that are akin to a listed column, and stand beside its own name.
    unlisted: BTreeSet<String>,
    /// About how much was read.
    bytes: usize,
}

impl Seen {
    /// Of a file's `names` and those of its `folders`. A file may repeat an ignored folder in another case.
    fn add(&mut self, subject: &Subject, names: &[impl AsRef<str>], folders: &[String]) {
        let own = || names.iter().map(|name| name.as_ref().trim());
        let all = || own().map(|name| (name, false)).chain(folders.iter().map(|name| (name.trim(), true)));
        for (name, is_folder) in all() {
            let Some(written) = subject.options.ignored_names().closest(name) else { continue };
            let is_spaced = kinship(name, written) == Some(Kinship::Spacing);
            if name != written && all().any(|it| it.0 == written && (!it.1 || is_folder || is_spaced)) {
                self.kept.insert(name.to_owned());
            }
            self.akin.insert(name.to_owned());
        }
        let is_unlisted = |name: &&str| {
            subject
                .names
                .closest(name)
                .is_some_and(|column| column.trim() != *name && own().any(|it| it == column))
        };
        self.unlisted.extend(own().filter(|_| subject.are_listed).filter(is_unlisted).map(str::to_owned));
    }

    fn extend(&mut self, other: &Seen) {
        self.akin.extend(other.akin.iter().cloned());
        self.kept.extend(other.kept.iter().cloned());
        self.unlisted.extend(other.unlisted.iter().cloned());
        self.bytes += other.bytes + OPENING_BYTES;
    }
}

impl Subject<'_> {
    /// Adds the names that are kept, and those that are unlisted. Fails if IGNORE may or may not mean a name.
    pub fn settle_names(&self, files: &[(&Reach, &File)]) -> Result<Settled> {
        let (mut settled, mut seen) = (self.options.settled.clone(), Seen::default());
        if self.options.ignore.is_empty() && !self.are_listed {
            return Ok(settled);
        }
        seen.add(self, &Vec::from_iter(self.fields.iter().map(|it| &it.name)), &[]);
        let (look, sampled) = (
            self.look_with(&LOOKS, |file, format, bytes| self.names_in(file, format, bytes)),
            sampled(files),
        );
        side_by_side(&sampled, |file| look(*file, sample_bytes(sampled.len())))?
            .iter()
            .for_each(|it| seen.extend(it));
        let mut rest = files.iter();
        while let Some(doubt) = seen.akin.difference(&seen.kept).find_map(|name| self.doubt(name, &seen.akin))
        {
            let file = rest
                .next()
                .filter(|_| seen.bytes < SEARCH_BYTES)
                .ok_or_else(|| Code::BadCopyFormat.error(doubt))?;
            seen.extend(&*look(*file, SEARCH_BYTES - seen.bytes)?);
        }
        settled.kept = seen.kept;
        settled.kept.extend(self.names.iter().filter(|it| self.ignored_akin_to(it).is_some()).cloned());
        settled.unlisted.extend(seen.unlisted);
        Ok(settled)
    }

    fn ignored_akin_to(&self, name: &String) -> Option<&String> {
        self.options.ignored_names().closest(name).filter(|written| *written != name)
    }

    /// Of one of `all` the names that are akin to ignored ones.
    fn doubt(&self, name: &String, all: &BTreeSet<String>) -> Option<String> {
        let written = self.ignored_akin_to(name)?;
        let Some(column) = self.names.closest(name).filter(|it| !self.options.ignored_names().contains(it))
        else {
            // Without a table, names that differ in their spacing would be two columns.
            let may_be_own = self.table().is_none() && kinship(name, written) == Some(Kinship::Spacing);
            let keeping = if self.is_query { "name it in TYPES" } else { "create the table yourself" };
            return (may_be_own && all.contains(written)).then(|| {
                format!(
                    "{name} in the files may be a column of its own, or the {written} that is to be ignored: ignore \
                     both, or {keeping}"
                )
            });
        };
        let (to_column, to_written) = (kinship(name, column), kinship(name, written));
        let is_meant =
            |other: &String| kinship(other, written).is_some_and(|it| Some(it) < kinship(other, column));
        (to_column == to_written || to_column < to_written && !all.iter().any(is_meant)).then(|| {
            format!(
                "{name} in the files may be the column {column}, or the {written} that is to be ignored: write {name} \
                 to ignore it, or else leave {written} out"
            )
        })
    }

    fn table(&self) -> Option<&Names> {
        Some(&self.names).filter(|it| !self.is_query && !it.is_empty())
    }

    fn names_in(&self, looked: &Looked, format: FileFormat, bytes_max: usize) -> anyhow::Result<Seen> {
        let (mut seen, folders) = (Seen::default(), folders::names(&looked.file.file().address));
        match format {
            FileFormat::Csv => seen.add(self, &header_of(looked, self.options, self.table())?, &folders),
            FileFormat::Json => {
                let (mut lines, mut last_keys) = (json_lines::lines(looked, self.options)?, None);
                while seen.bytes < bytes_max
                    && let Some((_, line)) = lines.next().transpose()?
                {
                    let keys = json_lines::keys(&line);
                    if last_keys.as_ref() != Some(&keys) {
                        seen.add(self, last_keys.insert(keys), &folders);
                    }
                    seen.bytes += line.len();
                }
            }
            FileFormat::Parquet | FileFormat::Iceberg => {
                let _room = looked.room_for_footer(footer_bytes(&looked.file)?)?;
                let schema = footer_of(&looked.file)?.reader.schema().clone();
                seen.add(self, &Vec::from_iter(schema.fields().iter().map(|it| it.name())), &folders)
            }
        }
        Ok(seen)
    }
}

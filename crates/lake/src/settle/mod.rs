//! What the files of a statement, or of `berth load`, must know of each other before they are read.
//!
//! A file's values are read by what that file shows, so no other file can change one. Others can only give a reason
//! to refuse what the file would presume by itself: that `1.234` is a fraction, or that its fields are in the table's order.

mod csv;
mod similar_names;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use berth_types::{Code, FileFormat, Result};
use postgres_types::Type;

use self::csv::{Evidence, Fields};
use crate::fields::Field;
use crate::file::{File, Opened, Reach};
use crate::formats::folders;
use crate::formats::names::Names;
use crate::formats::options::{Options, Settled};
use crate::formats::spelling::{Class, DateOrder, DecimalMark, Neighbours};
use crate::formats::start_of;
use crate::looking::{Looked, Looks, sample_bytes};
use crate::threads::side_by_side;

/// Of more files than this, so many are looked at, evenly spread.
const FILES_MAX: usize = 1024;
/// So much more is searched for a decimal comma, if a file may presume that there is none.
const SEARCH_BYTES: usize = 256 << 20;

static LOOKS: LazyLock<Looks<Evidence>> = LazyLock::new(|| Looks::new(Evidence::memory_bytes));

/// What the files are read for.
pub struct Subject<'a> {
    /// Empty while the files are yet to give them.
    columns: &'a [(String, Type)],
    names: Names,
    options: &'a Options,
    /// That of a load that only deletes, with which a file without a header begins.
    pub key: Option<&'a [String]>,
    /// None if each file tells its own.
    pub(crate) format: Option<FileFormat>,
    pub(crate) fields: &'a [Field],
    pub(crate) is_query: bool,
    /// The statement has listed the columns, and wants no others of the files.
    pub(crate) are_listed: bool,
    /// What `options` were made from.
    pub(crate) written_options: Option<&'a BTreeMap<String, String>>,
}

#[derive(Default)]
pub struct Findings {
    pub settled: Settled,
    /// A header has, or may have, another order than the table.
    pub needs_header: bool,
    /// What is left out without the user's having said so.
    pub notices: Vec<String>,
}

impl<'a> Subject<'a> {
    pub fn of_load(columns: &'a [(String, Type)], options: &'a Options) -> Subject<'a> {
        Subject {
            columns,
            names: Names::from_iter(columns.iter().map(|(name, _)| name)).beside(&options.settled.unlisted),
            options,
            key: None,
            format: None,
            fields: &[],
            is_query: false,
            are_listed: false,
            written_options: None,
        }
    }

    /// Its options must have the [names settled](Self::settle_names) already.
    pub fn settle(&self, files: &[(&Reach, &File)]) -> Result<Findings> {
        let mut settled =
            Settled { folder_orders: self.folder_orders(files), ..self.options.settled.clone() };
        if self.format.is_some_and(|format| format != FileFormat::Csv) {
            return Ok(Findings { settled, ..Findings::default() });
        }
        let look = self.look_with(&LOOKS, |file, format, bytes| match format {
            FileFormat::Csv => Evidence::of(file, self, bytes),
            _ => Ok(Evidence::default()),
        });
        let sampled = sampled(files);
        let bytes = if files.len() > 1 { sample_bytes(sampled.len()) } else { 0 };
        let mut seen = side_by_side(&sampled, |file| look(*file, bytes))?;

        let mut presumed = BTreeSet::from_iter(seen.iter().filter(|it| it.presumes).map(|it| it.delimiter));
        // Files that show no mark yet would refuse 1.234 for each other's sake.
        let undecided = neighbours(&seen, false).into_iter().filter(|it| it.1 == Neighbours::MayPresume);
        presumed.extend(undecided.map(|(delimiter, _)| Some(delimiter)));
        let mut bytes_left = SEARCH_BYTES;
        for (file, seen) in sampled.iter().zip(&mut seen) {
            // A file that has presumed a point refuses a later comma by itself.
            if seen.is_undecided && !seen.presumes && presumed.contains(&seen.delimiter) && bytes_left > 0 {
                *seen = look(*file, bytes_left)?;
                bytes_left = bytes_left.saturating_sub(seen.bytes);
            }
            if seen.mark == Some(DecimalMark::Comma) {
                presumed.remove(&seen.delimiter);
            }
        }

        let has_unseen = sampled.len() < files.len();
        let has = |fields| seen.iter().any(|it| it.fields == fields);
        let needs_header = has(Fields::InAnotherOrder) || has_unseen && !has(Fields::ByPosition);
        settled.goes_by_position = has(Fields::ByPosition) && !needs_header;
        settled.neighbours = neighbours(&seen, has_unseen);
        let notices = notices(sampled.iter().zip(&seen).map(|((_, file), seen)| (*file, &**seen)));
        Ok(Findings { settled, needs_header, notices })
    }

    /// Looks at so many bytes of a file, unless `looks` has done so before.
    fn look_with<T: Default>(
        &self,
        looks: &Looks<T>,
        look: impl Fn(&Looked, FileFormat, usize) -> anyhow::Result<T>,
    ) -> impl Fn((&Reach, &File), usize) -> Result<Arc<T>> {
        let names = (self.are_listed, &self.options.settled.kept, &self.options.settled.unlisted);
        let digest =
            looks.digest((self.columns, self.key, self.format, self.is_query, self.written_options, names));
        let from_end = self.format.is_some_and(|format| !format.is_text());
        move |file, bytes| {
            let look = |it: &Looked| look(it, self.format.map_or_else(|| format_of(&it.file), Ok)?, bytes);
            match looks.at(file, digest, (bytes, from_end), look) {
                // What is wrong with it is told when it is read.
                Err(error) if error.code == Code::BadCopyFormat => Ok(Arc::default()),
                seen => seen,
            }
        }
    }

    /// One writer names the folders of a table, so each shows the order of all.
    fn folder_orders(&self, files: &[(&Reach, &File)]) -> BTreeMap<(String, usize), Option<DateOrder>> {
        let class = |at: usize| Class::of(&self.columns[at].1);
        let is_open = self.options.dates.is_none() && (0..self.columns.len()).any(|at| class(at).has_dates());
        let mut orders = BTreeMap::new();
        for (_, File { address, .. }) in files.iter().filter(|_| is_open) {
            let values = folders::by_column(folders::values(address), &self.names, self.options);
            for (at, text) in values.into_iter().filter(|(at, _)| class(*at).has_dates()) {
                let mut speller = self.options.speller(class(at));
                speller.see(&text.unwrap_or_default());
                if let shown @ Some(_) = speller.order {
                    let order = orders.entry((folders::root(address).to_owned(), at)).or_insert(shown);
                    *order = order.filter(|_| *order == shown);
                }
            }
        }
        orders
    }
}

fn sampled<T: Copy>(files: &[T]) -> Vec<T> {
    files.iter().copied().step_by(files.len().div_ceil(FILES_MAX).max(1)).collect()
}

/// Files with one delimiter are likely to be of one writer.
fn neighbours(seen: &[Arc<Evidence>], has_unseen: bool) -> BTreeMap<u8, Neighbours> {
    let with = |delimiter: u8| {
        let alike = || seen.iter().filter(|it| it.delimiter == Some(delimiter));
        let presuming = alike().filter(|it| it.presumes || it.is_undecided).count();
        match alike().any(|it| it.mark == Some(DecimalMark::Comma)) {
            true => Some((delimiter, Neighbours::HaveCommas)),
            false => (presuming + usize::from(has_unseen) > 1).then_some((delimiter, Neighbours::MayPresume)),
        }
    };
    BTreeSet::from_iter(seen.iter().filter_map(|it| it.delimiter)).into_iter().filter_map(with).collect()
}

/// Each once, with the first file that it is about.
fn notices<'a>(seen: impl Iterator<Item = (&'a File, &'a Evidence)>) -> Vec<String> {
    let mut all = BTreeMap::new();
    for (file, seen) in seen {
        for notice in &seen.notices {
            all.entry(notice)
                .and_modify(|(_, others)| *others = " and other files")
                .or_insert((&file.address, ""));
        }
    }
    all.into_iter().map(|(notice, (file, others))| format!("{file}{others}: {notice}")).collect()
}

/// By its name, or else by its first bytes.
pub fn format_of(file: &Opened) -> anyhow::Result<FileFormat> {
    let name = file.file().address.trim_end_matches(".gz").trim_end_matches(".zst");
    Ok(match (name.rsplit('.').next(), &start_of(file)?[..]) {
        (Some("csv"), _) => FileFormat::Csv,
        (Some("parquet"), _) | (_, [b'P', b'A', b'R', b'1', ..]) => FileFormat::Parquet,
        (Some("json" | "jsonl" | "ndjson"), _) | (_, [b'{', b'"', ..]) => FileFormat::Json,
        _ => FileFormat::Csv,
    })
}

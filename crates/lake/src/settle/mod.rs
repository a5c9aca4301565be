//! Settles once, for all the files of a statement or of `berth load`, what each would else decide by itself: the order of
//! dates, the decimal mark, and whether fields go by position.
//!
//! It goes by the starts of the files. Readers then refuse whatever disagrees, so what it has not seen can fail a
//! statement, but no text is ever read in two ways.

mod evidence;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use berth_types::{Code, FileFormat, Result};
use postgres_types::Type;

use self::evidence::{Evidence, Fields, Shown, Witness};
use crate::fields::Field;
use crate::file::{File, Opened, Reach};
use crate::folders;
use crate::formats::names::Names;
use crate::formats::options::{Options, Settled};
use crate::formats::spelling::{Class, Spelling};
use crate::formats::start_of;
use crate::looking::{Looks, sample_bytes};
use crate::threads::side_by_side;

/// Of more files than this, so many are looked at, evenly spread.
const FILES_MAX: usize = 1024;
/// So much more is searched if only values with two readings were seen. A query may not even need their column.
const SEARCH_BYTES_OF_LOAD: usize = 4 << 30;
const SEARCH_BYTES_OF_QUERY: usize = 256 << 20;
/// What opening a file counts for in that.
const OPENING_BYTES: usize = 1 << 20;

static LOOKS: LazyLock<Looks<Evidence>> = LazyLock::new(|| Looks::new(Evidence::memory_bytes));

/// What the files are read for.
pub struct Subject<'a> {
    columns: &'a [(String, Type)],
    names: Names,
    options: &'a Options,
    /// That of a load that only deletes, with which a file without a header begins.
    pub key: Option<&'a [String]>,
    /// None if each file tells its own.
    pub(crate) format: Option<FileFormat>,
    pub(crate) fields: &'a [Field],
    /// Those of a query whose types are the files' own. None for a load.
    pub(crate) guessed: Option<&'a [usize]>,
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
            names: columns.iter().map(|(name, _)| name).collect(),
            options,
            key: None,
            format: None,
            fields: &[],
            guessed: None,
            written_options: None,
        }
    }

    pub fn settle(&self, files: &[(&Reach, &File)]) -> Result<Findings> {
        let may_be_csv = self.format.is_none_or(|format| format == FileFormat::Csv);
        let is_alone = match files {
            [(reach, file)] if self.format.is_none() => {
                format_of(&reach.open((*file).clone())?).is_ok_and(|format| format == FileFormat::Csv)
            }
            _ => may_be_csv && files.len() == 1,
        };
        let open =
            Vec::from_iter((0..self.columns.len()).filter(|at| !is_alone && self.is_open(*at, may_be_csv)));
        if !may_be_csv && open.is_empty() && self.options.ignore.is_empty() {
            return Ok(Findings::default());
        }
        let step = files.len().div_ceil(FILES_MAX).max(1);
        let sampled = Vec::from_iter(files.iter().copied().step_by(step));
        let look = self.look_for(&open);
        let mut seen = side_by_side(&sampled, |file| look(*file, sample_bytes(sampled.len())))?;
        let notices = notices(sampled.iter().zip(&seen).map(|((_, file), seen)| (*file, &**seen)));
        let is_read = Vec::from_iter(seen.iter().map(|it| !it.has_more));
        seen.push(self.of_folders(files, &open).into());

        let lacks_evidence = |at: &usize| {
            let mut shown = seen.iter().filter_map(|it| it.columns.get(at)).peekable();
            shown.peek().is_some() && shown.all(|it| it.spelling == Spelling::default())
        };
        let mut doubted = Vec::from_iter(open.iter().copied().filter(lacks_evidence));
        let mut bytes_left =
            if self.guessed.is_some() { SEARCH_BYTES_OF_QUERY } else { SEARCH_BYTES_OF_LOAD };
        for (_, file) in files.iter().enumerate().filter(|(at, _)| at % step > 0 || !is_read[at / step]) {
            if doubted.is_empty() || bytes_left == 0 {
                break;
            }
            let more = self.look_for(&doubted)(*file, bytes_left)?;
            doubted.retain(|at| more.columns.get(at).is_none_or(|it| it.spelling == Spelling::default()));
            bytes_left = bytes_left.saturating_sub(more.bytes + OPENING_BYTES);
            seen.push(more);
        }

        let has = |fields| seen.iter().any(|it| it.fields == fields);
        let needs_header = has(Fields::InAnotherOrder) || step > 1 && !has(Fields::ByPosition);
        let seen = Vec::from_iter(seen.iter().map(|it| &**it));
        let settled = Settled {
            spellings: open.iter().map(|&at| (self.names[at].clone(), self.spelling(at, &seen))).collect(),
            kept: seen.iter().flat_map(|it| it.kept.iter().cloned()).collect(),
            goes_by_position: has(Fields::ByPosition) && !needs_header,
            header_must_match: self.options.settled.header_must_match,
        };
        Ok(Findings { settled, needs_header, notices })
    }

    fn class(&self, column: usize) -> Class {
        Class::of(&self.columns[column].1)
    }

    /// Whether a value of it may have two readings. Outside CSV, a date is guessed only if it begins with its year.
    fn is_open(&self, column: usize, may_be_csv: bool) -> bool {
        let (class, is_guessed) = (self.class(column), self.guessed.is_some_and(|it| it.contains(&column)));
        class.has_dates() && self.options.dates.is_none() && (may_be_csv || !is_guessed)
            || class.is_number() && self.options.decimal_mark.is_none() && may_be_csv
    }

    fn look_for(
        &self,
        columns: &[usize],
    ) -> impl Fn((&Reach, &File), usize) -> Result<std::sync::Arc<Evidence>> {
        let way = (self.columns, self.key, self.format, self.guessed, self.written_options, columns);
        let digest = LOOKS.digest((way, Vec::from_iter(self.fields.iter().map(|it| (it.id, &it.name)))));
        let from_end = self.format.is_some_and(|format| !format.is_text());
        move |file, bytes| {
            match LOOKS.at(file, digest, (bytes, from_end), |file| Evidence::of(file, self, columns, bytes)) {
                // What is wrong with it is told when it is read.
                Err(error) if error.code == Code::BadCopyFormat => Ok(Default::default()),
                seen => seen,
            }
        }
    }

    fn of_folders(&self, files: &[(&Reach, &File)], open: &[usize]) -> Evidence {
        let dated = Vec::from_iter(open.iter().copied().filter(|at| self.class(*at).has_dates()));
        let mut witness = Witness::new(self, &dated, false, usize::MAX);
        for (_, file) in files.iter().filter(|_| !dated.is_empty()) {
            for (at, text) in folders::by_column(folders::values(&file.address), &self.names, self.options) {
                witness.see(at, &text.unwrap_or_default());
            }
        }
        witness.finish()
    }

    fn spelling(&self, column: usize, seen: &[&Evidence]) -> Spelling {
        // Files with one delimiter are likely to be of one writer, so a doubt about `1.234` in one holds for all.
        let delimiters = BTreeSet::from_iter(seen.iter().filter_map(|it| it.delimiter));
        let doubts_points = seen.iter().any(|it| it.doubts_points);
        let counts = |it: &&Shown| !(it.is_presumed && doubts_points && delimiters.len() == 1);
        let shown =
            || seen.iter().filter_map(|it| it.columns.get(&column)).filter(counts).map(|it| it.spelling);
        let has_no_mark = shown().all(|it| it.mark.is_none());
        Spelling {
            order: agreed(shown().filter_map(|it| it.order)),
            mark: agreed(shown().filter_map(|it| it.mark)),
            is_plain: has_no_mark && self.class(column) == Class::Fraction && !doubts_points,
        }
    }
}

fn agreed<T: PartialEq>(mut all: impl Iterator<Item = T>) -> Option<T> {
    all.next().filter(|first| all.all(|other| other == *first))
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

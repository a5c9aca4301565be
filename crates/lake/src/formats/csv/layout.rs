//! Where a CSV file's rows begin, and which column each field is for.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, bail, ensure};
use berth_sql::literals::excerpt;

use super::records::{Dialect, Record, Records};
use super::sample::Sample;
use crate::formats::folders::Rival;
use crate::formats::names::Names;
use crate::formats::options::{Options, RowAction};
use crate::formats::{BadRow, COLUMNS_MAX, Readable};

/// What a spreadsheet has in the first field of its row of sums.
const TOTAL_WORDS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];
/// A total with no row in so much after it counts as the last.
const AHEAD_BYTES_MAX: usize = 1 << 20;

pub struct Layout {
    pub dialect: Dialect,
    pub header: Option<Record>,
    /// The column of each field that is loaded. None if they go by position.
    pub names: Option<Vec<String>>,
    /// What is left out without the user's having said so.
    pub notices: Vec<String>,
    /// The file is likely to be from where `1.234` is over a thousand.
    pub doubts_points: bool,
    /// By position, among the fields that are loaded.
    pub(super) rivals: BTreeMap<usize, Rival>,
    uses: Vec<Use>,
    /// Of the first rows, each with whether its last field is empty.
    widths: Vec<(usize, bool)>,
    /// The first field has no name, and numbers that are not 0, 1, 2 and so on.
    may_have_labels: bool,
    pub(super) options: Options,
}

/// Of a field.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Loaded,
    Ignored,
    /// It has no name, and is the first: pandas' index.
    RowNumber,
    /// It has no name, as after a delimiter at the end of each line.
    Empty,
}

/// The rows below the header.
pub struct Rows<'a> {
    layout: &'a Layout,
    records: Records,
    record: Record,
    /// What was read to see whether a total is the last row.
    ahead: VecDeque<Record>,
    ahead_bytes: usize,
}

impl Layout {
    /// `columns` are the table's, which a header may name in any order. Without them, the header is to give them.
    pub fn of(file: &dyn Readable, options: &Options, columns: Option<&Names>) -> Result<Layout> {
        let sample = Sample::of(file, options, columns)?;
        if let Some(first) = sample.records.first() {
            ensure!(first.width() <= COLUMNS_MAX, "line {} has over {COLUMNS_MAX} fields", first.line);
        }
        let has_header = match (options.header, columns) {
            (Some(told), _) => told,
            (None, Some(columns)) => has_header(&sample, options, columns)?,
            (None, None) => check_header_of_new_table(&sample, options).map(|()| true)?,
        };
        let (first, rest) =
            sample.records.split_first().map_or((None, &[][..]), |(first, rest)| (Some(first), rest));
        let header = first.filter(|_| has_header).cloned();
        let mut uses = vec![Use::Loaded; first.map_or(columns.map_or(0, |it| it.len()), Record::width)];
        let mut names = None;
        if let Some(header) = header.as_ref().filter(|_| columns.is_none() || sample.named(0) > 0) {
            let names = names.insert(Vec::new());
            let named = |(position, field): (usize, &str)| match field.trim() {
                "" => numbered(position),
                name => name.to_owned(),
            };
            let ignored = options.ignored(&Vec::from_iter(header.texts().enumerate().map(named)));
            for (position, field) in header.texts().enumerate() {
                match field.trim() {
                    _ if ignored[position] => uses[position] = Use::Ignored,
                    "" => uses[position] = if position == 0 { Use::RowNumber } else { Use::Empty },
                    _ => names.push(field.to_owned()),
                }
            }
            ensure!(!names.is_empty(), "--ignore leaves no column to load");
            let found = columns.map_or(Ok(vec![None; names.len()]), |it| it.matched_once(names))?;
            for (name, at) in names.iter_mut().zip(found) {
                *name = columns.zip(at).map_or(name.trim(), |(columns, at)| &columns[at]).to_owned();
            }
        }
        ensure!(
            names.is_some() || first.is_none() || options.ignore.is_empty(),
            "--ignore needs a header that names the columns"
        );
        // One row alone may as well have a delimiter inside a value.
        let rows = if has_header { rest } else { &sample.records };
        let width = if names.is_some() { uses.len() } else { columns.map_or(0, |it| it.len()) };
        if rows.len() > 1 && rows.iter().all(|row| row.width() == width + 1 && row.get(width) == Some("")) {
            uses.resize(width, Use::Loaded);
            uses.push(Use::Empty);
        }
        let title = sample.titles_end.map(|line| format!("up to line {line} is a title, and is not loaded"));
        let numbers = (uses.first() == Some(&Use::RowNumber)).then(|| {
            "the first field has no name, so it is taken for row numbers, and is not loaded".to_owned()
        });
        let notices = title.into_iter().chain(numbers).collect();
        let doubts_points = sample.dialect.delimiter == b';' || sample.has_decimal_comma();
        let is_counted =
            |(at, row): (usize, &Record)| row.get(0).is_some_and(|it| it.trim().parse() == Ok(at));
        let is_blank = |row: &Record| row.get(0).is_none_or(|it| it.trim().is_empty());
        Ok(Layout {
            may_have_labels: uses.first() == Some(&Use::RowNumber)
                && !rows.iter().enumerate().all(is_counted)
                && !rows.iter().all(is_blank),
            widths: rows.iter().map(|row| (row.width(), row.get(row.width() - 1) == Some(""))).collect(),
            dialect: sample.dialect,
            header,
            names,
            notices,
            doubts_points,
            rivals: BTreeMap::new(),
            uses,
            options: options.clone(),
        })
    }

    /// For a load of the file at `address`.
    pub fn mind_folders(&mut self, address: &str, columns: &Names) {
        let fields = self.header.iter().flat_map(Record::texts).zip(&self.uses);
        let fields = fields.filter(|(_, usage)| **usage == Use::Loaded).map(|(field, _)| field);
        self.rivals = Rival::all(&Vec::from_iter(fields), address, columns, &self.options);
    }

    /// Of the fields that are loaded. Without a header they are `column1`, `column2` and so on.
    pub fn names_or_numbers(&self) -> Vec<String> {
        let numbers = 0..self.uses.iter().filter(|usage| **usage == Use::Loaded).count();
        self.names.clone().unwrap_or_else(|| numbers.map(numbered).collect())
    }

    /// For a file that names no column: the column of each field. It has all `columns`, or all but those that its
    /// folders give, as most of its first rows show. A row of another width is then a bad one, even the first.
    pub fn go_by_position(&mut self, columns: usize, is_of_folder: impl Fn(usize) -> bool) -> Vec<usize> {
        let own = Vec::from_iter((0..columns).filter(|at| !is_of_folder(*at)));
        let rows_of = |width: usize| self.widths.iter().filter(|(own, _)| *own == width).count();
        if self.uses.last() == Some(&Use::Empty) {
            return (0..columns).collect();
        }
        // A delimiter at the end of each line is no NULL for the folder's column.
        let is_closed = own.len() < columns && self.widths.iter().all(|it| *it == (own.len() + 1, true));
        let is_closed = is_closed && (own.len() + 1 < columns || is_of_folder(columns - 1));
        let found =
            if is_closed || rows_of(own.len()) > rows_of(columns) { own } else { (0..columns).collect() };
        self.uses = vec![Use::Loaded; found.len()];
        self.uses.extend(is_closed.then_some(Use::Empty));
        found
    }

    /// Whether its header has the first of `columns` in their order, with or without those that its folders give.
    pub fn is_in_order(&self, columns: &Names, is_of_folder: impl Fn(usize) -> bool) -> bool {
        let own = self.names.as_deref().unwrap_or_default();
        let rest = columns.iter().enumerate().filter(|(at, _)| !is_of_folder(*at));
        columns.starts_with(own) || rest.map(|(_, name)| name).take(own.len()).eq(own)
    }

    pub fn has_rows(&self) -> bool {
        !self.widths.is_empty()
    }

    /// Fails if its unnamed first field may be one of these columns, which a load is to fill.
    pub fn check_labels<'a>(&self, mut columns: impl Iterator<Item = &'a String>) -> Result<()> {
        let names = self.names.as_deref().unwrap_or_default();
        match columns.find(|column| self.may_have_labels && !names.contains(column)) {
            Some(column) => bail!(
                "its first field has no name, and may be row numbers or the column {column}: name it in the header, or \
                 give --ignore column1"
            ),
            None => Ok(()),
        }
    }

    pub fn rows(&self, file: &dyn Readable) -> Result<Rows<'_>> {
        let (mut records, mut record) = (Records::open(file, self.dialect)?, Record::default());
        while self.header.as_ref().is_some_and(|header| record.line < header.line)
            && records.read(&mut record)?
        {}
        Ok(Rows { layout: self, records, record, ahead: VecDeque::new(), ahead_bytes: 0 })
    }

    /// Whether it is a row to load.
    fn takes(&self, record: &Record, is_last: bool) -> Result<bool> {
        let (line, width, expected) = (record.line, record.width(), self.uses.len());
        if record.is_empty() {
            match self.options.empty_rows {
                _ if width == 1 && expected > 1 => return Ok(false),
                Some(RowAction::Skip) => return Ok(false),
                Some(RowAction::Keep) => {}
                None => bail!(
                    "line {line} is an empty row: give --empty-rows skip, or keep if it is a row of NULLs"
                ),
            }
        }
        if expected > 1 && total_word(record).is_some() && (is_last || record.texts().any(str::is_empty)) {
            match self.options.total_rows {
                Some(RowAction::Skip) => return Ok(false),
                Some(RowAction::Keep) => {}
                None => {
                    bail!("line {line} looks like the sum of other rows: give --total-rows skip, or keep")
                }
            }
        }
        ensure!(
            !record.fields().take(1).any(|(text, is_quoted)| !is_quoted && text.starts_with('\u{feff}')),
            "line {line} begins with a byte order mark, as where files were joined: load each as a file of its own"
        );
        ensure!(
            self.options.quote.is_some() || !record.may_have_ditto_marks(self.dialect.delimiter.into()),
            "line {line} has a lone \" as a field, which may be a ditto mark or begin a value of several lines: give \
             --quote none to load each line as it is written, or --quote '\"' to join them"
        );
        ensure!(
            width == expected
                || self.names.is_some()
                || self.widths.first().is_some_and(|it| it.0 == expected),
            "line {line} has {width} fields for {expected} columns, and no header names them: correct it, or list the \
             columns to load"
        );
        ensure!(
            width == expected,
            "line {line} has {width} fields, and the first has {expected}: correct it, or give --delimiter or --quote, \
             or --skip with the number of lines above the header"
        );
        if self.options.header.is_none()
            && self.header.as_ref().is_some_and(|it| it.texts().eq(record.texts()))
        {
            bail!("line {line} repeats the header: remove it, or give --header if it is a row");
        }
        for (position, usage) in self.uses.iter().enumerate().filter(|(_, usage)| **usage != Use::Loaded) {
            let text = record.get(position).unwrap_or_default().trim();
            let is_unwanted = match usage {
                Use::RowNumber => {
                    (text == "0" || !text.starts_with('0')) && text.bytes().all(|byte| byte.is_ascii_digit())
                }
                _ => *usage == Use::Ignored || text.is_empty(),
            };
            ensure!(
                is_unwanted,
                "line {line} has {} in field {}, which has no name: name it in the header",
                excerpt(text),
                position + 1
            );
        }
        Ok(true)
    }
}

impl Rows<'_> {
    /// False at the end of the file.
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            if let Some(next) = self.ahead.pop_front() {
                self.ahead_bytes -= next.memory_bytes();
                self.record = next;
            } else if !self.records.read(&mut self.record)? {
                return Ok(false);
            }
            let is_last_total = self.is_last_total()?;
            if self.layout.takes(&self.record, is_last_total).map_err(BadRow::of)? {
                return Ok(true);
            }
        }
    }

    /// Whether it is a total after which come only empty rows, notes, and totals of another rank.
    fn is_last_total(&mut self) -> Result<bool> {
        let Some(word) = total_word(&self.record) else { return Ok(false) };
        let is_row = |next: &Record| {
            next.texts().skip(1).any(|text| !text.trim().is_empty())
                && total_word(next).is_none_or(|other| other == word)
        };
        while !self.ahead.back().is_some_and(is_row) {
            let mut next = Record::default();
            if self.ahead_bytes > AHEAD_BYTES_MAX || !self.records.read(&mut next)? {
                return Ok(true);
            }
            self.ahead_bytes += next.memory_bytes();
            self.ahead.push_back(next);
        }
        Ok(false)
    }

    /// All the fields, loaded or not.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.record.texts()
    }

    pub fn line(&self) -> u64 {
        self.record.line
    }

    /// Those that are loaded. None is NULL.
    pub fn values(&self) -> impl Iterator<Item = Option<&str>> {
        let loaded = self.record.fields().zip(&self.layout.uses).filter(|(_, usage)| **usage == Use::Loaded);
        loaded.map(|((text, is_quoted), _)| (is_quoted || text != self.layout.options.null).then_some(text))
    }
}

fn numbered(position: usize) -> String {
    format!("column{}", position + 1)
}

fn total_word(record: &Record) -> Option<&'static str> {
    let first = record.get(0)?.trim().trim_end_matches(':');
    TOTAL_WORDS.into_iter().find(|word| word.eq_ignore_ascii_case(first))
}

fn has_header(sample: &Sample, options: &Options, columns: &Names) -> Result<bool> {
    let Some(first) = sample.records.first() else { return Ok(false) };
    let fields = options.wanted(first.texts().filter(|field| !field.trim().is_empty()), |field| field);
    let (line, named) = (first.line, fields.iter().find_map(|field| columns.closest(field)));
    if let Some(name) = named {
        // The empty fields of a row are values, and those of a header are few.
        ensure!(
            2 * sample.named(0) > fields.len() && 2 * fields.len() >= first.width(),
            "line {line} names the column {name}, but most of its fields name none: correct it, or give --ignore, or \
             --header=false if it is a row"
        );
        return Ok(true);
    }
    if let Some(header) = (1..sample.records.len()).find(|&record| sample.is_named_throughout(record)) {
        let line = sample.records[header].line;
        bail!("line {line} names the columns: give --skip {}, or --header=false if it is a row", line - 1);
    }
    let words = |name: &str| {
        let words = name.split(|it: char| !it.is_alphabetic()).filter(|word| word.len() > 1);
        Vec::from_iter(words.map(str::to_lowercase))
    };
    let known = Vec::from_iter(columns.iter().flat_map(|column| words(column)));
    let akin = fields.iter().filter(|field| words(field).iter().any(|word| known.contains(word))).count();
    ensure!(
        !sample.stands_out(0) && 2 * akin <= fields.len(),
        "line {line} looks like a header, but names no column: give --header to load the lines below it by position, or \
         --header=false if it is a row"
    );
    Ok(false)
}

fn check_header_of_new_table(sample: &Sample, options: &Options) -> Result<()> {
    let is_enclosed = |text: &str| text.len() > 1 && text.starts_with('\'') && text.ends_with('\'');
    match &sample.records[..] {
        [header, ..] if options.quote.is_none() && header.texts().all(is_enclosed) => {
            bail!("the fields of line {} are in single quotes: give --quote \"'\"", header.line)
        }
        [first, second, _, _, ..] if second.width() > 1 && sample.stands_out(1) => bail!(
            "line {} looks like a header too: give --skip {} if it is the header, remove it if it has units, or give \
             --header if it is a row below line {}",
            second.line,
            second.line - 1,
            first.line
        ),
        _ => Ok(()),
    }
}

//! What a statement or `berth load` can be told about its files, where they do not say it themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail};
use berth_types::Code;
use clap::{Args, Command, FromArgMatches};
use encoding_rs::Encoding;
use serde::{Deserialize, Serialize};

use super::durations::DurationUnit;
use super::names::{Names, kinship};
use super::spelling::{Class, DateOrder, DecimalMark, Neighbours, Speller};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reading files")]
pub struct Options {
    /// Columns of the files that are not to be loaded
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    pub ignore: Vec<String>,
    /// Of CSV and JSON, such as windows-1252 [default: UTF-8, or what a byte order mark says]
    #[arg(long, value_parser = encoding)]
    pub encoding: Option<&'static Encoding>,
    /// The order in dates such as 03/04/2024 [default: the one that the column's other dates show]
    #[arg(long, value_name = "ORDER")]
    pub dates: Option<DateOrder>,
    /// Of the first number in durations such as 90 or 12:30, and of those that go into a column of numbers [default: fail]
    #[arg(long, value_name = "UNIT")]
    pub duration_unit: Option<DurationUnit>,
    /// Whether the first line names the columns [default: if most of its fields are columns of the table]
    #[arg(long, help_heading = "CSV", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    pub header: Option<bool>,
    /// Lines to pass over at the start of each file [default: titles above the header]
    #[arg(long, help_heading = "CSV", value_name = "LINES")]
    pub skip: Option<u64>,
    /// [default: whichever of , ; \t and | divides the first lines evenly]
    #[arg(long, help_heading = "CSV", value_parser = character)]
    pub delimiter: Option<u8>,
    /// What encloses a field, or none [default: "]
    #[arg(long, help_heading = "CSV", value_parser = quote)]
    pub quote: Option<Quote>,
    /// What stands before a quote inside quotes, such as Spark's \ [default: another quote]
    #[arg(long, help_heading = "CSV", value_parser = character)]
    pub escape: Option<u8>,
    /// The unquoted text that stands for NULL [default: nothing]
    #[arg(long, help_heading = "CSV", default_value = "", hide_default_value = true)]
    pub null: String,
    /// In numbers such as 1,234 [default: the one that the column's other numbers show]
    #[arg(long, help_heading = "CSV", value_name = "MARK")]
    pub decimal_mark: Option<DecimalMark>,
    /// What to do with a row whose fields are all empty [default: fail]
    #[arg(long, help_heading = "CSV", value_name = "ACTION")]
    pub empty_rows: Option<RowAction>,
    /// What to do with a row that begins with Total or Sum, and is the last or has an empty field [default: fail]
    #[arg(long, help_heading = "CSV", value_name = "ACTION")]
    pub total_rows: Option<RowAction>,
    #[arg(skip)]
    pub settled: Settled,
    #[arg(skip)]
    ignored: OnceLock<Box<Names>>,
}

/// What holds for all the files of a statement. See [`settle`](crate::settle).
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Settled {
    /// By a file's delimiter.
    pub neighbours: BTreeMap<u8, Neighbours>,
    /// By the [root](crate::formats::folders::root) of some folders, and their column. None if they differ.
    pub folder_orders: BTreeMap<(String, usize), Option<DateOrder>>,
    /// Names that are akin to one that is ignored, but are other columns.
    pub kept: BTreeSet<String>,
    /// Columns of the table or of the files that a list of columns leaves out.
    pub unlisted: BTreeSet<String>,
    /// A file has no header, so no header may have another order than the table.
    pub goes_by_position: bool,
    /// By `HEADER MATCH`.
    pub header_must_match: bool,
}

/// None if no field is enclosed.
#[derive(Clone, Copy)]
pub struct Quote(pub Option<u8>);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RowAction {
    Skip,
    Keep,
}

impl Options {
    /// From a statement's, which are named as the flags are, with `_` for `-`.
    pub fn of_sql(given: &BTreeMap<String, String>) -> berth_types::Result<Options> {
        let command = Options::command();
        let names = Vec::from_iter(command.get_arguments().map(|option| option.get_id().as_str()));
        if let Some(name) = given.keys().find(|name| !names.contains(&name.as_str())) {
            return Err(Code::InvalidSetting
                .error(format!("files have no option {name}: there are {}", names.join(", "))));
        }
        let flags = given.iter().map(|(name, value)| format!("--{}={value}", name.replace('_', "-")));
        command.try_get_matches_from(flags).and_then(|flags| Options::from_arg_matches(&flags)).map_err(
            |usage| {
                let usage = usage.to_string();
                let problem = usage.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
                Code::InvalidSetting.error(Options::in_sql(&problem.replace("\n ", "")))
            },
        )
    }

    /// A message, with the flags that it advises named as a statement's options.
    pub fn in_sql(message: &str) -> String {
        Options::command().get_arguments().fold(message.to_owned(), |message, option| {
            let name = option.get_id().as_str();
            message.replace(&format!("--{}", name.replace('_', "-")), &name.to_uppercase())
        })
    }

    fn command() -> Command {
        Options::augment_args(Command::new("options").no_binary_name(true))
    }

    /// As they are written.
    pub fn ignored_names(&self) -> &Names {
        self.ignored.get_or_init(|| Box::new(self.ignore.iter().map(|it| it.trim()).collect()))
    }

    /// Whether a file may lack this column because its field is left out.
    pub fn may_ignore(&self, column: &str) -> bool {
        self.ignored_names().closest(column).is_some()
    }

    /// For each of the names that stand together in a file or a line, whether it is left out.
    pub fn ignored(&self, names: &[impl AsRef<str>]) -> Vec<bool> {
        let names = || names.iter().map(|name| name.as_ref().trim());
        let is_ignored = |name: &str| {
            self.ignored_names().closest(name).is_some_and(|written| {
                let is_as_close =
                    |kept: &String| kinship(name, kept).is_some_and(|it| Some(it) <= kinship(name, written));
                written == name
                    || !self.settled.kept.iter().any(is_as_close) && names().all(|other| other != written)
            })
        };
        names().map(is_ignored).collect()
    }

    /// Those of `all` that are not left out.
    pub fn wanted<T>(&self, all: impl IntoIterator<Item = T>, name: impl Fn(&T) -> &str) -> Vec<T> {
        let mut all = Vec::from_iter(all);
        if !self.ignore.is_empty() {
            let mut ignored = self.ignored(&Vec::from_iter(all.iter().map(name))).into_iter();
            all.retain(|_| ignored.next() == Some(false));
        }
        all
    }

    pub fn speller(&self, class: Class) -> Speller {
        Speller {
            order: self.dates,
            mark: self.decimal_mark,
            unit: self.duration_unit,
            ..Speller::new(class)
        }
    }
}

fn encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .context("it is unknown: try windows-1252, utf-16le, shift_jis or another name that browsers know")
}

fn character(text: &str) -> Result<u8> {
    match text.as_bytes() {
        br"\t" | b"tab" => Ok(b'\t'),
        [byte] if !b"\r\n".contains(byte) => Ok(*byte),
        _ => bail!(r"it must be one ASCII character, or \t"),
    }
}

fn quote(text: &str) -> Result<Quote> {
    if ["", "none"].contains(&text) { Ok(Quote(None)) } else { Ok(Quote(Some(character(text)?))) }
}

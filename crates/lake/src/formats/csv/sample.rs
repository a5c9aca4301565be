//! What the first lines of a CSV file show: its delimiter, its titles, and whether it has a header.

use anyhow::{Result, bail};

use super::records::{Dialect, Record, Records};
use crate::formats::Readable;
use crate::formats::guess::{Guesser, Kind};
use crate::formats::names::Names;
use crate::formats::options::Options;
use crate::formats::spelling::{DecimalMark, number};

/// In the order of preference.
const DELIMITERS: [u8; 4] = *b",;\t|";
const RECORDS_MAX: usize = 100;
const BYTES_MAX: usize = 1 << 20;

pub struct Sample<'a> {
    pub dialect: Dialect,
    /// From below the titles, and without the empty ones.
    pub records: Vec<Record>,
    /// The last line of the titles that were found.
    pub titles_end: Option<u64>,
    /// The table's. None if it is to be made from this file.
    columns: Option<&'a Names>,
    guesser: Guesser,
    /// What ended the sample early.
    error: Option<anyhow::Error>,
}

impl<'a> Sample<'a> {
    pub fn of(file: &dyn Readable, options: &Options, columns: Option<&'a Names>) -> Result<Sample<'a>> {
        let delimiters = options.delimiter.as_ref().map_or(&DELIMITERS[..], std::slice::from_ref);
        let samples = delimiters.iter().map(|&delimiter| Sample::with(delimiter, file, options, columns));
        let mut samples = samples.collect::<Result<Vec<_>>>()?;
        let mut sample = samples.swap_remove(if samples.len() == 1 { 0 } else { choose(&samples, columns)? });
        sample.error.take().map_or(Ok(sample), Err)
    }

    fn with(
        delimiter: u8,
        file: &dyn Readable,
        options: &Options,
        columns: Option<&'a Names>,
    ) -> Result<Sample<'a>> {
        let quote = options.quote.map_or(Some(b'"'), |quote| quote.0);
        let dialect = Dialect {
            encoding: options.encoding,
            delimiter,
            quote,
            escape: options.escape.filter(|escape| Some(*escape) != quote),
            is_spaced: false,
            skipped_lines: options.skip.unwrap_or(0),
        };
        let guesser = Guesser::new(options, delimiter);
        let mut sample =
            Sample { dialect, records: Vec::new(), titles_end: None, columns, guesser, error: None };
        sample.read(file)?;
        if options.header == Some(false) {
            return Ok(sample);
        }
        if let Some(header) = sample.header_below_titles().filter(|_| options.skip.is_none()) {
            sample.dialect.skipped_lines = sample.records[header].line - 1;
            sample.titles_end = Some(sample.dialect.skipped_lines);
            sample.records.drain(..header);
        }
        if sample.has_spaced_header() {
            sample.dialect.is_spaced = true;
            sample.read(file)?;
        }
        Ok(sample)
    }

    fn read(&mut self, file: &dyn Readable) -> Result<()> {
        let mut records = Records::open(file, self.dialect)?;
        let (mut record, mut bytes) = (Record::default(), 0);
        (self.records, self.error) = (Vec::new(), None);
        while self.records.len() < RECORDS_MAX && bytes < BYTES_MAX {
            match records.read(&mut record) {
                Ok(true) if record.is_empty() => {}
                Ok(true) => {
                    bytes += record.texts().map(str::len).sum::<usize>().max(record.memory_bytes() / 4);
                    self.records.push(std::mem::take(&mut record));
                }
                ended => {
                    self.error = ended.err();
                    break;
                }
            }
        }
        Ok(())
    }

    /// A title fills only the first field, of a line above a header.
    fn header_below_titles(&self) -> Option<usize> {
        let is_title = |record: &&Record| record.texts().skip(1).all(|text| text.trim().is_empty());
        let titles = self.records.iter().take_while(is_title).count();
        let is_header = match self.columns {
            Some(_) => self.named(0) == 0 && self.is_named_throughout(titles),
            None => self.stands_out(titles),
        };
        (titles > 0 && is_header).then_some(titles)
    }

    fn has_spaced_header(&self) -> bool {
        let is_spaced = |header: &Record| {
            header.width() > 1
                && header.fields().skip(1).all(|(text, is_quoted)| !is_quoted && text.starts_with(' '))
        };
        self.records.first().is_some_and(is_spaced) && (self.columns.is_none() || self.named(0) > 0)
    }

    /// How many fields of that record name a column of the table.
    pub fn named(&self, record: usize) -> usize {
        let fields = self.records.get(record).into_iter().flat_map(Record::texts);
        fields.filter(|field| self.columns.and_then(|it| it.closest(field)).is_some()).count()
    }

    /// Whether it has several fields, and most name a column.
    pub fn is_named_throughout(&self, record: usize) -> bool {
        let named = self.named(record);
        named > 1 && 2 * named > self.records[record].width()
    }

    /// Whether that record is all words, and one of them stands above nothing but numbers or dates.
    pub fn stands_out(&self, record: usize) -> bool {
        let Some((top, below)) = self.records.get(record..).and_then(<[Record]>::split_first) else {
            return false;
        };
        let kind_below = |position: usize| {
            below.iter().filter_map(|record| self.guesser.kind(record.get(position)?)).reduce(Kind::with)
        };
        let kinds = Vec::from_iter(top.texts().map(|text| self.guesser.kind(text)));
        let is_above_values = |(position, kind): (usize, &Option<Kind>)| {
            kind.is_some() && kind_below(position).is_some_and(|kind| kind != Kind::Text)
        };
        kinds.iter().flatten().all(|kind| *kind == Kind::Text)
            && kinds.iter().enumerate().any(is_above_values)
    }

    /// Whether some field is a number only with that mark, as `2,50` is.
    pub fn has_decimal_comma(&self) -> bool {
        let mut texts = self.records.iter().flat_map(Record::texts).map(str::trim);
        texts.any(|text| {
            text.contains(',')
                && number(text, DecimalMark::Comma).is_some()
                && number(text, DecimalMark::Point).is_none()
        })
    }

    fn width(&self) -> usize {
        self.records.first().map_or(0, Record::width)
    }

    /// Whether the delimiter divides all of these records alike.
    fn divides(&self, records: &[Record]) -> bool {
        let width = records.first().map_or(0, Record::width);
        let is_alike = |record: &Record| {
            record.width() == width || record.width() == width + 1 && record.get(width) == Some("")
        };
        self.error.is_none() && width > 1 && records.iter().all(is_alike)
    }
}

/// The position of the sample whose delimiter is the file's.
fn choose(samples: &[Sample], columns: Option<&Names>) -> Result<usize> {
    let first_with_most = |score: &dyn Fn(&Sample) -> usize| {
        (0..samples.len()).rev().max_by_key(|&position| score(&samples[position])).unwrap_or(0)
    };
    let best_named = first_with_most(&|sample| sample.named(0));
    // A table of one column takes whole lines, whatever they have.
    if samples[best_named].named(0) > 0 || columns.is_some_and(|columns| columns.len() == 1) {
        return Ok(best_named);
    }
    let shown = |position: usize| (samples[position].dialect.delimiter as char).escape_default();
    let mut even = Vec::from_iter((0..samples.len()).filter(|&at| samples[at].divides(&samples[at].records)));
    let fits = |position: &usize| columns.is_some_and(|columns| samples[*position].width() == columns.len());
    if even.iter().any(fits) {
        even.retain(fits);
    }
    match even[..] {
        [only] => return Ok(only),
        [one, other, ..] => {
            bail!("both '{}' and '{}' may divide its fields: give --delimiter", shown(one), shown(other))
        }
        [] => {}
    }
    let widest = first_with_most(&|sample| sample.width());
    let divides_the_rest = |sample: &Sample| sample.divides(&sample.records[sample.records.len() / 2..]);
    if let Some(position) = samples.iter().position(divides_the_rest).filter(|_| samples[widest].width() == 1)
    {
        bail!(
            "line {} has one field, and '{}' divides later ones: give --skip with the number of lines above the \
             header, or --delimiter , if there is one column",
            samples[widest].records[0].line,
            shown(position)
        );
    }
    Ok(widest)
}

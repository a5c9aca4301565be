//! What the start of one file shows of how it is written.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use arrow::array::AsArray;
use berth_types::FileFormat;

use super::{Subject, format_of};
use crate::folders;
use crate::formats::csv::Layout;
use crate::formats::parquet::{Conversion, map_leaves};
use crate::formats::spelling::{Speller, Spelling};
use crate::formats::{BadRow, json_lines};
use crate::looking::Looked;
use crate::scan::{batches_of, check_text, footer_of, named_columns};

#[derive(Default)]
pub struct Evidence {
    /// By column, of those that have shown a convention, or a value with two readings.
    pub columns: BTreeMap<usize, Shown>,
    /// About how much was read, and whether that was not all.
    pub bytes: usize,
    pub has_more: bool,
    /// See [`Settled::kept`](crate::formats::options::Settled::kept).
    pub kept: BTreeSet<String>,
    /// The rest is of CSV.
    pub fields: Fields,
    pub delimiter: Option<u8>,
    pub doubts_points: bool,
    pub notices: Vec<String>,
}

pub struct Shown {
    pub spelling: Spelling,
    /// Only by values such as `1.234`, in a file that gives no reason to doubt them.
    pub is_presumed: bool,
}

/// Beside the table's columns.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Fields {
    #[default]
    InOrder,
    InAnotherOrder,
    ByPosition,
}

/// Gathers the evidence from values.
pub struct Witness<'a> {
    subject: &'a Subject<'a>,
    /// By column, until it is settled: one that reads as the file would by itself, and one that presumes nothing.
    open: BTreeMap<usize, [Speller; 2]>,
    bytes_max: usize,
    evidence: Evidence,
}

impl Evidence {
    /// Of these `columns`, in about its first `bytes`.
    pub fn of(looked: &Looked, subject: &Subject, columns: &[usize], bytes: usize) -> Result<Evidence> {
        let format = subject.format.map_or_else(|| format_of(&looked.file), Ok)?;
        let table = subject.guessed.is_none().then_some(&subject.names);
        let layout = || check_text(&looked.file).and_then(|()| Layout::of(looked, subject.options, table));
        let layout = (format == FileFormat::Csv).then(layout).transpose()?;
        let mut witness =
            Witness::new(subject, columns, layout.as_ref().is_some_and(|it| it.doubts_points), bytes);
        match layout {
            Some(layout) => witness.read_csv(looked, layout)?,
            None if format.is_text() => witness.read_json(looked)?,
            None => witness.read_parquet(looked)?,
        }
        Ok(witness.finish())
    }

    pub fn memory_bytes(&self) -> usize {
        let texts: usize = self.kept.iter().chain(&self.notices).map(String::len).sum();
        size_of::<Evidence>() + 2 * self.columns.len() * size_of::<(usize, Shown)>() + texts
    }
}

impl<'a> Witness<'a> {
    pub fn new(
        subject: &'a Subject,
        columns: &[usize],
        doubts_points: bool,
        bytes_max: usize,
    ) -> Witness<'a> {
        let spellers =
            |at| [doubts_points, true].map(|it| Speller::new(subject.class(at), Spelling::default(), it));
        let open = columns.iter().map(|&at| (at, spellers(at))).collect();
        Witness { subject, open, bytes_max, evidence: Evidence::default() }
    }

    pub fn see(&mut self, column: usize, text: &str) {
        let Some([own, strict]) = self.open.get_mut(&column) else { return };
        if strict.respell(text).is_err_and(|doubt| doubt.is_open) || strict.is_settled() {
            // Its doubts are told when the value is read.
            let _ = own.respell(text);
            let is_presumed = !strict.is_settled();
            self.evidence.columns.insert(column, Shown { spelling: own.spelling, is_presumed });
            if !is_presumed {
                self.open.remove(&column);
            }
        }
    }

    pub fn finish(self) -> Evidence {
        self.evidence
    }

    /// After so many `bytes` more.
    fn has_enough(&mut self, bytes: usize) -> bool {
        self.evidence.bytes += bytes;
        self.evidence.has_more = self.evidence.bytes >= self.bytes_max || self.open.is_empty();
        self.evidence.has_more
    }

    /// `names` are those of a file or a line that are not ignored there.
    fn keep<'n>(&mut self, names: impl Iterator<Item = &'n str>) {
        let options = self.subject.options;
        let akin = names.filter(|name| !options.ignore.is_empty() && options.ignored(&[name])[0]);
        self.evidence.kept.extend(akin.map(|name| name.trim().to_owned()));
    }

    fn read_csv(&mut self, looked: &Looked, mut layout: Layout) -> Result<()> {
        let Subject { names, options, key, guessed, .. } = self.subject;
        let folders = folders::by_column(folders::values(&looked.file.file().address), names, options);
        let is_of_folder = |at| folders.contains_key(&at);
        let columns = match key {
            _ if layout.names.is_some() || guessed.is_some() => names.matched(&layout.names_or_numbers()),
            Some(key) => names.matched(key),
            None => layout.go_by_position(names.len(), is_of_folder).into_iter().map(Some).collect(),
        };
        self.keep(options.wanted(layout.header.iter().flat_map(|it| it.texts()), |name| name).into_iter());
        self.evidence.fields = match &layout.names {
            None if layout.has_rows() => Fields::ByPosition,
            Some(_) if !layout.is_in_order(names, is_of_folder) => Fields::InAnotherOrder,
            _ => Fields::InOrder,
        };
        self.evidence.delimiter = layout.has_rows().then_some(layout.dialect.delimiter);
        self.evidence.doubts_points = layout.doubts_points;
        self.evidence.notices = layout.notices.clone();
        let mut rows = layout.rows(looked)?;
        while !self.has_enough(rows.texts().map(|text| text.len() + 1).sum()) {
            match rows.advance() {
                Err(error) if error.is::<BadRow>() => continue,
                Ok(true) => {}
                ended => return ended.map(drop),
            }
            for (column, text) in
                columns.iter().zip(rows.values()).filter_map(|(column, text)| column.zip(text))
            {
                if text != options.null {
                    self.see(column, text);
                }
            }
        }
        Ok(())
    }

    fn read_json(&mut self, looked: &Looked) -> Result<()> {
        let Subject { names, options, columns, .. } = self.subject;
        let mut matcher = json_lines::KeyMatcher::new(names);
        for line in json_lines::lines(looked, options)? {
            let (number, line) = line?;
            let object = json_lines::object(number, &line, options).unwrap_or_default();
            self.keep(object.iter().map(|(key, _)| &**key));
            let found = matcher.columns_of(number, &object).unwrap_or_default();
            for (column, (_, json)) in found.into_iter().zip(&object) {
                if let Some(column) = column.filter(|it| self.open.contains_key(it))
                    && let Ok(Some(text)) = json_lines::value(json.get(), &columns[column].1)
                {
                    self.see(column, &text);
                }
            }
            // Any line may have a name that is to be kept.
            if self.has_enough(line.len())
                && (options.ignore.is_empty() || self.evidence.bytes >= self.bytes_max)
            {
                break;
            }
        }
        Ok(())
    }

    fn read_parquet(&mut self, looked: &Looked) -> Result<()> {
        let Subject { names, options, columns, fields, guessed, .. } = self.subject;
        let footer = footer_of(&looked.file)?;
        let own = named_columns(&footer, fields, guessed.is_none().then_some(columns), options)?;
        self.keep(own.iter().map(|it| &*it.name));
        let mut dated = BTreeMap::new();
        for (column, own) in names.matched(&own).into_iter().zip(&own) {
            if let Some((column, position)) = column.filter(|it| self.open.contains_key(it)).zip(own.position)
                && Conversion::of(&footer, position, Some(&columns[column]), options)?.spells_dates()
            {
                dated.insert(position, column);
            }
        }
        if dated.is_empty() {
            return Ok(());
        }
        for group in 0..footer.reader.metadata().num_row_groups() {
            for batch in batches_of(&looked.file, &footer, group, dated.keys().copied())? {
                let mut bytes = 0;
                for (column, values) in dated.values().zip(batch?.columns()) {
                    map_leaves(values, &mut |texts| {
                        for text in texts.as_string_view().iter().map(Option::unwrap_or_default) {
                            bytes += text.len() + 1;
                            self.see(*column, text);
                        }
                        Ok(texts.clone())
                    })?;
                }
                if self.has_enough(bytes) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

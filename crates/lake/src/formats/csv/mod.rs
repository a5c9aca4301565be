//! CSV as spreadsheets and data-frame libraries write it, which is not by PostgreSQL's rules.

mod layout;
mod records;
mod sample;

use std::borrow::Cow;

use anyhow::{Context, Result, bail};

pub use self::layout::{Layout, Rows};
use super::doubt::Doubt;
use super::names::Names;
use super::options::Options;
use super::spelling::{Class, DecimalMark, Neighbours, Speller, mark_shown};
use super::{BadRow, Readable};

/// Respells the fields of a file's rows as SQL reads them.
pub struct Values<'a> {
    file: &'a dyn Readable,
    layout: &'a Layout,
    columns: Vec<(&'a str, Speller)>,
}

impl<'a> Values<'a> {
    /// `columns` are those of the fields, in their order.
    pub fn new(file: &'a dyn Readable, layout: &'a Layout, columns: &[(&'a str, Class)]) -> Values<'a> {
        let Layout { options, doubts_points, dialect, .. } = layout;
        let neighbours = options.settled.neighbours.get(&dialect.delimiter).copied();
        let speller = |class| Speller { doubts_points: *doubts_points, neighbours, ..options.speller(class) };
        Values {
            file,
            layout,
            columns: columns.iter().map(|&(name, class)| (name, speller(class))).collect(),
        }
    }

    /// Gives `take` each of the present row, with its position. None is NULL.
    pub fn each(&mut self, rows: &Rows, mut take: impl FnMut(usize, Option<&str>)) -> Result<()> {
        for (position, text) in rows.values().enumerate() {
            let Some(&(name, Speller { class, .. })) = self.columns.get(position) else {
                bail!("line {} has more fields than the table has columns", rows.line())
            };
            // Also in quotes it is NULL, if it could be nothing else.
            let value = match text.filter(|text| class == Class::Text || *text != self.layout.options.null) {
                Some(text) => self.respell(position, text)?.map_err(|doubt| doubt.at(rows.line(), name))?,
                None => None,
            };
            if let Some(rival) = self.layout.rivals.get(&position) {
                let agreed = rival.check(class, text).or_else(|_| rival.check(class, value.as_deref()));
                agreed.with_context(|| format!("line {}", rows.line()))?;
            }
            take(position, value.as_deref());
        }
        Ok(())
    }

    fn respell<'t>(&mut self, position: usize, text: &'t str) -> Result<Result<Option<Cow<'t, str>>, Doubt>> {
        let respelt = self.columns[position].1.respell(text);
        if !respelt.as_ref().is_err_and(|doubt| doubt.is_open) {
            return Ok(respelt);
        }
        self.settle(position)?;
        Ok(self.columns[position].1.respell(text))
    }

    /// Shows a field's speller its values, up to one that has only one reading.
    fn settle(&mut self, field: usize) -> Result<()> {
        let (columns, mut marks) = (&mut self.columns, Vec::new());
        each_value(self.file, self.layout, |_, position, text| {
            match columns.get_mut(position) {
                Some((_, speller)) if position == field => speller.see(text),
                Some((_, speller)) => {
                    let shown = speller.class.numbers_in(text.trim()).find_map(mark_shown);
                    marks.extend(shown.filter(|mark| !marks.contains(mark)))
                }
                None => {}
            }
            Ok(!columns[field].1.is_settled())
        })?;
        // Its other numbers show that it is not written as its neighbours are.
        if marks == [DecimalMark::Point] {
            columns[field].1.neighbours.take_if(|it| *it == Neighbours::HaveCommas);
        }
        Ok(())
    }
}

/// The fields of its first line below any titles. `columns` are the table's.
pub fn header_of(file: &dyn Readable, options: &Options, columns: Option<&Names>) -> Result<Vec<String>> {
    let sample = sample::Sample::of(file, options, columns)?;
    Ok(sample.records.iter().take(1).flat_map(|it| it.texts()).map(str::to_owned).collect())
}

/// Gives `see` each that is not NULL, with its line and its position there, for as long as it returns true.
pub fn each_value(
    file: &dyn Readable,
    layout: &Layout,
    mut see: impl FnMut(u64, usize, &str) -> Result<bool>,
) -> Result<()> {
    let mut rows = layout.rows(file)?;
    loop {
        match rows.advance() {
            // It is told when its line is loaded.
            Err(error) if error.is::<BadRow>() => continue,
            Ok(true) => {}
            ended => return ended.map(drop),
        }
        for (position, value) in rows.values().enumerate() {
            if let Some(text) = value
                && !see(rows.line(), position, text)?
            {
                return Ok(());
            }
        }
    }
}

//! CSV as spreadsheets and data-frame libraries write it, which is not by PostgreSQL's rules.

mod layout;
mod records;
mod sample;

use anyhow::{Result, bail};

pub use self::layout::{Layout, Rows};
use super::spelling::{Class, Speller};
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
        let Layout { options, doubts_points, .. } = layout;
        Values {
            file,
            layout,
            columns: columns
                .iter()
                .map(|&(name, class)| (name, options.speller(name, class, *doubts_points)))
                .collect(),
        }
    }

    /// Gives `take` each of the present row, with its position. None is NULL.
    pub fn each(&mut self, rows: &Rows, mut take: impl FnMut(usize, Option<&str>)) -> Result<()> {
        for (position, value) in rows.values().enumerate() {
            let value = match (value, self.columns.get_mut(position)) {
                (Some(text), Some((name, speller)))
                    if speller.class == Class::Text || text != self.layout.options.null =>
                {
                    let mut respelt = speller.respell(text);
                    if respelt.as_ref().is_err_and(|doubt| doubt.is_open) {
                        settle(speller, self.file, self.layout, position)?;
                        respelt = speller.respell(text);
                    }
                    respelt.map_err(|doubt| doubt.at(rows.line(), name))?
                }
                // Also in quotes, since it could be nothing else.
                (_, Some(_)) => None,
                (_, None) => bail!("line {} has more fields than the table has columns", rows.line()),
            };
            take(position, value.as_deref());
        }
        Ok(())
    }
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

/// Shows `speller` its column, up to a value that has only one reading.
fn settle(speller: &mut Speller, file: &dyn Readable, layout: &Layout, column: usize) -> Result<()> {
    each_value(file, layout, |_, position, text| {
        if position == column {
            // Its doubts are told when its line is loaded.
            let _ = speller.respell(text);
        }
        Ok(!speller.is_settled())
    })
}

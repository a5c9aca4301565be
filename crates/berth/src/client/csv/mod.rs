//! Loading a CSV file. It is read here, and not by COPY, whose rules are PostgreSQL's and those of few other programs.

mod layout;
mod records;
mod sample;

use std::path::Path;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;

pub use self::layout::Layout;
use super::options::Options;
use super::sources::Source;
use super::spelling::{Class, Speller};
use super::{Destination, Session, column_list, text};

/// CSV files that follow one another. They may be the parts of one file, of which only one has the header.
#[derive(Default)]
pub struct Parts {
    by_position: Option<String>,
    in_another_order: Option<String>,
}

impl Parts {
    /// Without a header, a file of deletes begins with their `key`, and any other with the table's first `columns`.
    pub fn add(
        &mut self,
        file: &Source,
        layout: &Layout,
        columns: &[String],
        key: Option<&[String]>,
    ) -> Result<()> {
        let is_in_order =
            |names: &[String]| key.map_or(columns.starts_with(names), |key| names.starts_with(key));
        match &layout.names {
            None if file.bytes > 0 => self.by_position = Some(file.name.clone()),
            Some(names) if !is_in_order(names) => self.in_another_order = Some(file.name.clone()),
            _ => {}
        }
        if let (Some(bare), Some(named)) = (&self.by_position, &self.in_another_order) {
            let order = if key.is_some() { "the primary key" } else { "the table" };
            bail!(
                "line 1 of {named} has the columns in another order than {order}, and {bare} does not name them: give each file a header"
            );
        }
        Ok(())
    }
}

/// Gives `see` each that is not NULL, with its line and its position there, for as long as it returns true.
pub fn each_value(
    path: &Path,
    layout: &Layout,
    mut see: impl FnMut(u64, usize, &str) -> Result<bool>,
) -> Result<()> {
    let mut rows = layout.rows(path, &ProgressBar::hidden())?;
    while rows.advance()? {
        for (position, value) in rows.values().enumerate() {
            if let Some(text) = value
                && !see(rows.line(), position, text)?
            {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// `columns` are those of the fields, in their order.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    path: &Path,
    layout: &Layout,
    columns: &[(&str, Class)],
    options: &Options,
    progress: &ProgressBar,
) -> Result<u64> {
    let doubts_points = layout.doubts_points;
    let speller = |&(_, class): &(_, Class)| Speller {
        class,
        order: options.dates,
        mark: options.decimal_mark,
        doubts_points,
    };
    let (mut spellers, mut rows) =
        (Vec::from_iter(columns.iter().map(speller)), layout.rows(path, progress)?);
    let next_row = |row: &mut Vec<u8>| {
        if !rows.advance()? {
            return Ok(false);
        }
        for (position, value) in rows.values().enumerate() {
            let value = match (value, spellers.get_mut(position)) {
                (Some(text), Some(speller)) if speller.class == Class::Text || text != options.null => {
                    let mut respelt = speller.respell(text);
                    if respelt.as_ref().is_err_and(|doubt| doubt.is_open) {
                        settle(speller, path, layout, position)?;
                        respelt = speller.respell(text);
                    }
                    respelt
                        .with_context(|| format!("line {}, column {}", rows.line(), columns[position].0))?
                }
                // Also in quotes, since it could be nothing else.
                (_, Some(_)) => None,
                (_, None) => bail!("line {} has more fields than the table has columns", rows.line()),
            };
            text::push_field(row, value.as_deref());
        }
        Ok(true)
    };
    let line_of = |rows_before: usize| {
        let mut rows = layout.rows(path, &ProgressBar::hidden()).ok()?;
        (0..=rows_before).all(|_| rows.advance().unwrap_or(false)).then(|| rows.line())
    };
    let list = layout.names.as_deref().map_or(String::new(), column_list);
    text::copy(session, &destination.statement(&list, "FORMAT text"), next_row, line_of).await
}

/// Shows `speller` its column, up to a value that has only one reading.
fn settle(speller: &mut Speller, path: &Path, layout: &Layout, column: usize) -> Result<()> {
    each_value(path, layout, |_, position, text| {
        if position == column {
            // Its doubts are told when its line is loaded.
            let _ = speller.respell(text);
        }
        Ok(!speller.is_settled())
    })
}

//! Loading a CSV file. It is read here, and not by COPY, whose rules are PostgreSQL's and those of few other programs.

use std::io::Read;

use anyhow::{Result, bail};
use berth_lake::formats::Readable;
use berth_lake::formats::csv::{Layout, Values};
use berth_lake::formats::spelling::Class;
use indicatif::ProgressBar;

use super::sources::{Plain, Source};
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

/// `columns` are those of the fields, in their order, among `all` that a file may have.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    file: &Plain,
    layout: &Layout,
    (columns, all): (&[(&str, Class)], &[String]),
    progress: &ProgressBar,
) -> Result<u64> {
    let mut rows = layout.rows(&Watched(file, progress))?;
    let mut values = Values::new(file, layout, columns);
    let check_whole = destination.whole_rows(all, layout.names.as_deref().unwrap_or(all));
    let operation = columns.iter().position(|(name, _)| destination.operation == Some(name));
    let next_row = |row: &mut Vec<u8>| {
        if !rows.advance()? {
            return Ok(false);
        }
        let mut checked = Ok(());
        values.each(&rows, |at, value| {
            if at == operation.unwrap_or(0) {
                checked = check_whole(rows.line(), operation.and(value));
            }
            text::push_field(row, value);
        })?;
        checked.map(|()| true)
    };
    let line_of = |rows_before: usize| {
        let mut rows = layout.rows(file).ok()?;
        (0..=rows_before).all(|_| rows.advance().unwrap_or(false)).then(|| rows.line())
    };
    let list = layout.names.as_deref().map_or(String::new(), column_list);
    text::copy(session, &destination.statement(&list, "FORMAT text"), next_row, line_of).await
}

struct Watched<'a>(&'a Plain, &'a ProgressBar);

impl Readable for Watched<'_> {
    fn stream(&self) -> Result<Box<dyn Read + Send>> {
        Ok(Box::new(self.1.wrap_read(self.0.stream()?)))
    }
}

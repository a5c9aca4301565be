//! An answer as text: for people, and for programs.

use std::collections::HashSet;
use std::io::{ErrorKind, Write};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use tokio_postgres::Column;
use tokio_postgres::types::Type;

/// Values as PostgreSQL prints them.
#[derive(Default)]
pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Option<String>>>,
}

impl Rows {
    pub fn table(&self) -> String {
        let mut table = Table::new();
        table.load_preset(presets::UTF8_FULL_CONDENSED).set_header(&self.columns);
        table.add_rows(
            self.rows.iter().map(|row| row.iter().map(|value| value.as_deref().unwrap_or_default())),
        );
        for (index, column) in table.column_iter_mut().enumerate() {
            if self.rows.iter().filter_map(|row| row[index].as_deref()).all(is_number) {
                column.set_cell_alignment(CellAlignment::Right);
            }
        }
        format!("{table}\n")
    }

    pub fn lines(&self) -> String {
        self.rows.iter().flatten().flatten().map(|line| format!("{line}\n")).collect()
    }

    /// As COPY writes it, where only quotes tell an empty string from NULL.
    pub fn csv(&self) -> String {
        let field = |value: Option<&String>| match value {
            Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
                format!("\"{}\"", text.replace('"', "\"\""))
            }
            value => value.cloned().unwrap_or_default(),
        };
        let line =
            |values: Vec<Option<&String>>| values.into_iter().map(field).collect::<Vec<_>>().join(",") + "\n";
        let rows = self.rows.iter().map(|row| row.iter().map(Option::as_ref).collect());
        [self.columns.iter().map(Some).collect()].into_iter().chain(rows).map(line).collect()
    }

    /// Numbers keep the digits that the coordinator sent, which a float could not.
    pub fn json(&self, described: &[Column]) -> String {
        const NUMBERS: [Type; 6] =
            [Type::INT2, Type::INT4, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC];
        let string = |text: &str| serde_json::Value::from(text).to_string();
        let keys = distinct_names(described);
        let member = |((column, key), value): ((&Column, &String), &Option<String>)| {
            let kind = column.type_();
            let value = match value {
                None => "null".into(),
                Some(text) if *kind == Type::BOOL => (text == "t").to_string(),
                Some(text) if NUMBERS.contains(kind) && is_number(text) => text.clone(),
                Some(text) => string(text),
            };
            format!("{}: {value}", string(key))
        };
        let object = |row: &Vec<Option<String>>| {
            format!(
                "\n  {{{}}}",
                described.iter().zip(&keys).zip(row).map(member).collect::<Vec<_>>().join(", ")
            )
        };
        format!("[{}\n]\n", self.rows.iter().map(object).collect::<Vec<_>>().join(","))
    }
}

/// A reader keeps one value of a key. So a second `sum` becomes `sum_2`, or the next such name that no column has.
fn distinct_names(columns: &[Column]) -> Vec<String> {
    let own: HashSet<&str> = columns.iter().map(Column::name).collect();
    let mut taken = HashSet::new();
    let distinct = |column: &Column| {
        let numbered = (2..)
            .map(|number| format!("{}_{number}", column.name()))
            .filter(|name| !own.contains(name.as_str()));
        let mut names = std::iter::once(column.name().to_owned()).chain(numbered);
        names.find(|name| taken.insert(name.clone())).expect("the numbers do not end")
    };
    columns.iter().map(distinct).collect()
}

/// Not NaN or Infinity, which JSON lacks.
fn is_number(text: &str) -> bool {
    text.parse::<f64>().is_ok_and(f64::is_finite)
}

/// A reader that has seen enough, such as `head`, is no error.
pub fn print(text: &str) -> Result<()> {
    match std::io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

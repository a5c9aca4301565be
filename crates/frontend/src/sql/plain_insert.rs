//! A *plain* INSERT has only constants and parameters in its VALUES. Drivers send thousands in a batch, each of one row.

use std::iter::Peekable;
use std::ops::Range;

use arrow::datatypes::DataType;
use berth_binder::parse::skim::{self, Lexeme};
use berth_types::{ColumnType, JSON, JSONB, Name, Textual, UUID};

/// Its cells take several times as much as its text.
const TEXT_BYTES_MAX: usize = 1 << 20;

#[derive(Debug)]
pub struct PlainInsert {
    pub table: Name,
    pub columns: Vec<String>,
    /// Row after row. Each may be cast to a type.
    pub cells: Vec<(Cell, Option<DataType>)>,
    pub width: usize,
}

#[derive(Debug)]
pub enum Cell {
    Null,
    Boolean(bool),
    /// As it is written.
    Number(String),
    Quoted(String),
    /// From 0.
    Parameter(usize),
}

struct Lexemes<'a, I: Iterator> {
    sql: &'a str,
    rest: Peekable<I>,
}

impl PlainInsert {
    /// `None` for any other statement, and for one that is wrong.
    pub fn of(sql: &str) -> Option<PlainInsert> {
        let mut text = Lexemes { sql, rest: skim::lexemes(sql).peekable() };
        (sql.len() <= TEXT_BYTES_MAX && text.word("insert") && text.word("into")).then_some(())?;
        let table = Name::of_parts(text.names(b'.')?).ok()?;
        let columns =
            if text.symbol(b'(') { text.names(b',').filter(|_| text.symbol(b')'))? } else { Vec::new() };
        text.word("values").then_some(())?;
        let (mut cells, mut width) = (Vec::new(), None);
        while width.is_none() || text.symbol(b',') {
            let start = text.symbol(b'(').then_some(cells.len())?;
            while cells.len() == start || text.symbol(b',') {
                cells.push((text.cell()?, if text.symbol(b':') { Some(text.cast()?) } else { None }));
            }
            (text.symbol(b')') && *width.get_or_insert(cells.len() - start) == cells.len() - start)
                .then_some(())?;
        }
        cells.shrink_to_fit();
        text.rest.next().is_none().then_some(PlainInsert { table, columns, cells, width: width? })
    }

    /// The memory that it takes, without the text of its cells.
    pub fn bytes(&self) -> usize {
        /// Of each cell's own allocation.
        const ROUNDING_BYTES: usize = 8;
        size_of_val(&self.cells[..]) + ROUNDING_BYTES * self.cells.len() + size_of_val(&self.columns[..])
    }
}

impl<'a, I: Iterator<Item = (Lexeme<'a>, Range<usize>)>> Lexemes<'a, I> {
    fn word(&mut self, word: &str) -> bool {
        self.rest.next_if(|(next, _)| next.is_word(word)).is_some()
    }

    fn symbol(&mut self, symbol: u8) -> bool {
        self.rest.next_if(|(next, _)| *next == Lexeme::Symbol(symbol)).is_some()
    }

    fn names(&mut self, between: u8) -> Option<Vec<String>> {
        let mut names = Vec::new();
        while names.is_empty() || self.symbol(between) {
            names.push(self.rest.next()?.0.name()?.into_owned());
        }
        Some(names)
    }

    fn cell(&mut self) -> Option<Cell> {
        let sign = if self.symbol(b'-') { "-" } else { "" };
        let (lexeme, place) = self.rest.next()?;
        let text = &self.sql[place];
        Some(match lexeme {
            // As a float's text, minus zero would keep its sign.
            Lexeme::Literal
                if text.starts_with(|first: char| first.is_ascii_digit())
                    && (sign.is_empty() || !text.trim_matches(['0', '.']).is_empty()) =>
            {
                Cell::Number(format!("{sign}{text}"))
            }
            _ if !sign.is_empty() => return None,
            Lexeme::Literal => Cell::Quoted(text.strip_prefix('\'')?.strip_suffix('\'')?.replace("''", "'")),
            Lexeme::Parameter(number) => Cell::Parameter(number.checked_sub(1)?),
            _ if lexeme.is_word("null") => Cell::Null,
            _ if lexeme.is_word("true") || lexeme.is_word("false") => Cell::Boolean(lexeme.is_word("true")),
            _ => return None,
        })
    }

    /// From after the first colon of `::type`, for the spellings that drivers use.
    fn cast(&mut self) -> Option<DataType> {
        self.symbol(b':').then_some(())?;
        let words =
            std::iter::from_fn(|| self.rest.next_if(|(next, _)| matches!(next, Lexeme::Word(_)))?.0.name());
        Some(match &*words.collect::<Vec<_>>().join(" ") {
            "boolean" => ColumnType::Boolean.arrow(),
            "smallint" => ColumnType::SmallInt.arrow(),
            "integer" => ColumnType::Integer.arrow(),
            "bigint" => ColumnType::BigInt.arrow(),
            "float" | "double precision" => ColumnType::Double.arrow(),
            "text" | "varchar" => ColumnType::Text.arrow(),
            "uuid" => UUID,
            "json" => JSON,
            "jsonb" => JSONB,
            "time" | "time without time zone" => Textual::Time.arrow(),
            "date" => ColumnType::Date.arrow(),
            "timestamp" | "timestamp without time zone" => ColumnType::Timestamp.arrow(),
            "timestamptz" | "timestamp with time zone" => ColumnType::TimestampTz.arrow(),
            _ => return None,
        })
    }
}

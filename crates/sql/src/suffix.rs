//! Names that are made to differ for DataFusion, and that clients must see as they wrote them.

use berth_types::{Code, Result};

/// DataFusion needs names to differ where SQL does not. This and a number after a name only make it so.
pub const NAME_SUFFIX: char = '\u{1}';

/// Every name that Berth makes up has a suffix or a NUL.
pub fn is_made_up(name: &str) -> bool {
    name.contains([NAME_SUFFIX, '\0'])
}

/// A query that has a name. In a bound plan each of its uses is under one alias, which nothing else has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Named {
    With,
    View,
}

impl Named {
    /// `number` tells it from others of that name. Only such an alias has two suffixes.
    pub fn alias(self, name: &str, number: usize) -> String {
        format!("{name}{NAME_SUFFIX}{number}{NAME_SUFFIX}{}", self as u8)
    }

    pub fn of(alias: &str) -> Option<Named> {
        let kind = alias.split(NAME_SUFFIX).nth(2)?.parse().ok();
        [Named::With, Named::View].into_iter().find(|named| Some(*named as u8) == kind)
    }
}

/// The alias of a query into which PostgreSQL would move no condition. Berth moves those that cannot fail.
pub const MATERIALIZED: &str = "materialized\u{1}";

/// For a name that a client gives.
pub fn check_name(name: &str) -> Result<()> {
    match is_made_up(name) {
        true => Err(Code::ReservedName.error("a name cannot have the character U+0000 or U+0001")),
        false => Ok(()),
    }
}

/// `text` without the suffixes of the names in it.
pub fn as_written(text: &str) -> String {
    let mut parts = text.split(NAME_SUFFIX);
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |all, part| all + part.trim_start_matches(|digit: char| digit.is_ascii_digit()))
}

/// The name that a client is shown for a result's column.
pub fn column_name(field: &str) -> &str {
    field.split(NAME_SUFFIX).next().unwrap_or(field)
}

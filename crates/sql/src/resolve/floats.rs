//! Earlier builds took a root of a real for a real, and its `nullif` for a double. Their plain views keep those types.

use berth_types::{Column, ColumnType, PlainView};

use crate::typing::ONLY_OF_DOUBLES;

/// Whether the view's query may now give another float than the one of `column`, and must be cast to that.
pub(super) fn may_be_other_float(column: &Column, view: &PlainView) -> bool {
    let calls = |names: &[&str]| {
        let mut words = view.sql.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        words.any(|word| names.iter().any(|name| name.eq_ignore_ascii_case(word)))
    };
    let mut sources = view.sources.iter().flat_map(|source| &source.columns);
    match column.kind {
        ColumnType::Real => calls(&ONLY_OF_DOUBLES) || calls(&["sign", "trunc"]) || view.sql.contains("|/"),
        ColumnType::Double => sources.any(|it| it.read_as == Some(ColumnType::Real)) && calls(&["nullif"]),
        _ => false,
    }
}

/// Gives the `columns` of a query that replaces another the floats that it will be cast to.
pub fn keep_floats(before: &[Column], columns: &mut [Column], queries: [&PlainView; 2]) {
    for (old, new) in before.iter().zip(columns) {
        if matches!(new.kind, ColumnType::Real | ColumnType::Double)
            && queries.iter().all(|view| may_be_other_float(old, view))
        {
            new.kind = old.kind;
        }
    }
}

//! A scan's columns as its query knows them. A segment may have them narrower, or not at all.

use std::ops::Range;
use std::sync::Arc;

use berth_types::{Column, ColumnType, Constant, Error, Result, Scan};

use crate::decoded::Decoded;
use crate::segment::Shape;
use crate::stored::Segment;

pub(super) struct Definitions {
    /// Each with its position in the table, ascending.
    columns: Vec<(usize, Definition)>,
    /// The last that was found to fit them. A table's segments share theirs.
    checked_shape: Option<Arc<Shape>>,
}

/// All that a scan needs of a [`Column`], which is dear to copy for each of a lookup's drivers.
pub(super) struct Definition {
    pub kind: ColumnType,
    pub nullable: bool,
    missing: Option<Constant>,
}

impl Definitions {
    pub fn of(scan: &Scan) -> Definitions {
        let columns = scan.definitions.iter().map(|(column, Column { kind, nullable, missing, .. })| {
            (*column, Definition { kind: *kind, nullable: *nullable, missing: missing.clone() })
        });
        Definitions { columns: columns.collect(), checked_shape: None }
    }

    pub fn get(&self, column: usize) -> &Definition {
        let found = self.columns.binary_search_by_key(&column, |(own, _)| *own);
        &self.columns[found.expect("a scan defines each of its columns")].1
    }

    /// Fails if the segment has one of the columns in a type that the query's cannot hold.
    #[inline]
    pub fn check_types(&mut self, segment: &Segment) -> Result<()> {
        if self.checked_shape.as_ref().is_some_and(|checked| Arc::ptr_eq(checked, &segment.shape)) {
            return Ok(());
        }
        for (column, Definition { kind: asked, .. }) in &self.columns {
            if let Some(stored) = segment.shape.kinds.get(*column).filter(|stored| !stored.widens_to(*asked))
            {
                let key = segment.label.key;
                return Err(Error::internal(format!(
                    "column {column} of {key} is {stored:?}, not {asked:?}"
                )));
            }
        }
        self.checked_shape = Some(segment.shape.clone());
        Ok(())
    }

    /// Some rows of a column that is newer than their segment.
    pub fn missing(&self, column: usize, rows: Range<usize>) -> Result<Decoded> {
        let Definition { kind, missing, .. } = self.get(column);
        if let Some(Constant::Text(text)) = missing {
            return Ok(Decoded::of_one_text(text, rows));
        }
        let values =
            Column { missing: missing.clone(), ..Column::new("", *kind) }.conform(None, rows.len())?;
        Ok(Decoded { rows, ..Decoded::of(*kind, &values) })
    }
}

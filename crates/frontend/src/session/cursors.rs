//! DECLARE, FETCH, MOVE and CLOSE. A cursor only moves forward, and ends with its transaction unless it is WITH HOLD.
//! One that is held goes on reading its version, as its rows are made only when they are fetched.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_types::{Code, Error, Result};
use futures::{StreamExt, stream};
use tokio::sync::Mutex;

use super::transaction::{Cursor, check_name_size};
use super::{Outcome, Session, done};
use crate::rows::Rows;

const CURSORS_MAX: usize = 32;

fn missing(name: &str) -> Error {
    Code::UndefinedCursor.error(format!("cursor \"{name}\" does not exist"))
}

impl Session {
    fn cursor(&self, name: &str) -> Option<&Cursor> {
        self.transaction.cursors.get(name).or_else(|| self.held_cursors.get(name))
    }

    pub fn cursor_schema(&self, name: &str) -> Option<SchemaRef> {
        self.cursor(name).map(|cursor| cursor.schema.clone())
    }

    pub(super) fn check_declare(&self, name: &str, is_held: bool) -> Result<()> {
        if !is_held {
            self.check_in_block("DECLARE CURSOR")?;
        }
        if self.cursor(name).is_some() {
            Err(Code::DuplicateCursor.error(format!("cursor \"{name}\" already exists")))
        } else if self.transaction.cursors.len() + self.held_cursors.len() == CURSORS_MAX {
            Err(Code::TooComplex.error(format!("a session may have {CURSORS_MAX} open cursors: close one")))
        } else {
            check_name_size(name)
        }
    }

    pub(super) fn declare(&mut self, name: &str, rows: Rows, is_held: bool) -> Outcome {
        let (schema, savepoints_made) = (rows.schema.clone(), self.savepoints_made());
        let cursor = Cursor { schema, rows: Arc::new(Mutex::new(rows)), is_held, savepoints_made };
        self.transaction.cursors.insert(name.to_owned(), cursor);
        done("DECLARE CURSOR")
    }

    pub(super) fn fetch(&self, name: &str, most: u64) -> Result<Rows> {
        let Cursor { schema, rows: cursor, .. } = self.cursor(name).ok_or_else(|| missing(name))?.clone();
        let batches = stream::try_unfold((cursor, most), async |(cursor, left)| {
            let batch = if left == 0 { None } else { cursor.lock().await.next(left).await? };
            Ok(batch.map(|batch| {
                let left = left - batch.num_rows() as u64;
                (batch, (cursor, left))
            }))
        });
        Ok(Rows::new(schema, batches.boxed()))
    }

    /// After a FETCH or a MOVE that has failed. The rows that it took are gone, so the cursor must give no more.
    pub fn fail_cursor(&mut self, name: &str) {
        if let Some(cursor) = self.transaction.cursors.get_mut(name).or(self.held_cursors.get_mut(name)) {
            let message = format!("cursor \"{name}\" has failed: close it, and declare it again");
            let rows = Rows::failed(cursor.schema.clone(), Code::InvalidStatement.error(message));
            cursor.rows = Arc::new(Mutex::new(rows));
        }
    }

    pub(super) async fn skip(&self, name: &str, most: u64) -> Result<Outcome> {
        let (mut rows, mut skipped) = (self.fetch(name, most)?, 0);
        while let Some(batch) = rows.next(u64::MAX).await? {
            skipped += batch.num_rows() as u64;
        }
        Ok(Outcome::Done { tag: "MOVE", rows: Some(skipped) })
    }

    pub(super) fn close(&mut self, name: Option<&str>) -> Result<Outcome> {
        match name {
            Some(name) => drop(
                self.transaction
                    .cursors
                    .remove(name)
                    .or_else(|| self.held_cursors.remove(name))
                    .ok_or_else(|| missing(name))?,
            ),
            None => {
                self.transaction.cursors.clear();
                self.held_cursors.clear();
            }
        }
        Ok(done("CLOSE CURSOR"))
    }
}

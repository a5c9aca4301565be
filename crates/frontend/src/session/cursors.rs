//! DECLARE, FETCH, MOVE and CLOSE. A cursor only moves forward, and ends with its transaction.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_types::{Code, Error, Result};
use futures::{StreamExt, stream};
use tokio::sync::Mutex;

use super::{Block, Outcome, Session, done};
use crate::rows::Rows;

const CURSORS_MAX: usize = 32;

fn missing(name: &str) -> Error {
    Code::UndefinedCursor.error(format!("cursor \"{name}\" does not exist"))
}

impl Session {
    pub fn cursor_schema(&self, name: &str) -> Option<SchemaRef> {
        self.transaction.cursors.get(name).map(|(schema, _)| schema.clone())
    }

    pub(super) fn check_declare(&self, name: &str) -> Result<()> {
        let cursors = &self.transaction.cursors;
        if self.block() == Block::Implicit {
            Err(Code::NoTransaction.error("DECLARE CURSOR can only be used after BEGIN"))
        } else if cursors.contains_key(name) {
            Err(Code::DuplicateCursor.error(format!("cursor \"{name}\" already exists")))
        } else if cursors.len() == CURSORS_MAX {
            Err(Code::TooComplex.error(format!("a session may have {CURSORS_MAX} open cursors: close one")))
        } else {
            Ok(())
        }
    }

    pub(super) fn declare(&mut self, name: &str, rows: Rows) -> Outcome {
        self.transaction.cursors.insert(name.to_owned(), (rows.schema.clone(), Arc::new(Mutex::new(rows))));
        done("DECLARE CURSOR")
    }

    pub(super) fn fetch(&self, name: &str, most: u64) -> Result<Rows> {
        let (schema, cursor) = self.transaction.cursors.get(name).ok_or_else(|| missing(name))?.clone();
        let batches = stream::try_unfold((cursor, most), async |(cursor, left)| {
            let batch = if left == 0 { None } else { cursor.lock().await.next(left).await? };
            Ok(batch.map(|batch| {
                let left = left - batch.num_rows() as u64;
                (batch, (cursor, left))
            }))
        });
        Ok(Rows::new(schema, batches.boxed()))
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
            Some(name) => drop(self.transaction.cursors.remove(name).ok_or_else(|| missing(name))?),
            None => self.transaction.cursors.clear(),
        }
        Ok(done("CLOSE CURSOR"))
    }
}

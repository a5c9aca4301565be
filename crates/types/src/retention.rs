//! Which rows of a table are past its retention.

use chrono::{DateTime, Utc};

use crate::Table;

impl Table {
    /// The first time that is kept at `now`, if rows whose columns have these ranges may have earlier ones.
    pub fn overdue_before(
        &self,
        range_of: impl Fn(usize) -> Option<(f64, f64)>,
        now: DateTime<Utc>,
    ) -> Option<i64> {
        let partitioning = self.partitioning?;
        let kept_from = partitioning.kept_from(self.columns[partitioning.column].kind, now)?;
        let (least, _) = range_of(partitioning.column)?;
        (least < kept_from as f64).then_some(kept_from)
    }

    /// Takes its retention away if restored rows with these ranges would expire at once, and returns a notice of that.
    pub fn spare_restored_rows(
        &mut self,
        range_of: impl Fn(usize) -> Option<(f64, f64)>,
        now: DateTime<Utc>,
    ) -> Option<String> {
        self.overdue_before(range_of, now)?;
        let retention = self.partitioning.as_mut()?.retention.take()?;
        Some(format!(
            "table \"{}\" has rows past its retention, so it comes back without one: to let its rows expire again, \
             ALTER TABLE ... SET (retention = '{retention}')",
            self.name
        ))
    }
}

//! A labelled transaction at its commit. It is a repeat only of the same load: the same role, tables and rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{Code, Column, ColumnType, Modifier, Result, Table, Version};

use super::verdict::Try;
use crate::labels::loads::{Entry, name_of};
use crate::labels::{digest_of, digest_of_tables};
use crate::{Label, Load, Outline, Snapshot, Verdict};

/// Of a recorded digest of rows: the bits that no change of a table's columns alters, but for their rounding.
const LOOSE: u64 = u32::MAX as u64;

#[derive(Debug, Clone, PartialEq)]
pub struct Attempt {
    /// As it is to be committed.
    pub label: Label,
    /// The lasting tables that it loads, writes or redefines, as everybody else saw them.
    pub tables: Vec<Arc<Table>>,
    /// The names that it leaves to the lasting tables which its statements were to change.
    pub targets: Vec<String>,
    /// Of the COPYs that name the label, and of all.
    pub digests: [u64; 2],
    pub writes_rows: bool,
    rounding: u64,
    columns: u64,
}

impl Attempt {
    /// Of one that has `loaded` these tables under the label, and done nothing else.
    pub fn of(mut label: Label, loaded: &[Arc<Table>]) -> Attempt {
        // Each session has its temporary tables in another schema.
        let name = |it: &Arc<Table>| if it.is_temporary() { it.local_name() } else { &it.name }.to_owned();
        label.3 = Some(digest_of_tables(&Vec::from_iter(loaded.iter().map(name))));
        let columns = Vec::from_iter(loaded.iter().flat_map(|table| table.visible_columns())).into_iter();
        let rounding =
            digest_of_tables(&Vec::from_iter(columns.clone().filter_map(|(_, column)| rounding_of(column))));
        let form = |(at, it): (usize, &Column)| format!("{at} {} {:?} {:?}", it.name, it.kind, it.modifier);
        let columns = digest_of_tables(&Vec::from_iter(columns.map(form)));
        Attempt {
            columns,
            label,
            tables: Vec::new(),
            targets: Vec::new(),
            digests: [0; 2],
            writes_rows: false,
            rounding,
        }
    }

    /// Adds to its label as much as every coordinator can read.
    pub fn record(&mut self, load: Load, now: &Snapshot) {
        if now.records_loads() {
            let outline =
                Some(self.outline()).filter(|_| now.feature_version >= Label::OUTLINES_SINCE_FEATURE_VERSION);
            // No place before the last may be empty.
            self.label.4.get_or_insert(Version(0));
            self.label.5 = Some(Load { digest_of_rows: self.digest(outline), outline, ..load });
        }
    }

    /// Fails if its label is another load's, or if neither to store it nor to skip it is known to be right.
    pub fn verdict(&self, now: &Snapshot) -> Result<Verdict> {
        now.tries(self.label).try_for_each(|first| self.check_repeats(first))?;
        let tables = Vec::from_iter(self.tables.iter().map(|own| now.namesake_of(own)));
        let verdict = now.judge(self.label, &tables)?;
        if verdict != Verdict::Done {
            tables.iter().try_for_each(|table| now.check_takes_label(table, self.label))?;
            self.check_other_roles(now)?;
        }
        Ok(verdict)
    }

    fn outline(&self) -> Outline {
        Outline { targets: digest_of_tables(&self.targets), rounding: self.rounding, columns: self.columns }
    }

    /// As a record with this outline has it, in 48 bits. With one, the exact bits take the place of the last loose ones.
    fn digest(&self, outline: Option<Outline>) -> u64 {
        let [labelled, all] = self.digests;
        outline.map_or(labelled & ((1 << 48) - 1), |_| all & LOOSE | all >> 48 << 32)
    }

    /// The bits in which its rows' digest differs.
    fn rows_apart_from(&self, first: Entry) -> u64 {
        first.rows() ^ self.digest(first.kind().outline)
    }

    /// Fails unless it is the same load, as far as the record of the `first` tells.
    fn check_repeats(&self, first: Try) -> Result<()> {
        let of_other = |what: &str| {
            Err(Code::DuplicateObject.error(format!(
                "a load of other {what} has been committed with this label, so this one is not: give it a label of its own"
            )))
        };
        if first.loaded().is_some_and(|loaded| Some(loaded) != self.label.3) {
            return of_other("tables");
        }
        let Try::Recorded(first) = first else { return Ok(()) };
        let written = BTreeSet::from_iter(first.kind().written.iter().map(|(name, _)| *name));
        let targets = BTreeSet::from_iter(self.targets.iter().map(digest_of));
        // A statement that found no rows wrote no table.
        let has_same_targets = match first.kind().outline {
            Some(outline) => outline.targets == self.outline().targets,
            None => written.is_subset(&targets),
        };
        if !has_same_targets && !targets.is_subset(&written) {
            return of_other("tables");
        }
        match (self.rows_apart_from(first), first.kind().outline.map(|it| it.columns == self.columns)) {
            (0, _) => Ok(()),
            (_, Some(true)) => of_other("rows"),
            (apart, Some(false)) if apart & LOOSE == 0 => Ok(()),
            _ => Err(Label::refusal("with other rows, or before a change of its table's columns")),
        }
    }

    /// Fails if another role has committed the same label and tables, unless its rows are known to be others.
    fn check_other_roles(&self, now: &Snapshot) -> Result<()> {
        let Label(_, _, Some((role, digest)), loaded, ..) = self.label else { return Ok(()) };
        let labels = &now.labels;
        let names = self.targets.iter().chain(self.tables.iter().map(|it| &it.name));
        let may_be_same = |first: Entry| {
            let is_comparable = first.kind().outline.is_none_or(|it| it.rounding == self.rounding);
            (self.rows_apart_from(first) & LOOSE == 0 || !is_comparable)
                && names.clone().map(digest_of).any(|name| first.kind().written.iter().any(|it| it.0 == name))
        };
        let of_others = |it: &Entry| it.role() != role && it.kind().loaded == loaded;
        let is_taken = || {
            labels.loads.named(name_of(digest)).filter(of_others).any(may_be_same)
                || labels.overflow.named(name_of(digest)).any(|it| of_others(&it))
                || labels.earlier_named(digest).any(|(other, it)| other != role && it.3 == loaded)
        };
        match self.writes_rows && is_taken() {
            true => Err(Code::DuplicateObject.error(
                "another role has committed what may be these rows with this label: repeat the load as that role, or use \
                 a new label to store them again",
            )),
            false => Ok(()),
        }
    }
}

/// None if it rounds nothing that a wider column would keep. Floats count as `REAL` in any case.
fn rounding_of(column: &Column) -> Option<String> {
    let places = match (column.modifier, column.kind) {
        // A length cuts off spaces.
        (Some(Modifier::Places(places) | Modifier::Char(places) | Modifier::Varchar(places)), _) => {
            i64::from(places)
        }
        (Some(Modifier::Digits { scale, .. }), _) => scale.into(),
        (_, ColumnType::Decimal { scale, .. }) => scale.into(),
        _ => return None,
    };
    Some(format!("{} {places}", column.name))
}

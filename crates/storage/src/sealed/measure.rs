//! The ranges, samples and sketches of the values in a seal's files, which after a purge take the place of the catalog's.

use std::sync::Arc;

use arrow::array::ArrayRef;
use berth_types::{
    Code, Column, ColumnType, ManifestId, Ranges, ReplicaKey, Result, Sample, Samples, Sketch, Table, hash,
    range_of,
};

use crate::Store;
use crate::select::Rows;
use crate::stored::Segment;
use crate::zone::Zone;

/// Rows are read in rounds, which grow while a column has too many NULLs to fill its sample.
const FIRST_ROUND_ROWS: usize = 128;
const ROUND_ROWS_MAX: usize = 1 << 16;

/// A row group, with the number of the seal's rows before it.
struct Placed<'a> {
    first_row: u64,
    segment: &'a Arc<Segment>,
    index: usize,
    rows: usize,
}

impl Store {
    /// Deleted rows count, but a purge's seal has none. Blocks.
    pub fn measure_seal(&self, table: &Table, key: ReplicaKey, id: ManifestId) -> Result<Ranges> {
        let mut ranges = Ranges::default();
        for segment in self.files_to_measure(key, id)? {
            for (at, column) in table.visible_columns().filter(|(_, it)| it.kind.arrow().is_primitive()) {
                match at < segment.shape.kinds.len() {
                    true => self.checked(&segment, measure(&segment, at, &mut ranges))?,
                    false => ranges.add(at, range_of(&column.conform(None, 1)?)),
                }
            }
        }
        Ok(ranges)
    }

    /// It leaves out what would not get into `known`, the samples of other buckets. `ranges` are the seal's. Blocks.
    pub fn sample_seal(
        &self,
        table: &Table,
        key: ReplicaKey,
        id: ManifestId,
        ranges: &Ranges,
        known: &Samples,
    ) -> Result<Samples> {
        let (segments, mut groups, mut rows) = (self.files_to_measure(key, id)?, Vec::new(), 0);
        for segment in &segments {
            let all = self.checked(segment, segment.groups())?.iter().enumerate();
            // A row that this worker has no memory for must not hold up the purge.
            for (index, group) in all.filter(|(_, group)| !segment.may_be_overlong(group)) {
                groups.push(Placed { first_row: rows, segment, index, rows: group.rows });
                rows += group.rows as u64;
            }
        }
        let mut samples = Samples::default();
        for (at, column) in table.visible_columns() {
            let draws = Sample::draws(rows, id.0 ^ (u64::from(key.bucket) << 32 | at as u64));
            let mut draws = draws.take_while(|(_, rank)| known.would_take(at, *rank)).peekable();
            let (mut sample, mut round_rows) = (Sample::default(), FIRST_ROUND_ROWS);
            while !sample.is_full() && draws.peek().is_some() {
                let round = draws.by_ref().take(round_rows).collect();
                self.add_drawn(&groups, (at, column), round, ranges.get(at), &mut sample)?;
                round_rows = ROUND_ROWS_MAX.min(4 * round_rows);
            }
            let mut sketch = self.sketch(&groups, (at, column))?;
            known.get(at).inspect(|known| sketch.omit_known(&known.sketch));
            samples.add(at, ranges.get(at), &sample, &sketch);
        }
        Ok(samples)
    }

    /// It reads the whole column, since any value may be the one that raises a register.
    fn sketch(&self, groups: &[Placed], (at, column): (usize, &Column)) -> Result<Sketch> {
        let mut sketch = Sketch::default();
        for &Placed { segment, index, rows, .. } in groups {
            let values = self.values_of(segment, index, (at, column), &Rows::Run(0..rows), rows)?;
            let (nulls, hashes) = (values.nulls(), hash::rows(std::slice::from_ref(&values), rows)?);
            let valid =
                hashes.into_iter().enumerate().filter(|(row, _)| nulls.is_none_or(|it| it.is_valid(*row)));
            valid.for_each(|(_, hash)| sketch.add_hash(hash));
        }
        Ok(sketch)
    }

    fn values_of(
        &self,
        segment: &Arc<Segment>,
        group: usize,
        (at, column): (usize, &Column),
        rows: &Rows,
        count: usize,
    ) -> Result<ArrayRef> {
        let stored = match at < segment.shape.kinds.len() {
            true => self.checked(segment, segment.read_columns(group, &[at], rows))?,
            false => Vec::new(),
        };
        column.conform(stored.first(), count)
    }

    fn add_drawn(
        &self,
        groups: &[Placed],
        (at, column): (usize, &Column),
        mut drawn: Vec<(u64, f32)>,
        range: Option<(f64, f64)>,
        sample: &mut Sample,
    ) -> Result<()> {
        drawn.sort_by_key(|(row, _)| *row);
        drawn.dedup_by_key(|(row, _)| *row);
        let place = |row| groups.partition_point(|group| group.first_row <= row) - 1;
        for drawn in drawn.chunk_by(|one, next| place(one.0) == place(next.0)) {
            let Placed { first_row, segment, index, .. } = groups[place(drawn[0].0)];
            let picked = Vec::from_iter(drawn.iter().map(|(row, _)| (row - first_row) as u32));
            let values =
                self.values_of(segment, index, (at, column), &Rows::Picked(&picked), picked.len())?;
            let hashes = hash::rows(std::slice::from_ref(&values), picked.len())?;
            for (nth, (_, rank)) in drawn.iter().enumerate().filter(|(nth, _)| values.is_valid(*nth)) {
                sample.add(
                    *rank,
                    hashes[nth],
                    range_of(&values.slice(nth, 1)).map(|(number, _)| number),
                    range,
                );
            }
        }
        Ok(())
    }

    fn files_to_measure(&self, key: ReplicaKey, id: ManifestId) -> Result<Vec<Arc<Segment>>> {
        let lacking = || Code::Unavailable.error(format!("this replica of {key} lacks the seal to measure"));
        let manifest = self.seal(key, id).and_then(|link| link.manifest).ok_or_else(lacking)?;
        let segment = |id| self.replicas.read().get(&key).and_then(|replica| replica.segment(id).cloned());
        let files = manifest.files.iter().filter(|file| !file.is_bitmap());
        files.map(|file| segment(file.id).ok_or_else(lacking)).collect()
    }
}

/// It reads only what has no zone, as floats have not.
fn measure(segment: &Arc<Segment>, column: usize, ranges: &mut Ranges) -> Result<()> {
    let unit = match segment.shape.kinds[column] {
        ColumnType::Decimal { scale, .. } => 10f64.powi(scale.into()),
        _ => 1.0,
    };
    for (index, group) in segment.groups()?.iter().enumerate() {
        let zone = segment.directory(index)?.chunks[column].zone;
        let range = match zone {
            Zone::ALL => range_of(&segment.read_columns(index, &[column], &Rows::Run(0..group.rows))?[0]),
            Zone { least, greatest } => {
                (least <= greatest).then(|| (least as f64 / unit, greatest as f64 / unit))
            }
        };
        ranges.add(column, range);
    }
    Ok(())
}

//! The ranges of the values in a seal's files, which after a purge take the place of the catalog's.

use std::sync::Arc;

use berth_types::{Code, ColumnType, ManifestId, Ranges, ReplicaKey, Result, Table, range_of};

use crate::Store;
use crate::select::Rows;
use crate::stored::Segment;
use crate::zone::Zone;

impl Store {
    /// Deleted rows count, but a purge's seal has none. Blocks.
    pub fn measure_seal(&self, table: &Table, key: ReplicaKey, id: ManifestId) -> Result<Ranges> {
        let lacking = || Code::Unavailable.error(format!("this replica of {key} lacks the seal to measure"));
        let manifest = self.seal(key, id).and_then(|link| link.manifest).ok_or_else(lacking)?;
        let mut ranges = Ranges::default();
        for file in manifest.files.iter().filter(|file| !file.is_bitmap()) {
            let segment =
                self.replicas.read().get(&key).and_then(|replica| replica.segment(file.id).cloned());
            let segment = segment.ok_or_else(lacking)?;
            for (at, column) in table.visible_columns().filter(|(_, it)| it.kind.arrow().is_primitive()) {
                match at < segment.shape.kinds.len() {
                    true => self.checked(&segment, measure(&segment, at, &mut ranges))?,
                    false => ranges.add(at, range_of(&column.conform(None, 1)?)),
                }
            }
        }
        Ok(ranges)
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

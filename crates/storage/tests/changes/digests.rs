//! The same histories for a wide table without a key. Its large deletes have digests, and its small ones whole rows.

use super::*;

pub const TABLE_NAME: &str = "wide";

/// Rows that differ only in their `value` differ only in columns that a digest stands for.
pub fn encode(table: &Table, write: Write, rows: &[Row]) -> bytes::Bytes {
    encode_with_notes(table, write, rows, batch(rows).columns())
}

pub fn encode_with_notes(table: &Table, write: Write, rows: &[Row], columns: &[ArrayRef]) -> bytes::Bytes {
    let notes = StringViewArray::from_iter_values(rows.iter().map(|row| format!("{:070}", row.2)));
    let columns = [columns, &[Arc::new(notes)]].concat();
    let rows = RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", column))).unwrap();
    if write == Write::Append {
        segment::encode(table, &rows)
    } else {
        berth_storage::encode_tombstones(table, &rows)
    }
    .unwrap()
}

#[test]
fn digests_delete_the_same_rows_and_find_the_same_conflicts() {
    for seed in 0..30 {
        let mut world =
            World { kind: Kind::Keyless, has_long_pins: seed % 2 == 0, is_sealed: true, ..World::new(seed) };
        world.table = Table { name: TABLE_NAME.into(), ..table(Kind::Keyless, world.table.sort_by) };
        world.table.columns.push(Column::new("note", ColumnType::Text));
        run_world(world, seed % 3 == 0);
    }
}

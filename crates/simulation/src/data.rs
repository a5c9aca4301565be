//! The two tables that a scenario's queries read.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::sync::Arc;

use berth_scheduler::placement::layout::{self, Member};
use berth_types::*;
use rand::prelude::*;

use crate::rows::Row;

pub const GROUP: GroupId = GroupId(0);

pub struct Data {
    pub map: BucketMap,
    /// Table by table, and bucket by bucket.
    pub tables: Vec<Vec<Vec<Row>>>,
    pub states: BTreeMap<TableId, Arc<TableState>>,
}

impl Data {
    pub fn draw(buckets: u32, members: &[Member], random: &mut StdRng) -> Data {
        let mut bucket = |partition: Bucket| -> Vec<Row> {
            let count = if partition == 1 { 100 } else { random.random_range(0..4) };
            (0..count)
                .map(|_| Row { partition, key: random.random(), value: random.random(), noise: Wrapping(0) })
                .collect()
        };
        let tables: Vec<Vec<Vec<Row>>> = (0..2).map(|_| (0..buckets).map(&mut bucket).collect()).collect();
        let state = |(id, rows): (TableId, &Vec<Vec<Row>>)| {
            let layout = Layout::Bucketed { key: vec![0], buckets };
            let table = Table {
                id,
                name: id.to_string(),
                columns: vec![],
                group: GROUP,
                layout,
                sort_by: vec![],
                ..Table::default()
            };
            let count = |rows: &Vec<Row>| BucketState { head: Head(1), rows: rows.len() as u64, bytes: 0 };
            let buckets: Vec<_> = rows.iter().map(count).collect();
            let rows = buckets.iter().map(|bucket| bucket.rows).sum();
            (id, Arc::new(TableState { table: Arc::new(table), buckets, rows, bytes: 0, columns: vec![] }))
        };
        let states = (0..).map(TableId).zip(&tables).map(state).collect();
        Data { map: layout::deal(buckets, 3, members, random.random()), tables, states }
    }
}

//! Tables that have statistics and no rows, read from `catalog.txt`.

use std::sync::Arc;

use berth_planner::Tables;
use berth_types::{
    BucketState, Column, ColumnStats, ColumnType, GroupId, Layout, Table, TableId, TableState, hash,
};

pub fn tables() -> Tables {
    let blocks = include_str!("catalog.txt").split("\n\n").filter(|block| !block.starts_with('#'));
    let states = (0..).zip(blocks).map(|(id, block)| table(TableId(id), block));
    states.map(|state| (state.table.name.clone(), Arc::new(state))).collect()
}

fn table(id: TableId, block: &str) -> TableState {
    let mut lines = block.lines();
    let head = lines.next().unwrap();
    let rows = number(head, "rows").unwrap() as u64;
    let (columns, stats): (Vec<Column>, Vec<ColumnStats>) = lines.map(|line| column(line, rows)).unzip();
    let position = |name: &str| columns.iter().position(|column| column.name == name).unwrap();
    let table = Table {
        id,
        name: head.split(' ').next().unwrap().into(),
        group: GroupId(number(head, "group").map_or(100 + id.0, |group| group as u32)),
        layout: setting(head, "by")
            .map_or(Layout::Replicated, |key| Layout::Bucketed { key: vec![position(key)], buckets: 8192 }),
        sort_by: setting(head, "sorted").map(position).into_iter().collect(),
        columns,
        ..Table::default()
    };
    let mean = rows / u64::from(table.buckets());
    let mut buckets = vec![BucketState { rows: mean, ..Default::default() }; table.buckets() as usize];
    if let Some(times) = number(head, "hot") {
        buckets[hash::bucket(hash::mix(1), 8192) as usize].rows *= times as u64;
    }
    TableState { table: Arc::new(table), buckets, rows, bytes: rows * 50, columns: stats }
}

fn column(line: &str, rows: u64) -> (Column, ColumnStats) {
    let words: Vec<&str> = line.split_whitespace().collect();
    let (kind, partition) = match words[1] {
        "boolean" => (ColumnType::Boolean, 1.0),
        "integer" => (ColumnType::Integer, 1.0),
        "bigint" => (ColumnType::BigInt, 1.0),
        "double" => (ColumnType::Double, 1.0),
        "decimal" => (ColumnType::Decimal { precision: 12, scale: 2 }, 1.0),
        "date" => (ColumnType::Date, 1.0),
        "timestamp" => (ColumnType::Timestamp, 86_400e6),
        _ => (ColumnType::Text, 1.0),
    };
    let stats = ColumnStats {
        spread: Default::default(),
        range: matches!(words[1], "date" | "timestamp")
            .then_some((20_089.0 * partition, 20_818.0 * partition)),
        distinct: words[2].parse::<f64>().unwrap() as u64,
        nulls: (number(line, "nulls").unwrap_or(0.0) * rows as f64) as u64,
    };
    (Column::new(words[0], kind), stats)
}

fn setting<'a>(line: &'a str, name: &str) -> Option<&'a str> {
    line.split(' ').find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
}

fn number(line: &str, name: &str) -> Option<f64> {
    setting(line, name).map(|text| text.parse().unwrap())
}

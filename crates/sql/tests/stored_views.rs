//! Materialized views that an earlier build has created.

use std::sync::Arc;

use berth_sql::bind::{Provider, describe};
use berth_sql::parse::with_statement;
use berth_sql::{Tables, planning_error};
use berth_types::{Column, ColumnType, Table, TableState, View, ViewSource};

#[test]
fn a_stored_view_has_the_types_that_its_query_has_now() {
    let table = |name: &str, columns| Table { name: name.into(), columns, ..Table::default() };
    let call =
        table("call", vec![Column::new("n", ColumnType::Integer), Column::new("day", ColumnType::Date)]);
    let view = View {
        sql: "SELECT extract(year FROM day), avg(n), count(*) FROM call GROUP BY 1".into(),
        time_zone: "UTC".into(),
        sources: vec![ViewSource { table: call.clone(), columns: vec![0, 1] }],
        bindings: Vec::new(),
    };
    let stored = [("year", ColumnType::Integer), ("mean", ColumnType::Double), ("calls", ColumnType::BigInt)];
    let columns = stored.map(|(name, kind)| Column::new(name, kind)).into();
    let yearly = Table { view: Some(view.into()), ..table("yearly", columns) };
    let state = |table: Table| (table.name.clone(), Arc::new(TableState::empty(Arc::new(table))));
    let tables: Tables = [call, yearly].map(state).into();
    let described = with_statement("SELECT * FROM yearly", |statement| {
        describe(statement, Provider::new(&tables)).map_err(planning_error)
    });
    let schema = described.unwrap().schema;
    let are_decimals = Vec::from_iter(schema.fields().iter().map(|field| field.data_type().is_decimal()));
    assert_eq!(are_decimals, [true, true, false]);
}

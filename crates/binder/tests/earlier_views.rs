//! Views as builds before 5c98419e stored them, with the types that those gave their queries.

use std::sync::Arc;

use berth_binder::bind::{self, Environment};
use berth_binder::parse::with_statement;
use berth_binder::stored::reprinted;
use berth_binder::types::Type;
use berth_sql::Tables;
use berth_sql::literals::Zone;
use berth_types::{
    Binding, Column, ColumnType, Name, PlainSource, PlainView, SeenColumn, Table, TableState, View,
    ViewSource,
};

fn table(name: &str, columns: &[(&str, ColumnType)]) -> Table {
    let columns = columns.iter().map(|(name, kind)| Column::new(*name, *kind)).collect();
    Table { name: name.into(), columns, ..Table::default() }
}

fn call() -> Table {
    table("call", &[("n", ColumnType::Integer), ("day", ColumnType::Date)])
}

fn beside_call(view: &Table) -> Tables {
    [call(), view.clone()]
        .map(|table| (table.name.clone(), Arc::new(TableState::empty(Arc::new(table)))))
        .into_iter()
        .collect()
}

#[test]
fn a_materialized_view_has_the_numerics_that_its_query_has_now() {
    let view = View {
        sql: "SELECT extract(year FROM day), avg(n), count(*) FROM call GROUP BY 1".into(),
        time_zone: "UTC".into(),
        sources: vec![ViewSource { table: call(), columns: vec![0, 1] }],
        bindings: Vec::new(),
    };
    let listed = [("year", ColumnType::Integer), ("mean", ColumnType::Double), ("calls", ColumnType::BigInt)];
    let written = Table { view: Some(view.into()), ..table("yearly", &listed) };
    let converted = reprinted(&written, &beside_call(&written), Zone::default()).unwrap();
    for yearly in [written, converted] {
        let tables = beside_call(&yearly);
        let types = with_statement("SELECT * FROM yearly", |statement| {
            let columns = bind::statement(&statement, &Environment::new(&tables))?.query.columns;
            Ok(Vec::from_iter(columns.iter().map(|column| column.of)))
        });
        assert_eq!(types.unwrap(), [Type::NUMERIC, Type::NUMERIC, Type::INT8]);
    }
}

#[test]
fn a_materialized_view_keeps_its_zone_whoever_converts_it() {
    let view = View {
        sql: "SELECT count(*) FROM call WHERE day::timestamptz > '2024-01-01 09:00'".into(),
        time_zone: "Asia/Tokyo".into(),
        sources: vec![ViewSource { table: call(), columns: vec![1] }],
        bindings: Vec::new(),
    };
    let late = Table { view: Some(view.into()), ..table("late", &[("calls", ColumnType::BigInt)]) };
    let converted = reprinted(&late, &beside_call(&late), Zone::of_session("America/Lima").unwrap());
    let sql = &converted.unwrap().view.unwrap().sql;
    assert!(sql.contains("'2024-01-01 09:00:00'::timestamp"), "{sql}");
}

#[test]
fn an_instant_is_in_utc_for_every_reader_until_it_is_converted() {
    let constants = |instant: &str, zone| {
        let sql = format!("SELECT '{instant}'::timestamptz = ANY('{{{instant}}}'::timestamptz[])");
        let plain_view = Some(PlainView { sql, sources: Vec::new() }.into());
        let tables = beside_call(&Table { plain_view, ..table("since", &[("is", ColumnType::Boolean)]) });
        let environment = Environment { zone: Zone::of_session(zone).unwrap(), ..Environment::new(&tables) };
        let found = with_statement("SELECT * FROM since", |statement| {
            let mut found = Vec::new();
            bind::statement(&statement, &environment)?.query.each_expr(&mut |part| {
                if let berth_binder::tree::Kind::Constant(value) = &part.kind {
                    found.push(value.clone());
                }
            });
            Ok(found)
        });
        found.unwrap()
    };
    let meant = constants("2024-01-01 09:00+00", "UTC");
    assert_eq!(meant.len(), 2);
    assert_eq!(constants("2024-01-01 09:00", "Asia/Tokyo"), meant);
}

#[test]
fn dates_are_binned_as_local_times_in_a_view_that_lists_one() {
    let converted = |listed| {
        let source = PlainSource {
            binding: Binding { written: Name::bare("call"), key: "call".into() },
            columns: vec![SeenColumn { position: 1, name: "day".into(), read_as: Some(ColumnType::Date) }],
        };
        let view = PlainView {
            sql: "SELECT date_bin('7 days', day, '2024-01-01') FROM call".into(),
            sources: vec![source],
        };
        let weeks = Table { plain_view: Some(view.into()), ..table("weeks", &[("week", listed)]) };
        reprinted(&weeks, &beside_call(&weeks), Zone::default()).unwrap().plain_view.unwrap().sql
    };
    assert!(!converted(ColumnType::Timestamp).contains("with time zone"));
    assert!(converted(ColumnType::TimestampTz).contains("day::timestamp with time zone"));
}

#[test]
fn what_only_earlier_builds_took_is_converted() {
    let converted = |value: &str| {
        let source = PlainSource {
            binding: Binding { written: Name::bare("call"), key: "call".into() },
            columns: vec![SeenColumn { position: 0, name: "n".into(), read_as: Some(ColumnType::Integer) }],
        };
        let view = PlainView { sql: format!("SELECT {value} FROM call"), sources: vec![source] };
        let earlier = Table { plain_view: Some(view.into()), ..table("earlier", &[]) };
        reprinted(&earlier, &beside_call(&earlier), Zone::default()).unwrap().plain_view.unwrap().sql
    };
    for (written, meant) in [
        ("n + N'1'", r#""call".n + 1"#),
        ("n::text[]", r#"ARRAY["call".n::text]"#),
        ("n::float8::bigint[]", r#"ARRAY[trunc("call".n::double precision)::bigint]"#),
        ("TRY_CAST(n AS smallint[])", r#"ARRAY[TRY_CAST("call".n AS smallint)]"#),
        ("min(n::text::bytea)", r#"min("call".n::text::bytea)"#),
    ] {
        assert!(converted(written).contains(meant), "{}", converted(written));
    }
}

#[test]
fn a_whole_row_has_the_columns_that_its_table_has_now() {
    let source = PlainSource {
        binding: Binding { written: Name::bare("call"), key: "call".into() },
        columns: vec![SeenColumn { position: 0, name: "old".into(), read_as: Some(ColumnType::Integer) }],
    };
    let view = PlainView { sql: "SELECT to_json(c.*), (c).old FROM call c".into(), sources: vec![source] };
    let earlier = Table { plain_view: Some(view.into()), ..table("earlier", &[]) };
    let sql = reprinted(&earlier, &beside_call(&earlier), Zone::default()).unwrap().plain_view.unwrap().sql;
    assert!(sql.contains("to_json(c) AS to_json, c.n AS old"), "{sql}");
}

#[test]
fn a_view_that_names_another_database_still_reads_its_table() {
    let sql = "SELECT staging.public.call.n, count(*) FROM staging.public.call GROUP BY 1";
    let columns = [("n", ColumnType::Integer), ("calls", ColumnType::BigInt)];
    let seen = SeenColumn { position: 0, name: "n".into(), read_as: Some(ColumnType::Integer) };
    let binding = Binding { written: call().full_name(), key: "call".into() };
    let plain = PlainView { sql: sql.into(), sources: vec![PlainSource { binding, columns: vec![seen] }] };
    let sources = vec![ViewSource { table: call(), columns: vec![0] }];
    let materialized = View { sql: sql.into(), time_zone: "UTC".into(), sources, bindings: Vec::new() };
    for written in [
        Table { plain_view: Some(plain.into()), ..table("counts", &columns) },
        Table { view: Some(materialized.into()), ..table("counts", &columns) },
    ] {
        let converted = reprinted(&written, &beside_call(&written), Zone::default()).unwrap();
        for tables in [beside_call(&written), beside_call(&converted)] {
            let bind =
                |sql| with_statement(sql, |it| bind::statement(&it, &Environment::new(&tables)).map(drop));
            bind("SELECT * FROM counts").unwrap();
            assert_eq!(bind(sql).unwrap_err().code.sqlstate(), "0A000");
        }
    }
}

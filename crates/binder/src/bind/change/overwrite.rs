//! `INSERT OVERWRITE t PARTITION ('2026-03-01', ...)`: an INSERT whose change drops those partitions first.

use berth_sql::change::Change;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{DataType, Expr, Insert, TypedString};

use super::{insert, syntax};
use crate::bind::Binder;
use crate::tree::Query;

pub(super) fn rewrite(binder: &mut Binder, statement: &Insert) -> Result<(Query, Change)> {
    // Without the clause, some systems replace the whole table, and others the partitions that get rows.
    let (Some(partitions), None) = (&statement.partitioned, &statement.on) else {
        return Err(Code::Unsupported.error(
            "INSERT OVERWRITE without PARTITION ('first day', ...), or with ON CONFLICT, is not supported: to replace \
             all rows, TRUNCATE and INSERT in one transaction",
        ));
    };
    let first_days = partitions.iter().map(first_day).collect::<Option<Vec<_>>>();
    let first_days =
        first_days.ok_or_else(|| syntax("expected the first day of a partition, as 'YYYY-MM-DD'"))?;
    let plain = Insert {
        into: true,
        overwrite: false,
        has_table_keyword: false,
        partitioned: None,
        ..statement.clone()
    };
    let (query, mut change) = insert::rewrite(binder, &plain)?;
    if binder.policies(&change.table)?.is_some() {
        return Err(Code::Unsupported
            .error("INSERT OVERWRITE is not supported with row-level security: use DELETE and INSERT"));
    }
    change.overwritten = change.table.partitions_named(&first_days)?;
    (change.needs.delete, change.batching) = (true, None);
    Ok((query, change))
}

fn first_day(partition: &Expr) -> Option<String> {
    match partition {
        Expr::Value(value) | Expr::TypedString(TypedString { data_type: DataType::Date, value, .. }) => {
            value.clone().into_string()
        }
        Expr::Cast { expr, data_type: DataType::Date, .. } => first_day(expr),
        _ => None,
    }
}

//! The functions that clients call on the catalog. The frontend, which has the catalog, gives their values.

use berth_sql::functions::catalog::{ASK, TELL, catalog};
use datafusion::common::Result;
use datafusion::logical_expr::Volatility;

use super::line::*;
use super::{Call, CastKind, Function, Slot, Value, cast};
use crate::types::{Base, Object, Type};

const REGCLASS: Slot = reg(Object::Class);
const REGTYPE: Slot = reg(Object::Type);
const REGPROC: Slot = reg(Object::Proc);
const REGNAMESPACE: Slot = reg(Object::Namespace);
const REGROLE: Slot = reg(Object::Role);
const INT2_VECTOR: Slot = Slot::Is(Type::of(Base::Int2Vector));
const OID_VECTOR: Slot = Slot::Is(Type::of(Base::OidVector));

pub const LINES: &[&[Function]] = &[
    &[
        asked("acldefault", &[CHAR, OID], TEXTS),
        asked("col_description", &[OID, INT4], TEXT),
        asked("current_schemas", &[BOOL], Slot::Is(Type::NAME.array())),
        asked("current_setting", &[TEXT], TEXT),
        asked("current_setting", &[TEXT, BOOL], TEXT),
        asked("format_type", &[OID, INT4], TEXT),
        asked("getdatabaseencoding", &[], NAME),
        asked("obj_description", &[OID], TEXT),
        asked("obj_description", &[OID, NAME], TEXT),
        asked("parse_ident", &[TEXT], TEXTS),
        asked("pg_advisory_unlock_all", &[], TEXT),
        asked("pg_cancel_backend", &[INT4], BOOL).volatile(),
        asked("pg_char_to_encoding", &[NAME], INT4),
        asked("pg_database_size", &[ANY], INT8),
        asked("pg_describe_object", &[OID, OID, INT4], TEXT),
        asked("pg_encoding_to_char", &[INT4], NAME),
        asked("pg_get_constraintdef", &[OID], TEXT),
        asked("pg_get_constraintdef", &[OID, BOOL], TEXT),
        asked("pg_get_expr", &[TEXT, OID], TEXT),
        asked("pg_get_expr", &[TEXT, OID, BOOL], TEXT),
        asked("pg_get_indexdef", &[OID], TEXT),
        asked("pg_get_indexdef", &[OID, INT4, BOOL], TEXT),
        asked("pg_get_userbyid", &[OID], NAME),
        asked("pg_get_viewdef", &[OID], TEXT),
        asked("pg_get_viewdef", &[OID, BOOL], TEXT),
        asked("pg_get_viewdef", &[OID, INT4], TEXT),
        asked("pg_get_viewdef", &[TEXT], TEXT),
        asked("pg_get_viewdef", &[TEXT, BOOL], TEXT),
        asked("pg_has_role", &[ANY, TEXT], BOOL),
        asked("pg_is_in_recovery", &[], BOOL),
        asked("pg_is_other_temp_schema", &[OID], BOOL),
        asked("pg_my_temp_schema", &[], OID),
        asked("pg_relation_is_publishable", &[REGCLASS], BOOL),
        asked("pg_relation_size", &[REGCLASS], INT8),
        asked("pg_relation_size", &[REGCLASS, TEXT], INT8),
        asked("pg_size_pretty", &[INT8], TEXT),
        asked("pg_size_pretty", &[NUMERIC], TEXT),
        asked("pg_stat_get_numscans", &[OID], INT8),
        asked("pg_table_size", &[REGCLASS], INT8),
        asked("pg_terminate_backend", &[INT4], BOOL).volatile(),
        asked("pg_terminate_backend", &[INT4, INT8], BOOL).volatile(),
        asked("pg_total_relation_size", &[REGCLASS], INT8),
        asked("set_config", &[TEXT, TEXT, BOOL], TEXT).volatile(),
        set("pg_available_extensions", &[], RECORD, rows).stable().with_columns(&[
            ("name", Type::NAME),
            ("default_version", Type::TEXT),
            ("comment", Type::TEXT),
        ]),
        set("pg_get_keywords", &[], RECORD, rows).stable().with_columns(&[
            ("word", Type::TEXT),
            ("catcode", Type::CHAR),
            ("barelabel", Type::BOOL),
            ("catdesc", Type::TEXT),
            ("baredesc", Type::TEXT),
        ]),
        set("pg_options_to_table", &[TEXTS], RECORD, rows)
            .stable()
            .with_columns(&[("option_name", Type::TEXT), ("option_value", Type::TEXT)]),
    ],
    // A role, an object or a column is given by its name or by its number.
    &named(&[ANY, TEXT], BOOL, PRIVILEGES),
    &named(&[ANY, ANY, TEXT], BOOL, PRIVILEGES),
    &named(&[ANY, ANY, TEXT], BOOL, ["has_column_privilege"]),
    &named(&[ANY, ANY, ANY, TEXT], BOOL, ["has_column_privilege"]),
    &named(&[OID], BOOL, VISIBILITIES),
    &kin(["regclassin", "to_regclass", "regclassout"], &[REGCLASS]),
    &kin(["regtypein", "to_regtype", "regtypeout"], &[REGTYPE]),
    &kin(["regprocin", "to_regproc", "regprocout"], &[REGPROC]),
    &kin(["regnamespacein", "to_regnamespace", "regnamespaceout"], &[REGNAMESPACE]),
    &kin(["regrolein", "to_regrole", "regroleout"], &[REGROLE]),
    // These describe what Berth does not have.
    &named(&[OID], TEXT, DEFINITIONS),
    &named(&[OID, BOOL], TEXT, ["pg_get_ruledef", "pg_get_triggerdef"]),
    &[
        asked("pg_get_serial_sequence", &[TEXT, TEXT], TEXT),
        asked("pg_get_statisticsobjdef_expressions", &[OID], TEXTS),
        asked("pg_sequence_last_value", &[REGCLASS], INT8),
        asked("pg_tablespace_size", &[OID], INT8),
        asked("pg_partition_root", &[REGCLASS], REGCLASS),
        asked("shobj_description", &[OID, NAME], TEXT),
        set("pg_partition_ancestors", &[REGCLASS], REGCLASS, rows)
            .stable()
            .with_columns(&[("relid", Type::REGCLASS)]),
        set("aclexplode", &[TEXTS], RECORD, rows).stable().with_columns(&[
            ("grantor", Type::OID),
            ("grantee", Type::OID),
            ("privilege_type", Type::TEXT),
            ("is_grantable", Type::BOOL),
        ]),
    ],
    &of_vector(&[INT2_VECTOR, INT4]),
    &of_vector(&[OID_VECTOR, INT4]),
    &[set(EXPAND_ARRAY, &[ARRAY], RECORD, |mut call| {
        let [items] = call.take()?;
        let count = Value::kernel("array_length", vec![items.clone()], Type::INT4)?;
        Ok(vec![items, Value::kernel("generate_series", vec![Value::integer(1), count], Type::INT4.array())?])
    })
    .with_columns(&[("x", Type::RECORD), ("n", Type::INT4)])],
];

pub const EXPAND_ARRAY: &str = "_pg_expandarray";

const PRIVILEGES: [&str; 4] =
    ["has_any_column_privilege", "has_database_privilege", "has_schema_privilege", "has_table_privilege"];
const VISIBILITIES: [&str; 13] = [
    "pg_collation_is_visible",
    "pg_conversion_is_visible",
    "pg_function_is_visible",
    "pg_opclass_is_visible",
    "pg_operator_is_visible",
    "pg_opfamily_is_visible",
    "pg_statistics_obj_is_visible",
    "pg_table_is_visible",
    "pg_ts_config_is_visible",
    "pg_ts_dict_is_visible",
    "pg_ts_parser_is_visible",
    "pg_ts_template_is_visible",
    "pg_type_is_visible",
];
const DEFINITIONS: [&str; 12] = [
    "pg_get_function_arguments",
    "pg_get_function_identity_arguments",
    "pg_get_function_result",
    "pg_get_function_sqlbody",
    "pg_get_functiondef",
    "pg_get_partition_constraintdef",
    "pg_get_partkeydef",
    "pg_get_ruledef",
    "pg_get_statisticsobjdef",
    "pg_get_statisticsobjdef_columns",
    "pg_get_triggerdef",
    "pg_tablespace_location",
];

const fn reg(object: Object) -> Slot {
    Slot::Is(Type::of(Base::Reg(object)))
}

const fn asked(name: &'static str, arguments: Slots, result: Slot) -> Function {
    scalar(name, arguments, result, |call| ask(&call, call.function.name, call.result)).stable()
}

const fn named<const N: usize>(arguments: Slots, result: Slot, names: [&'static str; N]) -> [Function; N] {
    let (mut lines, mut at) = ([asked("", arguments, result); N], 0);
    while at < N {
        lines[at].name = names[at];
        at += 1;
    }
    lines
}

/// From a name to an id, or else an error or NULL; and back.
const fn kin([strict, or_null, back]: [&'static str; 3], of: Slots) -> [Function; 3] {
    [asked(strict, &[TEXT], of[0]), asked(or_null, &[TEXT], of[0]), asked(back, of, TEXT)]
}

/// A vector's subscripts begin at 0.
const fn of_vector(arguments: Slots) -> [Function; 3] {
    [
        asked("array_lower", arguments, INT4),
        asked("array_upper", arguments, INT4),
        set("generate_subscripts", arguments, INT4, |call| {
            Ok(vec![ask(&call, call.function.name, Type::INT4.array())?])
        })
        .stable(),
    ]
}

/// Each column is asked for as an array, by a name such as `pg_get_keywords.word`.
fn rows(call: Call) -> Result<Vec<Value>> {
    let column =
        |(name, of): &(&str, Type)| ask(&call, &format!("{}.{name}", call.function.name), of.array());
    call.function.columns.iter().map(column).collect()
}

fn ask(call: &Call, name: &str, result: Type) -> Result<Value> {
    catalog(call.function.name)?;
    let as_text = |value: &Value| cast(value.clone(), Type::TEXT, CastKind::Explicit, call.zone);
    let arguments = [Ok(Value::text(name))].into_iter().chain(call.arguments.iter().map(as_text));
    let kernel = if call.function.volatility == Volatility::Volatile { &TELL } else { &ASK };
    let text = Value::call(kernel, arguments.collect::<Result<_>>()?, Type::TEXT)?;
    Ok(Value { of: result, ..cast(text, result, CastKind::Explicit, call.zone)? })
}

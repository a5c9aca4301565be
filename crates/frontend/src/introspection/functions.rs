//! The values of the functions that clients call on the catalog. `berth_binder::functions::catalog` has their types.

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow::datatypes::FieldRef;
use arrow::util::display::array_value_to_string;
use berth_binder::parse::{default_for_dump, for_script, skim};
use berth_catalog::{Object, Privileges};
use berth_protocol::coordinators::SignalSession;
use berth_sql::functions::text::array_text;
use berth_sql::functions::text::quoting::identifier;
use berth_sql::values::{pg_type, type_modifier, type_name};
use berth_types::{Code, DATABASE, Name, Result};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pgwire::api::Type;

use super::access::{Held, Holder};
use super::facts::{Effect, Facts, Namespace, OWNER, SYSTEM_SCHEMAS};
use super::indexes::Index;
use super::postgres;
use super::relations::{COMMENT, FIRST_USER_OID, Relation};

/// Gets no call if the first argument is NULL. A later NULL is the empty string.
type Body = fn(&Facts, &[&str]) -> Result<Option<String>>;

pub(super) const WITH_EFFECTS: [&str; 3] = ["pg_cancel_backend", "pg_terminate_backend", "set_config"];
const NOT_DUMPED: &str = "could not be dumped, and must be defined again";
const EFFECTS_MAX: usize = 10_000;
/// They describe what Berth does not have.
pub(super) const ALWAYS_NULL: &str = "shobj_description pg_get_partkeydef pg_get_serial_sequence pg_get_function_arguments \
    pg_get_function_identity_arguments pg_get_function_result pg_get_function_sqlbody pg_get_functiondef \
    pg_get_partition_constraintdef pg_get_ruledef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns \
    pg_get_statisticsobjdef_expressions pg_get_triggerdef pg_tablespace_location pg_tablespace_size \
    pg_sequence_last_value pg_partition_root pg_partition_ancestors.relid aclexplode.grantor aclexplode.grantee \
    aclexplode.privilege_type aclexplode.is_grantable pg_available_extensions.name \
    pg_available_extensions.default_version pg_available_extensions.comment";
/// All that Berth has of these kinds is in `pg_catalog`.
pub(super) const ALWAYS_VISIBLE: &str = "pg_type_is_visible pg_function_is_visible pg_collation_is_visible \
    pg_conversion_is_visible pg_opclass_is_visible pg_operator_is_visible pg_opfamily_is_visible \
    pg_statistics_obj_is_visible pg_ts_config_is_visible pg_ts_dict_is_visible pg_ts_parser_is_visible \
    pg_ts_template_is_visible";

/// Names apart by spaces, and their body.
const FUNCTIONS: &[(&str, Body)] = &[
    ("version", |facts, _| some(format!("PostgreSQL {}", facts.settings.get("server_version")?))),
    ("current_database current_catalog", |_, _| some(DATABASE)),
    ("current_schemas", |facts, arguments| {
        let implicit =
            facts.settings.query.search_path().temporary.as_deref().into_iter().chain(["pg_catalog"]);
        let implicit = implicit
            .filter(|name| arguments[0] == "true" && searched(facts).all(|named| named.name != *name));
        array(implicit.chain(searched(facts).map(|schema| schema.name.as_str())))
    }),
    ("current_schema", |facts, _| Ok(searched(facts).next().map(|schema| schema.name.clone()))),
    ("pg_cancel_backend", |facts, arguments| signal(facts, arguments[0], false)),
    ("pg_terminate_backend", |facts, arguments| signal(facts, arguments[0], true)),
    ("set_config", |facts, arguments| {
        let (name, value, mut settings) =
            (arguments[0].to_lowercase(), arguments[1].to_owned(), facts.settings.clone());
        let shown = settings.set(&name, &value).and_then(|()| settings.get(&name))?;
        ask_for(facts, Effect::Set { name, value, local: arguments[2] == "true" })?;
        some(shown)
    }),
    // There are no advisory locks to take.
    ("pg_advisory_unlock_all", |_, _| some("")),
    ("pg_backend_pid", |facts, _| some(facts.pid)),
    ("pg_my_temp_schema", |facts, _| {
        let own =
            facts.settings.query.search_path().temporary.as_deref().and_then(|name| schema(facts, name));
        some(own.map_or(0, |schema| schema.oid))
    }),
    // Those of other sessions are not listed.
    ("pg_is_other_temp_schema", |_, _| some(false)),
    ("obj_description", |facts, arguments| {
        let of_schema = || schema(facts, arguments[0])?.comment.clone();
        Ok(match arguments.get(1).copied() {
            None => relation(facts, arguments[0]).map_or_else(of_schema, |found| found.comment.clone()),
            Some("pg_class") => relation(facts, arguments[0]).and_then(|found| found.comment.clone()),
            Some("pg_namespace") => of_schema(),
            Some(_) => None,
        })
    }),
    ("col_description", |facts, arguments| {
        let position = arguments[1].parse::<usize>().ok().and_then(|number| number.checked_sub(1));
        let field = relation(facts, arguments[0])
            .and_then(|found| facts.listing.columns(found).fields().get(position?));
        Ok(field.and_then(|field| field.metadata().get(COMMENT).cloned()))
    }),
    ("current_user current_role user", |facts, _| some(&facts.login.name)),
    ("session_user", |facts, _| facts.settings.get("session_authorization").map(Some)),
    ("current_setting", |facts, arguments| match facts.settings.get(&arguments[0].to_lowercase()) {
        Err(_) if arguments.get(1) == Some(&"true") => Ok(None),
        value => value.map(Some),
    }),
    ("pg_encoding_to_char getdatabaseencoding", |_, _| some("UTF8")),
    ("pg_char_to_encoding", |_, arguments| {
        some(if arguments[0].eq_ignore_ascii_case("UTF8") { 6 } else { -1 })
    }),
    // Of the tables that the asker may see.
    ("pg_database_size", |facts, arguments| {
        check_database(arguments[0])?;
        some(facts.listing.all().iter().map(|found| found.bytes).sum::<u64>())
    }),
    ("pg_describe_object", |facts, arguments| {
        Ok(match arguments[0].parse().ok().and_then(postgres::table_name) {
            Some("pg_namespace") => schema(facts, arguments[1]).map(|found| format!("schema {}", found.name)),
            Some("pg_class") => relation(facts, arguments[1]).map(|found| {
                format!("{} {}.{}", if found.is_table() { "table" } else { "view" }, found.schema, found.name)
            }),
            _ => None,
        })
    }),
    ("pg_has_role", |facts, arguments| {
        let (asker, role) = (&*facts.login.name, name_of_role(facts, arguments[0]).unwrap_or(arguments[0]));
        match role == asker || facts.users.iter().any(|user| user.name == asker && user.is_admin) {
            true => some(true),
            false if role == "pg_read_all_stats" => some(false),
            false => {
                Err(Code::Unsupported.error("not supported: pg_has_role of another role; read system.roles"))
            }
        }
    }),
    ("pg_is_in_recovery", |_, _| some(false)),
    ("pg_get_userbyid", user_name),
    ("has_table_privilege", |facts, arguments| has_on_table(facts, arguments, Part::Whole)),
    ("has_any_column_privilege", |facts, arguments| has_on_table(facts, arguments, Part::AnyColumn)),
    ("has_column_privilege", |facts, arguments| has_on_table(facts, arguments, Part::NamedColumn)),
    ("has_schema_privilege", |facts, arguments| {
        has_privilege(facts, arguments, Part::Whole, Code::UndefinedSchema, |_, id_or_name| {
            let Namespace { oid, name, .. } = schema(facts, id_or_name)?;
            Some(SYSTEM_SCHEMAS.iter().all(|(own, _)| own != oid).then(|| Object::Schema(name.clone())))
        })
    }),
    ("has_database_privilege", |facts, arguments| {
        check_database(arguments[arguments.len() - 2])?;
        has_privilege(facts, arguments, Part::Whole, Code::UndefinedObject, |_, _| {
            Some(Some(Object::Database))
        })
    }),
    ("pg_table_is_visible", |facts, arguments| {
        let indexed = || index(facts, arguments[0]).map(|(table, _)| table);
        Ok(relation(facts, arguments[0]).or_else(indexed).map(|found| is_visible(facts, found).to_string()))
    }),
    (ALWAYS_VISIBLE, |_, _| some(true)),
    ("pg_table_size pg_relation_size pg_total_relation_size", |facts, arguments| {
        Ok(relation(facts, arguments[0]).map(|found| found.bytes.to_string()))
    }),
    ("pg_get_viewdef", |facts, arguments| {
        let Some(found) = relation(facts, arguments[0]) else {
            return check_unlisted(arguments[0], Code::UndefinedTable).map(|()| None);
        };
        definition(facts, found).transpose()
    }),
    ("pg_size_pretty", |_, arguments| some(pretty_size(arguments[0]))),
    (ALWAYS_NULL, |_, _| Ok(None)),
    // The catalog holds a default as SQL already.
    ("pg_get_expr", |facts, arguments| {
        let security = relation(facts, arguments[1]).map(|table| &table.row_security);
        if security.is_some_and(|it| it.conditions().any(|(_, condition)| condition.sql == arguments[0])) {
            return some(arguments[0]);
        }
        let stand_in = || format!("NULL /* this default {NOT_DUMPED} */");
        or_in_a_dump(facts, default_for_dump(arguments[0]), stand_in).map(Some)
    }),
    ("pg_get_constraintdef", |facts, arguments| {
        Ok(index(facts, arguments[0]).and_then(|(_, index)| index.constraint(facts.quote())))
    }),
    ("pg_get_indexdef", |facts, arguments| {
        let position = arguments.get(1).and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
        let part = |(table, index): (&Relation, &Index)| match position {
            Some(at) => index.columns.get(at).map_or(String::new(), |(_, name)| facts.quote()(name)),
            None => facts.definition_of(table, index),
        };
        Ok(index(facts, arguments[0]).map(part))
    }),
    ("acldefault", |facts, arguments| {
        let (owner, rights) = (
            identifier(&user_name(facts, &arguments[1..])?.unwrap_or_default()),
            match arguments[0] {
                "r" => "arwdDxt",
                "n" => "UC",
                _ => "U",
            },
        );
        array([format!("{owner}={rights}/{owner}")])
    }),
    ("pg_stat_get_numscans", |_, _| some(0)),
    ("parse_ident", |_, arguments| {
        array(skim::lexemes(arguments[0]).filter_map(|(lexeme, _)| lexeme.name()))
    }),
    ("pg_relation_is_publishable", |_, _| some(false)),
    ("pg_get_keywords.word", |_, _| keywords("word")),
    ("pg_get_keywords.catcode", |_, _| keywords("catcode")),
    ("pg_get_keywords.barelabel", |_, _| keywords("barelabel")),
    ("pg_get_keywords.catdesc", |_, _| keywords("catdesc")),
    ("pg_get_keywords.baredesc", |_, _| keywords("baredesc")),
    ("pg_options_to_table.option_name", |_, arguments| options(arguments[0], 0)),
    ("pg_options_to_table.option_value", |_, arguments| options(arguments[0], 1)),
    // Of a vector, such as `1 2`.
    ("array_lower", |_, arguments| Ok(subscripts(arguments).next().map(|first| first.to_string()))),
    ("array_upper", |_, arguments| Ok(subscripts(arguments).next_back().map(|last| last.to_string()))),
    ("generate_subscripts", |_, arguments| array(subscripts(arguments).map(|at| at.to_string()))),
    ("to_regclass", |facts, arguments| class_id(facts, arguments[0])),
    ("regclassin", |facts, arguments| {
        id_or(arguments[0], class_id(facts, arguments[0])?, Code::UndefinedTable, "relation")
    }),
    ("regclassout", |facts, arguments| {
        let named = |found: &Relation, name: &str| match is_visible(facts, found) {
            true => identifier(name),
            false => format!("{}.{}", identifier(&found.schema), identifier(name)),
        };
        let name = relation(facts, arguments[0])
            .map(|found| named(found, &found.name))
            .or_else(|| index(facts, arguments[0]).map(|(table, index)| named(table, &index.name)));
        name_or(arguments[0], name.or_else(|| Some(postgres::table_name(arguments[0].parse().ok()?)?.into())))
    }),
    ("to_regnamespace", |facts, arguments| Ok(schema_id(facts, arguments[0]))),
    ("regnamespacein", |facts, arguments| {
        id_or(arguments[0], schema_id(facts, arguments[0]), Code::UndefinedSchema, "schema")
    }),
    ("regnamespaceout", |facts, arguments| {
        name_or(arguments[0], schema(facts, arguments[0]).map(|found| identifier(&found.name)))
    }),
    ("to_regrole", |facts, arguments| Ok(role_id(facts, arguments[0]))),
    ("regrolein", |facts, arguments| {
        id_or(arguments[0], role_id(facts, arguments[0]), Code::UndefinedObject, "role")
    }),
    ("regroleout", |facts, arguments| {
        name_or(arguments[0], name_of_role(facts, arguments[0]).map(identifier))
    }),
    ("to_regtype", |_, arguments| Ok(type_id(arguments[0]))),
    ("regtypein", |_, arguments| id_or(arguments[0], type_id(arguments[0]), Code::UndefinedObject, "type")),
    ("format_type regtypeout", |_, arguments| Ok(format_type(arguments))),
    ("to_regproc", |_, arguments| Ok(function_id(arguments[0]))),
    ("regprocin", |_, arguments| {
        id_or(arguments[0], function_id(arguments[0]), Code::UndefinedFunction, "function")
    }),
    ("regprocout", |_, arguments| {
        name_or(arguments[0], arguments[0].parse().ok().and_then(postgres::function_name).map(String::from))
    }),
];

static BODIES: LazyLock<HashMap<&str, Body>> = LazyLock::new(|| {
    FUNCTIONS.iter().flat_map(|(names, body)| names.split_whitespace().map(|name| (name, *body))).collect()
});

/// Whether a call with this name may need the catalog.
pub fn exists(word: &str) -> bool {
    let is_of_vector =
        ["array_lower", "array_upper", "generate_subscripts"].iter().any(|it| it.eq_ignore_ascii_case(word));
    !is_of_vector && BODIES.contains_key(&*word.to_ascii_lowercase())
}

pub fn call(facts: &Facts, name: &str, arguments: &[&str]) -> Result<Option<String>> {
    let body = BODIES.get(name).ok_or_else(|| berth_sql::reference::missing_call(name))?;
    body(facts, arguments)
}

fn array(items: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Option<String>> {
    let written = items.into_iter().map(|item| {
        let mut text = Vec::new();
        array_text::write_item(item.as_ref().as_bytes(), &mut text);
        String::from_utf8_lossy(&text).into_owned()
    });
    some(format!("{{{}}}", Vec::from_iter(written).join(",")))
}

fn keywords(column: &str) -> Result<Option<String>> {
    let rows = postgres::rows("keywords").expect("they are compiled in");
    array((0..rows.num_rows()).flat_map(|row| array_value_to_string(&rows[column], row)))
}

/// The part before the `=` of each item, or the part after it.
fn options(items: &str, part: usize) -> Result<Option<String>> {
    let items = array_text::items(items).into_iter().flatten().flatten();
    array(items.map(|item| String::from_utf8_lossy(&item).splitn(2, '=').nth(part).unwrap_or("").to_owned()))
}

fn subscripts(vector_and_dimension: &[&str]) -> std::ops::Range<usize> {
    0..if vector_and_dimension[1] == "1" { vector_and_dimension[0].split_whitespace().count() } else { 0 }
}

/// A number stands for itself, whether or not anything has it.
fn id_or(written: &str, id: Option<String>, missing: Code, kind: &str) -> Result<Option<String>> {
    match id {
        _ if written == "-" => some(0),
        _ if written.parse::<u32>().is_ok() => some(written),
        None => Err(missing.error(format!("{kind} \"{written}\" does not exist"))),
        found => Ok(found),
    }
}

fn name_or(id: &str, name: Option<String>) -> Result<Option<String>> {
    some(name.unwrap_or_else(|| if id == "0" { "-" } else { id }.into()))
}

fn check_database(id_or_name: &str) -> Result<()> {
    if id_or_name.is_empty() || id_or_name.parse::<u32>().is_ok() {
        Ok(())
    } else {
        Name::check_database(id_or_name)
    }
}

/// Fails for a name in another database. `None` for what is no name.
fn name_in(written: &str) -> Result<Option<Name>> {
    parts_of(written).map(Name::of_parts).transpose()
}

/// Unlike in a statement, a part without quotes runs to the next dot or space: `a-b` is one.
fn parts_of(written: &str) -> Option<Vec<String>> {
    let (mut parts, mut rest) = (Vec::new(), written.trim_ascii_start());
    loop {
        let (part, end) = if rest.starts_with('"') {
            skim::lexemes(rest).next().map(|(quoted, place)| (quoted, place.end))?
        } else {
            let word = rest.split(|it: char| it == '.' || it.is_ascii_whitespace()).next()?;
            (skim::Lexeme::Word(word), word.len())
        };
        parts.push(part.name().filter(|name| !name.is_empty())?.into_owned());
        rest = match rest[end..].trim_ascii_start() {
            "" => return Some(parts),
            more => more.strip_prefix('.')?.trim_ascii_start(),
        };
    }
}

fn parsed(written: &str) -> Option<Name> {
    name_in(written).ok()?
}

fn class_id(facts: &Facts, written: &str) -> Result<Option<String>> {
    let Some(name) = name_in(written)? else { return Ok(None) };
    let of_postgres = postgres::table_id(&name.table)
        .filter(|_| name.schema.as_deref().is_none_or(|it| it == "pg_catalog"));
    let of_index = || {
        let mut schemas = facts.settings.query.search_path().schemas_for(&name);
        let found = |schema| {
            let tables = facts.listing.named(&name.table).filter(|table| table.schema == schema);
            tables.flat_map(|table| &table.indexes).find(|index| index.name == name.table)
        };
        schemas.find_map(found).map(|index| index.oid)
    };
    let own = || relation_named(facts, &name).map(|found| found.oid).or_else(of_index);
    Ok(of_postgres.map(|id| id.to_string()).or_else(|| Some(own()?.to_string())))
}

fn schema_id(facts: &Facts, written: &str) -> Option<String> {
    Some(schema(facts, &parsed(written)?.table)?.oid.to_string())
}

fn role_id(facts: &Facts, written: &str) -> Option<String> {
    let name = parsed(written)?.table;
    let id = facts.oid_of(Some(&name));
    (id != OWNER.0 || name == OWNER.1).then(|| id.to_string())
}

fn function_id(written: &str) -> Option<String> {
    postgres::function_id(&parsed(written)?.table).map(|id| id.to_string())
}

fn some(value: impl ToString) -> Result<Option<String>> {
    Ok(Some(value.to_string()))
}

fn signal(facts: &Facts, pid: &str, terminates: bool) -> Result<Option<String>> {
    let Some(session) = facts.sessions.iter().find(|session| pid.parse() == Ok(session.pid)) else {
        return some(false);
    };
    ask_for(facts, Effect::Signal(SignalSession { pid: session.pid, terminates, nonce: None }))?;
    some(true)
}

fn ask_for(facts: &Facts, effect: Effect) -> Result<()> {
    let mut effects = facts.effects.lock();
    effects.push(effect);
    match effects.len() > EFFECTS_MAX {
        true => Err(Code::TooComplex.error("a query may stop 10,000 sessions, or change as many settings")),
        false => Ok(()),
    }
}

fn user_name(facts: &Facts, arguments: &[&str]) -> Result<Option<String>> {
    some(name_of_role(facts, arguments[0]).unwrap_or(OWNER.1))
}

fn name_of_role<'a>(facts: &'a Facts, id: &str) -> Option<&'a str> {
    match id.parse::<i32>().ok()? {
        oid if oid == OWNER.0 => Some(OWNER.1),
        oid => Some(&facts.users.get(usize::try_from(oid.checked_sub(FIRST_USER_OID)?).ok()?)?.name),
    }
}

/// What of its object a privilege is asked for.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Whole,
    AnyColumn,
    NamedColumn,
}

/// PostgreSQL's own schemas and tables are not listed.
fn is_of_catalog(name: &str) -> bool {
    parts_of(name)
        .is_some_and(|parts| parts.iter().any(|it| it.starts_with("pg_") || it == "information_schema"))
}

/// For what was not found. An id may be one of PostgreSQL's own, and is never an error.
fn check_unlisted(id_or_name: &str, missing: Code) -> Result<()> {
    name_in(id_or_name)?;
    match id_or_name.parse::<u32>().is_ok() || is_of_catalog(id_or_name) {
        true => Ok(()),
        false => Err(missing.error(format!("\"{id_or_name}\" does not exist"))),
    }
}

fn has_on_table(facts: &Facts, arguments: &[&str], part: Part) -> Result<Option<String>> {
    name_in(arguments[arguments.len() - if part == Part::NamedColumn { 3 } else { 2 }])?;
    if let (Part::NamedColumn, [.., table, column, _]) = (part, arguments)
        && let Some(table) = relation(facts, table)
        && !column.is_empty()
        && column.parse::<i16>().is_err()
        && facts.listing.columns(table).index_of(column).is_err()
    {
        let message = format!("column \"{column}\" of relation \"{}\" does not exist", table.name);
        return Err(Code::UndefinedColumn.error(message));
    }
    has_privilege(facts, arguments, part, Code::UndefinedTable, |held, id_or_name| {
        let table = relation(facts, id_or_name).map(|table| held.table(&table.schema, &table.name));
        table.or(is_of_catalog(id_or_name).then_some(None))
    })
}

/// Whether a role has any of those in the last argument. It is the session's, unless one is named before the object.
fn has_privilege(
    facts: &Facts,
    arguments: &[&str],
    part: Part,
    missing: Code,
    find: impl Fn(&Held, &str) -> Option<Option<Object>>,
) -> Result<Option<String>> {
    let held =
        facts.held.as_ref().ok_or_else(|| Code::Unsupported.error("spell the function's name plainly"))?;
    if arguments.contains(&"") {
        return Ok(None);
    }
    let count = if part == Part::NamedColumn { 3 } else { 2 };
    let (named, arguments) = arguments.split_at(arguments.len() - count);
    let given = named.first().copied().unwrap_or(&facts.login.name);
    let role = held.holder(given).map_or_else(|| name_of_role(facts, given).unwrap_or(given), |_| given);
    let is_own = role == &*facts.login.name;
    let holder = held
        .holder(role)
        .or((role == OWNER.1).then_some(Holder::Admin))
        .ok_or_else(|| Code::UndefinedObject.error(format!("role \"{role}\" does not exist")))?;
    let granted = match find(held, arguments[0]) {
        Some(object) if part == Part::Whole => held.by(holder, object.as_ref()),
        Some(object) => {
            let column = (part == Part::NamedColumn).then_some(arguments[1]);
            held.by(holder, object.as_ref()) | held.on_columns(holder, object.as_ref(), column)
        }
        None if holder == Holder::Admin || is_own && holder == Holder::Reader => {
            check_unlisted(arguments[0], missing)?;
            held.by(holder, None)
        }
        None if is_own => Privileges::NONE,
        // One that the asker may not see is like one that there is not.
        None if arguments[0].parse::<i32>().is_ok() => return Ok(None),
        None => return Err(missing.error(format!("\"{}\" does not exist", arguments[0]))),
    };
    let is_held = |word: &str| {
        ["connect", "temp", "temporary"].contains(&word)
            || Privileges::named(word).is_some_and(|it| granted.contains(it))
    };
    let asked = arguments[count - 1].to_lowercase();
    some(holder == Holder::Admin || asked.split(',').map(str::trim).any(is_held))
}

/// By id, or by a name as it is written in SQL.
fn relation<'a>(facts: &'a Facts, id_or_name: &str) -> Option<&'a Relation> {
    if let Ok(oid) = id_or_name.parse::<i32>() {
        return facts.listing.numbered(oid).filter(|relation| relation.oid == oid);
    }
    relation_named(facts, &parsed(id_or_name)?)
}

fn index<'a>(facts: &'a Facts, id: &str) -> Option<(&'a Relation, &'a Index)> {
    let oid: i32 = id.parse().ok()?;
    let table = facts.listing.numbered(oid)?;
    Some((table, table.indexes.iter().find(|index| index.oid == oid)?))
}

fn relation_named<'a>(facts: &'a Facts, name: &Name) -> Option<&'a Relation> {
    let mut schemas = facts.settings.query.search_path().schemas_for(name);
    schemas.find_map(|schema| {
        facts.listing.named(&name.table).find(|it| it.name == name.table && it.schema == schema)
    })
}

fn definition(facts: &Facts, view: &Relation) -> Option<Result<String>> {
    // It has the view's columns, so that those over it are restored, and fails with the view's text when it is read.
    let stand_in = || {
        let column = |field: &FieldRef| {
            let kind = type_name(&pg_type(field.data_type()), Some(type_modifier(field.data_type())));
            format!("NULL::{kind} AS {}", identifier(field.name()))
        };
        let columns = Vec::from_iter(facts.listing.columns(view).fields().iter().map(column)).join(", ");
        let failing = |more: &str| {
            format!("SELECT {columns} WHERE ('this view {NOT_DUMPED} {more}' || random()::text)::boolean")
        };
        let written = view.definition.as_deref().unwrap_or_default().replace('\'', "''");
        for_script(&failing(&format!("as: {written} "))).unwrap_or_else(|_| failing(""))
    };
    let text = match view.definition.as_ref()? {
        _ if facts.settings.is_dumping() && !view.is_reprinted => Ok(stand_in()),
        sql => for_script(sql),
    };
    Some(or_in_a_dump(facts, text, stand_in).map(|sql| sql + ";"))
}

/// Earlier builds stored definitions that no script can hold. One role's must not fail the dump of all the rest.
fn or_in_a_dump(facts: &Facts, text: Result<String>, stand_in: impl Fn() -> String) -> Result<String> {
    text.or_else(|error| if facts.settings.is_dumping() { Ok(stand_in()) } else { Err(error) })
}

fn is_visible(facts: &Facts, relation: &Relation) -> bool {
    relation_named(facts, &Name::bare(&relation.name)).is_some_and(|found| found.oid == relation.oid)
}

fn schema<'a>(facts: &'a Facts, id_or_name: &str) -> Option<&'a Namespace> {
    let name = id_or_name.trim_matches('"');
    facts.schemas.iter().find(|schema| schema.name == name || id_or_name.parse() == Ok(schema.oid))
}

/// Those on the search path that exist.
fn searched(facts: &Facts) -> impl Iterator<Item = &Namespace> {
    facts.settings.query.search_path().schemas.iter().filter_map(|name| schema(facts, name))
}

fn type_id(written: &str) -> Option<String> {
    // The parser has no limit on a type's depth.
    const BYTES_MAX: usize = 100;
    let written = Some(written).filter(|written| written.len() <= BYTES_MAX)?;
    let name = written.trim_start_matches("pg_catalog.").to_lowercase();
    let mut types = postgres::type_ids().filter_map(Type::from_oid);
    let listed = types.find(|pg| pg.name() == name || type_name(pg, None) == name).map(|pg| pg.oid());
    let declared = || {
        let name = Parser::new(&PostgreSqlDialect {}).try_with_sql(written).ok()?.parse_data_type().ok()?;
        berth_binder::types::Type::declared(&name).ok().map(|of| of.oid())
    };
    listed.or_else(declared).map(|id| id.to_string())
}

fn format_type(arguments: &[&str]) -> Option<String> {
    let modifier = arguments.get(1).and_then(|modifier| modifier.parse().ok());
    Some(match arguments[0].parse().ok()? {
        0 => "-".into(),
        oid => Type::from_oid(oid).map_or("???".into(), |pg| type_name(&pg, modifier)),
    })
}

/// Of a `bigint` or a `numeric`.
fn pretty_size(bytes: &str) -> String {
    let (number, units) = (bytes.parse::<f64>().unwrap_or(f64::NAN), ["kB", "MB", "GB", "TB", "PB"]);
    if number.abs() < 10_240.0 {
        return format!("{bytes} bytes");
    }
    let mut sizes = (1..).zip(units).map(|(power, unit)| ((number / 1024f64.powi(power)).round(), unit));
    let (size, unit) =
        sizes.find(|(size, unit)| size.abs() < 10_240.0 || *unit == "PB").expect("the last fits");
    format!("{size} {unit}")
}

#[cfg(test)]
mod tests {
    use berth_binder::functions::catalog::{EXPAND_ARRAY, LINES};

    use super::BODIES;

    #[test]
    fn every_function_of_the_catalog_has_a_body() {
        for line in LINES.iter().copied().flatten().filter(|line| line.name != EXPAND_ARRAY) {
            let columns = line.columns.iter().map(|(column, _)| format!("{}.{column}", line.name));
            for name in columns.chain(line.columns.is_empty().then(|| line.name.to_owned())) {
                assert!(BODIES.contains_key(&*name), "{name}");
            }
        }
    }
}

//! The functions that clients call on the catalog. They see few rows, so values pass as text.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, ListBuilder, StringArray, StringBuilder};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Int32Type};
use berth_catalog::{Object, Privileges};
use berth_protocol::coordinators::SignalSession;
use berth_sql::functions::text::quoting::identifier;
use berth_sql::parse::{default_for_dump, for_script, skim};
use berth_sql::values::{pg_type, type_modifier, type_name};
use berth_types::{Code, DATABASE, Name, Result};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use datafusion_pg_catalog::pg_catalog::array_bounds_udf;
use pgwire::api::Type;

use super::access::{Held, Holder};
use super::facts::{
    COMMENT, Effect, FIRST_USER_OID, Facts, Namespace, OWNER, POSTGRES, Relation, SYSTEM_SCHEMAS,
};
use super::indexes::Index;

/// Gets no call if the first argument is NULL. A later NULL is the empty string.
type Body = fn(&Facts, &[&str]) -> Result<Option<String>>;

const TEXT: DataType = DataType::Utf8;
/// Stands for `text[]`, whose items a body joins by [`APART`].
const LIST: DataType = DataType::Null;
const APART: &str = "\0";
const OID: DataType = DataType::Int32;
const BOOLEAN: DataType = DataType::Boolean;

pub(super) const WITH_EFFECTS: [&str; 3] = ["pg_cancel_backend", "pg_terminate_backend", "set_config"];
const NOT_DUMPED: &str = "could not be dumped, and must be defined again";
const EFFECTS_MAX: usize = 10_000;
/// They describe what Berth does not have.
const ALWAYS_NULL: &str = "shobj_description pg_get_partkeydef pg_get_serial_sequence";
/// Those that say what kind of object another id is.
const CATALOG_IDS: [(i32, &str); 12] = [
    (1247, "pg_type"),
    (1249, "pg_attribute"),
    (1255, "pg_proc"),
    (1259, "pg_class"),
    (2602, "pg_amop"),
    (2603, "pg_amproc"),
    (2604, "pg_attrdef"),
    (2606, "pg_constraint"),
    (2615, "pg_namespace"),
    (2618, "pg_rewrite"),
    (2753, "pg_opfamily"),
    (3079, "pg_extension"),
];

/// Names apart by spaces, what they return, how many arguments they need, and the body.
const FUNCTIONS: &[(&str, DataType, usize, Body)] = &[
    ("version", TEXT, 0, |facts, _| some(format!("PostgreSQL {}", facts.settings.get("server_version")?))),
    ("current_database current_catalog", TEXT, 0, |_, _| some(DATABASE)),
    ("current_schemas", LIST, 1, |facts, arguments| {
        let implicit =
            facts.settings.query.search_path().temporary.as_deref().into_iter().chain(["pg_catalog"]);
        let implicit = implicit
            .filter(|name| arguments[0] == "true" && searched(facts).all(|named| named.name != *name));
        some(
            implicit
                .chain(searched(facts).map(|schema| schema.name.as_str()))
                .collect::<Vec<_>>()
                .join(APART),
        )
    }),
    ("current_schema", TEXT, 0, |facts, _| Ok(searched(facts).next().map(|schema| schema.name.clone()))),
    ("pg_cancel_backend", BOOLEAN, 1, |facts, arguments| signal(facts, arguments[0], false)),
    ("pg_terminate_backend", BOOLEAN, 1, |facts, arguments| signal(facts, arguments[0], true)),
    ("set_config", TEXT, 3, |facts, arguments| {
        let (name, value, mut settings) =
            (arguments[0].to_lowercase(), arguments[1].to_owned(), facts.settings.clone());
        let shown = settings.set(&name, &value).and_then(|()| settings.get(&name))?;
        ask_for(facts, Effect::Set { name, value, local: arguments[2] == "true" })?;
        some(shown)
    }),
    // There are no advisory locks to take.
    ("pg_advisory_unlock_all", TEXT, 0, |_, _| some("")),
    ("pg_backend_pid", OID, 0, |facts, _| some(facts.pid)),
    ("pg_my_temp_schema", OID, 0, |facts, _| {
        let own =
            facts.settings.query.search_path().temporary.as_deref().and_then(|name| schema(facts, name));
        some(own.map_or(0, |schema| schema.oid))
    }),
    // Those of other sessions are not listed.
    ("pg_is_other_temp_schema", BOOLEAN, 1, |_, _| some(false)),
    ("obj_description", TEXT, 1, |facts, arguments| {
        let of_schema = || schema(facts, arguments[0])?.comment.clone();
        Ok(match arguments.get(1).copied() {
            None => relation(facts, arguments[0]).map_or_else(of_schema, |found| found.comment.clone()),
            Some("pg_class") => relation(facts, arguments[0]).and_then(|found| found.comment.clone()),
            Some("pg_namespace") => of_schema(),
            Some(_) => None,
        })
    }),
    ("col_description", TEXT, 2, |facts, arguments| {
        let position = arguments[1].parse::<usize>().ok().and_then(|number| number.checked_sub(1));
        let field = relation(facts, arguments[0]).and_then(|found| found.columns.fields().get(position?));
        Ok(field.and_then(|field| field.metadata().get(COMMENT).cloned()))
    }),
    ("current_user session_user current_role user", TEXT, 0, |facts, _| some(&facts.login.name)),
    ("current_setting", TEXT, 1, |facts, arguments| match facts.settings.get(&arguments[0].to_lowercase()) {
        Err(_) if arguments.get(1) == Some(&"true") => Ok(None),
        value => value.map(Some),
    }),
    ("pg_encoding_to_char", TEXT, 1, |_, _| some("UTF8")),
    ("pg_is_in_recovery", BOOLEAN, 0, |_, _| some(false)),
    ("pg_get_userbyid", TEXT, 1, user_name),
    ("has_table_privilege has_any_column_privilege", BOOLEAN, 2, |facts, arguments| {
        has_on_table(facts, arguments, 2)
    }),
    ("has_column_privilege", BOOLEAN, 3, |facts, arguments| has_on_table(facts, arguments, 3)),
    ("has_schema_privilege", BOOLEAN, 2, |facts, arguments| {
        has_privilege(facts, arguments, 2, Code::UndefinedSchema, |_, id_or_name| {
            let Namespace { oid, name, .. } = schema(facts, id_or_name)?;
            Some(SYSTEM_SCHEMAS.iter().all(|(own, _)| own != oid).then(|| Object::Schema(name.clone())))
        })
    }),
    ("has_database_privilege", BOOLEAN, 2, |facts, arguments| {
        has_privilege(facts, arguments, 2, Code::UndefinedObject, |_, _| Some(Some(Object::Database)))
    }),
    ("pg_table_is_visible", BOOLEAN, 1, |facts, arguments| {
        let indexed = || index(facts, arguments[0]).map(|(table, _)| table);
        Ok(relation(facts, arguments[0]).or_else(indexed).map(|found| is_visible(facts, found).to_string()))
    }),
    ("pg_type_is_visible pg_function_is_visible pg_collation_is_visible", BOOLEAN, 1, |_, _| some(true)),
    ("pg_table_size pg_relation_size pg_total_relation_size", DataType::Int64, 1, |facts, arguments| {
        Ok(relation(facts, arguments[0]).map(|found| found.bytes.to_string()))
    }),
    ("pg_get_viewdef", TEXT, 1, |facts, arguments| {
        relation(facts, arguments[0]).and_then(|found| definition(facts, found)).transpose()
    }),
    ("pg_size_pretty", TEXT, 1, |_, arguments| Ok(arguments[0].parse().ok().map(pretty_size))),
    (ALWAYS_NULL, TEXT, 1, |_, _| Ok(None)),
    // The catalog holds a default as SQL already.
    ("pg_get_expr", TEXT, 1, |facts, arguments| {
        let stand_in = || format!("CASE WHEN 'this default {NOT_DUMPED}' IS NULL THEN NULL END");
        or_in_a_dump(facts, default_for_dump(arguments[0]), stand_in).map(Some)
    }),
    ("pg_get_constraintdef", TEXT, 1, |facts, arguments| {
        Ok(index(facts, arguments[0]).and_then(|(_, index)| index.constraint(facts.quote())))
    }),
    ("pg_get_indexdef", TEXT, 1, |facts, arguments| {
        let position = arguments.get(1).and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
        let part = |(table, index): (&Relation, &Index)| match position {
            Some(at) => index.columns.get(at).map_or(String::new(), |(_, name)| facts.quote()(name)),
            None => facts.definition_of(table, index),
        };
        Ok(index(facts, arguments[0]).map(part))
    }),
    ("acldefault", TEXT, 2, |facts, arguments| {
        let (owner, rights) = (
            identifier(&user_name(facts, &arguments[1..])?.unwrap_or_default()),
            match arguments[0] {
                "r" => "arwdDxt",
                "n" => "UC",
                _ => "U",
            },
        );
        let item = format!("{owner}={rights}/{owner}");
        some(match item.contains('"') {
            true => format!("{{\"{}\"}}", item.replace('\\', r"\\").replace('"', "\\\"")),
            false => format!("{{{item}}}"),
        })
    }),
    ("pg_stat_get_numscans", DataType::Int64, 1, |_, _| some(0)),
    ("parse_ident", LIST, 1, |_, arguments| {
        some(Vec::from_iter(skim::lexemes(arguments[0]).filter_map(|(lexeme, _)| lexeme.name())).join(APART))
    }),
    ("to_regclass", OID, 1, |facts, arguments| {
        let own = CATALOG_IDS
            .iter()
            .find(|(_, name)| *name == arguments[0].trim_start_matches("pg_catalog."))
            .map(|(oid, _)| *oid);
        Ok(own.or_else(|| Some(relation(facts, arguments[0])?.oid)).map(|oid| oid.to_string()))
    }),
    ("regclassout", TEXT, 1, |facts, arguments| {
        some(match relation(facts, arguments[0]) {
            Some(found) if is_visible(facts, found) => identifier(&found.name),
            Some(found) => format!("{}.{}", identifier(&found.schema), identifier(&found.name)),
            None => arguments[0].to_owned(),
        })
    }),
    ("to_regnamespace", OID, 1, |facts, arguments| {
        Ok(schema(facts, arguments[0]).map(|found| found.oid.to_string()))
    }),
    ("regnamespaceout", TEXT, 1, |facts, arguments| {
        some(schema(facts, arguments[0]).map_or(arguments[0], |found| &found.name))
    }),
    ("to_regtype", OID, 1, |_, arguments| Ok(type_named(arguments[0]).map(|pg| pg.oid().to_string()))),
    ("format_type regtypeout", TEXT, 1, |_, arguments| Ok(format_type(arguments))),
    // The catalog holds the names of functions, where PostgreSQL has their ids.
    ("to_regproc regprocout", TEXT, 1, |_, arguments| some(arguments[0].trim_start_matches("pg_catalog."))),
];

pub fn exists(word: &str) -> bool {
    static NAMES: LazyLock<Vec<&str>> =
        LazyLock::new(|| FUNCTIONS.iter().flat_map(|(names, ..)| names.split(' ')).collect());
    NAMES.iter().any(|name| name.eq_ignore_ascii_case(word))
}

pub fn all(facts: &Arc<Facts>) -> impl Iterator<Item = ScalarUDF> {
    let own = FUNCTIONS.iter().flat_map(move |(names, returns, least, body)| {
        names.split(' ').map(move |name| {
            let arities = (*least..=4)
                .map(|count| if count == 0 { TypeSignature::Nullary } else { TypeSignature::Any(count) });
            let signature = Signature::one_of(
                arities.collect(),
                if WITH_EFFECTS.contains(&name) { Volatility::Volatile } else { Volatility::Stable },
            );
            ScalarUDF::from(Function { name, signature, returns, body: *body, facts: facts.clone() })
        })
    });
    own.chain([array_bounds_udf::create_array_lower_udf(), array_bounds_udf::create_array_upper_udf()])
}

fn some(value: impl ToString) -> Result<Option<String>> {
    Ok(Some(value.to_string()))
}

fn signal(facts: &Facts, pid: &str, terminates: bool) -> Result<Option<String>> {
    let Some(session) = facts.sessions.iter().find(|session| pid.parse() == Ok(session.pid)) else {
        return some(false);
    };
    ask_for(facts, Effect::Signal(SignalSession { pid: session.pid, terminates }))?;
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

fn has_on_table(facts: &Facts, arguments: &[&str], count: usize) -> Result<Option<String>> {
    has_privilege(facts, arguments, count, Code::UndefinedTable, |held, id_or_name| {
        // PostgreSQL's own catalog is not listed.
        let is_of_catalog = ["pg_", "information_schema."].iter().any(|start| id_or_name.starts_with(start));
        let table = relation(facts, id_or_name).map(|table| held.table(&table.schema, &table.name));
        table.or(is_of_catalog.then_some(None))
    })
}

/// Whether a role has any of those in the last argument. It is the session's, unless one is named before the `count`
/// arguments that start with the object.
fn has_privilege(
    facts: &Facts,
    arguments: &[&str],
    count: usize,
    missing: Code,
    find: impl Fn(&Held, &str) -> Option<Option<Object>>,
) -> Result<Option<String>> {
    let held =
        facts.held.as_ref().ok_or_else(|| Code::Unsupported.error("spell the function's name plainly"))?;
    if arguments.contains(&"") {
        return Ok(None);
    }
    let (named, arguments) = arguments.split_at(arguments.len() - count);
    let given = named.first().copied().unwrap_or(&facts.login.name);
    let role = held.holder(given).map_or_else(|| name_of_role(facts, given).unwrap_or(given), |_| given);
    let is_own = role == &*facts.login.name;
    let holder = held
        .holder(role)
        .or((role == OWNER.1).then_some(Holder::Admin))
        .ok_or_else(|| Code::UndefinedObject.error(format!("role \"{role}\" does not exist")))?;
    let granted = match find(held, arguments[0]) {
        Some(object) => held.by(holder, object.as_ref()),
        // PostgreSQL's own catalog is not listed.
        None if holder == Holder::Admin || is_own && holder == Holder::Reader => held.by(holder, None),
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
        return facts.relations.iter().find(|relation| relation.oid == oid);
    }
    let parts = skim::lexemes(id_or_name).filter_map(|(lexeme, _)| Some(lexeme.name()?.into_owned()));
    relation_named(facts, &Name::of_parts(parts.collect()).ok()?)
}

fn index<'a>(facts: &'a Facts, id: &str) -> Option<(&'a Relation, &'a Index)> {
    let oid: i32 = id.parse().ok()?;
    facts.indexes().find(|(_, index)| index.oid == oid)
}

fn relation_named<'a>(facts: &'a Facts, name: &Name) -> Option<&'a Relation> {
    let mut schemas = facts.settings.query.search_path().schemas_for(name);
    schemas.find_map(|schema| facts.relations.iter().find(|it| it.name == name.table && it.schema == schema))
}

fn definition(facts: &Facts, view: &Relation) -> Option<Result<String>> {
    // It has the view's columns, so that those over it are restored, and fails when it is read.
    let stand_in = || {
        let column = |field: &FieldRef| {
            let kind = type_name(&pg_type(field.data_type()), Some(type_modifier(field.data_type())));
            format!("NULL::{kind} AS {}", identifier(field.name()))
        };
        let columns = Vec::from_iter(view.columns.fields().iter().map(column)).join(", ");
        format!("SELECT {columns} WHERE ('this view {NOT_DUMPED} ' || random()::text)::boolean")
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

fn type_named(id_or_name: &str) -> Option<Type> {
    let name = id_or_name.trim_start_matches("pg_catalog.").to_lowercase();
    let oids =
        POSTGRES.pg_type.data().iter().flat_map(|rows| rows["oid"].as_primitive::<Int32Type>().values());
    let mut types = oids.filter_map(|oid| Type::from_oid(*oid as u32));
    types.find(|pg| pg.name() == name || name.parse() == Ok(pg.oid()) || type_name(pg, None) == name)
}

fn format_type(arguments: &[&str]) -> Option<String> {
    let modifier = arguments.get(1).and_then(|modifier| modifier.parse().ok());
    Some(match arguments[0].parse().ok()? {
        0 => "-".into(),
        oid => Type::from_oid(oid).map_or("???".into(), |pg| type_name(&pg, modifier)),
    })
}

fn pretty_size(bytes: u64) -> String {
    let units = (0..).step_by(10).zip(["bytes", "kB", "MB", "GB", "TB"]);
    let (shift, unit) = units.into_iter().find(|(shift, _)| bytes >> shift < 10_240).unwrap_or((50, "PB"));
    format!("{:.0} {unit}", bytes as f64 / (1u64 << shift) as f64)
}

struct Function {
    name: &'static str,
    signature: Signature,
    returns: &'static DataType,
    body: Body,
    facts: Arc<Facts>,
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::error::Result<DataType> {
        Ok(if *self.returns == LIST { DataType::new_list(TEXT, true) } else { self.returns.clone() })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion::error::Result<ColumnarValue> {
        let as_text = |argument: &ColumnarValue| Ok(cast(&argument.to_array(call.number_rows)?, &TEXT)?);
        let columns = call.args.iter().map(as_text).collect::<datafusion::error::Result<Vec<ArrayRef>>>()?;
        let values = (0..call.number_rows).map(|row| {
            if columns.first().is_some_and(|first| first.is_null(row)) {
                return Ok(None);
            }
            let texts = columns.iter().map(|column| column.as_string::<i32>());
            let arguments = texts.map(|text| if text.is_null(row) { "" } else { text.value(row) });
            (self.body)(&self.facts, &arguments.collect::<Vec<_>>())
        });
        let values = values
            .collect::<Result<StringArray>>()
            .map_err(|error| DataFusionError::External(error.into()))?;
        if *self.returns == LIST {
            let mut lists = ListBuilder::new(StringBuilder::new());
            lists.extend(values.iter().map(|items| Some(items?.split_terminator(APART).map(Some))));
            return Ok(ColumnarValue::Array(Arc::new(lists.finish())));
        }
        Ok(cast(&values, self.returns)?.into())
    }
}

// Within one query, the name says which function it is.
impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        self.name == other.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

//! Holds each line of the table of functions to PostgreSQL's catalog, to its own lowering, and to the manual.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use arrow::datatypes::{DataType, Field, Schema};
use berth_binder::functions::{FAMILIES, Function, Lowering, Slot, Value, lower_call, lower_set};
use berth_binder::types::{Base, Type};
use berth_sql::literals::Zone;
use berth_sql::reference::is_operator;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{ExprSchemable, Volatility, ident};

/// Made by `scripts/list-postgres-signatures.sql`.
const POSTGRES: &str = include_str!("signatures.txt");
/// PostgreSQL's grammar has them, or they are the functions behind its operators, which that list leaves out.
const UNLISTED: &str =
    "current_date current_time current_timestamp localtime localtimestamp jsonb_concat jsonb_contains
    jsonb_delete jsonb_exists jsonb_exists_all jsonb_exists_any array_cat starts_with";

/// The system's functions are left out, since the frontend gives their values.
fn lines() -> impl Iterator<Item = &'static Function> {
    let families = FAMILIES.iter().filter(|(heading, _)| *heading != "System information");
    families.flat_map(|(_, lines)| lines.iter().copied().flatten())
}

fn slot_name(slot: &Slot) -> String {
    match slot {
        Slot::Is(of) => of.pg().name().to_owned(),
        polymorphic => format!("{polymorphic:?}").to_lowercase(),
    }
}

fn call(function: &Function) -> String {
    let arguments = Vec::from_iter(function.arguments.iter().map(slot_name)).join(", ");
    format!("{}({arguments}{})", function.name, if function.is_variadic { "..." } else { "" })
}

fn signature(function: &Function) -> String {
    let volatility = match function.volatility {
        Volatility::Immutable => 'i',
        Volatility::Stable => 's',
        Volatility::Volatile => 'v',
    };
    format!("{} {} {volatility}", call(function), slot_name(&function.result))
}

/// One line stands for both of `array_agg`'s overloads.
fn postgres() -> BTreeSet<String> {
    let merged = POSTGRES.replace("array_agg(anyarray)", "array_agg(anyelement)");
    merged.replace("array_agg(anynonarray)", "array_agg(anyelement)").lines().map(String::from).collect()
}

#[test]
fn a_line_has_postgres_s_types_unless_it_is_an_extension() {
    let (postgres, mut calls) = (postgres(), BTreeSet::new());
    let is_wrong = |line: &&Function| match line.is_extension {
        true => postgres.iter().any(|known| known.starts_with(&call(line))),
        false => {
            !postgres.contains(&signature(line)) && !UNLISTED.split_whitespace().any(|name| name == line.name)
        }
    };
    assert_eq!(Vec::from_iter(lines().filter(is_wrong).map(signature)), [""; 0]);
    assert_eq!(
        Vec::from_iter(lines().map(call).filter(|call| !calls.insert(call.clone()))),
        [""; 0],
        "twice"
    );
}

#[test]
fn no_overload_is_left_out_that_another_could_be_chosen_for() {
    let own = Vec::from_iter(lines().filter(|line| !line.is_extension));
    let (names, signatures): (BTreeSet<_>, BTreeSet<_>) =
        own.iter().map(|line| (line.name, signature(line))).unzip();
    // The ranks of a row that is not there take WITHIN GROUP, so no other call can mean them.
    let is_rank = |known: &str| {
        ["rank(any", "dense_rank(any", "percent_rank(any", "cume_dist(any"]
            .iter()
            .any(|it| known.starts_with(it))
    };
    let is_left_out = |known: &String| {
        names.contains(known.split('(').next().unwrap()) && !signatures.contains(known) && !is_rank(known)
    };
    assert_eq!(Vec::from_iter(postgres().into_iter().filter(is_left_out)), [""; 0]);
}

/// With `element` in its polymorphic slots.
fn type_in(slot: &Slot, element: Type) -> Type {
    match slot {
        Slot::Is(of) => *of,
        Slot::AnyArray | Slot::AnyCompatibleArray => element.array(),
        _ => element,
    }
}

/// Each result, with the type that the line gives it. The first `constants` arguments are constants, and the rest columns.
fn lowered(
    line: &'static Function,
    element: Type,
    constants: usize,
) -> Result<(DFSchema, Vec<(Value, Type)>)> {
    let mut types = Vec::from_iter(line.arguments.iter().map(|slot| type_in(slot, element)));
    types.extend(types.last().copied().filter(|_| line.is_variadic));
    let fields = types.iter().enumerate().map(|(at, of)| Field::new(format!("c{at}"), of.form(), true));
    let schema = DFSchema::try_from(Schema::new(Vec::from_iter(fields)))?;
    let argument = |(at, of): (usize, &Type)| match (at < constants, *of) {
        (true, Type::TEXT) => Value::text(if line.name == "to_number" { "99" } else { "epoch" }),
        (true, of) if of == Type::FLOAT8.array() => Value::constant(
            ScalarValue::List(ScalarValue::new_list_nullable(&[0.5.into()], &DataType::Float64)),
            of,
        ),
        (_, of) => Value::new(ident(format!("c{at}")), of),
    };
    let (arguments, result, zone) =
        (types.iter().enumerate().map(argument).collect(), type_in(&line.result, element), Zone::default());
    let Lowering::Set(_) = line.lowering else {
        return Ok((schema, vec![(lower_call(line, arguments, result, None, &zone)?, result)]));
    };
    let columns = line
        .columns_for(types.first().copied())
        .into_iter()
        .map(|(_, of)| of)
        .chain([result])
        .map(Type::array);
    Ok((schema, lower_set(line, arguments, result, &zone)?.into_iter().zip(columns).collect()))
}

fn check_form(line: &'static Function, element: Type) -> Result<Option<String>> {
    // Some take only a constant for a unit or a template.
    let (schema, results) = lowered(line, element, 0).or_else(|_| lowered(line, element, usize::MAX))?;
    for (value, of) in results {
        let form = value.expr.get_type(&schema)?;
        let is_of_type = match of.base {
            Base::Numeric => Type::of_form(&form).is(of),
            Base::Record => matches!(form, DataType::Struct(_)),
            _ => form.equals_datatype(&of.form()),
        };
        if !is_of_type || !form.equals_datatype(&value.form) {
            return Ok(Some(format!("gives {form}, and claims {}", value.form)));
        }
    }
    Ok(None)
}

#[test]
fn a_lowering_gives_the_form_of_its_line_s_type() {
    let mut faults = Vec::new();
    for line in lines().filter(|line| !matches!(line.lowering, Lowering::Missing)) {
        let is_polymorphic = line.arguments.iter().any(|slot| !matches!(slot, Slot::Is(_)));
        let elements = [Type::INT4, Type::TEXT, Type::BPCHAR, Type::NUMERIC, Type::TIMESTAMPTZ, Type::UUID];
        for element in &elements[..if is_polymorphic { elements.len() } else { 1 }] {
            let fault = check_form(line, *element).unwrap_or_else(|error| Some(error.strip_backtrace()));
            faults.extend(fault.map(|fault| format!("{} of {element}: {fault}", call(line))));
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

fn in_words(slot: &Slot) -> String {
    match slot {
        Slot::Is(of) if of.is_array() => format!("{}[]", in_words(&Slot::Is(of.item()))),
        Slot::Is(of @ (Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::BPCHAR | Type::FLOAT8)) => {
            of.pg().name().to_owned()
        }
        Slot::Is(of) => of.to_string(),
        Slot::Any => "any".to_owned(),
        Slot::AnyArray | Slot::AnyCompatibleArray => "T[]".to_owned(),
        _ => "T".to_owned(),
    }
}

fn manual() -> String {
    let mut page = "# Functions and operators\n\n\
        Each means what it does in [PostgreSQL 15](https://www.postgresql.org/docs/15/functions.html), and [SQL](sql.md) has the differences.\n\
        One of PostgreSQL's that is not here fails with `0A000`. PostgreSQL lacks those with a †, nearly all of which are\n\
        [DataFusion's](https://datafusion.apache.org/user-guide/sql/). `T` is any type. An argument is cast as in PostgreSQL, so a function of `text` also takes a `varchar`.\n\
        DataFusion's `flatten` and `named_struct` are here too, as are `first_value`, `last_value` and `nth_value` as aggregates with an `ORDER BY`.\n\n\
        <!-- Made from the table in crates/binder/src/functions: UPDATE_FUNCTIONS=1 cargo test --release -p berth-binder --test table -->\n"
        .to_owned();
    for (heading, lines) in FAMILIES {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for line in lines.iter().copied().flatten().filter(|line| !matches!(line.lowering, Lowering::Missing))
        {
            let arguments = Vec::from_iter(line.arguments.iter().map(in_words)).join(", ");
            let (more, mark) =
                (if line.is_variadic { ", ..." } else { "" }, if line.is_extension { " †" } else { "" });
            let rows = if matches!(line.lowering, Lowering::Set(_)) { "rows of " } else { "" };
            let overload = format!("({arguments}{more}) → {rows}{}{mark}", in_words(&line.result));
            by_name.entry((!is_operator(line.name), line.name)).or_default().push(overload);
        }
        // Names that take the same, as the comparisons do, share a row.
        let mut rows = Vec::<(String, &Vec<String>)>::new();
        for ((is_function, name), overloads) in &by_name {
            let name = format!("`{}`", name.replace('|', "\\|"));
            match rows.iter_mut().find(|(_, same)| !is_function && *same == overloads) {
                Some((names, _)) => write!(names, " {name}").unwrap(),
                None => rows.push((name, overloads)),
            }
        }
        write!(page, "\n## {heading}\n\n| Name | Takes and gives |\n|---|---|\n").unwrap();
        rows.iter()
            .for_each(|(names, overloads)| writeln!(page, "| {names} | {} |", overloads.join("; ")).unwrap());
    }
    page
}

#[test]
fn the_manual_lists_every_line() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/functions.md");
    if std::env::var_os("UPDATE_FUNCTIONS").is_some() {
        std::fs::write(path, manual()).unwrap();
    }
    assert!(std::fs::read_to_string(path).unwrap() == manual(), "run this with UPDATE_FUNCTIONS=1");
}

//! CREATE TABLE.

use berth_binder::parse::skim::{self, Lexeme};
use berth_binder::types::{Base, Type, TypeModifier};
use berth_types::{Code, Column, ColumnType, Name, Result, TEMPORARY};
use berth_writer::TableSpec;
use datafusion::sql::sqlparser::ast::DataType;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::Statement;
use super::change::is_label;
use super::query::{query, split_data_clause};
use super::reader::{Reader, boolean, unsupported};

/// From after `CREATE [TEMPORARY] TABLE`.
pub fn table(reader: &mut Reader, is_temporary: bool) -> Result<Statement> {
    let if_not_exists = reader.eat("if not exists");
    let Name { schema, table: name } = new_name(reader, is_temporary)?;
    let mut spec = TableSpec { name, schema, ..TableSpec::default() };
    let has_only_names = reader.sees_list_of_names();
    match has_only_names {
        true => {
            spec.columns = reader.optional_list(|reader| Ok(Column::new(reader.name()?, ColumnType::Text)))?
        }
        false => {
            let unique = reader.optional_list(|reader| element(reader, &mut spec))?;
            match (&Vec::from_iter(unique.into_iter().flatten())[..], &spec.primary_key[..]) {
                ([], _) => {}
                // It asks for nothing else than a primary key does.
                ([column], []) if !column.nullable => spec.primary_key.push(column.name.clone()),
                _ => {
                    return Err(unsupported(
                        "UNIQUE, but on one NOT NULL column of a table without a primary key,",
                    ));
                }
            }
        }
    }
    if reader.eat("with") {
        reader.optional_list(|reader| option(reader, &mut spec))?;
    }
    if is_temporary {
        reader.eat("on commit preserve rows");
    }
    let (mut rows_from, mut has_data) = (None, true);
    if spec.columns.is_empty() || has_only_names {
        reader.expect("as")?;
        let rows;
        (rows, has_data) = split_data_clause(reader.rest()?);
        rows_from = Some(match has_data {
            true => query(rows)?,
            false => query(&format!("SELECT * FROM ({rows}) AS shape LIMIT 0"))?,
        });
    }
    Ok(Statement::CreateTable { spec: Box::new(spec), if_not_exists, rows_from, has_data })
}

/// `SELECT ... INTO [TEMPORARY] [TABLE] name ...`, as the CREATE TABLE AS that it is. `None` for a query without INTO.
pub fn select_into(sql: &str) -> Option<Result<Statement>> {
    const CLAUSES: &str =
        "from where group having window union intersect except order limit offset fetch for";
    let (mut lexemes, mut depth, mut before) = (skim::lexemes(sql), 0, None);
    // The first SELECT may be in parentheses.
    let own = skim::lexemes(sql).take_while(|(lexeme, _)| *lexeme == Lexeme::Symbol(b'(')).count() as i64;
    let mut is_past_it = false;
    let (_, into) = lexemes.find(|(lexeme, _)| {
        depth += i64::from(*lexeme == Lexeme::Symbol(b'(')) - i64::from(*lexeme == Lexeme::Symbol(b')'));
        let is_own = !before.replace(*lexeme).is_some_and(is_label) && depth <= own;
        is_past_it |= is_own && ["union", "intersect", "except"].iter().any(|word| lexeme.is_word(word));
        is_own && lexeme.is_word("into")
    })?;
    if is_past_it || depth < own {
        return Some(Err(
            Code::Syntax.error("INTO is only allowed on first SELECT of UNION/INTERSECT/EXCEPT")
        ));
    }
    let clause = lexemes.find(|(lexeme, _)| {
        *lexeme == Lexeme::Symbol(b')') || CLAUSES.split(' ').any(|word| lexeme.is_word(word))
    });
    let end = clause.map_or(sql.len(), |(_, place)| place.start);
    let statement = || {
        let target = &sql[into.end..end];
        let (mut reader, mut is_temporary) = (Reader::new(target)?, false);
        // Alone, `temp` is the table's name.
        if skim::lexemes(target).nth(1).is_some_and(|(second, _)| second.name().is_some()) {
            reader.eat_any(&["global", "local"]);
            is_temporary = reader.eat_any(&["temporary", "temp"]);
            reader.eat("unlogged");
            reader.eat("table");
        }
        let Name { schema, table: name } = new_name(&mut reader, is_temporary)?;
        if !reader.at_end() {
            return Err(reader.expected("FROM"));
        }
        let spec = Box::new(TableSpec { name, schema, ..TableSpec::default() });
        let rows_from = Some(query(&format!("{} {}", &sql[..into.start], &sql[end..]))?);
        Ok(Statement::CreateTable { spec, if_not_exists: false, rows_from, has_data: true })
    };
    Some(statement())
}

pub fn new_name(reader: &mut Reader, is_temporary: bool) -> Result<Name> {
    let mut name = reader.table_name()?;
    if is_temporary && name.schema.get_or_insert_with(|| TEMPORARY.to_owned()) != TEMPORARY {
        return Err(Code::InvalidDefinition.error("cannot create temporary relation in non-temporary schema"));
    }
    Ok(name)
}

/// A column, or the primary key. Gives the column if it is UNIQUE.
fn element(reader: &mut Reader, spec: &mut TableSpec) -> Result<Option<Column>> {
    if let Some(Key::Primary(name)) = primary_key(reader)? {
        spec.key_name = name;
        let names = reader.optional_list(Reader::name)?;
        return if names.is_empty() {
            Err(reader.expected("column names"))
        } else {
            set_primary_key(spec, names).map(|()| None)
        };
    }
    let (column, key) = column(reader)?;
    if let Some(Key::Primary(name)) = &key {
        spec.key_name.clone_from(name);
        set_primary_key(spec, vec![column.name.clone()])?;
    }
    spec.columns.push(column.clone());
    Ok((key == Some(Key::Unique)).then_some(column))
}

#[derive(PartialEq, Eq)]
pub enum Key {
    /// With its constraint's name.
    Primary(Option<String>),
    Unique,
}

pub fn column(reader: &mut Reader) -> Result<(Column, Option<Key>)> {
    refuse_constraint(reader)?;
    let (mut column, mut key) = (typed_column(reader.name()?, reader)?, None);
    loop {
        if reader.eat("not null") {
            column.nullable = false;
        } else if column.default.is_none() && reader.eat("default") {
            column.default = Some(default(reader)?);
        } else if let primary @ Some(_) = primary_key(reader)? {
            key = primary;
        } else if reader.eat("unique") {
            key = key.or(Some(Key::Unique));
        } else if !reader.eat("null") {
            return refuse_constraint(reader).map(|()| (column, key));
        }
    }
}

/// It skips the name of any other constraint.
fn primary_key(reader: &mut Reader) -> Result<Option<Key>> {
    let name = reader.eat("constraint").then(|| reader.name()).transpose()?;
    Ok(reader.eat("primary key").then_some(Key::Primary(name)))
}

fn set_primary_key(spec: &mut TableSpec, names: Vec<String>) -> Result<()> {
    match std::mem::replace(&mut spec.primary_key, names).is_empty() {
        true => Ok(()),
        false => Err(Code::InvalidDefinition
            .error(format!("multiple primary keys for table \"{}\" are not allowed", spec.name))),
    }
}

/// What follows DEFAULT. The session has it parsed, and computes it.
pub fn default(reader: &mut Reader) -> Result<String> {
    /// The catalog holds it, and sends it with each plan.
    const BYTES_MAX: usize = 8 << 10;
    let text =
        reader.expression(&["not", "null", "primary", "unique", "check", "references", "constraint"])?;
    if text.len() > BYTES_MAX {
        return Err(unsupported("a DEFAULT of over 8 KiB"));
    }
    Ok(text.to_owned())
}

fn refuse_constraint(reader: &Reader) -> Result<()> {
    let constraints = ["foreign key", "unique", "check", "references", "collate", "like"];
    match constraints.into_iter().find(|words| reader.sees(words)) {
        Some(words) => Err(Code::Unsupported.error(format!(
            "{} is not supported: a column has a type, and may have a DEFAULT and be NOT NULL or the PRIMARY KEY",
            words.to_uppercase()
        ))),
        None => Ok(()),
    }
}

/// Reads the column's type.
pub fn typed_column(name: String, reader: &mut Reader) -> Result<Column> {
    let declared = reader.data_type()?;
    let unfit = || {
        Code::Unsupported.error(format!(
            "the column type {declared} is not supported: use BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE PRECISION, \
             NUMERIC, DECIMAL(p,s), TEXT, DATE, TIMESTAMP or TIMESTAMPTZ, an array of one of those, \
             or TIME, INTERVAL, BYTEA, UUID, JSON or JSONB"
        ))
    };
    let is_lacking =
        |error: &berth_types::Error| matches!(error.code, Code::Unsupported | Code::UndefinedObject);
    let of = Type::declared(&declared).map_err(|error| if is_lacking(&error) { unfit() } else { error })?;
    let of = if reader.eat("array") { of.array() } else { of };
    // A column that would lose some of its type's meaning is refused.
    let is_whole = |column: &Column| match of.base {
        Base::Time | Base::Timestamp | Base::Timestamptz | Base::Interval
            if of.modifier == Some(TypeModifier::Places(6)) =>
        {
            true
        }
        Base::Varchar => true,
        _ => Type::of_column(column) == of,
    };
    let has_fields = matches!(declared, DataType::Interval { fields: Some(_), .. });
    of.column(&name).filter(|column| is_whole(column) && !has_fields).ok_or_else(unfit)
}

fn option(reader: &mut Reader, spec: &mut TableSpec) -> Result<()> {
    let name = reader.name()?;
    let value = if reader.eat_token(Token::Eq) { reader.value()? } else { "true".to_owned() };
    set_option(spec, &name, value)
}

/// `spec` has its columns.
pub fn set_option(spec: &mut TableSpec, name: &str, value: String) -> Result<()> {
    let count = || {
        let invalid =
            |_| Code::InvalidDefinition.error(format!("{name} must be a positive number, not {value}"));
        value.parse().map_err(invalid)
    };
    match name {
        "bucket_by" => spec.bucket_by = columns(&value, &spec.columns)?,
        // As `reloptions` has it, and so the dumps of earlier builds.
        "primary_key" => set_primary_key(spec, columns(&value, &spec.columns)?)?,
        "sort_by" => spec.sort_by = columns(&value, &spec.columns)?,
        "partition_by" => match <[String; 1]>::try_from(columns(&value, &spec.columns)?) {
            Ok([column]) => spec.partition_by = Some(column),
            Err(_) => return Err(Code::InvalidDefinition.error("partition_by names one column")),
        },
        "partition_interval" => spec.partition_interval = Some(value.parse()?),
        "retention" => spec.retention = Some(value.parse()?),
        "version_by" => match <[String; 1]>::try_from(columns(&value, &spec.columns)?) {
            Ok([column]) => spec.version_by = Some(column),
            Err(_) => return Err(Code::InvalidDefinition.error("version_by must name one column")),
        },
        "buckets" => spec.buckets = Some(count()?),
        "replicas" => spec.replicas = Some(count()?),
        "colocate_with" => spec.colocate_with = Some(value),
        // Lets every worker join the table without an exchange; that gain was not measured by itself. Off,
        // since each keeps a copy, and all commits compete for one bucket. Turn it on for small tables that
        // seldom change. See journal/competing-commits.md.
        "replicated" => spec.replicated = boolean(name, &value)?,
        _ => {
            return Err(Code::InvalidDefinition.error(format!(
                "unknown table option {name}: there are bucket_by, buckets, replicas, colocate_with, sort_by, \
                 partition_by, partition_interval, retention, version_by and replicated"
            )));
        }
    }
    Ok(())
}

/// Names apart by commas. One that is spelt exactly like a column needs no quotes.
fn columns(list: &str, declared: &[Column]) -> Result<Vec<String>> {
    let exact: Vec<String> = list.split(',').map(|name| name.trim().to_owned()).collect();
    if exact.iter().all(|name| declared.iter().any(|column| column.name == *name)) {
        return Ok(exact);
    }
    let mut reader = Reader::new(list)?;
    let names = reader.list(Reader::name)?;
    reader.check_length()?;
    if reader.at_end() { Ok(names) } else { Err(reader.expected("column names apart by commas")) }
}

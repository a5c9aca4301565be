//! The names inside an expression.

use std::ops::ControlFlow;

use berth_types::{Code, Error, Name, Result, TEMPORARY};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, DataType, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Ident, ObjectName, ObjectNamePart, Query, TypedString, Value, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::scope::{Column, Origin, Relation, Resolver, exact, only, unsupported};
use crate::ast::{call, cast, folded, plain_arguments, text};
use crate::reference::has_type;
use crate::suffix::NAME_SUFFIX;
use crate::typing::array_operators::keep_quoted_item;
use crate::walk::{WalkMut, each_expression_mut};

/// Words that PostgreSQL reads as values, and the parser as columns.
const VALUE_WORDS: [&str; 4] = ["current_catalog", "current_role", "current_schema", "default"];
const SYSTEM_COLUMNS: [&str; 6] = ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

pub fn is_value_word(word: &Ident) -> bool {
    word.quote_style.is_none() && VALUE_WORDS.contains(&&*folded(word))
}

impl Resolver<'_> {
    /// A bare name that no input has may be one of `outputs`.
    pub fn expressions(&mut self, tree: &mut impl VisitMut, outputs: &[Column]) -> Result<()> {
        tree.walk_mut(&mut Names { resolver: self, outputs, open_queries: 0 })
            .break_value()
            .map_or(Ok(()), Err)
    }

    /// The columns of `name.*`.
    pub fn all_of(&self, name: &ObjectName) -> Result<Vec<Column>> {
        let name = Name::of_parts(name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect())?;
        let found = match &name.schema {
            Some(schema) => self.table_in(schema, &name.table),
            None => self.relation(&name.table)?,
        };
        let (relation, depth) = found.ok_or_else(|| no_relation(&name.to_string()))?;
        let seen = |column: &Column| Column { name: column.name.clone(), value: value_of(column, depth) };
        Ok(relation.columns.iter().map(seen).collect())
    }

    /// With how many scopes out it is.
    fn relation(&self, name: &str) -> Result<Option<(&Relation, usize)>> {
        for (scope, depth) in self.scopes.iter().rev().zip(0..) {
            if let Some(relation) = scope.relation(name)? {
                return Ok(Some((relation, depth)));
            }
        }
        Ok(None)
    }

    /// The same for `schema.name`, which can only be a table or a view that has no alias.
    fn table_in(&self, schema: &str, name: &str) -> Option<(&Relation, usize)> {
        let mut namesakes = Vec::new();
        for (scope, depth) in self.scopes.iter().rev().zip(0..) {
            let named = scope.relations.iter().filter(|relation| relation.name == name);
            namesakes
                .extend(named.filter_map(|relation| Some((relation.origin.as_ref()?, (relation, depth)))));
        }
        let is_in_schema = |origin: &Origin| match &origin.table {
            // A view's names were found when it was made, and its tables may have been moved since.
            _ if self.is_view || !self.open_views.is_empty() => origin.written_schema.is_none(),
            Some(table) => table.schema_name() == schema || schema == TEMPORARY && table.is_temporary(),
            None => false,
        };
        let written_so =
            namesakes.iter().find(|(origin, _)| origin.written_schema.as_deref() == Some(schema));
        let (meant, _) = written_so.or_else(|| namesakes.iter().find(|(origin, _)| is_in_schema(origin)))?;
        namesakes.iter().find(|(origin, _)| origin.is_same(meant)).map(|(_, found)| *found)
    }

    fn column(&self, name: &str) -> Result<Option<Expr>> {
        for (scope, depth) in self.scopes.iter().rev().zip(0..) {
            if let Some(column) = only(&scope.columns, name)? {
                return Ok(Some(value_of(column, depth)));
            }
        }
        Ok(None)
    }

    fn bare(&self, word: &Ident, outputs: &[Column]) -> Result<Expr> {
        let name = folded(word);
        if is_value_word(word) {
            let refusal = || Err(unsupported(format!("{} in this place", name.to_uppercase())));
            return self.session.and_then(|session| session.of(&name, &[])).unwrap_or_else(refusal);
        }
        match self.column(&name)? {
            Some(value) => Ok(value),
            None if let Some((Relation { is_scalar: true, columns, .. }, depth)) =
                self.relation(&name)? =>
            {
                Ok(value_of(&columns[0], depth))
            }
            None if self.relation(&name)?.is_some() => {
                Err(unsupported(format!("the whole row \"{name}\" as a value; name its columns")))
            }
            None => only(outputs, &name)?.map(|output| output.value.clone()).ok_or_else(|| no_column(&name)),
        }
    }

    /// `[[database.]schema.]relation.column`, or the fields of a column that is a struct.
    fn qualified(&self, words: &[Ident]) -> Result<Expr> {
        let names: Vec<String> = words.iter().map(folded).collect();
        let names: Vec<&str> = names.iter().map(String::as_str).collect();
        let column_of = |(relation, depth): (&Relation, usize), name: &str| {
            let column = only(&relation.columns, name)?.ok_or_else(|| no_column(&names.join(".")))?;
            Ok(value_of(column, depth))
        };
        if let [schema, table, column] | [_, schema, table, column] = names[..]
            && let Some(found) = self.table_in(schema, table)
        {
            return column_of(found, column);
        }
        let (value, fields) = match self.relation(names[0])? {
            Some(found) => (column_of(found, names[1])?, &names[2..]),
            None => {
                let missing = || no_relation(&names[..names.len() - 1].join("."));
                (self.column(names[0])?.ok_or_else(missing)?, &names[1..])
            }
        };
        let access_chain: Vec<_> = fields.iter().map(|field| AccessExpr::Dot(text(*field))).collect();
        Ok(if fields.is_empty() {
            value
        } else {
            Expr::CompoundFieldAccess { root: value.into(), access_chain }
        })
    }
}

/// The binder takes an outer `port.code` for a field of a nearer column `port`. It tries no such thing if a
/// schema's name comes first, and it matches a relation that has no schema to any.
fn value_of(column: &Column, depth: usize) -> Expr {
    let mut value = column.value.clone();
    let _ = each_expression_mut(&mut value, |part| {
        if let (1.., Expr::CompoundIdentifier(names)) = (depth, part) {
            names.insert(0, exact(NAME_SUFFIX));
        }
        ControlFlow::<()>::Continue(())
    });
    value
}

fn no_column(name: &str) -> Error {
    if SYSTEM_COLUMNS.contains(&name) {
        return unsupported(format!("the system column {name}"));
    }
    Code::UndefinedColumn.error(format!("column \"{name}\" does not exist"))
}

fn no_relation(name: &str) -> Error {
    Code::UndefinedTable.error(format!("missing FROM-clause entry for table \"{name}\""))
}

struct Names<'a, 'b> {
    resolver: &'a mut Resolver<'b>,
    outputs: &'a [Column],
    /// A subquery is resolved whole as it is entered, and its parts are then passed over.
    open_queries: usize,
}

fn flow(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl VisitorMut for Names<'_, '_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.open_queries += 1;
        flow(if self.open_queries == 1 { self.resolver.query(query).map(drop) } else { Ok(()) })
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open_queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let (0, Expr::CompoundFieldAccess { root, access_chain }) = (self.open_queries, &mut *expr) {
            gather_name(root, access_chain);
        }
        // DuckDB asks so for all the rows of a table.
        if matches!(expr, Expr::Between { expr, .. } if matches!(&**expr, Expr::Identifier(name) if name.value == "ctid"))
            && expr.to_string() == "ctid BETWEEN '(0,0)'::tid AND '(4294967295,0)'::tid"
        {
            *expr = Expr::value(Value::Boolean(true));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let value = match expr {
            _ if self.open_queries > 0 => return ControlFlow::Continue(()),
            Expr::Identifier(word) => self.resolver.bare(word, self.outputs),
            Expr::CompoundIdentifier(words) => self.resolver.qualified(words),
            Expr::Function(call) => {
                drop_catalog(&mut call.name);
                match self.resolver.session.and_then(|session| session.of_call(call)) {
                    Some(value) => value,
                    None => return flow(self.whole_rows(&mut call.args)),
                }
            }
            // Only a cast is later made to cut its text.
            Expr::TypedString(TypedString {
                data_type:
                    kind @ (DataType::Varchar(Some(_))
                    | DataType::Char(Some(_))
                    | DataType::Character(Some(_))
                    | DataType::CharVarying(Some(_))
                    | DataType::CharacterVarying(Some(_))),
                value,
                ..
            }) => Ok(cast(Expr::Value(value.clone()), kind.clone())),
            Expr::Cast { data_type, array, .. } => {
                resolve_type(data_type, std::mem::take(array));
                return ControlFlow::Continue(());
            }
            Expr::BinaryOp { .. } if self.resolver.is_view || !self.resolver.open_views.is_empty() => {
                keep_quoted_item(expr);
                return ControlFlow::Continue(());
            }
            _ => return ControlFlow::Continue(()),
        };
        flow(value.map(|value| *expr = value))
    }
}

impl Names<'_, '_> {
    /// The `t` of `count(t.*)`. After DISTINCT the row follows as a value, and `repair` then leaves only that.
    fn whole_rows(&self, arguments: &mut FunctionArguments) -> Result<()> {
        let FunctionArguments::List(list) = arguments else { return Ok(()) };
        if let (
            Some(DuplicateTreatment::Distinct),
            [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name))],
        ) = (list.duplicate_treatment, &list.args[..])
        {
            let row =
                call("struct", self.resolver.all_of(name)?.into_iter().map(|column| as_field(column.value)));
            list.args.push(FunctionArg::Unnamed(row.into()));
        }
        for argument in &mut list.args {
            if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) = argument
                && let Some(Expr::CompoundIdentifier(first)) =
                    self.resolver.all_of(name)?.first().map(|column| &column.value)
            {
                *name = first[first.len() - 2].clone().into();
            }
        }
        Ok(())
    }
}

/// A struct cannot hold a `uuid`, but it can hold the text that a column stores one as.
fn as_field(value: Expr) -> Expr {
    if let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = &value
        && let Some([text, Expr::Cast { data_type: DataType::Uuid, .. }]) =
            plain_arguments(&list.args).as_deref()
    {
        return text.clone();
    }
    value
}

fn drop_catalog(name: &mut ObjectName) {
    if name.0.len() == 2 && name.0[0].as_ident().is_some_and(|schema| folded(schema) == "pg_catalog") {
        name.0.remove(0);
    }
}

/// The parser does not know `pg_catalog.int4` or `"int4"`, and the binder passes over the ARRAY of `int ARRAY`.
fn resolve_type(kind: &mut DataType, is_array: bool) {
    if let DataType::Custom(name, _) = kind {
        drop_catalog(name);
    }
    if let DataType::Custom(name, modifiers) = kind
        && let ([ObjectNamePart::Identifier(word)], []) = (&name.0[..], &modifiers[..])
        && let word = folded(word)
        && word != "char"
        && has_type(&word)
        && let Ok(known) =
            Parser::new(&PostgreSqlDialect {}).try_with_sql(&word).and_then(|mut own| own.parse_data_type())
    {
        *kind = known;
    }
    if is_array {
        *kind = DataType::Array(ArrayElemTypeDef::SquareBracket(kind.clone().into(), None));
    }
}

/// The parser reads `t.a[1]` as `t`, `.a` and `[1]`. This makes `t.a` one name, and any later field no name.
fn gather_name(root: &mut Expr, chain: &mut Vec<AccessExpr>) {
    if let Expr::Identifier(first) = root {
        let mut words = vec![first.clone()];
        while let Some(AccessExpr::Dot(Expr::Identifier(word))) = chain.first() {
            words.push(word.clone());
            chain.remove(0);
        }
        if words.len() > 1 {
            *root = Expr::CompoundIdentifier(words);
        }
    }
    for step in chain {
        if let AccessExpr::Dot(Expr::Identifier(field)) = step {
            *step = AccessExpr::Dot(text(folded(field)));
        }
    }
}

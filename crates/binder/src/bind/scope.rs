//! What the name of a column or a relation means in an expression.

use crate::ast::folded;
use berth_types::{Code, Error, Name, Result, TEMPORARY};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;

use super::{Binder, Named, Origin, Scope, ambiguous, unsupported, words};
use crate::tree::{Expr, Kind, Test};
use crate::types::Type;

const SYSTEM_COLUMNS: [&str; 6] = ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

impl Binder<'_> {
    /// `[[[database.]schema.]relation.]column`, or a relation's whole row.
    pub(super) fn column(&mut self, words: &[ast::Ident]) -> Result<Expr> {
        self.check_reference("a column")?;
        let names = Vec::from_iter(words.iter().map(folded));
        let (name, relation) = names.split_last().expect("a name has a word");
        if relation.is_empty() {
            return self.bare(name);
        }
        let found = only(&self.relation(self.qualified(relation.to_vec())?)?.columns, name)?;
        found.cloned().ok_or_else(|| no_column(name, &names.join(".")))
    }

    /// The columns of `name.*`.
    pub(super) fn all_of(&mut self, name: &ast::ObjectName) -> Result<Vec<(String, Expr)>> {
        self.check_reference("a column")?;
        Ok(self.relation(self.qualified(words(name))?)?.columns.clone())
    }

    /// `name.*` as one value.
    pub(super) fn whole_row(&mut self, name: &ast::ObjectName) -> Result<Expr> {
        self.check_reference("a column")?;
        self.relation(self.qualified(words(name))?)?.value()
    }

    /// A view's text names the fields of a table's whole row as they were when it was made.
    pub(super) fn as_a_view_saw(&self, fields: Vec<(String, Expr)>) -> Vec<(String, Expr)> {
        let mut relations = self.scopes.iter().flat_map(|scope| &scope.relations);
        let relation = relations.find(|relation| relation.fields.as_ref() == Some(&fields));
        relation.map_or(fields, |relation| relation.columns.clone())
    }

    fn bare(&self, name: &str) -> Result<Expr> {
        for scope in self.scopes.iter().rev() {
            if let Some(column) = only(&scope.columns, name)? {
                return Ok(column.clone());
            }
        }
        match self.relation_called(name)? {
            Some(relation) => relation.value(),
            None => {
                let output = only(&self.level.aliases, name)?;
                let output = output.ok_or_else(|| no_column(name, &format!("\"{name}\"")))?;
                self.place.check(output).map(|()| output.clone())
            }
        }
    }

    fn relation(&self, name: Name) -> Result<&Named> {
        let found = match &name.schema {
            Some(schema) => self.table_in(schema, &name.table),
            None => self.relation_called(&name.table)?,
        };
        found.ok_or_else(|| {
            Code::UndefinedTable.error(format!("missing FROM-clause entry for table \"{name}\""))
        })
    }

    fn relation_called(&self, name: &str) -> Result<Option<&Named>> {
        for scope in self.scopes.iter().rev() {
            // Tables of two schemas may have one name.
            let mut named = scope.relations.iter().filter(|relation| relation.name == name);
            match (named.next(), named.next()) {
                (None, _) => {}
                (only, None) => return Ok(only),
                _ => {
                    return Err(
                        Code::DuplicateAlias.error(format!("table reference \"{name}\" is ambiguous"))
                    );
                }
            }
        }
        Ok(None)
    }

    /// `schema.name` can only be a table or a view that has no alias.
    fn table_in(&self, schema: &str, name: &str) -> Option<&Named> {
        let relations = self.scopes.iter().rev().flat_map(|scope| &scope.relations);
        let namesakes = relations.filter(|relation| relation.name == name);
        let mut namesakes = namesakes.filter_map(|relation| Some((relation.origin.as_ref()?, relation)));
        let is_in_schema = |origin: &Origin| match &origin.table {
            Some(table) if self.open_views.is_empty() => {
                table.schema_name() == schema || schema == TEMPORARY && table.is_temporary()
            }
            // A view's names were found when it was made, and its tables may have been moved since.
            _ => origin.written_schema.is_none(),
        };
        let written_so =
            namesakes.clone().find(|(origin, _)| origin.written_schema.as_deref() == Some(schema));
        let (meant, _) = written_so.or_else(|| namesakes.clone().find(|(origin, _)| is_in_schema(origin)))?;
        namesakes.find(|(origin, _)| origin.is_same(meant)).map(|(_, found)| found)
    }
}

impl Named {
    /// What its name stands for. That of a function of plain values is no row.
    fn value(&self) -> Result<Expr> {
        if self.is_scalar { Ok(self.columns[0].1.clone()) } else { self.row() }
    }

    /// It is NULL, and no row of NULLs, where an outer join has found none.
    fn row(&self) -> Result<Expr> {
        let fields = self.fields.as_ref().unwrap_or(&self.columns);
        let row = Expr { kind: Kind::Row(fields.clone()), of: Type::RECORD };
        if !self.is_optional {
            return Ok(row);
        }
        let column = self.never_null.clone().ok_or_else(|| {
            let name = &self.name;
            unsupported(format!(
                "the whole row \"{name}\" of an outer join, if none of its columns is NOT NULL"
            ))
        })?;
        let is_there = Expr { kind: Kind::Is(Box::new(column), Test::NotNull), of: Type::BOOL };
        let otherwise = Box::new(Expr { kind: Kind::Constant(ScalarValue::Null), of: Type::RECORD });
        Ok(Expr {
            kind: Kind::Case { operand: None, arms: vec![(is_there, row)], otherwise },
            of: Type::RECORD,
        })
    }
}

impl Origin {
    /// For two relations of one name.
    fn is_same(&self, other: &Origin) -> bool {
        self.table.as_ref().map(|table| table.id) == other.table.as_ref().map(|table| table.id)
    }
}

impl Scope {
    /// That of one relation.
    pub(super) fn of(name: String, columns: Vec<(String, Expr)>) -> Scope {
        Scope {
            relations: vec![Named {
                name,
                columns: columns.clone(),
                fields: None,
                is_scalar: false,
                origin: None,
                is_optional: false,
                never_null: None,
            }],
            columns,
        }
    }

    /// Adds what stands beside it in a FROM clause.
    pub(super) fn extend(&mut self, other: Scope) -> Result<()> {
        let clash = |a: &Named, b: &Named| {
            a.name == b.name && a.origin.as_ref().zip(b.origin.as_ref()).is_none_or(|(a, b)| a.is_same(b))
        };
        if let Some(twice) =
            other.relations.iter().find(|new| self.relations.iter().any(|old| clash(old, new)))
        {
            let message = format!("table name \"{}\" specified more than once", twice.name);
            return Err(Code::DuplicateAlias.error(message));
        }
        self.relations.extend(other.relations);
        self.columns.extend(other.columns);
        Ok(())
    }
}

/// The one of `columns` that has this name.
pub(super) fn only<'a>(columns: &'a [(String, Expr)], name: &str) -> Result<Option<&'a Expr>> {
    let mut named = columns.iter().filter(|(own, _)| own == name);
    match (named.next(), named.next()) {
        (only, None) => Ok(only.map(|(_, value)| value)),
        _ => Err(ambiguous(name)),
    }
}

fn no_column(name: &str, written: &str) -> Error {
    if SYSTEM_COLUMNS.contains(&name) {
        return unsupported(format!("the system column {name}"));
    }
    Code::UndefinedColumn.error(format!("column {written} does not exist"))
}

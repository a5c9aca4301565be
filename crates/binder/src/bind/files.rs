//! `read_parquet` and its kin, in FROM.

use std::sync::Arc;

use berth_types::{Error, FileFormat, Result};
use datafusion::sql::sqlparser::ast;

use super::{Binder, Scope, unsupported};
use crate::files::{FileSource, call};
use crate::tree::{Body, Expr, FromItem, Kind, Query, Relation, Same, Source};
use crate::types::Type;

impl Binder<'_> {
    pub(super) fn file_relation(
        &mut self,
        (name, format): (&str, FileFormat),
        arguments: &[ast::FunctionArg],
        has_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Relation, Scope)> {
        let (call, all) = (call(format, arguments)?, &self.environment.files);
        if has_ordinality {
            return Err(unsupported(format!("{name} WITH ORDINALITY")));
        }
        let found = all
            .iter()
            .position(|it| it.call == call)
            .filter(|_| self.stored.is_none() && self.open_views.is_empty());
        let number = found.ok_or_else(|| {
            unsupported(format!("{name} in a view or a fragmented plan, or beside a system table"))
        })?;
        let table = all[number].clone();
        let mut columns =
            Vec::from_iter(table.columns.iter().map(|it| self.new_column(&it.name, Type::of_column(it))));
        columns.iter().for_each(|column| self.note_column(column, None));
        let are_given = columns.split_off(table.shown);
        let source = Source::Given(Same(Arc::new(FileSource::new(number, table.clone()))));
        let (mut relation, mut scope) = self.relation_of(source, name, columns, alias)?;
        let with_defaults =
            table.columns.iter().zip(&mut scope.columns).filter(|(column, _)| column.default.is_some());
        for ((column, (_, value)), is_given) in with_defaults.zip(&are_given) {
            let otherwise = Box::new(self.default_of(column)?);
            let own = self.assign(value.clone().into(), otherwise.of, &column.name)?;
            *value = Expr {
                of: otherwise.of,
                kind: Kind::Case { operand: None, arms: vec![(is_given.value(), own)], otherwise },
            };
        }
        relation.columns.extend(are_given);
        Ok((relation, scope))
    }

    /// For the `SELECT *` of a labelled load: gives, for each column with a default, the place of a new output that says
    /// whether the row has a value of its own. Empty for any other query.
    pub(super) fn add_sent_flags(&mut self, query: &mut Query) -> Result<Vec<Option<usize>>> {
        let Some(files) = self.environment.files.iter().find(|it| it.is_digested).cloned() else {
            return Ok(Vec::new());
        };
        let other_query = || Error::internal("a load reads more than its files");
        let Body::Select(select) = &mut query.body else { return Err(other_query()) };
        let Some(FromItem::Relation(relation)) = &select.from else { return Err(other_query()) };
        let mut places = query.columns.len()..;
        for flag in &relation.columns[files.shown..] {
            select.values.push(flag.value());
            query.columns.push(self.new_column(&flag.name, flag.of));
        }
        Ok(files.columns[..files.shown]
            .iter()
            .map(|it| it.default.as_ref().and_then(|_| places.next()))
            .collect())
    }
}

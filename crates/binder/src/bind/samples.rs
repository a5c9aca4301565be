//! TABLESAMPLE.

use berth_types::{Code, Layout, Result};
use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast;

use super::{Binder, Place, Scope, unsupported};
use crate::functions::internal::STORED_TEXT;
use crate::tree::{Expr, Kind, Lot, Relation, Sample, Source};
use crate::types::Type;

impl Binder<'_> {
    /// `scope` is the relation's own.
    pub(super) fn sample(
        &mut self,
        written: &ast::TableSampleKind,
        relation: &Relation,
        scope: &Scope,
    ) -> Result<Sample> {
        let (ast::TableSampleKind::BeforeTableAlias(written)
        | ast::TableSampleKind::AfterTableAlias(written)) = written;
        let (Source::Table(state) | Source::Restricted(state, _)) = &relation.source else {
            return Err(not_a_table());
        };
        let (method, percent) = method_and_percent(written)?;
        let percent = self.sample_argument(percent, "TABLESAMPLE")?;
        let Some(seed) = &written.seed else {
            return Ok(Sample { method, percent, lot: Lot::Random(self.call("random", Vec::new())?) });
        };
        let table = &state.0.table;
        let stored = |at: &usize| match (relation.columns[*at].value(), table.columns[*at].textual) {
            (value, None) => value,
            (value, Some(_)) => Expr { kind: Kind::Call(&STORED_TEXT, vec![value]), of: Type::TEXT },
        };
        let (identity, twins_share) = if table.primary_key.is_empty() {
            // A view keeps to the columns that it has seen.
            let seen = scope.columns.iter().filter_map(|(_, value)| {
                relation.columns.binary_search_by_key(&value.column()?, |column| column.id).ok()
            });
            let seen = Vec::from_iter(seen);
            let bucket_key = if let Layout::Bucketed { key, .. } = &table.layout { &key[..] } else { &[] };
            let placing = seen.iter().filter(|at| bucket_key.contains(at) || table.sort_by.contains(at));
            (seen.iter().map(stored).collect(), Some(placing.map(stored).collect()))
        } else {
            (table.primary_key.iter().map(stored).collect(), None)
        };
        let (written, seed) = (
            seed.value.to_string(),
            self.sample_argument(&ast::Expr::value(seed.value.clone()), "REPEATABLE")?,
        );
        Ok(Sample { method, percent, lot: Lot::Repeatable { written, seed, identity, twins_share } })
    }

    fn sample_argument(&mut self, written: &ast::Expr, clause: &'static str) -> Result<Expr> {
        let value = self.at(Place::plain(clause), |binder| binder.expr(written))?;
        let value = self.expect(value, Type::FLOAT8, clause)?;
        let varies = |part: &Expr| match part.kind {
            Kind::Call(function, _) => function.volatility == Volatility::Volatile,
            _ => matches!(part.kind, Kind::Column(_) | Kind::Subquery(..)),
        };
        match value.any(&varies) {
            true => Err(unsupported(format!("a column, a subquery or a volatile function in {clause}"))),
            false => Ok(value),
        }
    }
}

pub(super) fn not_a_table() -> berth_types::Error {
    Code::Unsupported.error("TABLESAMPLE clause can only be applied to tables and materialized views")
}

/// The parser also takes the forms of other systems.
fn method_and_percent(written: &ast::TableSample) -> Result<(&'static str, &ast::Expr)> {
    let method = match written.name {
        Some(ast::TableSampleMethod::Bernoulli) => "BERNOULLI",
        Some(ast::TableSampleMethod::System) => "SYSTEM",
        _ => return Err(Code::UndefinedObject.error("the tablesample method must be BERNOULLI or SYSTEM")),
    };
    if written.offset.is_some() {
        return Err(unsupported("OFFSET right after TABLESAMPLE; put a WHERE, ORDER BY or LIMIT before it"));
    }
    let is_plain = written.modifier == ast::TableSampleModifier::TableSample
        && written.seed.iter().all(|seed| seed.modifier == ast::TableSampleSeedModifier::Repeatable);
    match &written.quantity {
        Some(ast::TableSampleQuantity { parenthesized: true, value, unit: None }) if is_plain => {
            Ok((method, value))
        }
        _ => Err(Code::Syntax
            .error(format!("syntax error: write TABLESAMPLE {method} (percent) [REPEATABLE (seed)]"))),
    }
}

//! FROM clauses and their joins, and what they bring into sight.

use crate::ast::folded;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::scope::only;
use super::{Binder, Place, Scope, rename, unsupported, words};
use crate::parse::{AS_OF_INNER, AS_OF_LEFT};
use crate::tree::{ColumnId, Expr, FromItem, JoinKind, Kind, Relation, Source};
use crate::types::{Context, Type};

impl Binder<'_> {
    pub(super) fn from(&mut self, items: &[ast::TableWithJoins]) -> Result<(Option<FromItem>, Scope)> {
        let (mut from, mut all, outer_scopes) = (None::<FromItem>, Scope::default(), self.scopes.len());
        for item in items {
            let (next, own) = self.within(&mut all, |binder| binder.joins(item, outer_scopes))?;
            all.extend(own)?;
            from = Some(match from {
                Some(earlier) => earlier.join(JoinKind::Inner, next, None),
                None => next,
            });
        }
        Ok((from, all))
    }

    /// The scopes after the first `outer_scopes` are what stands to the left, which only LATERAL sees.
    fn joins(&mut self, item: &ast::TableWithJoins, outer_scopes: usize) -> Result<(FromItem, Scope)> {
        let mut left = self.factor(&item.relation, outer_scopes)?;
        for join in &item.joins {
            let right = self.within(&mut left.1, |binder| binder.factor(&join.relation, outer_scopes))?;
            left = self.not_lateral(outer_scopes, |binder| binder.join(left, right, &join.join_operator))?;
        }
        Ok(left)
    }

    fn not_lateral<T>(&mut self, outer_scopes: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        let to_the_left = self.scopes.split_off(outer_scopes);
        let outcome = work(self);
        self.scopes.extend(to_the_left);
        outcome
    }

    fn join(
        &mut self,
        left: (FromItem, Scope),
        right: (FromItem, Scope),
        operator: &ast::JoinOperator,
    ) -> Result<(FromItem, Scope)> {
        use ast::{JoinConstraint as Constraint, JoinOperator as Is};
        let mut nearest = None;
        let (kind, constraint) = match operator {
            Is::Join(on) | Is::Inner(on) | Is::CrossJoin(on) => (JoinKind::Inner, on),
            Is::Left(on) | Is::LeftOuter(on) => (JoinKind::Left, on),
            Is::Right(on) | Is::RightOuter(on) => (JoinKind::Right, on),
            Is::FullOuter(on) => (JoinKind::Full, on),
            Is::Semi(on) | Is::LeftSemi(on) | Is::RightSemi(on) => (JoinKind::LeftSemi, on),
            Is::Anti(on) | Is::LeftAnti(on) | Is::RightAnti(on) => (JoinKind::LeftAnti, on),
            Is::AsOf { match_condition, constraint } => match match_condition {
                ast::Expr::Identifier(name) if name.value == AS_OF_INNER => (JoinKind::AsOf, constraint),
                ast::Expr::Identifier(name) if name.value == AS_OF_LEFT => (JoinKind::LeftAsOf, constraint),
                _ => {
                    nearest = Some(match_condition);
                    (JoinKind::LeftAsOf, constraint)
                }
            },
            _ => return Err(unsupported("this kind of join")),
        };
        let is_swapped = matches!(operator, Is::RightSemi(_) | Is::RightAnti(_));
        if (is_swapped || matches!(kind, JoinKind::Right | JoinKind::Full)) && reads_from(&right.0, &left.0) {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(Code::InvalidColumnReference.error(message));
        }
        let ((left, mut left_scope), (right, mut right_scope)) =
            if is_swapped { (right, left) } else { (left, right) };
        let shared = match constraint {
            Constraint::Using(names) => names.iter().flat_map(|name| words(name).pop()).collect(),
            Constraint::Natural => {
                let names = left_scope.columns.iter().map(|(name, _)| name.clone());
                names.filter(|name| right_scope.columns.iter().any(|(other, _)| other == name)).collect()
            }
            Constraint::None
                if !matches!(operator, Is::CrossJoin(_) | Is::AsOf { .. }) && !self.is_earlier() =>
            {
                return Err(
                    Code::Syntax.error("syntax error: a JOIN needs ON or USING, unless it is a CROSS JOIN")
                );
            }
            Constraint::On(_) | Constraint::None => Vec::new(),
        };
        let (mut merged, mut conditions) = (Vec::<(String, Expr)>::new(), Vec::new());
        let is_as_of = matches!(kind, JoinKind::AsOf | JoinKind::LeftAsOf);
        let ordered_by = shared.last().filter(|_| is_as_of && nearest.is_none()).cloned();
        for name in shared {
            let comparison = if ordered_by.as_ref() == Some(&name) { ">=" } else { "=" };
            if merged.iter().any(|(earlier, _)| *earlier == name) {
                let message = format!("column name \"{name}\" appears more than once in USING clause");
                return Err(Code::DuplicateColumn.error(message));
            }
            let (a, b) = (take(&mut left_scope, &name, "left")?, take(&mut right_scope, &name, "right")?);
            merged.push((name, self.merged(a.clone(), b.clone(), kind)?));
            conditions.push(self.operator(comparison, a.into(), b.into())?);
        }
        let (left_is_optional, right_is_optional) = (
            matches!(kind, JoinKind::Right | JoinKind::Full),
            matches!(kind, JoinKind::Left | JoinKind::Full | JoinKind::LeftAsOf),
        );
        let (relations, columns) = (left_scope.relations.len(), left_scope.columns.len());
        let mut both = left_scope;
        both.extend(right_scope)?;
        let on = if let Constraint::On(condition) = constraint { Some(condition) } else { None };
        for condition in on.into_iter().chain(nearest) {
            let work = |binder: &mut Self| {
                binder.at(Place::plain("JOIN conditions"), |it| it.condition(condition, "JOIN/ON"))
            };
            conditions.push(self.within(&mut both, work)?);
        }
        for (at, relation) in both.relations.iter_mut().enumerate() {
            relation.is_optional |= if at < relations { left_is_optional } else { right_is_optional };
        }
        if matches!(kind, JoinKind::LeftSemi | JoinKind::LeftAnti) {
            both.relations.truncate(relations);
            both.columns.truncate(columns);
        }
        both.columns.splice(..0, merged);
        let on = match conditions.len() {
            0 if kind == JoinKind::Inner => None,
            0 => Some(Expr { kind: Kind::Constant(true.into()), of: Type::BOOL }),
            1 => conditions.pop(),
            _ => Some(Expr { kind: Kind::And(conditions), of: Type::BOOL }),
        };
        Ok((left.join(kind, right, on), both))
    }

    /// The one column that USING makes of two.
    fn merged(&mut self, left: Expr, right: Expr, kind: JoinKind) -> Result<Expr> {
        let of = self.common_type(&[Some(left.of), Some(right.of)], "JOIN/USING")?;
        // As in PostgreSQL, an inner join gives the side that needs no cast, which GROUP BY can then name.
        let prefers_right =
            kind == JoinKind::Right || kind == JoinKind::Inner && left.of != of && right.of == of;
        let left = self.coerce(left.into(), of, Context::Implicit)?;
        let right = self.coerce(right.into(), of, Context::Implicit)?;
        Ok(match (kind, left) {
            // Flat, since each level of a chain of them would double the work of planning.
            (JoinKind::Full, Expr { kind: Kind::Coalesce(earlier), .. }) => {
                Expr { kind: Kind::Coalesce(earlier.into_iter().chain([right]).collect()), of }
            }
            (JoinKind::Full, left) => Expr { kind: Kind::Coalesce(vec![left, right]), of },
            _ if prefers_right => right,
            (_, left) => left,
        })
    }

    fn factor(&mut self, factor: &ast::TableFactor, outer_scopes: usize) -> Result<(FromItem, Scope)> {
        use ast::TableFactor as Is;
        let first_own = ColumnId(self.columns_made);
        let (mut relation, scope) = match factor {
            Is::Table { sample: Some(_), args: Some(_), .. } | Is::Derived { sample: Some(_), .. } => {
                return Err(super::samples::not_a_table());
            }
            Is::Table {
                name,
                args: None,
                alias,
                with_hints,
                version: None,
                with_ordinality: false,
                partitions,
                sample,
                ..
            } if with_hints.is_empty() && partitions.is_empty() || self.is_earlier() => {
                let (mut relation, scope) = self.named_relation(name, alias.as_ref())?;
                if let Some(sample) = sample {
                    relation.sample = Some(self.sample(sample, &relation, &scope)?.into());
                }
                return Ok((FromItem::of(relation), scope));
            }
            Is::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                alias,
                with_ordinality,
                ..
            }
            | Is::Function { name, args, alias, with_ordinality, .. } => match &words(name)[..] {
                [name] if let Some(format) = berth_types::FileFormat::read_by(name) => {
                    self.file_relation((name, format), args, *with_ordinality, alias.as_ref())?
                }
                _ => self.function_relation(name, args, *with_ordinality, alias.as_ref())?,
            },
            Is::UNNEST { array_exprs, alias, with_offset: false, with_ordinality, .. } => {
                let arguments =
                    array_exprs.iter().map(|array| ast::FunctionArg::Unnamed(array.clone().into()));
                let (name, arguments) = (ast::Ident::new("unnest").into(), Vec::from_iter(arguments));
                self.function_relation(&name, &arguments, *with_ordinality, alias.as_ref())?
            }
            Is::Derived { lateral, subquery, alias, .. } => {
                let in_sight = if *lateral { self.scopes.len() } else { outer_scopes };
                let query = self.not_lateral(in_sight, |binder| binder.query(subquery))?;
                let columns = self.copies(&query.columns);
                let (relation, mut scope) =
                    self.relation_of(Source::Query(Box::new(query)), "subquery", columns, alias.as_ref())?;
                scope.relations.retain(|_| alias.is_some());
                if !*lateral {
                    return Ok((FromItem::of(relation), scope));
                }
                (relation, scope)
            }
            Is::NestedJoin { table_with_joins, alias } => {
                let (item, mut scope) = self.joins(table_with_joins, outer_scopes)?;
                if let Some(alias) = alias {
                    rename(scope.columns.iter_mut().map(|(name, _)| name), alias, "table")?;
                    scope = Scope::of(folded(&alias.name), scope.columns);
                }
                return Ok((item, scope));
            }
            other => return Err(unsupported(format!("{other} in FROM"))),
        };
        let to_the_left = ColumnId(self.level.first_column)..first_own;
        relation.is_lateral = reads(&relation, &|id| to_the_left.contains(&id));
        Ok((FromItem::of(relation), scope))
    }
}

/// Whether a lateral relation of `right` reads a column of `left`.
fn reads_from(right: &FromItem, left: &FromItem) -> bool {
    let is_left = |id| left.relations().iter().flat_map(|it| &it.columns).any(|column| column.id == id);
    right.relations().iter().any(|relation| relation.is_lateral && reads(relation, &is_left))
}

fn reads(relation: &Relation, is_wanted: &dyn Fn(ColumnId) -> bool) -> bool {
    let mut is_found = false;
    let mut note = |part: &Expr| is_found |= matches!(part.kind, Kind::Column(id) if is_wanted(id));
    match &relation.source {
        Source::Query(query) => query.each_expr(&mut note),
        Source::Functions { calls, .. } => calls.iter().for_each(|call| call.each_part(&mut note)),
        _ => {}
    }
    is_found
}

/// Takes a column that a join merges out of one side.
fn take(side: &mut Scope, name: &str, which: &str) -> Result<Expr> {
    let Some(column) = only(&side.columns, name)?.cloned() else {
        let message = format!("column \"{name}\" specified in USING clause does not exist in {which} table");
        return Err(Code::UndefinedColumn.error(message));
    };
    side.columns.retain(|(other, _)| other != name);
    Ok(column)
}

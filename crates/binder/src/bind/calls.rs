//! Calls that look at more than one row: aggregates, windows and GROUPING.

use berth_types::{Code, Error, Name, Result};
use datafusion::sql::sqlparser::ast;

use super::expr::Bound;
use super::{Binder, Place, unsupported, words};
use crate::functions::internal::{FIRST, LAST, NTH};
use crate::functions::{Lowering, overloads};
use crate::tree::{Aggregate, Expr, Kind, SortKey};
use crate::types::Type;

const IN_AGGREGATE: Place = Place::plain("the arguments of an aggregate");
const IN_WINDOW_CALL: Place =
    Place { has_aggregates: true, ..Place::plain("the arguments of a window function") };
const IN_WINDOW: Place = Place { has_aggregates: true, ..Place::plain("window definitions") };
/// As in PostgreSQL, whose result is an integer.
const GROUPING_ARGUMENTS_MAX: usize = 31;

/// What stands between a call's brackets.
struct Inside<'c> {
    arguments: &'c [ast::FunctionArg],
    is_star: bool,
    is_distinct: bool,
    order: &'c [ast::OrderByExpr],
    ignores_nulls: bool,
}

impl Binder<'_> {
    /// `None` for any other call, which then has none of the clauses of these.
    pub(super) fn call_over_rows(&mut self, call: &ast::Function) -> Result<Option<Expr>> {
        let Name { schema, table: name } = self.qualified(words(&call.name))?;
        if schema.is_some_and(|schema| schema != "pg_catalog") {
            return Ok(None);
        }
        let (name, inside) = (self.earlier_name(name), inside(call)?);
        if name == "grouping" {
            return self.grouping(&inside).map(Some);
        }
        let is_over_rows = overloads(&name).iter().any(|function| {
            matches!(
                function.lowering,
                Lowering::Aggregate(_) | Lowering::OrderedSet(_) | Lowering::Window(_)
            )
        });
        if !is_over_rows {
            return match clause_of_aggregate(call, &inside) {
                None => Ok(None),
                Some(_) if overloads(&name).is_empty() && name != "coalesce" => {
                    Err(berth_sql::reference::missing_call(&name))
                }
                Some(_) if overloads(&name).iter().any(|it| matches!(it.lowering, Lowering::Missing)) => {
                    Err(unsupported(format!("the function {name}")))
                }
                Some(clause) => {
                    Err(wrong_kind(format!("{clause} specified, but {name} is not an aggregate function")))
                }
            };
        }
        if let Some(call) = self.earlier_ordered_set(&name, call) {
            return self.call_over_rows(&call);
        }
        let Some(over) = &call.over else {
            let (aggregate, of) = self.at(IN_AGGREGATE, |binder| binder.aggregate(&name, call, &inside))?;
            return self.plain_aggregate(aggregate, of, &inside).map(Some);
        };
        if self.place.name == IN_AGGREGATE.name {
            return Err(Code::Grouping.error("aggregate function calls cannot contain window function calls"));
        }
        self.place.check_window()?;
        let (aggregate, of) = self.at(IN_WINDOW_CALL, |binder| binder.aggregate(&name, call, &inside))?;
        let refusal = match aggregate.function.lowering {
            Lowering::OrderedSet(_) => Some(format!("OVER for the ordered-set aggregate {name}")),
            Lowering::Window(_) if aggregate.filter.is_some() => {
                Some("FILTER for a window function that is not an aggregate".to_owned())
            }
            Lowering::Window(_) if aggregate.is_distinct || !aggregate.order.is_empty() => {
                return Err(wrong_kind(format!(
                    "DISTINCT or ORDER BY specified, but {name} is not an aggregate"
                )));
            }
            _ if !aggregate.order.is_empty() => {
                Some("an aggregate's ORDER BY in a window function".to_owned())
            }
            _ => None,
        };
        refusal.map_or(Ok(()), |feature| Err(unsupported(feature)))?;
        let window = self.at(IN_WINDOW, |binder| binder.window(aggregate, inside.ignores_nulls, over))?;
        Ok(Some(Expr { kind: Kind::Window(Box::new(window)), of }))
    }

    fn plain_aggregate(&mut self, call: Aggregate, of: Type, inside: &Inside) -> Result<Expr> {
        let name = call.function.name;
        if matches!(call.function.lowering, Lowering::Window(_)) {
            return Err(wrong_kind(format!("window function {name} requires an OVER clause")));
        }
        if inside.ignores_nulls {
            return Err(unsupported("IGNORE NULLS without OVER"));
        }
        self.check_level(call.children())?;
        self.place.check_aggregate()?;
        Ok(Expr { kind: Kind::Aggregate(Box::new(call)), of })
    }

    /// An aggregate or a GROUPING of only an outer query's columns belongs to that query.
    fn check_level<'e>(&self, parts: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let (mut has_outer, mut has_own) = (false, false);
        let mut note = |part: &Expr| match part.kind {
            Kind::Column(id) if id.0 < self.level.first_column => has_outer = true,
            Kind::Column(id) => has_own |= id.0 < self.level.end_of_input,
            _ => {}
        };
        parts.into_iter().for_each(|part| part.each_part(&mut note));
        match has_outer && !has_own {
            true => {
                Err(unsupported("an aggregate of only an outer query's columns; compute it in that query"))
            }
            false => Ok(()),
        }
    }

    /// Or a window function, without its OVER.
    fn aggregate(&mut self, name: &str, call: &ast::Function, inside: &Inside) -> Result<(Aggregate, Type)> {
        let mut arguments = match inside.arguments {
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(relation))]
                if name == "count" =>
            {
                let row = self.whole_row(relation)?;
                Vec::from_iter(
                    if inside.is_distinct || row.of != Type::RECORD { Some(row) } else { null_with(row) }
                        .map(Bound::from),
                )
            }
            arguments => self.arguments(arguments)?,
        };
        let is_ordered_set = !call.within_group.is_empty();
        if is_ordered_set && (inside.is_distinct || !inside.order.is_empty()) {
            return Err(Code::Syntax.error("cannot use DISTINCT or a second ORDER BY with WITHIN GROUP"));
        }
        let takes =
            |kind: fn(&Lowering) -> bool| overloads(name).iter().any(|function| kind(&function.lowering));
        if is_ordered_set && takes(|kind| matches!(kind, Lowering::Window(_))) {
            return Err(unsupported(format!("{name}(...) WITHIN GROUP")));
        }
        let mut within_group = &call.within_group[..];
        // DataFusion's own, which is a plain aggregate of the value and then the fraction.
        if let [key @ ast::OrderByExpr { options: ast::OrderByOptions { asc: None | Some(true), .. }, .. }] =
            within_group
            && name.starts_with("approx_percentile_cont")
        {
            arguments.insert(0, self.expr(&key.expr)?);
            within_group = &[];
        }
        for key in within_group {
            arguments.push(self.expr(&key.expr)?);
        }
        let is_ordered_set = !within_group.is_empty();
        let (mut function, arguments, of) =
            self.overload(self.earlier_aggregate(name, &arguments), arguments)?;
        // So are these, without OVER.
        if call.over.is_none() && (!inside.order.is_empty() || self.may_call_kernels()) {
            function = [&FIRST, &LAST, &NTH].into_iter().find(|line| line.name == name).unwrap_or(function);
        }
        match function.lowering {
            Lowering::OrderedSet(_) if !is_ordered_set => {
                return Err(wrong_kind(format!("WITHIN GROUP is required for ordered-set aggregate {name}")));
            }
            Lowering::OrderedSet(_) => {}
            _ if is_ordered_set => {
                return Err(wrong_kind(format!(
                    "{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
                )));
            }
            Lowering::Aggregate(_) if inside.arguments.is_empty() && !inside.is_star => {
                return Err(wrong_kind(format!(
                    "{name}(*) must be used to call a parameterless aggregate function"
                )));
            }
            Lowering::Aggregate(_) | Lowering::Window(_) => {}
            _ => return Err(unsupported(format!("{name} with these arguments"))),
        }
        let mut order = self.sort_keys(inside.order)?;
        for (key, value) in within_group.iter().rev().zip(arguments.iter().rev()) {
            order.insert(0, self.sort_key(value.clone(), key)?);
        }
        if inside.is_distinct {
            arguments.iter().try_for_each(|argument| self.groupable(argument.of))?;
            for key in &mut order {
                let is_it = |argument: &&Expr| **argument == key.value || uncast(argument) == &key.value;
                let message =
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                key.value = arguments
                    .iter()
                    .find(is_it)
                    .ok_or_else(|| Code::InvalidColumnReference.error(message))?
                    .clone();
            }
        }
        let place = Place { name: "FILTER", ..self.place };
        let filter =
            call.filter.as_ref().map(|filter| self.at(place, |binder| binder.condition(filter, "FILTER")));
        let filter = filter.transpose()?;
        Ok((Aggregate { function, arguments, is_distinct: inside.is_distinct, filter, order }, of))
    }

    pub(super) fn sort_keys(&mut self, keys: &[ast::OrderByExpr]) -> Result<Vec<SortKey>> {
        let key = |key: &ast::OrderByExpr| self.typed(&key.expr).and_then(|value| self.sort_key(value, key));
        keys.iter().map(key).collect()
    }

    fn grouping(&mut self, inside: &Inside) -> Result<Expr> {
        if !self.place.has_aggregates {
            return Err(
                Code::Grouping.error(format!("grouping operations are not allowed in {}", self.place.name))
            );
        }
        if inside.arguments.is_empty() {
            return Err(Code::Syntax.error("syntax error: GROUPING needs an argument"));
        }
        if inside.arguments.len() > GROUPING_ARGUMENTS_MAX {
            return Err(Code::TooComplex
                .error(format!("GROUPING must have at most {GROUPING_ARGUMENTS_MAX} arguments")));
        }
        let place = Place { has_sets: true, ..IN_AGGREGATE };
        let arguments = self.at(place, |binder| binder.arguments(inside.arguments))?;
        let arguments =
            arguments.into_iter().map(|argument| self.settled(argument)).collect::<Result<Vec<_>>>()?;
        self.check_level(&arguments)?;
        Ok(Expr { kind: Kind::Grouping(arguments), of: Type::INT4 })
    }
}

fn inside(call: &ast::Function) -> Result<Inside<'_>> {
    let ignores = |treatment: &ast::NullTreatment| *treatment == ast::NullTreatment::IgnoreNulls;
    let ignores_nulls = call.null_treatment.as_ref().is_some_and(ignores);
    let mut inside = Inside { arguments: &[], is_star: false, is_distinct: false, order: &[], ignores_nulls };
    let ast::FunctionArguments::List(list) = &call.args else { return Ok(inside) };
    inside.is_star = matches!(list.args[..], [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]);
    inside.arguments = if inside.is_star { &[] } else { &list.args };
    inside.is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
    if inside.is_star && list.duplicate_treatment.is_some() {
        return Err(Code::Syntax.error("syntax error at or near \"*\""));
    }
    for clause in &list.clauses {
        match clause {
            ast::FunctionArgumentClause::OrderBy(keys) => inside.order = keys,
            ast::FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => {
                inside.ignores_nulls = ignores(treatment)
            }
            other => return Err(unsupported(format!("{other} in a call"))),
        }
    }
    Ok(inside)
}

fn clause_of_aggregate(call: &ast::Function, inside: &Inside) -> Option<&'static str> {
    let clauses = [
        (inside.is_star, "*"),
        (inside.is_distinct, "DISTINCT"),
        (!call.within_group.is_empty(), "WITHIN GROUP"),
        (!inside.order.is_empty(), "ORDER BY"),
        (call.filter.is_some(), "FILTER"),
        (call.over.is_some(), "OVER"),
        (inside.ignores_nulls, "IGNORE NULLS"),
    ];
    clauses.into_iter().find_map(|(is_there, clause)| is_there.then_some(clause))
}

/// A column that is NULL where a whole row is, so that counting it reads no other. `None` if the row never is.
fn null_with(row: Expr) -> Option<Expr> {
    let Kind::Case { mut arms, .. } = row.kind else { return None };
    let Kind::Is(column, _) = arms.pop()?.0.kind else { return None };
    Some(*column)
}

fn uncast(value: &Expr) -> &Expr {
    if let Kind::Cast(inner, _) = &value.kind { inner } else { value }
}

fn wrong_kind(message: String) -> Error {
    Code::WrongObjectType.error(message)
}

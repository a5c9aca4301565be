//! What earlier builds made of SQL that PostgreSQL refuses or reads otherwise. It holds only in the views and defaults
//! that they stored [as written](berth_types::StoredSql::Written), and puts that meaning in PostgreSQL's own terms:
//!
//! ```text
//! day > 5                day > '1970-01-01'::date + 5
//! 1024 * 1024 * 4096     1024::bigint * 1024 * 4096
//! n::text[]              ARRAY[n::text]
//! tags || 'x'            tags || 'x'::text
//! ```

use crate::parse::with_expression;
use std::collections::HashSet;

use berth_sql::literals::{Zone, timestamptz};
use berth_sql::reference::is_operator;
use berth_types::Result;
use datafusion::sql::sqlparser::ast;

use super::{Bound, Unknown};
use crate::ast::plain_arguments;
use crate::bind::{Binder, Place, Scope};
use crate::functions::{Function, Lowering, Slot, overloads};
use crate::tree::{CastKind, Column, ColumnId, Expr, Kind};
use crate::types::{Base, Category, Context, Type};

/// What is known of such text, and of the columns that have been bound in it.
#[derive(Default)]
pub struct Earlier {
    table_columns: HashSet<ColumnId>,
    widened_columns: HashSet<ColumnId>,
    /// Whether a date that a function takes is a local time, and no instant, as it was before time zones.
    pub(in crate::bind) has_local_dates: bool,
    pub(in crate::bind) signs: Signs,
    /// That of an instant without an offset. Its creator's was not stored, so it is UTC for every reader.
    pub(in crate::bind) zone: Zone,
    /// A materialized view has always had its creator's zone, and is read in no other.
    pub(in crate::bind) is_materialized: bool,
}

/// What one definition has shown of its age.
#[derive(Default)]
pub struct Signs {
    lacks_offset: bool,
    may_have_local_dates: bool,
}

impl Signs {
    /// The builds that made instants of dates also wrote every instant's offset.
    pub fn show_local_dates(&self) -> bool {
        self.lacks_offset && self.may_have_local_dates
    }
}

impl Binder<'_> {
    /// With the casts that an earlier build made of them, which let a line of the table take them.
    pub(super) fn earlier_arguments(&mut self, name: &str, arguments: Vec<Bound>) -> Result<Vec<Bound>> {
        let given = Vec::from_iter(arguments.iter().map(Bound::of));
        let is_local = |value: &Bound| match value {
            Bound::Unknown(Unknown::Quoted(text, _)) => {
                !given.iter().flatten().any(|of| of.is(Type::TIMESTAMPTZ)) && depends_on_zone(text)
            }
            _ => value.of() == Some(Type::DATE),
        };
        let takes_dates =
            matches!(name, "date_trunc" | "date_bin" | "generate_series") && arguments.iter().any(is_local);
        self.earlier.signs.may_have_local_dates |= takes_dates;
        let wanted = match (name, &arguments[..]) {
            ("+" | "-" | "*", [Bound::Typed(left), Bound::Typed(right)])
                if left.of.is_integer() && right.of.is_integer() && !self.was_narrow(&[left, right]) =>
            {
                vec![Some(Type::INT8), given[1]]
            }
            (
                "||",
                [Bound::Typed(array), Bound::Unknown(Unknown::Quoted(text, _))]
                | [Bound::Unknown(Unknown::Quoted(text, _)), Bound::Typed(array)],
            ) if array.of.is_array() && !text.trim_start().starts_with('{') => {
                given.iter().map(|of| of.or(Some(array.of.item().unmodified()))).collect()
            }
            ("sum", [Bound::Typed(Expr { of: Type::FLOAT4, .. })]) => vec![Some(Type::FLOAT8)],
            ("round", [Bound::Typed(value)]) if value.of.is_integer() => vec![Some(Type::NUMERIC)],
            _ if takes_dates && self.earlier.has_local_dates => arguments
                .iter()
                .map(|it| if is_local(it) { Some(Type::TIMESTAMP) } else { it.of() })
                .collect(),
            // It goes to the kernel, which reads text too.
            (_, [Bound::Unknown(Unknown::Quoted(..)), ..]) if name.starts_with("to_timestamp_") => {
                vec![Some(Type::TEXT); given.len()]
            }
            _ if name.starts_with("to_timestamp_") => return Ok(arguments),
            _ if self.choose(name, &given).is_ok() => return Ok(arguments),
            _ => self.fitting_types(name, &given).unwrap_or(given),
        };
        let cast = |(value, to): (Bound, Option<Type>)| match to {
            Some(to) if value.of() != Some(to) => self.coerce(value, to, Context::Implicit).map(Bound::Typed),
            _ => Ok(value),
        };
        arguments.into_iter().zip(wanted).map(cast).collect()
    }

    /// A whole number was a bigint, unless it stood beside a narrower column of a table.
    fn was_narrow(&self, operands: &[&Expr]) -> bool {
        let is_plain = |operand: &&Expr| match &operand.kind {
            Kind::Constant(_) => true,
            Kind::Column(id) => self.earlier.table_columns.contains(id),
            // It would be a bigint by now, if it had been one.
            Kind::Call(function, parts) => is_operator(function.name) && parts[0].of.is_integer(),
            _ => operand.of == Type::INT8,
        };
        operands.iter().all(is_plain)
            && operands.iter().any(|operand| !matches!(operand.kind, Kind::Constant(_)))
    }

    /// Whether it is a bigint only for the sake of its range. In all else it behaved as an integer.
    fn is_widened(&self, value: &Expr) -> bool {
        value.of == Type::INT8
            && match &value.kind {
                Kind::Column(id) => self.earlier.widened_columns.contains(id),
                Kind::Cast(inner, how) => *how == CastKind::Implicit && inner.of.is_integer(),
                Kind::Aggregate(call) if matches!(call.function.name, "sum" | "count") => false,
                _ => {
                    let bigints =
                        Vec::from_iter(value.children().into_iter().filter(|part| part.of == Type::INT8));
                    !bigints.is_empty() && bigints.into_iter().all(|part| self.is_widened(part))
                }
            }
    }

    /// Notes that the column is a table's, or else that it has this `value`.
    pub(in crate::bind) fn note_column(&mut self, column: &Column, value: Option<&Expr>) {
        match value {
            _ if !self.is_earlier() => {}
            None => _ = self.earlier.table_columns.insert(column.id),
            Some(value) => self.earlier.widened_columns.extend(self.is_widened(value).then_some(column.id)),
        }
    }

    /// DataFusion has more names for some aggregates.
    pub(in crate::bind) fn earlier_name(&self, name: String) -> String {
        let meant = match &*name {
            _ if !self.is_earlier() => return name,
            "covar" => "covar_samp",
            "mean" => "avg",
            "quantile_cont" => "percentile_cont",
            "var_population" => "var_pop",
            "var_sample" => "var_samp",
            _ => return name,
        };
        meant.to_owned()
    }

    /// `percentile_cont(x, 0.5)`, with its WITHIN GROUP.
    pub(in crate::bind) fn earlier_ordered_set(
        &self,
        name: &str,
        call: &ast::Function,
    ) -> Option<ast::Function> {
        let mut call = (self.is_earlier() && name == "percentile_cont" && call.within_group.is_empty())
            .then(|| call.clone())?;
        let ast::FunctionArguments::List(list) = &mut call.args else { return None };
        let [expr, _] = <[_; 2]>::try_from(plain_arguments(&list.args)?).ok()?;
        list.args.remove(0);
        call.within_group.push(ast::OrderByExpr { expr, options: Default::default(), with_fill: None });
        Some(call)
    }

    /// The aggregate that `name` meant for these arguments.
    pub(in crate::bind) fn earlier_aggregate<'n>(&self, name: &'n str, arguments: &[Bound]) -> &'n str {
        match (name, arguments) {
            ("min", [value]) if self.is_earlier() && value.of() == Some(Type::BOOL) => "bool_and",
            ("max", [value]) if self.is_earlier() && value.of() == Some(Type::BOOL) => "bool_or",
            _ => name,
        }
    }

    /// A sum of integers is a bigint, which divides otherwise than the numeric sum of bigints.
    pub(super) fn earlier_result(&mut self, value: Expr) -> Result<Expr> {
        let call = match &value.kind {
            Kind::Aggregate(call) => &**call,
            Kind::Window(window) => &window.call,
            _ => return Ok(value),
        };
        match self.is_earlier() && call.function.name == "sum" && self.is_widened(&call.arguments[0]) {
            true => self.coerce(value.into(), Type::INT8, Context::Explicit),
            false => Ok(value),
        }
    }

    /// For arguments that no line takes as they are. An operator's meet in one type, if they can. Otherwise they go to
    /// the line that needs the mildest casts.
    fn fitting_types(&self, name: &str, given: &[Option<Type>]) -> Option<Vec<Option<Type>>> {
        let common = vec![common_type(given); given.len()];
        let meets = is_operator(name) && self.choose(name, &common).is_ok();
        let cost = |line: &Function| -> Option<usize> {
            let of_one = |(given, slot): (&Option<Type>, &Slot)| match (*given, *slot) {
                (Some(from), Slot::Is(to)) if from.is(to) => Some(0),
                (Some(from), Slot::Is(to)) if from.casts_to(to, Context::Implicit) => Some(1),
                (Some(from), Slot::Is(to)) if from.is_integer() && to.is_integer() => Some(2),
                (Some(from), Slot::Is(to)) if meets || !from.casts_to(to, Context::Explicit) => None,
                (Some(from), Slot::Is(to)) if from.category() == to.category() => {
                    Some(if to.is_integer() { 8 } else { 4 })
                }
                (Some(_), Slot::Is(to)) => Some(if to.is_preferred() { 16 } else { 17 }),
                (None, Slot::Is(to)) => Some(usize::from(!to.is_preferred())),
                _ => Some(1),
            };
            given.iter().zip(line.arguments).map(of_one).sum()
        };
        let lines = overloads(name).iter().filter(|line| {
            line.arguments.len() == given.len() && !matches!(line.lowering, Lowering::Missing)
        });
        let Some((_, line)) =
            lines.filter_map(|line| Some((cost(line)?, line))).min_by_key(|(cost, _)| *cost)
        else {
            return meets.then_some(common);
        };
        let taken = |(given, slot): (&Option<Type>, &Slot)| match (*given, *slot) {
            (_, Slot::Is(to)) if given.is_none_or(|from| !from.is(to)) => Some(to),
            _ => *given,
        };
        let is_polymorphic = line.arguments.iter().any(|slot| !matches!(slot, Slot::Is(_)));
        Some(if meets && is_polymorphic {
            common
        } else {
            given.iter().zip(line.arguments).map(taken).collect()
        })
    }

    /// A value on its way to the type `to`, and how freely it may then be cast.
    pub(super) fn earlier_value(
        &mut self,
        value: Bound,
        to: Type,
        context: Context,
    ) -> Result<(Bound, Context)> {
        let is_moment =
            |of: Type| matches!(of.base, Base::Date | Base::Timestamp | Base::Timestamptz) && !of.is_array();
        let is_number = |of: Type| of.category() == Category::Number;
        let meaning = match &value {
            Bound::Unknown(Unknown::Quoted(text, _)) if to.is(Type::TIMESTAMPTZ) && depends_on_zone(text) => {
                if self.earlier.is_materialized {
                    // The same instant, in the form whose plan names the view's rollups.
                    return Ok((self.coerce(value, Type::TIMESTAMP, context)?.into(), context));
                }
                self.earlier.signs.lacks_offset = true;
                return Ok((value, context));
            }
            Bound::Typed(Expr { of, .. }) if self.was_wrapped(*of, to) => {
                let item = self.earlier_item(value, to)?;
                let item = self.coerce(item, to.item(), Context::Explicit)?;
                return Ok((array_of(item).into(), Context::Explicit));
            }
            Bound::Typed(Expr { of, .. }) => match (of.base, to.base) {
                (_, Base::Date) if is_number(*of) && is_moment(to) => "'1970-01-01'::date + x::integer",
                (_, Base::Timestamp) if is_number(*of) && is_moment(to) => {
                    "'1970-01-01'::timestamp + x * '1 microsecond'::interval"
                }
                _ if is_number(*of) && is_moment(to) => {
                    "'1970-01-01 00:00Z'::timestamptz + x * '1 microsecond'::interval"
                }
                (Base::Date, _) if is_moment(*of) && is_number(to) => "x - '1970-01-01'::date",
                _ if is_moment(*of) && is_number(to) => "extract(epoch FROM x) * 1000000",
                (Base::Bool, _) if is_number(to) && to != Type::INT4 => "x::integer",
                (_, Base::Bool) if is_number(*of) && *of != Type::INT4 => "x <> 0",
                _ if of.casts_to(to, context) => return Ok((value, context)),
                _ => return Ok((value, Context::Explicit)),
            },
            Bound::Unknown(_) => return Ok((value, context)),
        };
        Ok((self.in_terms_of(meaning, value)?.into(), Context::Explicit))
    }

    /// Whether the cast made an array of a single value.
    pub(super) fn was_wrapped(&self, from: Type, to: Type) -> bool {
        self.is_earlier() && to.is_array() && !from.is_array() && !from.casts_to(to, Context::Explicit)
    }

    /// On its way into an array of integers, a number lost its fraction.
    pub(super) fn earlier_item(&mut self, value: Bound, array: Type) -> Result<Bound> {
        let has_fraction = value.of().is_some_and(|of| of.category() == Category::Number && !of.is_integer());
        match has_fraction && array.item().is_integer() {
            true => self.in_terms_of("trunc(x)", value).map(Bound::from),
            false => Ok(value),
        }
    }

    /// `sql` has one name, `x`.
    fn in_terms_of(&mut self, sql: &str, x: Bound) -> Result<Expr> {
        let mut scope = Scope { relations: Vec::new(), columns: vec![("x".to_owned(), self.settled(x)?)] };
        let outer = self.stored.take();
        let value = with_expression(sql, |meaning| {
            self.within(&mut scope, |binder| {
                binder.at(Place::plain("a cast"), |binder| binder.typed(&meaning))
            })
        });
        self.stored = outer;
        value
    }
}

pub(super) fn array_of(item: Expr) -> Expr {
    Expr { of: item.of.array(), kind: Kind::Array(vec![item]) }
}

/// The type in which values of several categories met.
pub(super) fn mixed_type(inputs: &[Option<Type>]) -> Option<Type> {
    crate::types::common_type(inputs.iter().copied()).err().and_then(|_| common_type(inputs))
}

/// Text gives way to all others, and a number to a date or a timestamp.
fn common_type(inputs: &[Option<Type>]) -> Option<Type> {
    let rank = |of: &Type| match of.category() {
        Category::String => 0,
        Category::Boolean => 1,
        Category::Number => 2,
        _ => 3,
    };
    let (types, highest) = (inputs.iter().flatten(), inputs.iter().flatten().map(rank).max()?);
    let common =
        crate::types::common_type(types.filter(|of| rank(of) == highest).map(|of| Some(*of))).ok()?;
    Some(common.unmodified())
}

fn depends_on_zone(text: &str) -> bool {
    let [one, other] =
        ["UTC", "Asia/Tokyo"].map(|zone| Zone::named(zone).and_then(|zone| timestamptz(text, &zone)).ok());
    one != other && !text.trim().eq_ignore_ascii_case("now")
}

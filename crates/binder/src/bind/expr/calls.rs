//! Calls of functions and operators.

use crate::ast::folded;
use berth_sql::reference::{self, is_operator};
use berth_sql::session::SESSION;
use berth_types::{Code, Error, Result};
use datafusion::execution::SessionStateDefaults;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::rows::Field;
use super::{Bound, Unknown};
use crate::bind::{Binder, unsupported, words};
use crate::functions::resolve::{Choice, NoChoice, resolve};
use crate::functions::{Function, Lowering, overloads};
use crate::tree::{Expr, Kind};
use crate::types::{Base, Category, Context, Type};

/// That of `normalize(text)` or `normalize(text, NFD)`, where it is a word and no column.
fn normal_form(arguments: &[FunctionArg]) -> Option<&'static str> {
    match arguments {
        [_] => Some("NFC"),
        [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Identifier(word)))] => {
            ["NFC", "NFD", "NFKC", "NFKD"]
                .into_iter()
                .find(|form| form.eq_ignore_ascii_case(&word.to_string()))
        }
        _ => None,
    }
}

impl Binder<'_> {
    pub(in crate::bind) fn function(&mut self, call: &ast::Function) -> Result<Expr> {
        if let Some(value) = self.call_over_rows(call)? {
            self.terms.columns += 1;
            return self.earlier_result(value);
        }
        let name = self.qualified(words(&call.name))?;
        let name = match name.schema.as_deref() {
            None | Some("pg_catalog" | "information_schema") => name.table,
            Some(_) => return Err(reference::missing_call(&name.to_string())),
        };
        let written = match (&call.args, &call.parameters) {
            (FunctionArguments::None, FunctionArguments::None) => &[][..],
            (FunctionArguments::List(list), FunctionArguments::None) if list.clauses.is_empty() => &list.args,
            (FunctionArguments::Subquery(query), _) if name == "array" => return self.array_of_query(query),
            _ => return Err(Code::Syntax.error(format!("syntax error in the arguments of {name}"))),
        };
        if name == "row" {
            let fields = self.fields(Field::all(written)?)?;
            return self.row(fields);
        }
        if name == "normalize"
            && let Some(form) = normal_form(written)
        {
            let mut arguments = self.arguments(&written[..1])?;
            arguments.push(super::text(form).into());
            return self.call(&name, arguments);
        }
        let defaults =
            overloads(&name).iter().map(|line| line.defaults).find(|defaults| !defaults.is_empty());
        let arguments = match defaults {
            Some(defaults) => self.arguments_with_defaults(&name, written, defaults)?,
            // The words in `xmlparse(content '<a/>')` are no mistake of the client's.
            None => self.arguments(written).map_err(|error| lacked(&name).unwrap_or(error))?,
        };
        match &*name {
            "coalesce" | "greatest" | "least" | "nullif" => self.choice(&name, arguments),
            _ if let Some(value) = self.session_function(&name, &arguments) => value,
            _ if let Some(to) = as_cast(&name, &arguments) => {
                self.coerce(arguments.into_iter().next().expect("it has one"), to, Context::Explicit)
            }
            _ => self.call(&name, arguments),
        }
    }

    pub(in crate::bind) fn arguments(&mut self, written: &[FunctionArg]) -> Result<Vec<Bound>> {
        let argument = |field| match field {
            Field::Value(value) => self.expr(value),
            Field::All(name) => self.whole_row(name).map(Bound::Typed),
        };
        Field::all(written)?.into_iter().map(argument).collect()
    }

    /// All that the function takes, in order.
    fn arguments_with_defaults(
        &mut self,
        function: &str,
        written: &[FunctionArg],
        defaults: &[(&str, Option<&str>)],
    ) -> Result<Vec<Bound>> {
        let (mut given, mut has_named) = (vec![None; defaults.len()], false);
        let mismatch = || Code::UndefinedFunction.error(format!("function {function} has no such arguments"));
        for (position, argument) in written.iter().enumerate() {
            let (position, value) = match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) if !has_named => (Some(position), value),
                FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => {
                    has_named = true;
                    (defaults.iter().position(|(own, _)| *own == folded(name)), value)
                }
                _ => return Err(Code::Syntax.error("positional argument cannot follow named argument")),
            };
            let Some(place @ None) = position.and_then(|position| given.get_mut(position)) else {
                return Err(mismatch());
            };
            *place = Some(self.expr(value)?);
        }
        let or_default = |(value, (_, default)): (Option<Bound>, &(&str, Option<&str>))| {
            value.or(default.map(|default| Bound::Unknown(Unknown::Quoted(default.into(), Span::empty()))))
        };
        given.into_iter().zip(defaults).map(or_default).collect::<Option<_>>().ok_or_else(mismatch)
    }

    pub(in crate::bind) fn operator(&mut self, name: &str, left: Bound, right: Bound) -> Result<Expr> {
        self.call(name, vec![left, right])
    }

    /// Of a scalar function, an operator, or a function that returns a set.
    pub(in crate::bind) fn call(&mut self, name: &str, arguments: Vec<Bound>) -> Result<Expr> {
        let (function, arguments, of) = self.overload(name, arguments)?;
        match function.lowering {
            Lowering::Set(_) => self.check_set_call()?,
            Lowering::Aggregate(_) | Lowering::OrderedSet(_) | Lowering::Window(_) => {
                return Err(Code::WrongObjectType.error(format!("{name} cannot be called in this way")));
            }
            _ => {}
        }
        Ok(Expr { kind: Kind::Call(function, arguments), of })
    }

    /// The line of the table, the arguments as it takes them, and the type of the result.
    pub(in crate::bind) fn overload(
        &mut self,
        name: &str,
        arguments: Vec<Bound>,
    ) -> Result<(&'static Function, Vec<Expr>, Type)> {
        let arguments = if self.is_earlier() { self.earlier_arguments(name, arguments)? } else { arguments };
        let choice = match self.choose(name, &Vec::from_iter(arguments.iter().map(Bound::of))) {
            // No line can say the types that these two give.
            Err(refusal) if self.may_call_kernels() || ["flatten", "named_struct"].contains(&name) => {
                return self.kernel(name, arguments)?.ok_or(refusal);
            }
            other => other?,
        };
        let arguments = arguments.into_iter().zip(choice.arguments);
        let arguments = arguments.map(|(value, to)| self.coerce(value, to, Context::Implicit));
        Ok((choice.function, arguments.collect::<Result<_>>()?, choice.result))
    }

    pub(super) fn choose(&self, name: &str, given: &[Option<Type>]) -> Result<Choice> {
        let lines = overloads(name);
        match resolve(lines, given, is_operator(name)) {
            Ok(Choice { function: Function { lowering: Lowering::Missing, .. }, .. }) => {
                Err(unsupported(format!("the {}", described(name, given))))
            }
            Ok(choice) => Ok(choice),
            Err(NoChoice::Ambiguous) => Err(Code::AmbiguousFunction
                .error(format!("{} is not unique: add a cast", described(name, given)))),
            Err(NoChoice::NoneFits) if lines.is_empty() && is_of_datafusion(name) => {
                Err(unsupported(format!("the function {name}")))
            }
            Err(NoChoice::NoneFits) if lines.is_empty() => Err(reference::missing_call(name)),
            Err(NoChoice::NoneFits) => Err(no_overload(name, given)),
        }
    }
}

/// `date(x)` is a cast, unless a function of that name takes exactly that type (step 3 of section 10.3).
fn as_cast(name: &str, arguments: &[Bound]) -> Option<Type> {
    let [value] = arguments else { return None };
    let to = Type::named(name).filter(|to| to.base != Base::Record)?;
    let has_function = resolve(overloads(name), &[value.of()], false).is_ok();
    (!has_function && value.of().is_none_or(|of| of.casts_to(to, Context::Explicit))).then_some(to)
}

/// Whether it is one of DataFusion's functions. One that has no line is no mistake of a client that knows those.
fn is_of_datafusion(name: &str) -> bool {
    SESSION.scalar_functions().contains_key(name)
        && SessionStateDefaults::default_scalar_functions().iter().any(|function| function.name() == name)
}

/// The error for a function that only PostgreSQL has.
fn lacked(name: &str) -> Option<Error> {
    let is_ours = !overloads(name).is_empty() || Type::named(name).is_some() || name == "pg_typeof";
    Some(reference::missing_call(name)).filter(|error| !is_ours && error.code == Code::Unsupported)
}

/// The table has all of PostgreSQL's operators for Berth's types, but not all forms of its functions.
fn no_overload(name: &str, given: &[Option<Type>]) -> Error {
    let letter = |of: &Option<Type>| match of.map(|of| (of.base, of.category())) {
        None => b'P',
        Some((_, Category::Array)) => b'A',
        Some((_, Category::Boolean)) => b'B',
        Some((_, Category::Number)) => b'N',
        Some((_, Category::String)) => b'S',
        Some((_, Category::Timespan)) => b'T',
        Some((Base::Time, _)) => b'H',
        Some((_, Category::DateTime)) => b'D',
        Some((Base::Bytea, _)) => b'Y',
        Some((Base::Record, _)) => b'C',
        Some(_) => b'U',
    };
    let takes_as_many = |line: &&Function| line.arguments.len() == given.len();
    let is_missing_form = !overloads(name).iter().any(takes_as_many)
        && reference::has_signature(name, &Vec::from_iter(given.iter().map(letter)));
    match is_missing_form {
        true => unsupported(format!("the {}", described(name, given))),
        false if is_operator(name) => {
            Code::UndefinedFunction.error(described(name, given).replacen(' ', " does not exist: ", 1))
        }
        false => Code::UndefinedFunction.error(format!("{} does not exist", described(name, given))),
    }
}

fn described(name: &str, given: &[Option<Type>]) -> String {
    let types = Vec::from_iter(given.iter().map(|of| of.map_or("unknown".into(), |of| of.to_string())));
    match &types[..] {
        [left, right] if is_operator(name) => format!("operator {left} {name} {right}"),
        [only] if is_operator(name) => format!("operator {name} {only}"),
        _ => format!("function {name}({})", types.join(", ")),
    }
}

//! Follows a JSON path through a document. Every value is its text, as `jsonb` prints it.
//!
//! A short path can take time and memory by a power of the document's size, so a walk asks the meter as it goes.

use std::cmp::Ordering;

use berth_types::{Code, Error};

use super::tree::{LAST_LEVEL, Node, Path, STARTS_WITH, Step};
use crate::bounds::meter::{self, CALL_STEPS_MAX};
use crate::literals::json::{Parts, kind_of, member, parts, quoted, unquoted};
use crate::numeric::{Number, Rounding};

const STEPS_PER_BYTE: usize = 2;
const STEPS_PER_VALUE: usize = 50;
const STEPS_BETWEEN_CHECKS: usize = 1 << 20;
/// What a value takes in a list, beside its text.
const VALUE_BYTES: usize = 48;
/// What is found is copied to a column, whose buffer doubles.
const COPIES: usize = 4;
/// The `id` of `.keyvalue()` is the number of a document times this, and the object's place in it.
const IDS_PER_DOCUMENT: usize = 10_000_000_000;

/// Why a walk ends early.
enum Stop {
    /// Only one value was sought.
    Enough,
    /// The document does not suit the path. A predicate is then unknown, and `silent` hides it.
    Misfit(Error),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

type Walked<T = ()> = Result<T, Stop>;

fn misfit<T>(code: Code, message: impl Into<String>) -> Walked<T> {
    Err(Stop::Misfit(code.error(message)))
}

#[derive(Default)]
struct Found {
    values: Vec<String>,
    one_will_do: bool,
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    /// `@`.
    current: &'a str,
    /// Of the array whose subscript this is.
    size: usize,
    /// A step that does not suit its value finds nothing, as in lax mode and after `.**`.
    is_lenient: bool,
}

pub struct Walk<'a> {
    path: &'a Path,
    root: &'a str,
    /// An object. An operator has none, and takes each variable for null.
    variables: Option<&'a str>,
    held_bytes: usize,
    steps: usize,
    next_check: usize,
    objects_made: usize,
}

impl<'a> Walk<'a> {
    /// The caller has `held_bytes` of earlier results.
    pub fn new(path: &'a Path, root: &'a str, variables: Option<&'a str>, held_bytes: usize) -> Walk<'a> {
        Walk { path, root, variables, held_bytes, steps: 0, next_check: 0, objects_made: 0 }
    }

    /// The values that the path finds, and the misfit that came after them, if any.
    pub fn run(mut self, one_will_do: bool) -> Result<(Vec<String>, Option<Error>), Error> {
        let is_lax = !self.path.is_strict;
        let mut found = Found { values: Vec::new(), one_will_do: one_will_do && is_lax };
        let scope = Scope { current: self.root, size: 0, is_lenient: is_lax };
        match self.node(&self.path.node, &[], scope, &mut found) {
            Ok(()) | Err(Stop::Enough) => Ok((found.values, None)),
            Err(Stop::Misfit(error)) => Ok((found.values, Some(error))),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    fn spend(&mut self, steps: usize) -> Result<(), Error> {
        self.steps = self.steps.saturating_add(steps).saturating_add(STEPS_PER_VALUE);
        if self.steps < self.next_check {
            return Ok(());
        }
        if self.steps as f64 > CALL_STEPS_MAX {
            return Err(Code::TooComplex.error("a JSON path has too much to do for one document"));
        }
        self.next_check = self.steps + STEPS_BETWEEN_CHECKS;
        meter::check().and_then(|()| meter::admit(COPIES * self.held_bytes, 0.0)).map_err(crate::error)
    }

    /// Takes `steps` from each of its values.
    fn node(&mut self, node: &Node, steps: &[Step], scope: Scope, found: &mut Found) -> Walked {
        let value = match node {
            Node::Chain(start, steps) => return self.node(start, steps, scope, found),
            Node::Root => self.root,
            Node::Current => scope.current,
            Node::Last => &(scope.size as i64 - 1).to_string(),
            Node::Number(number) => &number.to_string(),
            Node::Constant(text) => text,
            Node::Variable(name) => {
                let missing =
                    || Code::UndefinedObject.error(format!("could not find jsonpath variable \"{name}\""));
                self.spend(self.variables.map_or(0, str::len) * STEPS_PER_BYTE)?;
                self.variables.map_or(Ok(Some("null")), |all| member(all, name))?.ok_or_else(missing)?
            }
            Node::Signed(sign, operand) => {
                for value in self.operand(operand, true, scope)? {
                    match self.number(&value)? {
                        Some(number) if *sign == "-" => {
                            self.follow(&number.negated().to_string(), steps, scope, found)?
                        }
                        Some(_) => self.follow(&value, steps, scope, found)?,
                        None if found.one_will_do && steps.is_empty() => {}
                        None => {
                            let message =
                                format!("operand of unary jsonpath operator {sign} is not a numeric value");
                            return misfit(Code::JsonNumberNotFound, message);
                        }
                    }
                }
                return Ok(());
            }
            Node::Binary(operator, both) if !node.is_predicate() => {
                &self.arithmetic(operator, both, scope)?.to_string()
            }
            test => self.test(test, scope)?.map_or("null", |holds| if holds { "true" } else { "false" }),
        };
        self.follow(value, steps, scope, found)
    }

    /// All its values. If it `unwraps`, lax mode has an array's items in the array's place.
    fn operand(&mut self, node: &Node, unwraps: bool, scope: Scope) -> Walked<Vec<String>> {
        let mut found = Found::default();
        crate::with_room(|| self.node(node, &[], scope, &mut found))?;
        if unwraps && !self.path.is_strict && found.values.iter().any(|value| kind_of(value) == "array") {
            for value in std::mem::take(&mut found.values) {
                self.follow(&value, &[Step::Items], scope, &mut found)?;
            }
        }
        Ok(found.values)
    }

    fn number(&mut self, value: &str) -> Result<Option<Number>, Error> {
        if kind_of(value) != "number" {
            return Ok(None);
        }
        // Digits are converted in quadratic time.
        self.spend(value.len().saturating_pow(2) / 256)?;
        Number::read(value).transpose()
    }

    fn only_number(&mut self, values: &[String]) -> Result<Option<Number>, Error> {
        if let [value] = values { self.number(value) } else { Ok(None) }
    }

    fn arithmetic(&mut self, operator: &str, [left, right]: &[Node; 2], scope: Scope) -> Walked<Number> {
        let (left, right) = (self.operand(left, true, scope)?, self.operand(right, true, scope)?);
        let mut number = |values: &[String], side: &str| match self.only_number(values)? {
            Some(number) => Ok(number),
            None => misfit(
                Code::JsonSingletonRequired,
                format!("{side} operand of jsonpath operator {operator} is not a single numeric value"),
            ),
        };
        let (left, right) = (number(&left, "left")?, number(&right, "right")?);
        let result = match operator {
            "+" => left.plus(&right),
            "-" => left.minus(&right),
            "*" => left.times(&right),
            "/" => left.over(&right),
            _ => left.remainder(&right),
        };
        result.map_err(|error| match error.code {
            Code::DivisionByZero | Code::OutOfRange => Stop::Misfit(error),
            _ => Stop::Failed(error),
        })
    }

    fn follow(&mut self, value: &str, steps: &[Step], scope: Scope, found: &mut Found) -> Walked {
        let takes_items = match steps.first() {
            Some(Step::Method(name)) => !["type", "size"].contains(name),
            step => matches!(step, Some(Step::Member(_) | Step::Members | Step::Filter(_))),
        };
        crate::with_room(|| match takes_items && !self.path.is_strict && kind_of(value) == "array" {
            true => {
                self.children(value)?.into_iter().try_for_each(|item| self.step(item, steps, scope, found))
            }
            false => self.step(value, steps, scope, found),
        })
    }

    /// An array's items, or an object's values.
    fn children<'v>(&mut self, value: &'v str) -> Result<Vec<&'v str>, Error> {
        let children = match parts(value)? {
            Parts::Array(items) => items,
            Parts::Object(members) => members.into_iter().map(|(_, value)| value).collect(),
            Parts::Scalar(_) => Vec::new(),
        };
        self.held_bytes += size_of_val(&children[..]) / COPIES;
        self.spend(value.len() * STEPS_PER_BYTE).map(|()| children)
    }

    /// Takes the first of `steps` from `value` as it is, and follows the rest.
    fn step(&mut self, value: &str, steps: &[Step], scope: Scope, found: &mut Found) -> Walked {
        self.spend(value.len() * STEPS_PER_BYTE)?;
        let Some((step, rest)) = steps.split_first() else {
            self.held_bytes += value.len() + VALUE_BYTES;
            found.values.push(value.to_owned());
            return if found.one_will_do { Err(Stop::Enough) } else { Ok(()) };
        };
        let lacks = |code, message: &str| if scope.is_lenient { Ok(()) } else { misfit(code, message) };
        match (step, kind_of(value)) {
            (Step::Member(key), "object") => match member(value, key)? {
                Some(inner) => self.follow(inner, rest, scope, found),
                None => {
                    lacks(Code::JsonMemberNotFound, &format!("JSON object does not contain key \"{key}\""))
                }
            },
            (Step::Member(_), _) => {
                lacks(Code::JsonMemberNotFound, "jsonpath member accessor can only be applied to an object")
            }
            (Step::Members, "object") | (Step::Items, "array") => {
                self.children(value)?.into_iter().try_for_each(|child| self.follow(child, rest, scope, found))
            }
            (Step::Members, _) => lacks(
                Code::JsonObjectNotFound,
                "jsonpath wildcard member accessor can only be applied to an object",
            ),
            (Step::Items | Step::Subscripts(_) | Step::Method("size"), kind)
                if self.path.is_strict && kind != "array" =>
            {
                lacks(
                    Code::JsonArrayNotFound,
                    "jsonpath array accessor or .size() can only be applied to an array",
                )
            }
            // Lax mode takes any other value for an array of one.
            (Step::Items, _) => self.follow(value, rest, scope, found),
            (Step::Subscripts(subscripts), kind) => {
                let items = if kind == "array" { self.children(value)? } else { vec![value] };
                let (inside, last) = (Scope { size: items.len(), ..scope }, items.len() as i64 - 1);
                for (from, to) in subscripts {
                    let from = self.position(from, inside)?;
                    let to = to.as_ref().map_or(Ok(from), |to| self.position(to, inside))?;
                    if from < 0 || from > to || to > last {
                        lacks(Code::InvalidJsonSubscript, "jsonpath array subscript is out of bounds")?;
                    }
                    (from.max(0)..=to.min(last))
                        .try_for_each(|at| self.follow(items[at as usize], rest, scope, found))?;
                }
                Ok(())
            }
            (Step::Descendants(from, to), _) => {
                self.descend(value, 0, (*from, *to), rest, Scope { is_lenient: true, ..scope }, found)
            }
            (Step::Filter(test), _) => match self.test(test, Scope { current: value, ..scope })? {
                Some(true) => self.follow(value, rest, scope, found),
                _ => Ok(()),
            },
            (Step::Method("keyvalue"), _) => self.pairs(value, rest, scope, found),
            (Step::Method(name), _) => {
                let result = self.method(name, value)?;
                self.follow(&result, rest, scope, found)
            }
        }
    }

    fn position(&mut self, subscript: &Node, scope: Scope) -> Walked<i64> {
        let held_bytes = self.held_bytes;
        let values = self.operand(subscript, false, scope)?;
        self.held_bytes = held_bytes;
        let Some(number) = self.only_number(&values)? else {
            return misfit(
                Code::InvalidJsonSubscript,
                "jsonpath array subscript is not a single numeric value",
            );
        };
        match number.rounded(0, Rounding::TowardZero)?.integer::<i32>("integer") {
            Ok(position) => Ok(position.into()),
            Err(_) => misfit(Code::InvalidJsonSubscript, "jsonpath array subscript is out of integer range"),
        }
    }

    fn descend(
        &mut self,
        value: &str,
        level: u32,
        (from, to): (u32, u32),
        rest: &[Step],
        scope: Scope,
        found: &mut Found,
    ) -> Walked {
        let is_leaf = level > 0 && !value.starts_with(['[', '{']);
        if level >= from || is_leaf && (from, to) == (LAST_LEVEL, LAST_LEVEL) {
            self.follow(value, rest, scope, found)?;
        }
        let children = if level < to { self.children(value)? } else { Vec::new() };
        children.into_iter().try_for_each(|child| {
            crate::with_room(|| self.descend(child, level + 1, (from, to), rest, scope, found))
        })
    }

    /// `.keyvalue()`.
    fn pairs(&mut self, object: &str, rest: &[Step], scope: Scope, found: &mut Found) -> Walked {
        let Parts::Object(members) = parts(object)? else {
            return misfit(
                Code::JsonObjectNotFound,
                "jsonpath item method .keyvalue() can only be applied to an object",
            );
        };
        let place_in = |whole: &str| {
            object.as_ptr().addr().checked_sub(whole.as_ptr().addr()).filter(|at| *at < whole.len())
        };
        self.objects_made += 1;
        self.held_bytes += size_of_val(&members[..]);
        let id = place_in(self.root)
            .or_else(|| Some(IDS_PER_DOCUMENT + place_in(self.variables?)?))
            .unwrap_or(IDS_PER_DOCUMENT * (1 + self.objects_made));
        members.into_iter().try_for_each(|(key, value)| {
            let pair = format!("{{\"id\": {id}, \"key\": {}, \"value\": {value}}}", quoted(&key));
            self.held_bytes += pair.len();
            self.follow(&pair, rest, scope, found)
        })
    }

    fn method(&mut self, name: &str, value: &str) -> Walked<String> {
        let refusal = |takes| {
            misfit(
                Code::NonNumericJsonItem,
                format!("jsonpath item method .{name}() can only be applied to {takes}"),
            )
        };
        Ok(match (name, kind_of(value)) {
            ("type", kind) => quoted(kind),
            ("size", "array") => self.children(value)?.len().to_string(),
            ("size", _) => "1".into(),
            ("double", kind) => match (kind, unquoted(value)?.and_then(|text| double(&text))) {
                ("number", Some(_)) => value.into(),
                ("string", Some(double)) => Number::of_float(double, f64::DIGITS).to_string(),
                _ => return refusal("a string or a number that is a finite double precision"),
            },
            _ => match (name, self.number(value)?) {
                (_, None) => return refusal("a numeric value"),
                ("abs", Some(number)) => number.abs().to_string(),
                ("floor", Some(number)) => number.rounded(0, Rounding::Down)?.to_string(),
                (_, Some(number)) => number.rounded(0, Rounding::Up)?.to_string(),
            },
        })
    }

    /// `None` is unknown.
    fn test(&mut self, test: &Node, scope: Scope) -> Result<Option<bool>, Error> {
        let held_bytes = self.held_bytes;
        let truth = crate::with_room(|| self.truth(test, scope));
        self.held_bytes = held_bytes;
        match truth {
            Ok(truth) => Ok(truth),
            Err(Stop::Enough) => Ok(Some(true)),
            Err(Stop::Misfit(_)) => Ok(None),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    fn truth(&mut self, test: &Node, scope: Scope) -> Walked<Option<bool>> {
        Ok(match test {
            Node::Not(test) => self.test(test, scope)?.map(|holds| !holds),
            Node::IsUnknown(test) => Some(self.test(test, scope)?.is_none()),
            Node::Exists(value) => {
                let mut found = Found { values: Vec::new(), one_will_do: !self.path.is_strict };
                self.node(value, &[], scope, &mut found)?;
                Some(!found.values.is_empty())
            }
            Node::Binary(operator @ ("&&" | "||"), both) => {
                let decisive = *operator == "||";
                match self.test(&both[0], scope)? {
                    left if left == Some(decisive) => left,
                    left => self
                        .test(&both[1], scope)?
                        .and_then(|right| if right == decisive { Some(right) } else { left }),
                }
            }
            Node::Binary(operator, both) => {
                let left = self.operand(&both[0], true, scope)?;
                let right = self.operand(&both[1], *operator != STARTS_WITH, scope)?;
                let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
                any(self.path.is_strict, pairs.map(|(left, right)| self.compare(operator, left, right)))?
            }
            Node::LikeRegex(value, regex) => {
                let (is_strict, values) = (self.path.is_strict, self.operand(value, true, scope)?);
                let matches = |value: &String| {
                    self.spend(value.len().saturating_mul(regex.steps_per_byte))?;
                    let text = unquoted(value)?.filter(|_| kind_of(value) == "string");
                    Ok(text.map(|text| regex.pattern.is_match(&text)))
                };
                any(is_strict, values.iter().map(matches))?
            }
            _ => unreachable!("the parser takes only a predicate here"),
        })
    }

    fn compare(&mut self, operator: &str, left: &str, right: &str) -> Result<Option<bool>, Error> {
        self.spend((left.len() + right.len()) * STEPS_PER_BYTE)?;
        let order = match (kind_of(left), kind_of(right)) {
            ("string", "string") => {
                let (left, right) =
                    (unquoted(left)?.unwrap_or_default(), unquoted(right)?.unwrap_or_default());
                if operator == STARTS_WITH {
                    return Ok(Some(left.starts_with(&*right)));
                }
                left.cmp(&right)
            }
            _ if operator == STARTS_WITH => return Ok(None),
            ("number", "number") => self.number(left)?.cmp(&self.number(right)?),
            ("boolean", "boolean") | ("null", "null") => left.cmp(right),
            ("null", _) | (_, "null") => return Ok(Some(operator == "!=")),
            _ => return Ok(None),
        };
        Ok(Some(match order {
            Ordering::Less => matches!(operator, "<" | "<=" | "!="),
            Ordering::Equal => matches!(operator, "==" | "<=" | ">="),
            Ordering::Greater => matches!(operator, ">" | ">=" | "!="),
        }))
    }
}

/// Whether one of them is true. In strict mode, one that is unknown outweighs that.
fn any(
    is_strict: bool,
    truths: impl Iterator<Item = Result<Option<bool>, Error>>,
) -> Result<Option<bool>, Error> {
    let (decisive, mut so_far) = ((!is_strict).then_some(true), Some(false));
    for truth in truths {
        match truth? {
            truth if truth == decisive => return Ok(truth),
            Some(false) => {}
            truth => so_far = truth,
        }
    }
    Ok(so_far)
}

/// `None` unless it is a finite number, and not too small for a double.
fn double(text: &str) -> Option<f64> {
    let is_zero = !text.split(['e', 'E']).next()?.contains(|digit| matches!(digit, '1'..='9'));
    text.trim_ascii().parse().ok().filter(|double: &f64| double.is_finite() && (*double != 0.0 || is_zero))
}

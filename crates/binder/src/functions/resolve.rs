//! Chooses among the overloads of a function or an operator, by sections 10.2 and 10.3 of PostgreSQL's manual.
//!
//! The steps are numbered as for a function. An argument's type is `None` while it is unknown.

use super::{Function, Slot};
use crate::types::{Base, Category, Context, Type, common_type};

#[derive(Debug, Clone, PartialEq)]
pub struct Choice {
    pub function: &'static Function,
    /// What each argument must be cast to. One that has the wanted type keeps its modifier.
    pub arguments: Vec<Type>,
    pub result: Type,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NoChoice {
    NoneFits,
    Ambiguous,
}

/// One that PostgreSQL lacks is chosen only for a call that PostgreSQL would refuse.
pub fn resolve(
    overloads: &[&'static Function],
    given: &[Option<Type>],
    is_operator: bool,
) -> Result<Choice, NoChoice> {
    let among =
        |extensions| overloads.iter().copied().filter(move |function| function.is_extension == extensions);
    match choose(among(false), given, is_operator) {
        Err(NoChoice::NoneFits) => choose(among(true), given, is_operator),
        outcome => outcome,
    }
}

fn choose(
    overloads: impl Iterator<Item = &'static Function>,
    given: &[Option<Type>],
    is_operator: bool,
) -> Result<Choice, NoChoice> {
    // Step 1.
    let mut candidates = Vec::from_iter(overloads.filter(|function| match function.is_variadic {
        true => function.arguments.len() <= given.len(),
        false => function.arguments.len() == given.len(),
    }));
    // Step 2. Beside an operator, an unknown is taken for the other's type.
    let exact = |position: usize| match given {
        [left, right] if is_operator => given[position].or(*left).or(*right),
        _ => given[position],
    };
    let is_exact = |function: &&&Function| {
        (0..given.len()).all(|at| exact(at).is_some_and(|of| slot(function, at).is_exactly(of)))
    };
    if let Some(function) = candidates.iter().filter(is_exact).min_by_key(|function| function.is_variadic) {
        return apply(function, given).ok_or(NoChoice::NoneFits);
    }
    // Step 4a.
    candidates.retain(|function| apply(function, given).is_some());
    // Step 4c.
    keep_best(&mut candidates, given, Slot::is_exactly);
    // Step 4d.
    keep_best(&mut candidates, given, |slot, of| {
        slot.is_exactly(of) || slot.is_preferred() && slot.category() == of.category()
    });
    keep_likeliest_for_unknowns(&mut candidates, given);
    keep_those_for_known_type(&mut candidates, given);
    let chosen = match candidates[..] {
        [] => return Err(NoChoice::NoneFits),
        [only] => only,
        // Step 1b: a variadic one gives way to one that takes the same types.
        [first, second] if (0..given.len()).all(|at| slot(first, at) == slot(second, at)) => {
            if first.is_variadic { second } else { first }
        }
        _ => return Err(NoChoice::Ambiguous),
    };
    apply(chosen, given).ok_or(NoChoice::NoneFits)
}

fn slot(function: &Function, position: usize) -> Slot {
    function.arguments[position.min(function.arguments.len() - 1)]
}

impl Slot {
    fn is_exactly(self, of: Type) -> bool {
        matches!(self, Slot::Is(wanted) if wanted.is(of))
    }

    fn is_preferred(self) -> bool {
        matches!(self, Slot::Is(wanted) if wanted.is_preferred())
    }

    fn category(self) -> Category {
        if let Slot::Is(wanted) = self { wanted.category() } else { Category::Pseudo }
    }
}

/// Keeps those with the most arguments of known type that pass the test.
fn keep_best(
    candidates: &mut Vec<&'static Function>,
    given: &[Option<Type>],
    test: impl Fn(Slot, Type) -> bool,
) {
    let score = |function: &Function| {
        given.iter().enumerate().filter(|(at, of)| of.is_some_and(|of| test(slot(function, *at), of))).count()
    };
    let best = candidates.iter().map(|function| score(function)).max();
    candidates.retain(|function| Some(score(function)) == best);
}

/// Step 4e: an unknown is a string if any overload takes one, and otherwise of the one category that all take.
fn keep_likeliest_for_unknowns(candidates: &mut Vec<&'static Function>, given: &[Option<Type>]) {
    let mut kept = candidates.clone();
    for at in (0..given.len()).filter(|at| given[*at].is_none()) {
        let slots = || candidates.iter().map(|function| slot(function, at));
        let category = match slots().next().map(Slot::category) {
            _ if slots().any(|slot| slot.category() == Category::String) => Category::String,
            Some(first) if slots().all(|slot| slot.category() == first) => first,
            _ => return,
        };
        let has_preferred = slots().any(|slot| slot.category() == category && slot.is_preferred());
        kept.retain(|function| {
            let slot = slot(function, at);
            slot.category() == category && (slot.is_preferred() || !has_preferred)
        });
    }
    if !kept.is_empty() {
        *candidates = kept;
    }
}

/// Step 4f: if the known arguments have one type, the unknown ones may have it too.
fn keep_those_for_known_type(candidates: &mut Vec<&'static Function>, given: &[Option<Type>]) {
    let mut known = given.iter().flatten();
    if let Some(first) = known.next().filter(|first| known.all(|other| other.is(**first))) {
        let assumed = vec![Some(*first); given.len()];
        let mut fitting = candidates.iter().filter(|function| apply(function, &assumed).is_some());
        if let (Some(&only), None) = (fitting.next(), fitting.next()) {
            *candidates = vec![only];
        }
    }
}

/// The types of a call, if the overload can take these arguments.
fn apply(function: &'static Function, given: &[Option<Type>]) -> Option<Choice> {
    let known = || given.iter().enumerate().filter_map(|(at, of)| Some((slot(function, at), (*of)?)));
    let (mut element, mut compatibles): (Option<Type>, Vec<Option<Type>>) = (None, Vec::new());
    // The most that any array has.
    let mut dimensions = 0;
    for (slot, of) in known() {
        let item = match slot {
            Slot::Is(wanted) if !of.casts_to(wanted, Context::Implicit) => return None,
            Slot::Is(_) | Slot::Any => continue,
            Slot::AnyNonArray if of.is_array() => return None,
            Slot::AnyElement | Slot::AnyNonArray | Slot::AnyCompatible => of.unmodified(),
            Slot::AnyArray | Slot::AnyCompatibleArray => {
                dimensions = dimensions.max(of.as_array()?.dimensions);
                of.as_array()?.item().unmodified()
            }
        };
        match slot {
            Slot::AnyCompatible | Slot::AnyCompatibleArray => compatibles.push(Some(item)),
            _ if !element.get_or_insert(item).is(item) => return None,
            _ => {}
        }
    }
    // Where only unknowns stand, PostgreSQL would refuse some calls. They are text.
    let (element, compatible) = (element.unwrap_or(Type::TEXT), common_type(compatibles).ok()?);
    let array_of = |item: Type| Type { dimensions: dimensions.max(item.dimensions + 1), ..item };
    let concrete = |slot| match slot {
        Slot::Is(of) => of,
        Slot::Any => Type::TEXT,
        Slot::AnyElement | Slot::AnyNonArray => element,
        Slot::AnyArray => array_of(element),
        Slot::AnyCompatible => compatible,
        Slot::AnyCompatibleArray => array_of(compatible),
    };
    let argument = |(at, of): (usize, &Option<Type>)| {
        let (slot, wanted) = (slot(function, at), concrete(slot(function, at)));
        let Some(of) = *of else {
            // No array has arrays for its items.
            return (slot != Slot::AnyCompatibleArray || !compatible.is_array()).then_some(wanted);
        };
        match slot {
            Slot::Any => Some(of),
            // Its spaces would be lost on the way to a result of no length.
            _ if wanted.is(of) && (matches!(slot, Slot::Is(_)) || of.base != Base::Bpchar) => Some(of),
            _ if !of.casts_to(wanted, Context::Implicit) => None,
            _ if of.is_array() => Some(Type { dimensions: of.dimensions, ..wanted }),
            _ => Some(wanted),
        }
    };
    let arguments = given.iter().enumerate().map(argument).collect::<Option<_>>()?;
    Some(Choice { function, arguments, result: concrete(function.result) })
}

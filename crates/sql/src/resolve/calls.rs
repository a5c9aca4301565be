//! What kinds of function a syntax tree calls.

use std::ops::ControlFlow;

use berth_types::{Code, Result};
use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{Expr, Function, Query, Visit, Visitor};

use crate::ast::{folded, has_part};
use crate::desugar::calls_made_for;
use crate::session::SESSION;
use crate::walk::Walk;

/// One that gives something else than a value for each row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    Window,
    SetReturning,
    Aggregate,
}

impl Call {
    pub(super) fn of(call: &Function) -> Option<Call> {
        let is = |test: fn(&str) -> bool| calls_made_for(call, |part| test(&name_of(part)));
        if call.over.is_some() {
            Some(Call::Window)
        } else if is(|name| matches!(name, "unnest" | "generate_series")) {
            Some(Call::SetReturning)
        } else {
            is(|name| SESSION.aggregate_functions().contains_key(name)).then_some(Call::Aggregate)
        }
    }

    /// The first of `kinds` in `tree`, but for its subqueries.
    pub fn first_in(tree: &impl Visit, kinds: &[Call]) -> Option<Call> {
        tree.walk(&mut Search { kinds, open_queries: 0 }).break_value()
    }
}

/// Refuses the windows and the set-returning functions of `tree`, but for those of its subqueries.
pub fn check_one_value_per_row(tree: &impl Visit, place: &str) -> Result<()> {
    let (code, kind) = match Call::first_in(tree, &[Call::Window, Call::SetReturning]) {
        None => return Ok(()),
        Some(Call::Window) => (Code::Windowing, "window"),
        Some(_) => (Code::Unsupported, "set-returning"),
    };
    Err(code.error(format!("{kind} functions are not allowed in {place}")))
}

/// Whether it calls a function, such as `random`, that gives another value each time.
pub fn is_volatile(tree: &impl Visit) -> bool {
    let is_registered_so = |call: &Function| {
        let function = SESSION.scalar_functions().get(&name_of(call));
        function.is_some_and(|function| function.signature().volatility == Volatility::Volatile)
    };
    has_part(tree, |part| matches!(part, Expr::Function(call) if calls_made_for(call, is_registered_so)))
}

fn name_of(call: &Function) -> String {
    call.name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default()
}

struct Search<'a> {
    kinds: &'a [Call],
    open_queries: usize,
}

impl Visitor for Search<'_> {
    type Break = Call;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Call> {
        self.open_queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Call> {
        self.open_queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Call> {
        let (0, Expr::Function(call)) = (self.open_queries, expr) else { return ControlFlow::Continue(()) };
        let found = Call::of(call).filter(|kind| self.kinds.contains(kind));
        found.map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

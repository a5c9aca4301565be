//! Walks of sqlparser's syntax tree.
//!
//! sqlparser compiles its whole walk anew for each type of visitor, which takes about 13 s. Every visitor here goes
//! through one `dyn` visitor instead, so call these, and never `Visit::visit` or `visit_expressions`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visit, VisitMut, Visitor,
    VisitorMut,
};

pub trait Walk: Visit + Sized {
    fn walk<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut keeping = Keeping { visitor, found: None };
        let _ = self.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut keeping));
        keeping.found.map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

pub trait WalkMut: VisitMut + Sized {
    fn walk_mut<V: VisitorMut>(&mut self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut keeping = Keeping { visitor, found: None };
        let _ = self.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut keeping));
        keeping.found.map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

impl<T: Visit> Walk for T {}
impl<T: VisitMut> WalkMut for T {}

/// Calls `each` with every expression, before its parts.
pub fn each_expression<B>(tree: &impl Visit, each: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    tree.walk(&mut Expressions(each))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

/// The only visitor that sqlparser sees.
struct Erased<'a, V: ?Sized>(&'a mut V);

/// Keeps what its visitor breaks with, so that all visitors have one type of break.
struct Keeping<'a, V, B> {
    visitor: &'a mut V,
    found: Option<B>,
}

macro_rules! forward {
    ($($hook:ident: $node:ty,)*) => {
        forward!(Visitor, $($hook: &$node,)*);
        forward!(VisitorMut, $($hook: &mut $node,)*);
    };
    ($visitor:ident, $($hook:ident: $node:ty,)*) => {
        impl $visitor for Erased<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*
        }

        impl<V: $visitor> $visitor for Keeping<'_, V, V::Break> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|found| self.found = Some(found))
            })*
        }
    };
}

forward! {
    pre_visit_query: Query,
    post_visit_query: Query,
    pre_visit_select: Select,
    post_visit_select: Select,
    pre_visit_relation: ObjectName,
    post_visit_relation: ObjectName,
    pre_visit_table_factor: TableFactor,
    post_visit_table_factor: TableFactor,
    pre_visit_expr: Expr,
    post_visit_expr: Expr,
    pre_visit_statement: Statement,
    post_visit_statement: Statement,
    pre_visit_value: ValueWithSpan,
    post_visit_value: ValueWithSpan,
}

//! Walks of the bound tree.

use super::{
    Aggregate, Body, Distinct, Expr, FrameBound, FromItem, Kind, Lot, Query, Relation, Sample, Source,
    SubqueryKind, Subscript,
};

/// Writes each walk once, for `&` and for `&mut`.
macro_rules! walks {
    ($children:ident, $subquery:ident, $expressions:ident, $queries:ident, $each_expr:ident, $each_part:ident,
     $parts:ident, $iter:ident $(, $mut:tt)?) => {
        impl Expr {
            /// The test of a quantified subquery is among them, and nothing inside a subquery is.
            pub fn $children(&$($mut)? self) -> Vec<&$($mut)? Expr> {
                match &$($mut)? self.kind {
                    Kind::Column(_) | Kind::Constant(_) | Kind::Parameter(_) | Kind::Operand => Vec::new(),
                    Kind::Call(_, all)
                    | Kind::And(all)
                    | Kind::Or(all)
                    | Kind::Coalesce(all)
                    | Kind::Greatest(all)
                    | Kind::Least(all)
                    | Kind::Array(all)
                    | Kind::Grouping(all) => all.$iter().collect(),
                    Kind::Cast(one, _)
                    | Kind::Not(one)
                    | Kind::Is(one, _)
                    | Kind::Subquery(SubqueryKind::Quantified(_, one), _) => vec![one],
                    Kind::Subquery(..) => Vec::new(),
                    Kind::Distinct(_, both) | Kind::NullIf(_, both) => both.$iter().collect(),
                    Kind::Case { operand, arms, otherwise } => {
                        let arms = arms.$iter().flat_map(|(when, then)| [when, then]);
                        let operand = operand.$iter().map(|operand| &$($mut)? **operand);
                        operand.chain(arms).chain([&$($mut)? **otherwise]).collect()
                    }
                    Kind::InList(_, value, items) => [&$($mut)? **value].into_iter().chain(items).collect(),
                    Kind::Quantified { value, array, .. } => vec![value, array],
                    Kind::Subscript(array, subscripts) => {
                        let mut all: Vec<&$($mut)? Expr> = vec![array];
                        for subscript in subscripts {
                            match subscript {
                                Subscript::Item(index) => all.push(index),
                                Subscript::Slice(from, to) => all.extend(from.$iter().chain(to)),
                            }
                        }
                        all
                    }
                    Kind::Row(fields) => fields.$iter().map(|(_, field)| field).collect(),
                    Kind::Aggregate(call) => call.$children(),
                    Kind::Window(window) => {
                        let window = &$($mut)? **window;
                        let mut all = window.call.$children();
                        all.extend(&$($mut)? window.partition);
                        all.extend(window.order.$iter().map(|key| &$($mut)? key.value));
                        for bound in [&$($mut)? window.frame.start, &$($mut)? window.frame.end] {
                            if let FrameBound::Preceding(offset) | FrameBound::Following(offset) = bound {
                                all.extend(offset);
                            }
                        }
                        all
                    }
                }
            }

            pub fn $subquery(&$($mut)? self) -> Option<&$($mut)? Query> {
                if let Kind::Subquery(_, query) = &$($mut)? self.kind { Some(query) } else { None }
            }

            /// Calls `each` with itself and then with every expression in it, also inside subqueries.
            pub fn $each_part(&$($mut)? self, each: &mut dyn FnMut(&$($mut)? Expr)) {
                each(self);
                self.$children().into_iter().for_each(|child| child.$each_part(each));
                self.$subquery().into_iter().for_each(|query| query.$each_expr(each));
            }
        }

        impl Aggregate {
            pub fn $children(&$($mut)? self) -> Vec<&$($mut)? Expr> {
                let order = self.order.$iter().map(|key| &$($mut)? key.value);
                self.arguments.$iter().chain(&$($mut)? self.filter).chain(order).collect()
            }
        }

        impl FromItem {
            fn $parts<'a>(
                &'a $($mut)? self,
                expressions: &mut Vec<&'a $($mut)? Expr>,
                queries: &mut Vec<&'a $($mut)? Query>,
            ) {
                match self {
                    FromItem::Relation(relation) => {
                        let Relation { source, sample, .. } = &$($mut)? **relation;
                        match source {
                            Source::View(_, query) | Source::Query(query) => queries.push(query),
                            Source::Functions { calls, .. } => expressions.extend(calls),
                            Source::Restricted(_, by) => expressions.push(&$($mut)? by.condition),
                            Source::Table(_) | Source::With(_) | Source::Given(_) => {}
                        }
                        let Some(sample) = sample else { return };
                        let Sample { percent, lot, .. } = &$($mut)? **sample;
                        match lot {
                            Lot::Random(draw) => expressions.extend([percent, draw]),
                            Lot::Repeatable { seed, identity, twins_share, .. } => {
                                expressions.extend([percent, seed].into_iter().chain(identity));
                                expressions.extend(twins_share.$iter().flatten());
                            }
                        }
                    }
                    FromItem::Join(join) => {
                        let join = &$($mut)? **join;
                        join.left.$parts(expressions, queries);
                        join.right.$parts(expressions, queries);
                        expressions.extend(&$($mut)? join.on);
                    }
                }
            }
        }

        impl Query {
            fn $parts(&$($mut)? self) -> (Vec<&$($mut)? Expr>, Vec<&$($mut)? Query>) {
                let mut expressions = Vec::new();
                let mut queries = Vec::from_iter(self.with.$iter().map(|with| &$($mut)? with.query));
                match &$($mut)? self.body {
                    Body::Select(select) => {
                        let select = &$($mut)? **select;
                        select.from.$iter().for_each(|from| from.$parts(&mut expressions, &mut queries));
                        expressions.extend(&$($mut)? select.filter);
                        expressions.extend(select.grouping.$iter().flat_map(|it| &$($mut)? it.keys));
                        expressions.extend(select.having.$iter().chain(&$($mut)? select.qualify));
                        expressions.extend(&$($mut)? select.values);
                        if let Some(Distinct::On(keys)) = &$($mut)? select.distinct {
                            expressions.extend(keys);
                        }
                    }
                    Body::Values(rows) => expressions.extend(rows.$iter().flatten()),
                    Body::SetOperation { inputs, .. } => queries.extend(inputs),
                }
                expressions.extend(self.order.$iter().map(|key| &$($mut)? key.value));
                expressions.extend(self.limit.$iter().chain(&$($mut)? self.offset));
                (expressions, queries)
            }

            /// Those of its own clauses, with the conditions of its joins and the calls in its FROM.
            pub fn $expressions(&$($mut)? self) -> Vec<&$($mut)? Expr> {
                self.$parts().0
            }

            /// Those of its WITH, its FROM and its set operation. Subqueries in expressions are not among them.
            pub fn $queries(&$($mut)? self) -> Vec<&$($mut)? Query> {
                self.$parts().1
            }

            /// Calls `each` with every expression at any depth, before its parts.
            pub fn $each_expr(&$($mut)? self, each: &mut dyn FnMut(&$($mut)? Expr)) {
                let (expressions, queries) = self.$parts();
                queries.into_iter().for_each(|query| query.$each_expr(each));
                expressions.into_iter().for_each(|expr| expr.$each_part(each));
            }
        }
    };
}

walks!(children, subquery, expressions, queries, each_expr, each_part, parts, iter);
walks!(
    children_mut,
    subquery_mut,
    expressions_mut,
    queries_mut,
    each_expr_mut,
    each_part_mut,
    parts_mut,
    iter_mut,
    mut
);

impl Expr {
    /// Whether it passes the test, or a part does that is not inside a subquery.
    pub fn any(&self, test: &dyn Fn(&Expr) -> bool) -> bool {
        test(self) || self.children().into_iter().any(|child| child.any(test))
    }
}

impl FromItem {
    /// From left to right.
    pub fn relations(&self) -> Vec<&Relation> {
        match self {
            FromItem::Relation(relation) => vec![relation],
            FromItem::Join(join) => {
                let mut all = join.left.relations();
                all.extend(join.right.relations());
                all
            }
        }
    }
}

impl Query {
    /// Calls `each` with itself, and then with every query in it, at any depth.
    pub fn each_query<'a>(&'a self, each: &mut dyn FnMut(&'a Query)) {
        each(self);
        let (mut expressions, queries) = self.parts();
        queries.into_iter().for_each(|query| query.each_query(each));
        while let Some(expr) = expressions.pop() {
            expr.subquery().into_iter().for_each(|query| query.each_query(each));
            expressions.extend(expr.children());
        }
    }

    /// Those of its own FROM.
    pub fn relations(&self) -> Vec<&Relation> {
        let Body::Select(select) = &self.body else { return Vec::new() };
        select.from.as_ref().map(FromItem::relations).unwrap_or_default()
    }
}

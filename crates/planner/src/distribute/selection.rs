//! Says which [positions](super::positions) of an order are wanted.

use datafusion::logical_expr::Expr;

use crate::tree::{Col, Op, SortKey};

/// Half-open spans of positions, given the size of the group.
pub type Spans<'a> = &'a dyn Fn(Expr) -> Vec<(Expr, Expr)>;

/// Which rows are wanted.
pub struct Selection<'a> {
    pub groups: &'a [Col],
    pub order: &'a [SortKey],
    pub spans: Spans<'a>,
    pub estimated_rows: f64,
}

/// Keeps the rows that stand for the positions from `first` up to `end`, if any of those is in one of the `spans`.
pub fn meets(spans: &[(Expr, Expr)], first: Expr, end: Expr) -> Op {
    let each = spans.iter().map(|span| first.clone().lt(span.1.clone()).and(end.clone().gt(span.0.clone())));
    Op::Filter(vec![each.reduce(Expr::or).expect("there is a span")])
}

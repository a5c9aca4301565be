//! The bound tree: a statement whose names are resolved, and whose expressions all have types.
//!
//! It has the shape of SQL and not of a plan, so that it can be printed as SQL again. An expression is written out
//! wherever it is used: an output that is also a key of GROUP BY equals that key.

mod unused;
mod walk;

use std::sync::Arc;

use berth_types::TableState;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::TableSource;

pub use crate::functions::CastKind;
use crate::functions::Function;
use crate::types::Type;

/// Unique in its statement, so a reference to an outer query needs no depth. A plan names the column `c17`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ColumnId(pub u32);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct WithId(pub u32);

#[derive(Debug, Clone, PartialEq)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub of: Type,
}

#[derive(Debug, Clone)]
pub struct Expr {
    pub kind: Kind,
    pub of: Type,
}

impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        use CastKind::{Explicit, Implicit};
        self.of == other.of
            && match (&self.kind, &other.kind) {
                // The two differ only in how they meet a modifier.
                (Kind::Cast(a, Implicit | Explicit), Kind::Cast(b, Implicit | Explicit))
                    if self.of.modifier.is_none() =>
                {
                    a == b
                }
                (a, b) => a == b,
            }
    }
}

#[derive(Debug, Clone, PartialEq)]
pub enum Kind {
    Column(ColumnId),
    /// In the form that its type has in a plan.
    Constant(ScalarValue),
    /// `$1` is 0.
    Parameter(usize),
    /// Of a scalar function, an operator, or a function that returns a set.
    Call(&'static Function, Vec<Expr>),
    /// To this expression's type, and its modifier.
    Cast(Box<Expr>, CastKind),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    Is(Box<Expr>, Test),
    /// `IS DISTINCT FROM`, by this `=`.
    Distinct(&'static Function, Box<[Expr; 2]>),
    NullIf(&'static Function, Box<[Expr; 2]>),
    /// With an operand, each arm's condition compares a [`Kind::Operand`].
    Case {
        operand: Option<Box<Expr>>,
        arms: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    /// The operand of the nearest CASE that has one.
    Operand,
    Coalesce(Vec<Expr>),
    Greatest(Vec<Expr>),
    Least(Vec<Expr>),
    /// By this `=`, whose right argument every item is.
    InList(&'static Function, Box<Expr>, Vec<Expr>),
    /// `value op ANY (array)`.
    Quantified {
        operator: &'static Function,
        quantifier: Quantifier,
        value: Box<Expr>,
        array: Box<Expr>,
    },
    Array(Vec<Expr>),
    Subscript(Box<Expr>, Vec<Subscript>),
    /// With its fields' [names](field_name), which are empty if it is written out. A comparison of rows is bound as comparisons of their fields.
    Row(Vec<(String, Expr)>),
    Subquery(SubqueryKind, Box<Query>),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    Grouping(Vec<Expr>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Test {
    Null,
    NotNull,
    True,
    NotTrue,
    False,
    NotFalse,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Quantifier {
    Any,
    All,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Subscript {
    Item(Expr),
    Slice(Option<Expr>, Option<Expr>),
}

#[derive(Debug, Clone, PartialEq)]
pub enum SubqueryKind {
    Scalar,
    Exists,
    Array,
    /// `IN`, `ANY` or `ALL`. The test compares outer values with the subquery's [columns](Query::columns), by their ids.
    Quantified(Quantifier, Box<Expr>),
}

#[derive(Debug, Clone, PartialEq)]
pub struct Aggregate {
    pub function: &'static Function,
    /// None for `count(*)`.
    pub arguments: Vec<Expr>,
    pub is_distinct: bool,
    pub filter: Option<Expr>,
    /// Also that of WITHIN GROUP, whose value is the last argument.
    pub order: Vec<SortKey>,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Window {
    /// Of an aggregate or of a window function.
    pub call: Aggregate,
    pub ignores_nulls: bool,
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub frame: Frame,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

/// `None` is UNBOUNDED.
#[derive(Debug, Clone, PartialEq)]
pub enum FrameBound {
    Preceding(Option<Expr>),
    CurrentRow,
    Following(Option<Expr>),
}

#[derive(Debug, Clone, PartialEq)]
pub struct SortKey {
    pub value: Expr,
    pub is_descending: bool,
    pub nulls_first: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Query {
    pub with: Vec<With>,
    pub body: Body,
    /// Its outputs.
    pub columns: Vec<Column>,
    /// Over `columns`. A SELECT's key is either one of those, or is over what its values are over.
    pub order: Vec<SortKey>,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    pub with_ties: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub struct With {
    pub id: WithId,
    pub name: String,
    /// If so, `query` is a UNION whose last input reads `id`.
    pub is_recursive: bool,
    pub query: Query,
}

/// Values and inputs have exactly the types of the query's columns.
#[derive(Debug, Clone, PartialEq)]
pub enum Body {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Of two inputs or more, from left to right.
    SetOperation {
        operator: SetOperator,
        keeps_duplicates: bool,
        inputs: Vec<Query>,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

/// Every expression is over the columns of `from`, and of the queries around it.
#[derive(Debug, Clone, PartialEq)]
pub struct Select {
    pub from: Option<FromItem>,
    pub filter: Option<Expr>,
    /// Also without GROUP BY, if it has an aggregate or HAVING.
    pub grouping: Option<Grouping>,
    pub having: Option<Expr>,
    pub qualify: Option<Expr>,
    /// One for each of the query's columns.
    pub values: Vec<Expr>,
    pub distinct: Option<Distinct>,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Grouping {
    pub keys: Vec<Expr>,
    /// Positions in `keys`, with ROLLUP and CUBE spelled out. `None` for a plain GROUP BY.
    pub sets: Option<Vec<Vec<usize>>>,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Distinct {
    Rows,
    /// Its keys are written as those of ORDER BY are.
    On(Vec<Expr>),
}

#[derive(Debug, Clone, PartialEq)]
pub enum FromItem {
    Relation(Box<Relation>),
    Join(Box<Join>),
}

/// USING and NATURAL have become a condition, and a merged column is an expression wherever it is used.
#[derive(Debug, Clone, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    /// `None` for a cross join.
    pub on: Option<Expr>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    /// The rows of the left side that have a match, once each, and with their own columns alone.
    LeftSemi,
    /// Those that have none.
    LeftAnti,
    /// Each row of the left side with the nearest of its matches, by the condition's one inequality.
    AsOf,
    /// The same, and the rows that have none.
    LeftAsOf,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Relation {
    pub source: Source,
    pub alias: String,
    /// One for each of the source's, in order, with ids of this use alone. A table's dropped columns have one too.
    pub columns: Vec<Column>,
    /// Whether it reads columns of the items before it.
    pub is_lateral: bool,
    /// Whether it is an [opaque view](berth_types::RowRules::opaque_views).
    pub is_opaque: bool,
    /// Only a table has one.
    pub sample: Option<Box<Sample>>,
}

/// TABLESAMPLE.
#[derive(Debug, Clone, PartialEq)]
pub struct Sample {
    pub method: &'static str,
    pub percent: Expr,
    pub lot: Lot,
}

/// What decides whether a row is in a sample.
#[derive(Debug, Clone, PartialEq)]
pub enum Lot {
    Random(Expr),
    Repeatable {
        /// The seed's text.
        written: String,
        seed: Expr,
        /// The primary key, or else all columns.
        identity: Vec<Expr>,
        /// If rows may be equal, the columns by which such rows are stored together.
        twins_share: Option<Vec<Expr>>,
    },
}

#[derive(Debug, Clone, PartialEq)]
pub enum Source {
    /// Or a materialized view.
    Table(Same<TableState>),
    /// Those rows of a table that its policies show.
    Restricted(Same<TableState>, Box<Restriction>),
    /// A plain view, with its query.
    View(Same<TableState>, Box<Query>),
    With(WithId),
    Query(Box<Query>),
    /// Calls whose rows stand side by side. With ordinality, the last column numbers them.
    Functions {
        calls: Vec<Expr>,
        has_ordinality: bool,
    },
    /// A system table, or another fragment's output.
    Given(Same<dyn TableSource>),
}

#[derive(Debug, Clone, PartialEq)]
pub struct Restriction {
    /// The table's again, with other ids, since it takes no privilege that a policy reads them.
    pub columns: Vec<Column>,
    pub condition: Expr,
}

/// What the field at this position of a row is called.
pub fn field_name(name: &str, position: usize) -> String {
    if name.is_empty() { format!("f{}", position + 1) } else { name.to_owned() }
}

impl Frame {
    pub const DEFAULT: Frame =
        Frame { units: FrameUnits::Range, start: FrameBound::Preceding(None), end: FrameBound::CurrentRow };
}

impl FrameUnits {
    pub fn sql(self) -> &'static str {
        match self {
            FrameUnits::Rows => "ROWS",
            FrameUnits::Range => "RANGE",
            FrameUnits::Groups => "GROUPS",
        }
    }
}

impl SetOperator {
    pub fn sql(self) -> &'static str {
        match self {
            SetOperator::Union => "UNION",
            SetOperator::Intersect => "INTERSECT",
            SetOperator::Except => "EXCEPT",
        }
    }
}

impl Expr {
    /// The column that it is, if it is just that.
    pub fn column(&self) -> Option<ColumnId> {
        if let Kind::Column(id) = self.kind { Some(id) } else { None }
    }
}

impl Column {
    pub fn value(&self) -> Expr {
        Expr { kind: Kind::Column(self.id), of: self.of }
    }
}

impl Query {
    /// With no clause beside its body.
    pub fn of(body: Body, columns: Vec<Column>) -> Query {
        Query {
            with: Vec::new(),
            body,
            columns,
            order: Vec::new(),
            limit: None,
            offset: None,
            with_ties: false,
        }
    }
}

impl Select {
    /// With no other clause.
    pub fn of(values: Vec<Expr>, from: Option<FromItem>) -> Select {
        Select { from, filter: None, grouping: None, having: None, qualify: None, values, distinct: None }
    }
}

impl FromItem {
    pub fn of(relation: Relation) -> FromItem {
        FromItem::Relation(Box::new(relation))
    }

    pub fn join(self, kind: JoinKind, right: FromItem, on: Option<Expr>) -> FromItem {
        FromItem::Join(Box::new(Join { kind, left: self, right, on }))
    }
}

/// Equals only its own clones.
pub struct Same<T: ?Sized>(pub Arc<T>);

impl<T: ?Sized> Clone for Same<T> {
    fn clone(&self) -> Same<T> {
        Same(self.0.clone())
    }
}

impl<T: ?Sized> PartialEq for Same<T> {
    fn eq(&self, other: &Same<T>) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl<T: ?Sized> std::fmt::Debug for Same<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("..")
    }
}

//! The table of functions and operators. One line says all about an overload.

pub mod resolve;

use datafusion::common::Result;
use datafusion::logical_expr::{self as logical, Volatility};

use crate::types::Type;

/// An operator is a function whose name is its symbol. It has one argument if it is a prefix.
#[derive(Debug, Clone, Copy)]
pub struct Function {
    pub name: &'static str,
    pub arguments: &'static [Slot],
    /// Whether the last argument may be given any number of times, but at least once.
    pub is_variadic: bool,
    pub result: Slot,
    pub volatility: Volatility,
    pub lowering: Lowering,
}

/// What an overload takes or gives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Slot {
    Is(Type),
    /// Of any type, whatever the others are. An unknown literal is text.
    Any,
    AnyElement,
    AnyArray,
    AnyNonArray,
    AnyCompatible,
    AnyCompatibleArray,
}

/// Each is given arguments of exactly the types that the overload takes.
#[derive(Debug, Clone, Copy)]
pub enum Lowering {
    /// A call of the scalar kernel with this name.
    Kernel(&'static str),
    Scalar(fn(Call) -> Result<logical::Expr>),
    /// Gives an expression over one or more aggregates, which have no DISTINCT, FILTER, ORDER BY or OVER yet.
    Aggregate(fn(Call) -> Result<logical::Expr>),
    /// The same, for one that takes WITHIN GROUP. The sorted value is its last argument.
    OrderedSet(fn(Call) -> Result<logical::Expr>),
    /// Gives an expression over window functions, which have no OVER yet.
    Window(fn(Call) -> Result<logical::Expr>),
    /// Gives a list for each of the result's columns, whose items are the rows.
    Set(fn(Call) -> Result<Vec<logical::Expr>>),
}

/// What a lowering is given.
pub struct Call<'a> {
    pub arguments: Vec<Value>,
    pub result: Type,
    pub zone: &'a berth_sql::literals::Zone,
}

/// A lowered expression.
#[derive(Debug, Clone)]
pub struct Value {
    pub expr: logical::Expr,
    pub of: Type,
    /// `of` settles it, but for a numeric, which has several forms.
    pub form: arrow::datatypes::DataType,
}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        (self.name, self.arguments) == (other.name, other.arguments)
    }
}

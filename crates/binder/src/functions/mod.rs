//! The table of functions and operators. One line says all about an overload, and [`line`] has what lines are written with.
//!
//! A signature is PostgreSQL's. What a lowering calls is in `berth_sql::functions`, and has its cost in `berth_sql::bounds`.

mod aggregates;
mod arrays;
mod call;
mod casts;
pub mod catalog;
mod comparisons;
mod extensions;
pub mod internal;
mod json;
mod keys;
pub mod line;
mod numbers;
mod patterns;
pub mod resolve;
mod text;
mod time;
mod windows;

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use berth_sql::literals::Zone;
use berth_sql::session::SESSION;
use datafusion::common::Result;
use datafusion::logical_expr::{self as logical, Volatility};

use crate::types::Type;

pub use call::{lower_call, lower_set};
pub use casts::{cast, common_form, in_common_form, in_form, padded, read_column};
pub use keys::{compared, has_key, key, one_of_group, row};
pub use windows::ignoring_nulls;

/// Each with its heading in the manual.
pub const FAMILIES: &[(&str, &[&[Function]])] = &[
    ("Comparisons", comparisons::LINES),
    ("Numbers", numbers::LINES),
    ("Text and bytes", text::LINES),
    ("Patterns", patterns::LINES),
    ("Dates and times", time::LINES),
    ("JSON", json::LINES),
    ("Arrays", arrays::LINES),
    ("Aggregates", aggregates::LINES),
    ("Window functions", windows::LINES),
    ("System information", catalog::LINES),
    ("Beyond PostgreSQL", extensions::LINES),
];

/// An operator is a function whose name is its symbol. It has one argument if it is a prefix.
#[derive(Debug, Clone, Copy)]
pub struct Function {
    pub name: &'static str,
    pub arguments: &'static [Slot],
    /// Whether the last argument may be given any number of times, but at least once.
    pub is_variadic: bool,
    /// PostgreSQL lacks it, so it is chosen only where none of PostgreSQL's fits.
    pub is_extension: bool,
    /// Each argument's name and any default, as a quoted constant. Most functions have none.
    pub defaults: &'static [(&'static str, Option<&'static str>)],
    pub result: Slot,
    /// The columns that it gives in FROM, unless that is one with the function's own name.
    pub columns: &'static [(&'static str, Type)],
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

/// Each is given arguments of the types that the overload takes, with their own modifiers.
#[derive(Debug, Clone, Copy)]
pub enum Lowering {
    /// A call of the scalar kernel with this name.
    Kernel(&'static str),
    Scalar(fn(Call) -> Result<Value>),
    /// Gives an expression over one or more aggregates, which have no DISTINCT, FILTER, ORDER BY or OVER yet.
    Aggregate(fn(Call) -> Result<Value>),
    /// The same, for one that takes WITHIN GROUP. The sorted value is its last argument.
    OrderedSet(fn(Call) -> Result<Value>),
    /// Gives an expression over window functions, which have no OVER yet.
    Window(fn(Call) -> Result<Value>),
    /// Gives a list for each of the result's columns, whose items are the rows.
    Set(fn(Call) -> Result<Vec<Value>>),
    /// PostgreSQL has it and Berth does not. It is here so that no other overload is chosen in its place.
    Missing,
}

/// What a lowering is given. Arguments in polymorphic slots have one form.
pub struct Call<'a> {
    pub function: &'static Function,
    pub arguments: Vec<Value>,
    pub result: Type,
    /// That of WITHIN GROUP, or that in which an aggregate with DISTINCT sorts its own set.
    pub order: Option<SortOptions>,
    pub zone: &'a Zone,
}

/// A lowered expression.
#[derive(Debug, Clone)]
pub struct Value {
    pub expr: logical::Expr,
    pub of: Type,
    /// `of` settles it, but for a numeric, which has several forms.
    pub form: DataType,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CastKind {
    /// Also an assignment: a text that is too long is an error.
    Implicit,
    /// A text that is too long is cut.
    Explicit,
    /// `try_cast`.
    OrNull,
}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        (self.name, self.arguments) == (other.name, other.arguments)
    }
}

impl Function {
    /// Its `columns`, for a first argument of this type. Only the item of `_pg_expandarray` depends on that.
    pub fn columns_for(&self, first: Option<Type>) -> Vec<(&'static str, Type)> {
        let mut columns = self.columns.to_vec();
        if let (catalog::EXPAND_ARRAY, Some(array)) = (self.name, first) {
            columns[0].1 = array.item();
        }
        columns
    }
}

/// Every line of the table.
pub fn all() -> impl Iterator<Item = &'static Function> {
    FAMILIES.iter().flat_map(|(_, lines)| lines.iter().copied().flatten())
}

/// Those of a function, by its name in lower case, or of an operator, by its symbol. DataFusion's other names for
/// its functions, such as `list_sort`, are known too.
pub fn overloads(name: &str) -> &'static [&'static Function] {
    static BY_NAME: LazyLock<HashMap<&str, Vec<&Function>>> = LazyLock::new(|| {
        let mut by_name = HashMap::<_, Vec<_>>::new();
        all().for_each(|function| by_name.entry(function.name).or_default().push(function));
        let scalars = SESSION.scalar_functions().iter().map(|(alias, kernel)| (alias, kernel.name()));
        let aggregates = SESSION.aggregate_functions().iter().map(|(alias, kernel)| (alias, kernel.name()));
        for (alias, name) in scalars.chain(aggregates) {
            if let Some(lines) = by_name.get(name).cloned() {
                by_name.entry(alias).or_insert(lines);
            }
        }
        by_name
    });
    BY_NAME.get(name).map_or(&[], Vec::as_slice)
}

/// That of an array's innermost items.
pub fn item_form(form: &DataType) -> DataType {
    berth_sql::functions::arrays::dimensions(form).1.clone()
}

pub fn array_form(item: DataType, dimensions: u8) -> DataType {
    (0..dimensions).fold(item, |item, _| DataType::new_list(item, true))
}

//! What a rollup holds, and the least one that can answer a region.

use arrow::datatypes::DataType;
use berth_sql::literals::Unit;
use berth_sql::session::SESSION;
use berth_types::{Column, ColumnType, NUMERIC};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Expr, lit, when};
use serde::{Deserialize, Serialize};

use super::hazards::may_fail;
use super::period::{Period, without_zone};
use super::region::{Region, children, is_strict};
use crate::tree::{Col, ColSet, Columns, substitute};

/// `SELECT keys, measures FROM table WHERE filters GROUP BY keys`. Its columns are the keys and then the measures.
#[derive(Debug, Clone)]
pub struct Rollup {
    pub filters: Vec<Expr>,
    /// Periods come first, since rows are sorted by the keys.
    pub keys: Vec<Key>,
    /// The first counts the rows.
    pub measures: Vec<Measure>,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Key {
    Period(Period),
    Value(Expr),
}

#[derive(Debug, Clone, PartialEq)]
pub struct Measure {
    pub function: Function,
    pub argument: Expr,
}

/// The aggregates whose value for many rows follows from their values for parts of those rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Function {
    Count,
    Sum,
    Min,
    Max,
    All,
    Any,
}

/// What an aggregate call needs of a rollup.
pub enum Call {
    Measure(Measure),
    /// A sum and a count of this.
    Average(Expr),
    /// A row counts once however often it comes, so all that the call looks at must follow from the keys.
    OfDistinctRows,
}

impl Function {
    const ALL: [Function; 6] =
        [Function::Count, Function::Sum, Function::Min, Function::Max, Function::All, Function::Any];

    pub fn name(self) -> &'static str {
        ["count", "sum", "min", "max", "bool_and", "bool_or"][self as usize]
    }

    pub fn call(self, argument: Expr) -> Expr {
        SESSION.aggregate_functions()[self.name()].call(vec![argument])
    }
}

impl Call {
    /// Fails with the name of a function that no rollup can answer.
    pub fn of(call: &Expr, columns: &Columns) -> Result<Call, String> {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call else {
            return Err(call.variant_name().to_owned());
        };
        let name = func.name();
        let function = Function::ALL.into_iter().find(|function| function.name() == name);
        let ignores_copies = matches!(name, "approx_distinct" | "bit_and" | "bit_or");
        if ignores_copies || params.distinct {
            return Ok(Call::OfDistinctRows);
        }
        let [argument] = &params.args[..] else { return Err(name.to_owned()) };
        let mut argument = match argument.as_literal() {
            Some(value) if function == Some(Function::Count) && !value.is_null() => Measure::rows().argument,
            _ => columns.unwidened(argument).clone(),
        };
        if let Some(filter) = &params.filter {
            argument = when(filter.as_ref().clone(), argument).end().map_err(|_| name.to_owned())?;
        }
        match function {
            Some(function) => Ok(Call::Measure(Measure { function, argument })),
            None if name == "avg" => Ok(Call::Average(argument)),
            None => Err(name.to_owned()),
        }
    }
}

impl Measure {
    pub fn rows() -> Measure {
        Measure { function: Function::Count, argument: lit(1i64) }
    }

    /// None if no column can hold it.
    pub fn kind(&self, columns: &Columns) -> Option<ColumnType> {
        match self.function {
            _ if self.is_of_numerics(columns) => Some(ColumnType::Text),
            Function::Count => Some(ColumnType::BigInt),
            Function::Sum => ColumnType::from_arrow(&sum_kind(&columns.kind_of(&self.argument)?)?),
            _ => stored_kind(&columns.kind_of(&self.argument)?),
        }
    }

    /// The aggregate call that computes it.
    pub fn call(&self, columns: &Columns) -> Option<Expr> {
        // A FILTER costs less than the CASE that was made of it.
        if let Expr::Case(Case { expr: None, when_then_expr, else_expr: None }) = &self.argument
            && let [(filter, value)] = &when_then_expr[..]
            && matches!(**value, Expr::Column(_) | Expr::Literal(..))
            && let Expr::AggregateFunction(mut call) =
                (Measure { argument: *value.clone(), ..*self }).call(columns)?
        {
            call.params.filter = Some(filter.clone());
            return Some(Expr::AggregateFunction(call));
        }
        let kind = match (self.function, columns.kind_of(&self.argument)?) {
            (Function::Sum, DataType::Int64) => DataType::Decimal128(20, 0),
            (Function::Sum, kind) if !kind.is_decimal() => sum_kind(&kind)?,
            (_, kind) => kind,
        };
        Some(self.function.call(columns.cast(self.argument.clone(), &kind)))
    }

    /// Whether its value is a plain numeric, which is stored as text.
    pub fn is_of_numerics(&self, columns: &Columns) -> bool {
        self.function != Function::Count && columns.kind_of(&self.argument) == Some(NUMERIC)
    }

    /// Its value for a group of one row.
    pub fn of_one_row(&self, columns: &Columns) -> Expr {
        let kind = self.kind(columns).expect("a rollup's measures can be stored").arrow();
        match self.function {
            _ if *self == Measure::rows() => self.argument.clone(),
            Function::Count => columns.cast(self.argument.clone().is_not_null(), &kind),
            _ => columns.cast(self.argument.clone(), &kind),
        }
    }
}

impl Key {
    fn follows_from(&self, other: &Key) -> bool {
        match (self, other) {
            (Key::Period(coarse), Key::Period(fine)) => fine.refines(coarse),
            (Key::Period(period), Key::Value(value)) => Col::of(value) == Some(period.column),
            _ => self == other,
        }
    }

    pub fn kind(&self, columns: &Columns) -> Option<ColumnType> {
        match self {
            Key::Period(period) => Some(period.kind()),
            Key::Value(value) => stored_kind(&columns.kind_of(value)?),
        }
    }

    pub fn of_one_row(&self, columns: &Columns) -> Expr {
        match self {
            Key::Period(period) => period.start(columns),
            Key::Value(value) => columns
                .cast(value.clone(), &self.kind(columns).expect("a rollup's keys can be stored").arrow()),
        }
    }
}

impl Rollup {
    /// The least that answers `region`, for its own conditions alone. Fails with the reason why none can.
    pub fn answering(region: &Region, columns: &Columns) -> Result<Rollup, String> {
        Rollup::built(region, false, columns)
    }

    /// The same, but for `sum(total * rates.rate)` it has the sum of `total`, where a stored view has that as a key.
    pub fn with_factors(region: &Region, columns: &Columns) -> Result<Rollup, String> {
        Rollup::built(region, true, columns)
    }

    fn built(region: &Region, sums_factors: bool, columns: &Columns) -> Result<Rollup, String> {
        let rollup =
            Rollup { filters: region.conditions.clone(), keys: vec![], measures: vec![Measure::rows()] };
        let mut builder = Builder { rollup, scanned: region.own.clone(), region, sums_factors, columns };
        region.looked_at().into_iter().for_each(|expr| builder.add_keys(expr));
        for (_, call) in &region.aggregate.calls {
            let unfit = |name| format!("{name} cannot be computed from the results for parts of a table");
            match Call::of(call, columns).map_err(unfit)? {
                Call::Measure(measure) => builder.add_measure(measure.function, &measure.argument)?,
                Call::Average(argument) => {
                    builder.add_measure(Function::Sum, &argument)?;
                    builder.add_measure(Function::Count, &argument)?
                }
                Call::OfDistinctRows => children(call).into_iter().for_each(|part| builder.add_keys(part)),
            }
        }
        Ok(builder.rollup)
    }

    /// Whether `key` is one of its keys, or a period that follows from one.
    pub fn gives(&self, key: &Key) -> bool {
        self.keys.iter().any(|own| key.follows_from(own))
    }

    /// Keeps no key that follows from another.
    pub fn add_key(&mut self, key: Key) {
        if !self.gives(&key) {
            self.keys.retain(|own| !own.follows_from(&key));
            self.keys.push(key);
            self.keys.sort_by_key(|key| matches!(key, Key::Value(_)));
        }
    }

    /// The same over other columns.
    pub fn mapped(&self, mut with: impl FnMut(Col) -> Col) -> Rollup {
        let mut map = |expr: &Expr| substitute(expr, |column| with(column).expr());
        let filters = self.filters.iter().map(&mut map).collect();
        let key = |key: &Key| match key {
            Key::Value(value) => Key::Value(map(value)),
            Key::Period(period) => {
                let column = Col::of(&map(&period.column.expr())).expect("a column becomes a column");
                Key::Period(Period { column, ..period.clone() })
            }
        };
        let keys = self.keys.iter().map(key).collect();
        let measure = |measure: &Measure| Measure { argument: map(&measure.argument), ..*measure };
        Rollup { filters, keys, measures: self.measures.iter().map(measure).collect() }
    }

    /// Named for EXPLAIN.
    pub fn columns(&self, columns: &Columns) -> Vec<Column> {
        let key = |key: &Key| match key {
            Key::Period(period) => format!("{}({})", period.unit_name(), columns.label(period.column)),
            Key::Value(value) => columns.show(value),
        };
        let keys = self.keys.iter().map(|each| (key(each), each.kind(columns)));
        let measures = self.measures.iter().map(|measure| (measure.show(columns), measure.kind(columns)));
        keys.chain(measures).map(|(name, kind)| Column::new(name, kind.expect("it can be stored"))).collect()
    }

    /// What one of its columns is made from, unless that is a period.
    pub fn source(&self, index: usize) -> Option<&Expr> {
        match self.keys.get(index) {
            Some(Key::Period(_)) => None,
            Some(Key::Value(value)) => Some(value),
            None => Some(&self.measures[index - self.keys.len()].argument),
        }
    }

    /// Each column's value for a group of one row.
    pub fn of_one_row(&self, index: usize, columns: &Columns) -> Expr {
        match self.keys.get(index) {
            Some(key) => key.of_one_row(columns),
            None => self.measures[index - self.keys.len()].of_one_row(columns),
        }
    }
}

impl Measure {
    pub fn show(&self, columns: &Columns) -> String {
        let argument = if *self == Measure::rows() { "*".to_owned() } else { columns.show(&self.argument) };
        format!("{}({argument})", self.function.name())
    }
}

struct Builder<'a> {
    rollup: Rollup,
    scanned: ColSet,
    region: &'a Region,
    sums_factors: bool,
    columns: &'a Columns,
}

impl Builder<'_> {
    /// Whether it uses the scan's columns and no others, and may be computed for all of the scan's rows, before the steps.
    fn is_own(&self, expr: &Expr) -> bool {
        let used = Col::used_by([expr]);
        !used.is_empty()
            && used.is_subset(&self.scanned)
            && (self.region.steps.is_empty() || !may_fail(expr, self.columns))
            && (!self.region.is_null_extended || is_strict(expr))
    }

    /// Adds keys from which `expr` follows: itself, if it can be one and is more than a function of periods.
    fn add_keys(&mut self, expr: &Expr) {
        let value = self.columns.unwidened(expr);
        let value = Key::Value(without_zone(value, self.columns).unwrap_or_else(|| value.clone()));
        let parts = self.columns_and_periods(expr);
        let has_column = parts.iter().any(|part| matches!(part, Key::Value(_)));
        match has_column && self.is_own(expr) && value.kind(self.columns).is_some() {
            true => self.rollup.add_key(value),
            false => parts.into_iter().for_each(|key| self.rollup.add_key(key)),
        }
    }

    /// Those of the scan that `expr` uses. No other part of it is safe to compute for all rows: it may be under a CASE.
    fn columns_and_periods(&self, expr: &Expr) -> Vec<Key> {
        let mut keys = Vec::new();
        let _ = expr.apply(|part| {
            let period = Period::rounded_by(part, self.columns).map(|(period, _)| period);
            match period.filter(|period| self.scanned.contains(&period.column) && period.unit >= Unit::Second)
            {
                Some(period) => keys.push(Key::Period(period)),
                None if Col::of(part).is_some() && self.is_own(part) => keys.push(Key::Value(part.clone())),
                None => return Ok(TreeNodeRecursion::Continue),
            }
            Ok(TreeNodeRecursion::Jump)
        });
        keys
    }

    fn add_measure(&mut self, function: Function, argument: &Expr) -> Result<(), String> {
        let measure = Measure { function, argument: self.columns.unwidened(argument).clone() };
        if self.is_own(argument) {
            let unfit = || format!("no column type can hold {}", measure.show(self.columns));
            measure.kind(self.columns).ok_or_else(unfit)?;
            if !self.rollup.measures.contains(&measure) {
                self.rollup.measures.push(measure);
            }
        } else if self.sums_factors
            && let Some([factor, other]) =
                factors(&measure, self.columns).iter().find(|[it, _]| self.is_own(it))
        {
            self.add_measure(function, factor)?;
            self.add_keys(other);
        } else if let Expr::Case(case) = &measure.argument {
            let conditions = case.when_then_expr.iter().map(|(condition, _)| condition);
            case.expr.iter().chain(conditions).for_each(|condition| self.add_keys(condition));
            for branch in case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr) {
                self.add_measure(function, branch)?;
            }
        } else {
            self.add_keys(argument);
        }
        Ok(())
    }
}

/// For a sum of products of decimals, their two factors, each way round.
pub fn factors(measure: &Measure, columns: &Columns) -> Vec<[Expr; 2]> {
    match (&measure.argument, columns.kind_of(&measure.argument)) {
        (Expr::ScalarFunction(call), Some(DataType::Decimal128(..=28, _)))
            if let (Function::Sum, "*", [a, b]) = (measure.function, call.name(), &call.args[..]) =>
        {
            Vec::from([[a, b], [b, a]].map(|[one, other]| [columns.unwidened(one).clone(), other.clone()]))
        }
        _ => Vec::new(),
    }
}

fn stored_kind(kind: &DataType) -> Option<ColumnType> {
    if kind.is_string() { Some(ColumnType::Text) } else { ColumnType::from_arrow(kind) }
}

/// A type that holds the sum of any segment's values of `kind`, if a table's sum can be held at all.
pub fn sum_kind(kind: &DataType) -> Option<DataType> {
    Some(match *kind {
        DataType::Int16 | DataType::Int32 => DataType::Int64,
        DataType::Int64 => DataType::Decimal128(30, 0),
        DataType::Decimal128(precision, scale) => DataType::Decimal128((precision + 10).min(38), scale),
        NUMERIC => NUMERIC,
        DataType::Float32 | DataType::Float64 => DataType::Float64,
        _ => return None,
    })
}

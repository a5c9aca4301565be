//! What the table's lines are written with.
//!
//! ```text
//! kernel("md5", &[TEXT], TEXT, "md5"),
//! scalar("||", &[TEXT, TEXT], TEXT, |call| call.binary()),
//! ```

use datafusion::common::Result;
use datafusion::logical_expr::Volatility;

use super::{Call, Function, Lowering, Slot, Value};
use crate::types::Type;

pub const BOOL: Slot = Slot::Is(Type::BOOL);
pub const INT2: Slot = Slot::Is(Type::INT2);
pub const INT4: Slot = Slot::Is(Type::INT4);
pub const INT8: Slot = Slot::Is(Type::INT8);
pub const FLOAT4: Slot = Slot::Is(Type::FLOAT4);
pub const FLOAT8: Slot = Slot::Is(Type::FLOAT8);
pub const NUMERIC: Slot = Slot::Is(Type::NUMERIC);
pub const TEXT: Slot = Slot::Is(Type::TEXT);
pub const VARCHAR: Slot = Slot::Is(Type::VARCHAR);
pub const BPCHAR: Slot = Slot::Is(Type::BPCHAR);
pub const NAME: Slot = Slot::Is(Type::NAME);
pub const CHAR: Slot = Slot::Is(Type::CHAR);
pub const BYTEA: Slot = Slot::Is(Type::BYTEA);
pub const DATE: Slot = Slot::Is(Type::DATE);
pub const TIME: Slot = Slot::Is(Type::TIME);
pub const TIMESTAMP: Slot = Slot::Is(Type::TIMESTAMP);
pub const TIMESTAMPTZ: Slot = Slot::Is(Type::TIMESTAMPTZ);
pub const INTERVAL: Slot = Slot::Is(Type::INTERVAL);
pub const UUID: Slot = Slot::Is(Type::UUID);
pub const JSON: Slot = Slot::Is(Type::JSON);
pub const JSONB: Slot = Slot::Is(Type::JSONB);
pub const JSONPATH: Slot = Slot::Is(Type::JSONPATH);
pub const OID: Slot = Slot::Is(Type::OID);
pub const RECORD: Slot = Slot::Is(Type::RECORD);
pub const ANY: Slot = Slot::Any;
pub const ELEMENT: Slot = Slot::AnyElement;
pub const ARRAY: Slot = Slot::AnyArray;
pub const NON_ARRAY: Slot = Slot::AnyNonArray;
pub const COMPATIBLE: Slot = Slot::AnyCompatible;
pub const COMPATIBLE_ARRAY: Slot = Slot::AnyCompatibleArray;
pub const TEXTS: Slot = Slot::Is(Type::TEXT.array());
pub const INT4S: Slot = Slot::Is(Type::INT4.array());
pub const FLOAT8S: Slot = Slot::Is(Type::FLOAT8.array());

pub type Slots = &'static [Slot];
pub type Lower = fn(Call) -> Result<Value>;

const fn line(name: &'static str, arguments: Slots, result: Slot, lowering: Lowering) -> Function {
    let volatility = Volatility::Immutable;
    Function {
        name,
        arguments,
        is_variadic: false,
        is_extension: false,
        defaults: &[],
        result,
        columns: &[],
        volatility,
        lowering,
    }
}

/// Arguments are cast to what the kernel takes, and its result to the form of `result`.
pub const fn kernel(name: &'static str, arguments: Slots, result: Slot, kernel: &'static str) -> Function {
    line(name, arguments, result, Lowering::Kernel(kernel))
}

/// The kernel has the same name.
pub const fn same(name: &'static str, arguments: Slots, result: Slot) -> Function {
    kernel(name, arguments, result, name)
}

pub const fn scalar(name: &'static str, arguments: Slots, result: Slot, lower: Lower) -> Function {
    line(name, arguments, result, Lowering::Scalar(lower))
}

pub const fn aggregate(name: &'static str, arguments: Slots, result: Slot, lower: Lower) -> Function {
    line(name, arguments, result, Lowering::Aggregate(lower))
}

pub const fn ordered_set(name: &'static str, arguments: Slots, result: Slot, lower: Lower) -> Function {
    line(name, arguments, result, Lowering::OrderedSet(lower))
}

pub const fn window(name: &'static str, arguments: Slots, result: Slot, lower: Lower) -> Function {
    line(name, arguments, result, Lowering::Window(lower))
}

/// `result` is the type of a row.
pub const fn set(
    name: &'static str,
    arguments: Slots,
    result: Slot,
    lower: fn(Call) -> Result<Vec<Value>>,
) -> Function {
    line(name, arguments, result, Lowering::Set(lower))
}

pub const fn missing(name: &'static str, arguments: Slots, result: Slot) -> Function {
    line(name, arguments, result, Lowering::Missing)
}

/// The six of them, for one pair of types. [`Call::operator`] tells which is being lowered.
pub const fn comparisons(arguments: Slots, lower: Lower) -> [Function; 6] {
    let equal = scalar("=", arguments, BOOL, lower);
    [equal, equal.or("<>"), equal.or("<"), equal.or("<="), equal.or(">"), equal.or(">=")]
}

/// Each as an [extension](Function::extension).
pub const fn extensions<const N: usize>(mut lines: [Function; N]) -> [Function; N] {
    let mut at = 0;
    while at < N {
        lines[at].is_extension = true;
        at += 1;
    }
    lines
}

impl Function {
    /// The same under another name.
    pub const fn or(self, name: &'static str) -> Function {
        Function { name, ..self }
    }

    pub const fn variadic(self) -> Function {
        Function { is_variadic: true, ..self }
    }

    pub const fn extension(self) -> Function {
        Function { is_extension: true, ..self }
    }

    /// It depends on the session, or on the time of the statement.
    pub const fn stable(self) -> Function {
        Function { volatility: Volatility::Stable, ..self }
    }

    pub const fn volatile(self) -> Function {
        Function { volatility: Volatility::Volatile, ..self }
    }

    pub const fn with_defaults(self, defaults: &'static [(&'static str, Option<&'static str>)]) -> Function {
        Function { defaults, ..self }
    }

    pub const fn with_columns(self, columns: &'static [(&'static str, Type)]) -> Function {
        Function { columns, ..self }
    }
}

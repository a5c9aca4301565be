//! An expression as a tree of the operations that can be done on stored forms, by its types alone.

use std::collections::BTreeSet;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Schema};
use berth_columns::{Coded, Column as Form};
use berth_sql::bounds::sizes;
use berth_sql::functions::aggregate::histogram::BIN;
use berth_sql::functions::number::bits::SHIFT_RIGHT;
use berth_sql::functions::number::casts::{CAST, TO_NUMERIC};
use berth_sql::functions::number::numerics::FIT;
use berth_sql::functions::text::bit_strings::AS_INTEGER;
use berth_sql::functions::text::md5::MD5;
use berth_sql::numeric::Small;
use berth_sql::numeric::encoding::is_inline;
use berth_types::NUMERIC;
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, IsNotNullExpr, IsNullExpr, Literal, NegativeExpr, NotExpr, lit,
};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::scalar::ScalarValue;

use super::exact::{Exact, scale_of};
use super::grains::{is_timestamp, text};
use super::long;
use super::per_value::Function;
use crate::bounds::expression::SHORT_BYTES_MAX;
use crate::operators::fast_paths::{bare, is_cheap};
use crate::operators::{Expr, whole_number};

/// Each branch of a CASE that any row takes costs a pass over all rows.
const BRANCHES_MAX: usize = 24;

pub(super) struct Node {
    /// For the general way.
    pub expr: Expr,
    pub kind: DataType,
    /// Those that it reads, ascending.
    pub columns: Vec<usize>,
    pub operation: Operation,
    pub function: Option<Box<Function>>,
    /// It takes less to compute for all rows than to pick those in reach.
    pub is_cheap: bool,
}

pub(super) enum Operation {
    Column(usize),
    /// Its units, unless it is NULL, and their scale.
    Number(Option<i64>, i8),
    Constant(ArrayRef),
    /// To a type in which it has the same value.
    Convert(Box<Node>),
    ToFloat(Box<Node>),
    /// To a decimal with fewer places.
    Round(Box<Node>),
    Floor(Box<Node>),
    /// To a whole numeric, with room for any of 128 bits.
    ToWhole(Box<Node>),
    Arithmetic(fn(Exact, Exact) -> Option<Exact>, Option<long::Arithmetic>, Box<[Node; 2]>),
    /// `md5` of a column of text, or of an integer's.
    Digest(Box<Node>),
    /// `('x' || digits)::bit(n)` as an integer.
    BitsOfDigits(long::Bits, Box<Node>),
    /// A float's bin in a histogram, by an origin and a scale.
    Bin(Box<Node>, f64, f64),
    Compare(Operator, Box<[Node; 2]>),
    /// With false, IS NOT NULL.
    IsNull(bool, Box<Node>),
    Not(Box<Node>),
    And(Box<[Node; 2]>),
    Or(Box<[Node; 2]>),
    Case(Vec<(Option<Node>, Node)>),
    General,
}

impl Node {
    pub fn root(expr: &Expr, schema: &Schema) -> Result<Node> {
        // Any other way may compute a part twice.
        match expr.exists(|part| Ok(part.is_volatile_node()))? {
            true => Node::with(Operation::General, expr, expr.data_type(schema)?),
            false => Node::new(expr, schema),
        }
    }

    fn new(expr: &Expr, schema: &Schema) -> Result<Node> {
        let kind = expr.data_type(schema)?;
        let operation = Operation::of(bare(expr), &kind, schema).unwrap_or(Operation::General);
        let mut node = Node::with(operation, expr, kind)?;
        node.is_cheap = sizes::is_fixed(&node.kind) && is_cheap(expr);
        let is_trivial = match &node.operation {
            Operation::IsNull(_, operand) => operand.is_column(),
            other => matches!(other, Operation::Column(_)),
        };
        node.function = match (&node.columns[..], &node.operation) {
            _ if is_trivial || !Coded::holds(&node.kind) => None,
            (&[column], _) => {
                let function = Function::new(expr, column, !node.has_costly_part(), schema)?;
                Some(function.with_steps(node.steps()).into())
            }
            ([_, _, ..], Operation::General) => Some(Function::of_several(expr, &node.columns).into()),
            _ => None,
        };
        Ok(node)
    }

    fn with(operation: Operation, expr: &Expr, kind: DataType) -> Result<Node> {
        let mut columns: Vec<usize> = match operation.operands() {
            none if none.is_empty() => collect_columns(expr).iter().map(Column::index).collect(),
            operands => operands.iter().flat_map(|operand| &operand.columns).copied().collect(),
        };
        columns.sort_unstable();
        columns.dedup();
        Ok(Node { expr: expr.clone(), kind, columns, operation, function: None, is_cheap: false })
    }

    /// Of a CASE that only compares its column with constants: the values at which it may change.
    fn steps(&self) -> Option<Vec<i64>> {
        let Operation::Case(branches) = &self.operation else { return None };
        let mut steps = BTreeSet::new();
        // A sum reads numbers sooner than their codes.
        let pays = !Exact::holds(&self.kind) || branches.len() > 2 && self.kind != NUMERIC;
        pays.then(|| self.add_steps(&mut steps))??;
        Some(steps.into_iter().collect())
    }

    fn add_steps(&self, steps: &mut BTreeSet<i64>) -> Option<()> {
        match &self.operation {
            _ if self.columns.is_empty() => {}
            Operation::IsNull(_, operand) if operand.is_column() => {}
            Operation::Compare(how, both)
                if let Operation::Number(Some(units), _) = both[1].operation
                    && both[0].is_column() =>
            {
                steps.extend((!matches!(how, Operator::LtEq | Operator::Gt)).then_some(units));
                steps.extend(units.checked_add(1).filter(|_| !matches!(how, Operator::Lt | Operator::GtEq)));
            }
            Operation::Column(_) | Operation::General => return None,
            other => other.operands().into_iter().try_for_each(|operand| operand.add_steps(steps))?,
        }
        Some(())
    }

    fn is_column(&self) -> bool {
        matches!(self.operation, Operation::Column(_))
    }

    fn has_costly_part(&self) -> bool {
        matches!(self.operation, Operation::General | Operation::Digest(_))
            || self.operation.operands().into_iter().any(Node::has_costly_part)
    }
}

impl Operation {
    fn of(expr: &Expr, kind: &DataType, schema: &Schema) -> Option<Operation> {
        let node = |expr: &Expr| Node::new(expr, schema).ok();
        let of_type = |expr: &Expr, fits: &dyn Fn(&DataType) -> bool| {
            fits(&expr.data_type(schema).ok()?).then(|| node(expr))?
        };
        // If an operand turns out too large it is computed again, and the general way's NUMERIC always is.
        let is_narrow =
            |it: &Node| it.is_cheap || !matches!(it.operation, Operation::General | Operation::Constant(_));
        let number = |expr: &Expr| of_type(expr, &is_number).filter(is_narrow);
        let truth = |expr: &Expr| of_type(expr, &|kind| *kind == DataType::Boolean);
        let arithmetic = |name: &str, left: &Expr, right: &Expr| {
            let (narrow, long): (fn(_, _) -> _, Option<long::Arithmetic>) = match name {
                _ if !is_number(kind) => return None,
                "+" => (Exact::plus, Some(long::plus)),
                "-" => (Exact::minus, Some(long::minus)),
                "*" => (Exact::times, Some(long::times)),
                "/" if kind.is_integer() && right.is::<Literal>() => (Exact::over, None),
                _ if name == SHIFT_RIGHT.name && right.is::<Literal>() => (Exact::shifted_right, None),
                _ => return None,
            };
            Some(Operation::Arithmetic(
                narrow,
                long.filter(|_| *kind == NUMERIC),
                [number(left)?, number(right)?].into(),
            ))
        };
        if let Some(column) = expr.downcast_ref::<Column>() {
            Some(Operation::Column(column.index()))
        } else if let Some(literal) = expr.downcast_ref::<Literal>() {
            Operation::constant(literal.value(), kind)
        } else if *kind == DataType::Float64
            && (expr.is::<CastExpr>()
                || expr.downcast_ref::<ScalarFunctionExpr>().is_some_and(|it| it.name() == CAST.name))
        {
            Some(Operation::ToFloat(number(expr.children()[0])?.into()))
        } else if let Some(cast) = expr.downcast_ref::<CastExpr>() {
            let is_fixed = |kind: &DataType| is_number(kind) && *kind != NUMERIC;
            let are_alike = |from: &DataType| {
                is_fixed(from) && is_fixed(kind) || is_timestamp(from) && is_timestamp(kind)
            };
            Some(Operation::Convert(of_type(cast.expr(), &are_alike).filter(is_narrow)?.into()))
        } else if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>() {
            match (call.name(), call.args()) {
                (name, [operand]) if name == TO_NUMERIC.name => {
                    Some(Operation::Convert(number(operand)?.into()))
                }
                (name, [operand, _]) if name == CAST.name && matches!(kind, DataType::Decimal128(_, 0..)) => {
                    Some(Operation::Round(number(operand)?.into()))
                }
                ("numeric_floor", [operand, places]) if integer(places)? == 0 => {
                    Some(Operation::Floor(number(operand)?.into()))
                }
                (name, [operand, digits, scale, _]) if name == FIT.name && *kind == NUMERIC => {
                    (integer(digits)? >= 39 && integer(scale)? == 0).then_some(())?;
                    Some(Operation::ToWhole(number(operand)?.into()))
                }
                (name, [text]) if name == MD5.name => Some(Operation::Digest(Box::new(
                    match bare(text).downcast_ref::<CastExpr>().filter(|cast| cast.cast_type().is_string()) {
                        Some(cast) => of_type(cast.expr(), &DataType::is_signed_integer)?,
                        None => of_type(text, &|kind| kind.is_string() && text.is::<Column>())?,
                    },
                ))),
                (name, [text, length, width]) if name == AS_INTEGER.name => {
                    let (length, width) = (integer(length)?, integer(width)?);
                    let (digits, skipped) =
                        hexadecimal_digits(text).filter(|_| (1..=width.min(64)).contains(&length))?;
                    let digits = of_type(digits, &|kind| *kind == DataType::Utf8View)
                        .filter(|it| matches!(it.operation, Operation::Column(_) | Operation::Digest(_)))?;
                    let bits = long::Bits {
                        skipped: 4 * skipped,
                        length: length as u32,
                        is_signed: length == width,
                    };
                    Some(Operation::BitsOfDigits(bits, digits.into()))
                }
                (name, [number, origin, scale]) if name == BIN.name => {
                    Some(Operation::Bin(node(number)?.into(), float(origin)?, float(scale)?))
                }
                ("negate", [operand]) => arithmetic("-", &lit(0), operand),
                (name, [left, right]) => arithmetic(name, left, right),
                _ => None,
            }
        } else if let Some(negative) = expr.downcast_ref::<NegativeExpr>() {
            arithmetic("-", &lit(0), negative.arg())
        } else if let Some(binary) = expr.downcast_ref::<BinaryExpr>() {
            use Operator::*;
            let (left, right) = (binary.left(), binary.right());
            match *binary.op() {
                And => Some(Operation::And([truth(left)?, truth(right)?].into())),
                Or => Some(Operation::Or([truth(left)?, truth(right)?].into())),
                how @ (Eq | NotEq | Lt | LtEq | Gt | GtEq) => {
                    let left = of_type(left, &berth_columns::Numbers::holds).filter(is_narrow)?;
                    let right = of_type(right, &|kind| *kind == left.kind).filter(is_narrow)?;
                    Some(Operation::Compare(how, [left, right].into()))
                }
                other => arithmetic(&other.to_string(), left, right),
            }
        } else if let Some(test) = expr.downcast_ref::<IsNullExpr>() {
            Some(Operation::IsNull(true, node(test.arg())?.into()))
        } else if let Some(test) = expr.downcast_ref::<IsNotNullExpr>() {
            Some(Operation::IsNull(false, node(test.arg())?.into()))
        } else if let Some(not) = expr.downcast_ref::<NotExpr>() {
            Some(Operation::Not(truth(not.arg())?.into()))
        } else {
            let case = expr.downcast_ref::<CaseExpr>().filter(|case| {
                case.expr().is_none() && case.when_then_expr().len() <= BRANCHES_MAX && Coded::holds(kind)
            })?;
            let value = |expr: &Expr| {
                of_type(expr, &|own| own == kind).filter(|it| match Exact::holds(kind) {
                    true => is_narrow(it),
                    false => sizes::is_fixed(kind) || !matches!(it.operation, Operation::General),
                })
            };
            let null = lit(ScalarValue::try_from(kind).ok()?);
            let branches =
                case.when_then_expr().iter().map(|(when, then)| Some((Some(truth(when)?), value(then)?)));
            let otherwise = (None, value(case.else_expr().unwrap_or(&null))?);
            Some(Operation::Case(branches.chain([Some(otherwise)]).collect::<Option<_>>()?))
        }
    }

    fn constant(value: &ScalarValue, kind: &DataType) -> Option<Operation> {
        let is_short = Coded::holds(kind) && sizes::scalar_bytes(value) <= SHORT_BYTES_MAX;
        let array = is_short.then(|| value.to_array().ok())??;
        let number = || match arrow::array::AsArray::as_binary_view_opt(&array) {
            _ if value.is_null() => Exact::holds(kind).then_some(Operation::Number(None, scale_of(kind))),
            Some(numerics) => {
                let small = Small::of_view(Some(numerics.views()[0]).filter(|view| is_inline(*view))?);
                Some(Operation::Number(Some(small.units.try_into().ok()?), small.scale.try_into().ok()?))
            }
            None => Exact::of(Form::Plain(array.clone()))
                .map(|it| Operation::Number(Some(it.units.values()[0]), it.scale)),
        };
        number().or(Some(Operation::Constant(array.clone())))
    }

    fn operands(&self) -> Vec<&Node> {
        use Operation::*;
        match self {
            Column(_) | Number(..) | Constant(_) | General => Vec::new(),
            Convert(operand) | ToFloat(operand) | Round(operand) | IsNull(_, operand) | Not(operand) => {
                vec![operand]
            }
            Floor(operand) | ToWhole(operand) | Digest(operand) | BitsOfDigits(_, operand) => vec![operand],
            Bin(operand, ..) => vec![operand],
            Arithmetic(_, _, both) | Compare(_, both) | And(both) | Or(both) => both.iter().collect(),
            Case(branches) => branches.iter().flat_map(|(when, then)| when.iter().chain([then])).collect(),
        }
    }
}

fn is_number(kind: &DataType) -> bool {
    matches!(
        *kind,
        DataType::Int16 | DataType::Int32 | DataType::Int64 | DataType::Decimal128(_, 0..) | NUMERIC
    )
}

fn integer(constant: &Expr) -> Option<i64> {
    whole_number(bare(constant).downcast_ref::<Literal>()?.value())
}

fn float(constant: &Expr) -> Option<f64> {
    match bare(constant).downcast_ref::<Literal>()?.value() {
        ScalarValue::Float64(value) => *value,
        _ => None,
    }
}

/// Of `'x' || digits` or `'x' || substr(digits, n)`: the digits, and how many of a digest's 32 are skipped.
fn hexadecimal_digits(bit_string: &Expr) -> Option<(&Expr, u32)> {
    fn operands<'a>(expr: &'a Expr, name: &str) -> Option<&'a [Expr; 2]> {
        bare(expr)
            .downcast_ref::<ScalarFunctionExpr>()
            .filter(|call| call.name() == name)?
            .args()
            .try_into()
            .ok()
    }
    let [_, digits] =
        operands(bit_string, "||").filter(|[prefix, _]| matches!(text(bare(prefix)), Some("x" | "X")))?;
    match operands(digits, "substr") {
        Some([digits, first]) => {
            Some((digits, integer(first).filter(|first| (1..=32).contains(first))? as u32 - 1))
        }
        None => Some((digits, 0)),
    }
}

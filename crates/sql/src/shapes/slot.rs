//! A test of a value against constants, and the call that stands for it in a shape.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use berth_types::UTC;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, binary_expr, lit,
};
use datafusion::optimizer::simplify_expressions::THRESHOLD_INLINE_INLIST;

use crate::bounds::needs_bound;
use crate::failure::SLOT;
use crate::functions::datetime::time::as_dates;
use crate::literals::Zone;
use crate::once::SubqueryCall;

/// A comparison, an IN list or a LIKE, without its *subject*: the value that it tests. Unless a constant is NULL, it is
/// NULL just where the subject is.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Test {
    expr: Expr,
    /// That of the subject, and of each constant.
    form: DataType,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Slot {
    pub number: usize,
    name: String,
    form: DataType,
    signature: Signature,
}

impl Test {
    /// Takes `expr` apart, if it is such a test and the analyser would leave it as it is.
    pub fn split(expr: &mut Expr) -> Option<(Expr, Test)> {
        use DataType::*;
        if matches!(expr, Expr::Like(_)) && needs_bound(expr) {
            return None;
        }
        let (subject, constants) = operands(expr)?;
        if !(constants.iter().all(|it| is_plain(it, false))
            && subject.any_column_refs()
            && is_plain(subject, true))
        {
            return None;
        }
        let no_columns = DFSchema::empty();
        let mut forms = constants.iter().map(|constant| match constant.as_literal() {
            Some(value) => Some(value.data_type()),
            None => constant.get_type(&no_columns).ok(),
        });
        let form = forms.next()??;
        // Other values are compared by keys, or have two zeros.
        let is_as_written =
            matches!(form, Int16 | Int32 | Int64 | Decimal128(..) | Utf8View | Date32 | Timestamp(..));
        if !is_as_written || forms.any(|other| other.as_ref() != Some(&form)) {
            return None;
        }
        let (subject, expr) = (std::mem::take(subject), std::mem::take(expr));
        Some((subject, Test { expr, form }))
    }

    /// With a literal for each constant, which `fold` gives where it is none yet.
    pub fn folded(mut self, mut fold: impl FnMut(&Expr) -> Result<Option<ScalarValue>>) -> Result<Test> {
        for constant in operands(&mut self.expr).expect("it is a test").1 {
            if constant.as_literal().is_none() {
                *constant = Expr::Literal(fold(constant)?.unwrap_or(ScalarValue::Null), None);
            }
            if constant.as_literal().is_none_or(|value| value.is_null() || value.data_type() != self.form) {
                return not_impl_err!("this constant in a slot");
            }
        }
        Ok(self)
    }

    /// If its subject is a cast from `form` to `cast`, the same test of the time that is cast. It must be folded.
    pub fn before_cast(&self, [form, cast]: [&DataType; 2], session: &Zone) -> Option<Test> {
        let Expr::BinaryExpr(BinaryExpr { op, right, .. }) = &self.expr else { return None };
        let ScalarValue::TimestampMicrosecond(Some(micros), zone) = right.as_literal()? else { return None };
        let is_as_written = |zone: &Option<Arc<str>>| {
            zone.as_deref().is_none_or(|it| it == UTC && *session == Zone::default())
        };
        let expr = match form {
            _ if *cast != self.form || !is_as_written(zone) => return None,
            DataType::Date32 => as_dates(&Expr::default(), *op, *micros)?,
            DataType::Timestamp(TimeUnit::Microsecond, own) if is_as_written(own) => binary_expr(
                Expr::default(),
                *op,
                lit(ScalarValue::TimestampMicrosecond(Some(*micros), own.clone())),
            ),
            _ => return None,
        };
        Some(Test { expr, form: form.clone() })
    }

    /// Whether the optimiser treats it as it does its slot, as a term of a condition on a column.
    pub fn is_like_its_slot(&self) -> bool {
        !matches!(self.expr, Expr::Like(_))
    }

    /// The whole of it, if it compares with one constant that is no literal.
    pub fn computed(&self) -> Option<&Expr> {
        matches!(&self.expr, Expr::BinaryExpr(test) if test.right.as_literal().is_none())
            .then_some(&self.expr)
    }

    pub fn of(&self, subject: Expr) -> Expr {
        if let (Some(items), Expr::Column(_)) = (self.short_list(), &subject) {
            return disjunction(items.iter().map(|item| subject.clone().eq(item.clone())))
                .expect("it has an item");
        }
        let mut test = self.expr.clone();
        *operands(&mut test).expect("it is a test").0 = subject;
        test
    }

    /// Whether no rule changes what [`Test::of`] gives, as a term of a condition on a column.
    pub fn is_simplest(&self) -> bool {
        match &self.expr {
            Expr::InList(test) => test.list.len() > THRESHOLD_INLINE_INLIST || self.short_list().is_some(),
            other => matches!(other, Expr::BinaryExpr(_)),
        }
    }

    /// Its items, if the optimiser would just write a comparison with each.
    fn short_list(&self) -> Option<&[Expr]> {
        let Expr::InList(InList { list, negated: false, .. }) = &self.expr else { return None };
        let is_new = |(at, item)| !list[..at].contains(item);
        (list.len() <= THRESHOLD_INLINE_INLIST && list.iter().enumerate().all(is_new)).then_some(list)
    }

    pub fn slot(&self, number: usize, subject: Expr) -> Expr {
        let (name, signature) = (format!("{SLOT}{number}"), Signature::any(1, Volatility::Immutable));
        ScalarUDF::from(Slot { number, name, form: self.form.clone(), signature }).call(vec![subject])
    }

    pub fn bytes(&self) -> usize {
        let mut bytes = 0;
        each_part(&self.expr, |part| bytes += own_bytes(part));
        bytes
    }
}

fn operands(test: &mut Expr) -> Option<(&mut Expr, &mut [Expr])> {
    use Operator::*;
    match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            Some((left, std::slice::from_mut(right)))
        }
        Expr::InList(test) => Some((&mut test.expr, &mut test.list)),
        Expr::Like(test) => Some((&mut test.expr, std::slice::from_mut(&mut test.pattern))),
        _ => None,
    }
}

/// Whether it is computed from nothing but literals, and perhaps the columns of its own query.
fn is_plain(value: &Expr, has_columns: bool) -> bool {
    let is_other = |part: &Expr| match part {
        Expr::Literal(..) | Expr::Cast(_) | Expr::BinaryExpr(_) | Expr::Negative(_) => false,
        Expr::Column(_) => !has_columns,
        Expr::ScalarFunction(_) => part.is_volatile_node() || SubqueryCall::of(part).is_some(),
        _ => true,
    };
    value.as_literal().is_some() || !value.exists(|part| Ok(is_other(part))).unwrap_or(true)
}

pub fn each_part<'a>(expr: &'a Expr, mut each: impl FnMut(&'a Expr)) {
    _ = expr.apply(|part| {
        each(part);
        Ok(TreeNodeRecursion::Continue)
    });
}

/// Without its parts'.
pub fn own_bytes(part: &Expr) -> usize {
    size_of::<Expr>()
        + match part {
            Expr::Literal(value, _) => value.size(),
            Expr::Column(column) => column.name.len(),
            Expr::Alias(alias) => alias.name.len(),
            _ => size_of::<Expr>(),
        }
}

impl Slot {
    pub fn of(expr: &Expr) -> Option<(&Slot, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, &call.args[0]))
    }
}

impl ScalarUDFImpl for Slot {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("its type comes with its field")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        match &call.arg_fields[0] {
            subject if *subject.data_type() == self.form || subject.data_type().is_null() => {
                Ok(Field::new(&self.name, DataType::Boolean, subject.is_nullable()).into())
            }
            _ => not_impl_err!("a slot for constants that need a cast"),
        }
    }

    fn is_strict(&self) -> bool {
        true
    }

    /// This keeps the subject of two tests from being computed ahead of them, since their constants may peel it.
    fn short_circuits(&self) -> bool {
        true
    }

    /// The optimiser asks what it makes of NULL. It leaves the call alone when it fails.
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let subject = call.args[0].to_array(1)?;
        if subject.is_empty() || subject.logical_null_count() < subject.len() {
            return not_impl_err!("a slot that has not been filled");
        }
        Ok(ScalarValue::Boolean(None).into())
    }
}

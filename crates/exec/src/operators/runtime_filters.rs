//! Predicate pushdown: the conjuncts of a filter that a scan can test before it copies a row.
//!
//! They travel as [`RuntimeFilter`]s, like a join's build keys and a top N's cutoff. Each tests one column:
//!
//! | Conjunct | Test |
//! |---|---|
//! | `k = 1`, `k IN (1, 2)`, `k = 1 OR k = 2` | is among a set of integers, dates, timestamps or texts |
//! | `s LIKE 'a%b'`, `s <> 'a'` | a function of the text's bytes |
//!
//! Invariant: a test passes every row that its conjunct does. It may pass more, since the filter still runs.

use arrow::array::StringViewArray;
use arrow::datatypes::{DataType, Schema};
use berth_types::{KeySet, RuntimeFilter, Test, TextTest, same_bytes, text_hashes};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::scalar::ScalarValue;

use super::like::Words;
use super::{Expr, column_of, whole_number};

/// `condition` has no fast paths in it.
pub(super) fn of(condition: &Expr, schema: &Schema) -> Vec<RuntimeFilter> {
    let runtime_filter = |part| among(part, schema).or_else(|| on_text(part, schema));
    split_conjunction(condition).into_iter().filter_map(runtime_filter).collect()
}

fn among(condition: &Expr, schema: &Schema) -> Option<RuntimeFilter> {
    let (column, values) = listed(condition, schema)?;
    let keys = if *schema.field(column).data_type() == DataType::Utf8View {
        let texts = values.into_iter().map(ScalarValue::try_as_str);
        KeySet::of_texts(text_hashes(&texts.collect::<Option<StringViewArray>>()?))
    } else {
        KeySet::of(&values.into_iter().map(whole_number).collect::<Option<Vec<_>>>()?)
    };
    Some(RuntimeFilter { column, test: Test::Among(keys?.into()) })
}

/// A column, and the constants of which it must be one. DataFusion spells a short IN list with OR.
fn listed<'a>(condition: &'a Expr, schema: &Schema) -> Option<(usize, Vec<&'a ScalarValue>)> {
    if let Some(list) = condition.downcast_ref::<InListExpr>().filter(|list| !list.negated()) {
        return Some((
            column_of(list.expr(), schema)?,
            list.list().iter().map(constant).collect::<Option<_>>()?,
        ));
    }
    let binary = condition.downcast_ref::<BinaryExpr>()?;
    match binary.op() {
        Operator::Eq => Some((column_of(binary.left(), schema)?, vec![constant(binary.right())?])),
        Operator::Or => {
            let (left, right) = (listed(binary.left(), schema)?, listed(binary.right(), schema)?);
            (left.0 == right.0).then(|| (left.0, [left.1, right.1].concat()))
        }
        _ => None,
    }
}

fn on_text(condition: &Expr, schema: &Schema) -> Option<RuntimeFilter> {
    let (subject, test) = if let Some((text, words)) = Words::of(condition) {
        (text, TextTest::new(move |text| words.is_true_of(text) != Some(false)))
    } else {
        let differs = condition.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::NotEq)?;
        let other = constant(differs.right())?.try_as_str()??.to_owned();
        (differs.left(), TextTest::new(move |text| !same_bytes(text, other.as_bytes())))
    };
    let column = column_of(subject, schema)?;
    (*schema.field(column).data_type() == DataType::Utf8View)
        .then(|| RuntimeFilter { column, test: Test::Text(test) })
}

fn constant(expr: &Expr) -> Option<&ScalarValue> {
    expr.downcast_ref::<Literal>().map(Literal::value)
}

//! Predicate pushdown: a filter's conjuncts, for a scan to test before it reads the other columns (journal/pushdown.md).
//!
//! They travel as [`RuntimeFilter`]s, like a join's build keys and a top N's cutoff.
//!
//! | Conjunct | Test |
//! |---|---|
//! | `k = 1`, `k IN (1, 2)`, `k = 1 OR k = 2` | is among a set of integers, dates, timestamps or texts |
//! | `s LIKE 'a%b'`, `s <> 'a'` | a function of the text's bytes |
//! | `flag`, `NOT flag` | a range of one value |
//! | `k IS NULL`, `k IS NOT NULL` | needs none of the column's values |
//! | any other that is not volatile | a *condition*: the scan hands back the columns that it reads, to be evaluated here |
//!
//! A condition may come with a quicker test that passes more: an OR with what indexes and zones can tell of its arms.
//!
//! Invariant: the tests pass every row that the filter does. If a [`Receipt`] follows them, they pass no other.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::sync::{Arc, Mutex};

use arrow::array::{BooleanBufferBuilder, StringViewArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use berth_columns::Chunk;
use berth_sql::bounds::meter;
use berth_types::{Condition, KeySet, Receipt, RuntimeFilter, Test, TextTest, same_bytes, text_hashes};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr,
};
use datafusion::physical_expr::utils::{collect_columns, split_disjunction};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::scalar::ScalarValue;

use super::fast_paths::with_fast_paths;
use super::leaves::make_nans_alike;
use super::like::Words;
use super::narrow::{Memos, Program};
use super::streams::{BATCH_ROWS, slices};
use super::{Expr, column_of, whole_number};
use crate::bounds::expansion::PORTION_BYTES_MAX;

/// A scan goes through all of them for a row group without a pause. Further ones are left to the filter.
const CONDITIONS_MAX: usize = 16;
/// Of an OR. Each may ask an index.
const ARMS_MAX: usize = 32;
/// What a condition keeps from one row group to the next is not counted.
const KEPT_MEMO_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Pushdown {
    tests: Vec<RuntimeFilter>,
    /// Each with the columns that it reads, which it knows by their places in that list.
    conditions: Vec<(Arc<[usize]>, Arc<Program>)>,
    leaves_some_out: bool,
}

impl Pushdown {
    /// `condition` has no fast paths in it.
    pub fn of(condition: &Expr, schema: &SchemaRef) -> Result<Pushdown> {
        let mut pushdown = Pushdown::default();
        for part in split_conjunction(condition) {
            if let Some(tests) = exact_tests(part, schema) {
                pushdown.tests.extend(tests);
                continue;
            }
            pushdown.tests.extend(in_any_case(part, schema).or_else(|| either(part, schema)));
            let Some(columns) =
                determining(from_ref(part)).filter(|_| pushdown.conditions.len() < CONDITIONS_MAX)
            else {
                pushdown.leaves_some_out = true;
                continue;
            };
            let schema = Arc::new(schema.project(&columns)?);
            let part = with_fast_paths(renumbered(part, &columns)?, &schema)?;
            pushdown.conditions.push((columns.into(), Program::new(part, &schema).into()));
        }
        Ok(pushdown)
    }

    /// For one run. While the receipt is signed, the input's last batch needs no filter.
    pub fn start(&self, only_tested: Vec<usize>) -> (Vec<RuntimeFilter>, Arc<Receipt>) {
        let conditions = self.conditions.iter().cloned().map(|(columns, condition)| {
            let kept = Mutex::<Memos>::default();
            let evaluate = Arc::new(move |chunk| {
                let mut memos = kept.lock().ok()?;
                let truths = truths(chunk, |rows| condition.truths(rows, &mut memos).ok());
                if memos.bytes() > KEPT_MEMO_BYTES_MAX {
                    *memos = Memos::default();
                }
                truths
            });
            Test::Condition(Condition { columns, evaluate })
        });
        let receipt = Arc::new(Receipt::new(only_tested));
        let others = conditions.chain((!self.leaves_some_out).then(|| Test::Receipt(receipt.clone())));
        (
            self.tests.iter().cloned().chain(others.map(|test| RuntimeFilter { column: 0, test })).collect(),
            receipt,
        )
    }
}

/// The conditions among `runtime_filters`, for the input of a filter or a projection. That has `schema`, and `value` makes
/// each of the operator's columns from it. The optimiser puts what a condition computes twice into such a projection.
pub(super) fn conditions_below(
    runtime_filters: &[RuntimeFilter],
    schema: &Schema,
    value: impl Fn(usize) -> Expr,
) -> Vec<RuntimeFilter> {
    let below = |runtime_filter: &RuntimeFilter| {
        let Test::Condition(Condition { columns, evaluate }) = runtime_filter.test.clone() else {
            return None;
        };
        let values = Vec::from_iter(columns.iter().copied().map(&value));
        let columns = determining(&values)?;
        let schema = Arc::new(schema.project(&columns).ok()?);
        let program = |value| Some(Program::new(renumbered(value, &columns).ok()?, &schema));
        let values: Vec<Program> = values.iter().map(program).collect::<Option<_>>()?;
        let of_values = move |rows: &Chunk| {
            let mut memos = Memos::default();
            let columns = values.iter().map(|value| value.evaluate(rows, None, &mut memos).ok());
            evaluate(Chunk { columns: columns.collect::<Option<_>>()?, rows: rows.rows })
        };
        let evaluate = Arc::new(move |chunk| truths(chunk, &of_values));
        Some(RuntimeFilter {
            column: 0,
            test: Test::Condition(Condition { columns: columns.into(), evaluate }),
        })
    };
    runtime_filters.iter().filter_map(below).take(CONDITIONS_MAX).collect()
}

/// The columns that `values` depend on, ascending. `None` if there are none, or if any is volatile.
fn determining(values: &[Expr]) -> Option<Vec<usize>> {
    let columns = BTreeSet::from_iter(values.iter().flat_map(collect_columns).map(|column| column.index()));
    (!columns.is_empty() && !values.iter().any(is_volatile)).then(|| columns.into_iter().collect())
}

fn renumbered(condition: &Expr, columns: &[usize]) -> Result<Expr> {
    let renumbered = condition.clone().transform(|expr| {
        Ok(
            match expr.downcast_ref::<Column>().and_then(|column| columns.binary_search(&column.index()).ok())
            {
                Some(place) => Transformed::yes(Arc::new(Column::new("", place)) as Expr),
                None => Transformed::no(expr),
            },
        )
    });
    Ok(renumbered?.data)
}

fn truths(
    mut chunk: Chunk,
    mut of_slice: impl FnMut(&Chunk) -> Option<BooleanBuffer>,
) -> Option<BooleanBuffer> {
    chunk.columns.iter_mut().for_each(make_nans_alike);
    let mut all = BooleanBufferBuilder::new(chunk.rows);
    for rows in slices(chunk, BATCH_ROWS) {
        all.append_buffer(&meter::within(PORTION_BYTES_MAX, || of_slice(&rows))?);
    }
    Some(all.finish())
}

/// Together they pass just the rows that `condition` does.
fn exact_tests(condition: &Expr, schema: &Schema) -> Option<Vec<RuntimeFilter>> {
    let is_flag = |column: &&Column| *schema.field(column.index()).data_type() == DataType::Boolean;
    let (column, tests) = match () {
        _ if let Some(null) = condition.downcast_ref::<IsNullExpr>() => {
            (column_of(null.arg(), schema)?, vec![Test::IsNull])
        }
        _ if let Some(null) = condition.downcast_ref::<IsNotNullExpr>() => {
            (column_of(null.arg(), schema)?, vec![Test::IsNotNull])
        }
        _ if let Some(flag) = condition.downcast_ref::<Column>().filter(is_flag) => {
            (flag.index(), vec![Test::Between(1..=1)])
        }
        _ if let Some(not) = condition.downcast_ref::<NotExpr>()
            && let Some(flag) = not.arg().downcast_ref::<Column>().filter(is_flag) =>
        {
            (flag.index(), vec![Test::Between(0..=0)])
        }
        _ if let Some((column, values)) = listed(condition, schema) => {
            (column, among(values, is_text(column, schema))?)
        }
        _ => {
            let (subject, test) = on_text(condition)?;
            (column_of(subject, schema).filter(|column| is_text(*column, schema))?, vec![Test::Text(test)])
        }
    };
    Some(tests.into_iter().map(|test| RuntimeFilter { column, test }).collect())
}

fn among(mut values: Vec<&ScalarValue>, is_text: bool) -> Option<Vec<Test>> {
    values.retain(|value| !value.is_null());
    if !is_text {
        let keys = KeySet::exactly(values.into_iter().map(whole_number).collect::<Option<_>>()?)?;
        return Some(vec![Test::Among(keys.into())]);
    }
    let texts: Vec<&str> = values.into_iter().map(|value| value.try_as_str()?).collect::<Option<_>>()?;
    let keys = KeySet::of_texts(text_hashes(&StringViewArray::from_iter_values(&texts)))?;
    let mut texts = Vec::from_iter(texts.into_iter().map(|text| text.as_bytes().to_vec()));
    texts.sort_unstable_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    let is_listed = move |text: &[u8]| {
        texts.binary_search_by(|own| (own.len(), &own[..]).cmp(&(text.len(), text))).is_ok()
    };
    Some(vec![Test::Among(keys.into()), Test::Text(TextTest::new(is_listed))])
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

fn on_text(condition: &Expr) -> Option<(&Expr, TextTest)> {
    if let Some((text, words)) = Words::of(condition) {
        return (!words.ignores_case).then(|| (text, words.into_test()));
    }
    let differs = condition.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::NotEq)?;
    let other = constant(differs.right())?.try_as_str()??.to_owned();
    Some((differs.left(), TextTest::new(move |text| !same_bytes(text, other.as_bytes()))))
}

/// For `s ILIKE 'a%'` and `lower(s) LIKE 'a%'`. It passes all text that is not ASCII.
fn in_any_case(condition: &Expr, schema: &Schema) -> Option<RuntimeFilter> {
    let (mut subject, mut words) = Words::of(condition)?;
    if let Some(call) = subject.downcast_ref::<ScalarFunctionExpr>()
        && let ("lower" | "upper", [text]) = (call.name(), call.args())
    {
        (subject, words) = (text, words.in_any_case()?);
    }
    let column = column_of(subject, schema).filter(|column| is_text(*column, schema))?;
    Some(RuntimeFilter { column, test: Test::Text(words.into_test()) })
}

/// `None` unless every arm of an OR confines some column to a few keys or to a range.
fn either(condition: &Expr, schema: &Schema) -> Option<RuntimeFilter> {
    let term = |part: &Expr| match listed(part, schema) {
        Some((column, values)) => {
            Some(RuntimeFilter { column, test: among(values, is_text(column, schema))?.remove(0) })
        }
        None => range(part, schema),
    };
    let arm = |arm: &Expr| {
        Some(Vec::from_iter(split_conjunction(arm).into_iter().filter_map(term)))
            .filter(|all| !all.is_empty())
    };
    let arms = Some(split_disjunction(condition)).filter(|arms| arms.len() <= ARMS_MAX)?;
    Some(RuntimeFilter { column: 0, test: Test::Either(arms.into_iter().map(arm).collect::<Option<_>>()?) })
}

fn range(condition: &Expr, schema: &Schema) -> Option<RuntimeFilter> {
    let comparison = condition.downcast_ref::<BinaryExpr>()?;
    let end = whole_number(constant(comparison.right())?)?;
    let range = match comparison.op() {
        Operator::Gt => end.checked_add(1)?..=i64::MAX,
        Operator::GtEq => end..=i64::MAX,
        Operator::Lt => i64::MIN..=end.checked_sub(1)?,
        Operator::LtEq => i64::MIN..=end,
        _ => return None,
    };
    Some(RuntimeFilter { column: column_of(comparison.left(), schema)?, test: Test::Between(range) })
}

fn is_text(column: usize, schema: &Schema) -> bool {
    *schema.field(column).data_type() == DataType::Utf8View
}

fn constant(expr: &Expr) -> Option<&ScalarValue> {
    expr.downcast_ref::<Literal>().map(Literal::value)
}

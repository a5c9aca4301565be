//! Takes the states of some rows out of the states of more.
//!
//! Invariant: what is left is what the remaining rows would give, or else there is no result. A sum of floats may differ
//! in its last digits, as it does between any two plans.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::kernels::cmp::{eq, gt, lt};
use arrow::compute::kernels::numeric::sub;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, filter_record_batch, is_null, nullif, take};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use berth_sql::functions::aggregate::{counts_by_value, key_bitmaps};
use berth_sql::functions::number::arithmetic::Arithmetic;
use berth_sql::numeric::Numeric;
use berth_types::NUMERIC;
use datafusion::error::Result;

use super::Aggregate;
use super::call::Form;
use crate::operators::batch;
use crate::operators::groups::Groups;
use crate::steps::{Correction, Subtraction};

/// A sum of floats may lose this much of its precision: four of its sixteen digits.
const CANCELLATION_MAX: f64 = 10_000.0;

impl Aggregate {
    /// It reads states, as which both are given.
    pub(super) fn without(
        &self,
        correction: Option<&Correction>,
        kept: &[RecordBatch],
        removed: &[RecordBatch],
    ) -> Result<Option<RecordBatch>> {
        let (kept, removed) = (self.merged(kept)?, self.merged(removed)?);
        if removed.num_rows() == 0 {
            return Ok(Some(kept));
        }
        let Some((correction, partners)) = correction.zip(self.partners(&kept, &removed)?) else {
            return Ok(None);
        };
        let both = |column: usize| {
            Result::<_>::Ok((kept.column(column), take(removed.column(column), &partners, None)?))
        };
        let count_of =
            |call: usize| both(self.calls[call].states.start).and_then(|(all, gone)| minus(all, &gone));
        let (rows, none) = (count_of(correction.rows)?, Int64Array::new_scalar(0));
        if lt(&rows, &none)?.true_count() > 0 {
            return Ok(None);
        }
        let remains = gt(&rows, &none)?;
        let mut columns = kept.columns().to_vec();
        for (call, subtraction) in self.calls.iter().zip(&correction.calls) {
            for column in call.states.clone() {
                let (all, gone) = both(column)?;
                let left = match *subtraction {
                    Subtraction::Count => Some(minus(all, &gone)?),
                    Subtraction::Bound => continue,
                    Subtraction::CountsByValue => counts_by_value::without(all, &gone)?,
                    Subtraction::UniqueKeys => Some(key_bitmaps::without(all, &gone)),
                    Subtraction::Extreme => keeps_extremes(all, &gone, &remains).then(|| all.clone()),
                    // It can overflow only if the sum of the remaining rows does, which reading them will tell.
                    Subtraction::Sum { terms, bounds } if let Ok(left) = minus(all, &gone) => {
                        let left = nullif(&left, &eq(&count_of(terms)?, &none)?)?;
                        let bounds =
                            bounds.map(|calls| calls.map(|call| kept.column(self.calls[call].states.start)));
                        bounds.is_none_or(|bounds| is_precise(&left, &gone, bounds)).then_some(left)
                    }
                    Subtraction::Sum { .. } => None,
                };
                let Some(left) = left else { return Ok(None) };
                columns[column] = left;
            }
        }
        Ok(Some(filter_record_batch(&batch(&self.of_states, columns, kept.num_rows())?, &remains)?))
    }

    /// With one row for each group.
    fn merged(&self, states: &[RecordBatch]) -> Result<RecordBatch> {
        // One batch of states never has a group twice.
        if let [only] = states {
            return Ok(only.clone());
        }
        let mut table = self.table()?;
        for states in states.iter().filter(|states| states.num_rows() > 0) {
            table.add(&states.clone().into(), &self.of_states, &self.keys, Form::States)?;
        }
        match table.rows_read {
            0 => Ok(RecordBatch::new_empty(self.of_states.clone())),
            _ => Ok(self.finish(table, Form::States)?.to_batch(&self.of_states)?),
        }
    }

    /// For each group of `kept`, its row in `removed`.
    fn partners(&self, kept: &RecordBatch, removed: &RecordBatch) -> Result<Option<UInt32Array>> {
        let keys = ..self.keys.len();
        let mut numbers = [vec![0; kept.num_rows()], vec![0]];
        if kept.num_rows() == 0 || removed.columns()[keys].iter().any(may_have_another_form) {
            return Ok(None);
        } else if !self.keys.is_empty() {
            let mut groups = Groups::new(&self.of_states.fields()[keys])?;
            for (states, numbers) in [kept, removed].into_iter().zip(&mut numbers) {
                numbers.clear();
                groups.number(&states.columns()[keys], numbers)?;
            }
        }
        let mut by_number = vec![None; kept.num_rows()];
        for (row, number) in (0..).zip(&numbers[1]) {
            let Some(partner) = by_number.get_mut(*number) else { return Ok(None) };
            *partner = Some(row);
        }
        Ok(Some(numbers[0].iter().map(|number| by_number[*number]).collect()))
    }
}

/// Where `gone` is NULL, nothing is subtracted.
fn minus(all: &ArrayRef, gone: &ArrayRef) -> Result<ArrayRef> {
    let left = match all.data_type() {
        &NUMERIC => Arithmetic::Subtract.of_numerics(all, gone)?,
        // A difference of decimals is given one more digit.
        kind => arrow::array::make_array(
            sub(all, gone)?.into_data().into_builder().data_type(kind.clone()).build()?,
        ),
    };
    Ok(zip(&is_null(gone)?, all, &left)?)
}

/// Whether values that are equal may be shown differently, as 1.0 and 1.00 are.
pub fn has_forms(kind: &DataType) -> bool {
    *kind == NUMERIC || kind.is_nested() || matches!(kind, DataType::Interval(_))
}

/// A group shows the key of one of its rows, which may be a deleted one.
fn may_have_another_form(keys: &ArrayRef) -> bool {
    let has_zero = |floats: ArrayRef| floats.as_primitive::<Float64Type>().iter().any(|key| key == Some(0.0));
    has_forms(keys.data_type())
        || keys.data_type().is_floating() && cast(keys, &DataType::Float64).map_or(true, has_zero)
}

/// Whether every group that remains has another extreme than its deleted rows have.
fn keeps_extremes(all: &ArrayRef, gone: &ArrayRef, remains: &BooleanArray) -> bool {
    if *all.data_type() == NUMERIC {
        let both = all.as_binary_view().iter().zip(gone.as_binary_view()).zip(remains.values());
        return !both
            .filter(|(_, remains)| *remains)
            .filter_map(|((all, gone), _)| all.zip(gone))
            .any(|(all, gone)| Numeric::decode(all).compare(&Numeric::decode(gone)).is_eq());
    }
    let [all, gone] = [all, gone].map(|values| match values.data_type().is_floating() {
        // So that -0 is equal to 0.
        true => cast(values, &DataType::Float64).map(|it| {
            Arc::new(it.as_primitive::<Float64Type>().unary::<_, Float64Type>(|it| it + 0.0)) as ArrayRef
        }),
        false => Ok(values.clone()),
    });
    let (Ok(all), Ok(gone)) = (all, gone) else { return false };
    let is_lost = |(is_same, remains): (Option<bool>, bool)| is_same == Some(true) && remains;
    !has_forms(all.data_type())
        && eq(&all, &gone).is_ok_and(|same| !same.iter().zip(remains.values()).any(is_lost))
}

/// A sum's error goes by the magnitudes of all the terms that it ever had.
fn is_precise(left: &ArrayRef, gone: &ArrayRef, [greatest, terms]: [&ArrayRef; 2]) -> bool {
    // The other state of an average is its count.
    let Some(sums) = left.as_primitive_opt::<Float64Type>() else { return !left.data_type().is_floating() };
    let (greatest, terms) = (greatest.as_primitive::<Float64Type>(), terms.as_primitive::<Int64Type>());
    (0..sums.len()).filter(|row| gone.is_valid(*row) && sums.is_valid(*row)).all(|row| {
        let (sum, magnitudes) = (sums.value(row), greatest.value(row) * terms.value(row) as f64);
        sum.is_normal() && magnitudes / sum.abs() <= CANCELLATION_MAX
    })
}

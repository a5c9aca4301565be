//! `lag`, `first_value` and their kin, with IGNORE NULLS or with a distance that differs from row to row.
//!
//! They have names of their own, so that no encoding of a plan and no earlier build can overlook the difference.
//! Each is given its whole partition at once.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{Field, FieldRef, Int32Type};
use berth_types::Code;
use datafusion::common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};

use crate::error::wrap;

pub const IGNORING_NULLS: &str = "_ignoring_nulls";

pub fn functions() -> [Arc<WindowUDF>; 8] {
    [
        ("lag_ignoring_nulls", Place::Before),
        ("lead_ignoring_nulls", Place::After),
        ("first_value_ignoring_nulls", Place::FromStart),
        ("nth_value_ignoring_nulls", Place::FromStart),
        ("last_value_ignoring_nulls", Place::End),
        ("lag_by_row", Place::Before),
        ("lead_by_row", Place::After),
        ("nth_value_by_row", Place::FromStart),
    ]
    .map(|(name, place)| Arc::new(Pick { name, place }.into()))
}

/// Takes a value, then perhaps a distance, and then perhaps a default.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Pick {
    name: &'static str,
    place: Place,
}

/// The first two are counted from the row, and the others in its frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Place {
    Before,
    After,
    FromStart,
    End,
}

impl WindowUDFImpl for Pick {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Picker {
            function: *self,
            arguments: call.input_exprs().len(),
            counted: Vec::new(),
            next_row: 0,
        }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        let Some(value) = call.input_fields().first() else {
            return plan_err!("{} takes a value", self.name);
        };
        Ok(Field::new(call.name(), value.data_type().clone(), true).into())
    }
}

#[derive(Debug)]
struct Picker {
    function: Pick,
    /// How many. The keys of the window's order come after them.
    arguments: usize,
    /// The rows that a distance counts, in order.
    counted: Vec<usize>,
    next_row: usize,
}

impl PartitionEvaluator for Picker {
    /// So it is asked for one row after another, and each value can be charged.
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn evaluate(&mut self, columns: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        let (arguments, values, row) = (&columns[..self.arguments], &columns[0], self.next_row);
        self.next_row += 1;
        if row == 0 {
            self.counted =
                match values.logical_nulls().filter(|_| self.function.name.ends_with(IGNORING_NULLS)) {
                    Some(nulls) => nulls.valid_indices().collect(),
                    None => (0..values.len()).collect(),
                };
        }
        let distance = match arguments.get(1) {
            None => 1,
            Some(distances) if distances.is_null(row) => return ScalarValue::try_from(values.data_type()),
            Some(distances) => {
                let distances = distances.as_primitive_opt::<Int32Type>();
                distances.ok_or_else(|| plan_datafusion_err!("a distance must be an integer"))?.value(row)
                    as isize
            }
        };
        let counted_before = |row: usize| self.counted.partition_point(|other| *other < row);
        let counted = |from: usize, more: isize| {
            self.counted.get(counted_before(from).checked_add_signed(more)?).copied()
        };
        let shifted = |distance: isize| match distance {
            ..0 => counted(row, distance),
            0 => Some(row),
            _ => counted(row + 1, distance - 1),
        };
        let picked = match self.function.place {
            Place::Before => shifted(-distance),
            Place::After => shifted(distance),
            Place::FromStart if distance < 1 => return Err(position_too_small()),
            Place::FromStart => counted(frame.start, distance - 1).filter(|at| frame.contains(at)),
            Place::End => counted(frame.end, -1).filter(|at| frame.contains(at)),
        };
        match (picked, arguments.get(2)) {
            (Some(at), _) => ScalarValue::try_from_array(values, at),
            (None, Some(defaults)) => ScalarValue::try_from_array(defaults, row)?.cast_to(values.data_type()),
            (None, None) => ScalarValue::try_from(values.data_type()),
        }
    }
}

pub fn position_too_small() -> datafusion::error::DataFusionError {
    wrap(Code::InvalidNthValue.error("argument of nth_value must be greater than zero"))
}

//! Joins the selected rows of several row groups into one column of a chunk, in the narrowest form that they allow.
//!
//! A short dictionary lasts from chunk to chunk. So whatever an operator derives from its entries, such as a function's
//! results, a join's partners or the numbers of groups, is derived once for a scan (journal/long-chunks.md).
//!
//! ```text
//! row groups   'a' 'b': 0 1 0    'c' 'a': 1 0          March, for 3 rows    May, for 2
//! joined       'a' 'b' 'c': 0 1 0 0 2                  March April May: 0 0 0 2 2
//! ```

mod numbers;
mod periods;
mod texts;

use std::sync::Arc;

use arrow::array::Float64Array;
use berth_columns::{Ahead, Column, Grain};
use berth_types::ColumnType;

use self::numbers::Pieces;
use self::periods::Periods;
use self::texts::Texts;
use crate::decoded::{Decoded, Values};
use crate::forms::stand_in;
use crate::gather::Gather;
use crate::taken::{Taken, Validity};

/// It takes at most 32,768 rows for a chunk, so that a code fits two bytes.
pub(crate) struct Joining {
    kind: ColumnType,
    form: Form,
    /// Unless it is plain.
    valid: Validity,
}

enum Form {
    Plain(Option<Gather>),
    /// Its readers look at no value.
    Presence,
    Numbers(Pieces, Option<Periods>),
    Texts(Texts),
}

impl Joining {
    /// Without a `grain`, its reader wants Arrow's form.
    pub fn new(kind: ColumnType, grain: Option<Grain>) -> Joining {
        let form = match (grain, kind) {
            (Some(Grain::Presence), _) => Form::Presence,
            (None, _) | (_, ColumnType::Real | ColumnType::Decimal { precision: 19.., .. }) => {
                Form::Plain(None)
            }
            (_, ColumnType::Text) => Form::Texts(Texts::default()),
            (Some(grain), _) => Form::Numbers(Pieces::default(), Periods::new(grain)),
        };
        Joining { kind, form, valid: Validity::new() }
    }

    /// Whether many rows of `column` lose nothing by being joined to others. A long dictionary would be copied for each chunk.
    pub fn suits(kind: ColumnType, column: &Decoded) -> bool {
        match &column.values {
            Values::Text { codes, views, data, .. } => {
                codes.is_some() && Texts::are_few(views.len(), data.len())
            }
            _ => !matches!(kind, ColumnType::Real | ColumnType::Decimal { precision: 19.., .. }),
        }
    }

    pub fn text_bytes(&self) -> usize {
        match &self.form {
            Form::Plain(Some(gather)) => gather.text_bytes(),
            Form::Texts(texts) => texts.text_bytes(),
            _ => 0,
        }
    }

    /// As [`Gather::push`]. With a `stand_in`, only the NULLs of `column` are looked at.
    #[inline]
    pub fn push(
        &mut self,
        (column, stand_in): (&Decoded, Option<i64>),
        (rows, ahead): (&Taken, Ahead),
        rows_before: usize,
        rows_hint: usize,
    ) {
        match (&mut self.form, stand_in, &column.values) {
            (Form::Plain(gather), ..) => {
                let gather = gather.get_or_insert_with(|| Gather::new(self.kind, rows_hint));
                return gather.push(column, &rows.listed(&mut Vec::new()), rows_before);
            }
            (Form::Presence, ..) => {}
            (Form::Numbers(pieces, _), Some(value), _) => pieces.push_constant(value, rows.len()),
            (Form::Numbers(pieces, Some(periods)), None, _)
                if let Some(days) = column.days_for(periods.grain, rows.len()) =>
            {
                days.runs(rows).for_each(|(day, rows)| pieces.push_constant(day, rows))
            }
            (Form::Numbers(pieces, _), None, Values::Numbers { base, offsets }) => {
                pieces.push((*base, offsets), column.is_real, (rows, ahead), rows_hint)
            }
            (Form::Texts(texts), None, Values::Text { codes, views, data, .. }) => {
                texts.push((codes.as_ref(), views, data), (rows, ahead), rows_hint)
            }
            _ => unreachable!("a column is only ever widened"),
        }
        self.valid.push(column.nulls.as_ref(), rows, rows_before);
    }

    /// It has had so many rows, and is then ready for those of the next chunk.
    pub fn finish(&mut self, rows: usize) -> Column {
        let (kind, nulls) = (self.kind, self.valid.finish(rows));
        match &mut self.form {
            Form::Plain(gather) => Column::Plain(gather.take().expect("it has rows").finish(rows)),
            Form::Presence => stand_in(kind, 0, rows, nulls),
            Form::Texts(texts) => texts.finish(nulls),
            Form::Numbers(pieces, periods) => match std::mem::take(pieces) {
                bits if kind == ColumnType::Double => {
                    Column::Plain(Arc::new(Float64Array::new(bits.into_floats(rows), nulls)))
                }
                pieces => {
                    let runs = periods.as_mut().zip(pieces.constants());
                    let coded = runs.and_then(|(periods, runs)| periods.coded(kind, runs, rows, &nulls));
                    coded.unwrap_or_else(|| Column::Numbers(pieces.into_numbers(kind, rows, nulls)))
                }
            },
        }
    }
}

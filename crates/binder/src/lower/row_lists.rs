//! A long `(a, b) IN ((1, 2), ...)` as one look-up in a set. It is bound as `a = 1 AND b = 2 OR ...`, which would test
//! every item for every row.

use arrow::datatypes::DataType;
use berth_sql::session::SESSION;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::Lowerer;

/// By a shorter list a scan may still skip rows, which it cannot do by a set of rows.
const ITEMS_MIN: usize = 256;

impl Lowerer<'_> {
    /// A condition that holds where any of `terms` does, if they are such a list. It is false where they are NULL.
    pub(super) fn as_list_of_rows(&mut self, terms: &[Expr]) -> Result<Option<Expr>> {
        if terms.len() < ITEMS_MIN {
            return Ok(None);
        }
        let (mut fields, mut rows): (Vec<(&Expr, DataType)>, _) = (Vec::new(), Vec::new());
        for term in terms {
            let (mut own, mut values) = (Vec::new(), Vec::new());
            for test in split_conjunction(term) {
                let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else {
                    return Ok(None);
                };
                let Ok(Some(value)) = self.constant(right) else { return Ok(None) };
                own.push((&**left, value.data_type()));
                values.push(value);
            }
            if fields.is_empty() {
                fields = own;
            } else if fields != own {
                return Ok(None);
            }
            // In a struct, NULL would equal NULL.
            if !values.iter().any(ScalarValue::is_null) {
                rows.push(row(values.into_iter().map(|value| Expr::Literal(value, None))));
            }
        }
        let is_plain = |(field, form): &(&Expr, DataType)| has_one_spelling(form) && !field.is_volatile();
        let fits = fields.len() > 1 && fields.iter().all(is_plain) && !rows.is_empty();
        Ok(fits.then(|| row(fields.into_iter().map(|(field, _)| field.clone())).in_list(rows, false)))
    }
}

fn row(fields: impl Iterator<Item = Expr>) -> Expr {
    SESSION.scalar_functions()["struct"].call(fields.collect())
}

/// Whether equal values have equal bytes.
fn has_one_spelling(form: &DataType) -> bool {
    use DataType::*;
    form.is_integer()
        || matches!(form, Boolean | Decimal128(..) | Utf8View | Date32 | Time64(_) | Timestamp(..))
}

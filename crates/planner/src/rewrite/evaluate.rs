//! Tries an expression on values of the planner's choice.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_sql::session::SESSION;
use datafusion::common::DFSchema;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use crate::tree::{Col, Columns};

pub struct Function(Arc<dyn PhysicalExpr>, SchemaRef);

impl Function {
    /// Its arguments are the columns of `expr`, in their order.
    pub fn of(expr: &Expr, columns: &Columns) -> Option<Function> {
        let field = |column: Col| Field::new(column.number().to_string(), columns.kind(column).clone(), true);
        let schema = Arc::new(Schema::new(Vec::from_iter(Col::used_by([expr]).into_iter().map(field))));
        let names = DFSchema::try_from(schema.clone()).ok().filter(|_| !expr.is_volatile())?;
        let compiled = create_physical_expr(expr, &names, SESSION.execution_props(), &Default::default());
        Some(Function(compiled.ok()?, schema))
    }

    /// `None` if it fails for any row.
    pub fn call(&self, arguments: Vec<ArrayRef>) -> Option<ArrayRef> {
        let rows = RecordBatch::try_new(self.1.clone(), arguments).ok()?;
        self.0.evaluate(&rows).ok()?.into_array(rows.num_rows()).ok()
    }
}

/// Whether a row in which all the condition's columns are NULL is known not to pass.
pub fn rejects_nulls(condition: &Expr, columns: &Columns) -> bool {
    let outcome = Function::of(condition, columns).and_then(|function| {
        function.call(function.1.fields().iter().map(|field| new_null_array(field.data_type(), 1)).collect())
    });
    outcome.is_some_and(|passes| passes.as_boolean_opt().is_some_and(|passes| passes.true_count() == 0))
}

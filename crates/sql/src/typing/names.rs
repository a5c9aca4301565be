//! PostgreSQL's type names.

use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef};
use berth_types::{ColumnType, JSON, JSONB, NUMERIC, Textual, UUID};
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::sql::sqlparser::ast::{ArrayElemTypeDef, DataType, ExactNumberInfo, TimezoneInfo};

use crate::ast::{WIDE_NUMERIC, folded};
use crate::error::wrap;
use crate::reference::missing_type;

/// Names a cast to a `varchar` without a length, which has the type of one to `text`.
pub(super) const VARCHAR: &str = "varchar";

/// A session does not give out its own.
pub fn type_planner() -> Arc<dyn TypePlanner> {
    Arc::new(Types)
}

#[derive(Debug)]
struct Types;

impl TypePlanner for Types {
    fn plan_type_field(&self, name: &DataType) -> Result<Option<FieldRef>> {
        let field = |kind| Ok(Some(Arc::new(Field::new("", kind, true))));
        let kind = match name {
            DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => ColumnType::TimestampTz,
            DataType::Timestamp(..) => ColumnType::Timestamp,
            DataType::Float(ExactNumberInfo::Precision(..=24)) => ColumnType::Real,
            DataType::Float(_) => ColumnType::Double,
            DataType::Varchar(None) | DataType::CharacterVarying(None) | DataType::CharVarying(None) => {
                return Ok(Some(Arc::new(Field::new(VARCHAR, ColumnType::Text.arrow(), true))));
            }
            DataType::Array(ArrayElemTypeDef::SquareBracket(item, None))
                if let Ok(Some(item)) = self.plan_type_field(item)
                    && item.name() == VARCHAR =>
            {
                let items = arrow::datatypes::DataType::new_list(item.data_type().clone(), true);
                return Ok(Some(Arc::new(Field::new(VARCHAR, items, true))));
            }
            DataType::Character(_) | DataType::CharacterVarying(_) | DataType::CharVarying(_) => {
                ColumnType::Text
            }
            &WIDE_NUMERIC => return field(NUMERIC),
            DataType::Uuid => return field(UUID),
            DataType::JSON => return field(JSON),
            DataType::JSONB => return field(JSONB),
            DataType::Time(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                return field(Textual::Time.arrow());
            }
            // `desugar` has dropped those that PostgreSQL allows.
            DataType::Array(ArrayElemTypeDef::SquareBracket(_, Some(_))) => {
                return not_impl_err!("an array's size in this place");
            }
            DataType::Custom(name, _) => {
                let name = name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
                return Err(wrap(missing_type(&name)));
            }
            _ => return Ok(None),
        };
        field(kind.arrow())
    }
}

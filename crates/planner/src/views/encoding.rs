//! A rollup as bytes, so that the planners of queries need not bind its view's SQL.
//!
//! An expression is a list of DataFusion's protobuf messages, one for each node, children first. So no message is deep.

use berth_sql::literals::Unit;
use berth_sql::session::SESSION;
use berth_types::{Error, Result};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{Expr, lit};
use datafusion_proto::logical_plan::{DefaultLogicalExtensionCodec, from_proto, to_proto};
use datafusion_proto::protobuf::LogicalExprNode;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::rollups::period::Period;
use crate::rollups::region::children;
use crate::rollups::rollup::{Function, Key, Measure, Rollup};
use crate::tree::Col;

#[derive(Serialize, Deserialize)]
pub struct EncodedRollup {
    filters: Vec<EncodedExpr>,
    keys: Vec<EncodedKey>,
    measures: Vec<(Function, EncodedExpr)>,
}

#[derive(Serialize, Deserialize)]
enum EncodedKey {
    Period { column: usize, zone: Option<String>, unit: String },
    Value(EncodedExpr),
}

#[derive(Serialize, Deserialize)]
struct EncodedExpr(Vec<Vec<u8>>);

impl EncodedRollup {
    pub fn new(Rollup { filters, keys, measures }: &Rollup) -> Result<EncodedRollup> {
        let key = |key: &Key| match key {
            Key::Period(period @ Period { column, zone, .. }) => Ok(EncodedKey::Period {
                column: column.number(),
                zone: zone.clone(),
                unit: period.unit_name(),
            }),
            Key::Value(value) => EncodedExpr::new(value).map(EncodedKey::Value),
        };
        let measure = |measure: &Measure| Ok((measure.function, EncodedExpr::new(&measure.argument)?));
        Ok(EncodedRollup {
            filters: filters.iter().map(EncodedExpr::new).collect::<Result<_>>()?,
            keys: keys.iter().map(key).collect::<Result<_>>()?,
            measures: measures.iter().map(measure).collect::<Result<_>>()?,
        })
    }

    pub fn decode(&self) -> Result<Rollup> {
        let functions = SESSION.task_ctx();
        let key = |key: &EncodedKey| match key {
            EncodedKey::Period { column, zone, unit } => {
                let unit = Unit::named(unit).expect("a unit is found by its own name");
                Ok(Key::Period(Period { column: Col::numbered(*column), zone: zone.clone(), unit }))
            }
            EncodedKey::Value(value) => value.decode(&functions).map(Key::Value),
        };
        let measure = |(function, argument): &(Function, EncodedExpr)| {
            Ok(Measure { function: *function, argument: argument.decode(&functions)? })
        };
        Ok(Rollup {
            filters: self.filters.iter().map(|filter| filter.decode(&functions)).collect::<Result<_>>()?,
            keys: self.keys.iter().map(key).collect::<Result<_>>()?,
            measures: self.measures.iter().map(measure).collect::<Result<_>>()?,
        })
    }
}

impl EncodedExpr {
    fn new(expr: &Expr) -> Result<EncodedExpr> {
        let mut nodes = Vec::new();
        let hollowed = expr.clone().transform_up(|node| {
            nodes.push(to_proto::serialize_expr(&node, &DefaultLogicalExtensionCodec {})?.encode_to_vec());
            Ok(Transformed::yes(lit(ScalarValue::Null)))
        });
        hollowed.map(|_| EncodedExpr(nodes)).map_err(Error::internal)
    }

    fn decode(&self, functions: &TaskContext) -> Result<Expr> {
        let mut done = Vec::new();
        for node in &self.0 {
            let node = LogicalExprNode::decode(&node[..]).map_err(Error::internal)?;
            let node = from_proto::parse_expr(&node, functions, &DefaultLogicalExtensionCodec {});
            let node = node.map_err(Error::internal)?;
            let mut own = done.split_off(done.len() - children(&node).len()).into_iter();
            let filled = node.map_children(|_| Ok(Transformed::yes(own.next().expect("they were counted"))));
            done.push(filled.map_err(Error::internal)?.data);
        }
        Ok(berth_sql::rules::instants::marked(done.pop().expect("an expression has a node")))
    }
}

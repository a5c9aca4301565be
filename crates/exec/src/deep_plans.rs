//! Encodes plans of more levels than prost will decode in one message.
//!
//! Its limit is 100 messages, and a level takes two or three. So every so many levels, what is below goes
//! into a message of its own, carried as bytes.

use std::cell::Cell;
use std::sync::Arc;

use arrow::datatypes::Schema;
use berth_sql::error::wrap;
use berth_types::Code;
use datafusion::common::{internal_datafusion_err, internal_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalPlanNodeExt, PhysicalProtoConverterExtension,
    to_proto,
};
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{
    PhysicalExprNode, PhysicalExtensionExprNode, PhysicalExtensionNode, PhysicalPlanNode,
};
use prost::Message;

const LEVELS_IN_MESSAGE: usize = 28;
/// Decoding and running recurse this deep on a worker's stack.
const LEVELS_MAX: usize = 200;
/// Starts a carried plan. No operator of ours starts so.
const CARRIED: u8 = 0x7f;

#[derive(Default)]
pub(crate) struct Encoder {
    level: Cell<usize>,
}

pub(crate) fn carried_plan(node: &PhysicalPlanNode) -> Result<Option<PhysicalPlanNode>> {
    match &node.physical_plan_type {
        Some(PhysicalPlanType::Extension(extension)) => {
            extension.node.strip_prefix(&[CARRIED]).map(unpack).transpose()
        }
        _ => Ok(None),
    }
}

pub(crate) fn carried_expr(node: &PhysicalExprNode) -> Result<Option<PhysicalExprNode>> {
    match &node.expr_type {
        Some(ExprType::Extension(extension)) => unpack(&extension.expr).map(Some),
        _ => Ok(None),
    }
}

/// A nested type is not cut into messages as plans and expressions are, so it can still be too deep.
pub(crate) fn unpack<T: Message + Default>(bytes: &[u8]) -> Result<T> {
    T::decode(bytes).map_err(|cause| match cause.to_string() {
        // prost tells the kind of an error only in its text.
        message if message.ends_with("recursion limit reached") => too_deep(),
        message => internal_datafusion_err!("{message}"),
    })
}

fn too_deep() -> DataFusionError {
    wrap(Code::TooComplex.error("the query is nested too deeply for workers: split it up"))
}

impl Encoder {
    fn one_down<T: Message>(&self, encode: impl FnOnce() -> Result<T>, carry: fn(Vec<u8>) -> T) -> Result<T> {
        let level = self.level.get() + 1;
        if level > LEVELS_MAX {
            return Err(too_deep());
        }
        self.level.set(level);
        let node = encode()?;
        self.level.set(level - 1);
        Ok(if level.is_multiple_of(LEVELS_IN_MESSAGE) { carry(node.encode_to_vec()) } else { node })
    }
}

impl PhysicalProtoConverterExtension for Encoder {
    fn execution_plan_to_proto(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        let encode = || PhysicalPlanNode::try_from_physical_plan_with_converter(plan.clone(), codec, self);
        self.one_down(encode, |bytes| {
            let extension = PhysicalExtensionNode { node: [vec![CARRIED], bytes].concat(), inputs: vec![] };
            PhysicalPlanNode { physical_plan_type: Some(PhysicalPlanType::Extension(extension)) }
        })
    }

    fn physical_expr_to_proto(
        &self,
        expr: &Arc<dyn PhysicalExpr>,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        let encode = || to_proto::serialize_physical_expr_with_converter(expr, codec, self);
        self.one_down(encode, |expr| {
            let extension = PhysicalExtensionExprNode { expr, inputs: vec![] };
            PhysicalExprNode { expr_id: None, expr_type: Some(ExprType::Extension(extension)) }
        })
    }

    fn proto_to_execution_plan(
        &self,
        _: &PhysicalPlanNode,
        _: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("the encoder does not decode")
    }

    fn proto_to_physical_expr(
        &self,
        _: &PhysicalExprNode,
        _: &Schema,
        _: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        internal_err!("the encoder does not decode")
    }
}

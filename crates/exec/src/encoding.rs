//! The parts of a plan that are DataFusion's, in its protobuf: expressions, types and window frames.
//!
//! prost decodes 100 levels of messages, and a level of an expression takes two or three. So every so many levels,
//! what is below goes into a message of its own, carried as bytes.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use berth_sql::error::wrap;
use berth_sql::session::SESSION;
use berth_types::Code;
use bytes::Bytes;
use datafusion::common::{internal_datafusion_err, internal_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::WindowFrame;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::{
    DefaultPhysicalExtensionCodec, PhysicalExtensionCodec, PhysicalPlanDecodeContext,
    PhysicalProtoConverterExtension, to_proto,
};
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::{self, PhysicalExprNode, PhysicalExtensionExprNode, PhysicalPlanNode};
use prost::Message;
use serde::{Deserialize, Deserializer, Serialize};

use crate::bounds::expression;

const LEVELS_IN_MESSAGE: usize = 28;
/// Of an expression, and of a plan. Decoding and running recurse this deep on a worker's stack.
pub(crate) const LEVELS_MAX: usize = 200;

/// Where functions are looked up by name.
pub(crate) type Functions = Arc<TaskContext>;
pub(crate) static FUNCTIONS: LazyLock<Functions> = LazyLock::new(|| SESSION.task_ctx());

thread_local! {
    /// The parts of expressions, and the columns, that this thread has decoded.
    pub(crate) static DECODED_PARTS: Cell<usize> = const { Cell::new(0) };
    /// The protobuf messages of the expressions that this thread has deserialized, and may not have decoded yet.
    pub(crate) static MESSAGES_SEEN: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EncodedExpr(#[serde(deserialize_with = "counting_messages")] Bytes);

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedSchema(Bytes);

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedFrame(Bytes);

impl EncodedExpr {
    pub fn new(expr: &Arc<dyn PhysicalExpr>) -> Result<EncodedExpr> {
        let node = Converter::Encoder { level: Cell::new(0) }
            .physical_expr_to_proto(expr, &DefaultPhysicalExtensionCodec {});
        let node = node.map_err(|cause| match cause.find_root() {
            DataFusionError::External(_) => cause,
            _ => wrap(
                Code::Unsupported.error(format!("this query cannot be sent to workers: {}", cause.message())),
            ),
        })?;
        Ok(EncodedExpr(node.encode_to_vec().into()))
    }

    /// The expression keeps to [its bounds](expression).
    pub fn decode(&self, input: &Schema, functions: &Functions) -> Result<Arc<dyn PhysicalExpr>> {
        let context = PhysicalPlanDecodeContext::new(functions, &DefaultPhysicalExtensionCodec {});
        Converter::Decoder { is_operand: false }.proto_to_physical_expr(&unpack(&self.0)?, input, &context)
    }
}

impl EncodedSchema {
    pub fn new(schema: &Schema) -> Result<EncodedSchema> {
        let nameless = Schema::new(schema.fields().iter().map(|field| nameless(field)).collect::<Vec<_>>());
        Ok(EncodedSchema(protobuf::Schema::try_from(&nameless)?.encode_to_vec().into()))
    }

    pub fn decode(&self) -> Result<SchemaRef> {
        let schema = Schema::try_from(&unpack::<protobuf::Schema>(&self.0)?)?;
        DECODED_PARTS.set(DECODED_PARTS.get() + schema.fields().len());
        Ok(Arc::new(schema))
    }
}

impl EncodedFrame {
    pub fn new(frame: &WindowFrame) -> Result<EncodedFrame> {
        Ok(EncodedFrame(protobuf::WindowFrame::try_from(frame)?.encode_to_vec().into()))
    }

    pub fn decode(&self) -> Result<WindowFrame> {
        Ok(WindowFrame::try_from(unpack::<protobuf::WindowFrame>(&self.0)?)?)
    }
}

/// As all columns of a plan are: without a name, and perhaps NULL.
pub(crate) fn nameless(field: &Field) -> FieldRef {
    Arc::new(field.clone().with_name("").with_nullable(true))
}

pub(crate) fn column_of_type(kind: DataType) -> FieldRef {
    Arc::new(Field::new("", kind, true))
}

/// A nested type is not cut into messages as an expression is, so it can still be too deep.
pub(crate) fn unpack<T: Message + Default>(bytes: &[u8]) -> Result<T> {
    T::decode(bytes).map_err(|cause| match cause.to_string() {
        // prost tells the kind of an error only in its text.
        message if message.ends_with("recursion limit reached") => too_deep(),
        message => internal_datafusion_err!("{message}"),
    })
}

fn counting_messages<'de, D: Deserializer<'de>>(source: D) -> Result<Bytes, D::Error> {
    let encoded = Bytes::deserialize(source)?;
    MESSAGES_SEEN.set(MESSAGES_SEEN.get() + messages_within(&encoded, 4 * LEVELS_MAX).unwrap_or(0));
    Ok(encoded)
}

/// None if `fields` are no message. The wire does not tell a text from one, so a text counts as one too.
fn messages_within(mut fields: &[u8], levels: usize) -> Option<usize> {
    let varint = |rest: &mut &[u8]| prost::decode_length_delimiter(rest).ok();
    let (mut count, levels) = (0, levels.checked_sub(1)?);
    while !fields.is_empty() {
        let length = match varint(&mut fields)? & 7 {
            0 => varint(&mut fields).map(|_| 0)?,
            1 => 8,
            2 => {
                let length = varint(&mut fields)?;
                count += 1 + messages_within(fields.get(..length)?, levels).unwrap_or(0);
                length
            }
            5 => 4,
            _ => return None,
        };
        fields = fields.get(length..)?;
    }
    Some(count)
}

pub(crate) fn too_deep() -> DataFusionError {
    wrap(Code::TooComplex.error("the query is nested too deeply for workers: split it up"))
}

/// DataFusion calls it for each part of an expression.
enum Converter {
    Encoder {
        level: Cell<usize>,
    },
    /// The parent of an operand does not copy a constant to every row.
    Decoder {
        is_operand: bool,
    },
}

impl PhysicalProtoConverterExtension for Converter {
    fn physical_expr_to_proto(
        &self,
        expr: &Arc<dyn PhysicalExpr>,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        let Converter::Encoder { level } = self else { return internal_err!("a decoder does not encode") };
        level.set(level.get() + 1);
        if level.get() > LEVELS_MAX {
            return Err(too_deep());
        }
        let node = to_proto::serialize_physical_expr_with_converter(expr, codec, self)?;
        if !level.replace(level.get() - 1).is_multiple_of(LEVELS_IN_MESSAGE) {
            return Ok(node);
        }
        let carried = PhysicalExtensionExprNode { expr: node.encode_to_vec(), inputs: vec![] };
        Ok(PhysicalExprNode { expr_id: None, expr_type: Some(ExprType::Extension(carried)) })
    }

    fn proto_to_physical_expr(
        &self,
        expr: &PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        match (self, &expr.expr_type) {
            (_, Some(ExprType::Extension(carried))) => {
                self.proto_to_physical_expr(&unpack(&carried.expr)?, schema, context)
            }
            (Converter::Decoder { is_operand }, Some(kind)) => {
                DECODED_PARTS.set(DECODED_PARTS.get() + 1);
                let for_children = Converter::Decoder { is_operand: expression::takes_constants(kind) };
                let decoded = for_children.default_proto_to_physical_expr(expr, schema, context)?;
                Ok(expression::charged(decoded, kind, *is_operand, schema))
            }
            _ => internal_err!("an expression is missing"),
        }
    }

    fn execution_plan_to_proto(
        &self,
        _: &Arc<dyn ExecutionPlan>,
        _: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        internal_err!("an expression has no operator in it")
    }

    fn proto_to_execution_plan(
        &self,
        _: &PhysicalPlanNode,
        _: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("an expression has no operator in it")
    }
}

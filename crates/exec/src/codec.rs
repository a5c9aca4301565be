//! Physical plans to bytes and back: datafusion-proto, and the operators that it does not know.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::error;
use berth_types::Code;
use bytes::Bytes;
use datafusion::common::{internal_datafusion_err, internal_err, not_impl_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::window::WindowExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion_proto::physical_plan::from_proto::parse_physical_window_expr;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{self, PhysicalPlanNode};
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::bounds::{aggregates, expression, repetition};
use crate::concat::ConcatExec;
use crate::session::SESSION;
use crate::slicing::sliced;
use crate::window_memory::metered;
use crate::wrapper::{Execute, WrapperExec};
use crate::yielding::{with_checkpoint, with_yields};
use crate::{InputExec, deep_plans};

/// Where functions are looked up by name.
static FUNCTIONS: LazyLock<Arc<TaskContext>> = LazyLock::new(|| SESSION.task_ctx());

/// Makes a `Program.plan`. Only an identical build can decode it.
pub fn encode(plan: Arc<dyn ExecutionPlan>) -> berth_types::Result<Bytes> {
    let plan = crate::concat(plan);
    let node = deep_plans::Encoder::default().execution_plan_to_proto(&plan, &Codec).map_err(|cause| {
        if matches!(cause.find_root(), DataFusionError::External(_)) {
            return error(cause);
        }
        // After the reason comes a dump of the whole plan.
        let message = cause.message();
        let reason = message.split(". Plan: ").next().unwrap_or_default();
        Code::Unsupported.error(format!("this query cannot be sent to workers: {reason}"))
    })?;
    Ok(node.encode_to_vec().into())
}

pub(crate) fn parse(bytes: &[u8]) -> berth_types::Result<PhysicalPlanNode> {
    deep_plans::unpack(bytes).map_err(error)
}

/// Another way to run a join or an aggregate, with all that is below it, if there is one.
pub(crate) type Substitute = fn(&PhysicalPlanNode) -> Option<Box<Execute>>;

pub(crate) fn decode(
    node: &PhysicalPlanNode,
    substitute: Substitute,
) -> berth_types::Result<Arc<dyn ExecutionPlan>> {
    let context = PhysicalPlanDecodeContext::new(&FUNCTIONS, &Codec);
    Decoder::Mixed(substitute).proto_to_execution_plan(node, &context).map_err(error)
}

/// As DataFusion's operators alone, with the functions of `task`.
pub(crate) fn decode_with(
    node: &PhysicalPlanNode,
    task: &TaskContext,
) -> berth_types::Result<Arc<dyn ExecutionPlan>> {
    Decoder::Plain.proto_to_execution_plan(node, &PhysicalPlanDecodeContext::new(task, &Codec)).map_err(error)
}

pub(crate) fn decode_expr(
    node: &protobuf::PhysicalExprNode,
    schema: &Schema,
) -> Result<Arc<dyn PhysicalExpr>> {
    Decoder::Plain.proto_to_physical_expr(node, schema, &PhysicalPlanDecodeContext::new(&FUNCTIONS, &Codec))
}

pub(crate) fn decode_window(
    node: &protobuf::PhysicalWindowExprNode,
    schema: &Schema,
) -> Result<Arc<dyn WindowExpr>> {
    parse_physical_window_expr(
        node,
        &PhysicalPlanDecodeContext::new(&FUNCTIONS, &Codec),
        schema,
        &Decoder::Plain,
    )
}

pub(crate) fn is_concat(bytes: &[u8]) -> bool {
    matches!(postcard::from_bytes(bytes), Ok(OwnNode::Concat))
}

/// The index and schema of an operator of ours, if it is an input.
pub(crate) fn decode_input(bytes: &[u8]) -> Option<(usize, SchemaRef)> {
    let OwnNode::Input { index, schema } = postcard::from_bytes(bytes).ok()? else { return None };
    Some((index, decode_schema(&schema).ok()?))
}

pub(crate) fn aggregate(name: &str) -> Option<Arc<AggregateUDF>> {
    FUNCTIONS.aggregate_functions().get(name).cloned()
}

/// Fits each operator for running in one task that yields. It is done as they are decoded, because changing a
/// finished plan would compute the properties of every operator again.
enum Decoder {
    /// DataFusion's operators alone.
    Plain,
    /// With our own for every join or aggregate that they can run from its inputs up.
    Mixed(Substitute),
    /// For an expression whose parent does not copy a constant to every row.
    Operand,
}

impl PhysicalProtoConverterExtension for Decoder {
    fn proto_to_execution_plan(
        &self,
        node: &PhysicalPlanNode,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        use PhysicalPlanType::*;
        if let Some(carried) = deep_plans::carried_plan(node)? {
            return self.proto_to_execution_plan(&carried, context);
        }
        let decode = || self.default_proto_to_execution_plan(node, context);
        let Some(kind) = &node.physical_plan_type else { return internal_err!("an operator is missing") };
        let plain = || Decoder::Plain.proto_to_execution_plan(node, context);
        if let Decoder::Mixed(substitute) = self
            && matches!(kind, HashJoin(_) | Aggregate(_))
            && let Some(execute) = substitute(node)
        {
            return Ok(WrapperExec::over(plain()?, execute));
        }
        match kind {
            // Only DataFusion's leaves refuse to start its build side again.
            NestedLoopJoin(_) if matches!(self, Decoder::Mixed(_)) => plain(),
            // These put out no more batches than they read.
            Projection(_) => Ok(sliced(decode()?)),
            Filter(_) | GlobalLimit(_) | LocalLimit(_) | Union(_) | ScalarSubquery(_) => decode(),
            Empty(_) | PlaceholderRow(_) => decode(),
            HashJoin(_) | NestedLoopJoin(_) | CrossJoin(_) | SortMergeJoin(_) | Unnest(_) => {
                Ok(with_yields(repetition::charged(with_checkpoint(decode()?)?)?))
            }
            Aggregate(_) => match decode()?.downcast_ref() {
                Some(aggregate) => Ok(with_yields(aggregates::in_portions(aggregate)?)),
                None => internal_err!("an aggregate was decoded as something else"),
            },
            Sort(_) => match decode()?.downcast_ref() {
                Some(sort) => Ok(with_yields(repetition::sort_in_portions(sort)?)),
                None => internal_err!("a sort was decoded as something else"),
            },
            MemoryScan(_) | GenerateSeries(_) => Ok(with_yields(decode()?)),
            Window(_) => Ok(with_yields(metered(decode()?)?)),
            Extension(_) => {
                decode().map(|plan| if plan.is::<InputExec>() { plan } else { with_yields(plan) })
            }
            Cooperative(_) => Ok(decode()?.children()[0].clone()),
            Merge(merge) => {
                let all = ConcatExec::over(decode()?.children()[0].clone());
                Ok(match merge.fetch {
                    Some(rows) => Arc::new(GlobalLimitExec::new(all, 0, Some(rows as usize))),
                    None => all,
                })
            }
            _ => not_impl_err!("an operator that starts tasks or touches files"),
        }
    }

    fn proto_to_physical_expr(
        &self,
        expr: &protobuf::PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        let carried = deep_plans::carried_expr(expr)?;
        let expr = carried.as_ref().unwrap_or(expr);
        let Some(kind) = &expr.expr_type else { return internal_err!("an expression is missing") };
        let for_children = if expression::takes_constants(kind) { Decoder::Operand } else { Decoder::Plain };
        let decoded = for_children.default_proto_to_physical_expr(expr, schema, context)?;
        Ok(expression::charged(decoded, kind, matches!(self, Decoder::Operand), schema))
    }

    fn execution_plan_to_proto(
        &self,
        _: &Arc<dyn ExecutionPlan>,
        _: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        internal_err!("the decoder does not encode")
    }

    fn physical_expr_to_proto(
        &self,
        _: &Arc<dyn PhysicalExpr>,
        _: &dyn PhysicalExtensionCodec,
    ) -> Result<protobuf::PhysicalExprNode> {
        internal_err!("the decoder does not encode")
    }
}

#[derive(Debug)]
struct Codec;

/// Schemas are in DataFusion's own encoding. Row estimates are left out: they have done their work, and
/// without them a fragment plan stays the same bytes as its tables grow.
#[derive(Serialize, Deserialize)]
enum OwnNode {
    Input { index: usize, schema: Vec<u8> },
    Concat,
    Recursive { name: String, schema: Vec<u8>, distinct: bool },
    WorkTable { name: String, schema: Vec<u8> },
}

impl PhysicalExtensionCodec for Codec {
    fn try_decode(
        &self,
        bytes: &[u8],
        children: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let operator = postcard::from_bytes(bytes).map_err(|cause| internal_datafusion_err!("{cause}"))?;
        Ok(match (operator, children) {
            (OwnNode::Input { index, schema }, []) => {
                Arc::new(InputExec::new(index, decode_schema(&schema)?, None))
            }
            (OwnNode::Concat, [child]) => ConcatExec::over(child.clone()),
            (OwnNode::Recursive { name, schema, distinct }, [first, again]) => {
                let schema = decode_schema(&schema)?;
                Arc::new(RecursiveQueryExec::try_new(name, schema, first.clone(), again.clone(), distinct)?)
            }
            (OwnNode::WorkTable { name, schema }, []) => {
                Arc::new(WorkTableExec::new(name, decode_schema(&schema)?, None)?)
            }
            _ => return internal_err!("an operator has the wrong number of inputs"),
        })
    }

    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let schema = protobuf::Schema::try_from(node.schema().as_ref())?.encode_to_vec();
        let operator = if let Some(input) = node.downcast_ref::<InputExec>() {
            OwnNode::Input { index: input.index(), schema }
        } else if node.is::<ConcatExec>() {
            OwnNode::Concat
        } else if let Some(query) = node.downcast_ref::<RecursiveQueryExec>() {
            OwnNode::Recursive { name: query.name().into(), schema, distinct: query.is_distinct() }
        } else if let Some(table) = node.downcast_ref::<WorkTableExec>() {
            OwnNode::WorkTable { name: table.name().into(), schema }
        } else {
            return not_impl_err!("{}", node.name());
        };
        *bytes = postcard::to_stdvec(&operator).map_err(|cause| internal_datafusion_err!("{cause}"))?;
        Ok(())
    }
}

fn decode_schema(bytes: &[u8]) -> Result<SchemaRef> {
    let schema = protobuf::Schema::decode(bytes).map_err(|cause| internal_datafusion_err!("{cause}"))?;
    Ok(Arc::new(Schema::try_from(&schema)?))
}

//! Substrait's earlier `timestamp`, which has no precision and counts microseconds.
//!
//! DataFusion takes it for seconds, unless it has one of DataFusion's own variations. So it is given the one that says so.

use datafusion_substrait::substrait::proto::ReadRel;
use datafusion_substrait::substrait::proto::Type;
use datafusion_substrait::substrait::proto::expression::literal::LiteralType;
use datafusion_substrait::substrait::proto::expression::{Literal, RexType};
use datafusion_substrait::substrait::proto::read_rel::ReadType;
use datafusion_substrait::substrait::proto::r#type::Kind;

fn in_microseconds(variation: &mut u32) {
    #[expect(deprecated)]
    if *variation == 0 {
        *variation = datafusion_substrait::variation_const::TIMESTAMP_MICRO_TYPE_VARIATION_REF;
    }
}

#[expect(deprecated)]
pub fn in_type(kind: &mut Type) {
    match &mut kind.kind {
        Some(Kind::Timestamp(timestamp)) => in_microseconds(&mut timestamp.type_variation_reference),
        Some(Kind::List(list)) => list.r#type.iter_mut().for_each(|item| in_type(item)),
        Some(Kind::Struct(record)) => record.types.iter_mut().for_each(in_type),
        Some(Kind::Map(map)) => map.key.iter_mut().chain(&mut map.value).for_each(|part| in_type(part)),
        _ => {}
    }
}

#[expect(deprecated)]
pub fn in_literal(literal: &mut Literal) {
    match &mut literal.literal_type {
        Some(LiteralType::Timestamp(_)) => in_microseconds(&mut literal.type_variation_reference),
        Some(LiteralType::Null(kind)) => in_type(kind),
        Some(LiteralType::List(list)) => list.values.iter_mut().for_each(in_literal),
        Some(LiteralType::EmptyList(list)) => list.r#type.iter_mut().for_each(|item| in_type(item)),
        Some(LiteralType::Struct(record)) => record.fields.iter_mut().for_each(in_literal),
        Some(LiteralType::Map(map)) => {
            let parts = map.key_values.iter_mut().flat_map(|pair| pair.key.iter_mut().chain(&mut pair.value));
            parts.for_each(in_literal);
        }
        _ => {}
    }
}

/// For its schema, and the literals of a virtual table.
#[expect(deprecated)]
pub fn in_read(read: &mut ReadRel) {
    let columns = read.base_schema.iter_mut().flat_map(|schema| &mut schema.r#struct);
    columns.flat_map(|columns| &mut columns.types).for_each(in_type);
    let Some(ReadType::VirtualTable(table)) = &mut read.read_type else { return };
    table.values.iter_mut().flat_map(|row| &mut row.fields).for_each(in_literal);
    for value in table.expressions.iter_mut().flat_map(|row| &mut row.fields) {
        if let Some(RexType::Literal(literal)) = &mut value.rex_type {
            in_literal(literal);
        }
    }
}

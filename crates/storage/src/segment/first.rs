//! Reads the summaries of the first format, in which nothing is written any more.
//!
//! Such a segment is a stamp, a summary and a body: a Parquet file, or columns by `berth_packing`. Its summary has
//! every chunk's zone and checksum, so each chunk becomes one page of a directory that stays in memory.

use berth_types::ColumnType;
use serde::Deserialize;

use super::codec::Codec;
use super::directory::{Chunk, Directory, Fences, Page};
use super::{Extent, Form, GroupSummary, Located, Shape, Summary};
use crate::zone::Zone;

#[derive(Deserialize)]
pub(super) struct FirstSummary {
    kinds: Vec<ColumnType>,
    sort_by: Vec<usize>,
    arrow_bytes: u64,
    /// A packed body has none, and this covers all of it.
    footer: FirstExtent,
    groups: Vec<FirstGroup>,
}

#[derive(Deserialize)]
struct FirstGroup {
    rows: u32,
    columns: Vec<(Zone, FirstExtent)>,
}

#[derive(Deserialize)]
struct FirstExtent {
    start: u32,
    length: u32,
    checksum: u32,
}

pub(super) fn summary(first: FirstSummary) -> Option<Summary> {
    let FirstSummary { kinds, sort_by, arrow_bytes, footer, groups } = first;
    let shape = Shape { kinds, sort_by };
    let form = if footer.start == 0 { Form::FirstPacked } else { Form::Parquet };
    let footer = Extent { start: footer.start.into(), length: footer.length, checksum: footer.checksum };
    Some(Summary {
        groups: groups.into_iter().map(|own| group(&shape, own)).collect::<Option<_>>()?,
        footer: (form == Form::Parquet).then_some(footer),
        shape,
        form,
        arrow_bytes,
        dates: Box::default(),
        effect: None,
    })
}

fn group(shape: &Shape, FirstGroup { rows, columns }: FirstGroup) -> Option<GroupSummary> {
    let start = columns.first()?.1.start;
    let chunk = |(page, ((zone, _), kind)): (u32, (&(Zone, _), &ColumnType))| Chunk {
        zone: *zone,
        pages: page..page + 1,
        may_have_nulls: true,
        codec: match kind {
            ColumnType::Text | ColumnType::Real | ColumnType::Double => Codec::Snappy,
            ColumnType::Decimal { precision: 19.., .. } => Codec::Snappy,
            _ => Codec::None,
        },
    };
    let page = |(_, extent): &(_, FirstExtent)| Page {
        end_byte: extent.start + extent.length - start,
        end_row: rows,
        checksum: extent.checksum,
    };
    let directory = Directory {
        chunks: (0..).zip(columns.iter().zip(&shape.kinds)).map(chunk).collect(),
        pages: columns.iter().map(page).collect(),
        fences: Fences::default(),
        start: start.into(),
    };
    Some(GroupSummary { rows, sort_zone: shape.sort_zone(&directory), directory: Located::Here(directory) })
}

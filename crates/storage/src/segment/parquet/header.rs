//! The header of a Parquet page, in Thrift's compact protocol.
//!
//! The `parquet` crate reads one only through a page reader, which costs more to set up than a page to decode. A
//! header is a struct of small integers, with one such struct inside it for its kind of page.

use crate::segment::bits::{put_signed, signed};

pub const PLAIN: u8 = 0;
pub const DELTA_BINARY_PACKED: u8 = 5;
pub const DELTA_LENGTH_BYTE_ARRAY: u8 = 6;
pub const RLE_DICTIONARY: u8 = 8;

/// Thrift's types.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const I32: u8 = 5;
const STRUCT: u8 = 12;
const STOP: u8 = 0;
/// Parquet's types of page.
const DATA_PAGE: usize = 0;
const DICTIONARY_PAGE: usize = 2;
const DATA_PAGE_V2: usize = 3;

pub struct Header {
    pub kind: Kind,
    /// A data page's rows, or a dictionary's entries.
    pub count: usize,
    pub encoding: u8,
    pub uncompressed_bytes: usize,
    pub stored_bytes: usize,
}

pub enum Kind {
    Dictionary,
    /// Only the first format has it. Its levels follow their length, and are compressed with its values.
    DataV1,
    Data {
        nulls: usize,
        level_bytes: usize,
        is_compressed: bool,
    },
}

/// The integers of a struct, by their ids.
type Fields = [usize; 9];

impl Header {
    pub fn write(&self, out: &mut Vec<u8>) {
        // Each field's id is one more than the last one's.
        let integers = |values: &[usize], out: &mut Vec<u8>| {
            for value in values {
                out.push(1 << 4 | I32);
                put_signed(*value as i64, out);
            }
        };
        let (count, encoding) = (self.count, self.encoding.into());
        match self.kind {
            Kind::Dictionary => {
                integers(&[DICTIONARY_PAGE, self.uncompressed_bytes, self.stored_bytes], out);
                out.push((7 - 3) << 4 | STRUCT);
                integers(&[count, encoding], out);
            }
            Kind::Data { nulls, level_bytes, is_compressed } => {
                integers(&[DATA_PAGE_V2, self.uncompressed_bytes, self.stored_bytes], out);
                out.push((8 - 3) << 4 | STRUCT);
                integers(&[count, nulls, count, encoding, level_bytes, 0], out);
                out.push(1 << 4 | if is_compressed { TRUE } else { FALSE });
            }
            Kind::DataV1 => unreachable!("it is only read"),
        }
        out.extend([STOP, STOP]);
    }

    /// Leaves `bytes` at the page's contents.
    pub fn take(bytes: &mut &[u8]) -> Option<Header> {
        let (mut outer, mut inner) = Default::default();
        fields(bytes, &mut outer, Some(&mut inner))?;
        let (kind, encoding) = match outer[1] {
            DICTIONARY_PAGE => (Kind::Dictionary, inner[2]),
            DATA_PAGE => (Kind::DataV1, inner[2]),
            DATA_PAGE_V2 => (
                Kind::Data { nulls: inner[2], level_bytes: inner[5], is_compressed: inner[7] == 1 },
                inner[4],
            ),
            _ => return None,
        };
        let encoding = encoding.try_into().ok()?;
        Some(Header { kind, count: inner[1], encoding, uncompressed_bytes: outer[2], stored_bytes: outer[3] })
    }
}

fn fields(bytes: &mut &[u8], own: &mut Fields, mut nested: Option<&mut Fields>) -> Option<()> {
    let mut id = 0;
    loop {
        let byte = *bytes.split_off_first()?;
        id += usize::from(byte >> 4);
        match byte & 0xf {
            STOP => return Some(()),
            TRUE | FALSE => *own.get_mut(id)? = usize::from(byte & 0xf == TRUE),
            I32 => *own.get_mut(id)? = signed(bytes)?.try_into().ok()?,
            STRUCT => fields(bytes, nested.take()?, None)?,
            _ => return None,
        }
    }
}

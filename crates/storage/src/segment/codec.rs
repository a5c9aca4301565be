//! General-purpose compression, for text and floats. Whole numbers are smaller and quicker without it.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

const ZSTD_LEVEL: i32 = 1;
/// Fewer bytes would gain less than it costs to start the decompressor.
const COMPRESSED_BYTES_MIN: usize = 1024;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(ZSTD_LEVEL).expect("a valid level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Codec {
    None,
    Zstd,
    /// Only the first format has it.
    Snappy,
}

/// With [`Codec::Zstd`], if that saves an eighth.
pub fn compress(bytes: &[u8]) -> Option<Vec<u8>> {
    if bytes.len() < COMPRESSED_BYTES_MIN {
        return None;
    }
    let compressed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).ok()?;
    (compressed.len() <= bytes.len() - bytes.len() / 8).then_some(compressed)
}

impl Codec {
    /// Appends exactly `length` bytes, or returns None.
    pub fn decompress(self, bytes: &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
        let start = out.len();
        match self {
            Codec::None => out.extend_from_slice(bytes),
            Codec::Zstd => {
                out.reserve(length);
                let mut end = std::io::Cursor::new(&mut *out);
                end.set_position(start as u64);
                DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(bytes, &mut end)).ok()?;
            }
            Codec::Snappy => {
                out.resize(start + length, 0);
                let written = snap::raw::Decoder::new().decompress(bytes, &mut out[start..]).ok()?;
                out.truncate(start + written);
            }
        }
        (out.len() == start + length).then_some(())
    }
}

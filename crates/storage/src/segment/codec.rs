//! General-purpose compression, for text and floats. Whole numbers are smaller and quicker without it.

use std::cell::RefCell;
use std::io::Write;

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

/// Appends `pieces` as one, which is compressed if [`compress`] would. Says whether it is.
pub fn compress_onto(pieces: &[&[u8]], out: &mut Vec<u8>) -> bool {
    let (start, length) = (out.len(), pieces.iter().map(|piece| piece.len()).sum::<usize>());
    let written = zstd::Encoder::new(&mut *out, ZSTD_LEVEL).and_then(|mut zstd| {
        zstd.set_pledged_src_size(Some(length as u64))?;
        pieces.iter().try_for_each(|piece| zstd.write_all(piece))?;
        zstd.finish().map(drop)
    });
    let is_compressed = written.is_ok() && out.len() - start <= length - length / 8;
    if !is_compressed {
        out.truncate(start);
        pieces.iter().for_each(|piece| out.extend_from_slice(piece));
    }
    is_compressed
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

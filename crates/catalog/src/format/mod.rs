//! The bytes of all that the catalog stores, in etcd and in the embedded file alike.
//!
//! ```text
//! format 1:  postcard
//! format 2:  ff ff ff ff ff ff ff ff ff ff │ 02 │ postcard, which for a change or a snapshot is compressed by LZ4
//! ```
//!
//! The ten bytes are too long for the number that every value of format 1 begins with. So no such value is taken for
//! a later one, and a build that knows only format 1 fails on a later one instead of misreading it.
//!
//! Postcard stores fields by position, so any change to a stored type, in this crate or in `berth_types`, is a new
//! format: raise [`FORMAT`], and keep a reader for the last one.

mod first;

use berth_types::{Code, Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::sessions::Session;
use crate::{Change, Snapshot};

const MARKER: [u8; 10] = [0xff; 10];
const FORMAT: u8 = 2;

pub(crate) trait Stored: Serialize + DeserializeOwned {
    /// Not for a value that a guard compares, whose bytes must not depend on the compressor's release.
    const IS_COMPRESSED: bool = false;

    fn from_first_format(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}

impl Stored for Change {
    const IS_COMPRESSED: bool = true;

    fn from_first_format(bytes: &[u8]) -> postcard::Result<Change> {
        first::with_empty_list(bytes)
    }
}

impl Stored for Snapshot {
    const IS_COMPRESSED: bool = true;

    fn from_first_format(bytes: &[u8]) -> postcard::Result<Snapshot> {
        postcard::from_bytes::<first::Snapshot>(bytes).map(Snapshot::from)
    }
}

impl Stored for Session {
    fn from_first_format(bytes: &[u8]) -> postcard::Result<Session> {
        first::with_empty_list(bytes)
    }
}

pub(crate) fn encode<T: Stored>(value: &T) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("the catalog is plain data");
    let body = if T::IS_COMPRESSED { lz4_flex::compress_prepend_size(&plain) } else { plain };
    [&MARKER[..], &[FORMAT], &body].concat()
}

pub(crate) fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    match bytes.strip_prefix(&MARKER).and_then(<[u8]>::split_first) {
        None => T::from_first_format(bytes).map_err(damaged),
        Some((&FORMAT, body)) if T::IS_COMPRESSED => {
            postcard::from_bytes(&lz4_flex::decompress_size_prepended(body).map_err(damaged)?)
                .map_err(damaged)
        }
        Some((&FORMAT, body)) => postcard::from_bytes(body).map_err(damaged),
        Some((other, _)) => Err(unknown(format_args!("format {other}"))),
    }
}

pub(crate) fn unknown(format: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!(
        "the catalog is stored in {format}, and this build reads formats 1 to {FORMAT}; it was left as it is, so run \
         the build that wrote it, or a later one"
    ))
}

pub(crate) fn is_unknown(error: &Error) -> bool {
    error.code == Code::Unsupported
}

fn damaged(cause: impl std::fmt::Display) -> Error {
    Error::internal(format!("the catalog is damaged: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_that_knows_only_the_first_format_fails_on_this_one() {
        let stored = encode(&Change::Watermark(berth_types::Version(7)));
        assert!(postcard::from_bytes::<u64>(&stored).is_err());
        assert!(postcard::from_bytes::<Change>(&stored).is_err());
    }
}

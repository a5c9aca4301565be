//! The bytes of all that the catalog stores, in etcd and in the embedded file alike.
//!
//! ```text
//! format 1:  postcard
//! format 2:  ff ff ff ff ff ff ff ff ff ff │ 02 │ postcard, which for a change or a snapshot is compressed by LZ4
//! format 3:  ff ff ff ff ff ff ff ff ff ff │ 03 │ MessagePack with the fields' names, compressed by LZ4
//! ```
//!
//! The ten bytes are too long for the number that every value of format 1 begins with. So no such value is taken for
//! a later one, and a build that knows only format 1 fails on a later one instead of misreading it.
//!
//! Changes and snapshots are written in format 3, so a type in them may gain a variant, or a field with a default, but
//! nothing in it may be renamed. An earlier build would pass over a new field, and leave it out of its
//! checkpoints: so use what is new only once the cluster's feature version has been raised for it.
//! The log's own small values stay in format 2, since guards compare their bytes.

mod first;
mod second;

use berth_types::{Code, Error, FEATURE_VERSION, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::sessions::Session;
use crate::{Change, Snapshot};

const MARKER: [u8; 10] = [0xff; 10];
const POSITIONAL: u8 = 2;
pub(crate) const NAMED: u8 = 3;

pub(crate) trait Stored: Serialize + DeserializeOwned {
    const FORMAT: u8 = POSITIONAL;

    fn from_first_format(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(damaged)
    }

    fn from_second_format(body: &[u8]) -> Result<Self> {
        postcard::from_bytes(body).map_err(damaged)
    }

    fn from_named(body: &[u8]) -> Result<Self> {
        rmp_serde::from_slice(body).map_err(damaged)
    }
}

impl Stored for Change {
    const FORMAT: u8 = NAMED;

    fn from_first_format(bytes: &[u8]) -> Result<Change> {
        by_name(first::with_empty_list::<second::Change>(bytes))
    }

    fn from_second_format(body: &[u8]) -> Result<Change> {
        by_name(postcard::from_bytes::<second::Change>(&decompress(body)?))
    }

    fn from_named(body: &[u8]) -> Result<Change> {
        let change = rmp_serde::from_slice(body).map_err(damaged)?;
        for part in if let Change::Batch(parts) = &change { parts } else { std::slice::from_ref(&change) } {
            if let Change::RaiseFeatureVersion(version) = part {
                check_feature_version(*version)?;
            }
        }
        Ok(change)
    }
}

impl Stored for Snapshot {
    const FORMAT: u8 = NAMED;

    fn from_first_format(bytes: &[u8]) -> Result<Snapshot> {
        by_name(postcard::from_bytes::<first::Snapshot>(bytes).map(second::Snapshot::from))
            .map(Snapshot::indexed)
    }

    fn from_second_format(body: &[u8]) -> Result<Snapshot> {
        by_name(postcard::from_bytes::<second::Snapshot>(&decompress(body)?)).map(Snapshot::indexed)
    }

    /// The feature version first, since the rest may not be readable.
    fn from_named(body: &[u8]) -> Result<Snapshot> {
        #[derive(serde::Deserialize)]
        struct Features {
            #[serde(default)]
            feature_version: u32,
        }
        check_feature_version(rmp_serde::from_slice::<Features>(body).map_err(damaged)?.feature_version)?;
        rmp_serde::from_slice(body).map(Snapshot::indexed).map_err(damaged)
    }
}

impl Stored for Session {
    fn from_first_format(bytes: &[u8]) -> Result<Session> {
        Session::from_second_format(&[bytes, &[0]].concat())
    }

    /// A record that ends before its last field gets the first variant.
    fn from_second_format(body: &[u8]) -> Result<Session> {
        first::with_empty_list(body).map_err(damaged)
    }
}

pub(crate) fn encode<T: Stored>(value: &T) -> Vec<u8> {
    let body = match T::FORMAT {
        POSITIONAL => postcard::to_stdvec(value).expect("the catalog is plain data"),
        _ => lz4_flex::compress_prepend_size(&named(value)),
    };
    [&MARKER[..], &[T::FORMAT], &body].concat()
}

pub(crate) fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    match bytes.strip_prefix(&MARKER).and_then(<[u8]>::split_first) {
        None => T::from_first_format(bytes),
        Some((&POSITIONAL, body)) => T::from_second_format(body),
        Some((&NAMED, body)) => T::from_named(&decompress(body)?),
        Some((other, _)) => Err(unknown(format_args!("format {other}"))),
    }
}

fn named(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("the catalog is plain data")
}

/// Today's form of an earlier type: the fields that it has gained take their defaults.
fn by_name<T: DeserializeOwned>(earlier: postcard::Result<impl Serialize>) -> Result<T> {
    rmp_serde::from_slice(&named(&earlier.map_err(damaged)?)).map_err(damaged)
}

fn decompress(body: &[u8]) -> Result<Vec<u8>> {
    lz4_flex::decompress_size_prepended(body).map_err(damaged)
}

pub(crate) fn unknown(format: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!(
        "the catalog is stored in {format}, and this build reads formats 1 to {NAMED}; it was left as it is, so run \
         the build that wrote it, or a later one"
    ))
}

fn check_feature_version(version: u32) -> Result<()> {
    if version <= FEATURE_VERSION {
        return Ok(());
    }
    Err(Code::Unsupported.error(format!(
        "the cluster has been upgraded to feature version {version}, and this build knows up to {FEATURE_VERSION}: run a \
         later one"
    )))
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

    /// The file has a log in format 2, with commits, moves, drafts and a drop, and the snapshot at its end.
    #[test]
    fn a_log_of_the_second_format_still_leads_to_its_snapshot() {
        let (changes, last): (Vec<Vec<u8>>, Vec<u8>) =
            postcard::from_bytes(include_bytes!("second.log")).unwrap();
        let last: Snapshot = decode(&last).unwrap();
        let apply = |at: Snapshot, change: &Vec<u8>| at.then(&decode(change).unwrap()).unwrap();
        let replayed = changes.iter().fold(Snapshot::empty(last.cluster), apply);
        let notes = |at: &Snapshot| (at.tables["notes"].table.clone(), at.tables["notes"].buckets[0].head);
        assert_eq!(
            (last.tables["notes"].rows, last.drafts().count(), notes(&last)),
            (3, 1, notes(&replayed))
        );
        assert_eq!((&last.groups, &last.workers), (&replayed.groups, &replayed.workers));
        assert_eq!(decode::<Snapshot>(&encode(&last)).unwrap(), last);
    }
}

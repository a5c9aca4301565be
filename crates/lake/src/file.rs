//! One version of one file, and its bytes.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, OnceLock};

use berth_objects::place::{Place, changed, unreadable};
use berth_objects::{Store, whole_reply};
use berth_types::{Code, Error, Result};
use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectMeta, ObjectStoreExt};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::formats::Readable;
use crate::formats::options::Options;
use crate::threads::Io;

/// So much of a file in S3 is fetched as it is opened. It is most footers, and all of a small file.
const FIRST_BYTES: u64 = 128 << 10;
/// A stream's requests grow to this, from a size that wastes little if only the first lines are wanted.
const REQUEST_BYTES_MAX: u64 = 8 << 20;
const LOCAL_READ_BYTES: u64 = 128 << 10;
/// Ranges that are closer are fetched together.
const GAP_BYTES_MAX: u64 = 64 << 10;
const SNAPSHOT: &str = "snapshot ";

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct File {
    pub address: String,
    pub bytes: u64,
    /// S3's ETag, the times of the last change, or the snapshot that it is of.
    pub version: String,
}

/// A place, from a thread that may block.
#[derive(Clone)]
pub struct Reach {
    pub(crate) io: Io,
    pub(crate) place: Arc<Place>,
}

#[derive(Clone)]
pub struct Opened(Arc<Inner>);

struct Inner {
    file: File,
    reach: Reach,
    handle: Handle,
    /// With where they begin.
    first: OnceLock<(u64, Bytes)>,
    /// Why a read has failed. All later ones fail too, so a reader that passes over an error reads nothing wrongly.
    failure: OnceLock<Error>,
}

enum Handle {
    Local(std::fs::File),
    Remote(Store, Key),
}

struct Stream {
    file: Opened,
    next: u64,
    buffer: Bytes,
}

enum Packing {
    Gzip,
    Zstd,
}

impl File {
    pub(crate) fn local(address: String, metadata: &std::fs::Metadata) -> File {
        // A program can set the first time back, but not the second.
        let version = format!(
            "{}.{:09} {}.{:09}",
            metadata.mtime(),
            metadata.mtime_nsec(),
            metadata.ctime(),
            metadata.ctime_nsec()
        );
        File { address, bytes: metadata.len(), version }
    }

    pub(crate) fn remote(address: String, object: &ObjectMeta) -> File {
        let tag = object.e_tag.as_ref().map(|tag| format!("\"{}\"", tag.trim_matches('"')));
        File {
            address,
            bytes: object.size,
            version: tag.unwrap_or_else(|| object.last_modified.timestamp().to_string()),
        }
    }

    /// Such a file is never written again, and its table says only how long it is.
    pub(crate) fn of_snapshot(address: String, bytes: u64, snapshot: i64) -> File {
        File { address, bytes, version: format!("{SNAPSHOT}{snapshot}") }
    }

    fn check_still(&self, now: &File) -> Result<()> {
        let is_same =
            self.bytes == now.bytes && (self.version == now.version || self.version.starts_with(SNAPSHOT));
        if is_same { Ok(()) } else { Err(changed(&self.address)) }
    }

    /// Some stores list none. Their times are only of the second.
    pub(crate) fn tag(&self) -> Option<String> {
        self.version.starts_with('"').then(|| self.version.clone())
    }
}

impl Io {
    pub fn reach(&self, place: &Place) -> Reach {
        Reach { io: self.clone(), place: Arc::new(place.clone()) }
    }
}

impl Reach {
    /// As it is now.
    pub(crate) fn file(&self, address: &str) -> Result<File> {
        self.place.check(address)?;
        Ok(match self.place.object(address)? {
            Some((store, key)) => File::remote(
                address.into(),
                &self.io.wait(store.head(&key))?.map_err(|error| self.place.failure(address, error))?,
            ),
            None => File::local(
                address.into(),
                &std::fs::metadata(address).map_err(|cause| unreadable(address, cause))?,
            ),
        })
    }

    pub fn open(&self, file: File) -> Result<Opened> {
        Ok(self.open_all([file], false)?.remove(0))
    }

    /// Side by side. They will be read from their starts, or else `from_end`.
    pub(crate) fn open_all(
        &self,
        files: impl IntoIterator<Item = File>,
        from_end: bool,
    ) -> Result<Vec<Opened>> {
        let open = async |file: File| {
            let (first, failure) = Default::default();
            let inner = Inner { handle: self.handle(&file)?, file, reach: self.clone(), first, failure };
            if let (Handle::Remote(store, key), bytes @ 1..) = (&inner.handle, inner.file.bytes) {
                let start = if from_end { bytes.saturating_sub(FIRST_BYTES) } else { 0 };
                _ = inner
                    .first
                    .set((start, inner.fetch(store, key, start..bytes.min(start + FIRST_BYTES)).await?));
            }
            Ok(Opened(Arc::new(inner)))
        };
        self.io.wait(try_join_all(files.into_iter().map(open)))?
    }

    fn handle(&self, file: &File) -> Result<Handle> {
        let address = &file.address;
        if let Some((store, key)) = self.place.object(address)? {
            return Ok(Handle::Remote(store, key));
        }
        // It may have become a pipe or a link since it was listed.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let failure = |cause| gone(unreadable(address, cause));
        let local = std::fs::File::from(
            rustix::fs::open(address, flags, Mode::empty()).map_err(|cause| failure(cause.into()))?,
        );
        if self.place.is_bounded() {
            let real = std::fs::read_link(format!("/proc/self/fd/{}", local.as_raw_fd())).map_err(failure)?;
            self.place.check_real(address, &real)?;
        }
        check_unchanged(file, &local).map(|()| Handle::Local(local))
    }
}

impl Inner {
    async fn fetch(&self, store: &Store, key: &Key, range: Range<u64>) -> Result<Bytes> {
        let file = &self.file;
        let reply = whole_reply(|| async {
            let options = GetOptions {
                range: Some(range.clone().into()),
                if_match: file.tag(),
                ..GetOptions::default()
            };
            let reply = store.get_opts(key, options).await?;
            Ok((reply.meta.clone(), reply.bytes().await?))
        });
        let (mut object, bytes) =
            reply.await.map_err(|error| gone(self.reach.place.failure(&file.address, error)))?;
        object.e_tag = file.tag().map(|tag| object.e_tag.take().unwrap_or(tag));
        file.check_still(&File::remote(String::new(), &object))?;
        match bytes.len() as u64 == range.end - range.start {
            true => Ok(bytes),
            false => {
                Err(Code::Unavailable.error(format!("the store has sent only a part of {}", file.address)))
            }
        }
    }

    fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        self.reach.io.check()?;
        let address = &self.file.address;
        if ranges.iter().any(|range| range.start > range.end || range.end > self.file.bytes) {
            return Err(Code::BadCopyFormat.error(format!("{address} is cut short or damaged")));
        }
        let kept = |range: &Range<u64>| {
            let (start, first) = self
                .first
                .get()
                .filter(|(start, first)| *start <= range.start && range.end <= start + first.len() as u64)?;
            Some(first.slice((range.start - start) as usize..(range.end - start) as usize))
        };
        let kept = |range: &Range<u64>| if range.is_empty() { Some(Bytes::new()) } else { kept(range) };
        match &self.handle {
            Handle::Remote(store, key) => {
                let fetch = |range: Range<u64>| async move {
                    if let Some(bytes) = kept(&range) {
                        Ok(bytes)
                    } else {
                        self.fetch(store, key, range).await
                    }
                };
                self.reach.io.wait(object_store::coalesce_ranges(ranges, fetch, GAP_BYTES_MAX))?
            }
            Handle::Local(local) => {
                let read = |range: &Range<u64>| {
                    let mut bytes = vec![0; (range.end - range.start) as usize];
                    local.read_exact_at(&mut bytes, range.start).map(|()| Bytes::from(bytes))
                };
                let all = ranges.iter().map(read).collect::<io::Result<_>>();
                check_unchanged(&self.file, local)?;
                all.map_err(|cause| unreadable(address, cause))
            }
        }
    }
}

fn check_unchanged(file: &File, local: &std::fs::File) -> Result<()> {
    let metadata = local.metadata().map_err(|cause| unreadable(&file.address, cause))?;
    file.check_still(&File::local(String::new(), &metadata))
}

fn gone(error: Error) -> Error {
    match error.code {
        Code::UndefinedFile => error
            .code
            .error(format!("{error}; it has vanished since it was listed, or not every node has it")),
        _ => error,
    }
}

impl Opened {
    pub fn file(&self) -> &File {
        &self.0.file
    }

    pub(crate) fn is_remote(&self) -> bool {
        matches!(self.0.handle, Handle::Remote(..))
    }

    pub(crate) fn ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let failure = &self.0.failure;
        failure
            .get()
            .cloned()
            .map_or_else(|| self.0.read(ranges), Err)
            .inspect_err(|error| _ = failure.set(error.clone()))
    }

    pub(crate) fn range(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self.ranges(&[range])?.remove(0))
    }

    /// What to tell of a format's `error` in this file. The libraries keep only the text of a read's own.
    pub(crate) fn blame(&self, error: anyhow::Error) -> Error {
        let known = self.0.failure.get().or(error.downcast_ref()).cloned();
        known.unwrap_or_else(|| {
            Code::BadCopyFormat.error(Options::in_sql(&format!("{error:#}"))).at(&self.file().address)
        })
    }

    pub fn is_packed(&self) -> anyhow::Result<bool> {
        Ok(self.packing()?.is_some())
    }

    fn packing(&self) -> anyhow::Result<Option<Packing>> {
        let File { address, bytes, .. } = self.file();
        Ok(match self.range(0..4.min(*bytes))?[..] {
            [0x1f, 0x8b, ..] => Some(Packing::Gzip),
            // A frame, or a skippable one, as pzstd begins with.
            [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => Some(Packing::Zstd),
            [] | [_] | [_, _] | [_, _, _] if address.ends_with(".gz") || address.ends_with(".zst") => {
                anyhow::bail!("it was cut short")
            }
            _ => None,
        })
    }
}

impl Readable for Opened {
    fn stream(&self) -> anyhow::Result<Box<dyn Read + Send>> {
        let stream = Stream { file: self.clone(), next: 0, buffer: Bytes::new() };
        Ok(match self.packing()? {
            Some(Packing::Gzip) => Box::new(flate2::bufread::MultiGzDecoder::new(stream)),
            Some(Packing::Zstd) => Box::new(zstd::Decoder::with_buffer(stream)?),
            None => Box::new(stream),
        })
    }
}

impl BufRead for Stream {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.buffer.is_empty() {
            let length = if self.file.is_remote() {
                (4 * self.next).clamp(FIRST_BYTES, REQUEST_BYTES_MAX)
            } else {
                LOCAL_READ_BYTES
            };
            let end = self.file.file().bytes.min(self.next + length);
            self.buffer = self.file.range(self.next..end).map_err(io::Error::other)?;
            self.next = end;
        }
        Ok(&self.buffer)
    }

    fn consume(&mut self, bytes: usize) {
        self.buffer.advance(bytes);
    }
}

impl Read for Stream {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(into).inspect(|bytes| self.consume(*bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use berth_objects::faults::{Fault::*, Faulty};
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_faulty_store_gives_the_bytes_of_the_listed_version_or_an_error() {
        let (faulty, key) = (Faulty::new(Arc::new(InMemory::new()), 1), Key::from("a"));
        let store: Store = Arc::new(faulty.clone());
        for text in ["earlier", "present"] {
            store.put(&key, text.into()).await.unwrap();
        }
        let file = File::remote("s3://lake/a".into(), &store.head(&key).await.unwrap());
        let reach = crate::apart(|io| Ok(io.reach(&Place::of_client("/")?))).await.unwrap();
        let (handle, (first, failure)) = (Handle::Remote(store.clone(), key.clone()), Default::default());
        let (opened, faults) =
            (Inner { file, reach, handle, first, failure }, [Error, LostReply, ShortRead, StaleRead]);
        faulty.inject(&faults, 1);
        let mut outcomes = BTreeSet::new();
        for _ in 0..300 {
            outcomes.insert(opened.fetch(&store, &key, 1..5).await.map_err(|error| error.code.sqlstate()));
        }
        assert_eq!(outcomes, [Ok("rese".into()), Err("58000"), Err("58030")].into());
        assert_eq!(faulty.injected(), faults.into());
    }
}

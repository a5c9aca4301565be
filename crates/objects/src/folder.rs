//! A folder as a store, on a file system that may hang, as a network's mount does.
//!
//! Upstream bug: `LocalFileSystem` creates the file of an upload in parts on the thread that polls it.

use std::fmt;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::stream::BoxStream;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions, Result, UploadPart,
};
use tokio::time::timeout;

use crate::mounts::{apart, each_apart, spawn_blocking};

/// A sync tells nothing until it ends, so a write gets time for its bytes too.
const BYTES_PER_SECOND_MIN: usize = 1 << 20;
/// The caller has an error to report, which may be that the folder hangs.
const ABORT_PATIENCE: Patience = Patience(Duration::from_secs(5));

#[derive(Debug)]
pub struct Folder {
    files: Arc<LocalFileSystem>,
    patience: Patience,
}

/// How long a read or a write may go unanswered. One that was given up may still be carried out, as in S3.
#[derive(Debug, Clone, Copy)]
struct Patience(Duration);

impl Patience {
    async fn wait<T>(self, bytes: usize, request: impl Future<Output = Result<T>>) -> Result<T> {
        let limit = self.0.saturating_add(Duration::from_secs((bytes / BYTES_PER_SECOND_MIN) as u64));
        timeout(limit, apart(request)).await.unwrap_or_else(|_| {
            let cause = io::Error::new(io::ErrorKind::TimedOut, format!("it gave no answer in {limit:?}"));
            Err(object_store::Error::Generic { store: "folder", source: cause.into() })
        })
    }
}

impl Folder {
    /// All that it writes is synced.
    pub fn new(files: LocalFileSystem, silence_max: Duration) -> Folder {
        Folder { files: Arc::new(files.with_fsync(true)), patience: Patience(silence_max) }
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.files.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Folder {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.patience.wait(payload.content_length(), self.files.put_opts(path, payload, options)).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let (files, path) = (self.files.clone(), path.clone());
        let created =
            spawn_blocking(move || futures::executor::block_on(files.put_multipart_opts(&path, options)));
        let file = self.patience.wait(0, async { created.await? }).await?;
        Ok(Box::new(Upload { file, bytes: 0, patience: self.patience }))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.patience.wait(0, self.files.get_opts(path, options)).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        each_apart(|| self.files.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        each_apart(|| self.files.list(prefix))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        apart(self.files.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        apart(self.files.copy_opts(from, to, options)).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, options: RenameOptions) -> Result<()> {
        apart(self.files.rename_opts(from, to, options)).await
    }
}

#[derive(Debug)]
struct Upload {
    file: Box<dyn MultipartUpload>,
    bytes: usize,
    patience: Patience,
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        let bytes = part.content_length();
        self.bytes += bytes;
        self.patience.wait(bytes, self.file.put_part(part)).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.patience.wait(self.bytes, self.file.complete()).await
    }

    async fn abort(&mut self) -> Result<()> {
        ABORT_PATIENCE.wait(0, self.file.abort()).await
    }
}

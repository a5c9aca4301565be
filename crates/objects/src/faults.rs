//! A store that fails as real ones do, by a seed. It is for the tests of this crate's users.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use object_store::path::Path as Key;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::Store;

const DELAY: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// The request is not carried out. A listing may fail at any of its objects.
    Error,
    /// Other requests may pass it.
    Delay,
    /// The request is carried out, and then fails.
    LostReply,
    /// Half of the bytes come, and no error.
    ShortRead,
    /// A read gets the object as it was before it was last put, whatever its conditions say.
    StaleRead,
}

#[derive(Debug, Clone)]
pub struct Faulty {
    inner: Store,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    random: StdRng,
    faults: Vec<Fault>,
    one_in: u32,
    injected: BTreeSet<Fault>,
    replaced: HashMap<Key, (ObjectMeta, Bytes)>,
}

impl Faulty {
    /// It has no faults until it is told to [inject](Faulty::inject) some.
    pub fn new(inner: Store, seed: u64) -> Faulty {
        let (faults, injected, replaced) = Default::default();
        let state = State { random: StdRng::seed_from_u64(seed), faults, one_in: 1, injected, replaced };
        Faulty { inner, state: Arc::new(Mutex::new(state)) }
    }

    /// From now on, one request in so many meets one of these.
    pub fn inject(&self, faults: &[Fault], one_in: u32) {
        let mut state = self.state.lock();
        (state.faults, state.one_in) = (faults.to_vec(), one_in);
    }

    /// Those that have happened.
    pub fn injected(&self) -> BTreeSet<Fault> {
        self.state.lock().injected.clone()
    }

    /// The fault that a request meets, if it is one of those that it can.
    fn draw(&self, possible: &[Fault]) -> Option<Fault> {
        let State { random, faults, one_in, injected, .. } = &mut *self.state.lock();
        let fault = faults
            .choose(random)
            .copied()
            .filter(|it| possible.contains(it) && random.random_ratio(1, *one_in));
        injected.extend(fault);
        fault
    }

    async fn ask<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let failure =
            |fault| object_store::Error::Generic { store: "faulty", source: format!("{fault:?}").into() };
        match self.draw(&[Fault::Error, Fault::Delay, Fault::LostReply]) {
            Some(Fault::Delay) => tokio::time::sleep(DELAY).then(|()| request).await,
            Some(fault @ Fault::LostReply) => request.map(|_| Err(failure(fault))).await,
            Some(fault) => Err(failure(fault)),
            None => request.await,
        }
    }

    fn each<T: Send + 'static>(&self, items: BoxStream<'static, Result<T>>) -> BoxStream<'static, Result<T>> {
        let next = async |(this, mut items): (Faulty, BoxStream<'static, Result<T>>)| {
            let item = this.ask(async { items.next().await.transpose() }).await?;
            Ok(item.map(|item| (item, (this, items))))
        };
        stream::try_unfold((self.clone(), items), next).boxed()
    }

    async fn read(&self, key: &Key, options: GetOptions) -> Result<GetResult> {
        let (replaced, range) = (self.state.lock().replaced.get(key).cloned(), options.range.clone());
        let stale = replaced.and_then(|(meta, bytes)| {
            let range = range.map_or(Ok(0..meta.size), |range| range.as_range(meta.size)).ok()?;
            self.draw(&[Fault::StaleRead])?;
            Some((bytes.slice(range.start as usize..range.end as usize), meta, range))
        });
        let (mut bytes, meta, range) = match stale {
            Some(stale) => stale,
            None => {
                let found = self.inner.get_opts(key, options).await?;
                let (meta, range) = (found.meta.clone(), found.range.clone());
                (found.bytes().await?, meta, range)
            }
        };
        if self.draw(&[Fault::ShortRead]).is_some() {
            bytes.truncate(bytes.len() / 2);
        }
        let payload = GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed());
        Ok(GetResult { payload, meta, range, attributes: Default::default(), extensions: Default::default() })
    }
}

impl fmt::Display for Faulty {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(&self, key: &Key, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if let Ok(found) = self.inner.get(key).await {
            let replaced = (found.meta.clone(), found.bytes().await?);
            self.state.lock().replaced.insert(key.clone(), replaced);
        }
        self.ask(self.inner.put_opts(key, payload, options)).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Key,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let inner = self.ask(self.inner.put_multipart_opts(key, options)).await?;
        Ok(Box::new(Upload { inner, store: self.clone() }))
    }

    async fn get_opts(&self, key: &Key, options: GetOptions) -> Result<GetResult> {
        self.ask(self.read(key, options)).await
    }

    fn delete_stream(&self, keys: BoxStream<'static, Result<Key>>) -> BoxStream<'static, Result<Key>> {
        self.each(self.inner.delete_stream(keys))
    }

    fn list(&self, prefix: Option<&Key>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.each(self.inner.list(prefix))
    }

    fn list_with_offset(&self, prefix: Option<&Key>, offset: &Key) -> BoxStream<'static, Result<ObjectMeta>> {
        self.each(self.inner.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Key>) -> Result<ListResult> {
        self.ask(self.inner.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Key, to: &Key, options: CopyOptions) -> Result<()> {
        self.ask(self.inner.copy_opts(from, to, options)).await
    }
}

#[derive(Debug)]
struct Upload {
    inner: Box<dyn MultipartUpload>,
    store: Faulty,
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        let (store, sending) = (self.store.clone(), self.inner.put_part(part));
        async move { store.ask(sending).await }.boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.store.ask(self.inner.complete()).await
    }

    async fn abort(&mut self) -> Result<()> {
        self.store.ask(self.inner.abort()).await
    }
}

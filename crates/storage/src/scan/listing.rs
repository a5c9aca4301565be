//! Reads a sealed file's list of row groups without waiting for the disk. The first scan of the file does that.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use berth_types::Result;
use bytes::Bytes;

use super::miss::Reader;
use crate::disk::Reply;
use crate::stored::Segment;

pub(super) struct Listing {
    pub segment: Arc<Segment>,
    fetched: Vec<(Range<u64>, Bytes)>,
    reply: Option<(Range<u64>, Reply)>,
}

impl Listing {
    pub fn new(segment: Arc<Segment>) -> Listing {
        Listing { segment, fetched: Vec::new(), reply: None }
    }

    /// It waits only with a `context`.
    pub fn poll(&mut self, reader: &mut Reader, context: Option<&mut Context>) -> Poll<Result<()>> {
        self.poll_with(reader, context, |segment, read| match segment.is_listed() {
            true => Ok(()),
            false => segment.list_with(read).map(drop),
        })
    }

    /// Each of a few reads says where the next one is, so `parse` begins again after each, until it lacks nothing.
    pub fn poll_with(
        &mut self,
        reader: &mut Reader,
        mut context: Option<&mut Context>,
        mut parse: impl FnMut(&Segment, &dyn Fn(Range<u64>) -> Option<Bytes>) -> Result<()>,
    ) -> Poll<Result<()>> {
        loop {
            if let Some((range, reply)) = &mut self.reply {
                let bytes = ready!(reader.poll(reply, context.as_deref_mut()));
                let bytes = bytes.map_err(|error| self.segment.unread(range.clone(), error))?;
                self.fetched.push((range.clone(), bytes.into()));
                self.reply = None;
            }
            let lacking = Cell::new(None);
            let parsed = parse(&self.segment, &|range| {
                let found =
                    self.fetched.iter().find(|(own, _)| *own == range).map(|(_, bytes)| bytes.clone());
                lacking.set(found.is_none().then_some(range));
                found
            });
            let Some(range) = lacking.take() else { return Poll::Ready(parsed) };
            match reader.read(&self.segment.place.lock(), range.clone()) {
                Ok(bytes) => self.fetched.push((range, bytes.into())),
                Err(reply) => self.reply = Some((range, reply)),
            }
        }
    }
}

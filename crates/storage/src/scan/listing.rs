//! Reads a sealed file's list of row groups without waiting for the disk. The first scan of the file does that.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use berth_types::Result;
use futures::FutureExt;

use super::miss::Reader;
use crate::disk::Reply;
use crate::stored::Segment;

pub(super) struct Listing {
    pub segment: Arc<Segment>,
    fetched: Vec<(Range<u64>, Vec<u8>)>,
    reply: Option<(Range<u64>, Reply)>,
}

impl Listing {
    pub fn new(segment: Arc<Segment>) -> Listing {
        Listing { segment, fetched: Vec::new(), reply: None }
    }

    /// Each of its two or three reads says where the next one is, so the summary is parsed again after each.
    pub fn poll(&mut self, reader: &mut Reader, context: &mut Context) -> Poll<Result<()>> {
        while !self.segment.is_listed() {
            if let Some((range, reply)) = &mut self.reply {
                let bytes = ready!(reply.poll_unpin(context)).map_err(io::Error::other).flatten();
                let bytes = bytes.map_err(|error| self.segment.damage(range.clone(), error))?;
                self.fetched.push((range.clone(), bytes));
                self.reply = None;
            }
            let lacking = Cell::new(None);
            let listed = self.segment.list_with(|range| {
                let found = self.fetched.iter().find(|(own, _)| *own == range).map(|(_, bytes)| bytes);
                lacking.set(found.is_none().then_some(range));
                found
            });
            let Some(range) = lacking.take() else { return Poll::Ready(listed.map(drop)) };
            match reader.read(&self.segment.place.lock(), range.clone()) {
                Ok(bytes) => self.fetched.push((range, bytes)),
                Err(reply) => self.reply = Some((range, reply)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

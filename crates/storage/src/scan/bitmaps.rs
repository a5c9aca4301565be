//! Gets the [stored](crate::deleted) delete bitmaps of a scan's row groups without waiting for the disk.

use std::task::{Context, Poll};

use berth_types::Result;

use super::Reading;
use super::listing::Listing;
use crate::{Part, Store};

impl Reading {
    /// Once it is ready, the filter holds those of `window` and of the misses that wait, and no others.
    pub(super) fn poll_bitmaps(
        &mut self,
        store: &Store,
        window: &[(&Part, usize)],
        context: &mut Context,
    ) -> Poll<Result<()>> {
        let Reading { filter, reader, bitmap_reads: reads, waiting, deferred, .. } = self;
        let waiting = waiting.iter().map(|(part, miss, _)| (part, miss.group));
        let deferred = deferred.iter().map(|(part, group)| (part, *group));
        let mut is_pending = false;
        for (part, group) in window.iter().copied().chain(waiting).chain(deferred) {
            for file in part.bitmap_files() {
                let group = part.segment.group(group);
                let rows = group.first_row as u32..(group.first_row + group.rows) as u32;
                let read = match reads.iter().rposition(|read| read.segment.serial == file.serial) {
                    Some(begun) => &mut reads[begun],
                    None => reads.push_mut(Listing::new(file.clone())),
                };
                let held = read.poll_with(reader, (!is_pending).then_some(context), |file, read| {
                    store.bitmap_cache.hold(file, &rows, &mut filter.bitmaps, read)
                });
                match held {
                    Poll::Ready(held) => held.inspect_err(|error| store.quarantine(file, error))?,
                    Poll::Pending => is_pending = true,
                }
            }
        }
        if is_pending {
            return Poll::Pending;
        }
        reads.clear();
        filter.bitmaps.release(0);
        Poll::Ready(Ok(()))
    }
}

//! Memory for rows that wait in an exchange buffer.
//!
//! An operator gives its memory back when its attempt ends, but a buffer lasts until a later stage has had its turn. So
//! buffers never borrow: they keep to a part of their query's limit and of their tenant's memory, and the rest goes to disk.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{QueryMemory, Reservation};

/// Of a query's limit. With more, its operators would spill to make room for rows that are only written and read once.
const QUERY_PARTS: usize = 4;

/// One buffer's. It is given back on drop.
pub struct BufferRoom(Reservation);

impl QueryMemory {
    pub fn buffer_room(&self) -> BufferRoom {
        BufferRoom(self.reserve())
    }
}

impl BufferRoom {
    /// False if the rows should go to disk.
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        let pool = &self.0.pool;
        let query_bytes_max = pool.query.limit_bytes.min(pool.worker.limit_bytes) / QUERY_PARTS;
        let fits = pool.buffered_bytes.load(Relaxed) + bytes <= query_bytes_max
            && pool.tenant.as_ref().is_none_or(|tenant| tenant.may_buffer(bytes))
            && self.0.grow_if_spare(bytes);
        if fits {
            self.counts().for_each(|count| _ = count.fetch_add(bytes, Relaxed));
        }
        fits
    }

    fn counts(&self) -> impl Iterator<Item = &AtomicUsize> {
        let pool = &self.0.pool;
        pool.tenant.iter().map(|tenant| &tenant.buffered_bytes).chain([&pool.buffered_bytes])
    }
}

impl Drop for BufferRoom {
    fn drop(&mut self) {
        self.counts().for_each(|count| _ = count.fetch_sub(self.0.bytes, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use berth_types::{Share, ShareLimits};

    use crate::Memory;

    #[test]
    fn the_buffers_of_waiting_jobs_leave_a_dashboard_its_memory() {
        let memory = Memory::without_disk(7200);
        let fill = |share| {
            let mut room = memory.query_in(share, 3600).buffer_room();
            while room.try_grow(100) {}
            room
        };
        let jobs = Share::of_role("jobs");
        let alone = [(); 4].map(|()| fill(jobs));
        assert_eq!(alone.each_ref().map(|room| room.0.bytes()), [900, 900, 900, 0]);
        drop(alone);
        let pages = Share::of_group("pages", ShareLimits { weight: 8, ..ShareLimits::DEFAULT });
        let mut tile = memory.query_in(pages, 3600).reserve();
        let _beside = [(); 10].map(|()| fill(jobs));
        assert_eq!(memory.used_bytes(), 300);
        assert!(tile.grow_if_spare(2000));
    }
}

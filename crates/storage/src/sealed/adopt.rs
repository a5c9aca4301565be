//! Which segments of a tail are as good as the files that a seal would make of them. A seal *adopts* those: it copies
//! their bytes, and decodes none of their rows.

use berth_types::Result;

use super::layout::{Layout, Times};
use super::plan::{SealLimits, Span};
use crate::log::files::OWN_FILE_BYTES_MIN;
use crate::segment::Form;
use crate::{Part, Store};

/// As Arrow: half of the tail that makes a bucket due, so about the file that a load in many commits gets.
const LARGE_BYTES_MIN: u64 = 8 << 20;

impl Store {
    /// The span and the times of `part`, if it is whole, of one partition, and either large or all that `tail` has there.
    pub(super) fn adoptable(
        &self,
        part: &Part,
        tail: &[&Part],
        layout: &Layout,
        limits: &SealLimits,
    ) -> Result<Option<(Span, Times)>> {
        let segment = &part.segment;
        let is_as_a_file = segment.form == Form::Parquet
            && *segment.shape == layout.shape
            && part.live_rows() == part.stored_rows()
            && (2 * u64::from(OWN_FILE_BYTES_MIN)..=limits.chunk_bytes).contains(&segment.length())
            && self.checked(segment, segment.overlong_rows())?.is_empty();
        if !is_as_a_file {
            return Ok(None);
        }
        let mut times = Times::NONE;
        for group in 0..segment.group_count as usize {
            times = times.join(layout.times_of(&*self.checked(segment, segment.directory(group))?));
        }
        let Some(partition) = layout.only_partition(&times) else { return Ok(None) };
        let span = Span { partitions: partition..=partition, bytes: segment.arrow_bytes };
        let is_alone = || tail.iter().filter(|other| layout.may_have(&other.segment, partition)).count() <= 1;
        Ok((span.bytes >= LARGE_BYTES_MIN || !limits.is_small(&span) && is_alone()).then_some((span, times)))
    }
}

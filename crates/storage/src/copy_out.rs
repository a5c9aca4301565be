//! What a backup reads of a [`Part`]: its file as it is, or else its live rows. It gives way to queries, and caches no
//! column.

use std::ops::Range;

use arrow::array::RecordBatch;
use berth_types::{Column, Error, Result};

use crate::log::Place;
use crate::segment::{Form, GROUP_BYTES_MAX};
use crate::{Contents, Part, Store};

/// A sealed Parquet file, which is the same on every replica.
#[derive(Debug, Clone, Copy)]
pub struct PartFile {
    /// How the BLAKE3 hash of its bytes begins.
    pub hash: [u8; 14],
    /// Tells apart the files of one bucket that have the same bytes.
    pub twin: u16,
    pub length: u64,
    pub columns: usize,
    pub arrow_bytes: u64,
}

impl Part {
    /// None unless it is a Parquet file of its own.
    pub fn file(&self) -> Option<PartFile> {
        let segment = &self.segment;
        let is_file = matches!(*segment.place.lock(), Place::File(_)) && segment.form == Form::Parquet;
        let [hash @ .., high, low] = segment.label.id.0.to_be_bytes();
        is_file.then(|| PartFile {
            hash,
            twin: u16::from_be_bytes([high, low]),
            length: segment.length(),
            columns: segment.shape.kinds.len(),
            arrow_bytes: segment.arrow_bytes,
        })
    }

    /// About what its live rows take as Arrow, once they have all of `columns`.
    pub fn bytes_with(&self, columns: &[Column]) -> u64 {
        self.segment.arrow_bytes + self.live_rows() * self.added_bytes(columns)
    }
}

impl Contents {
    /// The keys and versions of a feed's deletes, as parts that have only those columns.
    pub fn markers(&self) -> Vec<Part> {
        let markers = self.traces().into_iter().flat_map(|traces| &traces.markers);
        markers.map(|marker| Part::new(marker.clone(), None)).collect()
    }
}

impl Store {
    /// Unchecked: the reader hashes the whole file, and calls [`Store::report_damage`].
    pub fn read_file(&self, part: &Part, range: Range<u64>) -> Result<Vec<u8>> {
        part.segment.read(range).inspect_err(|error| self.quarantine(&part.segment, error))
    }

    /// Has the part repaired, and gives the error for its reader.
    pub fn report_damage(&self, part: &Part) -> Error {
        let error = part.segment.damage(0..part.segment.length(), "it does not match its name");
        self.quarantine(&part.segment, &error);
        error
    }

    /// With the columns that the part was written with. Once it has all of `columns`, a batch is no larger than a row group.
    pub fn read_live_rows(
        &self,
        part: &Part,
        columns: &[Column],
    ) -> impl Iterator<Item = Result<RecordBatch>> {
        part.slices(self, columns, GROUP_BYTES_MAX)
    }
}

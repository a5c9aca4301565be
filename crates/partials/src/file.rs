//! A *file* is what summaries know of one part of a bucket, in a few plain words.
//!
//! A part's name and its deleted rows lie behind pointers, and to follow those for thousands of parts took longer than many
//! a scan. So a bucket's files are listed once for each version, on a [`Shelf`] that all queries share.

use std::sync::Arc;

use berth_storage::{Part, Span};
use berth_types::{Bucket, TableId};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128_with_seed;

#[derive(Clone, Copy)]
pub struct File {
    /// Of its replica and its stored rows.
    pub name: u128,
    /// In the column that its shelf goes [`By`].
    pub span: Span,
    /// A digest of their positions, or zero if there are none.
    pub deleted: u64,
    pub deleted_rows: u32,
    /// With those that are deleted.
    pub rows: u32,
    pub bucket: Bucket,
    /// Among the parts of its bucket.
    pub position: u32,
    /// How many its part has room for, and which it is if it is just one of them.
    pub sections: u16,
    pub section: Option<u16>,
    /// The next commits will merge it into others.
    pub is_tail: bool,
    /// It is likely to outlast the next seals.
    pub is_lasting: bool,
    /// See [`crate::spans::scattered`].
    pub is_scattered: bool,
    /// It has a small part of its bucket's span.
    pub is_narrow: bool,
}

/// The column whose spans a shelf has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum By {
    /// As far as they are known without reading. `None` is the column that the table is sorted by.
    Known(Option<usize>),
    /// Of integers, which are read if need be.
    Key(usize),
}

/// All the files of one bucket, in order of their names.
pub struct Shelf {
    /// That of the contents whose positions it has.
    pub serial: u64,
    pub files: Vec<File>,
}

/// The last shelf of each bucket. The flag says which rules sorted its files.
#[derive(Default)]
pub struct Shelves {
    all: FxHashMap<(TableId, Bucket, By, bool), Arc<Shelf>>,
    bytes: usize,
}

impl File {
    /// It is not sorted into any class yet.
    pub fn of(part: &Part, bucket: Bucket, position: u32, span: Span, seed: u64) -> File {
        let (name, mut room, rows) = (part.name(), [0; 64], part.stored_rows());
        let stored = postcard::to_slice(&(part.replica(), name.stored), &mut room).expect("a name is short");
        File {
            name: xxh3_128_with_seed(stored, seed),
            span,
            deleted: name.deleted,
            deleted_rows: (rows - part.live_rows()) as u32,
            rows: rows as u32,
            bucket,
            position,
            sections: 1,
            section: None,
            is_tail: false,
            is_lasting: false,
            is_scattered: false,
            is_narrow: false,
        }
    }

    /// About how many of its rows are in `range`, if they are spread evenly.
    pub fn rows_within(&self, range: &Span) -> u64 {
        if !self.span.overlaps(range) {
            return 0;
        }
        let common = Span {
            least: self.span.least.max(range.least),
            greatest: self.span.greatest.min(range.greatest),
        };
        match common == self.span || self.span == Span::ALL {
            true => self.rows.into(),
            false => {
                (f64::from(self.rows) * (common.width() as f64 + 1.0) / (self.span.width() as f64 + 1.0))
                    as u64
            }
        }
    }
}

impl Shelves {
    pub fn get(&self, place: &(TableId, Bucket, By, bool), serial: u64) -> Option<Arc<Shelf>> {
        self.all.get(place).filter(|shelf| shelf.serial == serial).cloned()
    }

    pub fn insert(&mut self, place: (TableId, Bucket, By, bool), shelf: Arc<Shelf>) {
        self.bytes += shelf.bytes();
        self.bytes -= self.all.insert(place, shelf).map_or(0, |old| old.bytes());
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Shelf {
    pub fn bytes(&self) -> usize {
        size_of::<File>() * (self.files.len() + 1)
    }
}

//! Reads the [stored](crate::deleted) rows of delete bitmaps, a row group of a bitmap file at a time, and caches them.
//!
//! A bitmap file is a segment of one sorted column of positions. So it is checked, copied and mended like any other.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use berth_types::{Error, Result};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use roaring::RoaringBitmap;

use crate::deleted::{Bitmaps, Piece, PieceName, pieces_of};
use crate::segment::Located;
use crate::select::Rows;
use crate::stored::cache::Loan;
use crate::stored::pages::Pages;
use crate::stored::{Held, Segment, cache};

/// Pieces may take one part in so many of the cache, which evicts columns for them.
const CACHE_SHARE: usize = 4;
/// What a piece costs besides its positions, and what each of Roaring's containers does.
const PIECE_BYTES: usize = 256;
const CONTAINER_BYTES: usize = 48;
const USUAL_PIECE_BYTES: usize = 16 << 10;

pub(crate) struct BitmapCache {
    pieces: Cache<PieceName, Arc<Piece>, ByBytes>,
    lender: Arc<cache::Cache>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<PieceName, Arc<Piece>> for ByBytes {
    fn weight(&self, _: &PieceName, piece: &Arc<Piece>) -> u64 {
        bytes_of(&piece.rows)
    }
}

/// The containers' vectors have grown by doubling.
fn bytes_of(rows: &RoaringBitmap) -> u64 {
    let containers = rows.statistics().n_containers as usize;
    (PIECE_BYTES + containers * CONTAINER_BYTES + rows.serialized_size() * 3 / 2) as u64
}

impl BitmapCache {
    pub fn within(lender: Arc<cache::Cache>) -> BitmapCache {
        let capacity_bytes = lender.capacity_bytes / CACHE_SHARE;
        // One shard, since no entry may be larger than its shard.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(capacity_bytes as u64)
            .estimated_items_capacity((capacity_bytes / USUAL_PIECE_BYTES).max(16))
            .build();
        let (options, lifecycle) = (options.expect("both capacities are given"), DefaultLifecycle::default());
        BitmapCache {
            pieces: Cache::with_options(options, ByBytes, DefaultHashBuilder::default(), lifecycle),
            lender,
        }
    }

    /// Makes `bitmaps` hold all that `file` has among `rows`. `read` gives a range of its bytes.
    pub fn hold<B: AsRef<[u8]>>(
        &self,
        file: &Segment,
        rows: &Range<u32>,
        bitmaps: &mut Bitmaps,
        read: impl Fn(Range<u64>) -> Option<B>,
    ) -> Result<()> {
        let pieces = loop {
            match pieces_of(file, rows) {
                Some(pieces) => break pieces,
                None => file.list_with(&read)?,
            };
        };
        for index in pieces {
            let name = (file.serial, index);
            let load = || {
                let (rows, room) = (decode(file, index, &read)?, Loan::of(self.lender.clone()));
                room.raise_to(bytes_of(&rows));
                let piece = Arc::new(Piece { rows, _room: room });
                self.pieces.insert(name, piece.clone());
                Ok(piece)
            };
            bitmaps.hold(name, || self.pieces.get(&name).map_or_else(load, Ok))?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.pieces.weight()
    }
}

fn decode<B: AsRef<[u8]>>(
    file: &Segment,
    index: usize,
    read: impl Fn(Range<u64>) -> Option<B>,
) -> Result<RoaringBitmap> {
    let read =
        |range: Range<u64>| read(range.clone()).ok_or_else(|| file.damage(range, "they cannot be read"));
    let group = file.group(index);
    let directory = match &group.directory {
        Located::Here(directory) => Held::Resident(directory),
        Located::At(extent) => {
            let parsed = extent.parse(read(extent.range())?.as_ref());
            Held::Paged(Arc::new(
                parsed.ok_or_else(|| file.damage(extent.range(), "a checksum does not match"))?,
            ))
        }
    };
    let (all, mut pages) = (Rows::Run(0..group.rows), Pages::default());
    for run in pages.lacking(file.form, &directory, [0].into_iter(), &all) {
        pages.add(file, &directory, run.clone(), read(directory.bytes_of(run))?.as_ref().to_vec())?;
    }
    let positions = pages.decode_to_arrow(file, &directory, 0, &all)?;
    let positions = positions.as_primitive::<Int32Type>().values().iter().map(|position| *position as u32);
    RoaringBitmap::from_sorted_iter(positions).map_err(Error::internal)
}

//! Lists the parts of an input's buckets as [files](crate::file), and finds the parts again for a scan.

use std::sync::Arc;

use berth_storage::{Contents, Part, Span};
use berth_types::{Bucket, Input, Result};

use crate::driver::Slice;
use crate::file::{By, File, Shelf};
use crate::spans::{read_spans, scattered};
use crate::summary::Summary;

/// A file of twice this or more is divided into sections.
const SECTION_ROWS_MIN: u64 = 512 << 10;
const ALL_OVER_NARROW: u128 = 8;

impl Summary {
    /// One for each of `buckets`, whose files those of a replicated table count as.
    pub async fn shelves(&self, input: usize, buckets: &[Bucket], by: By) -> Result<Vec<Arc<Shelf>>> {
        let Input::Scan(scan) = self.input(input) else { unreachable!("only a scan has files") };
        let mut all = Vec::with_capacity(buckets.len());
        for &bucket in buckets {
            let (contents, place) =
                (self.contents(input, bucket), (scan.table, bucket, by, self.rules.is_for_tests));
            all.push(match self.store.shelf(&place, contents.map_or(0, Contents::serial)) {
                Some(shelf) => shelf,
                None => {
                    let shelf = Arc::new(self.new_shelf(input, bucket, by).await?);
                    self.store.shelve(place, shelf.clone());
                    shelf
                }
            });
        }
        Ok(all)
    }

    /// The sections of a large file, each as a file.
    pub async fn sections(&self, input: usize, file: &File, by: Option<usize>) -> Result<Vec<File>> {
        let part = self.part(input, file);
        let listed = part.clone();
        if !part.is_listed() && !self.store.blocking(move |_| listed.list()).await? {
            return Ok(vec![*file]);
        }
        let seed = self.store.seed();
        let section = |(section, part): (u16, Part)| File {
            section: Some(section),
            is_lasting: file.is_lasting,
            is_scattered: file.is_scattered,
            ..File::of(&part, file.bucket, file.position, part.known_span(by), seed)
        };
        Ok((0..).zip(part.sections(SECTION_ROWS_MIN)).map(section).collect())
    }

    pub fn part(&self, input: usize, file: &File) -> Part {
        let whole = self.whole_part(input, file);
        match file.section {
            Some(at) => whole.sections(SECTION_ROWS_MIN).nth(at.into()).expect("a list stays in memory"),
            None => whole.clone(),
        }
    }

    pub fn whole_part(&self, input: usize, file: &File) -> &Part {
        let found = self.contents(input, file.bucket).and_then(|it| it.parts().nth(file.position as usize));
        found.expect("a shelf is of the very contents that the query reads")
    }

    pub fn slice(&self, input: usize, files: &[File]) -> Slice {
        Slice::of(files.iter().map(|file| (file.bucket, self.part(input, file))))
    }

    fn contents(&self, input: usize, bucket: Bucket) -> Option<&Contents> {
        self.driver.contents(input, bucket).map(Contents::for_scans)
    }

    async fn new_shelf(&self, input: usize, bucket: Bucket, by: By) -> Result<Shelf> {
        let (contents, seed) = (self.contents(input, bucket), self.store.seed());
        let parts = Vec::from_iter(contents.into_iter().flat_map(Contents::parts));
        let file = |(position, part): (u32, &&Part)| {
            let span = if let By::Known(column) = by { part.known_span(column) } else { Span::ALL };
            File {
                sections: part.section_count(SECTION_ROWS_MIN),
                is_tail: self.rules.is_tail(part),
                is_lasting: (self.rules.is_lasting)(part),
                ..File::of(part, bucket, position, span, seed)
            }
        };
        let mut files = Vec::from_iter((0..).zip(&parts).map(file));
        let mut sizeable = Vec::from_iter(files.iter_mut().filter(|file| !file.is_tail));
        if let By::Key(column) = by {
            let own = Vec::from_iter(sizeable.iter().map(|file| parts[file.position as usize]));
            let spans = read_spans(&self.store, &self.origin_of(input), own, column).await?;
            sizeable.iter_mut().zip(spans).for_each(|(file, span)| file.span = span);
        }
        let spans = Vec::from_iter(sizeable.iter().map(|file| (file.span, file.is_lasting)));
        let all = spans.iter().fold(Span::NONE, |all, (span, _)| all.join(*span));
        for (file, is_scattered) in sizeable.into_iter().zip(scattered(&spans)) {
            file.is_scattered = is_scattered;
            file.is_narrow = file.span.width() < all.width() / ALL_OVER_NARROW;
        }
        files.sort_unstable_by_key(|file| file.name);
        Ok(Shelf { serial: contents.map_or(0, Contents::serial), files })
    }
}

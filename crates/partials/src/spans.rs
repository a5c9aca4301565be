//! The ranges of times or keys that parts have.

use std::sync::Arc;

use berth_storage::{Part, Span};
use berth_types::Result;

use crate::key::Key;
use crate::store::{Origin, Record, Store};
use crate::summary::{decode, encode};

/// A part is compared with so many that begin after it.
const NEIGHBOURS: usize = 4;
const SCATTERED_OVER_COMPACT: u128 = 4;

/// Of a column of integers in each of `parts`. Those that take a read from the disk are kept.
pub async fn read_spans(
    store: &Arc<Store>,
    origin: &Arc<Origin>,
    parts: impl IntoIterator<Item = &Part>,
    column: usize,
) -> Result<Vec<Span>> {
    let (mut found, mut unknown) = (Vec::new(), Vec::new());
    for part in parts {
        let mut span = part.known_span(Some(column));
        if span == Span::ALL {
            let key = Key::of(&("span", part.replica(), part.stored_name(), column));
            match decode(store.in_memory(key)) {
                Some(kept) => span = kept,
                None => unknown.push((found.len(), key, part.clone())),
            }
        }
        found.push(span);
    }
    if unknown.is_empty() {
        return Ok(found);
    }
    let origin = origin.clone();
    let read = store.blocking(move |store| {
        for (at, key, part) in unknown {
            found[at] = part.read_span(column);
            store.remember(key, Record { bytes: encode(&found[at]), cost_us: 0, origin: origin.clone() });
        }
        found
    });
    read.await
}

/// For each of a bucket's parts, whether it is *scattered*: far wider than a lasting part that lies inside it. Such a part
/// has a feed's late rows, and seals keep replacing it. The parts come with whether they are lasting.
pub fn scattered(parts: &[(Span, bool)]) -> Vec<bool> {
    let mut lasting =
        Vec::from_iter(parts.iter().filter(|(_, is_lasting)| *is_lasting).map(|(span, _)| *span));
    lasting.sort_unstable_by_key(|span| span.least);
    let is_scattered = |(span, _): &(Span, bool)| {
        let mut later =
            lasting[lasting.partition_point(|other| other.least < span.least)..].iter().take(NEIGHBOURS);
        later.any(|other| {
            other.greatest <= span.greatest && other.width() < span.width() / SCATTERED_OVER_COMPACT
        })
    };
    parts.iter().map(is_scattered).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_rows_are_scattered_but_neither_sparse_years_nor_keys_in_no_order() {
        let of = |spans: &[(i128, i128)]| {
            scattered(&Vec::from_iter(
                spans.iter().map(|&(least, greatest)| (Span { least, greatest }, true)),
            ))
        };
        assert_eq!(of(&[(0, 500), (501, 530), (531, 560), (100, 555)]), [false, false, false, true]);
        assert_eq!(of(&[(0, 999), (3, 990), (1, 998)]), [false; 3]);
    }
}

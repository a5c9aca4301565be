//! Makes one sound segment of several damaged copies.

use std::ops::Range;

use bytes::Bytes;

use super::Summary;

/// None unless every checksum of the result holds. So the copies may be any that have the segment's name, although
/// replicas that merged the same rows in another order have other bytes under it.
pub fn mend(copies: &[Bytes]) -> Option<Bytes> {
    copies.iter().find_map(|first| {
        let alike = Vec::from_iter(copies.iter().filter(|copy| copy.len() == first.len()));
        // The vote is for a block that is damaged everywhere, in different bytes.
        patch(first.to_vec(), &alike).or_else(|| patch(vote(first, &alike), &alike))
    })
}

/// Fills the blocks that fail their checksums from one copy after another.
fn patch(mut bytes: Vec<u8>, copies: &[&Bytes]) -> Option<Bytes> {
    let damaged = |bytes: &[u8]| {
        let read = |range: Range<u64>| bytes.get(range.start as usize..range.end as usize);
        Some(Summary::read(bytes.len() as u64, read)?.damaged_ranges(read))
    };
    // Twice, since pages can be checked only once their directory is sound.
    for copy in copies.iter().chain(copies) {
        for range in damaged(&bytes)? {
            let range = range.start as usize..range.end as usize;
            bytes.get_mut(range.clone())?.copy_from_slice(&copy[range]);
        }
    }
    damaged(&bytes)?.is_empty().then(|| bytes.into())
}

/// `first`, but for the bytes on which most of the copies agree.
fn vote(first: &[u8], copies: &[&Bytes]) -> Vec<u8> {
    let winner = |(at, own): (usize, &u8)| {
        let has_most = |byte: &u8| 2 * copies.iter().filter(|copy| copy[at] == *byte).count() > copies.len();
        copies.iter().map(|copy| copy[at]).find(has_most).unwrap_or(*own)
    };
    first.iter().enumerate().map(winner).collect()
}

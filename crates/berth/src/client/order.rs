//! The order of a feed's files, in which the last change of a key wins: `part-9` comes before `part-11`.

use anyhow::{Result, bail};
use berth_lake::File;
use itertools::Itertools;

/// A character of a name, or a whole number in it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Piece<'a> {
    BeforeDigits(u8),
    /// With its count of digits, of which the first is no zero.
    Number(usize, &'a [u8]),
    AfterDigits(u8),
}

fn pieces(name: &str) -> impl Iterator<Item = Piece<'_>> {
    let runs = name.as_bytes().chunk_by(|one, next| one.is_ascii_digit() && next.is_ascii_digit());
    runs.map(|run| match run[0] {
        byte @ ..b'0' => Piece::BeforeDigits(byte),
        b'0'..=b'9' => {
            let digits = &run[run.iter().take_while(|it| **it == b'0').count()..];
            Piece::Number(digits.len(), digits)
        }
        byte => Piece::AfterDigits(byte),
    })
}

/// They are in the order of their bytes. Names of one length stay so, since their numbers may be hexadecimal.
pub fn sort(files: &mut [File]) {
    if !files.iter().map(|file| file.address.len()).all_equal() {
        files.sort_by(|one, other| pieces(&one.address).cmp(pieces(&other.address)));
    }
}

/// Fails if a shell may have sorted the `addresses`, and has then put a longer number before a shorter one.
pub fn check_meant(addresses: &[String]) -> Result<()> {
    let as_in_a_dictionary =
        |name: &String| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
    if !addresses.is_sorted() && !addresses.is_sorted_by_key(as_in_a_dictionary) {
        return Ok(());
    }
    for (one, next) in addresses.iter().tuple_windows().filter(|(one, next)| one.len() != next.len()) {
        let difference = pieces(one).zip(pieces(next)).find(|(one, next)| one != next);
        if matches!(difference, Some((Piece::Number(digits, _), Piece::Number(fewer, _))) if digits > fewer) {
            bail!(
                "{one} is given before {next}, as a shell sorts them, so its changes would be overwritten: give their \
                 folder or put the glob in quotes, or else load them one by one"
            );
        }
    }
    Ok(())
}

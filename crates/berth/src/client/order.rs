//! The order of a feed's files, in which the last change of a key wins: `part-9` comes before `part-11`.
//! Where names have two readings, the load is refused.

use std::cmp::Ordering;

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

fn by_numbers(one: &str, other: &str) -> Ordering {
    pieces(one).cmp(pieces(other))
}

/// What the place is at which two names first differ.
#[derive(PartialEq)]
enum Difference {
    /// A whole number without padding.
    Counter,
    /// A word of a fixed width, such as a hexadecimal number or a ULID. Those sort as bytes.
    Code,
    /// What follows the point of a time: its fraction, or else a counter.
    AfterSeconds,
    Unclear,
}

/// The bytes of one kind around a place, and where they start.
fn run_at(name: &[u8], at: usize, is_in: fn(&u8) -> bool) -> (usize, &[u8]) {
    let start = at - name[..at].iter().rev().take_while(|it| is_in(it)).count();
    (start, &name[start..at + name[at..].iter().take_while(|it| is_in(it)).count()])
}

fn difference(one: &str, other: &str) -> Difference {
    const ULID_BYTES: usize = 26;
    const UNIX_TIME_DIGITS: usize = 10;
    let names = [one.as_bytes(), other.as_bytes()];
    let at = names[0].iter().zip(names[1]).take_while(|(one, other)| one == other).count();
    let words = names.map(|name| run_at(name, at, u8::is_ascii_alphanumeric).1);
    let numbers = names.map(|name| run_at(name, at, u8::is_ascii_digit).1);
    let start = run_at(names[0], at, u8::is_ascii_digit).0;
    if let [.., b'0'..=b'9', b'.' | b','] = names[0][..start]
        && numbers.iter().all(|it| !it.is_empty())
    {
        let (from, whole) = run_at(names[0], start - 1, u8::is_ascii_digit);
        let is_time = whole.len() == UNIX_TIME_DIGITS || names[0][..from].ends_with(b":");
        return if is_time { Difference::AfterSeconds } else { Difference::Unclear };
    }
    // `20270101120000` and `20270102` are times, of which one is more precise.
    let digits = numbers.map(<[u8]>::len);
    if digits.iter().all(|it| *it >= "yymmdd".len()) && digits[0].abs_diff(digits[1]) > 1 {
        return Difference::Unclear;
    }
    let is_padded = numbers.iter().any(|it| it.len() > 1 && it[0] == b'0');
    let is_code = |word: &&[u8]| {
        word.iter().all(u8::is_ascii_hexdigit) || word.len() == ULID_BYTES && word[0].is_ascii_digit()
    };
    if words[0].len() == words[1].len() && (is_padded || words.iter().all(is_code)) {
        return Difference::Code;
    }
    let letter_after =
        |it: usize| names[it].get(start + numbers[it].len()).filter(|it| it.is_ascii_alphabetic());
    match !is_padded && numbers.iter().all(|it| !it.is_empty()) && letter_after(0) == letter_after(1) {
        true => Difference::Counter,
        false => Difference::Unclear,
    }
}

/// Takes files in the order of their bytes. If that of their numbers is another, just one of the two must make sense.
pub fn sort(files: &mut [File]) -> Result<()> {
    let mut names = Vec::from_iter(files.iter().map(|file| file.address.as_str()));
    let mut against_numbers =
        names.iter().tuple_windows().filter(|(one, next)| by_numbers(one, next).is_gt());
    let Some((&one, &next)) = against_numbers.clone().next() else { return Ok(()) };
    let no_code = against_numbers.find(|(one, next)| difference(one, next) != Difference::Code);
    let no_code = no_code.map(|(one, next)| (*one, *next));
    names.sort_by(|one, other| by_numbers(one, other));
    let is_no_counter =
        |(one, next): &(&str, &str)| one > next && difference(one, next) != Difference::Counter;
    let (one, other) = match (no_code, names.into_iter().tuple_windows().find(is_no_counter)) {
        (None, Some(_)) => return Ok(()),
        (Some(_), None) => {
            files.sort_by(|one, other| by_numbers(&one.address, &other.address));
            return Ok(());
        }
        (_, pair) => pair.unwrap_or((one, next)),
    };
    bail!(
        "the names do not show whether {one} or {other} has the later changes: list the files in their order, or pad \
         their numbers to one width"
    )
}

/// Fails if a shell may have sorted the `addresses`, and has then put a longer number before a shorter one.
pub fn check_meant(addresses: &[String]) -> Result<()> {
    let as_in_a_dictionary =
        |name: &String| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
    if !addresses.is_sorted() && !addresses.is_sorted_by_key(as_in_a_dictionary) {
        return Ok(());
    }
    for (one, next) in addresses.iter().tuple_windows() {
        let first = pieces(one).zip(pieces(next)).find(|(one, next)| one != next);
        if matches!(first, Some((Piece::Number(digits, _), Piece::Number(fewer, _))) if digits > fewer)
            && matches!(difference(one, next), Difference::Counter | Difference::Unclear)
        {
            bail!(
                "{one} is given before {next}, as a shell sorts them, so its changes would be overwritten: give their \
                 folder or put the glob in quotes, or else load each with a command of its own"
            );
        }
    }
    Ok(())
}

//! Objects' names. A key is exactly the text that was written, and is never encoded or tidied into another.
//!
//! S3 also allows *odd* keys, which the library cannot ask for: with `//`, a part `.` or `..`, or a control character.
//! It would fail a whole listing for one, so a listing gives a stand-in, which names no object.

use std::borrow::Cow;

use object_store::path::{Path as Key, PathPart};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

/// Begins the stand-in for a part of a key. Unicode keeps it for such uses.
const MARK: char = '\u{fdd0}';
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

/// A last slash is dropped.
pub fn parse(text: &str) -> Result<Key, &'static str> {
    let key = Key::parse(text).ok().filter(|_| !parts(text).any(is_odd));
    key.ok_or("a key in S3 must have no //, no part that is . or .., and no control character")
}

/// The other text that the library encodes as this key, if there is one.
pub fn decoded(key: &str) -> Option<Cow<'_, str>> {
    let text = percent_decode_str(key).decode_utf8().ok()?;
    (text != key && Ok(Key::from(&*text)) == parse(key)).then_some(text)
}

pub fn is_stand_in(listed: &Key) -> bool {
    listed.as_ref().contains(MARK) && parts(listed.as_ref()).any(|part| part.starts_with(MARK))
}

/// A listed key, or a part of one, as the store has it.
pub fn as_stored(listed: &str) -> Cow<'_, str> {
    if !listed.contains(MARK) {
        return listed.into();
    }
    let decoded = listed.split('/').map(|part| {
        part.strip_prefix(MARK).map_or(part.into(), |rest| percent_decode_str(rest).decode_utf8_lossy())
    });
    Vec::from_iter(decoded).join("/").into()
}

/// None unless the key is odd.
pub(crate) fn stand_in(stored: &str) -> Option<String> {
    let encode = |part| match is_odd(part) {
        true => format!("{MARK}{}", utf8_percent_encode(part, ESCAPED)),
        false => part.to_owned(),
    };
    parts(stored).any(is_odd).then(|| Vec::from_iter(parts(stored).map(encode)).join("/"))
}

fn parts(key: &str) -> impl Iterator<Item = &str> {
    key.split_terminator('/')
}

fn is_odd(part: &str) -> bool {
    part.is_empty() || part.starts_with(MARK) || PathPart::parse(part).is_err()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_taken_as_it_is_written_or_has_a_stand_in_that_tells_it() {
        let pieces = ["", "/", "a", ".", "%41", "ø", "\n", "\u{fdd0}"];
        let texts = (0..4).fold(vec![String::new()], |texts, _| {
            Vec::from_iter(texts.iter().flat_map(|text| pieces.map(|piece| format!("{text}{piece}"))))
        });
        for text in texts {
            let listed = match (parse(&text), stand_in(&text)) {
                (Ok(key), None) => key,
                (Err(_), Some(stand_in)) => Key::parse(stand_in).unwrap(),
                both => panic!("{text:?} gives {both:?}"),
            };
            assert_eq!(as_stored(listed.as_ref()), text.strip_suffix('/').unwrap_or(&text));
            assert_eq!(is_stand_in(&listed), parse(&text).is_err(), "{text:?}");
        }
    }
}

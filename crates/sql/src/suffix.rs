//! Names that are made to differ for DataFusion, and that clients must see as they wrote them.

/// DataFusion needs names to differ where SQL does not. This and a number after a name only make it so.
pub const NAME_SUFFIX: char = '\u{1}';

/// `text` without the suffixes of the names in it.
pub fn as_written(text: &str) -> String {
    let mut parts = text.split(NAME_SUFFIX);
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |all, part| all + part.trim_start_matches(|digit: char| digit.is_ascii_digit()))
}

//! `lower`, `upper` and `initcap` beyond ASCII. As in PostgreSQL, each letter becomes one letter.
//!
//! Upstream difference: `İ` becomes an `i` and a dot, `ß` becomes `SS`, and a word's last `Σ` becomes `ς`.

use arrow::array::StringViewArray;

pub fn recased(function: &str, texts: &StringViewArray) -> StringViewArray {
    let recase: fn(&str) -> String = match function {
        "lower" => |text| text.chars().map(lower).collect(),
        "upper" => |text| text.chars().map(upper).collect(),
        _ => initcap,
    };
    texts.iter().map(|text| text.map(recase)).collect()
}

fn lower(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

fn upper(letter: char) -> char {
    let shifted = |by| char::from_u32(u32::from(letter) + by).unwrap_or(letter);
    match (letter, letter.to_uppercase()) {
        // These Greek letters keep the iota that is written under them.
        ('\u{1f80}'..='\u{1f87}' | '\u{1f90}'..='\u{1f97}' | '\u{1fa0}'..='\u{1fa7}', _) => shifted(8),
        ('\u{1fb3}' | '\u{1fc3}' | '\u{1ff3}', _) => shifted(9),
        (_, mut capitals) if capitals.len() == 1 => capitals.next().unwrap_or(letter),
        _ => letter,
    }
}

fn initcap(text: &str) -> String {
    let mut is_in_word = false;
    let each = |letter: char| match std::mem::replace(
        &mut is_in_word,
        letter.is_alphabetic() || letter.is_ascii_digit(),
    ) {
        true => lower(letter),
        false => upper(letter),
    };
    text.chars().map(each).collect()
}

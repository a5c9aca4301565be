//! PostgreSQL's binary NUMERIC: digits in base 10,000, counted from the decimal point.

use std::fmt::Write;

use bytes::{Buf, BufMut};

use crate::numeric::SCALE_MAX;

const NEGATIVE: u16 = 0x4000;
/// What stands in the place of the sign.
const SPECIAL: [(u16, &str); 3] = [(0xc000, "NaN"), (0xd000, "Infinity"), (0xf000, "-Infinity")];

/// `text` is as a numeric is printed.
pub fn to_binary(text: &str, out: &mut Vec<u8>) {
    if let Some((sign, _)) = SPECIAL.into_iter().find(|(_, name)| *name == text) {
        return [0, 0, sign, 0].into_iter().for_each(|word| out.put_u16(word));
    }
    let digits = text.trim_start_matches('-');
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let number = |digits: &[u8]| digits.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'));
    let mut groups: Vec<u16> = whole.as_bytes().rchunks(4).rev().map(number).collect();
    let whole_groups = groups.len() as i32;
    groups.extend(
        fraction.as_bytes().chunks(4).map(|digits| number(digits) * 10u16.pow(4 - digits.len() as u32)),
    );
    let start = groups.iter().position(|group| *group != 0).unwrap_or(0);
    let end = groups.iter().rposition(|group| *group != 0).map_or(0, |last| last + 1);
    // The power of 10,000 that the first group stands for.
    let weight = (whole_groups - 1 - start as i32) as i16;
    out.put_u16((end - start) as u16);
    out.put_i16(weight);
    out.put_u16(if text.starts_with('-') { NEGATIVE } else { 0 });
    out.put_u16(fraction.len() as u16);
    groups[start..end].iter().for_each(|group| out.put_u16(*group));
}

/// None for what is malformed.
pub fn to_text(mut binary: &[u8]) -> Option<String> {
    let (count, weight) = (binary.try_get_u16().ok()?, i32::from(binary.try_get_i16().ok()?));
    let (sign, scale) = (binary.try_get_u16().ok()?, binary.try_get_u16().ok()?);
    if let Some((_, name)) = SPECIAL.into_iter().find(|(special, _)| *special == sign) {
        return Some(name.to_owned());
    }
    let groups: Vec<u16> = binary.chunks_exact(2).map(|mut group| group.get_u16()).collect();
    let fraction_groups = i32::from(scale.div_ceil(4));
    let well_formed = binary.len() == 2 * usize::from(count) && groups.iter().all(|group| *group < 10_000);
    if !well_formed || sign & !NEGATIVE != 0 || i64::from(scale) > SCALE_MAX {
        return None;
    }
    let mut text = String::from(if sign == NEGATIVE { "-0" } else { "0" });
    for power in (-fraction_groups..=weight.max(0)).rev() {
        let group = usize::try_from(weight - power).ok().and_then(|index| groups.get(index));
        write!(text, "{}{:04}", if power == -1 { "." } else { "" }, group.unwrap_or(&0)).ok()?;
    }
    text.truncate(text.len() - (4 * fraction_groups as usize - usize::from(scale)));
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The words are what PostgreSQL's `numeric_send` returns.
    #[test]
    fn both_directions_agree_with_postgres() {
        let cases: [(&str, &[u16]); 5] = [
            ("0.00", &[0, 0, 0, 2]),
            ("-12345.678", &[3, 1, 0x4000, 3, 1, 2345, 6780]),
            ("0.00001", &[1, 0xfffe, 0, 5, 1000]),
            ("100000000", &[1, 2, 0, 0, 1]),
            ("7.50", &[2, 0, 0, 2, 7, 5000]),
        ];
        for (text, words) in cases {
            let mut binary = Vec::new();
            to_binary(text, &mut binary);
            assert_eq!(
                binary,
                words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>(),
                "{text}"
            );
            let back = to_text(&binary).unwrap();
            assert_eq!(crate::literals::exact(&back), crate::literals::exact(text));
        }
    }
}

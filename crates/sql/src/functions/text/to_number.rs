//! `to_number`. Each letter of its template reads one character, whatever that is.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;
use berth_types::Code;
use datafusion::error::Result;

use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};

/// Takes a text and a template that [`template`] has checked, and gives the number's plain text.
pub const DIGITS: Scalar = Scalar {
    name: "digits_by_template",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![DataType::Utf8View; 2]),
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        let each = |(text, template): (Option<&str>, Option<&str>)| {
            text.zip(template).map(checked_digits).transpose()
        };
        Ok(Arc::new(rows.map(each).collect::<Result<StringViewArray>>()?))
    },
};

/// As [`DIGITS`] takes it. `None` unless it has only `9`, `0`, one `.` or `D`, `,`, `G`, `L` and `$`.
pub fn template(written: &str) -> Option<String> {
    let template = written.to_ascii_uppercase().replace('D', ".").replace('G', ",").replace('0', "9");
    let is_known =
        template.chars().all(|letter| "9.,L$".contains(letter)) && template.matches('.').count() < 2;
    (is_known && template.contains('9')).then_some(template)
}

fn checked_digits((text, template): (&str, &str)) -> Result<String> {
    let number = digits(text, template);
    let [whole, room] = [number.trim_start_matches(['-', '+', '0']), template]
        .map(|text| text.bytes().take_while(|byte| *byte != b'.').filter(u8::is_ascii_digit).count());
    if whole > room {
        return Err(wrap(
            Code::OutOfRange
                .error(format!("numeric field overflow: the template has {room} digits before its point")),
        ));
    }
    Ok(number)
}

fn digits(text: &str, template: &str) -> String {
    let mut places_left = template.split_once('.').map(|(_, fraction)| fraction.matches('9').count());
    let (mut number, mut sign, mut rest, mut has_point) =
        (String::new(), None, text.chars().peekable(), false);
    for letter in template.chars() {
        match letter {
            ',' => drop(rest.next_if_eq(&',')),
            'L' => drop(rest.next_if(|next| !"0123456789.,+-".contains(*next))),
            '$' => drop(rest.next()),
            _ => {
                rest.next_if_eq(&' ');
                if letter == '9' && sign.is_none() && number.trim_matches('.').is_empty() {
                    sign = rest.next_if(|next| matches!(next, '-' | '+'));
                }
                match (rest.next(), &mut places_left) {
                    (Some('0'..='9'), Some(0)) if has_point => {}
                    (Some(digit @ '0'..='9'), places_left) => {
                        number.push(digit);
                        *places_left = places_left.map(|left| left - usize::from(has_point));
                    }
                    (Some('.'), Some(_)) if !has_point => {
                        number.push('.');
                        has_point = true;
                    }
                    _ => {}
                }
            }
        }
    }
    String::from_iter(sign) + &number
}

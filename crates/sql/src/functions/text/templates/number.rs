//! Templates for numbers, such as 'FM$999,990.00'.

use datafusion::common::{exec_err, not_impl_err};
use datafusion::error::Result;

pub struct Template {
    /// FM: no padding, and no zeros at the end where the template has nines.
    is_tight: bool,
    prefix: String,
    whole: String,
    /// None if there is no point.
    fraction: Option<String>,
    suffix: String,
}

impl Template {
    pub fn new(text: &str) -> Result<Template> {
        let upper = text.to_ascii_uppercase().replace('G', ",").replace('D', ".");
        let all = upper.strip_prefix("FM").unwrap_or(&upper);
        let is_plain = |c| matches!(c, '$' | '%' | ' ' | '€' | '£');
        let (prefix, rest) = all.split_at(all.len() - all.trim_start_matches(is_plain).len());
        let (digits, suffix) = rest.split_at(rest.trim_end_matches(is_plain).len());
        let (whole, fraction) = digits.split_once('.').map_or((digits, None), |(a, b)| (a, Some(b)));
        if !whole.starts_with(['0', '9'])
            || !whole.chars().all(|c| matches!(c, '0' | '9' | ','))
            || !fraction
                .is_none_or(|places| !places.is_empty() && places.chars().all(|c| matches!(c, '0' | '9')))
        {
            return not_impl_err!("the template '{text}' for a number: write one like 'FM$999,990.00'");
        }
        Ok(Template {
            is_tight: all.len() < upper.len(),
            prefix: prefix.into(),
            whole: whole.into(),
            fraction: fraction.map(String::from),
            suffix: suffix.into(),
        })
    }

    pub fn places(&self) -> usize {
        self.fraction.as_ref().map_or(0, String::len)
    }

    /// `number` is written in full, with or without a point.
    pub fn format(&self, number: &str, out: &mut String) -> Result<()> {
        if !number.ends_with(|c: char| c.is_ascii_digit()) {
            return exec_err!("{number} is out of range for to_char");
        }
        let (mut whole, mut fraction) = rounded(number.trim_start_matches('-'), self.places());
        let is_negative =
            number.starts_with('-') && whole.iter().chain(&fraction).any(|digit| *digit != b'0');
        let room = |template: &str| template.matches(['0', '9']).count();
        if whole.len() > room(&self.whole) {
            (whole, fraction) = (vec![b'#'; room(&self.whole)], vec![b'#'; self.places()]);
        }
        let mut least = self.whole.find('0').map_or(0, |first| room(&self.whole[first..]));
        if let Some(places) = self.fraction.as_ref().filter(|_| self.is_tight) {
            let forced = places.rfind('0').map_or(0, |last| last + 1);
            while fraction.len() > forced && fraction.pop_if(|digit| *digit == b'0').is_some() {}
        }
        if fraction.is_empty() {
            least = least.max(1);
        }
        whole.splice(..0, std::iter::repeat_n(b'0', least.saturating_sub(whole.len())));
        let mut shown = Vec::new();
        for place in self.whole.bytes().rev() {
            let Some(digit) = whole.pop_if(|_| place != b',').or(whole.first().map(|_| b',')) else { break };
            shown.push(digit);
        }
        shown.extend(is_negative.then_some(b'-'));
        if !self.is_tight {
            shown.resize(self.whole.len() + 1, b' ');
        }
        out.push_str(&self.prefix);
        out.extend(shown.into_iter().rev().map(char::from));
        out.extend(self.fraction.as_ref().map(|_| '.'));
        out.extend(fraction.into_iter().map(char::from));
        out.push_str(&self.suffix);
        Ok(())
    }
}

/// The digits before the point, without leading zeros, and `places` after it. A half goes up.
fn rounded(number: &str, places: usize) -> (Vec<u8>, Vec<u8>) {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let mut digits = format!("0{whole}{fraction:0<width$.width$}", width = places + 1).into_bytes();
    if digits.pop() >= Some(b'5') {
        let last = digits.iter().rposition(|digit| *digit != b'9').expect("it starts with a zero");
        digits[last] += 1;
        digits[last + 1..].fill(b'0');
    }
    let fraction = digits.split_off(digits.len() - places);
    (digits.into_iter().skip_while(|digit| *digit == b'0').collect(), fraction)
}

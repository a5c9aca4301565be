//! Templates for numbers, such as 'FM$999,990.00'.

use datafusion::common::{exec_err, not_impl_err};
use datafusion::error::Result;

/// Where the sign goes.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// A minus, right before the digits.
    Plain,
    /// `S` first: a plus or a minus, right before the digits.
    Anchored,
    /// `PR`: angle brackets round a negative number.
    Brackets,
    /// `MI`, or else `SG` or a last `S`, which show a plus too.
    InPlace { is_first: bool, shows_plus: bool },
}

#[derive(Clone)]
pub struct Template {
    sign: Sign,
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
        // In the C locale the currency's symbol is a space.
        let upper = text
            .to_ascii_uppercase()
            .replace("SG", "+")
            .replace('G', ",")
            .replace('D', ".")
            .replace('L', " ");
        let all = upper.strip_prefix("FM").unwrap_or(&upper);
        let is_plain = |c| matches!(c, '$' | '%' | ' ' | '€' | '£');
        let (prefix, rest) = all.split_at(all.len() - all.trim_start_matches(is_plain).len());
        let (signed, suffix) = rest.split_at(rest.trim_end_matches(is_plain).len());
        let in_place = |is_first, shows_plus| Sign::InPlace { is_first, shows_plus };
        let firsts = [("S", Sign::Anchored), ("MI", in_place(true, false)), ("+", in_place(true, true))];
        let lasts = [
            ("S", in_place(false, true)),
            ("MI", in_place(false, false)),
            ("+", in_place(false, true)),
            ("PR", Sign::Brackets),
        ];
        let (digits, sign) =
            (firsts.iter().find_map(|(word, sign)| Some((signed.strip_prefix(word)?, *sign))))
                .or_else(|| lasts.iter().find_map(|(word, sign)| Some((signed.strip_suffix(word)?, *sign))))
                .unwrap_or((signed, Sign::Plain));
        let (whole, fraction) = digits.split_once('.').map_or((digits, None), |(a, b)| (a, Some(b)));
        if text.contains('+')
            || !whole.starts_with(['0', '9'])
            || !whole.chars().all(|c| matches!(c, '0' | '9' | ','))
            || !fraction
                .is_none_or(|places| !places.is_empty() && places.chars().all(|c| matches!(c, '0' | '9')))
        {
            return not_impl_err!("the template '{text}' for a number: write one like 'FM$999,990.00'");
        }
        Ok(Template {
            sign,
            is_tight: all.len() < upper.len(),
            prefix: prefix.into(),
            whole: whole.into(),
            fraction: fraction.map(String::from),
            suffix: suffix.into(),
        })
    }

    fn places(&self) -> usize {
        self.fraction.as_ref().map_or(0, String::len)
    }

    /// It shows no places beyond the digits that the float is `sure` of. Unlike a numeric, one that rounds to zero
    /// keeps its sign.
    pub fn format_float(&self, float: f64, sure: usize, out: &mut String) -> Result<()> {
        let places = self.places().min(sure.saturating_sub(format!("{:.0}", float.abs()).len()));
        let number = format!("{float:.places$}");
        if places == self.places() {
            return self.format_signed(&number, true, out);
        }
        let fraction = self.fraction.as_ref().filter(|_| places > 0).map(|all| all[..places].to_owned());
        Template { fraction, ..self.clone() }.format_signed(&number, true, out)
    }

    /// `number` is written in full, with or without a point.
    pub fn format(&self, number: &str, out: &mut String) -> Result<()> {
        self.format_signed(number, false, out)
    }

    fn format_signed(&self, number: &str, zero_has_sign: bool, out: &mut String) -> Result<()> {
        if !number.ends_with(|c: char| c.is_ascii_digit()) {
            return exec_err!("{number} is out of range for to_char");
        }
        let (mut whole, mut fraction) = rounded(number.trim_start_matches('-'), self.places());
        let is_negative = number.starts_with('-')
            && (zero_has_sign || whole.iter().chain(&fraction).any(|digit| *digit != b'0'));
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
        let (anchored, has_slot) = match (self.sign, is_negative) {
            (Sign::InPlace { .. }, _) => (None, false),
            (Sign::Brackets, true) => (Some(b'<'), true),
            (_, true) => (Some(b'-'), true),
            (sign, false) => ((sign == Sign::Anchored).then_some(b'+'), true),
        };
        let blank = (!self.is_tight).then_some(' ');
        let sign_at = |is_start: bool| match self.sign {
            Sign::InPlace { is_first, .. } if is_first != is_start => None,
            Sign::InPlace { .. } if is_negative => Some('-'),
            Sign::InPlace { shows_plus, .. } => {
                if shows_plus {
                    Some('+')
                } else {
                    blank
                }
            }
            Sign::Brackets if !is_start => {
                if is_negative {
                    Some('>')
                } else {
                    blank
                }
            }
            _ => None,
        };
        shown.extend(anchored);
        if !self.is_tight {
            shown.resize(self.whole.len() + usize::from(has_slot), b' ');
        }
        out.push_str(&self.prefix);
        out.extend(sign_at(true));
        out.extend(shown.into_iter().rev().map(char::from));
        out.extend(self.fraction.as_ref().map(|_| '.'));
        out.extend(fraction.into_iter().map(char::from));
        out.extend(sign_at(false));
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

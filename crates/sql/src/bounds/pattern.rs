//! What a regular expression can cost, from one pass over its text. Parsing it could already cost too much.

/// Up to these, a LIKE pattern makes a small automaton, which reads each byte of the text once.
pub(super) const PLAIN_BYTES_MAX: usize = 256;
pub(super) const PLAIN_WILDCARDS_MAX: usize = 8;

/// A class such as `\w` becomes hundreds of ranges, and each of those is folded if case is ignored.
const CLASS_BYTES: f64 = 32e3;
const CLASS_STEPS: f64 = 2e5;
/// Folding a range that reaches beyond ASCII may visit all of Unicode.
const WIDE_CLASS_STEPS: f64 = 2e7;
/// The parser stops there.
const FOLDING_STEPS_MAX: f64 = 1e9;
const LETTER_BYTES: f64 = 600.0;
const LETTER_STEPS: f64 = 2e3;
/// The regex crate gives up on an automaton of 10 MiB, and builds a few.
const AUTOMATA_BYTES_MAX: f64 = 48e6;
const AUTOMATA_STEPS_MAX: f64 = 3e8;

#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub(crate) struct Pattern {
    /// With each counted repetition written out. The slowest search visits each at every byte of the text.
    pub atoms: f64,
    pub groups: f64,
    pub compile_bytes: f64,
    pub compile_steps: f64,
}

/// The atoms of a part of a pattern, and those of them that are classes.
#[derive(Default, Clone, Copy)]
struct Part {
    atoms: f64,
    classes: f64,
}

impl Pattern {
    /// A LIKE pattern has no classes, groups or counts.
    pub fn of_like(bytes: f64) -> Pattern {
        let (compile_bytes, compile_steps) = (bytes * LETTER_BYTES * 4.0, bytes * LETTER_STEPS * 4.0);
        Pattern { atoms: bytes, compile_bytes, compile_steps, ..Pattern::default() }
    }

    /// It errs on the high side: in doubt a sign is an atom, and a count repeats all of its group so far.
    pub fn of_regex(text: &str) -> Pattern {
        let (mut whole, mut last, mut outer) = (Part::default(), Part::default(), Vec::new());
        let (mut classes, mut wide_classes, mut groups) = (0.0, 0.0, 0.0);
        // A parenthesis in a class or a comment is no group, and could hide what a count repeats.
        let (mut in_class, mut is_doubtful) = (false, text.contains('#'));
        let is_wide = !text.is_ascii() || ["\\x", "\\u", "\\U"].iter().any(|escape| text.contains(escape));
        let (mut signs, mut previous) = (text.char_indices(), ' ');
        while let Some((at, sign)) = signs.next() {
            is_doubtful |= in_class && "()[".contains(sign) || "[^".contains(previous) && sign == ']';
            previous = sign;
            let escaped = if sign == '\\' { signs.next().map(|(_, escaped)| escaped) } else { None };
            match sign {
                '(' => {
                    groups += 1.0;
                    outer.push(std::mem::take(&mut whole));
                }
                ')' => {
                    last = Part { atoms: whole.atoms + 1.0, ..whole };
                    whole = outer.pop().unwrap_or_default().plus(last, 1.0);
                }
                '{' if let Some(times) = count(&text[at + 1..]) => {
                    if is_doubtful {
                        whole = outer.drain(..).fold(whole, |all, part| all.plus(part, 1.0));
                        last = whole;
                    }
                    whole = whole.plus(last, times - 1.0);
                    last = Part::default().plus(last, times);
                    signs.find(|(_, sign)| *sign == '}');
                }
                '*' | '+' | '?' => whole.atoms += 1.0,
                ']' if in_class => in_class = false,
                _ => {
                    let is_class =
                        sign == '[' || escaped.is_some_and(|escaped| escaped.is_ascii_alphabetic());
                    classes += f64::from(is_class);
                    wide_classes += f64::from(is_wide && sign == '[');
                    if in_class {
                        last.classes += f64::from(is_class);
                        whole.classes += f64::from(is_class);
                    } else {
                        last = Part { atoms: sign.len_utf8() as f64, classes: f64::from(is_class) };
                        whole = whole.plus(last, 1.0);
                    }
                    in_class |= sign == '[';
                }
            }
        }
        let Part { atoms, classes: repeated } =
            outer.into_iter().fold(whole, |all, part| all.plus(part, 1.0));
        let (letters, atoms) =
            (text.len() as f64, if is_doubtful { atoms.max(text.len() as f64) } else { atoms });
        Pattern {
            atoms: atoms + 1.0,
            groups,
            compile_bytes: letters * LETTER_BYTES
                + classes * CLASS_BYTES
                + (atoms * LETTER_BYTES * 4.0 + repeated * CLASS_BYTES * 8.0).min(AUTOMATA_BYTES_MAX),
            compile_steps: letters * LETTER_STEPS
                + classes * CLASS_STEPS
                + (wide_classes * WIDE_CLASS_STEPS).min(FOLDING_STEPS_MAX)
                + (atoms * LETTER_STEPS + repeated * CLASS_STEPS * 4.0).min(AUTOMATA_STEPS_MAX),
        }
    }

    /// Costs as much as either.
    pub fn max(self, other: Pattern) -> Pattern {
        Pattern {
            atoms: self.atoms.max(other.atoms),
            groups: self.groups.max(other.groups),
            compile_bytes: self.compile_bytes.max(other.compile_bytes),
            compile_steps: self.compile_steps.max(other.compile_steps),
        }
    }
}

impl Part {
    fn plus(self, other: Part, times: f64) -> Part {
        // Far more than can be compiled, and far from infinity, whose product with 0 is no number.
        let sum = |own: f64, other: f64| (own + other * times).min(1e12);
        Part { atoms: sum(self.atoms, other.atoms), classes: sum(self.classes, other.classes) }
    }
}

/// The larger number of `{m,n}`, from after its brace.
fn count(rest: &str) -> Option<f64> {
    let end = rest.find(|sign: char| !sign.is_ascii_digit() && !sign.is_whitespace() && sign != ',')?;
    let numbers = rest[..end].split(',').filter_map(|number| number.trim().parse::<f64>().ok());
    numbers.reduce(f64::max).filter(|_| rest[end..].starts_with('}')).map(|times| times.clamp(1.0, 1e12))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_multiply_what_they_repeat_however_it_is_written() {
        for (pattern, at_least, at_most) in [
            ("^[0-9]{4}-[0-9]{2}$", 7.0, 12.0),
            ("(abc{10}){100}", 1200.0, 1400.0),
            ("a{10}{10}{10}", 1000.0, 1010.0),
            ("(a{100}[(]){100}", 10_100.0, 30_000.0),
            ("(a{100}[](]){100}", 10_100.0, 30_000.0),
            (r"(a{100}\(){100}", 10_100.0, 10_300.0),
            (r"\w{1, 200}", 200.0, 210.0),
        ] {
            let atoms = Pattern::of_regex(pattern).atoms;
            assert!((at_least..=at_most).contains(&atoms), "{pattern} has {atoms}");
        }
    }
}

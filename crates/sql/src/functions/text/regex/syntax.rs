//! Reads PostgreSQL's "advanced" regular expressions. Rust's look alike, but give `\b`, `\<`, `[a&&b]`, `.`
//! and `\d` other meanings.

use std::sync::Arc;

use berth_types::{Code, Error, Result};
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind, Look};

use super::tree::{Node, Preference, Quantifier};

const DEPTH_MAX: usize = 50;
/// PostgreSQL's limit on the numbers in `{m,n}`.
const COUNT_MAX: u32 = 255;
/// Of characters, over all the classes of a pattern. A letter has one and `\w` has some 800.
const RANGES_MAX: usize = 200_000;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Flags {
    pub ignores_case: bool,
    /// `.` and `[^x]` match no line break.
    stops_at_breaks: bool,
    /// `^` and `$` also match at line breaks.
    anchors_at_breaks: bool,
    is_literal: bool,
    /// Spaces and `#` comments are ignored.
    is_expanded: bool,
}

impl Flags {
    /// Returns false if the letter is no flag.
    pub fn set(&mut self, letter: char) -> Result<bool> {
        match letter {
            'c' | 'i' => self.ignores_case = letter == 'i',
            't' | 'x' => self.is_expanded = letter == 'x',
            'q' => self.is_literal = true,
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.stops_at_breaks = matches!(letter, 'm' | 'n' | 'p');
                self.anchors_at_breaks = matches!(letter, 'm' | 'n' | 'w');
            }
            'b' | 'e' => return Err(unsupported("the flags b and e")),
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// Also gives the number of groups.
pub(super) fn parse(pattern: &str, flags: Flags) -> Result<(Node, usize)> {
    let mut parser = Parser { rest: pattern, flags, groups: 0, ranges: 0 };
    parser.prefix()?;
    if parser.flags.is_literal {
        let each = parser.rest.chars().map(|character| parser.character(only(character), false));
        return Ok((Node::Sequence(each.collect::<Result<_>>()?), 0));
    }
    let node = parser.alternatives(0)?;
    if parser.rest.is_empty() {
        Ok((node, parser.groups))
    } else {
        Err(invalid("parentheses () not balanced"))
    }
}

pub(super) fn invalid(reason: &str) -> Error {
    Code::InvalidRegex.error(format!("invalid regular expression: {reason}"))
}

pub(super) fn too_complex() -> Error {
    invalid("regular expression is too complex")
}

pub(super) fn unsupported(feature: &str) -> Error {
    Code::Unsupported.error(format!("not supported: {feature} in a regular expression"))
}

struct Parser<'a> {
    rest: &'a str,
    flags: Flags,
    groups: usize,
    ranges: usize,
}

/// What a backslash, or one item between brackets, stands for.
enum Item {
    One(char),
    Class(ClassUnicode),
    Edge(Look),
}

impl<'a> Parser<'a> {
    fn eat(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        let next = self.rest.chars().next()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    /// Takes `end` too.
    fn until(&mut self, end: &str) -> Option<&'a str> {
        let before;
        (before, self.rest) = self.rest.split_once(end)?;
        Some(before)
    }

    fn number(&mut self, radix: u32, digits_min: usize, digits_max: usize) -> Option<u32> {
        let length = self.rest.chars().take(digits_max).take_while(|digit| digit.is_digit(radix)).count();
        let digits;
        (digits, self.rest) = self.rest.split_at(length);
        u32::from_str_radix(digits, radix).ok().filter(|_| length >= digits_min)
    }

    fn prefix(&mut self) -> Result<()> {
        self.flags.is_literal = self.flags.is_literal || self.eat("***=");
        if self.flags.is_literal {
            return Ok(());
        }
        self.eat("***:");
        if self.rest.strip_prefix("(?").is_some_and(|rest| rest.starts_with(char::is_alphabetic)) {
            let options = self.until(")").ok_or_else(|| invalid("invalid embedded option"))?;
            for letter in options["(?".len()..].chars() {
                self.flags.set(letter)?.then_some(()).ok_or_else(|| invalid("invalid embedded option"))?;
            }
        }
        Ok(())
    }

    fn skip_ignored(&mut self) {
        loop {
            if self.flags.is_expanded {
                self.rest = self.rest.trim_start();
            }
            let end = match () {
                _ if self.flags.is_expanded && self.eat("#") => "\n",
                _ if self.eat("(?#") => ")",
                _ => return,
            };
            self.rest = self.rest.split_once(end).map_or("", |(_, after)| after);
        }
    }

    fn alternatives(&mut self, depth: usize) -> Result<Node> {
        if depth > DEPTH_MAX {
            return Err(too_complex());
        }
        let mut branches = vec![self.branch(depth)?];
        while self.eat("|") {
            self.count_ranges(1)?;
            branches.push(self.branch(depth)?);
        }
        Ok(if branches.len() == 1 { branches.remove(0) } else { Node::Alternatives(branches) })
    }

    fn branch(&mut self, depth: usize) -> Result<Node> {
        let mut parts = Vec::new();
        loop {
            self.skip_ignored();
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                return Ok(Node::Sequence(parts));
            }
            self.count_ranges(1)?;
            let atom = self.atom(depth)?;
            let quantifier = if matches!(atom, Node::Edge(_)) { None } else { self.quantifier()? };
            match quantifier {
                None => parts.push(atom),
                Some(Quantifier { max: Some(0), .. }) => {}
                Some(quantifier) => parts.push(Node::Repeat(Box::new(atom), quantifier)),
            }
        }
    }

    fn atom(&mut self, depth: usize) -> Result<Node> {
        if self.quantifier()?.is_some() {
            return Err(invalid("quantifier operand invalid"));
        }
        let by_line = self.flags.anchors_at_breaks;
        let item = match self.next().expect("the branch has not ended") {
            '(' => return self.group(depth),
            '.' => return self.character(ClassUnicode::empty(), true),
            '^' => Item::Edge(if by_line { Look::StartLF } else { Look::Start }),
            '$' => Item::Edge(if by_line { Look::EndLF } else { Look::End }),
            '[' if self.eat("[:<:]]") => Item::Edge(Look::WordStartUnicode),
            '[' if self.eat("[:>:]]") => Item::Edge(Look::WordEndUnicode),
            '[' => return self.brackets(),
            '\\' => self.escape()?,
            plain => Item::One(plain),
        };
        match item {
            Item::One(character) => self.character(only(character), false),
            Item::Class(class) => self.character(class, false),
            Item::Edge(look) => Ok(Node::Edge(look)),
        }
    }

    fn group(&mut self, depth: usize) -> Result<Node> {
        if ["?=", "?!", "?<=", "?<!"].iter().any(|start| self.rest.starts_with(start)) {
            return Err(unsupported("lookahead and lookbehind"));
        }
        let captures = !self.eat("?:");
        self.groups += usize::from(captures);
        let number = self.groups;
        let inner = self.alternatives(depth + 1)?;
        if !self.eat(")") {
            return Err(invalid("parentheses () not balanced"));
        }
        Ok(if captures { Node::Group(number, Box::new(inner)) } else { inner })
    }

    fn quantifier(&mut self) -> Result<Option<Quantifier>> {
        self.skip_ignored();
        let is_bound = |rest: &str| rest.starts_with(|next: char| next.is_ascii_digit());
        let (min, max, is_range) = match () {
            _ if self.eat("*") => (0, None, true),
            _ if self.eat("+") => (1, None, true),
            _ if self.eat("?") => (0, Some(1), true),
            _ if self.rest.strip_prefix('{').is_some_and(is_bound) => {
                self.bound().ok_or_else(|| invalid("invalid repetition count(s)"))?
            }
            _ => return Ok(None),
        };
        let preference = if self.eat("?") { Preference::Shortest } else { Preference::Longest };
        Ok(Some(Quantifier { min, max, preference: is_range.then_some(preference) }))
    }

    /// `{m}`, `{m,}` or `{m,n}`, and whether it has a comma.
    fn bound(&mut self) -> Option<(u32, Option<u32>, bool)> {
        let count = |digits: &str| digits.parse().ok().filter(|count| *count <= COUNT_MAX);
        let inside = &self.until("}")?[1..];
        let (min, max) = inside.split_once(',').unwrap_or((inside, inside));
        let (min, max) = (count(min)?, if max.is_empty() { None } else { Some(count(max)?) });
        max.is_none_or(|max| min <= max).then_some((min, max, inside.contains(',')))
    }

    fn brackets(&mut self) -> Result<Node> {
        let is_negated = self.eat("^");
        let mut all = ClassUnicode::empty();
        // The first item may be a `]`.
        while all.ranges().is_empty() || !self.eat("]") {
            let first = self.item()?;
            let last = if !self.rest.starts_with("-]") && self.eat("-") { Some(self.item()?) } else { None };
            let class = match (first, last) {
                (Item::One(character), None) => only(character),
                (Item::Class(class), None) => class,
                (Item::One(first), Some(Item::One(last))) if first <= last => {
                    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
                }
                _ => return Err(invalid("invalid character range")),
            };
            self.count_ranges(class.ranges().len() + all.ranges().len() / 64)?;
            all.union(&class);
        }
        self.character(all, is_negated)
    }

    fn item(&mut self) -> Result<Item> {
        let unclosed = || invalid("brackets [] not balanced");
        if self.eat("[:") {
            let class = named_class(self.until(":]").ok_or_else(unclosed)?);
            return class.map(Item::Class).ok_or_else(|| invalid("invalid character class"));
        }
        for (open, close) in [("[.", ".]"), ("[=", "=]")] {
            if self.eat(open) {
                let character = self.until(close).ok_or_else(unclosed)?.parse();
                return character.map(Item::One).map_err(|_| unsupported("names of characters"));
            }
        }
        match self.next().ok_or_else(unclosed)? {
            '\\' => self.escape(),
            plain => Ok(Item::One(plain)),
        }
    }

    fn escape(&mut self) -> Result<Item> {
        let wrong = || invalid("invalid escape \\ sequence");
        let coded = |code: Option<u32>| code.and_then(char::from_u32).ok_or_else(wrong);
        let start = self.rest;
        Ok(Item::One(match self.next().ok_or_else(wrong)? {
            'a' => '\x07',
            'b' => '\x08',
            'B' => '\\',
            'e' => '\x1b',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            'c' => coded(self.next().map(|letter| u32::from(letter) & 0x1f))?,
            'u' => coded(self.number(16, 4, 4))?,
            'U' => coded(self.number(16, 8, 8))?,
            'x' => coded(self.number(16, 1, 255))?,
            // Digits are octal, unless they could be the number of a group.
            first @ '0'..='9' => {
                self.rest = start;
                let number = self.number(10, 1, 9).ok_or_else(wrong)?;
                if first != '0' && (number < 10 || number as usize <= self.groups) {
                    return Err(unsupported("back references"));
                }
                self.rest = start;
                coded(self.number(8, 1, if first < '4' { 3 } else { 2 }))?
            }
            'A' => return Ok(Item::Edge(Look::Start)),
            'Z' => return Ok(Item::Edge(Look::End)),
            'm' => return Ok(Item::Edge(Look::WordStartUnicode)),
            'M' => return Ok(Item::Edge(Look::WordEndUnicode)),
            'y' => return Ok(Item::Edge(Look::WordUnicode)),
            'Y' => return Ok(Item::Edge(Look::WordUnicodeNegate)),
            letter if letter.is_ascii_alphabetic() => {
                return shorthand(letter).map(Item::Class).ok_or_else(wrong);
            }
            plain => plain,
        }))
    }

    fn character(&mut self, mut class: ClassUnicode, is_negated: bool) -> Result<Node> {
        if self.flags.ignores_case {
            // Folding looks at every character of the class.
            self.count_ranges(class.iter().map(ClassUnicodeRange::len).sum::<usize>() / 256)?;
            class.case_fold_simple();
        }
        if is_negated {
            if self.flags.stops_at_breaks {
                class.union(&only('\n'));
            }
            class.negate();
        }
        self.count_ranges(class.ranges().len())?;
        Ok(Node::Character(Arc::new(class)))
    }

    fn count_ranges(&mut self, more: usize) -> Result<()> {
        self.ranges += more;
        if self.ranges > RANGES_MAX { Err(too_complex()) } else { Ok(()) }
    }
}

fn only(character: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(character, character)])
}

fn shorthand(letter: char) -> Option<ClassUnicode> {
    let mut class = named_class(match letter.to_ascii_lowercase() {
        'd' => "digit",
        's' => "space",
        'w' => "word",
        _ => return None,
    })?;
    if letter.is_ascii_uppercase() {
        class.negate();
    }
    Some(class)
}

/// As in the locale `C.UTF-8`, where other scripts' digits are letters and a no-break space is no space.
fn named_class(name: &str) -> Option<ClassUnicode> {
    let in_rust = match name {
        "alnum" => r"[\p{Alphabetic}\d]",
        "alpha" => r"[\p{Alphabetic}\d--0-9]",
        "ascii" => r"[\x00-\x7f]",
        "blank" => r"[ \t]",
        "cntrl" => r"\p{Cc}",
        "digit" => "[0-9]",
        "graph" => r"[[^\p{Cc}\p{Cn}\s]\u00a0\u2007\u202f]",
        "lower" => r"\p{Lowercase}",
        "print" => r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]",
        "punct" => r"[[^\p{Cc}\p{Cn}\s\p{Alphabetic}\d]\u00a0\u2007\u202f]",
        "space" => r"[\s--[\u0085\u00a0\u2007\u202f]]",
        "upper" => r"\p{Uppercase}",
        "word" => r"[\p{Alphabetic}\d_]",
        "xdigit" => "[0-9A-Fa-f]",
        _ => return None,
    };
    match regex_syntax::parse(in_rust).expect("our own class is valid").into_kind() {
        HirKind::Class(Class::Unicode(class)) => Some(class),
        other => unreachable!("{in_rust} is {other:?}"),
    }
}

//! Reads the text of a JSON path.

use berth_types::{Code, Error, Result};

use super::tree::{COMPARISONS, LAST_LEVEL, Node, OPERATORS, Path, Regex, STARTS_WITH, Step};
use crate::bounds::{RegexCost, meter};
use crate::functions::text::regex::{Pattern, PatternFlags};
use crate::literals::json::quoted;
use crate::numeric::Number;

/// Operands and steps. It bounds the depth of every recursion over a path.
const PARTS_MAX: usize = 2000;
const METHODS: [&str; 7] = ["type", "size", "double", "abs", "floor", "ceiling", "keyvalue"];

pub fn parse(text: &str) -> Result<Path> {
    let mut parser = Parser { rest: text, parts: 0, filters: 0, subscripts: 0, held_bytes: 0 };
    parser.advance(0);
    if parser.rest.is_empty() {
        return Err(Code::InvalidData.error(format!("invalid input syntax for type jsonpath: \"{text}\"")));
    }
    let is_strict = !parser.word("lax") && parser.word("strict");
    let node = parser.level(0)?;
    parser.require(parser.rest.is_empty()).map(|()| Path { is_strict, node })
}

struct Parser<'a> {
    /// It never starts with a space or a comment.
    rest: &'a str,
    parts: usize,
    /// How many of each are open.
    filters: usize,
    subscripts: usize,
    /// What its numbers and regular expressions take.
    held_bytes: usize,
}

fn is_in_name(character: char) -> bool {
    !character.is_ascii_whitespace() && !"?%$.[]{}()|&!=<>@#,*:-+/\"".contains(character)
}

impl Parser<'_> {
    fn mistake(&self) -> Error {
        Code::Syntax.error(match self.rest.split_ascii_whitespace().next() {
            Some(next) => format!("syntax error at or near \"{next}\" of jsonpath input"),
            None => "syntax error at end of jsonpath input".into(),
        })
    }

    fn require(&self, holds: bool) -> Result<()> {
        if holds { Ok(()) } else { Err(self.mistake()) }
    }

    fn advance(&mut self, bytes: usize) {
        self.rest = self.rest[bytes..].trim_ascii_start();
        while let Some((_, after)) = self.rest.strip_prefix("/*").and_then(|rest| rest.split_once("*/")) {
            self.rest = after.trim_ascii_start();
        }
    }

    fn symbol(&mut self, symbol: &str) -> bool {
        self.rest.starts_with(symbol).then(|| self.advance(symbol.len())).is_some()
    }

    fn word(&mut self, word: &str) -> bool {
        let is_next = self
            .rest
            .split_at_checked(word.len())
            .is_some_and(|(next, after)| next.eq_ignore_ascii_case(word) && !after.starts_with(is_in_name));
        is_next.then(|| self.advance(word.len())).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        let is_next = if token.starts_with(is_in_name) { self.word(token) } else { self.symbol(token) };
        self.require(is_next)
    }

    fn count_part(&mut self) -> Result<()> {
        self.parts += 1;
        match self.parts > PARTS_MAX {
            true => {
                Err(Code::TooComplex.error(format!("a JSON path may have {PARTS_MAX} operands and steps")))
            }
            false => Ok(()),
        }
    }

    /// What has only the operators of this place in [`OPERATORS`], and tighter ones.
    fn level(&mut self, level: usize) -> Result<Node> {
        let Some(operators) = OPERATORS.get(level) else { return crate::with_room(|| self.signed()) };
        let mut left = self.level(level + 1)?;
        let compares = level == COMPARISONS;
        loop {
            let (operator, right) = if compares && self.word("like_regex") {
                self.require(!left.is_predicate())?;
                return Ok(Node::LikeRegex(left.into(), self.regex()?.into()));
            } else if compares && self.word("starts") {
                self.expect("with")?;
                let start = match self.variable()? {
                    Some(variable) => variable,
                    None => Node::Constant(quoted(&self.string()?)),
                };
                (STARTS_WITH, start)
            } else if compares && self.symbol("<>") {
                ("!=", self.level(level + 1)?)
            } else if let Some(operator) = operators.iter().find(|operator| self.symbol(operator)) {
                (*operator, self.level(level + 1)?)
            } else {
                return Ok(left);
            };
            let both = [left, right];
            self.require(both.iter().all(|side| side.is_predicate() == (level < COMPARISONS)))?;
            left = Node::Binary(operator, both.into());
        }
    }

    fn value(&mut self) -> Result<Node> {
        let value = self.level(COMPARISONS + 1)?;
        self.require(!value.is_predicate()).map(|()| value)
    }

    fn in_brackets(&mut self) -> Result<Node> {
        self.expect("(")?;
        let inner = self.level(0)?;
        self.expect(")").map(|()| inner)
    }

    fn predicate_in_brackets(&mut self) -> Result<Node> {
        let test = self.in_brackets()?;
        self.require(test.is_predicate()).map(|()| test)
    }

    /// After its word.
    fn exists(&mut self) -> Result<Node> {
        let value = self.in_brackets()?;
        self.require(!value.is_predicate()).map(|()| Node::Exists(value.into()))
    }

    fn signed(&mut self) -> Result<Node> {
        self.count_part()?;
        if self.word("exists") {
            return self.exists();
        }
        if self.symbol("!") {
            let test = if self.word("exists") { self.exists() } else { self.predicate_in_brackets() };
            return Ok(Node::Not(test?.into()));
        }
        let Some(sign) = ["+", "-"].into_iter().find(|sign| self.symbol(sign)) else { return self.chain() };
        match self.signed()? {
            Node::Number(number) => Ok(Node::Number(if sign == "-" { number.negated() } else { number })),
            value => self.require(!value.is_predicate()).map(|()| Node::Signed(sign, value.into())),
        }
    }

    fn chain(&mut self) -> Result<Node> {
        let (start, mut steps) = match self.primary()? {
            test if test.is_predicate() && self.word("is") => {
                return self.expect("unknown").map(|()| Node::IsUnknown(test.into()));
            }
            Node::Chain(start, steps) => (*start, steps),
            start => (start, Vec::new()),
        };
        while self.rest.starts_with(['.', '[', '?']) {
            steps.push(self.step()?);
        }
        Ok(if steps.is_empty() { start } else { Node::Chain(start.into(), steps) })
    }

    fn primary(&mut self) -> Result<Node> {
        if let Some(variable) = self.variable()? {
            return Ok(variable);
        }
        // Unlike other words, these must be in lower case.
        if let Some(word) =
            ["null", "true", "false"].into_iter().find(|it| self.rest.starts_with(it) && self.word(it))
        {
            return Ok(Node::Constant(word.into()));
        }
        let inside =
            |open: usize, node, message| if open > 0 { Ok(node) } else { Err(Code::Syntax.error(message)) };
        match self.rest.chars().next() {
            Some('(') => self.in_brackets(),
            Some('"') => Ok(Node::Constant(quoted(&self.string()?))),
            _ if self.symbol("$") => Ok(Node::Root),
            _ if self.symbol("@") => {
                inside(self.filters, Node::Current, "@ is not allowed in root expressions")
            }
            _ if self.word("last") => {
                inside(self.subscripts, Node::Last, "LAST is allowed only in array subscripts")
            }
            _ => self.number().map(Node::Number),
        }
    }

    fn variable(&mut self) -> Result<Option<Node>> {
        let name =
            self.rest.strip_prefix('$').filter(|name| name.starts_with(|it| it == '"' || is_in_name(it)));
        let Some(name) = name else { return Ok(None) };
        self.rest = name;
        Ok(Some(Node::Variable(self.name()?)))
    }

    fn number(&mut self) -> Result<Number> {
        let is_digit = |character: char| character.is_ascii_digit();
        let mut after = self.rest.trim_start_matches(is_digit);
        let has_leading_zero = self.rest.starts_with('0') && self.rest.len() - after.len() > 1;
        if let Some(fraction) = after.strip_prefix('.') {
            after = fraction.trim_start_matches(is_digit);
        }
        if let Some(exponent) = after.strip_prefix(['e', 'E']) {
            after = exponent.strip_prefix(['+', '-']).unwrap_or(exponent).trim_start_matches(is_digit);
        }
        self.require(!has_leading_zero && !after.starts_with(is_in_name))?;
        let bytes = self.rest.len() - after.len();
        let number = Number::read(&self.rest[..bytes]).ok_or_else(|| self.mistake())??;
        self.advance(bytes);
        // An exponent is written out wherever the path is shown.
        self.admit(8 * number.bytes(), 0.0).map(|()| number)
    }

    fn admit(&mut self, bytes: usize, steps: f64) -> Result<()> {
        self.held_bytes += bytes;
        meter::check().and_then(|()| meter::admit(self.held_bytes, steps)).map_err(crate::error)
    }

    fn step(&mut self) -> Result<Step> {
        self.count_part()?;
        if self.symbol("?") {
            self.filters += 1;
            let test = self.predicate_in_brackets()?;
            self.filters -= 1;
            return Ok(Step::Filter(test));
        }
        if self.symbol("[") {
            let step = if self.symbol("*") { Step::Items } else { self.subscript_list()? };
            return self.expect("]").map(|()| step);
        }
        self.expect(".")?;
        if self.symbol("**") {
            return self.descendants();
        }
        if self.symbol("*") {
            return Ok(Step::Members);
        }
        self.require(!self.rest.starts_with(|first: char| first.is_ascii_digit()))?;
        let (is_quoted, name) = (self.rest.starts_with('"'), self.name()?);
        if is_quoted || !self.symbol("(") {
            return Ok(Step::Member(name));
        }
        if name.eq_ignore_ascii_case("datetime") {
            return Err(
                Code::Unsupported.error("not supported: .datetime() in a JSON path; cast the string in SQL")
            );
        }
        let method =
            METHODS.into_iter().find(|it| it.eq_ignore_ascii_case(&name)).ok_or_else(|| self.mistake())?;
        self.expect(")").map(|()| Step::Method(method))
    }

    fn subscript_list(&mut self) -> Result<Step> {
        self.subscripts += 1;
        let mut all = Vec::new();
        while all.is_empty() || self.symbol(",") {
            all.push((self.value()?, self.word("to").then(|| self.value()).transpose()?));
        }
        self.subscripts -= 1;
        Ok(Step::Subscripts(all))
    }

    fn descendants(&mut self) -> Result<Step> {
        if !self.symbol("{") {
            return Ok(Step::Descendants(0, LAST_LEVEL));
        }
        let from = self.depth()?;
        let to = if self.word("to") { self.depth()? } else { from };
        self.expect("}").map(|()| Step::Descendants(from, to))
    }

    fn depth(&mut self) -> Result<u32> {
        if self.word("last") {
            return Ok(LAST_LEVEL);
        }
        self.require(!self.rest.starts_with('"'))?;
        self.name()?.parse().map_err(|_| self.mistake())
    }

    fn string(&mut self) -> Result<String> {
        self.require(self.rest.starts_with('"'))?;
        self.name()
    }

    /// With or without quotes.
    fn name(&mut self) -> Result<String> {
        let is_quoted = self.rest.starts_with('"');
        // An escape may be half of a surrogate pair.
        let (mut rest, mut units) = (self.rest[usize::from(is_quoted)..].chars(), Vec::new());
        while is_quoted || rest.as_str().starts_with(is_in_name) {
            let code = match rest.next().ok_or_else(|| self.mistake())? {
                '"' => break,
                '\\' => escaped(&mut rest).ok_or_else(|| self.mistake())?,
                plain => plain.into(),
            };
            match char::from_u32(code) {
                Some(character) => units.extend_from_slice(character.encode_utf16(&mut [0; 2])),
                None => units.push(u16::try_from(code).map_err(|_| self.mistake())?),
            }
        }
        self.require(is_quoted || !units.is_empty())?;
        self.advance(self.rest.len() - rest.as_str().len());
        let name = String::from_utf16(&units).ok().filter(|name| !name.contains('\0'));
        name.ok_or_else(|| Code::InvalidData.error("invalid Unicode escape in a JSON path"))
    }

    /// After `like_regex`. Its flags are XQuery's.
    fn regex(&mut self) -> Result<Regex> {
        const LETTERS: &str = "ismxq";
        let text = self.string()?;
        let written = if self.word("flag") { self.string()? } else { String::new() };
        if let Some(letter) = written.chars().find(|letter| !LETTERS.contains(*letter)) {
            return Err(Code::Syntax.error(format!("unrecognized flag character \"{letter}\" in like_regex")));
        }
        let has = |letter: char| written.contains(letter);
        if has('x') && !has('q') {
            return Err(Code::Unsupported.error("not supported: the flag x of like_regex"));
        }
        let line_breaks = [['p', 'n'], ['s', 'w']][usize::from(has('s'))][usize::from(has('m'))];
        let mut flags = PatternFlags::default();
        for letter in "iq".chars().filter(|letter| has(*letter)).chain([line_breaks]) {
            flags.set(letter)?;
        }
        let cost = RegexCost::of_regex(&text);
        self.admit(cost.compile_bytes as usize, cost.compile_steps)?;
        Ok(Regex {
            pattern: Pattern::new(&text, flags)?,
            flags: LETTERS.chars().filter(|letter| has(*letter)).collect(),
            steps_per_byte: cost.atoms as usize,
            text,
        })
    }
}

/// Reads what follows a backslash, and gives its code point.
fn escaped(rest: &mut std::str::Chars) -> Option<u32> {
    let (letter, after) = (rest.next()?, rest.as_str());
    let (digits, after) = match letter {
        'x' => after.split_at_checked(2)?,
        'u' if after.starts_with('{') => {
            after[1..].split_once('}').filter(|(digits, _)| digits.len() <= 6)?
        }
        'u' => after.split_at_checked(4)?,
        // These stand for the codes from 8 on.
        _ => return Some("btnvfr".find(letter).map_or(letter.into(), |place| 8 + place as u32)),
    };
    *rest = after.chars();
    u32::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))
}

//! A parsed JSON path, and the text that PostgreSQL shows for it.

use std::fmt;

use crate::functions::text::regex::Pattern;
use crate::literals::json::quoted;
use crate::numeric::Number;

/// `last`, as a level of `.**`.
pub const LAST_LEVEL: u32 = u32::MAX;

/// From the loosest to the tightest.
pub const OPERATORS: [&[&str]; 5] =
    [&["||"], &["&&"], &["==", "!=", "<=", ">=", "<", ">", STARTS_WITH], &["+", "-"], &["*", "/", "%"]];
pub const STARTS_WITH: &str = "starts with";
/// Their place in [`OPERATORS`]. Those before them take predicates, and those after them give numbers.
pub const COMPARISONS: usize = 2;

pub struct Path {
    pub is_strict: bool,
    pub node: Node,
}

pub enum Node {
    Root,
    Current,
    Last,
    Variable(String),
    Number(Number),
    /// Any other constant, as JSON.
    Constant(String),
    /// With at least one step. It starts at no chain.
    Chain(Box<Node>, Vec<Step>),
    Signed(&'static str, Box<Node>),
    Binary(&'static str, Box<[Node; 2]>),
    Not(Box<Node>),
    IsUnknown(Box<Node>),
    Exists(Box<Node>),
    LikeRegex(Box<Node>, Box<Regex>),
}

pub struct Regex {
    pub text: String,
    pub flags: String,
    pub pattern: Pattern,
    pub steps_per_byte: usize,
}

pub enum Step {
    Member(String),
    Members,
    /// Each is a position, or a range of them.
    Subscripts(Vec<(Node, Option<Node>)>),
    Items,
    /// From one level to another.
    Descendants(u32, u32),
    Filter(Node),
    Method(&'static str),
}

impl Node {
    pub fn is_predicate(&self) -> bool {
        self.precedence() <= COMPARISONS
            || matches!(self, Node::Not(_) | Node::IsUnknown(_) | Node::Exists(_) | Node::LikeRegex(..))
    }

    fn precedence(&self) -> usize {
        match self {
            Node::Binary(operator, _) => {
                OPERATORS.iter().take_while(|level| !level.contains(operator)).count()
            }
            Node::Signed(..) => OPERATORS.len(),
            _ => OPERATORS.len() + 1,
        }
    }

    fn text(&self, has_brackets: bool) -> String {
        let bracketed = |text: String| if has_brackets { format!("({text})") } else { text };
        let operand = |node: &Node| node.text(node.precedence() <= self.precedence());
        crate::with_room(|| match self {
            Node::Root => "$".into(),
            Node::Current => "@".into(),
            Node::Last => "last".into(),
            Node::Variable(name) => format!("${}", quoted(name)),
            Node::Number(number) => number.to_string(),
            Node::Constant(text) => text.clone(),
            Node::Chain(start, steps) => {
                let start = match start.is_predicate() || matches!(**start, Node::Number(_)) {
                    true => format!("({})", start.text(false)),
                    false => start.text(true),
                };
                steps.iter().fold(start, |text, step| text + &step.text())
            }
            Node::Signed(sign, value) => bracketed(format!("{sign}{}", operand(value))),
            Node::Binary(operator, both) => {
                bracketed(format!("{} {operator} {}", operand(&both[0]), operand(&both[1])))
            }
            Node::Not(test) => format!("!({})", test.text(false)),
            Node::IsUnknown(test) => format!("({}) is unknown", test.text(false)),
            Node::Exists(value) => format!("exists ({})", value.text(false)),
            Node::LikeRegex(value, regex) => {
                let flags =
                    if regex.flags.is_empty() { String::new() } else { format!(" flag \"{}\"", regex.flags) };
                bracketed(format!("{} like_regex {}{flags}", operand(value), quoted(&regex.text)))
            }
        })
    }
}

impl Step {
    fn text(&self) -> String {
        let level = |level: &u32| if *level == LAST_LEVEL { "last".into() } else { level.to_string() };
        match self {
            Step::Member(key) => format!(".{}", quoted(key)),
            Step::Members => ".*".into(),
            Step::Subscripts(all) => {
                let each = all.iter().map(|(from, to)| {
                    Vec::from_iter([from].into_iter().chain(to).map(|end| end.text(false))).join(" to ")
                });
                format!("[{}]", Vec::from_iter(each).join(","))
            }
            Step::Items => "[*]".into(),
            Step::Descendants(0, LAST_LEVEL) => ".**".into(),
            Step::Descendants(from, to) if from == to => format!(".**{{{}}}", level(from)),
            Step::Descendants(from, to) => format!(".**{{{} to {}}}", level(from), level(to)),
            Step::Filter(test) => format!("?({})", test.text(false)),
            Step::Method(name) => format!(".{name}()"),
        }
    }
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}{}", if self.is_strict { "strict " } else { "" }, self.node.text(true))
    }
}

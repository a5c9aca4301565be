//! Finds the SQLSTATE of an error from its message, for the errors that DataFusion and Arrow tell apart in no other
//! way. Our own code raises errors with their codes, and never comes here.

use berth_types::{Code, Error};

use crate::reference::{category, is_operator, missing_overload};

/// What the binder and the analyser say of a statement that PostgreSQL would refuse too. The first phrase found
/// decides.
const MISTAKES: &[(&str, Code)] = &[
    // These are valid, though they are worded as mistakes.
    ("WITH query name", Code::Unsupported),
    ("names given as column alias", Code::Unsupported),
    ("HAVING clause references", Code::Unsupported),
    ("Argument outer_ref", Code::Unsupported),
    ("must appear in the GROUP BY clause", Code::Grouping),
    ("Aggregate function calls cannot", Code::Grouping),
    ("Aggregate functions are not allowed", Code::Grouping),
    ("is not in grouping columns", Code::Grouping),
    ("Too many columns", Code::Syntax),
    ("Inconsistent data length", Code::Syntax),
    ("Column count doesn't match", Code::Syntax),
    ("Cannot create filter with non-boolean", Code::DatatypeMismatch),
    ("Failed to coerce then", Code::DatatypeMismatch),
    ("Failed to coerce case", Code::DatatypeMismatch),
    ("Incompatible inputs for Union", Code::DatatypeMismatch),
    ("Inconsistent data type across values", Code::DatatypeMismatch),
    ("requires a boolean expression", Code::DatatypeMismatch),
    ("logical boolean operation", Code::DatatypeMismatch),
    ("no valid cast exists", Code::DatatypeMismatch),
    ("Cannot automatically convert", Code::DatatypeMismatch),
    ("Cannot access field", Code::DatatypeMismatch),
    ("Can not find compatible types", Code::UndefinedFunction),
    ("in BETWEEN expression", Code::UndefinedFunction),
    ("in LIKE expression", Code::UndefinedFunction),
    ("Unary operator", Code::UndefinedFunction),
    ("can only be applied to array", Code::UndefinedFunction),
    ("does not support zero arguments", Code::UndefinedFunction),
    ("expected zero argument", Code::UndefinedFunction),
    ("is not defined", Code::UndefinedObject),
    ("Cannot find column with position", Code::InvalidStatement),
    ("For SELECT DISTINCT", Code::InvalidStatement),
    ("Invalid window frame", Code::InvalidStatement),
    ("Nth value indices are 1 based", Code::InvalidStatement),
    ("must be >=", Code::InvalidStatement),
    ("must match initial ORDER BY", Code::InvalidStatement),
    ("Order by ", Code::InvalidStatement),
    ("placeholder", Code::InvalidStatement),
    ("requires exactly one ORDER BY", Code::InvalidStatement),
    ("is defined multiple times", Code::InvalidStatement),
];

/// What is said of a value.
const VALUES: &[(&str, Code)] = &[
    ("more than one row", Code::Cardinality),
    ("negative count not allowed", Code::InvalidSubstring),
    ("invalid Unicode scalar value", Code::ProgramLimit),
    ("ivide by zero", Code::DivisionByZero),
    ("ivision by zero", Code::DivisionByZero),
    ("square root of a negative", Code::InvalidPower),
    ("zero raised to a negative", Code::InvalidPower),
    ("Overflow happened on FACTORIAL", Code::Unsupported),
    ("but finds NULL", Code::Unsupported),
    ("verflow", Code::OutOfRange),
    ("out of range", Code::OutOfRange),
    ("too large to store", Code::OutOfRange),
    ("too small to store", Code::OutOfRange),
    ("Can't cast value", Code::OutOfRange),
    ("declared as non-nullable", Code::Internal),
];

/// What is said of something that DataFusion cannot do.
const LACKS: &[&str] = &[
    "constant string",
    "non-null scalar",
    "not supported",
    "nsupported",
    "not implemented",
    "not yet",
    "not support ",
    "only support",
    " literal for",
];

/// An error in the types or the form of a statement, if the words show which.
pub fn of_statement(text: &str) -> Option<Error> {
    of_untyped_constant(text)
        .or_else(|| of_empty_frame(text))
        .or_else(|| of_call(text))
        .or_else(|| first_of(MISTAKES, text).map(|code| code.error(text)))
        .or_else(|| of_operator(text))
}

pub fn of_value(text: &str) -> Error {
    match first_of(VALUES, text) {
        Some(code) => code.error(text),
        None if says_unsupported(text) => Code::Unsupported.error(text),
        None => Code::InvalidData.error(text),
    }
}

pub fn says_unsupported(text: &str) -> bool {
    LACKS.iter().any(|phrase| says(text, phrase))
}

fn first_of(phrases: &[(&str, Code)], text: &str) -> Option<Code> {
    phrases.iter().find(|(phrase, _)| says(text, phrase)).map(|(_, code)| *code)
}

/// A value that a message quotes, such as `'overflow'`, has no say in its code.
fn says(text: &str, phrase: &str) -> bool {
    match (text.find(" '"), text.rfind('\'')) {
        (Some(open), Some(close)) if open + 1 < close => {
            text[..open].contains(phrase) || text[close..].contains(phrase)
        }
        _ => text.contains(phrase),
    }
}

/// A quoted constant fits any type, so it is not at fault where DataFusion finds no common one.
fn of_untyped_constant(text: &str) -> Option<Error> {
    const PLACES: [&str; 6] = [
        "Incompatible inputs for Union",
        "across values list",
        "Failed to coerce then",
        "'make_array(",
        "'greatest(",
        "'least(",
    ];
    let has_constant = text.split(|letter: char| !letter.is_ascii_alphanumeric()).any(|word| word == "Utf8");
    (has_constant && PLACES.iter().any(|place| text.contains(place))).then(|| {
        Code::Unsupported.error("not supported: a quoted constant beside values of this type; cast it")
    })
}

/// `start bound (2 FOLLOWING) cannot be larger than end bound (1 FOLLOWING)`
fn of_empty_frame(text: &str) -> Option<Error> {
    let (start, end) = text.split_once(") cannot be larger than end bound (")?;
    let is_valid = ["PRECEDING", "FOLLOWING"].iter().any(|side| start.ends_with(side) && end.contains(side));
    is_valid.then(|| Code::Unsupported.error("not supported: a window frame that ends before it starts"))
}

/// `... and argument types 'avg(Interval(MonthDayNano))'. ...`
fn of_call(text: &str) -> Option<Error> {
    let (_, call) = text.split_once("No function matches the given name and argument types '")?;
    let (name, arguments) = call.split_once(")'")?.0.split_once('(')?;
    let arguments = without_brackets(arguments);
    let arguments: Vec<&str> = arguments.split(", ").filter(|argument| !argument.is_empty()).collect();
    // Our own functions for ordered-set aggregates take the values, their direction and the fraction.
    Some(match (name.strip_prefix("array_"), &arguments[..]) {
        (Some(name @ ("percentile_cont" | "percentile_disc")), [_, _, fraction]) => {
            missing_overload(name, &[fraction, "Null"])
        }
        _ => missing_overload(name, &arguments),
    })
}

/// `Cannot coerce arithmetic expression Time64(ns) * Int64 to valid types`
fn of_operator(text: &str) -> Option<Error> {
    let text = without_brackets(text);
    let words: Vec<&str> = text.split([' ', ':']).collect();
    words.windows(3).find_map(|words| {
        let [left, operator, right] = [words[0], if words[1] == "!=" { "<>" } else { words[1] }, words[2]];
        let is_typed = category(left).and(category(right)).is_some();
        (is_typed && !operator.is_empty() && is_operator(operator))
            .then(|| missing_overload(operator, &[left, right]))
    })
}

/// Leaves out what is in them too.
fn without_brackets(text: &str) -> String {
    let mut open = 0usize;
    let is_outside = |letter: &char| {
        open += usize::from(*letter == '(');
        let is_outside = open == 0;
        open = open.saturating_sub(usize::from(*letter == ')'));
        is_outside
    };
    text.chars().filter(is_outside).collect()
}

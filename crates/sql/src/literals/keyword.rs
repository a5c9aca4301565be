//! The words in a date or a time that are not a zone's name.

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

#[derive(Clone, Copy, PartialEq)]
pub enum Keyword {
    Month(i64),
    Weekday,
    Afternoon(bool),
    BeforeChrist(bool),
    /// The `T` of ISO 8601.
    TimeFollows,
    JulianDayFollows,
    /// `allballs`
    MidnightInUtc,
    Filler,
    Unsupported(&'static str),
}

pub fn keyword(word: &str) -> Option<Keyword> {
    let is_short_for = |name: &&str| *name == word || name[..3] == *word;
    Some(match word {
        "sept" => Keyword::Month(9),
        "tues" | "weds" | "thur" | "thurs" => Keyword::Weekday,
        "am" | "pm" => Keyword::Afternoon(word == "pm"),
        "ad" | "bc" => Keyword::BeforeChrist(word == "bc"),
        "t" => Keyword::TimeFollows,
        "j" | "jd" | "julian" => Keyword::JulianDayFollows,
        "allballs" => Keyword::MidnightInUtc,
        "at" | "on" => Keyword::Filler,
        "infinity" => Keyword::Unsupported("infinite dates and times"),
        "now" | "today" | "tomorrow" | "yesterday" | "epoch" => {
            Keyword::Unsupported("a word such as 'today' that is not a whole constant")
        }
        "y" | "m" | "d" | "h" | "mm" | "s" | "dst" => Keyword::Unsupported("labelled fields"),
        _ if WEEKDAYS.iter().any(is_short_for) => Keyword::Weekday,
        _ => Keyword::Month(MONTHS.iter().position(is_short_for)? as i64 + 1),
    })
}

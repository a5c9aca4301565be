//! What a type's declaration says of the values that are written to a column. In an array it is about the items.
//!
//! Invariant: every stored value has been fitted to its column's modifier, so fitting it again changes nothing.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Modifier {
    /// At most so many characters.
    Varchar(u32),
    /// The same, and spaces at the end mean nothing. They are not stored.
    Char(u32),
    /// A timestamp, a time or an interval is rounded to so many places of a second, which are fewer than six.
    Places(u32),
    /// A decimal of this scale refuses a value with more places. Nobody declared the scale: the column stands in for a
    /// plain numeric, or an earlier build's query computed in it.
    Unrounded(u32),
    /// Those of a `NUMERIC(p,s)` that no decimal of 38 digits can stand for, and that is stored as text.
    Digits { precision: u16, scale: i16 },
    /// A `bpchar` of no length. Spaces at the end are stored, and mean nothing.
    Bpchar,
}

impl Modifier {
    /// A `varchar` without a length, which unlike `text` loses its last spaces beside a `char`. No text is so long, and
    /// PostgreSQL's `typmod`, which is four more, comes to its -1 for none. So earlier builds read it rightly.
    pub const ANY_VARCHAR: Modifier = Modifier::Varchar((-5i32).cast_unsigned());

    /// Whether there is a value that it refuses or changes.
    pub fn limits(&self) -> bool {
        ![Modifier::ANY_VARCHAR, Modifier::Bpchar].contains(self)
    }

    /// Whether some value that fits `earlier` would be refused or changed by `later`.
    pub fn narrows(earlier: Option<Modifier>, later: Option<Modifier>) -> bool {
        later
            .filter(Modifier::limits)
            .is_some_and(|later| !earlier.is_some_and(|earlier| later.holds(earlier)))
    }

    fn holds(self, earlier: Modifier) -> bool {
        use Modifier::{Char, Digits, Places, Varchar};
        match (earlier, self) {
            (Varchar(less) | Char(less), Varchar(more)) | (Char(less), Char(more)) => less <= more,
            (Digits { precision, scale }, Digits { precision: more, scale: same }) => {
                precision <= more && scale == same
            }
            (Places(less), Places(more)) => less <= more,
            _ => earlier == self,
        }
    }
}

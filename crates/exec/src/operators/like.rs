//! LIKE for patterns that are only words and `%` signs, where Arrow would compile a regex for every batch.

use berth_types::{TextTest, Word, same_bytes};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{LikeExpr, Literal, NotExpr};
use memchr::memmem::Finder;

use super::Expr;

pub(super) struct Words {
    first: Vec<u8>,
    between: Vec<Finder<'static>>,
    last: Vec<u8>,
    pub ignores_case: bool,
    is_negated: bool,
}

impl Words {
    /// Also gives the text that `test` matches. ILIKE is a call of `texticlike`.
    pub fn of(test: &Expr) -> Option<(&Expr, Words)> {
        let negation = test.downcast_ref::<NotExpr>().map(NotExpr::arg);
        let call = negation.unwrap_or(test).downcast_ref::<ScalarFunctionExpr>();
        let (text, pattern, ignores_case, is_negated) = match call.map(|call| (call.name(), call.args())) {
            Some(("texticlike", [text, pattern])) => (text, pattern, true, negation.is_some()),
            _ => {
                let like = test.downcast_ref::<LikeExpr>()?;
                (like.expr(), like.pattern(), like.case_insensitive(), like.negated())
            }
        };
        let pattern = pattern.downcast_ref::<Literal>()?.value().try_as_str()??;
        if pattern.contains(['_', '\\']) || ignores_case && !pattern.is_ascii() {
            return None;
        }
        let pattern = if ignores_case { &pattern.to_ascii_lowercase() } else { pattern };
        let [first, between @ .., last] = &pattern.split('%').collect::<Vec<_>>()[..] else { return None };
        let between = between.iter().map(|word| Finder::new(word).into_owned()).collect();
        let [first, last] = [first, last].map(|word| word.as_bytes().to_vec());
        Some((text, Words { first, between, last, ignores_case, is_negated }))
    }

    /// Words that are true of a text if these are of it in some case.
    pub fn in_any_case(self) -> Option<Words> {
        let lowered = |word: &[u8]| (word.is_ascii() && !self.is_negated).then(|| word.to_ascii_lowercase());
        let between =
            self.between.iter().map(|word| Some(Finder::new(&lowered(word.needle())?).into_owned()));
        let (first, between, last) =
            (lowered(&self.first)?, between.collect::<Option<_>>()?, lowered(&self.last)?);
        Some(Words { first, between, last, ignores_case: true, is_negated: false })
    }

    /// It also passes the texts of which [`Words::is_true_of`] cannot tell.
    pub fn into_test(self) -> TextTest {
        let longest = self.between.iter().max_by_key(|word| word.needle().len()).filter(|_| !self.is_negated);
        let word = longest.map(|finder| Word { finder: finder.clone(), ignores_case: self.ignores_case });
        TextTest::new(move |text| self.is_true_of(text) != Some(false)).with_word(word)
    }

    /// Whether Arrow has no quick way of its own.
    pub fn would_need_regex(&self) -> bool {
        let ends = [&self.first, &self.last].into_iter().filter(|word| !word.is_empty());
        self.ignores_case || ends.count() + self.between.len() > 1
    }

    /// `None` if that depends on the case of letters beyond ASCII.
    pub fn is_true_of(&self, text: &[u8]) -> Option<bool> {
        let are_found = match self.ignores_case {
            false => self.are_in(text),
            true if text.is_ascii() => self.are_in(&text.to_ascii_lowercase()),
            true => return None,
        };
        Some(are_found != self.is_negated)
    }

    fn are_in(&self, text: &[u8]) -> bool {
        let Some((start, rest)) = text.split_at_checked(self.first.len()) else { return false };
        let Some(middle) = rest.len().checked_sub(self.last.len()) else { return false };
        let after = |rest: &'_ [u8], word: &Finder| word.find(rest).map(|at| at + word.needle().len());
        same_bytes(start, &self.first)
            && same_bytes(&rest[middle..], &self.last)
            && self
                .between
                .iter()
                .try_fold(0, |at, word| Some(at + after(&rest[at..middle], word)?))
                .is_some()
    }
}

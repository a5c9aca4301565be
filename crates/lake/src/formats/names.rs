//! Which column a name in a file, a folder or an option means. Case and spacing count only where they must.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use unicode_normalization::UnicodeNormalization;

use super::COLUMNS_MAX;

/// What two names that are *akin* differ in. The closest come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kinship {
    Nothing,
    Padding,
    Case,
    Spacing,
}

type Form = fn(&str) -> Cow<'_, str>;

/// Two names are akin if one of these makes them equal.
const FORMS: [(Form, Kinship); 5] = [
    (|name| name.into(), Kinship::Nothing),
    (|name| name.trim().into(), Kinship::Padding),
    (|name| folded(name).into(), Kinship::Case),
    (|name| joined(name, "_").into(), Kinship::Spacing),
    (|name| joined(name, "").into(), Kinship::Spacing),
];

/// Those of some columns.
#[derive(Clone, Default)]
pub struct Names {
    names: Vec<String>,
    by_form: [HashMap<String, Vec<usize>>; FORMS.len()],
    /// Columns that are not wanted. A name that is closer to one of them has no column here.
    others: Vec<String>,
}

impl<S: AsRef<str>> FromIterator<S> for Names {
    fn from_iter<I: IntoIterator<Item = S>>(names: I) -> Names {
        let mut all = Names::default();
        names.into_iter().for_each(|name| all.push(name.as_ref()));
        all
    }
}

impl std::ops::Deref for Names {
    type Target = [String];

    fn deref(&self) -> &[String] {
        &self.names
    }
}

impl Names {
    /// Names that no other spacing means. So are those that files give, since only a table can say that two are one.
    pub fn minding_spacing(names: impl IntoIterator<Item = impl AsRef<str>>) -> Names {
        let mut all = Names::from_iter(names);
        (0..all.len()).for_each(|at| all.mind_spacing(at));
        all
    }

    pub fn mind_spacing(&mut self, at: usize) {
        for ((form, _), positions) in
            FORMS.iter().zip(&mut self.by_form).filter(|it| it.0.1 == Kinship::Spacing)
        {
            positions.entry(form(&self.names[at]).into_owned()).or_default().retain(|it| *it != at);
        }
    }

    pub fn beside(self, others: &BTreeSet<String>) -> Names {
        Names { others: others.iter().filter(|it| self.closest(it).is_some()).cloned().collect(), ..self }
    }

    fn push(&mut self, name: &str) {
        for ((form, _), positions) in FORMS.iter().zip(&mut self.by_form) {
            positions.entry(form(name).into_owned()).or_default().push(self.names.len());
        }
        self.names.push(name.to_owned());
    }

    /// For each of the names that stand together in a file or a line, its column. A column goes to the closest.
    pub fn matched(&self, names: &[impl AsRef<str>]) -> Vec<Option<usize>> {
        let (mut found, mut is_taken) = (vec![None; names.len()], vec![false; self.len()]);
        for (rank, ((form, _), positions)) in
            FORMS.iter().zip(&self.by_form).enumerate().filter(|_| !self.is_empty())
        {
            for (found, name) in found.iter_mut().zip(names).filter(|(found, _)| found.is_none()) {
                let is_closer =
                    |other: &String| FORMS[..rank].iter().any(|(form, _)| form(other) == form(name.as_ref()));
                if self.others.iter().any(is_closer) {
                    continue;
                }
                let mut akin = positions.get(&*form(name.as_ref())).into_iter().flatten().copied();
                *found = akin.find(|at| !std::mem::replace(&mut is_taken[*at], true));
            }
        }
        found
    }

    /// The same, but it fails if two of them have the same claim to a column, or one of them to two columns.
    pub fn matched_once(&self, names: &[impl AsRef<str>]) -> Result<Vec<Option<usize>>> {
        let found = self.matched(names);
        for (_, name) in found.iter().zip(names).filter(|(found, _)| found.is_none()) {
            if let Some(column) = self.closest(name.as_ref())
                && names.iter().all(|name| name.as_ref() != column)
            {
                bail!("it has {column} in two spellings");
            }
        }
        self.check_no_tie(names, &found)?;
        Ok(found)
    }

    pub fn check_one_column_each(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.check_no_tie(names, &self.matched(names))
    }

    fn check_no_tie(&self, names: &[impl AsRef<str>], found: &[Option<usize>]) -> Result<()> {
        for (at, name) in found.iter().zip(names).filter_map(|(at, name)| Some(((*at)?, name.as_ref()))) {
            let mut akin =
                FORMS.iter().zip(&self.by_form).filter_map(|((form, _), all)| all.get(&*form(name)));
            let as_close = akin.find(|columns| columns.contains(&at));
            if let Some(other) =
                as_close.into_iter().flatten().find(|it| **it != at && !found.contains(&Some(**it)))
            {
                bail!("{name} may be the column {} or {}: spell it as one of them", self[at], self[*other]);
            }
        }
        Ok(())
    }

    /// Pairs of them that differ only in their spacing.
    pub fn spaced_otherwise(&self) -> BTreeSet<(&String, &String)> {
        let [.., loosest] = &self.by_form;
        let pairs = loosest.values().flat_map(|akin| akin.windows(2)).map(|it| (&self[it[0]], &self[it[1]]));
        pairs.filter(|(one, other)| kinship(one, other) == Some(Kinship::Spacing)).collect()
    }

    pub fn closest(&self, name: &str) -> Option<&String> {
        self.matched(&[name])[0].map(|at| &self.names[at])
    }
}

/// The names that files give, each with what is known of its values. Those that differ only in case are one column,
/// unless two of them stand together somewhere. So it does not matter which come first.
pub struct Spellings<T> {
    all: Vec<(String, T)>,
    positions: HashMap<String, usize>,
    /// For each, the position of the first that differs from it only in case.
    firsts: Vec<usize>,
    by_folded: HashMap<String, usize>,
    /// Those firsts of which two spellings stand together.
    parted: HashSet<usize>,
}

impl<T> Default for Spellings<T> {
    fn default() -> Self {
        let (all, positions, firsts, by_folded, parted) = Default::default();
        Spellings { all, positions, firsts, by_folded, parted }
    }
}

impl<T: Default> Spellings<T> {
    /// Of `names` that stand together in a file or a line. `see` is given the position of each, and what is known of it.
    pub fn add(&mut self, names: &[impl AsRef<str>], mut see: impl FnMut(usize, &mut T)) -> Result<()> {
        let mut firsts = Vec::with_capacity(names.len());
        for (position, name) in names.iter().map(AsRef::as_ref).enumerate() {
            let at = self.positions.get(name).copied().unwrap_or(self.all.len());
            if at == self.all.len() {
                ensure!(at < COLUMNS_MAX, "there are over {COLUMNS_MAX} different keys or columns");
                self.positions.insert(name.to_owned(), at);
                self.firsts.push(*self.by_folded.entry(folded(name)).or_insert(at));
                self.all.push((name.to_owned(), T::default()));
            }
            see(position, &mut self.all[at].1);
            firsts.push(self.firsts[at]);
        }
        firsts.sort_unstable();
        self.parted.extend(firsts.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
        Ok(())
    }

    /// Adds those of another file.
    pub fn extend<O>(&mut self, other: &Spellings<O>, mut see: impl FnMut(&O, &mut T)) -> Result<()> {
        for (at, (name, own)) in other.all.iter().enumerate() {
            self.add(&[name], |_, known| see(own, known))?;
            self.parted.extend(other.parted.contains(&at).then(|| self.firsts[self.positions[name]]));
        }
        Ok(())
    }

    pub fn all(&self) -> &[(String, T)] {
        &self.all
    }

    /// Each by its first spelling, with what is known of all its spellings.
    pub fn into_columns(self) -> Vec<(String, Vec<T>)> {
        let mut columns = BTreeMap::new();
        for (at, ((name, known), first)) in self.all.into_iter().zip(self.firsts).enumerate() {
            let column = if self.parted.contains(&first) { at } else { first };
            columns.entry(column).or_insert((name, Vec::new())).1.push(known);
        }
        columns.into_values().collect()
    }
}

/// None if they are not akin.
pub fn kinship(one: &str, other: &str) -> Option<Kinship> {
    FORMS.iter().find(|(form, _)| form(one) == form(other)).map(|(_, kinship)| *kinship)
}

pub fn check_distinct(names: &[impl AsRef<str>]) -> Result<()> {
    let mut seen = HashSet::new();
    match names.iter().map(AsRef::as_ref).find(|name| !seen.insert(*name)) {
        Some(name) => bail!("two columns have one name, {name}"),
        None => Ok(()),
    }
}

/// In lower case. Upper case has only one sigma.
fn folded(name: &str) -> String {
    match name.trim() {
        name if name.is_ascii() => name.to_ascii_lowercase(),
        name => name.to_lowercase().replace('ς', "σ").nfc().collect(),
    }
}

/// `Port Code` is `port_code`, and `STRASSE` is `straße`. But `_id` is not `id`, `A-` is not `A`, and `q1_1` is not `q11`.
fn joined(name: &str, gap: &str) -> String {
    let name = folded(&name.to_uppercase());
    if !name.starts_with(char::is_alphabetic) || name.ends_with('-') {
        return name;
    }
    let mut words = name.split(|it: char| it.is_whitespace() || "_-".contains(it));
    let first = words.next().unwrap_or_default().to_owned();
    words.fold(first, |all, word| {
        let parts_numbers = all.ends_with(char::is_numeric) && word.starts_with(char::is_numeric);
        all + if parts_numbers { "_" } else { gap } + word
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matched(columns: &str, names: &str) -> String {
        let columns = Names::from_iter(columns.split('|'));
        let found = columns.matched(&Vec::from_iter(names.split('|')));
        Vec::from_iter(found.iter().map(|at| at.map_or("-", |at| &columns[at]))).join("|")
    }

    #[test]
    fn a_column_goes_to_the_closest_name() {
        assert_eq!(matched("beløp|straße|é", "BELØP|STRASSE|E\u{301}"), "beløp|straße|é");
        assert_eq!(matched("a|A|b", "A|a|B|b"), "A|a|-|b");
        assert_eq!(matched("portcode|port_code", "Port Code|portCode"), "port_code|portcode");
        assert_eq!(matched("port_code|portcode", "Port Code|PORT_CODE"), "portcode|port_code");
        assert_eq!(matched("_id|q11|n|a", "id|q1_1|-n|A-"), "-|-|-|-");
    }

    #[test]
    fn equal_claims_are_refused() {
        assert!(Names::from_iter(["ab", "AB"]).matched_once(&["Ab"]).is_err());
        assert!(Names::from_iter(["ab"]).matched_once(&["Ab", "AB"]).is_err());
    }
}

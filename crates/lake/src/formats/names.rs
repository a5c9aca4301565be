//! Which column a name in a file, a folder or an option means. Case and spacing count only where they must.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use unicode_normalization::UnicodeNormalization;

/// Two names are akin if one of these makes them equal, and the closer the earlier it is.
const FORMS: [fn(&str) -> Cow<'_, str>; 4] =
    [|name| name.into(), |name| name.trim().into(), |name| folded(name).into(), |name| joined(name).into()];

/// Those of some columns.
#[derive(Clone, Default)]
pub struct Names {
    names: Vec<String>,
    by_form: [HashMap<String, Vec<usize>>; FORMS.len()],
}

impl<S: AsRef<str>> FromIterator<S> for Names {
    fn from_iter<I: IntoIterator<Item = S>>(names: I) -> Names {
        let mut all = Names::default();
        names.into_iter().for_each(|name| _ = all.push(name.as_ref()));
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
    /// Returns its position.
    pub fn push(&mut self, name: &str) -> usize {
        for (form, positions) in FORMS.iter().zip(&mut self.by_form) {
            positions.entry(form(name).into_owned()).or_default().push(self.names.len());
        }
        self.names.push(name.to_owned());
        self.names.len() - 1
    }

    /// For each of the names that stand together in a file or a line, its column. A column goes to the closest.
    pub fn matched(&self, names: &[impl AsRef<str>]) -> Vec<Option<usize>> {
        let (mut found, mut is_taken) = (vec![None; names.len()], vec![false; self.len()]);
        for (form, positions) in FORMS.iter().zip(&self.by_form).filter(|_| !self.is_empty()) {
            for (found, name) in found.iter_mut().zip(names).filter(|(found, _)| found.is_none()) {
                let mut akin = positions.get(&*form(name.as_ref())).into_iter().flatten().copied();
                *found = akin.find(|at| !std::mem::replace(&mut is_taken[*at], true));
            }
        }
        found
    }

    /// The same, but it fails if two of them have the same claim to a column.
    pub fn matched_once(&self, names: &[impl AsRef<str>]) -> Result<Vec<Option<usize>>> {
        let found = self.matched(names);
        for (_, name) in found.iter().zip(names).filter(|(found, _)| found.is_none()) {
            if let Some(column) = self.closest(name.as_ref())
                && names.iter().all(|name| name.as_ref() != column)
            {
                bail!("it has {column} in two spellings");
            }
        }
        Ok(found)
    }

    pub fn closest(&self, name: &str) -> Option<&String> {
        self.matched(&[name])[0].map(|at| &self.names[at])
    }
}

pub fn check_distinct(names: &[impl AsRef<str>]) -> Result<()> {
    let mut seen = HashSet::new();
    match names.iter().map(AsRef::as_ref).find(|name| !seen.insert(*name)) {
        Some(name) => bail!("two columns have one name, {name}"),
        None => Ok(()),
    }
}

/// Through upper case, in which `ß` is `SS`.
fn folded(name: &str) -> String {
    match name.trim() {
        name if name.is_ascii() => name.to_ascii_lowercase(),
        name => name.to_uppercase().chars().flat_map(char::to_lowercase).nfc().collect(),
    }
}

/// `Port Code` is `port_code`. But `_id` is not `id`, and `q1_1` is not `q11`.
fn joined(name: &str) -> String {
    let name = folded(name);
    if !name.starts_with(char::is_alphabetic) {
        return name;
    }
    name.split(|it: char| it.is_whitespace() || "_-".contains(it)).fold(String::new(), |all, word| {
        let parts_numbers = all.ends_with(char::is_numeric) && word.starts_with(char::is_numeric);
        all + if parts_numbers { "_" } else { "" } + word
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_goes_to_the_closest_name() {
        for (columns, names, expected) in [
            ("beløp|straße|é", "BELØP|STRASSE|E\u{301}", "beløp|straße|é"),
            ("a|A", "A|a", "A|a"),
            ("a", "A|a", "-|a"),
            ("port_code|portcode", "Port Code|PORT_CODE", "portcode|port_code"),
            ("_id|q11|n", "id|q1_1|-n", "-|-|-"),
        ] {
            let columns = Names::from_iter(columns.split('|'));
            let found = columns.matched(&Vec::from_iter(names.split('|')));
            assert_eq!(
                Vec::from_iter(found.iter().map(|at| at.map_or("-", |at| &columns[at]))).join("|"),
                expected
            );
        }
        assert!(Names::from_iter(["ab"]).matched_once(&["Ab", "AB"]).is_err());
    }
}

//! What the start of one file of CSV shows that bears on the others.

use anyhow::Result;

use super::Subject;
use crate::formats::BadRow;
use crate::formats::csv::Layout;
use crate::formats::folders;
use crate::formats::spelling::{Class, DecimalMark, is_presumed_fraction, mark_shown};
use crate::looking::Looked;
use crate::scan::check_text;

#[derive(Default)]
pub struct Evidence {
    pub fields: Fields,
    /// None if it has no rows.
    pub delimiter: Option<u8>,
    /// That of its first number that has only one reading.
    pub mark: Option<DecimalMark>,
    /// Before any such number, it has one that it would take for a fraction by itself, as `1.234`.
    pub presumes: bool,
    /// Its first rows give no reason to doubt `1.234`, and a mark may come in what was not read.
    pub is_undecided: bool,
    /// About how much was read.
    pub bytes: usize,
    pub notices: Vec<String>,
}

/// Beside the table's columns.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Fields {
    #[default]
    InOrder,
    InAnotherOrder,
    ByPosition,
}

impl Evidence {
    /// In about its first `bytes_max`.
    pub fn of(looked: &Looked, subject: &Subject, bytes_max: usize) -> Result<Evidence> {
        let Subject { names, options, key, is_query, .. } = subject;
        check_text(&looked.file)?;
        let mut layout = Layout::of(looked, options, (!is_query).then_some(names))?;
        let folders = folders::by_column(folders::values(&looked.file.file().address), names, options);
        let is_of_folder = |at| folders.contains_key(&at);
        let columns = match key {
            _ if layout.names.is_some() || *is_query => names.matched(&layout.names_or_numbers()),
            Some(key) => names.matched(key),
            None => layout.go_by_position(names.len(), is_of_folder).into_iter().map(Some).collect(),
        };
        let mut evidence = Evidence {
            fields: match &layout.names {
                None if layout.has_rows() => Fields::ByPosition,
                Some(_) if !layout.is_in_order(names, is_of_folder) => Fields::InAnotherOrder,
                _ => Fields::InOrder,
            },
            delimiter: layout.has_rows().then_some(layout.dialect.delimiter),
            notices: layout.notices.clone(),
            ..Evidence::default()
        };
        let class = |at: &Option<usize>| at.map_or(Class::Text, |at| Class::of(&subject.columns[at].1));
        let classes = Vec::from_iter(columns.iter().map(class));
        // Between semicolons no file presumes anything.
        if options.decimal_mark.is_none()
            && layout.dialect.delimiter != b';'
            && classes.iter().any(|it| it.has_fractions())
        {
            evidence.read_numbers(looked, &layout, &classes, bytes_max)?;
        }
        Ok(evidence)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Evidence>() + self.notices.iter().map(String::len).sum::<usize>()
    }

    fn read_numbers(
        &mut self,
        looked: &Looked,
        layout: &Layout,
        classes: &[Class],
        bytes_max: usize,
    ) -> Result<()> {
        let mut rows = layout.rows(looked)?;
        while self.mark.is_none() && self.bytes < bytes_max {
            let advanced = rows.advance();
            self.bytes += rows.texts().map(|text| text.len() + 1).sum::<usize>();
            match advanced {
                Err(error) if error.is::<BadRow>() => continue,
                Ok(true) => {}
                ended => return ended.map(drop),
            }
            for (class, text) in classes.iter().zip(rows.values()) {
                for text in class.numbers_in(text.unwrap_or_default().trim()) {
                    self.mark = self.mark.or_else(|| mark_shown(text));
                    self.presumes |=
                        class.has_fractions() && !layout.doubts_points && is_presumed_fraction(text);
                }
            }
        }
        self.presumes &= self.mark.is_none();
        self.is_undecided = self.mark.is_none() && !layout.doubts_points;
        Ok(())
    }
}

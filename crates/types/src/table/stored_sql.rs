//! How the SQL of a view or a default came to be as the catalog has it. A comment at its start says so, which every build
//! can read and keeps, also in a backup.

const RESOLVED: &str = "/* resolved */ ";
const CONVERTED: &str = "/* converted */ ";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoredSql {
    /// Printed from its bound tree, so that every build reads it alike.
    Resolved,
    /// The same, of one that was written. Its columns may be listed with the types that an earlier build gave them.
    Converted,
    /// The user's own text, as earlier builds stored it.
    Written,
}

impl StoredSql {
    /// Also gives the text without its comment.
    pub fn of(sql: &str) -> (StoredSql, &str) {
        match (sql.strip_prefix(RESOLVED), sql.strip_prefix(CONVERTED)) {
            (Some(text), _) => (StoredSql::Resolved, text),
            (_, Some(text)) => (StoredSql::Converted, text),
            _ => (StoredSql::Written, sql),
        }
    }

    pub fn mark(self, text: &str) -> String {
        match self {
            StoredSql::Resolved => [RESOLVED, text].concat(),
            StoredSql::Converted => [CONVERTED, text].concat(),
            StoredSql::Written => text.to_owned(),
        }
    }
}

impl super::Table {
    /// Its query, if it is a view of either kind.
    pub fn view_sql(&self) -> Option<&str> {
        self.view.as_ref().map(|view| &*view.sql).or_else(|| Some(&*self.plain_view.as_ref()?.sql))
    }

    /// Whether its query, or one of its defaults, is still [as it was written](StoredSql::Written).
    pub fn has_written_sql(&self) -> bool {
        let defaults = self.visible_columns().filter_map(|(_, column)| column.default.as_deref());
        defaults.chain(self.view_sql()).any(|sql| StoredSql::of(sql).0 == StoredSql::Written)
    }
}

//! Tells an INSERT that copies one table with `version_by` to another, so that the copy can remember the same deletes.

use std::collections::BTreeSet;

use berth_sql::change::Original;
use berth_types::{Modifier, Table};

use crate::tree::{Body, FromItem, Kind, Query, Source};

/// `query` gives the `filled` columns of `copy`. None unless the key and the version are those of the one table that it reads.
pub(super) fn original(copy: &Table, filled: &[usize], query: &Query) -> Option<Original> {
    let Body::Select(select) = &query.body else { return None };
    let FromItem::Relation(relation) = select.from.as_ref()? else { return None };
    let Source::Table(state) = &relation.source else { return None };
    let table = &state.0.table;
    let source_of = |at: usize| {
        let Kind::Column(id) = select.values[filled.iter().position(|it| *it == at)?].kind else {
            return None;
        };
        let from = relation.columns.iter().position(|column| column.id == id)?;
        let (old, new) = (&table.columns[from], &copy.columns[at]);
        // Another scale or padding could make one key of two.
        let keeps_values = old.modifier == new.modifier
            || [old, new].iter().all(|it| matches!(it.modifier, None | Some(Modifier::Varchar(_))));
        (old.kind.widens_to(new.kind) && old.textual == new.textual && keeps_values).then_some((at, from))
    };
    let version = source_of(copy.version_by?).filter(|(_, from)| table.version_by == Some(*from))?;
    let key = copy.primary_key.iter().map(|at| source_of(*at)).collect::<Option<Vec<_>>>()?;
    let is_same_key =
        BTreeSet::from_iter(key.iter().map(|(_, from)| from)) == BTreeSet::from_iter(&table.primary_key);
    is_same_key.then(|| Original { table: table.id, columns: [key, vec![version]].concat() })
}

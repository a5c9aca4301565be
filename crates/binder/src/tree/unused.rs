//! Which columns nothing reads. BI tools wrap each query round the same wide join, and every pass of the optimiser would
//! copy the names of all its columns.

use std::collections::HashSet;

use super::{Body, ColumnId, FromItem, Kind, Query, Relation, Source};

impl Query {
    /// Those that an expression names, at any depth.
    pub fn used_columns(&self) -> HashSet<ColumnId> {
        let mut used = HashSet::new();
        self.each_expr(&mut |part| used.extend(part.column()));
        used
    }

    /// Takes from the subqueries in FROM those outputs that only pass a column on, to nothing.
    pub fn drop_unused_outputs(&mut self) {
        // Each reaches one level further in.
        const ROUNDS_MAX: usize = 4;
        for _ in 0..ROUNDS_MAX {
            if !self.drop_outputs(&self.used_columns()) {
                break;
            }
        }
    }

    fn drop_outputs(&mut self, used: &HashSet<ColumnId>) -> bool {
        let mut has_dropped = false;
        let mut items =
            if let Body::Select(select) = &mut self.body { Vec::from_iter(&mut select.from) } else { vec![] };
        while let Some(item) = items.pop() {
            match item {
                FromItem::Relation(relation) => has_dropped |= relation.drop_outputs(used),
                FromItem::Join(join) => items.extend([&mut join.left, &mut join.right]),
            }
        }
        self.queries_mut().into_iter().fold(has_dropped, |any, query| query.drop_outputs(used) | any)
    }
}

impl Relation {
    fn drop_outputs(&mut self, used: &HashSet<ColumnId>) -> bool {
        let Source::Query(query) = &mut self.source else { return false };
        let Query { body: Body::Select(select), columns: outputs, .. } = &mut **query else { return false };
        // An outer query's column stays: it is why the subquery runs, and draws its `random()`, for each outer row.
        let relations = select.from.iter().flat_map(FromItem::relations);
        let own: HashSet<_> = relations.flat_map(|it| &it.columns).map(|column| column.id).collect();
        let is_kept = |at: usize| {
            !matches!(select.values[at].kind, Kind::Column(id) if own.contains(&id))
                || used.contains(&self.columns[at].id)
                || used.contains(&outputs[at].id)
        };
        let mut kept = Vec::from_iter((0..outputs.len()).map(is_kept));
        if let [first, rest @ ..] = &mut kept[..] {
            *first |= !rest.contains(&true);
        }
        if select.distinct.is_some() || !kept.contains(&false) {
            return false;
        }
        retain(&mut select.values, &kept);
        retain(outputs, &kept);
        retain(&mut self.columns, &kept);
        true
    }
}

fn retain<T>(items: &mut Vec<T>, kept: &[bool]) {
    let mut kept = kept.iter();
    items.retain(|_| kept.next() == Some(&true));
}

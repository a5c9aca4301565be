//! Which tables' rows in the catalog can bear on a query's answer.
//!
//! Each use of a catalog table needs a condition that none of its other rows can pass: one that compares the id or the name of
//! the row's table with constants, or with a column of a use that has such a condition. A use without one reaches all tables.

use std::collections::HashMap;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use berth_binder::tree::{Body, ColumnId, Expr, FromItem, JoinKind, Kind, Quantifier, Query, Relation};
use berth_binder::types::{Base, Type};
use berth_sql::functions::items::Items;
use berth_types::Name;
use datafusion::scalar::ScalarValue;

use super::facts::Facts;
use super::functions;
use super::scope::{Key, only_match};
use super::tables::{Table, number_of};

/// The columns of each view that have an id or a name of the table that the row comes with.
const OWNERS: &[(&str, &[&str])] = &[
    ("pg_class", &["oid", "relname"]),
    ("pg_attribute", &["attrelid"]),
    ("pg_attrdef", &["adrelid"]),
    ("pg_description", &["objoid"]),
    ("pg_index", &["indexrelid", "indrelid"]),
    ("pg_constraint", &["oid", "conname", "conrelid", "conindid"]),
    ("pg_rewrite", &["oid", "ev_class"]),
    ("pg_depend", &["objid"]),
    ("pg_tables", &["tablename"]),
    ("pg_policy", &["polrelid"]),
    ("pg_policies", &["tablename"]),
    ("pg_views", &["viewname"]),
    ("pg_matviews", &["matviewname"]),
    ("pg_indexes", &["tablename", "indexname"]),
    ("pg_stat_user_tables", &["relid", "relname"]),
    ("tables", &["table_name"]),
    ("views", &["table_name"]),
    ("columns", &["table_name"]),
    ("table_privileges", &["table_name"]),
    ("role_table_grants", &["table_name"]),
    ("table_constraints", &["table_name", "constraint_name"]),
    ("key_column_usage", &["table_name", "constraint_name"]),
    ("constraint_column_usage", &["table_name", "constraint_name"]),
];
/// Their `oid` counts the rows of all tables.
const NUMBERED: [&str; 2] = ["pg_attrdef", "pg_policy"];
/// A cast to `name` cuts a longer text short.
const NAME_BYTES_MAX: usize = 63;

struct Reach<'a> {
    facts: &'a Facts,
    parameters: &'a [ScalarValue],
    /// Of the uses that are bounded so far.
    columns: HashMap<ColumnId, Vec<&'a ArrayRef>>,
}

/// Asks `facts` for all that `query` can reach. It knows each of `tables` by its position.
pub fn ask_for(query: &Query, parameters: &[ScalarValue], tables: &[(Name, Table)], facts: &Facts) {
    let (mut reach, used) = (Reach { facts, parameters, columns: HashMap::new() }, query.used_columns());
    query.each_query(&mut |query| {
        let Body::Select(select) = &query.body else { return };
        let mut open = Vec::new();
        select.from.iter().for_each(|from| list_uses(from, conjuncts(&select.filter), &mut open));
        let mut open = Vec::from_iter(open.iter().filter_map(|(relation, conditions)| {
            Some((*relation, conditions, &tables[number_of(relation)?]))
        }));
        loop {
            let bounded = open.iter().enumerate().find_map(|(at, (relation, conditions, (name, table)))| {
                let shows_number = NUMBERED.contains(&&*name.table) && used.contains(&relation.columns[0].id);
                match table.is_partial {
                    false => Some((at, Vec::new())),
                    true if shows_number => None,
                    true => Some((at, reach.fewest_keys(&owners(relation, name, table), conditions)?)),
                }
            });
            let Some((at, keys)) = bounded else { break };
            keys.into_iter().for_each(|key| facts.listing.ask(key));
            let (relation, _, (_, table)) = open.remove(at);
            for (at, column) in relation.columns.iter().enumerate() {
                reach.columns.insert(column.id, table.rows.iter().map(|rows| rows.column(at)).collect());
            }
        }
        if !open.is_empty() {
            facts.listing.ask(Key::AllTables);
        }
    });
}

/// By their positions, since a query can give them other names.
fn owners(relation: &Relation, name: &Name, table: &Table) -> Vec<ColumnId> {
    let listed = OWNERS.iter().find(|(view, _)| *view == name.table).map_or(&[][..], |(_, columns)| columns);
    let columns = relation.columns.iter().zip(&table.columns);
    columns.filter(|(_, (name, _))| listed.contains(&&**name)).map(|(column, _)| column.id).collect()
}

fn conjuncts<'a>(conditions: impl IntoIterator<Item = &'a Expr>) -> Vec<&'a Expr> {
    let parts = |condition: &'a Expr| match &condition.kind {
        Kind::And(parts) => conjuncts(parts),
        _ => vec![condition],
    };
    conditions.into_iter().flat_map(parts).collect()
}

/// With each, the conditions that its rows must pass to count. Those that bound a use are not true of an outer join's NULLs.
fn list_uses<'a>(item: &'a FromItem, above: Vec<&'a Expr>, uses: &mut Vec<(&'a Relation, Vec<&'a Expr>)>) {
    let join = match item {
        FromItem::Relation(relation) => return uses.push((relation, above)),
        FromItem::Join(join) => join,
    };
    let with_own = [above.clone(), conjuncts(&join.on)].concat();
    let (left, right) = match join.kind {
        JoinKind::Inner => (with_own.clone(), with_own),
        JoinKind::Left | JoinKind::LeftSemi | JoinKind::LeftAnti => (above, with_own),
        JoinKind::Right => (with_own, above),
        JoinKind::Full => (above.clone(), above),
        // A row that is dropped later may still have been the nearest.
        JoinKind::AsOf | JoinKind::LeftAsOf => (above, Vec::new()),
    };
    list_uses(&join.left, left, uses);
    list_uses(&join.right, right, uses);
}

fn is_id(of: Type) -> bool {
    matches!(of.base, Base::Int4 | Base::Int8 | Base::Oid | Base::Reg(_))
}

fn is_name(of: Type) -> bool {
    matches!(of.base, Base::Text | Base::Varchar | Base::Name) && of.modifier.is_none()
}

/// Without the casts that keep an id or a name as it is. One to or from an array reads or prints it.
fn bare(expr: &Expr) -> &Expr {
    match &expr.kind {
        Kind::Cast(inner, _)
            if inner.of.is_array() == expr.of.is_array()
                && (is_id(inner.of) && is_id(expr.of) || is_name(inner.of) && is_name(expr.of)) =>
        {
            bare(inner)
        }
        _ => expr,
    }
}

impl Reach<'_> {
    fn fewest_keys(&self, owners: &[ColumnId], conditions: &[&Expr]) -> Option<Vec<Key>> {
        let each = conditions.iter().filter_map(|condition| self.keys(owners, condition));
        each.min_by_key(|keys| keys.iter().filter(|key| !self.facts.listing.has(key)).count())
    }

    /// Those of all rows that can pass the condition.
    fn keys(&self, owners: &[ColumnId], condition: &Expr) -> Option<Vec<Key>> {
        let is_owner = |expr: &Expr| bare(expr).column().is_some_and(|id| owners.contains(&id));
        let (operator, owner, values) = match &condition.kind {
            Kind::Call(function, sides) => match &sides[..] {
                [left, right] if is_owner(left) => (function.name, left, self.values(right)?),
                [left, right] if is_owner(right) && function.name == "=" => ("=", right, self.values(left)?),
                _ => return None,
            },
            Kind::InList(function, value, items) if is_owner(value) => {
                (function.name, &**value, self.values_of_all(items)?)
            }
            Kind::Quantified { operator, quantifier: Quantifier::Any, value, array } if is_owner(value) => {
                (operator.name, &**value, self.values(array)?)
            }
            Kind::Or(arms) => {
                let each = arms.iter().map(|arm| self.fewest_keys(owners, &conjuncts([arm])));
                return Some(each.collect::<Option<Vec<_>>>()?.concat());
            }
            _ => return None,
        };
        // Other functions can be true of NULL.
        let operator = ["=", "~~", "~"].into_iter().find(|known| *known == operator)?;
        let key = |value: String| match operator {
            _ if value.len() > NAME_BYTES_MAX => None,
            "=" if is_id(owner.of) => value.parse().ok().filter(|id| *id >= 0).map(Key::Id),
            "=" => Some(Key::Name(value)),
            "~~" if !value.contains(['%', '_', '\\']) => Some(Key::Name(value)),
            "~~" => Some(Key::Like(value)),
            _ => Some(Key::Name(only_match(&value)?.to_owned())),
        };
        values.into_iter().map(key).collect()
    }

    /// All but NULL that it can be, or that an array can hold.
    fn values(&self, expr: &Expr) -> Option<Vec<String>> {
        let expr = Some(bare(expr)).filter(|expr| is_id(expr.of) || is_name(expr.of))?;
        match &expr.kind {
            Kind::Constant(value) => texts(&value.to_array().ok()?),
            Kind::Parameter(at) => texts(&self.parameters.get(*at)?.to_array().ok()?),
            Kind::Column(id) => {
                Some(self.columns.get(id)?.iter().map(|it| texts(it)).collect::<Option<Vec<_>>>()?.concat())
            }
            Kind::Array(items) => self.values_of_all(items),
            Kind::Call(function, names) if ["regclassin", "to_regclass"].contains(&function.name) => {
                // No row passes a condition that fails.
                let id = |name: String| functions::call(self.facts, function.name, &[&name]).ok()?;
                Some(self.values_of_all(names)?.into_iter().filter_map(id).collect())
            }
            _ => None,
        }
    }

    fn values_of_all(&self, all: &[Expr]) -> Option<Vec<String>> {
        Some(all.iter().map(|expr| self.values(expr)).collect::<Option<Vec<_>>>()?.concat())
    }
}

fn texts(values: &ArrayRef) -> Option<Vec<String>> {
    if values.data_type().is_list() {
        return texts(&Items::of(values).values);
    }
    let texts = cast(values, &DataType::Utf8).ok()?;
    Some(texts.as_string::<i32>().iter().flatten().map(String::from).collect())
}

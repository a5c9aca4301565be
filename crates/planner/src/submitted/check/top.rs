//! The rows of a limit, or of a filter on a rank, that each run applies to its own. They are the true rows and more, which
//! the same limit over them all takes away.

use arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;

use super::values::{bare, definition};
use crate::tree::{Col, Columns, Node, SortKey};

/// How a `LIMIT` counts.
pub const ROW_NUMBER: &str = "row_number";

/// Its expressions are [definitions](definition).
#[derive(Debug, Clone)]
pub struct Top {
    ranking: String,
    count: u64,
    partition: Vec<Expr>,
    order: Vec<(Expr, SortOptions)>,
    /// If the rows are pieces, what a reader must merge them by.
    pub groups: Option<Vec<Expr>>,
    /// Columns that hold the same value, each with the one by which it is named here.
    synonyms: Vec<(Expr, Expr)>,
}

impl Top {
    /// The first `count` rows of each `partition` of `input`.
    pub fn new(
        input: &Node,
        (ranking, count): (&str, u64),
        (partition, order): (&[Col], &[SortKey]),
        columns: &Columns,
    ) -> Top {
        Top {
            ranking: ranking.into(),
            count,
            partition: partition.iter().map(|column| value_of(input, *column, columns)).collect(),
            order: order.iter().map(|key| (value_of(input, key.column, columns), key.options)).collect(),
            groups: None,
            synonyms: Vec::new(),
        }
    }

    /// Whether its rows include all that `later` takes.
    pub fn serves(&self, later: &Top) -> bool {
        let Some(later) = later.mapped(|value| Some(self.named(value).clone())) else { return false };
        self.ranking == later.ranking
            && self.count >= later.count
            && self.partition.iter().all(|value| later.partition.contains(value))
            && later.partition.iter().all(|value| self.partition.contains(value))
            && match self.ranking == ROW_NUMBER {
                true => later.order.starts_with(&self.order),
                false => later.order == self.order,
            }
    }

    fn named<'e>(&'e self, value: &'e Expr) -> &'e Expr {
        self.synonyms.iter().find(|(synonym, _)| synonym == value).map_or(value, |(_, name)| name)
    }

    /// Whether every run takes or leaves a group alike, as it does unless the group ties with another.
    pub fn has_no_ties(&self) -> bool {
        let is_ranked =
            |value| self.partition.contains(value) || self.order.iter().any(|key| key.0 == *value);
        self.ranking != ROW_NUMBER || self.groups.iter().flatten().all(is_ranked)
    }

    /// The same in terms of other columns, each of which holds a value. None if they do not hold enough.
    pub fn over(&self, held: &[(Expr, Col)], columns: &Columns) -> Option<Top> {
        let holder = |wanted: &Expr| {
            held.iter()
                .find(|(value, _)| self.named(bare(value, columns)) == self.named(bare(wanted, columns)))
        };
        let rewritten = |value: &Expr| {
            let mut is_held = true;
            let replaced = value.clone().transform_down(|part| {
                let holder = holder(&part);
                is_held &= holder.is_some() || Col::of(&part).is_none();
                Ok(match holder {
                    Some((_, column)) => Transformed::new(column.expr(), true, TreeNodeRecursion::Jump),
                    None => Transformed::no(part),
                })
            });
            replaced.ok().filter(|_| is_held).map(|replaced| replaced.data)
        };
        let synonyms =
            held.iter().filter_map(|(value, column)| Some((column.expr(), holder(value)?.1.expr())));
        let without_synonyms = Top { synonyms: Vec::new(), ..self.clone() };
        Some(Top { synonyms: synonyms.collect(), ..without_synonyms.mapped(rewritten)? })
    }

    pub fn mapped(&self, map: impl Fn(&Expr) -> Option<Expr>) -> Option<Top> {
        let all = |values: &[Expr]| values.iter().map(&map).collect::<Option<Vec<_>>>();
        let key = |(value, options): &(Expr, SortOptions)| Some((map(value)?, *options));
        Some(Top {
            partition: all(&self.partition)?,
            order: self.order.iter().map(key).collect::<Option<_>>()?,
            groups: match &self.groups {
                Some(groups) => Some(all(groups)?),
                None => None,
            },
            synonyms: self.synonyms.iter().map(|(a, b)| map(a).zip(map(b))).collect::<Option<_>>()?,
            ranking: self.ranking.clone(),
            count: self.count,
        })
    }
}

pub fn value_of(node: &Node, column: Col, columns: &Columns) -> Expr {
    bare(&definition(node, column), columns).clone()
}

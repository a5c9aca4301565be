//! Keys that SQL calls equal, and whose bytes differ: 2.5 and 2.50, or a `CHAR` with and without its last spaces.

use arrow::datatypes::DataType;
use berth_binder::functions::{self, Value};
use berth_binder::types::{Base, Type};
use berth_sql::error;
use berth_sql::functions::keys::{CANONICAL, shows_spellings};
use berth_types::{Output, Result};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;

use crate::tree::{Col, ColSet, Columns, Node, Op, Tree};

/// What SQL joins and groups such a value by.
fn key(expr: Expr, of: Type, form: &DataType) -> Result<Expr> {
    let key = functions::key(Value { expr, of, form: form.clone() }).map_err(error)?.expr;
    Ok(if shows_spellings(form) { CANONICAL.call(vec![key]) } else { key })
}

/// Whether equal values of this type and form have equal hashes as they are.
pub fn is_own_key(of: Type, form: &DataType) -> bool {
    key(Expr::default(), of, form).is_ok_and(|key| key == Expr::default())
}

/// Has `output` hash the keys of its columns. Those that differ from their values are sent after `result`, unseen.
pub fn send_by_keys(
    mut root: Tree,
    result: &mut Vec<Col>,
    types: &mut Vec<Type>,
    output: &mut Output,
    columns: &mut Columns,
) -> Result<Tree> {
    if let Output::Hash { by } | Output::BucketsOf { by, .. } = output {
        let mut computed = Vec::new();
        for position in by {
            let column = result[*position];
            let key =
                columns.holding(key(column.expr(), types[*position], columns.kind(column))?, &mut computed);
            if key != column {
                types.push(types[*position]);
                *position = result.len();
                result.push(key);
            }
        }
        root = Node::compute(root, computed);
    }
    Ok(root)
}

/// A `varchar` is hashed with the spaces at its end, though it equals a `char` without them.
pub fn differ_in_padding(varchar: Type, char: Type) -> bool {
    (varchar.base, char.base) == (Base::Varchar, Base::Bpchar)
}

/// Whether a join compares `column` without its last spaces, as it does a `varchar` with a `char`.
pub fn is_joined_trimmed(root: &Node, column: Col) -> bool {
    let (mut derived, mut trimmed) = (ColSet::from([column]), ColSet::new());
    let reads = |value: &Expr, columns: &ColSet| !Col::used_by([value]).is_disjoint(columns);
    for node in root.operators().into_iter().rev() {
        let trims = |part: &Expr| {
            let is_trim =
                matches!(part, Expr::ScalarFunction(call) if ["rtrim", "cut_char"].contains(&call.name()));
            Ok(is_trim && reads(part, &derived))
        };
        let is_trimmed = |value: &Expr| reads(value, &trimmed) || value.exists(trims).unwrap_or(true);
        match &node.op {
            Op::Join(join)
                if join.keys.iter().flat_map(|(a, b)| [a, b]).chain(&join.conditions).any(is_trimmed) =>
            {
                return true;
            }
            Op::Compute(values) => {
                let those = |test: &dyn Fn(&Expr) -> bool| {
                    Vec::from_iter(values.iter().filter(|(_, value)| test(value)).map(|(made, _)| *made))
                };
                let more = (those(&|value| reads(value, &derived)), those(&is_trimmed));
                derived.extend(more.0);
                trimmed.extend(more.1);
            }
            _ => {}
        }
    }
    false
}

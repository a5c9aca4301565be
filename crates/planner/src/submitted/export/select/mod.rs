//! One fragment's operators as a SELECT. They share one for as long as SQL's order of clauses allows.

mod aggregate;

use std::collections::HashMap;
use std::rc::Rc;

use arrow::datatypes::DataType;
use berth_sql::error;
use berth_types::Result;
use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::utils::quote_identifier;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};

use super::expression::{Printer, quoted};
use super::unsupported;
use crate::tree::{Col, Columns, Join, Node, Op, Route, Scan, SortKey, Tree};

pub struct Writer<'a> {
    pub columns: &'a Columns,
    /// The fragments written so far: the tree, its route, and its id.
    pub sent: Vec<(Tree, Route, String)>,
    names: HashMap<Col, String>,
    aliases: usize,
}

#[derive(Default)]
pub struct Select {
    /// The SQL for each column, by its name.
    values: Vec<(String, String)>,
    from: String,
    conditions: Vec<String>,
    /// GROUP BY and the like. No operator can be added after these, nor after a computed value.
    tail: String,
    is_closed: bool,
    order: Vec<SortKey>,
}

impl<'a> Writer<'a> {
    pub fn new(columns: &'a Columns) -> Writer<'a> {
        Writer { columns, sent: Vec::new(), names: HashMap::new(), aliases: 0 }
    }

    /// No other column of the query has it, in any case.
    pub fn name(&mut self, column: Col) -> String {
        if !self.names.contains_key(&column) {
            let label = self.columns.label(column).replace('#', "value");
            let mut numbered =
                (1..).map(|number| if number == 1 { label.clone() } else { format!("{label}_{number}") });
            let is_free = |name: &String| !self.names.values().any(|other| other.eq_ignore_ascii_case(name));
            let name = numbered.find(is_free).expect("there is no end to numbers");
            self.names.insert(column, name);
        }
        self.names[&column].clone()
    }

    pub fn body(&mut self, root: &Node) -> Result<String> {
        let select = self.select(root)?;
        let names = self.carried(root);
        Ok(select.text(names.iter().map(|name| (name, name))))
    }

    pub fn answer(&mut self, root: &Node, result: impl Iterator<Item = (Col, String)>) -> Result<String> {
        let mut select = self.select(root)?;
        if !select.order.is_empty() {
            select = self.sorted(select);
        }
        let result: Vec<_> = result.map(|(column, label)| (self.name(column), label)).collect();
        Ok(select.text(result.iter().map(|(name, label)| (name, label))))
    }

    /// The names of all that `node` passes on.
    fn carried(&mut self, node: &Node) -> Vec<String> {
        let mut names: Vec<String> = node.output.iter().map(|column| self.name(*column)).collect();
        names.extend(aggregate::states_of(node, self));
        names
    }

    fn select(&mut self, node: &Node) -> Result<Select> {
        match &node.op {
            Op::Scan(scan) => self.scan(scan),
            Op::Exchange { route, .. } => {
                let sent =
                    self.sent.iter().find(|(tree, way, _)| Rc::ptr_eq(tree, &node.inputs[0]) && way == route);
                let source = format!("fragment.{}", sent.expect("inputs are written first").2);
                let names = self.carried(&node.inputs[0]);
                Ok(self.named(&source, names))
            }
            Op::Filter(conditions) => {
                let mut select = self.open(&node.inputs[0])?;
                let conditions = conditions.iter().map(|condition| self.sql(condition, &select));
                let conditions = conditions.collect::<Result<Vec<_>>>()?;
                select.conditions.extend(conditions);
                Ok(select)
            }
            Op::Compute(values) => self.compute(&node.inputs[0], values),
            Op::Window(window) => self.compute(&node.inputs[0], &window.whole_calls()),
            Op::Join(join) => self.join(node, join),
            Op::Aggregate(grouping) => {
                let input = self.open(&node.inputs[0])?;
                aggregate::write(grouping, Select { order: Vec::new(), ..input }, self)
            }
            Op::Sort { order, fetch, .. } => {
                let select = Select { order: order.clone(), ..self.select(&node.inputs[0])? };
                Ok(if fetch.is_some() { self.limit(select, 0, *fetch) } else { select })
            }
            Op::Limit { skip, fetch, .. } => {
                let select = self.select(&node.inputs[0])?;
                Ok(self.limit(select, *skip, *fetch))
            }
            Op::Union => {
                let names = self.carried(node);
                let arm = |arm: &Tree| {
                    Ok(format!("({})", self.select(arm)?.text(names.iter().map(|name| (name, name)))))
                };
                let arms = node.inputs.iter().map(arm).collect::<Result<Vec<_>>>()?;
                Ok(self.named(&format!("({})", arms.join(" UNION ALL ")), names))
            }
            Op::Opaque { plan, columns } => self.constant(plan, columns),
            Op::Files(_) => Err(unsupported("reading files")),
            Op::Unnest { .. } => Err(unsupported("unnest")),
            Op::Shared(_) => unreachable!("a shared tree has become an exchange"),
            Op::Barrier | Op::Guard(_) => unreachable!("a finished tree has none"),
        }
    }

    pub fn sql(&mut self, expr: &Expr, scope: &Select) -> Result<String> {
        let expr = expr.clone().transform_up(|part| {
            // SQL's test would look at the row's fields. Its text is NULL only if it is.
            if let Expr::IsNull(row) | Expr::IsNotNull(row) = &part
                && matches!(row.get_type(self.columns)?, DataType::Struct(_))
            {
                return part.map_children(|row| Ok(Transformed::yes(cast(row, DataType::Utf8View))));
            }
            let kind = part.get_type(self.columns)?;
            Ok(if is_misread(&part, &kind) {
                Transformed::yes(cast(part, kind))
            } else {
                Transformed::no(part)
            })
        });
        Printer(&mut |column| scope.value(&self.name(column)).to_owned()).sql(&expr.map_err(error)?.data)
    }

    fn scan(&mut self, scan: &Scan) -> Result<Select> {
        let table = &scan.state.table;
        let mut read: Vec<_> = scan
            .columns
            .iter()
            .map(|(column, at)| (self.name(*column), table.columns[*at].name.clone()))
            .collect();
        let passed_on = read.len();
        read.extend(
            Col::used_by(&scan.enforced)
                .into_iter()
                .map(|column| (self.name(column), self.columns.label(column).into())),
        );
        let schema = table.schema.as_ref().map_or(String::new(), |schema| quoted(schema) + ".");
        let mut select = self.relation(&(schema + &quoted(table.local_name())), read.clone());
        // The plan reads such a column's text, and SQL would give its value. Nor may SQL pad or trim a second time.
        let is_cast = |column: &berth_types::Column| {
            use berth_types::Modifier::{Char, Varchar};
            column.is_plain_numeric()
                || column.textual.is_none() && matches!(column.modifier, Some(Char(_) | Varchar(_)))
        };
        for ((_, name), (_, value)) in read.iter().zip(&mut select.values) {
            if table.position(name).is_some_and(|at| is_cast(&table.columns[at])) {
                *value = format!("CAST({value} AS TEXT)");
            }
        }
        select.conditions =
            scan.enforced.iter().map(|condition| self.sql(condition, &select)).collect::<Result<_>>()?;
        select.values.truncate(passed_on);
        Ok(select)
    }

    /// `read` has each column's name, and what `source` calls it.
    fn relation(&mut self, source: &str, read: Vec<(String, String)>) -> Select {
        self.aliases += 1;
        let alias = format!("t{}", self.aliases);
        let values =
            read.into_iter().map(|(name, there)| (name, format!("{alias}.{}", quote_identifier(&there))));
        Select { values: values.collect(), from: format!("{source} {alias}"), ..Select::default() }
    }

    fn named(&mut self, source: &str, names: Vec<String>) -> Select {
        self.relation(source, names.into_iter().map(|name| (name.clone(), name)).collect())
    }

    fn nested(&mut self, select: Select) -> Select {
        let names: Vec<String> = select.values.iter().map(|(name, _)| name.clone()).collect();
        let source = format!("({})", select.text(names.iter().map(|name| (name, name))));
        Select { order: select.order, ..self.named(&source, names) }
    }

    fn open(&mut self, node: &Node) -> Result<Select> {
        let mut select = self.select(node)?;
        let mut needed = self.carried(node);
        needed.extend(select.order.iter().map(|key| self.name(key.column)));
        select.values.retain(|(name, _)| needed.contains(name));
        Ok(if select.is_closed { self.nested(select) } else { select })
    }

    fn compute(&mut self, input: &Node, values: &[(Col, Expr)]) -> Result<Select> {
        let mut select = self.open(input)?;
        for (column, value) in values {
            let value = self.sql(value, &select)?;
            select.values.push((self.name(*column), value));
        }
        Ok(Select { is_closed: true, ..select })
    }

    fn sorted(&mut self, select: Select) -> Select {
        let mut select = if select.is_closed { self.nested(select) } else { select };
        let keys: Vec<_> = select.order.iter().map(SortKey::expr).collect();
        let order = Printer(&mut |column| select.value(&self.name(column)).to_owned()).order(&keys);
        select.tail = order.expect("a column can always be written");
        select
    }

    fn limit(&mut self, select: Select, skip: usize, fetch: Option<usize>) -> Select {
        let mut select = self.sorted(select);
        select.tail.extend(fetch.map(|fetch| format!(" LIMIT {fetch}")));
        select.tail.extend((skip > 0).then(|| format!(" OFFSET {skip}")));
        Select { is_closed: true, ..select }
    }

    fn join(&mut self, node: &Node, join: &Join) -> Result<Select> {
        let mut side = |input: &Tree| {
            let mut select = self.select(input)?;
            let names = self.carried(input);
            select.values.retain(|(name, _)| names.contains(name));
            let is_plain =
                !select.is_closed && select.conditions.is_empty() && !matches!(input.op, Op::Join(_));
            Ok(if is_plain { select } else { self.nested(select) })
        };
        let mut sides = node.inputs.iter().map(&mut side).collect::<Result<Vec<_>>>()?;
        let mut kind = join.kind;
        if matches!(kind, JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark) {
            sides.reverse();
            kind = kind.swap();
        }
        let (right, left) = (sides.remove(1), sides.remove(0));
        let both = Select { values: [left.values.clone(), right.values].concat(), ..Select::default() };
        let conditions = join
            .all_conditions()
            .iter()
            .map(|condition| self.sql(condition, &both))
            .collect::<Result<Vec<_>>>()?;
        let on = if conditions.is_empty() { "true".into() } else { conditions.join(" AND ") };
        let (kind, values) = match (kind, join.mark) {
            (_, Some(mark)) => {
                let mut values = left.values;
                values.push((self.name(mark), format!("EXISTS (SELECT 1 FROM {} WHERE {on})", right.from)));
                return Ok(Select { values, from: left.from, is_closed: true, ..Select::default() });
            }
            (JoinType::LeftSemi, _) => ("LEFT SEMI".into(), left.values),
            (JoinType::LeftAnti, _) => ("LEFT ANTI".into(), left.values),
            _ => (kind.to_string().to_uppercase(), both.values),
        };
        Ok(Select {
            values,
            from: format!("{} {kind} JOIN {} ON {on}", left.from, right.from),
            ..Select::default()
        })
    }

    fn constant(&mut self, plan: &LogicalPlan, columns: &[Col]) -> Result<Select> {
        let nulls = || {
            plan.schema()
                .fields()
                .iter()
                .map(|field| cast(Expr::default(), field.data_type().clone()))
                .collect()
        };
        let (rows, limit): (Vec<Vec<Expr>>, _) = match plan {
            LogicalPlan::Values(values) => (values.values.clone(), ""),
            LogicalPlan::EmptyRelation(empty) => {
                (vec![nulls()], if empty.produce_one_row { "" } else { " LIMIT 0" })
            }
            _ => return Err(unsupported("a table function or a recursive query")),
        };
        let row = |row: &Vec<Expr>| {
            let values = row.iter().map(|value| self.sql(value, &Select::default()));
            let values = values.collect::<Result<Vec<_>>>()?;
            Ok(format!("({})", if values.is_empty() { "true".into() } else { values.join(", ") }))
        };
        let source =
            format!("(VALUES {}{limit})", rows.iter().map(row).collect::<Result<Vec<_>>>()?.join(", "));
        let read = columns
            .iter()
            .zip(1..)
            .map(|(column, number)| (self.name(*column), format!("column{number}")))
            .collect();
        Ok(self.relation(&source, read))
    }
}

/// Whether, as SQL, it would be of another type than `kind`, or be divided and rounded as one.
fn is_misread(expr: &Expr, kind: &DataType) -> bool {
    let name = match expr {
        // A date plus an interval is a timestamp.
        Expr::BinaryExpr(_) => return *kind == DataType::Date32,
        Expr::ScalarFunction(call) => call.name(),
        Expr::AggregateFunction(call) => call.func.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => return false,
    };
    // These are numerics, or floats.
    ["sum", "date_part"].contains(&name) && (kind.is_integer() || kind.is_floating())
}

impl Select {
    pub fn value(&self, name: &str) -> &str {
        &self.values.iter().rfind(|(other, _)| other == name).expect("the column was kept").1
    }

    /// `items` has each column's name, and what to call it.
    fn text<'a>(&self, items: impl Iterator<Item = (&'a String, &'a String)>) -> String {
        let item = |(name, label): (&String, &String)| match self.value(name) {
            plain if plain.split_once('.').is_some_and(|(_, column)| column == quote_identifier(label)) => {
                plain.to_owned()
            }
            value => format!("{value} AS {}", quote_identifier(label)),
        };
        let items: Vec<String> = items.map(item).collect();
        let items = if items.is_empty() { "true AS present".into() } else { items.join(", ") };
        let filter = if self.conditions.is_empty() { "" } else { " WHERE " };
        format!("SELECT {items} FROM {}{filter}{}{}", self.from, self.conditions.join(" AND "), self.tail)
    }
}

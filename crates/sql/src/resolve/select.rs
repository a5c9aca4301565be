//! The outputs of a SELECT, and the clauses that may name them.

use std::collections::HashSet;

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, DataType, Distinct, Expr, GroupByExpr, OrderByExpr, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TimezoneInfo, TrimWhereField, Value,
};

use super::keys::dependent_columns;
use super::scope::{Column, Output, Resolver, Scope, ambiguous, exact, only, suffixed, unsupported};
use crate::ast::{WIDE_NUMERIC, bare, folded, has_subquery};
use crate::functions::text::reading::stored_parts;

/// The list of a SELECT.
struct Outputs {
    /// Each with its expression.
    values: Vec<Column>,
    /// Each with what later clauses call it.
    references: Vec<Column>,
}

impl Resolver<'_> {
    pub fn select(&mut self, select: &mut Select, order: &mut Vec<OrderByExpr>) -> Result<Vec<Output>> {
        let outer_relations = self.relation_names.len();
        let mut input = self.from(&mut select.from)?;
        let outputs = self.within(&mut input, |resolver| resolver.clauses(select, order));
        self.relation_names.truncate(outer_relations);
        outputs
    }

    fn input(&self) -> &Scope {
        self.scopes.last().expect("a SELECT is open")
    }

    fn clauses(&mut self, select: &mut Select, order: &mut Vec<OrderByExpr>) -> Result<Vec<Output>> {
        self.expressions(&mut select.selection, &[])?;
        self.expressions(&mut select.named_window, &[])?;
        let mut values = Vec::new();
        for item in std::mem::take(&mut select.projection) {
            values.extend(self.item(item, select.from.is_empty())?);
        }
        let (mut outputs, mut references, mut taken) = (Vec::new(), Vec::new(), HashSet::new());
        for (position, Column { name, value }) in values.iter().cloned().enumerate() {
            let is_first = taken.insert(name.clone());
            let is_plain = is_first
                && matches!(&value, Expr::CompoundIdentifier(parts) if parts.len() == 2 && parts[1].value == name);
            let field = self.free_field(&name, position, is_first, is_plain, &outputs);
            let reference = if is_plain { value.clone() } else { Expr::Identifier(exact(&field)) };
            select.projection.push(match is_plain {
                true => SelectItem::UnnamedExpr(value),
                false => SelectItem::ExprWithAlias { expr: value, alias: exact(&field) },
            });
            references.push(Column { name: name.clone(), value: reference });
            outputs.push(Output { name, field });
        }
        let list = Outputs { values, references };
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().try_for_each(|key| self.group_key(key, &list))?;
        }
        order.iter_mut().try_for_each(|key| self.sort_key(&mut key.expr, &list))?;
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().try_for_each(|key| self.sort_key(key, &list))?;
            align(keys, order);
        }
        self.expressions(&mut select.having, &list.references)?;
        self.expressions(&mut select.qualify, &list.references)?;
        // A materialized view's keys are those of its stored rollups.
        if let GroupByExpr::Expressions(keys, _) = &select.group_by
            && !self.is_view
        {
            let values = Vec::from_iter(keys.iter().map(|key| bare(list.value_of(bare(key)))));
            let more = dependent_columns(self.input(), &values, select, order);
            if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
                keys.extend(more);
            }
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
            && (has_subquery(&select.projection) || has_subquery(&select.having) || has_subquery(order))
        {
            list.add_stored_texts(keys);
        }
        Ok(outputs)
    }

    /// The binder's name for an output.
    fn free_field(
        &self,
        name: &str,
        position: usize,
        is_first: bool,
        is_plain: bool,
        earlier: &[Output],
    ) -> String {
        let is_input = |field: &str| self.input().fields.iter().any(|input| input == field);
        if is_plain || is_first && !is_input(name) {
            return name.to_owned();
        }
        let mut fields = (position..).map(|number| suffixed(name, number));
        let is_free = |field: &String| !is_input(field) && earlier.iter().all(|other| other.field != *field);
        fields.find(is_free).expect("there is no last number")
    }

    pub fn item(&mut self, item: SelectItem, has_no_from: bool) -> Result<Vec<Column>> {
        let (name, mut value) = match item {
            SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                return Err(Code::Syntax.error(format!("syntax error at or near {alias}")));
            }
            SelectItem::ExprWithAlias { expr, alias } => (folded(&alias), expr),
            SelectItem::UnnamedExpr(expr) => (default_name(&expr).into(), expr),
            SelectItem::Wildcard(_) if has_no_from => {
                return Err(Code::Syntax.error("SELECT * with no tables specified is not valid"));
            }
            SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                return Ok(self.input().columns.clone());
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                return self.all_of(&name);
            }
            other => return Err(unsupported(other)),
        };
        self.expressions(&mut value, &[])?;
        Ok(vec![Column { name, value }])
    }

    /// In ORDER BY and DISTINCT ON a bare name is first an output's. Inside an expression it is an input's.
    fn sort_key(&mut self, key: &mut Expr, list: &Outputs) -> Result<()> {
        drop_brackets_of_position(key);
        match list.named_by(key)? {
            Some(output) => *key = output,
            None => self.expressions(key, &list.references)?,
        }
        Ok(())
    }

    /// In GROUP BY a bare name is first an input's, then an output's, and only then an outer query's.
    fn group_key(&mut self, key: &mut Expr, list: &Outputs) -> Result<()> {
        match key {
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                sets.iter_mut().flatten().try_for_each(|key| self.group_key(key, list))
            }
            Expr::Tuple(keys) => keys.iter_mut().try_for_each(|key| self.group_key(key, list)),
            Expr::Nested(key) => self.group_key(key, list),
            Expr::Identifier(word) if only(&self.input().columns, &folded(word))?.is_none() => {
                self.sort_key(key, list)
            }
            _ => self.expressions(key, &list.references),
        }
    }
}

/// The column that a key is read from, if its text groups as its value does.
fn stored_text(key: &Expr) -> Option<Expr> {
    let [column, Expr::Cast { data_type, .. }] = stored_parts(key)? else { return None };
    matches!(data_type, WIDE_NUMERIC | DataType::Uuid | DataType::Bytea | DataType::Time(..))
        .then_some(column)
}

/// The binder would take the `(1)` of `ORDER BY (1)` for a constant, and not sort.
pub fn drop_brackets_of_position(key: &mut Expr) {
    if let Expr::Nested(inner) = key {
        drop_brackets_of_position(inner);
        if matches!(&**inner, Expr::Value(constant) if matches!(constant.value, Value::Number(..))) {
            *key = Expr::clone(inner);
        }
    }
}

/// The binder wants an order to begin with all the keys of DISTINCT ON, as they are listed.
fn align(keys: &mut [Expr], order: &mut Vec<OrderByExpr>) {
    let leading = order.iter().take_while(|sort| keys.contains(&sort.expr)).count();
    if leading > 0 && leading == order.len() {
        for key in keys.iter() {
            if order.iter().all(|sort| sort.expr != *key) {
                order.push(OrderByExpr { expr: key.clone(), options: Default::default(), with_fill: None });
            }
        }
    }
    let place = |key: &Expr| order.iter().position(|sort| sort.expr == *key);
    if keys.iter().all(|key| place(key).is_some()) {
        keys.sort_by_key(place);
    }
}

impl Outputs {
    /// A subquery can refer to no key but a column, so one that is stored as text is grouped by beside its value.
    fn add_stored_texts(&self, keys: &mut Vec<Expr>) {
        for at in 0..keys.len() {
            match &mut keys[at] {
                Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                    sets.iter_mut().for_each(|set| self.add_stored_texts(set))
                }
                Expr::Tuple(set) => self.add_stored_texts(set),
                key => {
                    let text = stored_text(self.value_of(key));
                    keys.extend(text);
                }
            }
        }
    }

    /// The expression that a resolved key stands for.
    fn value_of<'a>(&'a self, key: &'a Expr) -> &'a Expr {
        let position = match key {
            Expr::Value(constant) => {
                constant.to_string().parse::<usize>().ok().and_then(|at| at.checked_sub(1))
            }
            _ => self.references.iter().position(|output| output.value == *key),
        };
        position.and_then(|at| self.values.get(at)).map_or(key, |output| &output.value)
    }

    /// The output that a key names, if the key is a bare name.
    fn named_by(&self, key: &Expr) -> Result<Option<Expr>> {
        let name = match key {
            Expr::Nested(inner) => return self.named_by(inner),
            Expr::Identifier(word) => folded(word),
            _ => return Ok(None),
        };
        let mut named = self.values.iter().zip(&self.references).filter(|(output, _)| output.name == name);
        let Some((first, reference)) = named.next() else { return Ok(None) };
        if named.any(|(other, _)| other.value != first.value) {
            return Err(ambiguous(&name));
        }
        Ok(Some(reference.value.clone()))
    }
}

/// What PostgreSQL calls an output that has no alias.
enum Name {
    Own(String),
    /// It gives way to that of a cast around it.
    Weak(String),
}

impl From<Name> for String {
    fn from((Name::Own(name) | Name::Weak(name)): Name) -> String {
        name
    }
}

fn default_name(expr: &Expr) -> Name {
    let own = |name: &str| Name::Own(name.to_owned());
    let none = || Name::Weak("?column?".to_owned());
    match expr {
        Expr::Identifier(word) => Name::Own(folded(word)),
        Expr::CompoundIdentifier(words) => words.last().map(folded).map_or_else(none, Name::Own),
        Expr::Function(call) => {
            call.name.0.last().and_then(|part| part.as_ident()).map(folded).map_or_else(none, Name::Own)
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|step| match step {
                AccessExpr::Dot(field) => Some(field),
                AccessExpr::Subscript(_) => None,
            });
            default_name(field.unwrap_or(root))
        }
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => default_name(inner),
        Expr::Cast { expr, data_type, .. } => match default_name(expr) {
            Name::Weak(_) => Name::Weak(type_name(data_type)),
            name => name,
        },
        Expr::TypedString(constant) => Name::Weak(type_name(&constant.data_type)),
        Expr::Interval(_) => Name::Weak("interval".to_owned()),
        Expr::Case { else_result, .. } => match else_result.as_deref().map(default_name) {
            Some(name @ Name::Own(_)) => name,
            _ => Name::Weak("case".to_owned()),
        },
        Expr::Subquery(query) => first_name(&query.body).map_or_else(none, Name::Own),
        Expr::Array(_) => own("array"),
        Expr::AtTimeZone { .. } => own("timezone"),
        Expr::Ceil { .. } => own("ceil"),
        Expr::Exists { negated: false, .. } => own("exists"),
        Expr::Extract { .. } => own("extract"),
        Expr::Floor { .. } => own("floor"),
        Expr::Overlay { .. } => own("overlay"),
        Expr::Position { .. } => own("position"),
        Expr::Substring { shorthand, .. } => own(if *shorthand { "substr" } else { "substring" }),
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => own("ltrim"),
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => own("rtrim"),
        Expr::Trim { .. } => own("btrim"),
        Expr::Tuple(_) => own("row"),
        _ => none(),
    }
}

fn first_name(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Select(select) => match select.projection.first()? {
            SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
            SelectItem::UnnamedExpr(value) => Some(default_name(value).into()),
            _ => None,
        },
        SetExpr::Query(query) => first_name(&query.body),
        SetExpr::SetOperation { left, .. } => first_name(left),
        _ => Some("column1".to_owned()),
    }
}

/// As `pg_type` has it.
fn type_name(kind: &DataType) -> String {
    let name = match kind {
        DataType::SmallInt(_) => "int2",
        DataType::Int(_) | DataType::Integer(_) => "int4",
        DataType::BigInt(_) => "int8",
        DataType::Real => "float4",
        DataType::Float(_) | DataType::DoublePrecision => "float8",
        DataType::Decimal(_) | DataType::Dec(_) => "numeric",
        DataType::Boolean => "bool",
        DataType::Char(_) | DataType::Character(_) => "bpchar",
        DataType::CharacterVarying(_) | DataType::CharVarying(_) => "varchar",
        DataType::Timestamp(_, TimezoneInfo::WithTimeZone) => "timestamptz",
        other => return other.to_string().to_lowercase().split([' ', '(', '[']).take(1).collect(),
    };
    name.to_owned()
}

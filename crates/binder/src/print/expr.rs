//! Expressions. They get few brackets, since the parser limits how deep those may be.

use berth_sql::functions::text::quoting::identifier;
use berth_sql::reference::is_operator;
use berth_types::{Error, Result};
use datafusion::common::ScalarValue;

use super::constants::constant;
use super::{Printer, leading, whole_row};
use crate::functions::Lowering;
use crate::functions::internal::{CURRENT_USER, DESPITE, DRAWN_ONCE, FIELD, SESSION_USER, STATEMENT_DELAY};
use crate::tree::{
    Aggregate, CastKind, Expr, Frame, FrameBound, Kind, Quantifier, Query, SortKey, SubqueryKind, Subscript,
    Test, Window,
};

/// How tightly a form holds together, from the loosest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hold {
    Or,
    And,
    Not,
    Comparison,
    /// Any operator that has no rank of its own.
    Other,
    Concatenation,
    Sum,
    Product,
    Cast,
    Atom,
}

impl Printer {
    pub(super) fn expr(&mut self, expr: &Expr) -> Result<String> {
        self.operand(expr, Hold::Or)
    }

    /// In brackets, if it holds together less tightly than `least`.
    fn operand(&mut self, expr: &Expr, least: Hold) -> Result<String> {
        let (text, hold) = self.form(expr)?;
        Ok(if hold < least { format!("({text})") } else { text })
    }

    /// The first of `arguments`, in SQL that keeps the others. A field of a row would drop sets, and an array holds no row.
    fn despite(&mut self, arguments: &[Expr]) -> Result<String> {
        let texts = arguments.iter().map(|part| self.expr(part)).collect::<Result<Vec<_>>>()?;
        Ok(match arguments[1..].iter().all(|part| matches!(part.kind, Kind::Aggregate(_))) {
            true => format!("(ROW({})).f1", texts.join(", ")),
            false => format!(
                "(ARRAY[{}])[1 + 0 * ({} IS NULL)::integer]",
                texts[0],
                texts[1..].join(" IS NULL OR ")
            ),
        })
    }

    fn form(&mut self, expr: &Expr) -> Result<(String, Hold)> {
        let atom = |text: String| (text, Hold::Atom);
        Ok(match &expr.kind {
            Kind::Column(id) => {
                let (relation, name) =
                    self.columns.get(id).ok_or_else(|| Error::internal("a column has no relation"))?;
                let prefix = if relation.is_empty() {
                    leading(name)
                } else {
                    format!("{}.{}", leading(relation), identifier(name))
                };
                atom(prefix)
            }
            Kind::Constant(value) => match constant(value, expr.of)? {
                (text, true) => (text, Hold::Cast),
                (text, false) => atom(text),
            },
            Kind::Parameter(number) => (format!("${}::{}", number + 1, expr.of.sql()), Hold::Cast),
            Kind::Call(_, arguments) if matches!(arguments[..], [_, Expr { kind: Kind::Call(delay, _), .. }] if *delay == STATEMENT_DELAY) => {
                atom("statement_timestamp()".to_owned())
            }
            Kind::Call(function, _) if [&CURRENT_USER, &SESSION_USER].contains(function) => {
                atom(function.name.to_owned())
            }
            Kind::Call(function, arguments) if **function == DRAWN_ONCE => return self.form(&arguments[0]),
            Kind::Call(function, arguments) if **function == DESPITE => atom(self.despite(arguments)?),
            Kind::Call(function, arguments)
                if **function == FIELD
                    && let Kind::Constant(name) = &arguments[1].kind =>
            {
                atom(format!("(({}).{})", self.expr(&arguments[0])?, identifier(&name.to_string())))
            }
            Kind::Call(function, arguments) if is_operator(function.name) => {
                self.operator(function.name, arguments)?
            }
            Kind::Call(function, arguments) => atom(self.call(function.name, arguments)?),
            Kind::Cast(value, CastKind::OrNull) => {
                atom(format!("TRY_CAST({} AS {})", self.expr(value)?, expr.of.sql()))
            }
            Kind::Cast(value, _) => {
                (format!("{}::{}", self.operand(value, Hold::Cast)?, expr.of.sql()), Hold::Cast)
            }
            Kind::And(terms) => (self.terms(terms, " AND ", Hold::Not)?, Hold::And),
            Kind::Or(_) if let Some(rows) = self.rows_with_a_draw(expr)? => (rows, Hold::Comparison),
            Kind::Or(terms) => (self.terms(terms, " OR ", Hold::Not)?, Hold::Or),
            Kind::Not(value) => (format!("NOT {}", self.operand(value, Hold::Cast)?), Hold::Not),
            Kind::Is(value, test) => {
                let words = match test {
                    Test::Null => "NULL",
                    Test::NotNull => "NOT NULL",
                    Test::True => "TRUE",
                    Test::NotTrue => "NOT TRUE",
                    Test::False => "FALSE",
                    Test::NotFalse => "NOT FALSE",
                };
                (format!("{} IS {words}", self.operand(value, Hold::Cast)?), Hold::Comparison)
            }
            // The parser lets its right side take in all that follows.
            Kind::Distinct(_, both) => {
                atom(format!("({})", self.terms(&both[..], " IS DISTINCT FROM ", Hold::Cast)?))
            }
            Kind::NullIf(_, both) => atom(format!("NULLIF({})", self.list(&both[..], Self::expr)?)),
            // Only the row of an outer join has a NULL without a form, and its name brings the CASE back.
            Kind::Case { arms, otherwise, .. }
                if otherwise.kind == Kind::Constant(ScalarValue::Null)
                    && let Kind::Row(fields) = &arms[0].1.kind
                    && let Some(relation) = self.relation_with(fields) =>
            {
                atom(relation)
            }
            Kind::Case { operand, arms, otherwise } => {
                atom(self.case(operand.as_deref(), arms, otherwise)?)
            }
            Kind::Operand => return Err(Error::internal("an operand is outside its CASE")),
            Kind::Coalesce(values) => atom(format!("COALESCE({})", self.list(values, Self::expr)?)),
            Kind::Greatest(values) => atom(format!("GREATEST({})", self.list(values, Self::expr)?)),
            Kind::Least(values) => atom(format!("LEAST({})", self.list(values, Self::expr)?)),
            Kind::InList(_, value, items) => {
                let (value, items) = (self.operand(value, Hold::Sum)?, self.list(items, Self::expr)?);
                (format!("{value} IN ({items})"), Hold::Comparison)
            }
            Kind::Quantified { operator, quantifier, value, array } => {
                // Without a cast, it would be compared with the subquery's rows.
                let cast =
                    if array.subquery().is_some() { format!("::{}", array.of.sql()) } else { String::new() };
                let (value, array) = (self.operand(value, Hold::Sum)?, self.expr(array)?);
                (
                    format!("{value} {} ({array}{cast})", quantified(operator.name, *quantifier)),
                    Hold::Comparison,
                )
            }
            Kind::Array(items) if items.is_empty() => (format!("ARRAY[]::{}", expr.of.sql()), Hold::Cast),
            Kind::Array(items) => atom(format!("ARRAY[{}]", self.list(items, Self::expr)?)),
            Kind::Subscript(array, subscripts) => atom(self.subscripted(array, subscripts)?),
            Kind::Row(fields) => atom(self.row(fields)?),
            Kind::Subquery(SubqueryKind::Scalar, query) => atom(self.subquery(query)?),
            Kind::Subquery(SubqueryKind::Exists, query) => atom(format!("EXISTS {}", self.subquery(query)?)),
            Kind::Subquery(SubqueryKind::Array, query) => atom(format!("ARRAY{}", self.subquery(query)?)),
            Kind::Subquery(SubqueryKind::Quantified(quantifier, test), query) => {
                (self.against_subquery(*quantifier, test, query)?, Hold::Comparison)
            }
            Kind::Aggregate(call) => atom(self.aggregate(call)?),
            Kind::Window(window) => atom(self.window(window)?),
            Kind::Grouping(keys) => atom(format!("GROUPING({})", self.list(keys, Self::expr)?)),
        })
    }

    /// `(a, b) < (c, d)` is bound as `a < c OR a = c AND b < d`, whose text would make two draws of one in `a`.
    fn rows_with_a_draw(&mut self, mut rest: &Expr) -> Result<Option<String>> {
        let is_drawn = |part: &Expr| matches!(part.kind, Kind::Call(function, _) if *function == DRAWN_ONCE);
        let mut pairs = Vec::new();
        while let Kind::Or(either) = &rest.kind
            && let [Expr { kind: Kind::Call(order, pair), .. }, Expr { kind: Kind::And(both), .. }] = &either[..]
            && let [Expr { kind: Kind::Call(equality, copy), .. }, next] = &both[..]
            && matches!((order.name, equality.name), ("<" | ">", "="))
            // Each draw has a number, so only copies are equal.
            && (!pairs.is_empty() || pair == copy && pair.iter().any(|field| field.any(&is_drawn)))
        {
            pairs.push(pair);
            rest = next;
        }
        let (Kind::Call(operator, last), false) = (&rest.kind, pairs.is_empty()) else { return Ok(None) };
        pairs.push(last);
        let mut side = |at: usize| self.list(pairs.iter().map(|pair| &pair[at]), Self::expr);
        Ok(Some(format!("({}) {} ({})", side(0)?, operator.name, side(1)?)))
    }

    fn terms(&mut self, terms: &[Expr], between: &str, least: Hold) -> Result<String> {
        Ok(terms.iter().map(|term| self.operand(term, least)).collect::<Result<Vec<_>>>()?.join(between))
    }

    fn operator(&mut self, symbol: &str, arguments: &[Expr]) -> Result<(String, Hold)> {
        let [left, right] = arguments else {
            return Ok((format!("{symbol} {}", self.terms(arguments, "", Hold::Atom)?), Hold::Other));
        };
        let (own, least_left, least_right) = match symbol {
            "*" | "/" | "%" => (Hold::Product, Hold::Product, Hold::Cast),
            "+" | "-" => (Hold::Sum, Hold::Sum, Hold::Product),
            "||" if matches!(left.kind, Kind::Call(function, _) if function.name == symbol) => {
                (Hold::Concatenation, Hold::Concatenation, Hold::Cast)
            }
            "||" => (Hold::Concatenation, Hold::Cast, Hold::Cast),
            "=" | "<>" | "<" | "<=" | ">" | ">=" => (Hold::Comparison, Hold::Sum, Hold::Sum),
            _ if in_words(symbol) != symbol => (Hold::Comparison, Hold::Cast, Hold::Cast),
            _ => (Hold::Other, Hold::Cast, Hold::Cast),
        };
        let (left, right) = (self.operand(left, least_left)?, self.operand(right, least_right)?);
        Ok((format!("{left} {} {right}", in_words(symbol)), own))
    }

    pub(super) fn call(&mut self, name: &str, arguments: &[Expr]) -> Result<String> {
        match (name, arguments) {
            ("current_date" | "current_time" | "current_timestamp" | "localtime" | "localtimestamp", []) => {
                Ok(name.to_uppercase())
            }
            ("extract", [Expr { kind: Kind::Constant(unit), .. }, value])
                if let Some(Some(unit)) = unit.try_as_str()
                    && identifier(unit) == unit =>
            {
                Ok(format!("EXTRACT({unit} FROM {})", self.expr(value)?))
            }
            _ => Ok(format!("{}({})", identifier(name), self.list(arguments, Self::expr)?)),
        }
    }

    fn case(&mut self, operand: Option<&Expr>, arms: &[(Expr, Expr)], otherwise: &Expr) -> Result<String> {
        let mut words = vec!["CASE".to_owned()];
        words.extend(operand.map(|operand| self.expr(operand)).transpose()?);
        for (condition, result) in arms {
            let condition = match (operand, &condition.kind) {
                (Some(_), Kind::Call(_, compared)) => &compared[1],
                _ => condition,
            };
            words.push(format!("WHEN {} THEN {}", self.expr(condition)?, self.expr(result)?));
        }
        Ok(format!("{} ELSE {} END", words.join(" "), self.expr(otherwise)?))
    }

    fn subscripted(&mut self, array: &Expr, subscripts: &[Subscript]) -> Result<String> {
        let mut text = self.expr(array)?;
        if !matches!(array.kind, Kind::Column(_)) {
            text = format!("({text})");
        }
        for subscript in subscripts {
            let mut bound =
                |bound: Option<&Expr>| bound.map_or(Ok(String::new()), |it| self.operand(it, Hold::Atom));
            text += &match subscript {
                Subscript::Item(index) => format!("[{}]", bound(Some(index))?),
                // psql would take `:name` for one of its variables.
                Subscript::Slice(from, to) => {
                    format!("[{} : {}]", bound(from.as_ref())?, bound(to.as_ref())?)
                }
            };
        }
        Ok(text)
    }

    /// Only a relation gives a row's fields names.
    fn row(&mut self, fields: &[(String, Expr)]) -> Result<String> {
        if fields.iter().all(|(name, _)| name.is_empty()) {
            return Ok(format!("ROW({})", self.list(fields, |printer, (_, value)| printer.expr(value))?));
        }
        if let Some(relation) = self.relation_with(fields) {
            return Ok(relation);
        }
        let field = |printer: &mut Self, (name, value): &(String, Expr)| {
            Ok(format!("{} AS {}", printer.expr(value)?, identifier(name)))
        };
        let (fields, alias) = (self.list(fields, field)?, "\"whole row\"");
        Ok(format!("(SELECT {alias} FROM (SELECT {fields}) AS {alias})"))
    }

    /// The name of the relation whose whole row has these fields.
    fn relation_with(&self, fields: &[(String, Expr)]) -> Option<String> {
        let ids = whole_row(fields)?;
        let (relation, _) = self.columns.get(ids.first()?)?;
        let has_names = || ids.iter().zip(fields).all(|(id, (name, _))| self.columns[id].1 == *name);
        (self.relations.get(relation) == Some(&ids) && has_names()).then(|| leading(relation))
    }

    /// The test has compared each of the subquery's columns with a value. Its last comparison has the operator.
    fn against_subquery(&mut self, quantifier: Quantifier, test: &Expr, query: &Query) -> Result<String> {
        let (mut values, mut operator, mut rest) = (vec![None; query.columns.len()], "=", vec![test]);
        while let Some(part) = rest.pop() {
            match &part.kind {
                Kind::Call(function, compared) if let [value, column] = &compared[..] => {
                    let position = query
                        .columns
                        .iter()
                        .position(|own| column.any(&|it| it.kind == Kind::Column(own.id)));
                    values[position.ok_or_else(|| Error::internal("a test has no column"))?] = Some(value);
                    operator = function.name;
                }
                _ => rest.extend(part.children().into_iter().rev()),
            }
        }
        let values = match Vec::from_iter(values.into_iter().flatten())[..] {
            [only] => self.operand(only, Hold::Sum)?,
            ref all => format!("({})", self.list(all.iter().copied(), Self::expr)?),
        };
        let rows = self.subquery(query)?;
        Ok(match (operator, quantifier) {
            ("=", Quantifier::Any) => format!("{values} IN {rows}"),
            _ if in_words(operator) != operator => {
                format!("{values} {} ({rows})", quantified(operator, quantifier))
            }
            _ => format!("{values} {} {rows}", quantified(operator, quantifier)),
        })
    }

    fn aggregate(&mut self, call: &Aggregate) -> Result<String> {
        let Aggregate { function, arguments, is_distinct, filter, order } = call;
        let (name, distinct) = (identifier(function.name), if *is_distinct { "DISTINCT " } else { "" });
        let keys = self.list(order, Self::sort_key)?;
        let mut text = match function.lowering {
            Lowering::OrderedSet(_) => {
                let direct = self.list(&arguments[..arguments.len() - order.len()], Self::expr)?;
                format!("{name}({direct}) WITHIN GROUP (ORDER BY {keys})")
            }
            Lowering::Aggregate(_) if arguments.is_empty() => format!("{name}(*)"),
            _ if order.is_empty() => format!("{name}({distinct}{})", self.list(arguments, Self::expr)?),
            _ => format!("{name}({distinct}{} ORDER BY {keys})", self.list(arguments, Self::expr)?),
        };
        if let Some(filter) = filter {
            text += &format!(" FILTER (WHERE {})", self.expr(filter)?);
        }
        Ok(text)
    }

    fn window(&mut self, Window { call, ignores_nulls, partition, order, frame }: &Window) -> Result<String> {
        let mut clauses = Vec::new();
        if !partition.is_empty() {
            clauses.push(format!("PARTITION BY {}", self.list(partition, Self::expr)?));
        }
        if !order.is_empty() {
            clauses.push(format!("ORDER BY {}", self.list(order, Self::sort_key)?));
        }
        if *frame != Frame::DEFAULT {
            let (start, end) = (self.frame_bound(&frame.start)?, self.frame_bound(&frame.end)?);
            clauses.push(format!("{} BETWEEN {start} AND {end}", frame.units.sql()));
        }
        let nulls = if *ignores_nulls { " IGNORE NULLS" } else { "" };
        Ok(format!("{}{nulls} OVER ({})", self.aggregate(call)?, clauses.join(" ")))
    }

    fn frame_bound(&mut self, bound: &FrameBound) -> Result<String> {
        let (offset, side) = match bound {
            FrameBound::Preceding(offset) => (offset, "PRECEDING"),
            FrameBound::CurrentRow => return Ok("CURRENT ROW".to_owned()),
            FrameBound::Following(offset) => (offset, "FOLLOWING"),
        };
        Ok(format!("{} {side}", offset.as_ref().map_or(Ok("UNBOUNDED".to_owned()), |it| self.count(it))?))
    }

    /// For a clause that casts its value by itself, such as LIMIT.
    pub(super) fn count(&mut self, count: &Expr) -> Result<String> {
        match &count.kind {
            Kind::Cast(value, CastKind::Implicit) => self.operand(value, Hold::Atom),
            _ => self.operand(count, Hold::Atom),
        }
    }

    fn sort_key(&mut self, key: &SortKey) -> Result<String> {
        Ok(self.expr(&key.value)? + direction(key))
    }
}

pub(super) fn direction(key: &SortKey) -> &'static str {
    match (key.is_descending, key.nulls_first) {
        (false, false) => "",
        (false, true) => " NULLS FIRST",
        (true, true) => " DESC",
        (true, false) => " DESC NULLS LAST",
    }
}

fn in_words(symbol: &str) -> &str {
    match symbol {
        "~~" => "LIKE",
        "!~~" => "NOT LIKE",
        "~~*" => "ILIKE",
        "!~~*" => "NOT ILIKE",
        _ => symbol,
    }
}

fn quantified(symbol: &str, quantifier: Quantifier) -> String {
    format!("{} {}", in_words(symbol), if quantifier == Quantifier::Any { "ANY" } else { "ALL" })
}

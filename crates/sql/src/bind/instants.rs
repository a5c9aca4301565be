//! A constant in a view or a default is read in the zone of the session that creates it. So that zone's offset is
//! written into the text that the catalog keeps, which then means the same to every reader, backup and dump.
//!
//! ```text
//! SELECT '2024-01-01' AS label FROM calls WHERE at >= '2024-01-01'
//! SELECT '2024-01-01' AS label FROM calls WHERE at >= '2024-01-01 00:00:00+09'
//! ```
//!
//! Only the analyser knows which constants are instants, and it knows nothing of the text. So each that might be one is
//! replaced by a day of its own, its *mark*, and the analysed plan shows which marks have become instants.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::ops::{ControlFlow, Range};

use arrow::array::Array;
use berth_types::{Code, Result};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Value, ValueWithSpan, Visitor};
use datafusion::sql::sqlparser::tokenizer::{Location, Span};

use crate::ast::folded;
use crate::functions::datetime::zone::is_instant;
use crate::functions::text::{array_text, print, reading};
use crate::literals::calendar::{DAY_US, Date};
use crate::literals::{Zone, timestamptz};
use crate::parse::with_statement;
use crate::walk::{Walk, each_expression};

/// Far from the times that a definition may have besides.
const FIRST_MARK_YEAR: i64 = 7001;

/// A quoted constant that would be another instant in another zone, or an array of such.
struct Constant {
    place: Range<usize>,
    text: String,
    /// As an instant in the session's zone.
    fixed: String,
    is_array: bool,
    /// As in `TIMESTAMPTZ '...'`, where no expression can take its place.
    follows_its_type: bool,
    /// A digest of the expression that has it. Copies of one agree in that, however their columns are qualified.
    beside: Option<u64>,
}

/// `instants_in` gives those that a query reads from its constants, in UTC.
pub(super) fn with_offsets(
    sql: &str,
    zone: &Zone,
    instants_in: impl Fn(&str) -> Result<HashSet<i64>>,
) -> Result<String> {
    with_instants_as(sql, zone, instants_in, |each| format!("'{}'", each.fixed))
}

/// Only an earlier build's view has such constants, which are read in each reader's zone. Cast from local times they
/// still are, in whatever zone the view is made again.
pub(super) fn with_local_times(
    sql: &str,
    instants_in: impl Fn(&str) -> Result<HashSet<i64>>,
) -> Result<String> {
    with_instants_as(sql, &Zone::default(), instants_in, |each| {
        let (written, brackets) = (&sql[each.place.clone()], if each.is_array { "[]" } else { "" });
        if each.follows_its_type {
            written.to_owned()
        } else {
            format!("CAST(CAST({written} AS TIMESTAMP{brackets}) AS TIMESTAMPTZ{brackets})")
        }
    })
}

fn with_instants_as(
    sql: &str,
    zone: &Zone,
    instants_in: impl Fn(&str) -> Result<HashSet<i64>>,
    spelt: impl Fn(&Constant) -> String,
) -> Result<String> {
    let constants = with_statement(sql, |statement| {
        let mut finder = Finder { sql, zone, open: Vec::new(), found: BTreeMap::new() };
        if let Statement::Statement(statement) = statement {
            let _ = statement.walk(&mut finder);
        }
        Ok(Vec::from_iter(finder.found.into_values()))
    })?;
    if constants.is_empty() {
        return Ok(sql.to_owned());
    }
    let instants_among = |marks: Vec<usize>| {
        let marked =
            replaced(sql, constants.iter().zip(&marks).map(|(each, mark)| (each, each.marked(*mark))));
        let instants = instants_in(&marked)?;
        let is_instant = |(_, mark): &(_, usize)| instants.contains(&(day_of(*mark) * DAY_US));
        Ok(Vec::from_iter(constants.iter().zip(marks).filter(is_instant).map(|(each, _)| each)))
    };
    // An expression that is also in GROUP BY or the like must stay like its copy, so those then share their marks.
    let shared = || {
        let mut first = HashMap::new();
        let mark = |(own, each): (usize, &Constant)| match each.beside {
            Some(digest) => *first.entry((each.text.clone(), digest)).or_insert(own),
            None => own,
        };
        constants.iter().enumerate().map(mark).collect()
    };
    let instants: Result<_> =
        instants_among((0..constants.len()).collect()).or_else(|_| instants_among(shared()));
    match instants {
        Ok(instants) => Ok(replaced(sql, instants.into_iter().map(|each| (each, spelt(each))))),
        Err(_) => Err(instants_in(sql).err().unwrap_or_else(|| {
            Code::Unsupported.error("not supported: these times without an offset in a view or a default")
        })),
    }
}

fn day_of(mark: usize) -> i64 {
    Date::new_year(FIRST_MARK_YEAR).days() + mark as i64
}

impl Constant {
    /// In digits, so that it is a number or a time of day too, if the constant is.
    fn marked(&self, mark: usize) -> String {
        let Date { year, month, day } = Date::of(day_of(mark));
        let time = format!("{year}{month:02}{day:02}{}", if self.text.contains(':') { " 00:00" } else { "" });
        if self.is_array { format!("'{{{time}}}'") } else { format!("'{time}'") }
    }
}

/// The constants come in the order of their places.
fn replaced<'a>(sql: &str, constants: impl Iterator<Item = (&'a Constant, String)>) -> String {
    let (mut new, mut done) = (String::new(), 0);
    for (Constant { place, .. }, text) in constants {
        let before = &sql[done..place.start];
        // After a word, a quote could make that a prefix.
        let space = if before.ends_with(char::is_alphanumeric) { " " } else { "" };
        new += &format!("{before}{space}{text}");
        done = place.end;
    }
    new + &sql[done..]
}

/// Those that an analysed expression has read from constants.
pub(super) fn note_instants(
    expr: &Expr,
    instants: &mut HashSet<i64>,
) -> datafusion::error::Result<TreeNodeRecursion> {
    expr.apply(|part| {
        match part {
            Expr::Literal(ScalarValue::TimestampMicrosecond(us, Some(_)), _) => instants.extend(us),
            Expr::Literal(ScalarValue::List(list), _) if is_instant(list.values().data_type()) => {
                for at in 0..list.values().len() {
                    note_instants(&Expr::Literal(ScalarValue::try_from_array(list.values(), at)?, None), instants)?;
                }
            }
            // The items of `'{...}'` and of `ARRAY['...']` are read by a call.
            Expr::ScalarFunction(call)
                if call.name() == reading::READ.name
                    && matches!(call.args[1].as_literal(), Some(ScalarValue::List(null)) if is_instant(null.values().data_type())) =>
            {
                let texts = quoted_items(&call.args[0]);
                instants.extend(texts.iter().filter_map(|text| timestamptz(text, &Zone::default()).ok()));
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })
}

fn quoted_items(array: &Expr) -> Vec<String> {
    match array {
        Expr::Cast(cast) => quoted_items(&cast.expr),
        Expr::ScalarFunction(call) if call.name() == "make_array" => {
            call.args.iter().flat_map(quoted_items).collect()
        }
        Expr::Literal(ScalarValue::List(list), _) => {
            let items =
                (0..list.values().len()).filter_map(|at| ScalarValue::try_from_array(list.values(), at).ok());
            items.filter_map(|item| Some(item.try_as_str()??.to_owned())).collect()
        }
        Expr::Literal(text, _) => Vec::from_iter(text.try_as_str().flatten().map(str::to_owned)),
        _ => Vec::new(),
    }
}

struct Finder<'a> {
    sql: &'a str,
    zone: &'a Zone,
    /// For each open expression, the starts of the constants that are its own operands.
    open: Vec<Vec<usize>>,
    /// By their starts.
    found: BTreeMap<usize, Constant>,
}

impl Finder<'_> {
    fn offset(&self, Location { line, column }: Location) -> Option<usize> {
        let lines = self.sql.split_inclusive('\n').take((line as usize).checked_sub(1)?);
        let start: usize = lines.map(str::len).sum();
        let rest = &self.sql[start..];
        let mut offsets = rest.char_indices().map(|(at, _)| at).chain([rest.len()]);
        Some(start + offsets.nth((column as usize).checked_sub(1)?)?)
    }

    /// With whether the zone matters.
    fn fixed(&self, text: &[u8]) -> Option<(Vec<u8>, bool)> {
        let text = str::from_utf8(text).ok()?;
        let (instant, mut fixed) = (timestamptz(text, self.zone).ok()?, Vec::new());
        print::timestamptz(instant, self.zone, &mut fixed);
        let elsewhere = Zone::of_session("1").expect("it is an offset");
        Some((fixed, timestamptz(text, &elsewhere).ok() != timestamptz(text, &Zone::default()).ok()))
    }

    fn fixed_array(&self, text: &str) -> Option<(Vec<u8>, bool)> {
        let (mut items, mut any_differs) = (Vec::new(), false);
        for item in array_text::items(text)? {
            let mut written = Vec::new();
            match item {
                None => written.extend(b"NULL"),
                Some(item) => {
                    let (fixed, differs) = self.fixed(&item)?;
                    array_text::write_item(&fixed, &mut written);
                    any_differs |= differs;
                }
            }
            items.push(written);
        }
        Some(([b"{", &items.join(&b',')[..], b"}"].concat(), any_differs))
    }

    fn constant(&self, value: &Value, Span { start, end }: Span) -> Option<Constant> {
        let text = value.clone().into_string()?;
        let is_array = text.trim_start().starts_with('{');
        let fixed = if is_array { self.fixed_array(&text) } else { self.fixed(text.as_bytes()) };
        let fixed = String::from_utf8(fixed.filter(|(_, differs)| *differs)?.0).ok()?;
        let place = self.offset(start)?..self.offset(end)?;
        Some(Constant { place, text, fixed, is_array, follows_its_type: false, beside: None })
    }
}

impl Visitor for Finder<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.open.push(Vec::new());
        ControlFlow::Continue(())
    }

    fn pre_visit_value(&mut self, value: &ValueWithSpan) -> ControlFlow<()> {
        if let Some(constant) = self.constant(&value.value, value.span) {
            self.open.last_mut().into_iter().for_each(|own| own.push(constant.place.start));
            self.found.insert(constant.place.start, constant);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        let own = self.open.pop().expect("it was opened");
        if matches!(expr, ast::Expr::Value(_) | ast::Expr::Nested(_) | ast::Expr::Array(_)) {
            self.open.last_mut().into_iter().for_each(|outer| outer.extend(&own));
        } else if !own.is_empty() {
            let mut digest = DefaultHasher::new();
            discriminant(expr).hash(&mut digest);
            let _ = each_expression(expr, |part| {
                match part {
                    ast::Expr::Identifier(name) => Some(folded(name)).hash(&mut digest),
                    ast::Expr::CompoundIdentifier(words) => words.last().map(folded).hash(&mut digest),
                    ast::Expr::Cast { data_type, .. } => discriminant(data_type).hash(&mut digest),
                    _ => {}
                }
                ControlFlow::<()>::Continue(())
            });
            for start in own {
                let constant = self.found.get_mut(&start).expect("it was found");
                constant.beside = Some(digest.finish());
                constant.follows_its_type = matches!(expr, ast::Expr::TypedString(_));
            }
        }
        ControlFlow::Continue(())
    }
}

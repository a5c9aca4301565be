//! From a query's text straight to the template of its [shape](berth_sql::shapes), without parsing or binding most of it.
//!
//! A *stencil* is the text with a *hole* for each term of a WHERE that tests a column against constants:
//!
//! ```text
//! ... WHERE f.account IN (7, 8) AND f.day >= current_date - 30       ... WHERE f.account <> $1 AND f.day <> $2
//! ```
//!
//! It is bound and lowered once, and each hole becomes a slot. Each test is bound by itself, to a lone column of the
//! type that the stencil has there. journal/plan-shapes.md has the figures.
//!
//! Invariant: no stencil has seen its tests, and no test anything of its query but that type. The skim only proposes
//! where to cut. Unless both sides then lower to comparisons of the bare column, the query is planned whole.

mod cut;

use std::sync::{Arc, Weak};

use arrow::datatypes::{Field, Schema};
use berth_sql::Tables;
use berth_sql::literals::Zone;
use berth_sql::optimise::Optimiser;
use berth_sql::rules::optimiser::RuleSet;
use berth_sql::shapes::{Filling, Shapes, Template};
use berth_types::{Actor, Name, Result, RowRules, SearchPath, Table};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{LogicalPlan, LogicalTableSource};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use self::cut::{Cut, cut};
use crate::SessionValues;
use crate::bind::{self, Environment, Given, Statement, Uses};
use crate::lower::{lower, lower_with_holes};
use crate::outputs::Output;
use crate::parse::{Depth, skim, with_deep_statement, with_statement};
use crate::plan::{self, Bound, Reader, bind_for, type_of_parameter};
use crate::tree::{Expr, Kind, Query};
use crate::types::Type;

const SQL_BYTES_MAX: usize = 64 << 10;
/// The parts of the memory that stencils and tests each have. The rest is for shapes.
const PARTS: usize = 16;
/// Of a stencil or a test, beside its text and its context.
const ENTRY_BYTES: usize = 1 << 10;

pub struct Stencils {
    pub shapes: Shapes,
    stencils: Cache<Key, Entry, ByBytes>,
    /// A page's queries have the same tests. By the type of their column.
    tests: Cache<(Key, Type), Arc<Test>, ByBytes>,
}

type Key = (String, Arc<Context>);

/// What a text's meaning depends on, beside tables, parameters and the clock.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Context(SearchPath, SessionValues, Actor, Arc<RowRules>, Zone);

#[derive(Clone)]
enum Entry {
    /// So many times. Its shape may have a template by now, so it is tried again, ever more rarely.
    Unfit(u32),
    Kept(Arc<Stencil>),
}

struct Stencil {
    /// All that its binder was shown, and those of its `uses`. A definition may have megabytes, so none is held.
    shown: Vec<Weak<Table>>,
    used: Vec<Weak<Table>>,
    /// Of the column at each hole.
    types: Vec<Type>,
    template: Template,
    uses: Uses,
    outputs: Vec<Output>,
    depth: Depth,
}

struct Test {
    filling: Filling,
    /// As in [`Bound`].
    reusable: bool,
    period: Option<i64>,
}

#[derive(Clone)]
struct ByBytes;

impl Stencils {
    pub fn new(bytes: usize) -> Stencils {
        let (items, own) = (bytes / PARTS / ENTRY_BYTES, bytes / PARTS);
        let options = || {
            let mut options = quick_cache::OptionsBuilder::new();
            options
                .shards(1)
                .estimated_items_capacity(items)
                .weight_capacity(own as u64)
                .build()
                .expect("both are given")
        };
        Stencils {
            shapes: Shapes::new(bytes - 2 * own),
            stencils: Cache::with_options(options(), ByBytes, Default::default(), Default::default()),
            tests: Cache::with_options(options(), ByBytes, Default::default(), Default::default()),
        }
    }

    /// What [`with_plan`] gives `work`, and the depth of the statement. None if it must be planned whole.
    fn plan(
        &self,
        sql: &str,
        parameters: &[ScalarValue],
        environment: &Environment,
    ) -> Option<(Bound, Vec<Output>, Depth)> {
        let is_query = ["select", "with"].iter().any(|word| skim::starts_with(sql, word));
        let context = Arc::new(Context::of(environment).filter(|_| is_query && sql.len() <= SQL_BYTES_MAX)?);
        let is_typed = |number: usize| match &environment.parameters[..] {
            [] => parameters.get(number.wrapping_sub(1)).and_then(type_of_parameter).is_some(),
            declared => declared.get(number.wrapping_sub(1)).is_some_and(Option::is_some),
        };
        let Cut { stencil, tests } = cut(sql, is_typed)?;
        let optimiser = Optimiser::new(&environment.zone, environment.times);
        let (stencil, is_known, is_from_shape) =
            self.stencil((stencil, context.clone()), tests.len(), environment, &optimiser)?;
        let test = |(text, of): (String, &Type)| {
            self.test(((text, context.clone()), *of), parameters, environment, &optimiser)
        };
        let tests: Vec<_> = tests.into_iter().zip(&stencil.types).map(test).collect::<Option<_>>()?;
        let fillings = Vec::from_iter(tests.iter().map(|test| &test.filling));
        let mut optimised = stencil.depth.with_stack(|| self.shapes.filled(&stencil.template, &fillings))?;
        optimised.reusable = tests.iter().all(|test| test.reusable);
        let lasts = tests.iter().all(|test| test.reusable || test.period.is_some());
        let period = tests.iter().find_map(|test| test.period).filter(|_| lasts);
        let tables = stencil.used.iter().map(Weak::upgrade).collect::<Option<_>>()?;
        let bound = Bound {
            tables,
            period,
            is_from_shape,
            is_from_stencil: is_known,
            ..Bound::new(optimised, stencil.uses.clone())
        };
        Some((bound, stencil.outputs.clone(), stencil.depth))
    }

    /// Also says whether it, and whether its shape, was known.
    fn stencil(
        &self,
        key: Key,
        holes: usize,
        environment: &Environment,
        optimiser: &Optimiser,
    ) -> Option<(Arc<Stencil>, bool, bool)> {
        let tables = || environment.tables.values().map(|state| &state.table);
        let are_shown = |kept: &Stencil| kept.shown.iter().map(Weak::upgrade).eq(tables().cloned().map(Some));
        let times = match self.stencils.get(&key) {
            Some(Entry::Kept(kept)) if are_shown(&kept) && self.shapes.has(&kept.template) => {
                return Some((kept, true, true));
            }
            Some(Entry::Unfit(times)) => times,
            _ => 0,
        };
        let make = |statement, depth| {
            let environment = Environment { parameters: Vec::new(), ..environment.clone() };
            let Statement { mut query, change, mut uses, reads_clock, .. } =
                bind::statement(&statement, &environment)?;
            let (outputs, types) = (Output::all(&query), types_at_holes(&query, holes));
            query.drop_unused_outputs();
            let made = types.filter(|_| change.is_none() && !reads_clock).and_then(|types| {
                let lowered = lower_with_holes(&query, optimiser).ok().filter(|it| !it.reads_clock)?;
                let (template, is_known) = self.shapes.template(&lowered.plan, optimiser)?;
                let shown = tables().map(Arc::downgrade).collect();
                let used = std::mem::take(&mut uses.tables).iter().map(Arc::downgrade).collect();
                Some((
                    Arc::new(Stencil { shown, used, types, template, uses, outputs, depth }),
                    false,
                    is_known,
                ))
            });
            Ok(made)
        };
        let is_tried = times == 0 || times > 1 && times.is_power_of_two();
        let made = is_tried.then(|| with_deep_statement(&key.0, make).ok()?).flatten();
        let entry =
            made.as_ref().map_or(Entry::Unfit(times.wrapping_add(1)), |made| Entry::Kept(made.0.clone()));
        self.stencils.insert(key, entry);
        made
    }

    fn test(
        &self,
        key: (Key, Type),
        parameters: &[ScalarValue],
        environment: &Environment,
        optimiser: &Optimiser,
    ) -> Option<Arc<Test>> {
        let ((text, _), of) = &key;
        let is_current = |test: &Arc<Test>| test.reusable || test.period == environment.times.period();
        if let Some(known) = self.tests.get(&key).filter(is_current) {
            return Some(known);
        }
        let source =
            Arc::new(LogicalTableSource::new(Schema::new(vec![Field::new("c", of.form(), true)]).into()));
        let given = |_: &Name| Ok(Some(Given { source: source.clone(), columns: vec![("c".into(), *of)] }));
        let environment = Environment { tables: &Tables::new(), given: Some(&given), ..environment.clone() };
        let make = |statement| {
            let Statement { query, uses, reads_clock, .. } = bind_for(&statement, parameters, &environment)?;
            let test = lower(&query, parameters, 0, optimiser).ok().filter(|_| !uses.reads_actor).and_then(
                |lowered| {
                    let LogicalPlan::Projection(all) = &lowered.plan else { return None };
                    let filling = self.shapes.filling(&all.input, optimiser)?;
                    let reusable = !(reads_clock || lowered.reads_clock || filling.reads_clock);
                    let period = (!reusable && !lowered.reads_clock)
                        .then(|| optimiser.period_of(&lowered.plan).ok()?);
                    Some(Arc::new(Test { filling, reusable, period: period.flatten() }))
                },
            );
            Ok(test)
        };
        let test = with_statement(&format!("SELECT c FROM t WHERE c {text}"), make).ok()??;
        if (test.reusable || test.period.is_some()) && skim::parameter_count(text) == 0 {
            self.tests.insert(key, test.clone());
        }
        Some(test)
    }
}

/// Plans a client's statement, and calls `work` with that and its result's columns. What `work` returns must not be deep.
pub fn with_plan<T>(
    sql: &str,
    parameters: &[ScalarValue],
    (environment, stencils): (Environment, Option<&Stencils>),
    work: impl FnOnce(Bound, Vec<Output>) -> Result<T>,
) -> Result<T> {
    if let Some((bound, outputs, depth)) = stencils.and_then(|it| it.plan(sql, parameters, &environment)) {
        return depth.with_stack(|| work(bound, outputs));
    }
    with_statement(sql, |statement| {
        let environment = Environment { shapes: stencils.map(|it| &it.shapes), ..environment };
        let statement = bind_for(&statement, parameters, &environment)?;
        let outputs = Output::all(&statement.query);
        work(plan::plan_bound(statement, parameters, &environment, Reader::Client)?, outputs)
    })
}

/// None unless each hole is beside columns of one type.
fn types_at_holes(query: &Query, holes: usize) -> Option<Vec<Type>> {
    let mut found = vec![Vec::new(); holes];
    query.each_expr(&mut |expr| {
        if let Kind::Call(_, both) = &expr.kind
            && let [tested, Expr { kind: Kind::Parameter(hole), .. }] = &both[..]
        {
            let column = if let Kind::Cast(inner, _) = &tested.kind { inner } else { tested };
            found[*hole].push(matches!(column.kind, Kind::Column(_)).then_some(column.of));
        }
    });
    let only =
        |all: Vec<Option<Type>>| (*all.first()?).filter(|first| all.iter().all(|of| *of == Some(*first)));
    found.into_iter().map(only).collect()
}

impl Context {
    /// It names every field, so that a new one cannot be overlooked.
    fn of(environment: &Environment) -> Option<Context> {
        let Environment {
            tables: _,
            parameters: _,
            times: _,
            shapes: _,
            search_path,
            session,
            actor,
            rules,
            zone,
            given,
            files,
            calls_kernels,
            is_batch,
            has_stored_text,
            rule_set,
        } = environment;
        let is_usual =
            given.is_none() && files.is_empty() && !(*calls_kernels || *is_batch || *has_stored_text);
        (is_usual && *rule_set == RuleSet::All).then(|| {
            Context(search_path.clone(), session.clone(), actor.clone(), rules.clone(), zone.clone())
        })
    }
}

fn bytes_of((text, context): &Key) -> usize {
    ENTRY_BYTES + text.len() + format!("{context:?}").len()
}

impl Weighter<Key, Entry> for ByBytes {
    fn weight(&self, key: &Key, entry: &Entry) -> u64 {
        let own = if let Entry::Kept(kept) = entry { kept.template.bytes() } else { 0 };
        (bytes_of(key) + own) as u64
    }
}

impl Weighter<(Key, Type), Arc<Test>> for ByBytes {
    fn weight(&self, (key, _): &(Key, Type), test: &Arc<Test>) -> u64 {
        (bytes_of(key) + test.filling.bytes()) as u64
    }
}

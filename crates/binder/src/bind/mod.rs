//! From the syntax tree to the bound tree, in one pass.

mod calls;
mod change;
pub mod definitions;
mod expr;
mod files;
mod from;
mod grouping;
mod kernels;
mod names;
mod permissions;
pub mod policies;
mod query;
mod relations;
mod samples;
mod scope;
mod select;
mod sets;
mod windows;
mod with;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::SessionValues;
use crate::ast::folded;
use berth_sql::Tables;
use berth_sql::change::Change;
use berth_sql::literals::Zone;
use berth_sql::shapes::Shapes;
use berth_sql::times::Times;
use berth_types::{
    Actor, Binding, Code, ColumnsRead, Error, Name, Result, RowRules, SearchPath, StoredSql, Table, TableId,
};
use datafusion::logical_expr::TableSource;
use datafusion::sql::sqlparser::ast;

use crate::tree::{Column, ColumnId, Expr, Kind, Query, WithId};
use crate::types::Type;

/// All that a statement's meaning depends on, beside its text.
#[derive(Clone)]
pub struct Environment<'a> {
    pub tables: &'a Tables,
    /// Is asked for each name before `tables` is.
    pub given: Option<FindGiven<'a>>,
    /// What has been found for the statement's [calls that read files](crate::files).
    pub files: Vec<Arc<berth_types::FileTable>>,
    /// Whether a call that fits no line of the table may be of a kernel, as in an exported plan.
    pub calls_kernels: bool,
    pub search_path: SearchPath,
    pub session: SessionValues,
    pub actor: Actor,
    pub rules: Arc<RowRules>,
    pub zone: Zone,
    pub times: Times,
    /// The types that the client has declared.
    pub parameters: Vec<Option<Type>>,
    /// Whether each parameter's value is a list, with an item for each [run](Change::batching) of a change.
    pub is_batch: bool,
    /// Whether the statement is made of defaults, which an earlier build may have stored.
    pub has_stored_text: bool,
    /// Only for a whole query on tables. They change no meaning.
    pub shapes: Option<&'a Shapes>,
    pub rule_set: berth_sql::rules::optimiser::RuleSet,
}

pub type FindGiven<'a> = &'a dyn Fn(&Name) -> Result<Option<Given>>;

/// A system table, or another fragment's output.
pub struct Given {
    pub source: Arc<dyn TableSource>,
    /// One for each field of the source.
    pub columns: Vec<(String, Type)>,
}

/// A statement that changes or locks rows is bound as the query that gives them.
pub struct Statement {
    pub query: Query,
    pub change: Option<Change>,
    /// `None` for one that is neither declared nor used.
    pub parameters: Vec<Option<Type>>,
    pub uses: Uses,
    /// Whether a constant such as `'today'` has been read, so that the tree is right for this run alone.
    pub reads_clock: bool,
}

/// What a statement has looked up. Grants and the cache of plans depend on it.
#[derive(Debug, Clone, Default)]
pub struct Uses {
    /// What the statement's own names have meant. Those inside its views are not among them.
    pub bindings: Vec<Binding>,
    /// All tables and views, also those that views read, by id.
    pub tables: Vec<Arc<Table>>,
    /// The keys under which a new table would hide one that was found further along the search path.
    pub passed_over: Vec<String>,
    /// Those that stand in a FROM clause of the statement itself.
    pub read: Vec<TableId>,
    /// Of every table and view in a FROM clause, also inside views and policies.
    pub columns: BTreeSet<ColumnsRead>,
    /// Whether a view, a default or a policy has asked who the user is.
    pub reads_actor: bool,
    /// The name of an [opaque view](RowRules::opaque_views) in which a join or a subquery chooses rows or values.
    pub opaque_join: Option<String>,
    /// Whether a plain opaque view joins, groups, ranks or limits its rows.
    pub relates_hidden_rows: bool,
}

impl<'a> Environment<'a> {
    /// That of a new session, in a transaction that begins now.
    pub fn new(tables: &'a Tables) -> Environment<'a> {
        Environment {
            tables,
            given: None,
            files: Vec::new(),
            calls_kernels: false,
            search_path: SearchPath::default(),
            session: SessionValues::default(),
            actor: Actor::default(),
            rules: Arc::default(),
            zone: Zone::default(),
            times: Times::now(),
            parameters: Vec::new(),
            is_batch: false,
            has_stored_text: false,
            shapes: None,
            rule_set: Default::default(),
        }
    }
}

impl Uses {
    /// The keys of the tables and views that the statement names itself.
    pub fn named(&self) -> Vec<String> {
        self.bindings.iter().map(|binding| binding.key.clone()).collect()
    }
}

pub fn statement(statement: &ast::Statement, environment: &Environment) -> Result<Statement> {
    let mut binder = Binder::new(environment);
    let (query, change) = binder.by_its_age(|binder| binder.statement(statement), |_, _, _| false)?;
    Ok(binder.finish(query, change))
}

/// The keys of the tables and views that a statement names itself, up to its first mistake.
pub fn named(statement: &ast::Statement, environment: &Environment) -> Vec<String> {
    let mut binder = Binder::new(environment);
    _ = binder.statement(statement);
    binder.uses.named()
}

struct Binder<'a> {
    environment: &'a Environment<'a>,
    /// As declared, or as their first use has settled them.
    parameters: Vec<Option<Type>>,
    /// Those that stand for JSON paths. They come as text, and are told as open, since a declared text is no path.
    path_parameters: BTreeSet<usize>,
    uses: Uses,
    reads_clock: bool,
    terms: expr::Terms,
    /// Where the expression that is being bound stands.
    place: Place,
    /// From the outermost query's to the innermost.
    scopes: Vec<Scope>,
    /// The innermost query's.
    level: Level,
    /// Those in scope, from the outermost.
    with_queries: Vec<WithQuery>,
    /// The stored definitions that are being bound, from the outermost.
    open_views: Vec<OpenView>,
    rights: Rights,
    /// `None` in a statement's own text, unless that is to be stored.
    stored: Option<StoredSql>,
    earlier: expr::Earlier,
    /// The fields of each column that holds a function's row, since a record's type does not tell them.
    rows_of_calls: BTreeMap<ColumnId, Vec<(&'static str, Type)>>,
    columns_made: u32,
    with_queries_made: u32,
    views_opened: usize,
}

/// A clause, and what it may have.
#[derive(Debug, Clone, Copy)]
struct Place {
    /// As in "aggregate functions are not allowed in WHERE".
    name: &'static str,
    has_aggregates: bool,
    has_windows: bool,
    has_sets: bool,
    /// If not, it is kept as text and put into other statements, so it has no subquery, column or parameter.
    has_references: bool,
}

impl Place {
    /// One that gives a value for each row.
    const fn plain(name: &'static str) -> Place {
        Place { name, has_aggregates: false, has_windows: false, has_sets: false, has_references: true }
    }

    fn check_aggregate(self) -> Result<()> {
        let message = || format!("aggregate functions are not allowed in {}", self.name);
        if self.has_aggregates { Ok(()) } else { Err(Code::Grouping.error(message())) }
    }

    fn check_window(self) -> Result<()> {
        let message = || format!("window functions are not allowed in {}", self.name);
        if self.has_windows { Ok(()) } else { Err(Code::Windowing.error(message())) }
    }

    /// For an output, which another clause has named.
    fn check(self, output: &Expr) -> Result<()> {
        match output.kind {
            Kind::Aggregate(_) | Kind::Grouping(_) => self.check_aggregate(),
            Kind::Window(_) => self.check_window(),
            _ => output.children().into_iter().try_for_each(|child| self.check(child)),
        }
    }
}

/// What a FROM clause, or a part of one, brings into sight.
#[derive(Clone, Default)]
struct Scope {
    relations: Vec<Named>,
    /// What a bare name can mean, and `*` does. A column that a join has merged is an expression.
    columns: Vec<(String, Expr)>,
}

/// A relation whose name is in sight.
#[derive(Clone)]
struct Named {
    name: String,
    columns: Vec<(String, Expr)>,
    /// The fields of its whole row, where they are not `columns`: a view's table may have gained or renamed some.
    fields: Option<Vec<(String, Expr)>>,
    /// A function's, whose name also stands for its one column.
    is_scalar: bool,
    /// For a table or a view without an alias, whose columns may be named with its schema.
    origin: Option<Origin>,
    /// Whether an outer join may find no row of it.
    is_optional: bool,
    /// A column that is NULL only then.
    never_null: Option<Expr>,
}

#[derive(Clone)]
struct Origin {
    /// The schema that FROM has named it with.
    written_schema: Option<String>,
    /// `None` for one that is [`Given`].
    table: Option<Arc<Table>>,
}

/// What is known of one SELECT while its clauses are bound.
#[derive(Default)]
struct Level {
    /// Columns with smaller ids are those of the queries around it.
    first_column: u32,
    /// Those from this id on are not of its FROM, but of its subqueries.
    end_of_input: u32,
    /// Those of its WINDOW clause, with the windows that they build on written out.
    windows: Vec<(String, ast::WindowSpec)>,
    /// What a bare name means if no input has it.
    aliases: Vec<(String, Expr)>,
    /// Where expressions are compared with keys, subqueries that are written alike must be bound alike.
    subqueries: Option<std::collections::HashMap<ast::Query, Query>>,
}

/// A query whose quoted constants, NULLs and open parameters can still take the types of what stands beside it.
struct Draft {
    query: Query,
    /// Those outputs, by position. In `query` they are text.
    unknowns: Vec<(usize, expr::Bound)>,
}

/// The outputs of a SELECT.
struct List {
    outputs: Vec<(String, Expr)>,
    /// As in a [`Draft`].
    unknowns: Vec<(usize, expr::Bound)>,
}

struct WithQuery {
    id: WithId,
    name: String,
    alias: ast::TableAlias,
    /// `None` until they are known. Only under RECURSIVE is it in sight before that.
    columns: Option<Vec<Column>>,
    reads: usize,
}

/// What is kept track of for privileges and policies.
#[derive(Default)]
struct Rights {
    /// The innermost open view, with whose owner's rights tables are read.
    through: Option<TableId>,
    /// The relations whose use is not in [`Uses::columns`] yet, each with its columns.
    relations: Vec<(Option<TableId>, TableId, Vec<ColumnId>)>,
    /// The tables whose policies' subqueries are being bound.
    open_policies: Vec<TableId>,
    /// Whether a change is known to read its own table's columns, so that the policies for SELECT bind it too.
    reads_target: bool,
}

struct OpenView {
    /// What its names meant when it was created.
    sources: Vec<berth_types::PlainSource>,
}

impl<'a> Binder<'a> {
    fn new(environment: &'a Environment<'a>) -> Binder<'a> {
        Binder {
            environment,
            parameters: environment.parameters.clone(),
            path_parameters: BTreeSet::new(),
            uses: Uses::default(),
            reads_clock: false,
            terms: expr::Terms::default(),
            place: Place::plain("this place"),
            scopes: Vec::new(),
            level: Level::default(),
            with_queries: Vec::new(),
            open_views: Vec::new(),
            rights: Rights::default(),
            stored: environment.has_stored_text.then_some(StoredSql::Written),
            earlier: expr::Earlier::default(),
            rows_of_calls: BTreeMap::new(),
            columns_made: 0,
            with_queries_made: 0,
            views_opened: 0,
        }
    }

    fn statement(&mut self, statement: &ast::Statement) -> Result<(Query, Option<Change>)> {
        match (self.change(statement)?, statement) {
            (Some((query, change)), _) => Ok((query, Some(change))),
            (None, ast::Statement::Query(query)) => Ok((self.query(query)?, None)),
            (None, _) => unreachable!("all else is a change"),
        }
    }

    fn finish(mut self, query: Query, change: Option<Change>) -> Statement {
        self.note_columns_read(&query);
        Statement {
            query,
            change,
            parameters: (0..)
                .zip(self.parameters)
                .map(|(at, of)| of.filter(|_| !self.path_parameters.contains(&at)))
                .collect(),
            uses: self.uses,
            reads_clock: self.reads_clock,
        }
    }

    /// Whether the text is one that an earlier build has accepted and stored, and so must keep its meaning.
    fn is_earlier(&self) -> bool {
        self.stored == Some(StoredSql::Written)
    }

    /// Earlier builds had all of DataFusion's functions.
    fn may_call_kernels(&self) -> bool {
        self.environment.calls_kernels || self.stored.is_some_and(|form| form != StoredSql::Resolved)
    }

    fn new_column(&mut self, name: impl Into<String>, of: Type) -> Column {
        self.columns_made += 1;
        Column { id: ColumnId(self.columns_made - 1), name: name.into(), of }
    }

    fn copies(&mut self, columns: &[Column]) -> Vec<Column> {
        columns.iter().map(|column| self.column_for(&column.name, &column.value())).collect()
    }

    /// A new one, which is to have this value.
    fn column_for(&mut self, name: &str, value: &Expr) -> Column {
        let column = self.new_column(name, value.of);
        self.note_column(&column, Some(value));
        self.rows_of_calls.extend(self.columns_of_call(value).map(|fields| (column.id, fields)));
        column
    }

    /// Runs `work` with `scope` as the innermost.
    fn within<T>(&mut self, scope: &mut Scope, work: impl FnOnce(&mut Self) -> T) -> T {
        self.scopes.push(std::mem::take(scope));
        let outcome = work(self);
        *scope = self.scopes.pop().expect("it was pushed above");
        outcome
    }

    fn at<T>(&mut self, place: Place, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.place, place);
        let outcome = work(self);
        self.place = outer;
        outcome
    }

    /// Fails unless a call of a set-returning function may stand here.
    fn check_set_call(&self) -> Result<()> {
        let message = || format!("set-returning functions are not allowed in {}", self.place.name);
        if self.place.has_sets { Ok(()) } else { Err(Code::Unsupported.error(message())) }
    }

    fn check_parameter(&self) -> Result<()> {
        self.check_reference("a parameter")
    }

    fn check_reference(&self, what: &str) -> Result<()> {
        if self.place.has_references {
            Ok(())
        } else {
            Err(unsupported(format!("{what} in {}", self.place.name)))
        }
    }
}

fn unsupported(feature: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!("not supported: {feature}"))
}

fn ambiguous(name: &str) -> Error {
    Code::AmbiguousColumn.error(format!("column reference \"{name}\" is ambiguous"))
}

/// Gives the first columns the names that an alias lists. `kind` is what it is an alias of.
fn rename<'a>(
    names: impl ExactSizeIterator<Item = &'a mut String>,
    alias: &ast::TableAlias,
    kind: &str,
) -> Result<()> {
    if alias.columns.len() > names.len() {
        let (name, available, given) = (folded(&alias.name), names.len(), alias.columns.len());
        let message =
            format!("{kind} \"{name}\" has {available} columns available but {given} columns specified");
        return Err(Code::InvalidColumnReference.error(message));
    }
    if alias.columns.iter().any(|column| column.data_type.is_some()) {
        return Err(unsupported("a list of columns with their types, after an alias"));
    }
    names.zip(&alias.columns).for_each(|(name, given)| *name = folded(&given.name));
    Ok(())
}

fn words(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect()
}

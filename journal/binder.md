# The binder

**Problem.** DataFusion's binder chose operators by Arrow types, and about 37 passes before and after it tried to turn its
choices into PostgreSQL's. No expression carried its SQL type, so four modules guessed it again from the plan, by lists of
function names. `nullif` was in 22 files. Patching did not converge: `typing/` grew from 1,507 to 4,861 lines, and the README still
had fifteen rows of wrong answers.

We measured it with a matrix: twelve operators and constructs, UNION and sixteen functions, over columns of fifteen types and
four kinds of constant. That is 4,997 statements, of which PostgreSQL 15 answers 2,126.

| | Repairs | Binder |
|---|---|---|
| PostgreSQL answers, and Berth's value or type differs, or it refuses | 425 | 0 |
| Only Berth answers | 118 | 42 |

The 42 are `%` of floats (40), which worked before and can mean only one thing, and `trunc` of an unknown (2), which
PostgreSQL finds ambiguous only because it can also truncate a MAC address.

## Options

1. **Go on repairing.** Each fix was small, and each made the next harder. See the numbers above.
2. **Keep DataFusion's binder, and carry SQL types in fields' metadata.** Not built. DataFusion drops that metadata in most
   expressions, which is why `uuid` and JSON already had Arrow types of their own. Nor does it have a value of no type yet.
3. **Our own binder over PostgreSQL's parser (`pg_query`).** Not built. It has positions for every node, but QUALIFY, GROUP BY ALL
   and `try_cast` would go, and every install would need libclang.
4. **Our own binder over sqlparser.** Chosen.

We had planned a setting that chose between the two paths, and a count of statements that fell back. We built neither: the new
path was written on a branch, where the existing tests were the count, and the old passes were deleted before it was merged.

## Design

`bind` makes a tree in which each expression has a `Type` and each cast is written. `lower` turns that into DataFusion's plan.
[The table of functions](function-table.md) and [stored definitions](stored-definitions.md) have entries of their own.

- **A value of no type cannot reach the tree.** A quoted constant, NULL and an open parameter are a `Bound::Unknown`, which only
  `coerce` turns into an expression. Most of the old wrong answers were a constant that had been given a type too early.
- **Overloads and common types follow chapter 10 of PostgreSQL's manual,** step by step (`functions/resolve.rs`, `types/casts.rs`).
  The rules give the right answer only over PostgreSQL's own candidates. So one that Berth lacks still has a line, which fails once
  it is chosen; and one that only Berth has is tried only if no other fits. Otherwise `round(5, 2)` would be a float.
- **A modifier is a part of the type.** A `CHAR(n)` is unpadded, as it is stored, and a `bpchar` of no length has its spaces. A
  function that takes a `bpchar` gets the argument uncast, so `code = 'a'` stays a comparison by which a scan can skip.
- **BETWEEN, IN and comparisons of rows become plain comparisons,** as in PostgreSQL. That copies operands, and nesting doubles
  the copies with each level. The old passes measured each operand by printing it as SQL. The binder counts terms as it goes, and
  refuses a statement that copies over a million.
- **A long list of rows is a set again in the plan** (`lower/row_lists.rs`). At first we left it as comparisons, and 30,000 pairs over 300,000 rows took
  8.8 s, where the old passes took 3.0. It now takes 2.6. These are single runs on a busy host.
- **It is more lenient than PostgreSQL in three places,** where programs that ran before would have broken for nothing: a polymorphic
  function of only unknowns takes text; `$1 IS NULL OR n = $1` takes its type from the second place; and `INTERVAL '2' WEEK`.

## Positions

An error's encoding is read by other builds, and has no room for a new field. So its position is left out of that encoding, and only a
planner process, which is of the same build, sends it beside the error. sqlparser keeps no place for an operator or a cast, so we
point at the start of the innermost expression that failed, where PostgreSQL points at the operator.

## The system's tables

They had a second pipeline, with DataFusion's binder and no planner. Since only the planner can decorrelate a subquery, 879 lines
took out of the syntax tree whatever read an empty table, and rewrote what known clients were known to send. pg_dump 15.20 added one
subquery, and could dump no table.

| Way to run their subqueries | |
|---|---|
| Port those rewrites to the bound tree | The next release of any client may break it again |
| Run a subquery once for each outer row | General, but quadratic in the number of columns, with a plan built for each row |
| Present them as replicated tables, and run the planner's graph in one process | A table's column cannot be an `oid`, a `regproc` or an `int2vector` |
| **Import the plan as for a submitted fragment, whose inputs are batches in memory** | Chosen: `planner/src/local.rs` has about 100 lines |

The catalog's tables now have PostgreSQL's columns and types, from a generated list, so an empty one needs no special case.
All its functions are one kernel, which asks the process for the catalog. An executor finds a function by its name, so a kernel
made for each query would have needed a registry to be passed through the planner. pg_dump and psql of 15.20, 16, 17 and 18 then worked
but for a few missing functions and a setting. With 600 tables, `pg_dump --schema-only` takes 2.1 s and `\d` 0.5 s, both as before.

What failed:

- We read a parameter that is cast to `regclass` as its number. SQLAlchemy sends a name there, which only the catalog can read. It is now
  a parameter of text.
- We expected that no rewrite would be left. But asyncpg has a correlated recursive query in an arm of a CASE, and the planner has no join
  for that. The old pipeline knew that `typtype` is never `'d'`. Now the rows are looked at (`introspection/arms.rs`), so it is right for any kind.
- JDBC passes the row of `_pg_expandarray` through a subquery, and a record's type does not say what its fields are. The binder
  notes which columns hold a function's row (`bind/expr/rows.rs`). At first the function gave the item alone, which failed older drivers: they take `n` from the subquery too.
- The stand-in for a default that cannot be dumped was a CASE of NULLs. That is text now, and no longer fits every column.

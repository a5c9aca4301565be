# Stored definitions

## The problem

At 5c98419e the catalog kept a view, a materialized view and a default as the user's text, and whichever build read it bound it again.
So each fix to typing changed old definitions, and then needed a shim. We had five:

- one that searched a view's text for `date_trunc`, `date_bin` or `generate_series`, to cast its outputs back to local times;
- one that searched it for `sqrt` and its kin, to cast floats back;
- one that took `tags || 'x'` for an item, but only in a view or in a default that an `INSERT` used, and not in a `COPY` or a dump;
- one that let numbers pass for dates in stored text;
- 279 lines that planted dates from the year 7001 in a query and planned it, to learn which of its constants were instants.

A dump had to edit the text too, to follow renamed tables and columns, and guessed from its words whether a new column might capture a name.
Dependencies went by bare column name, so a view held on to its columns' namesakes. Five of the README's known issues had this cause.
The new binder changes the type of about one expression in five, so it would have needed far more shims.

## What to store

| Option | For | Against |
|---|---|---|
| The bound tree, as PostgreSQL does | Nothing is resolved twice | The tree becomes a format. Each change to it, or to the table of functions, needs a migration, and a dump still needs a printer |
| SQL with ids in it, as Materialize does | Renames cost nothing | The parser needs new syntax, and 5c98419e could not read it |
| **Printed SQL, beside the list of sources that views already had** | It is plain SQL, so the printer also serves dumps. The sources already bind a name to a table's key and a column's position | A reader parses and binds it, as before. It is longer than what was written |

We chose the last. `print` writes every cast, every constant with its type, and every name with its relation. What is left for a later
binder to decide is the overload for arguments that have exactly its types.

**No field was added to the catalog.** A table's definition also travels between nodes in an encoding by position, so a new field would have broken a rolling upgrade.
A comment at the start of the text says what it is: `/* resolved */`, `/* converted */`, or nothing for what an earlier build stored. Every build reads
past it, and a backup keeps it. A default, which is only a string, gets the same mark for nothing.

We first hoped to need no mark at all, by reading all stored text leniently and printing text on which the leniency does nothing. That fails on `1024 * 1024 * 4096`:
it was a bigint and is now an error, and both spell it alike.

Until `FINISH UPGRADE`, a new definition is stored as it was written, since 5c98419e lacks some functions that the printer names, such as `like_escape`.
Only its `timestamptz` constants are replaced, at the places where the binder read them, or each reader would take them in its own zone.
We first printed such a definition whole, to save those 20 lines. 5c98419e then refused the first one that we tried, which compared a `CHAR`.

## Earlier text

`bind/expr/earlier.rs` has the old meanings, and gives them in PostgreSQL's own terms, so that they can be printed. `FINISH UPGRADE` and `RESTORE`
store the result. Until then, and for a definition that fails to convert, the same code runs at each reading.

To find those meanings we made views with 5c98419e, recorded their rows, restored a backup of them into the new build, and compared. Numbers counted as equal to 13 digits.

| Views of | How many | Errors or other values, at the first run | Cause of most |
|---|---|---|---|
| one operator or function over 15 types | 2,205 | 10 | `min` of a boolean; statistics, which were then unfinished for all queries |
| the queries of `tests/slt` | 1,598 | 38 | recursion whose rounds had other types than its first term |
| the examples in DataFusion's manual | 213 | 16 | `first_value(x ORDER BY y)`, `percentile_cont(x, 0.5)`, `range` in `FROM` |

Five of the 4,016 still differ. Two pad a `CHAR` as PostgreSQL does, one is a `try_cast` that now succeeds, one names Arrow's types, and one lacks an overload. `tests/compat/meanings.py` keeps a view of each kind that we mended.

**Integers were the trap.** 5c98419e computed a literal, a `coalesce(n, 0)` or a difference of dates as a bigint, but still divided their `sum` as a whole number.
Our first rule simply widened such arithmetic. That made the `sum` a numeric, which would have given `sum(a * b) / 7` a fraction, with no error.
Widening nothing would instead have made `coalesce(n, 0) * 86400000` overflow. So the binder notes which values are bigints only for their range, also through subqueries, and casts their sums back.
Arithmetic on a table's own columns and constants is left alone, so that an old materialized view still answers new queries.

**Outputs are cast to the types that the catalog lists,** but for a `char` that is listed as text, and a numeric that is listed as an integer or a float.
5c98419e gave those as they were, and `extract(second ...)` would lose its fraction. Conversion never changes the listed columns, since other views depend on them.
For the same reason a converted view can be replaced by a query whose integer it lists as a bigint.

## The printer

With brackets around every operator, a sum of 100 terms would pass the parser's limit on depth. So it knows seven ranks, and brackets all else.
Each definition is bound again from its printed text before it is stored. Of 1,619 queries of `tests/slt`, all that can be views gave the same types and rows as views on the first run.
Two faults showed later. A cast put inside a grouping set's constant output no longer equalled its key, and a whole row of an outer join gained a second `CASE` with each printing.

## What is left

- A constant that a build up to 33dacdf stored without an offset gets the zone of the session that converts it. [Nothing records its creator's](bugs/earlier_definitions_have_no_zone.md).
- A converted view that calls one of DataFusion's functions which the table lacks works, but a `pg_dump` of it cannot be restored.
- In an earlier view a quotient has PostgreSQL's digits and no longer 16 places.
- Every rollup is built again once, since its id digests its plan.

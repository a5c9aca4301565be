# What a query of PostgreSQL's catalog costs

**The problem.** Such a query runs in a planner process, from an input that described every table and every column. So at 5,000 tables `SELECT current_database()` took 400 ms, and every BI tool and driver asks several such things before a dashboard.

## Options

1. **Keep the catalog's tables in each planner, as Arrow.** A query would scan 200,000 columns in a few milliseconds. But `reltuples` changes with every commit, each role sees other tables, and dbt changes the catalog between any two queries, each time for the whole price again. Not built.
2. **Let the planner call back for a table.** The views are run while the query is bound, before its conditions are known, and the planner's protocol has one request and one reply. Not built.
3. **Guess from the query's constants, and trust that.** Simple, and wrong for `relname <> 'x'`.
4. **Guess, verify, and run again if the guess was too narrow.** Chosen. The guess cannot make an answer wrong, so it can stay crude.

The verifier works on the bound tree. Each use of a catalog table needs a condition that ties the row's table to constants, or to the values that a bounded use really has. Going by values spares a list of which columns hold ids of tables: `reltoastrelid` turns out to be 0, and `classoid` 1259.
Functions such as `pg_table_is_visible` record what they look up. Whatever is not understood reaches all tables.

## Figures

`bench/run catalog`: tables of 40 columns, the median of 9, in ms. One run each, side by side on a busy host.

| | 50 tables, before | after | 5,000 tables, before | after |
|---|---|---|---|---|
| `current_database()` | 9.4 | 1.8 | 402 | 1.3 |
| One table's `information_schema.columns` | 24 | 19 | 588 | 17 |
| JDBC's `getColumns` | 42 | 38 | 706 | 29 |
| `psql -c '\d t'`, with psql's start | 251 | 229 | 5,403 | 203 |
| The names of all tables | 9.0 | 6.1 | 497 | 35 |

The last row gains by leaving the columns out, which are gathered only if something reads them.

PostgreSQL answers `getColumns` in about 2 ms. What is left here is not profiled. It does not grow with the tables, and each query plans every view that it names.
A condition outside a subquery in `FROM` does not reach into it, and a schema's name bounds nothing.

## What went wrong

- `pg_attrdef.oid` and `pg_policy.oid` number the rows of all tables, so they would have changed with the scope. A query that reads them gets all tables.
- The first random test compared 200 queries, of which only 7 were both narrowed and had rows. Its conditions now lean to the columns that bound a use.

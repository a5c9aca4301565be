# Padded values no longer found a `CHAR`

**How it showed.** Once a `CHAR(5)` was kept without its spaces (d10), `'BGO  '` missed it as `$1::varchar`, in `= ANY($1)`, beside a subquery or an outer
query's column, in a `VARCHAR(n)` column, in a materialized view and in a table from `CREATE TABLE AS`. `LIKE 'BGO %'` missed it too. Most of these had worked on padded data.

**Cause.** Only a bare constant beside a column of the same query lost its spaces, and nothing gave them back.

**Fix.** `typing/padding.rs` follows every modifier through a plan, into subqueries and out of them. Beside a `char` it trims constants, their arrays and `varchar(n)`s,
and it pads one for `LIKE`, regular expressions' operators, `concat` and `octet_length`. The same search gives `CREATE TABLE AS` its modifiers, and a materialized view its `char`s.

**Test.** `tests/slt/chars.slt`, and `tests/sql/test_declared_types.py` for parameters and views.

**Cost.** `CREATE TABLE AS` describes its query too. A join of a `CHAR` with a `VARCHAR(n)` is on an expression, so it is not made within buckets. A `LIKE` on a `CHAR` skips rows
only if its pattern ends in `%` and has no space or `_`.

[Showing the padding](char_shown_without_padding.md) came later.

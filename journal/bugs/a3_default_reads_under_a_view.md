# A default could read the tables under a view

**How it showed.** With `SELECT` on a view of `count(*)` alone, a role got the table's salaries from a subquery in the default of
a temporary table.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Defaults were checked by a skim for `SELECT`, and by running all of a table's as one joined text, in which one could
comment out the next. A stored default was then resolved without the check for internal names.

**Fix.** Each default is parsed by itself, in a planner, and its tree may have no subquery, column, parameter, window, aggregate
or set-returning function (`resolve/standalone.rs`). The same check runs at every use, so a default that an older build stored is
refused too. The arguments of `EXECUTE` go the same way.

**Test.** `test_a_default_reads_no_table` in `tests/test_roles.py`, and `tests/slt/defaults.slt`.

**Cost.** One more call of a planner for an `EXECUTE` with arguments, and for a `COPY` that leaves out a column with a default.

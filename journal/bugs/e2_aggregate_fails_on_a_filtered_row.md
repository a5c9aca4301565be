# An aggregate failed on a row that its `FILTER` drops

**How it showed.** With `GROUP BY`, `max(wide::integer) FILTER (WHERE wide < 1000)` got `22003`, in chunks of under 96 rows. An outside test of the operators found it.

**Cause.** The arguments were computed for all rows. A guard made up for that by its own list of what can fail, and not for a call with `ORDER BY`.

**Fix.** If all rows at once fail, `Call::add_to_groups` computes only those that the filter passes. With an `ORDER BY`, each argument and key that may fail is guarded.

**Elsewhere.** A correlated `max(wide::int)` was computed for groups that no outer row asked for. It no longer is.

**Test.** `tests/slt/single_values.slt` and `tests/slt/guarded_conditions.slt`.

**Cost.** A correlated aggregate of a value that may fail reads the outer rows twice.

# `test AND f(x)` ran `f` on rows that failed the test

**How it showed.** `jsonb_typeof(j) = 'array' AND jsonb_array_length(j) > 0` failed, anywhere but at the top of a `WHERE`. An outside comparison with PostgreSQL found it.

**Cause.** Both sides are computed for a whole batch, and the planner guarded a list of six operations.

**Fix.** If the right side of an `AND` or an `OR` fails, the executor computes it again for the rows that the left leaves open (`exec/src/operators/fast_paths.rs`).

**Not chosen.** A `CASE` around every call that may fail would cost all queries, and hide conditions by which scans skip.

**What failed.** The wrapper asked its operand for its whole field, for both its type and its nullability. So each term of a chain doubled the time. An outside test of the fix found that.

**Test.** `tests/slt/distributed/short_circuits.slt` and `tests/sql/test_needless_work.py`.

**Cost.** A batch with such a row is computed twice. No plan changes.

# A window function over `CHAR`s of mixed lengths failed if its value was shown twice

**How it showed.** `min(z), max(z)` of `lag(code, 1, 'none')` got `0A000`, and a panic under `ROLLUP`. `EXPLAIN (FORMAT plan)` of `max(coalesce(code, 'none'))` was refused for a zero byte.

**Who found it.** A tester of [the fix that caused it](mixed_chars_after_more_operators.md).

**Cause.** Each use added a twin of the call, and DataFusion takes two equal window calls for a common expression. The key of `min` and `max` had a zero byte in it.

**Fix.** A call that is there already serves again. The key ends its value by an escape that SQL can hold. `nullif` passes padding on too.

**Test.** `tests/slt/distributed/mixed_chars.slt`, and `test_the_greatest_of_mixed_chars_is_exported` in `tests/sql/test_declared_types.py`.

**Cost.** One more `replace` for each row of such a `min` or `max`. A materialized view still does not answer it.

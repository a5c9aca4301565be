# Two window calls that turned out equal got `0A000`

**How it showed.** `lag(1 + 1) OVER w` could not stand beside `lag(2) OVER w`.

**Who found it.** It was a known issue.

**Cause.** DataFusion took the two calls for a common subexpression, and moved it into a projection, where no window is computed.

**Fix.** That rule is kept from a plan that has such calls (`has_equal_windows` in `sql/src/rules/optimiser.rs`).

**Test.** The last query of `tests/slt/windows_and_groups.slt`.

**Cost.** Such a query shares no subexpressions.

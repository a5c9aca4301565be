# A condition was tried on the other side of a join

**How it showed.** `o.code = c.code AND o.code::int > 2` failed on a code that only `c` had (g10). `substring('abc' FROM key)` above an outer join got `XX000` (y12).
Outside tests of policies and of the optimiser found them.

**Cause.** `push_down_filter` copies any condition on a key to the other side. For an outer join it first runs the condition on an untyped NULL.

**Fix.** The rule is shown no keys. Berth makes the copies itself, of conditions that can never fail (`crates/sql/src/rules/filters.rs`), and runs nothing.

**Test.** `tests/slt/guarded_conditions.slt`.

**Cost.** Arithmetic, `LIKE` and most functions of a key no longer filter the other side early. Comparisons and lists do.

# An inner join lost a key that had become constant

**How it showed.** Every row joined every row, and a `DELETE ... USING` emptied its table. One side of the key was a `CASE` that folded only once an
outer join had become an inner one. An outside reading of the optimiser found it. 0.1.0 has it too.

**Cause.** `eliminate_cross_join` takes joins apart, and drops a key that fits none of those that it builds. Its guard listed one such kind of key.

**Fix.** The rule runs only where every key is one column against one column, of a type that it hashes, and NULLs do not match. After each rule
an audit checks that no join has lost a condition ([sound rules](../sound-rules.md)).

**Test.** `tests/slt/simplified_conditions.slt`, and the tests in `crates/sql/src/rules/audit.rs`.

**Cost.** The audit walks a plan with joins once for each rule.

# A table made from an `EXCEPT` of an integer and a bigint had an integer

**How it showed.** A later `INSERT` of 5000000000 got `22003`. So it did after `INTERSECT`. [The fix to computed integers](computed_integers_in_a_table.md) caused it.

**Who found it.** A tester who tried to break the fixes to types.

**Cause.** These are bound as joins, and only the left side's bounds were read.

**Fix.** `bounds` in `sql/src/typing/integers.rs` reads both sides, as for a `UNION`.

**Test.** `tests/slt/computed_integers.slt`.

**Cost.** None.

# A `UNION` that starts with NULL had no type for the query that reads it

**How it showed.** Over `SELECT NULL AS x UNION ALL SELECT ...`, `x + interval '1 hour'` dropped a date's hour, `7 / x` of a real had single precision, and `||` joined `jsonb`, arrays and bytes as texts. Since numbers no longer pass for dates, `x + 30 > current_date` also got `42883`.

**Who found it.** A tester who tried to break the fixes to types.

**Cause.** A `UNION` claims the type of its first arm until the plan is coerced. Operators are chosen before that.

**Fix.** Once an item of `FROM` is bound, such a NULL gets the other arm's type, if that is a date, a timestamp, a real, bytes, JSON, a UUID or an array of text (`sql/src/typing/nulls.rs`). The check of dates and numbers passes over a value with a column that still has no type.

**Test.** `tests/slt/null_arms.slt`.

**Cost.** An older plain view with such an expression now computes the right type, which may not be the one that it was made with.

**What is left.** Other types, whose claims may still change. A value that a subquery computes from such a column can still be refused beside a date. `test_a_union_that_starts_with_null` is expected to fail.

**What failed.** A tester of the fix found a rare regression: `nullif` or `greatest` of a date and a timestamp claims a type that it loses later, and the NULL keeps it. That is a known issue. The dropped hour was worse, so the fix stays.

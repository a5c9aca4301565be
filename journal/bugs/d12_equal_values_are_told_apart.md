# Equal `jsonb` values and intervals were told apart

**How it showed.** `1.0 = 1` held for `jsonb`, but not in `GROUP BY`, `DISTINCT`, `PARTITION BY`, `NOT IN`, `EXCEPT`, `CASE x WHEN` or `nullif`.
`1 day` was not `24 hours` in an array, or for a recursive `UNION`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Floats, intervals and `jsonb` each had their own correction, applied in a different set of places, and only floats inside arrays.

**Fix.** One function, `canonical`, writes equal values alike and keeps their type, also inside arrays and rows. The analyser applies it wherever
values are compared, grouped or joined (`sql/src/rules/keys.rs`), and a recursive `UNION` calls it. A group shows a value that one of its rows has.
Grouping sets take the same path, and so no longer refuse intervals. The bucket hash is unchanged.

**Test.** `tests/slt/distributed/equal_keys.slt`, under every override.

**Cost.** One more pass over each such key, and a `min` for each group. In a window, `min` and `max` of arrays of intervals or of JSON, and an order of arrays
of JSON, went by the spelling and are now `0A000`.

**What was not done.** The executor's tables still go by the spelling. A correlated subquery runs once for each distinct outer value, and there
`1` and `1.0` must stay apart, since it may print them.

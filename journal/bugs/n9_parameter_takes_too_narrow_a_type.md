# A parameter or a quoted constant took too narrow a type

**How it showed.** `sum(CASE WHEN free THEN 0 ELSE price END * $1)` was 0 for 0.25 with asyncpg, since `$1` was described as an integer. `coalesce(day, instant) < $1` dropped `+09` with any driver, and so did a quoted constant beside a `CASE`. A parameter that was declared as text made text of a `CASE` or a `UNION` of numbers, whose `max` was then 9 and not 10.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Until the plan is coerced, a `CASE` or a `UNION` claims the type of its first arm. Parameters, quoted constants, the operands of arithmetic and the sides of `INTERSECT` and `EXCEPT` all took their types from that claim. A function's parameter got the first type that it would accept.

**Fix.** `CommonType` works from the leaves up, and now leaves each `CASE` and `UNION` with its final type (`typing/final_types.rs`). Text beside a number there is `42804`. The casts that the binder adds to operands are marked as guesses, and made again once types are final. To describe a statement, `typing/open_parameters.rs` takes a copy of the plan through the same steps, and types each parameter as it meets it, by the ranks that quoted constants have. `extract` and `round` count as numerics there, and `power`, `log`, `round`, `width_bucket`, `age` and their kin name their own types. `extract(...) = ANY($1)` takes floats, since an integer cannot yet be looked for among decimals.

**Test.** `tests/clients/test_described_types.py`, and `tests/slt/final_types.slt`. One `UNION` in `distributed/datafusion.slt` now has PostgreSQL's digits.

**Cost.** Describing a statement with open parameters types its plan once or twice more. A `CASE` or a `UNION` of a text column and a number is now refused, as in PostgreSQL.

**Not tried further.** A cast of a `CASE`'s first arm while it is bound would lose digits, since a quotient or a `lag` gets its own final type only later.

# Numbers passed for dates and timestamps

**How it showed.** `DELETE ... WHERE day < 20240105` deleted every row, and `day > 2024-01-01` matched all. An `INSERT ... SELECT` or a
`bigint` parameter stored epoch seconds as a time in 1970. PostgreSQL refuses these. A tester of the clients found it.

**Cause.** Arrow casts between numbers and times, and DataFusion compares them. Only `SET` and some cells of `VALUES` were checked.

**Fix.** `typing/mixing.rs` looks at the bound plan once its parameters have their values: comparisons, choices, set operations and casts,
which include those to a column's type. A statement with parameters is not checked when it is described, since their types may be guesses.
Stored views and defaults, and submitted plans, keep their meaning. The first attempt forgot that `COPY` computes defaults by a query of its own.

**Test.** `tests/slt/dates_and_numbers.slt`, and `tests/sql/test_dates_and_numbers.py`, which has a backup that fcc8f3c made.

**Cost.** One more pass over a plan. A cast gets `42804` where PostgreSQL has `42846`, since a new code would change the protocol.
A view or a default that mixes them cannot be made again from a `pg_dump` until its text is corrected.

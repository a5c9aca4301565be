# `EXECUTE` cut its arguments to the lengths in `PREPARE`

**How it showed.** After `PREPARE p(VARCHAR(5))`, a longer text was cut and stored, where PostgreSQL keeps it whole or refuses it. Numbers and times were rounded, and `ORDER BY $1` became a position. A tester of the clients found it.

**Cause.** An argument is written into the statement as a cast to its type as written, or in brackets.

**Fix.** The type loses its length, scale or precision, and a `CHAR` becomes a `VARCHAR`, which compares with a `CHAR` as one. A small integer without a type is written with its sign (`session/execute.rs`).

**Test.** `tests/slt/execute.slt`.

**Cost.** A `CHAR` argument keeps the spaces at its end beside a `TEXT`.

**What failed.** Nothing.

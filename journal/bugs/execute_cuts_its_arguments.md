# `EXECUTE` cut its arguments to the lengths in `PREPARE`

**How it showed.** After `PREPARE p(VARCHAR(5))`, a longer text was cut and stored, where PostgreSQL keeps it whole or refuses it. Numbers and times were rounded, and `ORDER BY $1` became a position. A tester of the clients found it.

**Cause.** An argument is written into the statement as a cast to its type as written, or in brackets.

**Fix.** The type loses its length, scale or precision, and a `CHAR` or a `NUMERIC` takes those of its constant. A small integer without a type is written with its sign (`session/execute.rs`).

**Test.** `tests/slt/execute.slt`.

**Cost.** A `CHAR` argument that is no plain constant is a `VARCHAR`, and such a `NUMERIC` shows ten places. A product of two `NUMERIC` arguments is rounded to 20 places, as that of other wide decimals is.

**What failed.** At first every `CHAR` became a `VARCHAR`, and every `NUMERIC` showed ten places. A tester of the fix had a `DELETE` take the row with the spaces. Then a `NUMERIC` had no digit to spare, and another tester had a recursive query overflow.

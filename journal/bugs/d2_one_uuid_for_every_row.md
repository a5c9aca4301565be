# DEFAULT gen_random_uuid() gave every row one UUID

**How it showed.** `COPY` and `ADD COLUMN` computed it once. As the key of a `COPY` in upsert mode, three rows were confirmed and
one was kept.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Volatility was judged by looking a text's words up among the registered functions, and `gen_random_uuid` is written in
terms of another.

**Fix.** It is judged on the syntax tree, by what each call is written as (`resolve/calls.rs`). `COPY` and Flight ingest draw a
volatile default for each row, with one query for each batch. `ADD COLUMN` and `EXECUTE` refuse one, as they did `random()`. `SET
(a, b) = (SELECT ...)` is judged once its views are written out.

**Test.** `test_copy_draws_a_volatile_default_for_each_row` and the one after it in `tests/test_changes.py`, and
`tests/slt/defaults.slt`.

**Cost.** A query for each batch of a `COPY` that leaves such a column out.

# A `CHAR` missed a padded parameter in `MERGE`, `coalesce` and subqueries

**How it showed.** A client read `'OSL  '` and bound it again. `MERGE ... USING (VALUES ($1, 5))` then inserted a second row, and `code = coalesce($1, code)` found none.

**Who found it.** A tester of the clients.

**Cause.** A parameter lost its spaces only directly beside the `CHAR`. A cast to `varchar[]` was one to `text[]`.

**Fix.** A parameter of text, and an item of a `varchar[]`, is followed through the plan as a `VARCHAR`.

**Test.** `test_a_char_that_was_read_finds_its_row_as_a_varchar_parameter` in `tests/sql/test_declared_types.py`.

**Cost.** One that was no `varchar` lost its spaces there too, [which was mended](text_parameter_matches_a_char.md).

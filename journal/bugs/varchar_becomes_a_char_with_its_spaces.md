# A `VARCHAR` became a `CHAR` with the spaces at its end

**How it showed.** After `ALTER ... TYPE CHAR(5)`, no comparison found the rows that had held `'OSL  '`, and a key let an equal value in. A tester of the clients found it.

**Cause.** The statement looks for values that the new type would change. Since a `VARCHAR` beside a `CHAR` loses its spaces, that comparison found none.

**Fix.** They are compared as text, so the statement is refused, as it is for a `TEXT` (`session/alter.rs`).

**Test.** `test_no_value_with_spaces_at_its_end_becomes_a_char` in `sql/test_declared_types.py`.

**Cost.** Trim such a column first. One that an earlier build has changed so is mended by `UPDATE ... SET code = rtrim(code)`.

**What failed.** Nothing.

# Restored rows expired with no word

**How it showed.** A table with `retention` lost its old rows within seconds of a restore that had reported them.

**Cause.** Retention is part of the definition, and goes by the time of now.

**Fix.** That is what the source would have done too, so it stays. The restore now names each table that has such rows, and says how to
keep them: `RESET (retention)` in the same transaction. The backup still has them.

**Test.** `test_a_restore_says_how_to_keep_rows_that_are_past_their_retention` in `tests/test_restore.py`.

**Cost.** None.

# fcc8f3c could not change the rows with a `NUMERIC[]` that a later build wrote

**How it showed.** Before `FINISH UPGRADE`, or after going back, its `UPDATE` or `DELETE` of such rows in a table without a key got `40001` every time. A tester of operations found it.

**Cause.** Until then such a column is a `DECIMAL(37,18)[]`, whose items this build shows, and stored, with 10 places. fcc8f3c deletes a row by the text that it would print, which has 18.

**Fix.** All 18 are stored, and 10 are shown as before (`sql/src/values/stored.rs`). Values of 17 other types were tried across the two builds, and none has this.

**Test.** `test_the_earlier_build_changes_the_numeric_arrays_that_this_one_wrote` in `tests/faults/test_upgrade.py`, which needs a build of fcc8f3c.

**Cost.** Up to 8 bytes more for each item of such a column. Every build reads both forms.

**What failed.** Nothing.

**Left.** Rows that 864d94a wrote keep their 10 places, and so fcc8f3c still cannot change those.

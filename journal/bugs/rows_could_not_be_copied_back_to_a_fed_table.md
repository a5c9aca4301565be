# The recovery pages' `INSERT` was refused on a fed table

**Found by** following "Undo a mistake" on a table from which a feed had deleted a key.

**How it showed.** Copying rows back from a restored copy got `0A000`: the table "would not know" of deletes that it had recorded itself.

**Cause.** Any marker in the source refused a statement that could not carry it.

**Fix.** The statement passes if the target has a marker of that key with at least that version, for each of the source's. Markers are never dropped, so that stays true.
Asking whether the source was restored from the target would be cheaper, but wrong after a `TRUNCATE` of the one or a feed into the other. Writing the markers would delete rows that SQL has put back.

**Test.** `test_rows_are_copied_back_from_a_restore_while_the_table_has_all_its_deletes` in `tests/test_copied_versions.py`.

**Cost.** The coordinator holds the source's markers, about 130 bytes each, within its client's memory, and reads the target's. A join or a `MERGE` is still refused, since its keys cannot be traced.

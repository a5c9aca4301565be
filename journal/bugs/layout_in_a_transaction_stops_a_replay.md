# A change of layout inside a transaction made every replay fail

**Found by** following the manual from outside.

**How it showed.** After a restore and `BEGIN; ALTER TABLE ... SET (buckets = 5); COMMIT`, each undone load got `42710`.

**Cause.** The copy's rows were in that commit, and passed for added by SQL.

**Fix.** The commit says so if the copy is all that it wrote there, by an edit that 0.3.0 reads and ignores.

**Test.** `tests/test_loads_and_renames.py`.

**Cost.** None.

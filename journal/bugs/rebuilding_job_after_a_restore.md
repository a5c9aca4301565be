# Only the first repeat of a job that remakes its table was stored

**How it showed.** A daily job drops, creates and loads its table under a label. After a restore to day 1, day 2 was stored again, and day 3 changed nothing. An outside test of the operator's tools found it.

**Cause.** The table that day 2 made had no [lineage](../lineage-of-restored-tables.md).

**Fix.** A reload that drops a restored table passes its lineage to the one that takes its name. Other commits do not, since their table may be a copy that has the rows.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** None.

# A repeated load stored nothing after a restore (o7, K4)

**How it showed.** A table was restored in the same cluster, and its later loads were sent again with `LABEL` or `RESUME`. They succeeded and stored nothing. It was a caveat, which an outside test of backups reproduced at c10d57bf.

**Cause.** Labels and lists of files outlived their rows.

**Fix.** A restore commits `Edit::Rewind`, by which the catalog knows [which commits a table lacks](../lineage-of-restored-tables.md). A label whose commits all lie among those is committed again, once. Each part of a `RESUME` has a label too, so its files are loaded again. A load is refused if only some of its tables were restored, or if nothing tells.

**What else was weighed.** Forgetting the labels at the restore would double a load after that restore was undone, or if it had two tables. A version in the list of files cannot be exact, since a commit does not know its own.

**Elsewhere.** An outside test of the fix found that a job which drops its table still passed for done. It is now loaded again, or refused if it swaps its table in. `RESTORE TABLE` after `TRUNCATE` in one transaction got `42P07`, and now follows the transaction's own table. A label still counts after `TRUNCATE` or `DELETE`, which remove rows on purpose.

**Test.** `tests/test_repeated_loads.py`.

**Cost.** Feature version 7. Earlier restores, and earlier parts, are not known. The parts of all `RESUME`s share 10,000 labels, and an older one counts as present.

# One role's names kept `read-backup` from reading any table

**How it showed.** With tables `a` and `"A"` in any schema, or a column with an empty name, every query of `scripts/read-backup` failed.

**Cause.** It makes a view of every table first. DuckDB ignores the case of names, and takes no empty one.

**Fix.** Such tables are `by_id.tID`, and the script says which. None of them keeps the name, so that one cannot pass for another. Such a column is `?column?`.

**Test.** `test_a_backup_is_read_though_names_differ_only_in_case`.

**Cost.** None.

# `read-backup` gave the column `"Name"` for `name`

**How it showed.** A query of `name` had the other column's values, with no error. A tester found it.

**Cause.** DuckDB ignores the case of names, and renames all but the first of a view's namesakes.

**Fix.** As with tables, none of them keeps the name. Each gets `#` and its number, and the script says so.

**Test.** `test_a_backup_is_read_though_columns_differ_only_in_case`.

**Cost.** None.

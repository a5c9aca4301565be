# A view from a partial backup read other columns

**How it showed.** `BACKUP TABLE ages` saved a view alone. Its table was made again with `age` and `salary` swapped, and the restored view gave salaries.
An outside test of the operator's tools found it at c10d57bf.

**Cause.** The check passed over a table that the backup lacked, and ran only for `RESTORE TABLE`.

**Fix.** A partial backup saves the definitions of the tables that its views and policies read. Every restore checks every source. With an earlier partial backup it goes by the names in the view.
The check now knows a column's former names (see o1), so a view is also restored after its column was renamed, which was a known issue.

**Test.** `tests/test_restored_rights.py`, and `test_a_view_is_restored_by_itself_after_its_column_was_renamed`.

**Cost.** A partial manifest has one more field, which earlier builds pass over.

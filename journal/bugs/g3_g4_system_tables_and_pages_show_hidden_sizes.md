# System tables and the console showed hidden names and sizes

**How it showed.** The console's advice gave a role with no grant the name and the row count of every table with a summary. `system.views` counted the rows that a policy hid.
An outside test of rights found it at c10d57bf.

**Cause.** Everything was shown unless it was listed, and the filter knew only columns called `table_name`.

**Fix.** `introspection/audience.rs` lists the rows and the columns of each system table that a role may see. Any other column is NULL, and any other table empty. The console's advice uses the same test. That also closed the names in `system.losses` and the sizes in `system.snapshots`.

**Test.** `tests/test_side_doors.py` searches every system table and page, which it finds in the code, for a hidden name, count and value.

**Cost.** None.

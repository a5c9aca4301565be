# A view that was made during a table's swap read another column

**How it showed.** One transaction dropped a table and put a copy with its columns in another order in its place. A view that was made before that commit then gave the tax for the price, for good. A tester of operations found it.

**Cause.** `DROP` looked for views only when it ran. The commit asked only that each view find a table of that name, with columns of those types in those places.

**Fix.** A commit gets `2BP01` if a plain view that it leaves as it is reads a table or a view that it drops (`Snapshot::check_drops`).

**Test.** `test_a_view_that_is_made_during_a_swap_reads_no_other_column` in `test_ddl_conflicts.py`.

**Cost.** Such a swap fails also where its copy has the same columns, as it would have if the view had come first.

**What failed.** Nothing.

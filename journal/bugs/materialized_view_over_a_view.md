# A materialized view stood on a plain view, and was empty

**How it showed.** A table was replaced by a plain view of its name and columns. A materialized view of that table, restored by itself or made beside the open transaction, then had no rows. A tester of operations found it.

**Cause.** A commit checked that the source was no materialized view and had the columns. A plain view has columns too, and buckets that are empty.

**Fix.** A new commit that would bring this about gets `2BP01` (`ViewSource::check_types`). The log may hold such commits, so applying one checks nothing more.

**Test.** `test_a_materialized_view_never_stands_on_a_plain_one` in `test_restore.py`.

**Cost.** None. A view that an earlier build left so stays empty until it is dropped.

**What failed.** Nothing.

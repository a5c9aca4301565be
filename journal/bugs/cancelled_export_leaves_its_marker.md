# An export that was cancelled as it began left its marker

**How it showed.** Its repeat got `58P02`, in 10 of 55 tries.
An outside test of the fixes to backups and exports found it.

**Cause.** The write of the marker went on after the cancel, and ended after the export had looked for it.

**Fix.** It looks again with its second sweep, 10 s later.

**Test.** `test_an_export_that_is_cancelled_as_it_begins_takes_its_marker_away` in `tests/test_rival_exports.py`.

**Cost.** A repeat within those 10 s may still get `58P02`.

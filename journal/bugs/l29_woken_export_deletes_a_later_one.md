# A coordinator that woke deleted a later export

**How it showed.** It was paused while it named its files. The folder was removed and exported again, as the manual says. The first then woke, and only `_SUCCESS` was left.
An outside test of the lake found it at c10d57bf.

**Cause.** A failed export deleted its parts by their names, which are the same in every export.

**Fix.** It deletes no part that may have a name: the marker stays then anyway, and the folder must be removed. It deletes the marker only if that has its own id.
An export that finds its marker gone fails, where it used to report the other's files as its own.

**Rejected.** The id in the parts' names would break programs that read `part-00000.parquet`. Looking at the marker before deleting parts leaves a gap for a pause.

**Elsewhere.** The marker and `_SUCCESS` had [the same gap](woken_export_finishes_a_later_one.md).

**Test.** `tests/test_rival_exports.py`.

**Cost.** Two more requests for each export. One that fails while naming leaves those parts beside its marker.

# A coordinator that woke declared a later export finished

**How it showed.** It was paused at the end of an export. The folder was removed and exported again. The first then woke, deleted the second's marker and wrote `_SUCCESS` beside no rows.
It was reasoned during [an earlier fix](l29_woken_export_deletes_a_later_one.md), and then shown by holding its requests.

**Cause.** Both steps followed a look at the marker, and a pause may come between any two steps.

**Fix.** Each step has its own condition. `_SUCCESS` is made from the staged file `begun`, which goes with the folder, and which is now written before the marker. On a disk the marker is moved into the staging folder, and on S3 it is deleted with `If-Match`. The marker is also looked at before any part is named.

**Rejected.** A marker with the export's id in its name needs no condition, but `UNFINISHED.parquet` is documented, and is also the claim. On a store that ignores `If-Match`, the later export can still lose its marker, and then fails. It gets no early `_SUCCESS`.

**Test.** `tests/test_rival_exports.py`. Its proxy checks `If-Match`, which the test store does not. Neither Amazon's S3 nor a pause on a disk was tried.
Without that check, `test_an_export_that_wakes_spares_a_later_one_on_a_store_without_conditions` in `tests/test_open_files.py` is expected to fail.

**Cost.** Up to six more requests for each export to a folder, one of them on a new connection.

# A late request put a finished export's marker back

**Found by** a reproduction from outside, with a proxy that holds a request.

**How it showed.** The write of `UNFINISHED.parquet` was cut and repeated, and the export succeeded. The store then carried out the first try, and the folder failed every reader for good.

**Cause.** The library repeated the request unseen, and the marker was looked for only once.

**Fix.** The first try is made alone. If the store does not answer it, the export goes on, and its coordinator removes a marker with that export's id every 5 s for 15 minutes. After that S3 refuses the request's signature.

| Also weighed | Outcome |
|---|---|
| Fail the export when a try is in doubt | One cut fails an export, and the late marker spoils the next one to that place instead |
| Copy the marker from a staged file | A plain copy takes no condition on most stores, so two exports could both claim the place |
| Write it as an upload in parts, which ends only once | It needs a condition on the upload's end, and checksums of copied parts, for every export. Some stores lack those |

**What stays.** Readers get an error until the next look. If the coordinator stops within those minutes, a marker that comes after that stays: with `_SUCCESS` beside it, delete it.

**Test.** `test_a_marker_that_is_written_late_spoils_no_export` in `tests/test_rival_exports.py`.

**Cost.** One more connection for each export, and 180 small requests after such a fault.

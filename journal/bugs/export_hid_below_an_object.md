# An export hid below an object

**Found by** a reproduction from outside, on MinIO.

**How it showed.** An export to `s3://lake/archive` succeeded though an object had that name. A read of the place then gave that object's rows.

**Cause.** On S3 only what lay below the place was looked for, and MinIO lists nothing below an object's name.

**Fix.** An export goes on only if a listing shows its own marker. Asking for an object of the place's name was tried first: that misses one further up, and s3s-fs answers it with 500 for a folder.
A store that lists both, as S3 does, takes the export, and a read of the place gives its rows.

**Test.** `test_an_export_does_not_hide_below_an_object` in `tests/test_s3_server.py`.

**Cost.** One more listing for each export.

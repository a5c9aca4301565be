# One cut reply let a Delta table's replaced rows in

**How it showed.** The reply to the listing of `_delta_log` was cut once, and a load of one partition's folder stored the old row beside the new.
An outside test of the lake found it at c10d57bf.

**Cause.** `check_above` dropped every error of its listings, and `check_folder` did the same on disk.

**Fix.** Only a refusal or a missing folder is passed over. Iceberg is also known by its manifests, since ten thousand of them can be listed before its metadata.

**Test.** The three tests of logs and manifests in `tests/test_s3_replies.py`.

**Cost.** A read fails while a folder above it gives errors.

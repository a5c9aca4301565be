# One bad reply of S3 failed an export

**How it showed.** An export to one file failed if a reply was cut or empty while the file was named. One of over 5 MiB failed if the reply to the end of its upload was lost.
Outside tests of the lake saw both.

**Cause.** The library names a file in three requests, and does not repeat those whose replies it cannot parse. It does repeat the end of an upload, which the store no longer knows.

**Fix.** The naming is repeated as a whole. After either error, a file that has the export's id counts as written.

**Test.** `tests/test_s3_replies.py`.

**Cost.** None without a fault.

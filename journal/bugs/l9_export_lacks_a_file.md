# An export succeeded without one of its files

**How it showed.** S3 answered one copy with 200 and a body that had no result. The export reported 500,000 rows, and about 406,000 were there.
An outside test of the lake found it at c10d57bf.

**Cause.** The library looks only for an error in that body.

**Fix.** Every S3 client reads its replies through `backup/src/s3_replies.rs`, which demands a whole `CopyObjectResult`, and otherwise has the request repeated.

**Elsewhere.** The library already refuses a reply without its fields for a bulk delete, and for the end of an upload in parts.

**Test.** `test_an_export_is_whole_though_one_reply_is_not` in `tests/test_s3_replies.py`. A unit test cuts a reply at every byte.

**Cost.** No further request.

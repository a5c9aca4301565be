# An error in a page of a listing ended it

**How it showed.** The second page was a 200 with an error in its body. A load took 1,000 of 1,500 files, with no error.
An outside test of the lake found it at c10d57bf.

**Cause.** The library takes any XML for a page, and does not read `IsTruncated`.

**Fix.** The [same layer](l9_export_lacks_a_file.md) checks the root element, and that a truncated page has a token. Backups, prunes, exports, Iceberg and `berth load` all list through it.

**Test.** `test_a_listing_goes_on_past_a_page_that_is_none` and `test_a_restore_takes_no_failed_listing_for_an_empty_one` in `tests/test_s3_replies.py`.

**Cost.** Each page is parsed twice. That was not timed.

# An export took its own marker for another's

**How it showed.** The reply to the PUT of `UNFINISHED.parquet` was lost. The export got `58P02` and left the file, so no folder above could be read.
An outside test of the lake found it at c10d57bf.

**Cause.** The repeated conditional PUT found the first one, and all markers were alike.

**Fix.** The marker has the export's id, and is read back after any failure to create it.

**Test.** `test_an_export_is_whole_though_one_reply_is_not` in `tests/test_s3_replies.py`.

**Cost.** None without a fault.

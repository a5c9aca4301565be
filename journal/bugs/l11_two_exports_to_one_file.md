# Two exports to one file both succeeded

**How it showed.** The first one's copy was slow, and replaced the second one's confirmed file.
An outside test of the lake found it at c10d57bf.

**Cause.** It looked whether the name was free, and then overwrote it.

**Fix.** The file gets its name in one conditional step: a hard link on disk, and on S3 a copy in one part that is completed with `If-None-Match`. Its footer has the export's id,
by which an export whose reply was lost knows its own file.

**Rejected.** Claiming the name with a placeholder, and copying over that. A coordinator that paused between the two would overwrite a later export.

**Test.** `tests/test_rival_exports.py`, and the cases of one file in `tests/test_s3_replies.py`.

**Cost.** Two more requests on S3. A file system without hard links now refuses one file, as it already refused a folder.

# A delete that S3 carried out late ruined the next backup

**How it showed.** A gateway answered a prune's delete with 504, and the repeat succeeded. The next backup wrote files of the same names, and the first delete then took them.
An outside test of backups found it at c10d57bf.

**Cause.** The library's retries hid that one try had no known outcome, so the prune took away its note of doomed names.

**Fix.** The first try is made without retries. If it fails the note stays, and later backups use other names.

**Test.** `test_a_delete_that_is_carried_out_late_spares_the_next_backup` in `tests/test_s3_replies.py`.

**Cost.** A small note stays for each folder whose delete has failed once.

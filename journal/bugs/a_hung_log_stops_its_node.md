# A log that hung stopped whatever logged

**How it showed.** An outside test of failed disks read it in the code. With an audit file that takes no lines, logins hang.

**Cause.** Each line was written by the thread that logged it.

**Fix.** A thread writes each log. A line is still waited for, but for 1 s at most. After that, lines queue until the log has caught up.

**Test.** `test_hung_log.py`.

**Cost.** Two switches of thread for each line. Beyond 16 MiB of queued lines, further ones are dropped, also those of the audit, as on a full disk. A kill loses those that are queued.

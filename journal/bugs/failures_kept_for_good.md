# A moment without file descriptors failed every later backup

**Who found it.** A reproduction from outside, which lowered a worker's limit on open files for a moment.

**How it showed.** The worker's first backup got `XX000`, though others had every bucket. So did each later one, until that worker was restarted.

**Cause.** The backups' threads are started on first use, and the outcome was kept, even a failure. That failure was an internal error, after which no other replica is asked.

**Fix.** Only a success is kept, and the failure is `58000`. Every value that is made once was gone through, and two more had the mistake: a coordinator's threads for encoding rows, and a keeper's note of its start.
The others that keep a failure belong to one lookup or one statement, or would fail the same way again. The thread that closes spill files is not tried again, but they are closed without it.

**Test.** `tests/faults/test_short_of_files.py`. The other two have none.

**Cost.** None.

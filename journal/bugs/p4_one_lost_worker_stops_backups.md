# One lost worker stopped all backups

**How it showed.** With one worker of three killed, every `BACKUP` failed with `58000` after 30 s.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each round began with the workers in the order of their ids. The lost one claimed the last bucket, the others found nothing
to do, and only then did its call fail.

**Fix.** There are no rounds. A bucket is offered again as soon as its call fails, and whoever failed last chooses last. A claim that
is 15 s old may be taken by an idle voter too, so a worker that only answers probes costs that long, and not ten minutes. At first it cost that for every table, and 30 s for every table of a restore.
Now nobody waits for a worker that has been overtaken, until it has replied again.

**Test.** `test_a_backup_succeeds_without_any_one_worker` in `tests/test_restore.py`, and the one in `dispatch.rs`.

**Cost.** A very large file may be copied twice.

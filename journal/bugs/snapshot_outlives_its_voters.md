# A snapshot failed once its voters had all been replaced

**How it showed.** A `REPEATABLE READ` transaction got `58000` after a bucket's three voters had been lost and replaced in turn.

**Cause.** Its queries were placed by the bucket map of its own version. Besides, a learner that was asked to catch up before it had heard of its move fetched only the newest head.

**Fix.** Queries are placed by the newest map, as backups are. A learner fetches every head that its peer keeps, and holds on to them until it has heard.

**Test.** `faults/test_old_pins.py`.

**Cost.** None.

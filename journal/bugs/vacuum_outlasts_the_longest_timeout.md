# VACUUM outlasted statement-timeout-max

**How it showed.** With two of a bucket's replicas down, `VACUUM` went on waiting past `statement-timeout` and `statement-timeout-max`. An outside check of clients' records found it. 0.2.0 has it too.

**Cause.** Only queries met the coordinator's two settings. `VACUUM` had its session's own timeout, and gave up after half an hour without progress.

**Fix.** It ends with `57014` at `statement-timeout-max` at the latest. The purge goes on.

**Not chosen.** The default of five minutes. A large table's purge takes longer, and scripts that work today would fail.

**Elsewhere.** Commits, and changes of the catalog, give up by their own bounds. Backups, restores and drains take as long as their data needs.

**Test.** `test_a_vacuum_that_cannot_finish_ends_at_the_longest_timeout` in `test_keys.py`.

**Cost.** None.

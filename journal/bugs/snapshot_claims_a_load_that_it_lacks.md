# After a restore from a snapshot, a repeated load stored nothing

**How it showed.** An outside test that records clients found it: loads ran beside `CREATE SNAPSHOT`, and after a restore and a repeat, some were missing in 15 of 40 tries.

**Cause.** A repeat compares its first commit's version with the snapshot's. But a batch gives many changes one version, and a `retention` or `restore` snapshot has that of the commit which it lacks.

**Fix.** A snapshot or a restore has a version to itself. One that a commit takes counts as of the version before.

**What is left.** A snapshot of 0.2.0 may share its version with other commits, and nothing tells their order.

**Test.** `tests/test_loads_beside_snapshots.py`.

**Cost.** Up to two more appends for each snapshot and restore. No format changes.

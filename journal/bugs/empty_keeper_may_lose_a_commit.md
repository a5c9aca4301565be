# The step for a dead keeper could lose a commit, and did not say so

**Found by** playing the first history of [the keepers' outages](../outages-of-keepers.md) on a real cluster.

**How it showed.** After a power cut with one keeper dead and another's disk put back, the error and the manual both advised an empty worker. A confirmed commit was then gone, with no error.

**Cause.** Only the dead disk had that commit. The nodes that are up see the same as in a cluster that has lost nothing, so no rule can keep it.

**Change.** The error and the manual's step now say what is given up, and ask whether any disk has gone back. The cluster does not wait for an answer: starting the empty worker is that answer.
Asking for `--accept-loss-after` as well was not tried. It would begin a new era after every power cut that costs a disk.

**Test.** `test_an_empty_worker_beside_an_old_keeper_loses_no_commit_in_silence` in `tests/test_keepers.py`, which is expected to fail.

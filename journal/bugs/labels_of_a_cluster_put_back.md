# Loads were doubled or skipped in a cluster that had been put back

**How it showed.** All disks went back, the feed ran on, and a backup from before was restored. One repeat doubled its rows, and another stored none. An outside test of the operator's tools found it. The doubling came with the fix of o7.

**Cause.** Any backup with the cluster's id was taken for a part of its present history.

**Fix.** A backup notes its number of labels, and a fingerprint of the last. If the cluster has another label there, the backup is matched label by label, as another cluster's is.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** A backup of 0.2.0 has no such mark, and is judged by its version and the accepted losses.

# Queries that waited through an override of etcd missed a confirmed commit

**How it showed.** Two coordinators ran on under load through `--vouch present`. A query on one lacked a row that the other had confirmed, and later queries had it again.

**Cause.** A read waited for an [era to settle](merged_commits_that_etcd_lost.md) only if its coordinator had met the era before. The read that met it got the era's first version, to which
the other coordinator had yet to add its own. The checkpoint just before that version passed for settled too, and a session that stood at it for one that had had its say.

**Fix.** `sync`, `recent` and `pin` check the very snapshot that they return, and an era's checkpoint counts for nothing (`catalog/src/eras.rs`).

**Test.** `the_read_that_meets_a_new_era_waits_for_the_other_coordinators_too` in `catalog/tests/stores.rs`.

**Cost.** None.

**What failed.** Nothing.

# One labelled load kept a cluster's own backup from being restored until `FINISH UPGRADE`

**How it showed.** A whole `RESTORE` got `0A000` on a cluster that fcc8f3c had made, so whoever needed the backup had to give up the way back. A
tester of operations found it.

**Cause.** The restore always added `Edit::Labels`, which fcc8f3c cannot read, though the cluster had had every one of them.

**Fix.** Until the upgrade is over, a restore of the cluster's own backup leaves that edit out if the cluster knows the backup's newest label, or
later loads have pushed them all out. Restoring without labels in every case was set aside: a repeated load would then commit twice.

**Test.** `test_a_backup_with_labels_is_restored_while_the_cluster_can_go_back`, and `only_labels_that_were_lost_must_be_restored_during_an_upgrade`
in `catalog/src/labelled.rs`.

**Cost.** None. Another cluster's backup with labels still needs `FINISH UPGRADE`, and the documents now say so.

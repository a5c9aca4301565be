# A labelled load was committed twice

**How it showed.** A loader repeated its last load on a restored cluster, and the rows were there twice. A repeat that overlapped its
first try got `23505`. And the documents said that all users share labels, though each role had its own.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The manifest had no labels. A transaction looked for its label when it set it and when it committed, but not when it checked
its keys in between.

**Fix.** A backup has the labels, and a whole restore adds them in its commit. `Transaction::view` looks for the label first. Labels
stay each role's own, and the documents say so: if they were shared, any role could keep another's load out.

**Test.** `test_a_restored_cluster_knows_each_roles_labels_and_views_in_a_circle` in `tests/test_restore.py`, and
`test_a_repeat_that_overlaps_its_first_try_succeeds` in `tests/test_keys.py`.

**Cost.** `Edit::Labels` needs feature version 3, so a whole backup that has labels is restored only after `FINISH UPGRADE`,
[unless it is the cluster's own](labels_stop_a_restore_during_an_upgrade.md).

# Labels were forgotten within their promise

**Found by** runs from outside at the limits, and across an upgrade.

**How it showed.** A busy feed pushed out other roles' last labels. Restores of an unrelated table pushed out the cluster's newest. Before `FINISH UPGRADE` a role kept only 10,000, and another role's repeat of such a label was stored.

**Cause.** A full catalog did not spare a role's last labels, brought labels counted as the newest, and the old form is a short queue without digests.

**Fix.** A role's last labels stay up to three million in all, and another cluster's count apart. A single table brings none that its own cluster has forgotten. What leaves the old queue goes to packed chunks, in a field that earlier releases ignore. Another role's label without a digest refuses the same tables.

**What else was weighed.** A longer queue is copied by every commit. The log no longer refuses a label that it knows, since builds differ in what they remember: the commit's own checks do.

**Test.** `catalog/src/labels/loads.rs`, `catalog/src/labelled.rs`, and `tests/faults/test_labels_across_an_upgrade.py`.

**Cost.** The catalog may have 66 MB of labels where it had 22. A role that guesses a label from before the upgrade, for the same table's name, blocks that load. A checkpoint that 0.2.1 or 0.3.0 writes drops the overflow, and they judge without it. **Still open:** a backup leaves the overflow out, so another cluster stores such a repeat again.

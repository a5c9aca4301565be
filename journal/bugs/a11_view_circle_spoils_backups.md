# Views in a circle spoiled every backup

**How it showed.** After two views were made to read each other, a whole restore failed with `42P16`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A restore published each view after all that it reads, and a circle has no such order.

**Fix.** It drafts all views, and then publishes them together. A circle can still be made, as in PostgreSQL, and only a query of it
fails.

**Test.** `test_a_restored_cluster_knows_each_roles_labels_and_views_in_a_circle` in `tests/test_restore.py`, and the backup of fcc8f3c
there.

**Cost.** None.

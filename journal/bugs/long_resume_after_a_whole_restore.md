# A RESUME of over 10,000 parts was refused after a whole restore

**How it showed.** It got `42710` at every run, in its own cluster and in one that had restored two backups in turn. An outside test of the lineage found it.

**Cause.** Labels that one side had forgotten counted as in doubt.

**Fix.** Those that a cluster's own backup brings back are held. So are those that an earlier backup brought, if the later one has a newer label of their role.

**Test.** `catalog/src/restored_labels.rs`.

**Cost.** None.

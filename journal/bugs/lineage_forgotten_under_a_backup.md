# A backup was taken to hold loads that it lacked, 2,000 TRUNCATEs later

**How it showed.** An outside test of the lineage found it.

**Cause.** The catalog had dropped the lineage of the backup's table, and the backup's own copy was not used.

**Fix.** It is used then, as another cluster's is.

**Test.** None in the project: it takes minutes.

**Cost.** None.

# A partition of Iceberg named partitions was dropped

**How it showed.** A delete in one partition removed rows of the others.
An outside test of the lake found it at c10d57bf.

**Cause.** The manifest's unread fields were removed by name at every depth.

**Fix.** The `partition` record is not entered.

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** None.

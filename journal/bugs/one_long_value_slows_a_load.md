# One long value made `berth load` of Parquet 10 to 150 times slower

**How it showed.** A row group's dictionary had one value of 1 to 20 MiB. An outside test of [the fix of l17](l17_dictionary_outgrows_a_worker.md) found it.

**Cause.** Batches were sized as if every row had that value, so each had 1 to 32 rows.

**Fix.** Where that would shrink its batches, a row group is read as views and halved by its true size, as on a worker.

**Test.** `berth/src/client/parquet.rs` counts the batches, and `tests/test_lake_memory.py` checks the values.

**Cost.** Those row groups' texts are copied once more.

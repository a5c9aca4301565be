# A sound table of Iceberg was called cut short

**How it showed.** Any manifest whose header ended just past a multiple of 8 KiB got `22P04`. Spark's tables of about ten columns meet that.
An outside test of the lake found it at c10d57bf.

**Cause.** arrow-avro 59 misplaces a sync marker that comes in two reads.

**Fix.** The header is measured first, and then given in one piece. Its decoder of blocks has the same slip, but nothing compares those markers.

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** None.

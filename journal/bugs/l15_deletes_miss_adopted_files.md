# Equality deletes missed the rows of adopted files

**How it showed.** After a delete by `(id, region)`, a row of a file without `region` was still read.
An outside test of the lake found it at c10d57bf.

**Cause.** The scan for keys did not get the partition's values.

**Fix.** It gets them, also those of dropped fields, which are renamed so that no later field of that name is mistaken for them.

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** None.

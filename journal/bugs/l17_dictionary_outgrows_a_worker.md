# A Parquet file of 10 KB took a worker past its memory

**How it showed.** A value of 200 KB, repeated as bytes or inside a struct or a list, took gigabytes.
An outside test of the lake found it at c10d57bf.

**Cause.** Batches were sized by what the file holds, which is the value once.

**Fix.** All texts and bytes are read as views of their pages. A batch is halved until its copies are small, and a single large row is charged first. Bounding rows by the dictionary's longest value would have needed its page beforehand.
`berth load` [uses that bound](one_long_value_slows_a_load.md) to tell whether it needs views, which cost it a copy of every text. Its batches have about 32 MiB at most.

**Test.** `tests/test_lake_memory.py`.

**Cost.** Nested columns are copied once more. `berth load` unpacks each dictionary of texts twice.

# An Iceberg partition's value inside a struct was NULL

**Found by** a comparison with pyiceberg, from outside.

**How it showed.** In a table partitioned by `address.country`, a data file without that field gave NULL for it, and a filter lost its rows.

**Cause.** A partition's values went by the names of columns, so those of a struct's fields were dropped.

**Fix.** They go by the fields' ids, and fill a missing field at any depth. A struct that is missing as a whole is made around its value. A refusal would have been shorter, but the specification gives the answer.

**Test.** `test_a_structs_field_that_a_file_lacks_has_its_partitions_value` in `tests/test_iceberg_histories.py`.

**Cost.** None.

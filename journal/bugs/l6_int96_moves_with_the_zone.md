# Spark's instants moved with the session's zone

**How it showed.** An `INT96` of Spark, loaded into `TIMESTAMPTZ` in Tokyo, was nine hours off.
An outside test of the lake found it at c10d57bf.

**Cause.** The type says nothing of a zone, and was taken for a local time.

**Fix.** It is an instant if Spark wrote the file or Arrow's schema says so, at any depth. With no schema of Arrow it is also one in a `TIMESTAMPTZ` column, as Hive means it. Calling every `INT96` UTC would have moved the local times of Impala and pandas instead.

**Test.** `tests/test_parquet_values.py`.

**Cost.** Spark's column is `TIMESTAMPTZ` in a query and with `--create`, as its `INT64` form was already.

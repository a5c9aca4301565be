# `berth load --create` made a `BIGINT` of a Parquet file's durations

**How it showed.** A tester of the clients saw it. The unit was lost with no word, so that 2,000 seconds in one file and 2,000 nanoseconds in the next were the same value. A column of `INTERVAL` refused them.

**Cause.** Parquet has no such type. The unit is only in the writer's Arrow schema, which the loader passes over.

**Fix.** The loader takes durations, and nothing else, from that schema (`berth/src/client/parquet.rs`). A column of numbers still takes their counts.

**Test.** The two cases of durations in `tests/test_load_fidelity.py`.

**Cost.** `--create` now makes an `INTERVAL` of them, which keeps microseconds.

**What failed.** Nothing.

**Left.** A list of durations is a list of counts, as docs/clients.md says: no column holds an array of intervals.

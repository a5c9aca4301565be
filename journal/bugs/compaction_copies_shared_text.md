# Compacting an array of one shared text took gigabytes

**How it showed.** `array_agg` by group, of a long text that all rows share, took 1,960 MiB. The test of extreme calls found it. No release had this.

**Cause.** A nested column that listed many buffers was compacted by copying each value.

**Fix.** If the values share that much, each buffer is listed once, and no text is copied.

**Test.** `every_aggregate_and_window_function_keeps_to_its_bound` in `crates/exec/tests/extremes`.

**Cost.** One more pass over the list of buffers.

# `unnest` refused two arrays with the same text

**How it showed.** `FROM unnest('{1,2}'::int[], '{1,2}'::bigint[])` got `42000`, as a bulk insert with two equal columns would.
A tester of the clients found it.

**Cause.** DataFusion names each column after its array, without the cast, and needs the names to differ.

**Fix.** An array that would have an earlier one's name gets a label, in `repair/labels.rs`.

**Test.** `tests/slt/unnest_twins.slt`.

**Cost.** None.

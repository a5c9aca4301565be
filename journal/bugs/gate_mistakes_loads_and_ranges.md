# The gate refused loads, and let wide ranges pass

**Found by** a reproduction from outside, and for ranges by reading the code.

**How it showed.** Past capacity, `COPY` with `RESUME` and `berth load` of JSON lines with missing keys got `53000`. After `id BETWEEN 1 AND 1`, any range of that text passed as a lookup.

**Cause.** The gate went by a query's text alone. A load reads its list of files by a plain query, and draws defaults `FROM generate_series`.

**Fix.** A query that a writing statement makes for itself is part of the write. A series is no table. And the text only decides who waits before planning:
a query whose plan reads a table and is no lookup comes to the gate afterwards (`coordinator/src/query.rs`, `shares.rs`). Nothing else was tried.

**Tests.** `test_the_queries_that_a_load_needs_pass` and `test_a_wide_range_does_not_pass_as_a_lookup`, in `tests/test_gate.py`.

**Cost.** Such a range is planned before it is refused. A query of a series alone meets only the queue behind the gate.

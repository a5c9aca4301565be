# `berth load` and `COPY` reported success for files that they stored wrongly

**How it showed.** Lines that end in CR gave no rows or one. INT96 timestamps wrapped around. A page that failed its checksum, and an empty
`.gz`, were loaded. The double 98765432101 became 98765432101.0000003072 in a `DECIMAL`. `--create` dropped the zone of `10:00 PST`. A `\.`
inside a line of the text format became a dot.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each reader took what it did not know for something that it did.

**Fix.** The first line settles whether lines end in CR, and any other bare line end, or a stray `\.`, is an error. INT96 is read as
microseconds, and pages are held to their checksums. A float becomes a decimal by its digits. A time is guessed to have a zone if it means
the same in two sessions' zones. After a bad Parquet row the load is sent again in order, and never committed, so that the error names the
file and the row.

**Test.** `tests/test_load_fidelity.py`, and `lines_end_as_the_first_one_does` in `crates/frontend/src/copy/tests.rs`.
The first case of this bug expects `98765432101.0000000000`, the ten places that a plain `DECIMAL` had then. It now reads `98765432101`, as in PostgreSQL.

**Cost.** Floats go into decimals more slowly. A load that fails on a Parquet value reads its files again up to that value, on one thread.

# A delayed query read NULLs that were never stored

**How it showed.** A plain `SELECT` was held up for two seconds by a cut link. Meanwhile a column that had been added with a default was
dropped, and the table was sealed. The sum was 700 for 1,400.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** That of [the forgotten default](s1_seal_forgets_dropped_default.md): the query's version had the column, and the new files had NULL in it.

**Fix.** The same: a dropped column keeps the value of its older rows.

**Test.** `test_a_reader_from_before_a_drop_finds_the_columns_default_in_sealed_files` holds the version by a transaction, which needs no timing. `faults/test_out_of_touch.py` holds a plain query up by a cut.

**Cost.** None.

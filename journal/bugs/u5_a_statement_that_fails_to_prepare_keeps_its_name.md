# A statement that failed to prepare kept its name

**How it showed.** With pgx, a query that once met a missing table got `42P05` from then on. An outside test of clients found it at c10d57bf.

**Cause.** Parse kept a statement unchecked, and only its Describe failed.

**Fix.** A named statement is described at Parse. The unnamed one is replaced by the next anyway.

**Test.** `tests/test_prepared_types.py`: `test_a_statement_that_fails_to_prepare_leaves_its_name_free`.

**Cost.** One more read of the catalog for each named query that is prepared with no open parameter.

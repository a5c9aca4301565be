# Thirty nested arrays ended a coordinator

**How it showed.** `SELECT ARRAY[ARRAY[...'"'...]]` of 220 bytes took gigabytes while its row was encoded.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each level quoted the text of the one inside, which doubled its backslashes.

**Fix.** Inner arrays are written in place and not quoted, as PostgreSQL and our cast to text write them. A value's text is now at
most a few times its size, which is charged already, so the encoder needs no limit of its own.

**Test.** `test_the_text_of_nested_arrays_does_not_double_with_each_level` in `tests/sql/test_stored_values.py`.

**Cost.** In text, drivers now read an array of arrays as one of two dimensions.

# A binary array of another type was stored as its bits

**Who found it.** A tester of the clients, with psycopg's binary `COPY`.

**How it showed.** `[1.0]` became 4607182418800017408 in a `BIGINT[]` column.

**Cause.** A binary array names the type of its items, and that was passed over. Parameters were read in the same way.

**Fix.** Another type gets `42804`, as in PostgreSQL. All kinds of text are still taken for each other, and so is an array without values.

**Test.** `test_a_binary_array_must_have_the_items_of_its_column`.

**Cost.** A binary array of `timestamp` for one of `timestamptz`, which was read as UTC, is refused too.

# An exported plan changed its constants

**How it showed.** `1::bigint << day` was computed as an `integer`, and a `bytea` lost a backslash.
An outside test of clients and plans found it at c10d57bf.

**Cause.** A `bigint` was written as bare digits, and bytes as text.

**Fix.** The first gets a cast, and the second is written in hexadecimal.

**Test.** `plans/test_same_as_sql.py`.

**Cost.** None.

**Elsewhere.** A query with a constant array is refused, and not misread.

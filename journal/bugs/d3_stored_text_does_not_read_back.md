# Values that are stored as text did not read back

**How it showed.** A `TEXT[]` lost a no-break space at either end, and in a table without a key its row could then not be changed
or deleted. An array of over 2²⁰ items, `-infinity` in a `DATE[]` or a `TIME` of 25 hours was committed, and every read of the
column failed. So it did with a `BYTEA` of over 5 MB or a `JSONB` of over 10 MB.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The reader of arrays trimmed Unicode's spaces, and the writer quoted only ASCII's. Nothing checked that a text could be
read. A row was found by printing its values again. Reading a stored value had the bound of parsing JSON, 52 times its length.

**Fix.** The reader drops only what the writer quotes. A write reads its arrays and intervals back, and checks a time's range and
a text's length. A row is deleted by its stored text. Reading a stored value has a bound of its own, and takes all that older
builds printed, so their rows can be read and deleted. An `UPDATE` of such a row must replace the value.

**Test.** `tests/sql/test_stored_values.py`, and `what_was_stored_without_a_check_reads_back`.

**Cost.** Arrays and intervals are parsed once more on their way in. Two limits are now documented: 2²⁰ items, and 100 MiB of
text. The stored form is the same.

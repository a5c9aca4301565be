# A transaction's rows went astray if a statement's version lacked their table

**How it showed.** A tester of the core found it with no fault. A transaction wrote to a table, another dropped it, and the first ran
`UNDROP`: it then read the table without the other's last commit, or panicked. And a large `REPEATABLE READ` transaction that had
rolled back a new table got `58000` at `COMMIT`. While mending that, its developer found the same `58000` if another dropped a table
and brought it back.

**Cause.** Private links pass over a table that their base lacks. Its segments had been numbered, and were then sent to nobody, though
the commit listed them. The view took that table's last private heads, or found none.

**Fix.** A segment is kept until a link has carried it. A table that was rolled back is left out of the load. Reading a table that
has own rows, and that only `UNDROP` has put in the view, gives the `42P01` that the commit would.

**Test.** The first three in `tests/test_large_transactions.py`.

**Cost.** A load keeps about 1 MiB more outside the loads' memory, until its next statement that reads its rows.

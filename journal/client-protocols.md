# Client protocols

## Our own loop over pgwire's messages

A query must be freed when its client cancels, leaves or stops reading. pgwire's server covers a cancel only until a
query has returned its stream. So we keep its messages and its SCRAM, and drive them ourselves: while a statement runs,
the socket is read up to 256 KiB ahead, so that its end is seen at once. We did not build the other way to compare.

Measured on one coordinator, on a busy shared host, one run each:

| | |
|---|---|
| An idle session, of 2,200 | 7.4 kB, or 15.5 kB with TLS |
| All 4,400 of them, idle for 5 s | 20 ms of CPU in the whole process |
| A login | 0.25 ms of CPU, or 0.7 ms with TLS |
| `COPY` of 2 million CSV rows (112 MB), with encoding the segments | 2.3 s of CPU |
| Sending those rows | 0.97 s of CPU as text, 0.56 s in binary |
| 1,000 one-row `INSERT`s in a pipeline | 0.89 s of CPU |

Two things in the protocol can lie about a commit. In the extended protocol a statement outside `BEGIN` commits at Sync,
after its tag, and some drivers return on the tag. So a tag is held back until the next message shows whether a commit
follows. And pgwire replaces bytes that are not UTF-8, which an `INSERT` would have stored, so text is checked first.

## Reading a transaction's own writes

Workers read committed versions only. Letting a query miss the rows of its own transaction would be a wrong answer, so
it fails. Refusing every query after a write would break `INSERT ... SELECT` twice in a row, so only one that reads a
changed table is refused.

pandas sends `DROP`, `CREATE` and `INSERT` in one transaction, and psycopg wraps everything in one, so DDL inside `BEGIN`
could not be refused. Doing it at once would let `BEGIN; DROP TABLE t; ROLLBACK` lose `t`. A drop therefore waits for
the commit. At first a `CREATE` that needed the name made it happen at once, which lost tables: see
[Transactional DDL](transactional-ddl.md).

## The catalog

datafusion-pg-catalog numbers tables with a counter in each process, so a client that asked two coordinators would get
two ids. And it answers psql's harder queries by matching their whole text, which changes with psql's version. We take
its types, keywords and table shapes, and write the tables that describe Berth as views.

We logged what psql, JDBC and SQLAlchemy send to a real PostgreSQL. Nearly all that DataFusion cannot plan in it asks about
indexes, constraints, policies or publications, which Berth never has. One rule replaces the list of known texts: a
`SELECT` that joins an always-empty table is empty, and is not planned. One special case is left, for `\d+`.

## Fuzzing

`tests/fuzz` damages well-formed inputs and sends them to a real coordinator. It is not guided by coverage.

We first read Arrow messages under `catch_unwind`, after checking only their sizes. The first 120,000 inputs hit 14
places where Arrow's reader panics, and each panic wrote a backtrace to the log. Types and buffers are now checked
beforehand, and nothing is caught. datafusion-substrait has some twenty such places, where we still catch the panic.

After that, inputs 0 to 999,999 gave no finding, and the coordinator's peak was 390 MB. An earlier run, on an older build,
had left one core busy for many minutes. We did not find out why, and it has not come back; the fuzzer now checks that
the coordinator comes to rest.

The fuzzer did not find the worst case, which came from reading: `replace()` of a megabyte of matches by a megabyte each
asked for a terabyte, and ended the coordinator. It and its like are now refused. A string that is doubled again and
again with `||` is still counted by no memory limit.

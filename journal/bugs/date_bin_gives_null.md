# `date_bin` gave NULL past 2262

**How it showed.** A comparison of every function with PostgreSQL found it for 9999-12-31. The same had found a quotient of an interval off by a microsecond,
and `interval - time '24:00'` taking a day off.

**Cause.** DataFusion bins nanoseconds, and hides their overflow. The interval's remainder was rounded in another order than PostgreSQL's.

**Fix.** Strides without months are binned in microseconds, and may differ by row. Other strides fail (`22008`) where they gave NULL. The remainder follows PostgreSQL, and a time is subtracted as its hours.

**Test.** `tests/slt/large_statistics.slt`.

**Cost.** A negative stride is an error, as in PostgreSQL.

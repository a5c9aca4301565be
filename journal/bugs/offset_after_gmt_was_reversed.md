# Loads of files reversed an offset that followed GMT

**How it showed.** JavaScript's `10:30:15 GMT+0100` was stored four days late, and Python's `UTC+02:00` four hours late, with no error. An outside test of the clients found it, and 0.2.0 has it.

**Cause.** The text went to SQL's reader, which like PostgreSQL's takes it for a zone of POSIX: so many hours west.

**Fix.** In files, `GMT`, `UTC` or `UT` before a signed number is left out, which leaves a plain offset. `Etc/GMT+1` stays a name. Casts and `COPY FROM STDIN` still read as PostgreSQL does.
Refusing would have been safe too, but no program that writes this means the west.

**Elsewhere.** Excel's `45376.125`, and `1709251201` seconds, became days of the years 45376 and 170925. Files now get an error for those.

**Test.** `tests/test_files_agree.py`, for CSV, JSON and Parquet by each way of reading.

**Cost.** One more pass over the bytes of each date.

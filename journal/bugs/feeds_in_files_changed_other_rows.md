# `berth load` stored what a feed's files did not say

**Found by** a newcomer's trial of ordinary slips. The order of files was a lead from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| Upserts whose header lacked a column reset it in every row | The header became the list of a `COPY`, which fills in defaults. Only Parquet was refused | An upsert from a CSV or JSON file that lacks a column is refused. A delete passes |
| `part-9` overwrote `part-11` | Files went in the order of their bytes | A feed's go by the numbers in their names. Names of one length stay as they were, since they may be hexadecimal |
| The same with `*.csv` | The shell sorts them | Such a list is refused. Sorting it would overrule a user who meant that order |
| The same file gave other instants than by psql | `PGTZ` and `PGOPTIONS` were not read | They are |

A single line of JSON that lacks a key still gets the default, since writers leave out NULLs.

**Test.** `tests/test_feeds_in_files.py`.

**Cost.** The two refusals.

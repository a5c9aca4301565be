# `berth load` stored what a feed's files did not say

**Found by** a newcomer's trial of ordinary slips. The order of files was a lead from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| Upserts whose header lacked a column reset it in every row | The header became the list of a `COPY`, which fills in defaults. Only Parquet was refused | An upsert from a CSV or JSON file that lacks a column is refused. A delete passes |
| `part-9` overwrote `part-11` | Files went in the order of their bytes | A feed's go by the numbers in their names. Where that is not the order of their bytes, just one of the two must fit every pair of neighbours: counters, or codes of one width. Otherwise the load is refused |
| The same with `*.csv` | The shell sorts them | Such a list is refused. Sorting it would overrule a user who meant that order |
| The same file gave other instants than by psql | `PGTZ` and `PGOPTIONS` were not read | `berth load` and `berth submit` take their zone |

A single line of JSON that lacks a key still gets the default, since writers leave out NULLs.

**First tried.** Bytes if all names had one length, and else numbers. A tester showed that this put `00.25123` after `00.751`, and `0019` after `001A` once any name was longer. It also left `2024-9-30` after `2024-10-2`. All of `PGOPTIONS` went to every command, so a setting that was meant for PostgreSQL stopped even `berth up`.

**Open.** JSON that leaves its NULLs out is refused if a column is NULL throughout a file. So is a file that leaves a column to its default on purpose. That is kept, since neither can be told from a file that lacks the column by mistake, and a reset loses data.

**Test.** `tests/test_feeds_in_files.py`.

**Cost.** The three refusals.

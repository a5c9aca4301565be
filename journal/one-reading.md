# One reading for all files

## The problem

Each file, and in Parquet each batch, settled its own order of dates and decimal mark, and six places matched names. So how rows were cut into files changed what was stored:
eight bugs had that cause, such as [1.234 in two ways](bugs/l27_one_number_in_two_ways.md).

## Who settles

These were weighed, and only the last was built.

- Workers report what they chose, and the coordinator compares. A query has sent rows by then, and `RESUME` has committed parts.
- The coordinator reads everything first. That is exact, but one node would read all that the workers were to share.
- The coordinator looks at the starts of the files, and workers refuse what disagrees. What was not seen can fail a statement, but cannot change a value. `berth load` calls the same code.

A column is then in one of three states.

| The files showed | A value with two readings | A value of another convention |
|---|---|---|
| One convention | Is read by it | Is a bad row |
| Several, or none | Fails the statement | Is read, if its own file keeps to it |
| No mark, and no reason to doubt a point | `1.234` is a fraction, and `1,234` fails | `2,5` is a bad row |

Refusing all files that differ would have been simpler, but a German and an American file with only `2,5` and `2.5` leave no doubt, and loaded before.
Sorted dates begin with twelve days that show no order, so the search goes on past the starts while a value is in doubt. A lone file of CSV still searches itself.

What is settled is a part of a scan's orders. It was first sent after them, where 0.2.0 would pass over it. That was needless: a query keeps to workers of one build.

## Names

`Names` tries a name as it is, trimmed, folded by Unicode, and without its spacing. The closest wins, so `a` and `A` in one file stay two columns.
Headers used to drop every `_`. For all formats that was too wide: `IGNORE '_id'` would have dropped `id`, and `q1_1` would have joined `q11`.
Likewise `IGNORE 'ID'` spares `id` in all files, once one of those that were looked at has both.

## What the random test found

`tests/test_files_agree.py` cuts the same rows into files and folders at random. Its first run found that `read_csv` asked whether `2,5` is a list although `types` had said it is a number,
and that `berth load` did not name a folder's column as the cause when a file had no header.

## What it costs

Before it runs, a statement over CSV opens up to 1,024 files, 16 at a time, and parses up to 64 MiB of them. JSON and Parquet need that only for dates that may be text, or with `IGNORE`.
What was seen is kept by the file's version, so a repeat opens nothing. The time has not been measured.

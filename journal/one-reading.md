# Reading files together

## The problem

Each file, and in Parquet each batch, settled its own order of dates and decimal mark, and six places matched names. So how rows were cut into files changed what was stored:
eight bugs had that cause, such as [1.234 in two ways](bugs/l27_one_number_in_two_ways.md).

## Dates and numbers

| Design | Outcome |
|---|---|
| Workers report what they chose, and the coordinator compares | Not built. A query has sent rows by then, and `RESUME` has committed parts |
| The coordinator reads everything first | Not built. One node would read all that the workers were to share |
| The coordinator pools what the starts of the files show, and gives each column one reading | Built, and wrong. It [forced one file's mark on another](bugs/one_files_mark_rewrites_another.md), and [refused late evidence](bugs/late_fraction_beside_another_file.md) |
| It pools only among files that look alike | Not built. A British and an American file can look the same |
| Each file is read by its own evidence, and others can only cause a refusal | Chosen |

The wrong guess was that a statement's files have one writer. Now a file that loads among others gives the values that it gives alone.
JSON and Parquet search themselves for an order, as CSV does, so their evidence need not come first.

Two presumptions are left.

- `1.234` is a fraction in a file that shows no mark. Refusing it would refuse ordinary measurements. It is withdrawn if a file with the same delimiter has decimal commas,
  for which up to 256 MiB are searched. A comma that was still missed makes its own file refuse `1.234`, so that text is not read in two ways by default.
- The folders of one table share an order of dates. Each has only one value, so by themselves twelve days of each month would be refused.

## Names

`Names` tries a name as it is, trimmed, folded by Unicode, and with other spacing. The closest wins, and a tie is refused.

| Question | Answer | What failed |
|---|---|---|
| Is `user_name` in one file `username` in another? | In a load yes, since the table has only that column for it. In a query no, with a notice | Merging them in queries changed answers of 0.2.0 |
| Is `T` on one line `t` on another? | Yes, unless they stand together anywhere | Deciding line by line made types depend on the order |
| Does `IGNORE 'user_name'` mean `username`? | Not if the table or the files show two columns. It is refused if it would else mean nothing in 4 GiB of the files, or if there is no table to ask | Always yes lost a column. Always no loaded `CARD_NUMBER`. Presuming it in what was not read loaded `ssn` from large files |
| Is `eventDate` the `event_date` of a list of columns? | Refused for Parquet and JSON, unless a folder has the exact name | A list says that the files have other columns too |

## What the random tests found

`tests/test_files_agree.py` cuts one writer's rows into files and folders. Its first run found that `read_csv` asked whether `2,5` is a list although `types` had said it is a number.
It could not find the faults of pooling, since it shared the wrong guess. `tests/test_mixed_files.py` has two writers and similar names, and asks 0.2.0 about each refusal.

## What it costs

Before it runs, a statement over CSV opens up to 1,024 files, 16 at a time, and parses each up to its first decimal mark, and at most 64 MiB of all. With `IGNORE` or a list of columns, as many files of any format are opened for their names.
What was seen is kept by the file's version, so a repeat opens nothing. The time has not been measured.

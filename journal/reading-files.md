# Who reads a file, and what is done in doubt

## The problem

`berth load` passed CSV to `COPY`, so that a file meant the same under both. That looked like a virtue. But PostgreSQL opens a quotation at any `"`, so
`5" hose` and a later `8" hose` glued the lines between them into one value: four rows loaded as two, with no error. A small table saved in 71 ways gave the
expected rows for 34, and with `--create` for 27. The worst were those that succeeded: semicolons as one column, a header as a row, `03/04/2024` as March.
The folder of a Delta table of 900 rows loaded 2,900.

## Who parses

- Options of `COPY` for a second dialect. The coordinator sees a stream, so it could not look ahead for a delimiter or a date that settles the order.
- The `csv` crate, or Arrow's reader on top of it. Neither tells `""` from an empty field, which is NULL, and both accept a quote that is never closed.
- `csv-core`, the same parser a field at a time. Chosen. It shows the bytes that it took, so each quoted field is checked against what was written. That check is
  what catches Spark's `\"`, which Python reads wrongly without a word. The rows go on in `COPY`'s text format, as JSON lines do, so values are still read by one set of
  literals, and a refusal's line is mapped back to the file's.

Bytes become text by one call of `encoding_rs_io`, which obeys a byte order mark. Nothing guesses an encoding: any bytes are valid Windows-1252, so a fallback would never fail.

## In doubt

A default that is right for one country is a silent error in another, and always asking would refuse files that have only one reading. So a convention is settled by an option or by
evidence, and never by a default. One value that has a single reading, `25/04/2024` or `2,5`, settles its column, and a later value that contradicts it is an error.
The file is searched for such a value only when an ambiguous one comes first, so a file of ISO dates is read once.

Two exceptions are deliberate. `1.234` between commas is a fraction, or no ordinary file of prices would load. And a first line of text that shares no word with the columns' names,
above more text, is a row: nothing tells it from one.

`--create` guesses generously, and leaves the doubts to the load. A column of numbers with `NA` is guessed as numbers, and the load then asks for `--null NA`. Guessing `TEXT` was
safe for the bytes, but `paid = 'true'` and `ORDER BY qty` then gave wrong answers.

## Parquet

All that needs the footer is done in the client, since `COPY` gets only Arrow. The Parquet library reads an `INTERVAL` without its months, so we hide the annotation from it and read
the 12 bytes. Arrow's JSON writer turns NaN into `null`, so floats have an encoder of their own. Spark's old timestamps depend on Java's table of zones, so they are converted only for UTC.

Reading Delta's and Iceberg's logs is the real cure, and a large one. Until then they are refused by name, also when the address is a folder or a file inside them, as the shell's `*` gives.

## What it costs

On a busy host, into three workers of the same build, three runs each and alternately. The new client was built with little optimisation, so these are upper bounds.

| | Through `COPY` | Read by the client |
|---|---|---|
| 100 rows | 0.12, 0.13, 0.19 s | 0.12, 0.19, 0.22 s |
| 2 million rows, 105 MB | 5.2, 5.4, 4.8 s | 12.8, 5.4, 5.5 s |
| The client's CPU for those | 0.15 s | 2.2 s |

The client parses while the coordinator converts, so the wall time moves little. The run of 12.8 s took no more CPU in the client than the others, and was not explained.

## What a second reader found

Of 54 more files, four kinds loaded with other values than they meant. German Excel's tabbed text had `1.234` in one column and `2,50` only in another, so a decimal comma
anywhere in the sample now puts a point in doubt. In two files joined by `cat`, the second header began with a byte order mark, and so passed for a row. The time of
`25/04/2024 - 10:30` was read as a zone's offset. And pandas writes an index of 1, 2, 3 only into its metadata, so `--create` made the table without that column.

## Three more doubts

- `030424` was passed on, and SQL read it as 2003, even with `--dates dmy`. So were `24-Apr-03`, `03_04_2024` and `#03/04/2024#`. They now go by the same rule as `03/04/2024`.
  That costs a file of `03-Apr-24` an option, as it does one of `25/12/23`. Eight digits are left alone: with the year last, the month would be 19 or 20, which is an error.
- `--create` made 1.2 of `1,2` between tabs. Guessing `TEXT` instead would sort a German file's prices wrongly, so it asks. It does not between semicolons, which are used because of the decimal comma,
  or where the table already says that it is a number.
- Two ditto marks make a valid quoted field, and so one row of several lines. Refusing every value that begins with a line break would refuse much ordinary text. It is refused only if the closing quote
  stands alone too, or follows a digit, and every joined line has enough fields for a row.

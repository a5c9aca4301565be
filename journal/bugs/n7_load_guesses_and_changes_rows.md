# `berth load` went on with a wrong guess

**How it showed.** `--create` lost the column of `region=north` folders, and cut later values to fit its guess: a time of day, an offset, a
leading zero. Half a header became a row, and parts without a header had their columns swapped. A missing JSON key was NULL or the default,
by what the other lines had. A zero byte in Parquet's text was stored.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Nothing held the rest of the input to what was guessed from its start.

**Fix.** Types are guessed from the whole first file, and each later file is checked against them (`client/columns.rs`). Doubtful headers,
and folders that stand for a column, are refused. A missing key always gets the default, which the coordinator evaluates for as many lines
as lack it. Arrow's texts are checked for zero bytes.

**Test.** `tests/test_load_fidelity.py`.

**Cost.** With `--create`, the client parses every CSV and JSON file once more. Some loads that happened to be right now need `--header`, or
a table that is made by hand.

# Similar names were still mixed up

An outside test of [the rules for reading files together](../one-reading.md) found these, but for the last, which a unit test found.

| How it showed | Cause | Fix |
|---|---|---|
| `IGNORE 'SSN'` stored `ssn` once the files were large or many | What was not read was presumed to have an `SSN` | It is searched for, and else the load is refused |
| A query kept `cardNumber` under `IGNORE 'card_number'` if a file had the latter | Two spacings are two columns there | It is refused, unless `types` names the column |
| With a list of columns, `username` went to `user_name`, though the table had both | Only the listed columns were known | The unlisted ones take the names that are closer to them |
| So did `T` to `t`, though another file had both | That was remembered only within a file | The files' names are looked at first |
| `berth load` stored NULL for a folder's `user_name` beside a field `username` | Any akin name counted as that column | Only the column that it goes to counts |
| `Masse` and `Maße` were one column | Case was folded through upper case, and each field was matched alone | That is now as loose as spacing, and a header is matched as a whole |
| A field `1` was refused below `order_month=01` | Texts were compared | Numbers and booleans are, also for Parquet in `berth load` |
| `_old_day=1/` was read beside a `day=1/` with only an empty file | Empty files showed no columns | They do |
| `id` went to a column `_id` | A gap was put before the first word | It is not |

**Test.** `tests/test_similar_names.py`, and the unit tests of `formats/names.rs`.

**Cost.** A load with a list of columns first opens up to 1,024 files.

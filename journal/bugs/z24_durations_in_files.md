# Durations in files were read as other durations

**How it showed.** .NET's `1.12:00:00`, which is 36 hours, was stored as 26.88 hours at 069de347. PostgreSQL reads that literal so too.

**Cause.** The text went unchecked to SQL's parser, which passes over punctuation, gives a bare number a unit, and applies a sign to one part alone.
So Go's `-1h30m` was minus half an hour, Oracle's `-01 02:00:00` minus 22 hours, `(1:30:00)` positive, and pandas' milliseconds in JSON were seconds.

| Weighed | Outcome |
|---|---|
| Respell .NET's form, and pass the rest on | Each further writer would be one more wrong value |
| Change SQL's parser | A literal must mean what it does in PostgreSQL |
| Refuse all but PostgreSQL's own output and ISO 8601 | It refuses most files, of which few are in doubt |
| Let only known forms through, respelt, and refuse the others | Chosen: `lake/src/formats/durations.rs` |

**What has two readings.** `90` and `12:30` lack a unit, so `--duration-unit` gives it. No other value of the column can, as one does for dates: `12:30` beside `1:02:03` is minutes from a stopwatch, and hours from a person.
`-1 22:00:00` is minus two hours from Django, and minus 46 in the SQL standard. Only Django's exact shape is refused: it pads no days, and writes six places or none.

**Test.** `durations.rs` has each spelling, and `tests/test_durations_in_files.py` each way of loading. Python's and pandas' spellings come from those programs. The others were written out from their formats, and those programs were not run.

**Cost.** Up to two patterns are tried on each value. A file with `12:30` or `90` in such a column now needs the option.
